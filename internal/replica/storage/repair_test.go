package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// testPeers serves the records of source. Before each true response it offers a
// false one, which the store must reject.
type testPeers struct {
	t      testing.TB
	source *Store
	// responseBudget is the number of responses that are still given.
	responseBudget  atomic.Int64
	withholdsBlocks atomic.Bool
	chunkCount      atomic.Int64
}

func newTestPeers(t testing.TB, source *Store) *testPeers {
	peers := &testPeers{t: t, source: source}
	peers.responseBudget.Store(1 << 40)
	return peers
}

func (p *testPeers) FetchRecords(_ context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records, sequence := exportAllRecords(p.source, requested, 20<<10), p.responseBudget.Add(-1)
	if len(records) == 0 || sequence < 0 || requested.Table == TableBlocks && p.withholdsBlocks.Load() {
		return nil, errors.New("no party has the data")
	}
	forged, last := slices.Clone(records), bytes.Clone(records[len(records)-1])
	if requested.Table != TableBlocks {
		last[int(sequence*131)%len(last)] ^= 1
	} else {
		block := assert.RequireValue(parseBlockRecord(last, requested.First+1-uint64(len(records))))
		if len(block.frames) > 0 {
			block.frames[0][50] ^= 1
		} else {
			block.Block.TimestampMS++
		}
		last = assert.RequireValue(block.marshalRecord())
	}
	forged[len(forged)-1] = last
	if verify(forged) == nil {
		p.t.Errorf("the store accepted a false response to %+v", requested)
	}
	if requested.Table == TableChunks {
		p.chunkCount.Add(int64(len(records)))
	}
	return records, verify(records)
}

func (p *testPeers) FetchArchivedHeight(context.Context) uint64 {
	return p.source.GetAbsence().ArchivedHeight
}

func (*testPeers) VerifyFinalization(*protocol.Block, []byte) error { return nil }

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); check() != nil; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(check())
		}
	}
}

func waitForRepairs(t *testing.T, store *Store) {
	t.Helper()
	waitUntil(t, func() error {
		if count := store.repairer.corruption.countRanges(); count > 0 {
			return fmt.Errorf("%d ranges are damaged", count)
		}
		return nil
	})
}

func TestCorruptionInEachFileIsRepaired(t *testing.T) {
	chain := newTestChain(7, 30)
	intact := chain.buildStore(t, chain.getHeight())
	sizes := listFileSizes(t, intact, "")
	source := openTestStore(t, copyDirectory(t, intact))
	for fileIndex, name := range slices.Sorted(maps.Keys(sizes)) {
		size := sizes[name]
		corruptions := map[string]func(path string){
			"header bit": func(path string) { flipBit(t, path, 9) },
			"slot bit":   func(path string) { flipBit(t, path, 35) },
			"last bit":   func(path string) { flipBit(t, path, size-1) },
			"truncation": func(path string) { assert.RequireNoError(t, os.Truncate(path, max(size-2000, 1))) },
			"removal":    func(path string) { assert.RequireNoError(t, os.Remove(path)) },
		}
		for corruptIndex, corruption := range slices.Sorted(maps.Keys(corruptions)) {
			if corruptIndex != fileIndex%len(corruptions) && !suite.IsFull() {
				continue
			}
			t.Run(name+"/"+corruption, func(t *testing.T) {
				t.Parallel()
				directory := copyDirectory(t, intact)
				corruptions[corruption](filepath.Join(directory, name))
				store := openTestStoreWithPeers(t, directory, newTestPeers(t, source))
				assert.RequireNoError(t, chain.resumeStore(t, store, chain.getHeight()))
				// compareStore fails the test if a read returns corrupt data.
				waitUntil(t, func() error { return chain.compareStore(t, store, chain.getHeight()) })
				assert.RequireNoError(t, store.Close())
				store = openTestStore(t, directory)
				assert.RequireNoError(t, chain.resumeStore(t, store, chain.getHeight()))
				assert.RequireNoError(t, chain.compareStore(t, store, chain.getHeight()))
			})
		}
	}
}

