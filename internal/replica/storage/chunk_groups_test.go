package storage

import (
	"reflect"
	"runtime"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// The edge's digests cover the encoding of every chunk, which must be the same at all parties.
func TestLargeAppendYieldsTheSameRecordsAsSmallOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3 * coresPerHelper))
	chain := newTestChain(1, 120)
	byBlock := openTestStore(t, t.TempDir())
	assert.RequireNoError(t, chain.applyBlocks(byBlock, 0, chain.getHeight()))
	for _, blocksPerAppend := range []int{7, len(chain.blocks)} {
		store := openTestStore(t, t.TempDir())
		for height := 1; height < len(chain.blocks); height++ {
			next := chain.blocks[height]
			assert.RequireNoError(t, store.AppendBlock(next.block, next.envelopes))
			for position, entries := range next.entries {
				assert.RequireNoError(t, store.AppendEntries(uint64(height), position, entries))
			}
			if height%blocksPerAppend == 0 {
				store.GetTreeHead()
			}
		}
		assert.RequireNoError(t, chain.compareStore(t, store, chain.getHeight()))
		if !reflect.DeepEqual(store.tree.captureEdge().records, byBlock.tree.captureEdge().records) {
			t.Errorf("with %d blocks in each append, the edge differs from that with one", blocksPerAppend)
		}
	}
}
