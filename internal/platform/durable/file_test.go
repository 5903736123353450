package durable

import (
	"syscall"
	"testing"
)

func TestLockEndsWhileDescriptorHasCopy(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		lock, err := LockDirectory(path)
		if err != nil {
			t.Fatal(err)
		}
		copied, err := syscall.Dup(int(lock.(directoryLock).directory.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = syscall.Close(copied) })
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
