package storage

import (
	"bytes"
	"sync"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// No goroutine hashes the entries here but the readers that need them.
func TestQueuedEntriesAreReadableAtOnce(t *testing.T) {
	chain, store := newTestChain(5, 30), openTestStore(t, t.TempDir())
	var readers sync.WaitGroup
	for height, next := range chain.blocks[1:] {
		assert.RequireNoError(t, store.AppendBlock(next.block, next.envelopes))
		for position, entries := range next.entries {
			assert.RequireNoError(t, store.AppendEntries(uint64(height+1), position, entries))
		}
		if next.size == 0 {
			continue
		}
		last := next.size - 1
		readers.Go(func() {
			if entry, err := store.ReadEntry(last); err != nil || !bytes.Equal(entry, chain.records[last].Entry) {
				t.Errorf("entry %d is %x with error %v", last, entry, err)
			}
		})
		readers.Go(func() {
			if root, err := store.ReadSubtreeHash(0, next.size); err != nil || !bytes.Equal(root[:], chain.reference.HashAt(next.size)) {
				t.Errorf("size %d has root %x and error %v", next.size, root, err)
			}
		})
		if id := chain.ids[last]; id != nil {
			if index, found, err := store.FindRequest(id); err != nil || !found || index != last {
				t.Errorf("ID %q has index %d, found %t and error %v, expected index %d", id, index, found, err, last)
			}
		}
	}
	readers.Wait()
	assert.RequireNoError(t, chain.compareStore(t, store, chain.getHeight()))
}