// The segments are corrupt while they are open for writing, and nothing else reads them.
func TestScrubFindsCorruptionInRunningStore(t *testing.T) {
	chain, directory := newTestChain(13, 100), t.TempDir()
	peers := newTestPeers(t, openTestStore(t, chain.buildStore(t, 100)))
	store := openTestStoreWithPeers(t, directory, peers)
	assert.RequireNoError(t, chain.applyBlocks(store, 0, 100))
	peers.responseBudget.Store(0)
	flipBit(t, getSegmentPath(directory, "chain", 0), 3)
	corruptBlock(t, directory, 1) // The header alone needs no peer.
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, "log/level-0", 0)))
	assert.RequireNoError(t, store.scrubber.scrubRanges(func(int) error { return nil }))
	if count := store.GetStatus().CorruptRangeCount; count != 2 {
		t.Fatalf("%d ranges are damaged, expected 2", count)
	}
	for _, requested := range []RecordRange{{Table: TableChunks, Count: 1}, {Table: TableBlocks, First: 1, Count: 1}} {
		if records := store.ExportRecords(requested, 1); len(records) > 0 {
			t.Errorf("the store exported the damaged range %+v", requested)
		}
	}
	peers.responseBudget.Store(1 << 40)
	waitForRepairs(t, store)
	store.SaveSnapshot(100, encodeTestState(100))
	assert.RequireNoError(t, store.Close())
	assert.RequireNoError(t, chain.compareStore(t, openTestStore(t, directory), 100))
}

func TestLookupWaitsForRepair(t *testing.T) {
	chain := newTestChain(14, 30)
	directory := chain.buildStore(t, 30)
	peers := newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "log")))
	for name := range listFileSizes(t, directory, ".run") {
		flipBit(t, filepath.Join(directory, name), 1030)
	}
	store := openTestStoreWithPeers(t, directory, peers)
	matches, err := store.ResolveProbe(store.ProbeRequests(chain.ids))
	if expected := len(slices.DeleteFunc(slices.Clone(chain.ids), func(id []byte) bool { return id == nil })); err != nil || len(matches) != expected {
		t.Fatalf("got %d matches and error %v, expected %d", len(matches), err, expected)
	}
}

func TestRootOfAnEarlierSizeWaitsForRepair(t *testing.T) {
	directory := newTestChain(14, 30).buildStore(t, 30)
	peers := newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "log")))
	peers.responseBudget.Store(0)
	store := openTestStoreWithPeers(t, directory, peers)
	time.AfterFunc(200*time.Millisecond, func() { peers.responseBudget.Store(1 << 40) })
	expected := assert.RequireValue(peers.source.ReadSubtreeHash(0, 3))
	if root, err := store.WaitForRoot(3); err != nil || root != expected {
		t.Errorf("got root %x and error %v, expected %x", root, err, expected)
	}
}

func TestSnapshotIsIndependentOfRestarts(t *testing.T) {
	chain := newTestChain(15, 50)
	restarted := openTestStore(t, chain.buildStore(t, 17))
	assert.RequireNoError(t, chain.resumeStore(t, restarted, 50))
	restarted.SaveSnapshot(50, encodeTestState(50))
	assert.RequireNoError(t, restarted.Close())
	if actual, expected := restarted.ListSnapshots()[1], openTestStore(t, chain.buildStore(t, 50)).ListSnapshots()[0]; actual != expected {
		t.Fatalf("snapshot is %+v, expected %+v", actual, expected)
	}
}

