package durabletest

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// syncHooks maps a directory to the function that SetSyncHook has set for it.
var syncHooks sync.Map

// SetSyncHook calls hook before each sync of directory or of a file below it, until
// the test ends. An error of hook is the result of that sync.
func SetSyncHook(t testing.TB, directory string, hook func(file *os.File) error) {
	syncHooks.Store(directory, hook)
	t.Cleanup(func() { syncHooks.Delete(directory) })
}

// CountSerialSyncs returns the number of syncs below directory that run waits for in series, until it calls stopCounting.
// It runs in virtual time, so run must end all its goroutines, and none may wait for a mutex that a sync holds.
func CountSerialSyncs(t *testing.T, directory string, run func(t *testing.T, stopCounting func())) (count int) {
	const syncDuration = time.Second
	synctest.Test(t, func(t *testing.T) {
		var isStopped atomic.Bool
		SetSyncHook(t, directory, func(*os.File) error {
			if !isStopped.Load() {
				time.Sleep(syncDuration)
			}
			return nil
		})
		start := time.Now()
		run(t, func() {
			isStopped.Store(true)
			count = int(time.Since(start) / syncDuration)
		})
	})
	return count
}
