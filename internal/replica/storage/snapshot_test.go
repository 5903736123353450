package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestLargeStateHalvesTheSnapshotRate(t *testing.T) {
	for stateSize, expected := range map[int][]uint64{largeStateSize: {1, 2, 3}, largeStateSize + 1: {1, 2}} {
		store := openTestStore(t, t.TempDir())
		var dueHeights []uint64
		for height := uint64(1); height <= 3; height++ {
			entries := make([]Entry, snapshotEntryInterval)
			for index := range entries {
				entries[index] = newRequestEntry(fmt.Sprint(height, "-", index))
			}
			assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(height), nil))
			assert.RequireNoError(t, store.AppendEntries(height, 0, entries))
			store.SaveSnapshotIfDue(height, func() []byte {
				dueHeights = append(dueHeights, height)
				return make([]byte, stateSize)
			})
		}
		if !slices.Equal(dueHeights, expected) {
			t.Errorf("a state of %d bytes was saved at heights %v, expected %v", stateSize, dueHeights, expected)
		}
	}
}