func TestInstalledSnapshotIsCompletedFromPeers(t *testing.T) {
	chain := newTestChain(16, 120)
	source := openTestStore(t, chain.buildStore(t, 100))
	for _, oldHeight := range []uint64{0, 60} {
		directory, peers := newTestChain(16, int(oldHeight)).buildStore(t, oldHeight), newTestPeers(t, source)
		assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(100))))

		// The first attempt is interrupted, and leaves a store that refuses offline use.
		peers.responseBudget.Store(40)
		ctx, cancel := context.WithCancel(t.Context())
		store := assert.RequireValue(openWithLimits(ctx, directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, testLimits))
		go func() {
			defer cancel()
			for peers.responseBudget.Load() >= 0 {
				time.Sleep(time.Millisecond)
			}
		}()
		if store.Start() == nil {
			t.Fatal("Start succeeded without all entries")
		}
		assert.RequireNoError(t, store.Close())
		if _, err := openOffline(directory, Options{Logger: slog.New(slog.DiscardHandler)}, testLimits); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("opening the incomplete store returned %v, expected ErrCorrupt", err)
		}

		peers.responseBudget.Store(1 << 40)
		peers.withholdsBlocks.Store(true)
		store = openTestStoreWithPeers(t, directory, peers)
		if count, expected := peers.chunkCount.Load(), chain.blocks[100].size/fanOut-chain.blocks[oldHeight].size/fanOut; count != int64(expected) {
			t.Errorf("%d chunks were fetched, expected each of the %d missing ones once", count, expected)
		}
		assert.RequireNoError(t, chain.resumeStore(t, store, 120))
		if _, _, err := store.ReadBlock(99); !errors.Is(err, ErrMessageUnavailable) || store.GetStatus().MissingBlockCount != 100-oldHeight {
			t.Fatalf("an old block has error %v and the status is %+v, expected %d missing blocks", err, store.GetStatus(), 100-oldHeight)
		}
		if height := store.GetStatus().HighestMissingHeight; height != 100 {
			t.Errorf("HighestMissingHeight is %d, expected the snapshot's height 100", height)
		}
		peers.withholdsBlocks.Store(false)
		waitUntil(t, func() error { return chain.compareStore(t, store, 120) })
	}
}

// stallingPeers refuses the block at refusedHeight, and never answers for the one at stalledHeight.
type stallingPeers struct {
	*testPeers
	refusedHeight, stalledHeight uint64
	stalled                      chan struct{}
}

func (p *stallingPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.Table == TableBlocks && requested.First == p.refusedHeight {
		return nil, errors.New("no party has the data")
	}
	if requested.Table == TableBlocks && requested.First == p.stalledHeight {
		close(p.stalled)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

func TestUnavailableBlockDelaysNoOtherRepair(t *testing.T) {
	chain := newTestChain(18, 30)
	directory := chain.buildStore(t, 30)
	peers := &stallingPeers{newTestPeers(t, openTestStore(t, copyDirectory(t, directory))), 25, 5, make(chan struct{})}
	for _, height := range []uint64{5, 15, 25} {
		corruptBlock(t, directory, height)
	}
	store := openTestStoreWithPeers(t, directory, peers)
	<-peers.stalled // The scrubber has started the repair, which proceeds downwards.
	if _, _, err := store.ReadBlock(15); err != nil {
		t.Errorf("block 15, below the refused one, has error %v", err)
	}
	assert.RequireNoError(t, os.Rename(filepath.Join(directory, "log"), filepath.Join(t.TempDir(), "moved")))
	waitUntil(t, func() error {
		_, err := store.ReadEntry(500)
		return err
	})
}

// The device loses the new filter file, so the error that stops the index is an ErrCorrupt.
func TestStoppedIndexStopsStore(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, nil))
	durabletest.SetSyncHook(t, filepath.Join(directory, "ids"), func(file *os.File) error {
		if strings.HasPrefix(filepath.Base(file.Name()), ".tmp-") {
			return file.Truncate(0)
		}
		return nil
	})
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry("a")}))
	assert.RequireNoError(t, store.ids.Freeze())
	waitUntil(t, func() error {
		if store.Err() == nil {
			return errors.New("the store is running")
		}
		return nil
	})
	assert.CheckErrorText(t, store.Err(), "the request ID index has stopped")
}

