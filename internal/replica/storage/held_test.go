package storage

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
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

func TestCorruptHeldChunkIsFetchedAgain(t *testing.T) {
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

// countingPeers counts the requests for pending envelopes.
type countingPeers struct {
	*gatedPeers
	requestCount atomic.Int64
}

func (p *countingPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if !requested.IsLocalOnly {
		<-ctx.Done() // The backfill would fetch the branches.
		return nil, ctx.Err()
	}
	p.requestCount.Add(1)
	return p.gatedPeers.FetchRecords(ctx, requested, verify)
}

func TestChunksAndTheirBranchesTakeOneRequest(t *testing.T) {
	chain, directory := newVersion5Chain(34, 180), t.TempDir()
	source := openTestStore(t, chain.buildStore(t, 180))
	copyTestSnapshot(t, source, 180, directory)
	peers := &countingPeers{gatedPeers: newGatedPeers(t, source)}
	store := openJoiner(t, directory, peers)
	// Each is below two absent branches. None has a separate attachment, which needs a request of its own.
	var indexes []uint64
	for _, index := range []uint64{300, 2000, 4500, 8000} {
		for chain.ids[index] == nil {
			index++
		}
		indexes = append(indexes, index)
	}
	if size := source.GetSize(); size < 2*fanOut*fanOut*fanOut {
		t.Fatalf("the log has %d entries, expected two full branches of level 2", size)
	}
	for range 2 {
		assert.RequireNoError(t, store.HoldEntries(t.Context(), indexes, 1, ReachHolders))
		assert.RequireNoError(t, chain.readHeldEntries(t, store, indexes))
		if count := peers.requestCount.Load(); count != 1 {
			t.Fatalf("holding the entries took %d requests, expected 1", count)
		}
	}
}

func TestScatteredExportEndsBeforeAnInvalidRecord(t *testing.T) {
	source := openTestStore(t, newVersion5Chain(35, 20).buildStore(t, 20))
	for _, invalid := range []RecordID{newRecordID(levelCount, 0), newRecordID(levelCount+3, 0), newRecordID(1, 1<<59), newRecordID(0, source.GetSize()/fanOut)} {
		requested := RecordRange{Table: TableScattered, Records: []RecordID{newRecordID(1, 0), invalid, newRecordID(0, 0)}}
		if records := source.ExportRecords(requested, 1<<20); len(records) != 1 {
			t.Errorf("got %d records with the ID %#x in second position, expected 1", len(records), invalid)
		}
	}
}
