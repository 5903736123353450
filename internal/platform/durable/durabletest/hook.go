package durabletest

import (
	"os"
	"sync"
	"testing"
)

// syncHooks maps a directory to the function that SetSyncHook has set for it.
var syncHooks sync.Map

// SetSyncHook calls hook before each sync of directory or of a file below it, until
// the test ends. An error of hook is the result of that sync.
func SetSyncHook(t testing.TB, directory string, hook func(file *os.File) error) {
	syncHooks.Store(directory, hook)
	t.Cleanup(func() { syncHooks.Delete(directory) })
}
