package suite

import (
	"flag"
	"os"
	"syscall"
	"testing"
)

const (
	memoryDirectory = "/dev/shm"
	// minMemoryDirectoryBytes excludes a container's default of 64 MiB.
	minMemoryDirectoryBytes = 4 << 30
	// noExecFlag is ST_NOEXEC. The tests run programs from temporary directories.
	noExecFlag = 8
)

// Run is the TestMain of a package whose tests create many files.
func Run(m *testing.M) {
	SelectTemporaryDirectory()
	m.Run()
}

// RunWithWaitingTests is Run for a package whose parallel tests spend their time
// waiting for timeouts. It lets 16 of them run at once, whatever the number of cores, so
// a test that keeps a core busy must not call t.Parallel there. A -parallel flag overrides it.
func RunWithWaitingTests(m *testing.M) {
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	Run(m)
}

// SelectTemporaryDirectory parses the flags, and sets TMPDIR to a file system in memory,
// since a disk's file system takes a fifth of the default suite's CPU time. It does nothing
// in the full suite, or if TMPDIR is set.
func SelectTemporaryDirectory() {
	flag.Parse()
	var status syscall.Statfs_t
	if IsFull() || os.Getenv("TMPDIR") != "" || syscall.Statfs(memoryDirectory, &status) != nil {
		return
	}
	if status.Flags&noExecFlag == 0 && status.Bavail*uint64(status.Bsize) >= minMemoryDirectoryBytes {
		if err := os.Setenv("TMPDIR", memoryDirectory); err != nil {
			panic(err)
		}
	}
}
