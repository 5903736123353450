package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// The packages of one `go test` command share a slot for each core. An overloaded
// machine would run each load for longer, and make calls time out.
const (
	// loadedSlotCount is the number of cores that one cluster under load keeps busy.
	loadedSlotCount = 4
	// minSlotCount keeps two cores busy, since a test without load waits for half of its time.
	minSlotCount = 3
	// maxSlotCount leaves each test two of the reservable port ranges.
	maxSlotCount     = 28
	slotPollInterval = 100 * time.Millisecond
)

// RunInParallel is t.Parallel for a test whose cluster is mostly idle.
func RunInParallel(t *testing.T) { runInSlots(t, 1) }

// RunInParallelUnderLoad is t.Parallel for a test whose cluster is under continuous load.
func RunInParallelUnderLoad(t *testing.T) { runInSlots(t, loadedSlotCount) }

func runInSlots(t *testing.T, neededCount int) {
	t.Parallel()
	slotCount := min(max(runtime.GOMAXPROCS(0), minSlotCount), maxSlotCount)
	for !acquireSlots(t, min(neededCount, slotCount), slotCount) {
		// The jitter separates two tests that each found a part of the free slots.
		time.Sleep(slotPollInterval + rand.N(slotPollInterval))
	}
}

// tryLock takes a lock that the packages of one `go test` command share, or fails with EADDRINUSE.
// A lock is an abstract socket name, which the kernel frees also if the process is killed.
func tryLock(name string) (net.Listener, error) {
	return net.Listen("unix", fmt.Sprintf("@custody-test-%d-%s", os.Getppid(), name))
}

// acquireSlots holds neededCount slots until the test ends, or none.
func acquireSlots(t *testing.T, neededCount, slotCount int) (isAcquired bool) {
	var slots []net.Listener
	releaseSlots := func() {
		for _, slot := range slots {
			slot.Close()
		}
	}
	for index := range slotCount {
		slot, err := tryLock(fmt.Sprint("slot-", index))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		RequireNoError(t, err)
		slots = append(slots, slot)
		if len(slots) == neededCount {
			t.Cleanup(releaseSlots)
			return true
		}
	}
	releaseSlots()
	return false
}
