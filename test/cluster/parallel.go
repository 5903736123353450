package cluster

import (
	"runtime"
	"testing"

	"golang.org/x/sync/semaphore"
)

const (
	// loadedCoreCount is the number of cores that one cluster under load keeps busy.
	loadedCoreCount = 4
	// maxParallelCount bounds the tests of one package, since all packages share the reservable ports.
	maxParallelCount = 8
)

var (
	machineCoreCount = int64(runtime.GOMAXPROCS(0))
	freeCores        = semaphore.NewWeighted(machineCoreCount)
)

// RunInParallel is t.Parallel for a test whose cluster is mostly idle. It waits for a free core.
func RunInParallel(t *testing.T) { runOnCores(t, 1) }

// RunInParallelUnderLoad is t.Parallel for a test whose cluster is under continuous load. With
// fewer than eight cores, no other such test of the package runs meanwhile.
func RunInParallelUnderLoad(t *testing.T) { runOnCores(t, loadedCoreCount) }

func runOnCores(t *testing.T, coreCount int64) {
	t.Parallel()
	coreCount = min(max(coreCount, machineCoreCount/maxParallelCount), machineCoreCount)
	RequireNoError(t, freeCores.Acquire(t.Context(), coreCount))
	t.Cleanup(func() { freeCores.Release(coreCount) })
}
