// Package heap tunes the garbage collector for each command. It changes nothing if GOGC is set.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// ballastSize adds at most this much to the resident memory.
const ballastSize = 128 << 20

const (
	// GatewayMemoryLimit is the documented 2 GiB, less a margin for the executable and for the collector's delay.
	GatewayMemoryLimit = 1900 << 20
	// GatewayMemoryCeiling is that of a gateway's Ceiling. With the untouched ballast, it leaves 200 MiB for the allocations in progress.
	GatewayMemoryCeiling = GatewayMemoryLimit + 48<<20
	// minHeapGrowthPercent bounds the collector's CPU time at four times that of the default, GOGC=100.
	minHeapGrowthPercent = 25
	memoryLimitInterval  = 250 * time.Millisecond
)

func hasCollectorSettings() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// AllocateBallast returns memory that is never touched or scanned, but that
// delays garbage collection while the caller keeps it alive. With one goroutine
// for each call, every collection scans thousands of stacks, however small the
// heap. Unlike a higher GOGC, a ballast does not multiply the peak of a large heap.
func AllocateBallast() [][]byte {
	if hasCollectorSettings() {
		return nil
	}
	return allocateUntouched(ballastSize)
}

// allocateUntouched allocates byteCount bytes in pieces. The runtime clears the whole of an
// allocation that overlaps a page that it has used before, which makes all of it resident.
func allocateUntouched(byteCount int) [][]byte {
	const pieceSize = 4 << 20
	pieces := make([][]byte, byteCount/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
	}
	return pieces
}

// ConfigureBenchCollector trades the load generator's memory for CPU time, which it shares
// with a local cluster. At high rates its stacks are far larger than a ballast.
func ConfigureBenchCollector() {
	const gcPercent = 400
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

const (
	// replicaGCPercent is below the default, because a large live heap is mostly the key table, which has no pointer to scan.
	replicaGCPercent = 25
	// replicaMinHeapGrowth spaces the collections of a small heap.
	replicaMinHeapGrowth = 192 << 20
)

// ConfigureReplicaCollector starts a collection when the heap has grown by replicaMinHeapGrowth plus
// replicaGCPercent of the live heap. The caller keeps the result alive.
func ConfigureReplicaCollector() [][]byte {
	if hasCollectorSettings() {
		return nil
	}
	debug.SetGCPercent(-1) // Collections between the pieces would free pages, and delay the start.
	defer debug.SetGCPercent(replicaGCPercent)
	return allocateUntouched(replicaMinHeapGrowth * 100 / replicaGCPercent)
}

// MaintainMemoryLimit sets the runtime's soft memory limit to limit until ctx ends. It raises that
// while the live heap could not grow by minHeapGrowthPercent, since the collector would then run continuously.
func MaintainMemoryLimit(ctx context.Context, limit int64) {
	if hasCollectorSettings() {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	ticker := time.NewTicker(memoryLimitInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		debug.SetMemoryLimit(max(limit, measureRequiredMemory()))
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

const classes = "/memory/classes/"

func readBytes(name string) int64 {
	samples := []metrics.Sample{{Name: name + ":bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// measureRequiredMemory returns the runtime's memory outside the heap's objects, plus the live heap with its minimal growth.
func measureRequiredMemory() int64 {
	otherBytes := readBytes(classes+"total") - readBytes(classes+"heap/objects") - readBytes(classes+"heap/free") - readBytes(classes+"heap/released")
	return otherBytes + readBytes("/gc/heap/live")*(100+minHeapGrowthPercent)/100
}

// Ceiling tells a process when to refuse work that allocates much. The soft memory limit alone does not hold on saturated
// cores, where the runtime stops slowing the allocations down. A nil Ceiling is never exceeded.
type Ceiling struct {
	byteCount    int64
	isCollecting atomic.Bool
}

// NewCeiling returns nil if the operator has tuned the collector.
func NewCeiling(byteCount int64) *Ceiling {
	if hasCollectorSettings() {
		return nil
	}
	return &Ceiling{byteCount: byteCount}
}

// IsExceeded reports whether the runtime holds more memory than the ceiling plus extraBytes, garbage included.
// It then starts a collection, which the remaining work might not cause.
func (c *Ceiling) IsExceeded(extraBytes int64) bool {
	if c == nil {
		return false
	}
	samples := []metrics.Sample{{Name: classes + "total:bytes"}, {Name: classes + "heap/released:bytes"}}
	metrics.Read(samples)
	if int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()) <= c.byteCount+extraBytes {
		return false
	}
	if c.isCollecting.CompareAndSwap(false, true) {
		go func() {
			defer c.isCollecting.Store(false)
			debug.FreeOSMemory()
		}()
	}
	return true
}
