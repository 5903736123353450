package storage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// switchedPeers fails every fetch while isOffline is set.
type switchedPeers struct {
	*testPeers
	isOffline atomic.Bool
}

func (p *switchedPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if p.isOffline.Load() {
		return nil, errors.New("the peers are offline")
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

// buildStoreWithOfflinePeers returns a closed store whose scrubber reads nothing.
func buildStoreWithOfflinePeers(t *testing.T) (chain *testChain, directory string, peers *switchedPeers) {
	chain, directory, source := buildUnscrubbedStore(t)
	source.withholdsBlocks.Store(false)
	peers = &switchedPeers{testPeers: source}
	peers.isOffline.Store(true)
	return chain, directory, peers
}

// requireRepair checks the files through a new store, which has nothing in its caches.
func requireRepair(t *testing.T, chain *testChain, store *Store, peers *switchedPeers) {
	t.Helper()
	peers.isOffline.Store(false)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, store.Close())
	store = openTestStore(t, store.directory)
	assert.RequireNoError(t, chain.resumeStore(t, store, chain.getHeight()))
	assert.RequireNoError(t, chain.compareStore(t, store, chain.getHeight()))
}

func truncateLastByte(path string) error {
	return os.Truncate(path, assert.RequireValue(os.Stat(path)).Size()-1)
}

func TestStoreWithoutLogSegmentIsNotComplete(t *testing.T) {
	t.Parallel()
	otherDirectory := newTestChain(2, 24).buildStore(t, 24)
	for _, table := range []string{"log/level-0", "log/level-1", "attachments"} {
		for name, removeRecords := range map[string]func(path string) error{
			"removal":    os.Remove,
			"truncation": truncateLastByte,
			"other log": func(path string) error {
				return os.WriteFile(path, assert.RequireValue(os.ReadFile(getSegmentPath(otherDirectory, table, 0))), 0o600)
			},
		} {
			t.Run(table+"/"+name+"/stopped", func(t *testing.T) {
				chain, directory, peers := buildStoreWithOfflinePeers(t)
				assert.RequireNoError(t, removeRecords(getSegmentPath(directory, table, 0)))
				store := openTestStoreWithPeers(t, directory, peers)
				requireIncomplete(t, store)
				requireRepair(t, chain, store, peers)
			})
			t.Run(table+"/"+name+"/running", func(t *testing.T) {
				chain, directory, peers := buildStoreWithOfflinePeers(t)
				store := openTestStoreWithPeers(t, directory, peers)
				waitForCompleteness(t, store, true)
				assert.RequireNoError(t, removeRecords(getSegmentPath(directory, table, 0)))
				requireIncomplete(t, store)
				requireRepair(t, chain, store, peers)
			})
		}
	}
}

// The appended records take the offsets of the lost ones, so every slot is inside the file again.
func TestAppendAfterTruncationHidesNoLostRecord(t *testing.T) {
	t.Parallel()
	for _, table := range []string{chainDirectory, "log/level-0", "attachments"} {
		t.Run(table, func(t *testing.T) {
			chain, directory := newTestChain(1, 24), newTestChain(1, 12).buildStore(t, 12)
			peers := &switchedPeers{testPeers: newTestPeers(t, openTestStore(t, chain.buildStore(t, 24)))}
			peers.isOffline.Store(true)
			store := openTestStore(t, directory)
			assert.RequireNoError(t, truncateLastByte(getSegmentPath(directory, table, 0)))
			assert.RequireNoError(t, chain.applyBlocks(store, 12, 24))
			store.SaveSnapshot(24, encodeTestState(24))
			assert.RequireNoError(t, store.Close())
			skipScrubPass(t, directory)
			store = openTestStoreWithPeers(t, directory, peers)
			requireIncomplete(t, store)
			requireRepair(t, chain, store, peers)
		})
	}
}

func TestLostAttachmentListHidesNoMissingAttachment(t *testing.T) {
	t.Parallel()
	for name, replacementDirectory := range map[string]string{
		"removal": "", "older list": newTestChain(1, 5).buildStore(t, 5), "other log": newTestChain(2, 5).buildStore(t, 5),
	} {
		t.Run(name, func(t *testing.T) {
			chain, directory, peers := buildStoreWithOfflinePeers(t)
			assert.RequireNoError(t, os.Remove(getAttachmentListPath(directory)))
			if replacementDirectory != "" {
				assert.RequireNoError(t, os.Rename(getAttachmentListPath(replacementDirectory), getAttachmentListPath(directory)))
			}
			assert.RequireNoError(t, truncateLastByte(getSegmentPath(directory, "attachments", 0)))
			store := openTestStoreWithPeers(t, directory, peers)
			requireIncomplete(t, store)
			requireRepair(t, chain, store, peers)
			expected := peers.source.attachmentList.listIndexes(0, maxTreeSize)
			if actual := store.attachmentList.listIndexes(0, maxTreeSize); len(expected) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("the list is %v, expected %v", actual, expected)
			}
		})
	}
}

func TestStoreWithoutItsSnapshotIsNotComplete(t *testing.T) {
	t.Parallel()
	_, directory, _ := buildUnscrubbedStore(t)
	store := openTestStore(t, directory) // Without peers it repairs nothing.
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, snapshotDirectory)))
	requireIncomplete(t, store)
}