// The device loses the first write of the repair.
func TestRepairCountsOnlyAfterReadBack(t *testing.T) {
	t.Parallel()
	chain := newTestChain(26, 10)
	directory := chain.buildStore(t, 10)
	peers := newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	corruptBlock(t, directory, 5)
	var isWriteLost atomic.Bool
	durabletest.SetSyncHook(t, filepath.Join(directory, chainDirectory), func(*os.File) error {
		if _, err := newTestChainTable(directory).Read(5); err == nil && !isWriteLost.Swap(true) {
			corruptBlock(t, directory, 5)
		}
		return nil
	})
	store := openTestStoreWithPeers(t, directory, peers)
	waitUntil(t, func() error {
		if !isWriteLost.Load() {
			return errors.New("the repair has not written the block")
		}
		return nil
	})
	waitForRepairs(t, store)
	assert.RequireValue(store.blocks.table.Read(5))
}

func TestCorruptSegmentHeaderIsRepairedWithoutPeers(t *testing.T) {
	t.Parallel()
	chain := newTestChain(27, 10)
	directory := chain.buildStore(t, 10)
	peers := newTestPeers(t, openTestStore(t, t.TempDir()))
	store := openTestStoreWithPeers(t, directory, peers)
	flipBit(t, getSegmentPath(directory, chainDirectory, 0), 3)
	waitUntil(t, func() error { return chain.compareStore(t, store, 10) })
}

// archivedPeers have archived the blocks up to height.
type archivedPeers struct {
	*testPeers
	height     atomic.Uint64
	queryCount atomic.Int64
}

func (p *archivedPeers) FetchArchivedHeight(context.Context) uint64 {
	defer p.queryCount.Add(1)
	return p.height.Load()
}

func TestStoreIsCompleteOnlyWithAllBlocks(t *testing.T) {
	t.Parallel()
	source := openTestStore(t, newTestChain(28, 20).buildStore(t, 20))
	for _, isArchived := range []bool{false, true} {
		directory, peers := newTestChain(28, 0).buildStore(t, 0), &archivedPeers{testPeers: newTestPeers(t, source)}
		assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(20))))
		peers.withholdsBlocks.Store(true)
		peers.height.Store(19)
		store := openTestStoreWithPeers(t, directory, peers)
		waitUntil(t, func() error {
			if count := peers.queryCount.Load(); count < 2 {
				return fmt.Errorf("the store has asked %d times for the archived height", count)
			}
			return nil
		})
		if store.GetStatus().IsComplete {
			t.Fatal("the store is complete without block 20, which is not archived")
		}
		peers.withholdsBlocks.Store(isArchived)
		if isArchived {
			peers.height.Store(20)
		}
		waitUntil(t, func() error {
			if status := store.GetStatus(); status.IsComplete == isArchived || isArchived && store.progress.current.Load().PeerArchivedHeight != 20 {
				return fmt.Errorf("with isArchived %t the status is %+v", isArchived, status)
			}
			return nil
		})
		if isArchived {
			requireIncomplete(t, store)
		}
	}
}

func TestScrubRepairsCorruptSegmentHeader(t *testing.T) {
	chain, directory := newTestChain(13, 100), t.TempDir()
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
	assert.RequireNoError(t, chain.applyBlocks(store, 0, 100))
	path := getSegmentPath(directory, chainDirectory, 0)
	expected := assert.RequireValue(os.ReadFile(path))[3]
	flipBit(t, path, 3)
	assert.RequireNoError(t, store.scrubber.scrubRanges(func(int) error { return nil }))
	waitForRepairs(t, store)
	if actual := assert.RequireValue(os.ReadFile(path))[3]; actual != expected {
		t.Errorf("header byte 3 is %#x after the scrub, expected %#x", actual, expected)
	}
}

func TestRepairsOfBlocksLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	corruption := newCorruptionSet()
	for number := range uint64(maxRunningRepairs) {
		corruption.addRange(dataRange{blockRange, number})
	}
	startedCount := 0
	for target, _, found := corruption.selectRange(); found; target, _, found = corruption.selectRange() {
		corruption.startRepair(target)
		startedCount++
	}
	expected := dataRange{logRange, 0}
	corruption.addRange(expected)
	if target, _, found := corruption.selectRange(); startedCount != 1 || !found || target != expected {
		t.Errorf("after %d repairs of blocks the selection is %v (found: %t), expected 1 repair and then %v", startedCount, target, found, expected)
	}
}
