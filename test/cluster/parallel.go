package cluster

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const (
	// loadedCoreCount is the number of cores that one cluster under load keeps busy.
	loadedCoreCount = 4
	// minIdleSlotCount keeps two cores busy, since a test without load waits for over half of its time.
	minIdleSlotCount = 3
	// maxSlotCount bounds the tests of each kind in a package, since all packages share the reservable ports.
	maxSlotCount = 8
)

// A test holds one element of a channel while it runs.
var (
	idleSlots   = make(chan struct{}, min(max(runtime.GOMAXPROCS(0), minIdleSlotCount), maxSlotCount))
	loadedSlots = make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/loadedCoreCount, 1), maxSlotCount))
)

// RunInParallel is t.Parallel for a test whose cluster is mostly idle.
func RunInParallel(t *testing.T) { runInSlot(t, idleSlots, syscall.LOCK_SH) }

// RunInParallelUnderLoad is t.Parallel for a test whose cluster is under continuous load.
// Without the cores for two such clusters, it runs beside no other cluster of any package:
// a slower test would run its load for longer, and so cost more CPU time.
func RunInParallelUnderLoad(t *testing.T) { runInSlot(t, loadedSlots, syscall.LOCK_EX) }

func runInSlot(t *testing.T, slots chan struct{}, lockMode int) {
	t.Parallel()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	if cap(loadedSlots) == 1 {
		// The packages are siblings, and each runs in its own directory.
		parentDirectory := assert.RequireValue(os.Open(".."))
		t.Cleanup(func() { parentDirectory.Close() })
		RequireNoError(t, syscall.Flock(int(parentDirectory.Fd()), lockMode))
	}
}
