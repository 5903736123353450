package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func syncDeviceData(file *os.File) error {
	return controlFile(file, "fdatasync", unix.Fdatasync)
}

// DropCache evicts the clean pages of file from offset onwards. After a failed
// fsync, Linux marks pages clean that never reached the device; recovery calls
// DropCache so that it does not mistake them for durable data.
func DropCache(file *os.File, offset int64) error {
	return controlFile(file, "fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, offset&^int64(os.Getpagesize()-1), 0, unix.FADV_DONTNEED)
	})
}

// DisableReadahead makes each read of file fetch only its own pages.
func DisableReadahead(file *os.File) error {
	return controlFile(file, "fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) })
}

// Prefetch starts to read length bytes of file from offset into the page cache, and does not wait for them.
func Prefetch(file *os.File, offset, length int64) error {
	return controlFile(file, "fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, unix.FADV_WILLNEED) })
}

func controlFile(file *os.File, operation string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = unix.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err == nil {
		err = callErr
	}
	if err != nil {
		return &os.PathError{Op: operation, Path: file.Name(), Err: err}
	}
	return nil
}
