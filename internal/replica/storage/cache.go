package storage

import (
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/protocol"
)

// cachedBlockOverhead approximates the heap bytes of a block beyond its envelopes.
const cachedBlockOverhead = 1024

// estimateMemory returns the heap bytes of the block once all its frames are decoded.
func (b *storedBlock) estimateMemory() int {
	byteCount := cachedBlockOverhead + countEnvelopeBytes(b.Block)
	for _, frame := range b.frames {
		if protocol.IsPackedFrame(frame) {
			byteCount += len(frame)
		}
	}
	return byteCount
}

// blockCache holds the latest blocks with their envelopes. It always keeps the
// last one, whatever its size.
type blockCache struct {
	byteLimit int

	mutex     sync.RWMutex
	blocks    []*storedBlock // consecutive heights
	byteCount int
}

func (c *blockCache) addBlock(block *storedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks = append(c.blocks, block)
	c.byteCount += block.estimateMemory()
	for c.byteCount > c.byteLimit && len(c.blocks) > 1 {
		c.byteCount -= c.blocks[0].estimateMemory()
		c.blocks[0] = nil
		c.blocks = c.blocks[1:]
	}
}

func (c *blockCache) findBlock(height uint64) *storedBlock {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.blocks) == 0 || height-c.blocks[0].Block.Height >= uint64(len(c.blocks)) {
		return nil
	}
	return c.blocks[height-c.blocks[0].Block.Height]
}

// slotCache is a direct-mapped cache that takes no locks. Consecutive numbers
// never evict each other.
type slotCache[T any] []atomic.Pointer[slot[T]]

type slot[T any] struct {
	number uint64
	value  *T
}

func (c slotCache[T]) get(number uint64) *T {
	if found := c[number%uint64(len(c))].Load(); found != nil && found.number == number {
		return found.value
	}
	return nil
}

func (c slotCache[T]) put(number uint64, value *T) {
	c[number%uint64(len(c))].Store(&slot[T]{number: number, value: value})
}
