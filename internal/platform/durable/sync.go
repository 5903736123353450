package durable

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
)

// SyncInterceptor takes the place of the fsync of a file or directory if it
// returns isHandled.
type SyncInterceptor func(file *os.File) (isHandled bool, err error)

var syncInterceptor atomic.Pointer[SyncInterceptor]

// InterceptSyncs passes every later sync of this process to intercept. Only
// package durabletest calls it.
func InterceptSyncs(intercept SyncInterceptor) { syncInterceptor.Store(&intercept) }

func syncFile(file *os.File, syncDevice func(*os.File) error) error {
	if intercept := syncInterceptor.Load(); intercept != nil {
		if isHandled, err := (*intercept)(file); isHandled {
			return err
		}
	}
	return syncDevice(file)
}

// SyncData makes the content and length of file durable, on Linux with one fdatasync.
func SyncData(file *os.File) error { return syncFile(file, syncDeviceData) }

// SyncDirectory makes the creation, renaming and removal of path's files durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory, (*os.File).Sync), directory.Close())
}

// syncExistingFile makes file and its name durable, whichever process wrote them, and later reads come from the device.
// Both already exist, so neither fsync has to precede the other.
func syncExistingFile(file *os.File) error {
	directoryResult := make(chan error, 1)
	go func() { directoryResult <- SyncDirectory(filepath.Dir(file.Name())) }()
	return errors.Join(SyncData(file), DropCache(file, 0), <-directoryResult)
}
