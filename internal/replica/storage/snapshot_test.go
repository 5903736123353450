package storage

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/test/assert"
)

// captureFunc is a StateSource that is never due by itself.
type captureFunc func() *paged.Snapshot

func (captureFunc) IsSnapshotDue() bool { return false }

func (f captureFunc) CaptureSnapshot() func() *paged.Snapshot { return f }

func TestLargeStateHalvesTheSnapshotRate(t *testing.T) {
	for stateSize, expected := range map[int][]uint64{largeStateSize: {1, 2, 3}, largeStateSize + 1: {1, 2}} {
		store := openTestStoreWithLimits(t, t.TempDir(), nil, getDefaultLimits())
		var dueHeights []uint64
		for height := uint64(1); height <= 3; height++ {
			entries := make([]Entry, snapshotEntryInterval)
			for index := range entries {
				entries[index] = newRequestEntry(fmt.Sprint(height, "-", index))
			}
			assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(height), nil))
			assert.RequireNoError(t, store.AppendEntries(height, 0, entries))
			store.SaveSnapshotIfDue(height, captureFunc(func() *paged.Snapshot {
				dueHeights = append(dueHeights, height)
				return &paged.Snapshot{Root: make([]byte, stateSize)}
			}))
		}
		if !slices.Equal(dueHeights, expected) {
			t.Errorf("a state of %d bytes was saved at heights %v, expected %v", stateSize, dueHeights, expected)
		}
	}
}

func TestMismatchedSnapshotIsDiscarded(t *testing.T) {
	t.Parallel()
	chain := newTestChain(1, 12)
	directory := chain.buildStore(t, 10)
	assert.RequireNoError(t, os.Rename(getSnapshotPath(newTestChain(2, 12).buildStore(t, 12), 12), getSnapshotPath(directory, 12)))
	openStore := func(directory string) (*Store, error) {
		hasClusterMismatch := func(state []byte) bool { return bytes.Equal(state, encodeTestState(12).Root) }
		return openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: newTestPeers(t, nil), HasClusterMismatch: hasClusterMismatch, Logger: slog.New(slog.DiscardHandler)}, testLimits)
	}
	store := assert.RequireValue(openStore(copyDirectory(t, directory)))
	defer store.Close()
	assert.RequireNoError(t, chain.resumeStore(t, store, 12))
	assert.RequireNoError(t, chain.compareStore(t, store, 12))

	assert.RequireNoError(t, os.Remove(getSnapshotPath(directory, 10)))
	_, err := openStore(directory)
	assert.CheckErrorText(t, err, getSnapshotPath(directory, 12))
	assert.RequireValue(os.Stat(getSnapshotPath(directory, 12)))
}

func TestSnapshotReplacedUnderRunningStoreIsRepaired(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	store := openTestStore(t, directory)
	assert.RequireNoError(t, os.Rename(getSnapshotPath(newTestChain(2, 12).buildStore(t, 12), 12), getSnapshotPath(directory, 12)))
	assert.CheckErrorText(t, store.scrubSnapshots(), "was replaced")
	assert.RequireNoError(t, store.repairSnapshots())
	assert.RequireNoError(t, store.scrubSnapshots())
}
