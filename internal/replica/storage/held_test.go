package storage

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/test/assert"
)

// readHeldEntries reads the entries at indexes, their separate attachments and their proof, without a peer.
func (c *testChain) readHeldEntries(t *testing.T, store *Store, indexes []uint64) error {
	t.Helper()
	for _, index := range indexes {
		found, err := store.readLeaf(index)
		if err == nil && found.hasSeparateAttachment() {
			_, err = store.readAttachment(index, found.secret)
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(found.data, c.records[index].Entry) {
			t.Fatalf("entry %d is %x, expected %x", index, found.data, c.records[index].Entry)
		}
	}
	_, err := multiproof.Build(store, indexes, store.GetSize())
	return err
}

func listIndexes(begin, end, step uint64) (indexes []uint64) {
	for index := begin; index < end; index += step {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestHeldEntriesSurvivePowerLoss(t *testing.T) {
	chain, disk := newVersion5Chain(31, 90), durabletest.NewDisk(t, 1)
	source := openTestStore(t, chain.buildStore(t, 90))
	copyTestSnapshot(t, source, 90, disk.Directory)
	store, size := openJoiner(t, disk.Directory, newGatedPeers(t, source)), source.GetSize()
	indexes := append(listIndexes(35, size-fanOut, 97), size-1)
	if err := chain.readHeldEntries(t, store, indexes); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("reading unfetched entries returned %v, expected ErrUnavailable", err)
	}
	assert.RequireNoError(t, store.HoldEntries(t.Context(), indexes, 1, ReachHolders))
	disk.CutPower()
	_ = store.Close()
	disk.Restart(durabletest.LoseAllWrites)

	peers := newGatedPeers(t, source)
	peers.responseBudget.Store(0)
	store = openJoiner(t, disk.Directory, peers)
	assert.RequireNoError(t, chain.readHeldEntries(t, store, indexes))
	chain.requireJoiner(t, store, 90)
}

func TestDamagedHeldChunkIsFetchedAgain(t *testing.T) {
	chain, directory := newVersion5Chain(32, 20), t.TempDir()
	source := openTestStore(t, chain.buildStore(t, 20))
	copyTestSnapshot(t, source, 20, directory)
	store := openJoiner(t, directory, newGatedPeers(t, source))
	indexes := []uint64{200, 400}
	assert.RequireNoError(t, store.HoldEntries(t.Context(), indexes, 1, ReachHolders))
	editFile(t, getSegmentPath(directory, heldDirectory, 0), func(data []byte) []byte { return append(data[:200], make([]byte, len(data)-200)...) })
	if err := chain.readHeldEntries(t, store, indexes); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("reading damaged chunks returned %v, expected ErrUnavailable", err)
	}
	assert.RequireNoError(t, store.HoldEntries(t.Context(), indexes, 1, ReachHolders))
	assert.RequireNoError(t, chain.readHeldEntries(t, store, indexes))
}

func TestOnlyUnpinnedChunksAreEvicted(t *testing.T) {
	chain, directory := newVersion5Chain(33, 90), t.TempDir()
	source := openTestStore(t, chain.buildStore(t, 90))
	copyTestSnapshot(t, source, 90, directory)
	store := openJoiner(t, directory, newGatedPeers(t, source))
	// The backfill waits for the first chunk, and would copy it if it were held.
	early, pinned, later := listIndexes(fanOut, 272, fanOut), listIndexes(272, 528, fanOut), listIndexes(528, 4096, fanOut)
	assert.RequireNoError(t, store.HoldEntries(t.Context(), early, 1000, ReachHolders))
	assert.RequireNoError(t, store.HoldEntries(t.Context(), pinned, 3000, ReachHolders))
	assert.RequireNoError(t, store.HoldEntries(t.Context(), later, 1000, ReachHolders))
	// A second envelope needs a chunk of the first segment, which must not pin that.
	assert.RequireNoError(t, store.HoldEntries(t.Context(), early[:1], 3000, ReachHolders))

	assert.RequireNoError(t, store.heldChunks.evictSegments(1000))
	assert.RequireNoError(t, chain.readHeldEntries(t, store, early))
	assert.RequireNoError(t, store.heldChunks.evictSegments(3000))
	assert.RequireNoError(t, chain.readHeldEntries(t, store, append(early[:1:1], pinned...)))
	if err := chain.readHeldEntries(t, store, early[1:]); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("reading chunks whose pin has ended returned %v, expected ErrUnavailable", err)
	}
	assert.RequireNoError(t, store.heldChunks.evictSegments(3001))
	var byteCount int64
	for _, size := range listFileSizes(t, filepath.Join(directory, heldDirectory), "") {
		byteCount += size
	}
	if byteCount == 0 || byteCount > testLimits.held.byteCount {
		t.Fatalf("the held chunks have %d bytes, expected 1 to %d", byteCount, testLimits.held.byteCount)
	}
}
