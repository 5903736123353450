package transport

import (
	"math/bits"
	"sync"
)

// Frames of these sizes borrow their buffers. A new buffer must be zeroed and collected,
// and is in no cache. Each doubling has four size classes, so at most a fifth of a buffer is unused.
const (
	minPooledSize = 1 << 10
	maxPooledSize = 1 << 20
)

// framePools is indexed by the exponent of a size class, and then by its multiplier less 4.
var framePools [21][4]sync.Pool

// frameBuffer is a frame, and what releaseBuffer returns to a pool.
type frameBuffer struct {
	data     []byte
	borrowed *[]byte
	// isObsolete is nil, or the argument of SendUrgentFrame or SendBulkFrame.
	isObsolete func() bool
}

// locatePool returns the pool of the smallest buffers that hold size bytes, and their capacity.
func locatePool(size int) (pool *sync.Pool, capacity int) {
	exponent := bits.Len(uint(size-1)) - 3
	multiplier := (size - 1) >> exponent
	return &framePools[exponent][multiplier-4], (multiplier + 1) << exponent
}

// borrowBuffer returns size bytes, which the caller must overwrite before anything reads them.
func borrowBuffer(size int) frameBuffer {
	if size < minPooledSize || size > maxPooledSize {
		return allocateBuffer(size)
	}
	pool, capacity := locatePool(size)
	borrowed, _ := pool.Get().(*[]byte)
	if borrowed == nil {
		borrowed = new(make([]byte, capacity))
	}
	return frameBuffer{data: (*borrowed)[:size], borrowed: borrowed}
}

func allocateBuffer(size int) frameBuffer { return frameBuffer{data: make([]byte, size)} }

// releaseBuffer ends all use of b.data. A buffer that is never released is collected.
func (b frameBuffer) releaseBuffer() {
	if b.borrowed != nil {
		pool, _ := locatePool(len(*b.borrowed))
		pool.Put(b.borrowed)
	}
}
