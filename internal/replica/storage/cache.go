package storage

import (
	"sort"
	"sync"
	"sync/atomic"
)

// cachedBlockOverhead approximates the heap bytes of a block beyond its encoding.
const cachedBlockOverhead = 512

// blockCache holds the latest blocks with their envelopes. It always keeps the
// last one, whatever its size.
type blockCache struct {
	byteLimit int

	mutex     sync.RWMutex
	blocks    []*storedBlock // consecutive heights
	sizes     []int
	byteCount int
}

func (c *blockCache) addBlock(block *storedBlock, encodedSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks, c.sizes = append(c.blocks, block), append(c.sizes, encodedSize+cachedBlockOverhead)
	c.byteCount += encodedSize + cachedBlockOverhead
	for c.byteCount > c.byteLimit && len(c.blocks) > 1 {
		c.byteCount -= c.sizes[0]
		c.blocks[0] = nil
		c.blocks, c.sizes = c.blocks[1:], c.sizes[1:]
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

// cachedEnvelope is an envelope and its offset in the blocks stream.
type cachedEnvelope struct {
	offset int64
	data   []byte
}

// getRange returns the bytes of target, or nil if they are not in the envelope.
func (e cachedEnvelope) getRange(target locator) []byte {
	start := target.offset - e.offset
	if end := start + int64(target.length); start >= 0 && end <= int64(len(e.data)) {
		return e.data[start:end:end]
	}
	return nil
}

// findEnvelope returns the envelope that contains offset, or the zero value.
func (c *blockCache) findEnvelope(offset int64) cachedEnvelope {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	i := sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].getEnd() > offset })
	if i == len(c.blocks) || offset < c.blocks[i].offsets[0] {
		return cachedEnvelope{}
	}
	block := c.blocks[i]
	position := sort.Search(len(block.envelopes), func(position int) bool { return block.offsets[position+1] > offset })
	return cachedEnvelope{offset: block.offsets[position], data: block.envelopes[position]}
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
