package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// skipScrubPass makes the next pass of the scrubber start after all data.
func skipScrubPass(t *testing.T, directory string) { skipScrubPassWithLimits(t, directory, testLimits) }

func skipScrubPassWithLimits(t *testing.T, directory string, sizes limits) {
	store := openTestStoreWithLimits(t, directory, nil, sizes)
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.ScrubbedRanges = [...]uint64{1 << 40, 1 << 40, 1 << 40} }))
	assert.RequireNoError(t, store.Close())
}

func waitForCompleteness(t *testing.T, store *Store, expected bool) {
	t.Helper()
	waitUntil(t, func() error {
		if status := store.GetStatus(); status.IsComplete != expected {
			return fmt.Errorf("the status is %+v, expected IsComplete %t", status, expected)
		}
		return nil
	})
}

func requireIncomplete(t *testing.T, store *Store) {
	t.Helper()
	if status := store.GetStatus(); status.IsComplete {
		t.Fatalf("the status is %+v, expected an incomplete store", status)
	}
}

// buildUnscrubbedStore returns a closed store, and peers that withhold its blocks.
func buildUnscrubbedStore(t *testing.T) (chain *testChain, directory string, peers *testPeers) {
	chain = newTestChain(1, 12)
	directory = chain.buildStore(t, 12)
	peers = newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	peers.withholdsBlocks.Store(true)
	skipScrubPass(t, directory)
	return chain, directory, peers
}

func TestStoreWithoutOldSegmentIsNotComplete(t *testing.T) {
	t.Parallel()
	for name, removeBlocks := range map[string]func(path string) error{
		"removal":    os.Remove,
		"truncation": func(path string) error { return os.Truncate(path, assert.RequireValue(os.Stat(path)).Size()-1) },
		"interrupted repair": func(path string) error {
			table := durable.NewTable(filepath.Dir(path), chainFormat, segmentEnd)
			record, err := table.Read(12)
			return errors.Join(err, os.Remove(path), table.Put(12, record), table.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain, directory, peers := buildUnscrubbedStore(t)
			assert.RequireNoError(t, removeBlocks(getSegmentPath(directory, chainDirectory, 0)))
			store := openTestStoreWithPeers(t, directory, peers)
			requireIncomplete(t, store)
			peers.withholdsBlocks.Store(false)
			waitForCompleteness(t, store, true)
			assert.RequireNoError(t, chain.compareStore(t, store, 12))
		})
	}
}

func TestRemovalUnderRunningStoreEndsCompleteness(t *testing.T) {
	t.Parallel()
	for _, name := range []string{getSegmentPath("", chainDirectory, 0), chainDirectory, ""} {
		_, directory, peers := buildUnscrubbedStore(t)
		store := openTestStoreWithPeers(t, directory, peers)
		waitForCompleteness(t, store, true)
		assert.RequireNoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(t.TempDir(), "moved")))
		requireIncomplete(t, store)
	}
}

func TestTruncationUnderRunningStoreEndsCompleteness(t *testing.T) {
	t.Parallel()
	_, directory, peers := buildUnscrubbedStore(t)
	store := openTestStoreWithPeers(t, directory, peers)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, os.Truncate(getSegmentPath(directory, chainDirectory, 0), 100))
	requireIncomplete(t, store)
}

func TestRestartKeepsKnownCorruption(t *testing.T) {
	t.Parallel()
	for _, isListCorrupt := range []bool{false, true} {
		chain, directory, peers := buildUnscrubbedStore(t)
		const firstRecordOffset = durable.HeaderSize + 12*segmentEnd
		flipBit(t, getSegmentPath(directory, chainDirectory, 0), firstRecordOffset)
		store := openTestStoreWithPeers(t, directory, peers)
		_, _, err := store.ReadBlock(1)
		assert.CheckErrorText(t, err, "fails its checksum")
		assert.RequireNoError(t, store.Close())
		if isListCorrupt {
			flipBit(t, getCorruptPath(directory), durable.HeaderSize)
		}
		skipScrubPass(t, directory)
		store = openTestStoreWithPeers(t, directory, peers)
		requireIncomplete(t, store)
		peers.withholdsBlocks.Store(false)
		waitForCompleteness(t, store, true)
		assert.RequireNoError(t, chain.compareStore(t, store, 12))
	}
}

func TestRestartResumesRepairOfIndex(t *testing.T) {
	t.Parallel()
	_, directory, peers := buildUnscrubbedStore(t)
	flipBit(t, filepath.Join(directory, listFiles(t, directory, ".run")[0]), 1030)
	store := openTestStore(t, directory)
	assert.CheckErrorText(t, store.checkIndexRead(store.CheckFiles(t.Context())), "fails its checksum")
	assert.RequireNoError(t, errors.Join(store.repairer.saveCorruption(), store.Close()))
	store = openTestStoreWithPeers(t, directory, peers)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, store.CheckFiles(t.Context()))
}

// buildStoreOfSegments returns a closed store with segmentCount segments of empty blocks.
func buildStoreOfSegments(t testing.TB, sizes limits, segmentCount uint64) (directory string) {
	store := openTestStoreWithLimits(t, t.TempDir(), nil, sizes)
	for height := uint64(1); height < segmentCount*sizes.chainSegmentSize; height++ {
		block := newEmptyBlock(height)
		block.Block.Parent = store.blocks.last.Load().Block.ComputeDigest()
		assert.RequireNoError(t, store.AppendBlock(block, nil))
		if height%(100*sizes.chainSegmentSize) == 0 {
			assert.RequireValue(store.SyncBlocks()) // This closes the full segments.
		}
	}
	store.SaveSnapshot(store.GetHeight(), nil)
	assert.RequireNoError(t, store.Close())
	return store.directory
}

func TestStatusOfLongStoreExaminesOnlySomeSegments(t *testing.T) {
	t.Parallel()
	const segmentCount, stepCount = 20, 4
	sizes := testLimits
	sizes.chainSegmentSize, sizes.filesPerInventoryStep = 16, segmentCount/stepCount
	store := openTestStoreWithLimits(t, buildStoreOfSegments(t, sizes, segmentCount), nil, sizes)
	requireIncomplete(t, store)
	waitForCompleteness(t, store, true)
	for range 2 * stepCount {
		if status := store.GetStatus(); !status.IsComplete {
			t.Fatalf("the status is %+v during a pass that finds no change, expected a complete store", status)
		}
	}
	for store.inventory.pass.isRunning {
		store.GetStatus()
	}
	assert.RequireNoError(t, os.Remove(getSegmentPath(store.directory, chainDirectory, segmentCount-2)))
	for step := 1; step <= 3*stepCount; step++ {
		if actual, expected := store.GetStatus().IsComplete, step < stepCount; actual != expected {
			t.Fatalf("IsComplete is %t at status %d after the removal of a segment, expected %t", actual, step, expected)
		}
	}
}

func TestSegmentsThatPeersArchivedNeedNoInventory(t *testing.T) {
	t.Parallel()
	const height = 3 * segmentsPerInventoryStep * segmentEnd
	directory := newTestChain(1, 0).buildStore(t, 0)
	assert.RequireNoError(t, InstallSnapshot(directory, (&snapshot{block: newEmptyBlock(height).Block}).marshalFields()))
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.PeerArchivedHeight = height }))
	if status := store.GetStatus(); status.IsComplete || status.Gap.Height != height {
		t.Fatalf("the status is %+v, expected a store that lacks only the blocks up to %d", status, height)
	}
}

func TestFetchAfterTransientFailureEndsCompleteness(t *testing.T) {
	t.Parallel()
	const height = blocksPerRange + 5
	source := openTestStore(t, newTestChain(3, height).buildStore(t, height))
	directory := newTestChain(3, 0).buildStore(t, 0)
	assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(height))))
	var file progressFile
	assert.RequireNoError(t, file.loadProgress(directory, height))
	assert.RequireNoError(t, file.saveProgress(func(p *progress) { p.PeerArchivedHeight = segmentEnd - 1 }))
	peers := &stallingPeers{newTestPeers(t, source), 0, blocksPerRange - 1, make(chan struct{})}
	store := openTestStoreWithPeers(t, directory, peers)
	<-peers.stalled
	requireIncomplete(t, store)
}

func TestUnstartedStoreWithoutOldSegmentIsNotComplete(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, chainDirectory, 0)))
	store := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Owner: testOwner, Logger: slog.New(slog.DiscardHandler)}, testLimits))
	defer store.Close()
	if status := store.GetStatus(); status.IsComplete || status.CorruptRangeCount != 1 {
		t.Errorf("the status is %+v, expected an incomplete store with 1 damaged range", status)
	}
}

// backfillPeers fails each fetch of a block below lowestHeight with err.
type backfillPeers struct {
	*testPeers
	lowestHeight, archivedHeight uint64
	err                          error
}

func (p *backfillPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.Table == TableBlocks && requested.First < p.lowestHeight {
		return nil, p.err
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

func (p *backfillPeers) FetchArchivedHeight(context.Context) uint64 { return p.archivedHeight }

// openStoreBeforeBackfill returns a store that lacks all blocks, and leaves each call of backfillBlocks to the test.
func openStoreBeforeBackfill(t *testing.T) (*Store, *backfillPeers) {
	const height = blocksPerRange + 5
	source, directory := openTestStore(t, t.TempDir()), newTestChain(3, 0).buildStore(t, 0)
	var parent protocol.Digest
	for source.GetHeight() < height {
		block := newEmptyBlock(source.GetHeight() + 1)
		block.Block.Parent = parent
		parent = block.Block.ComputeDigest()
		assert.RequireNoError(t, source.AppendBlock(block, nil))
	}
	assert.RequireNoError(t, InstallSnapshot(directory, (&snapshot{block: source.blocks.last.Load().Block}).marshalFields()))
	peers := &backfillPeers{newTestPeers(t, source), height + 1, segmentEnd - 1, errors.New("no party has the data")}
	store := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, testLimits))
	t.Cleanup(func() { _ = store.Close() })
	store.completeAttachmentList(0)
	return store, peers
}

func TestFetchedBlocksKeepKnowledgeOfPeersArchives(t *testing.T) {
	t.Parallel()
	store, peers := openStoreBeforeBackfill(t)
	assert.CheckErrorText(t, store.backfillBlocks(), "no party has the data")
	// One peer has copied the higher range back, and the peers with new disks have fetched it too.
	peers.lowestHeight, peers.archivedHeight = blocksPerRange, 0
	assert.CheckErrorText(t, store.backfillBlocks(), "no party has the data")
	if status, absence := store.GetStatus(), store.GetAbsence(); status.IsComplete || status.Gap.Height != blocksPerRange-1 || absence.ArchivedHeight != segmentEnd-1 {
		t.Errorf("the status is %+v and the absence %+v, expected an incomplete store that reports the archived height %d", status, absence, segmentEnd-1)
	}
}

func TestFetchTimeoutMakesNoStoreComplete(t *testing.T) {
	t.Parallel()
	store, peers := openStoreBeforeBackfill(t)
	peers.err = context.DeadlineExceeded
	assert.CheckErrorText(t, store.backfillBlocks(), "deadline exceeded")
	requireIncomplete(t, store)
}

func TestMismatchedLastSegmentEndsCompleteness(t *testing.T) {
	t.Parallel()
	mismatched := assert.RequireValue(os.ReadFile(getSegmentPath(newTestChain(2, 20).buildStore(t, 20), chainDirectory, 0)))
	for _, isRunning := range []bool{false, true} {
		chain, directory := newTestChain(1, 13), newTestChain(1, 12).buildStore(t, 12)
		peers := newTestPeers(t, openTestStore(t, chain.buildStore(t, 13)))
		peers.withholdsBlocks.Store(true)
		skipScrubPass(t, directory)
		overwriteSegment := func() {
			editFile(t, getSegmentPath(directory, chainDirectory, 0), func([]byte) []byte { return mismatched })
		}
		if !isRunning {
			overwriteSegment()
		}
		store := openTestStoreWithPeers(t, directory, peers)
		if isRunning {
			waitForCompleteness(t, store, true)
			overwriteSegment()
		}
		assert.RequireNoError(t, chain.applyBlocks(store, 12, 13))
		requireIncomplete(t, store)
		peers.withholdsBlocks.Store(false)
		waitForCompleteness(t, store, true)
		assert.RequireNoError(t, chain.compareStore(t, store, 13))
	}
}

func TestUnreadableSegmentIsLogged(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	var output strings.Builder
	store := assert.RequireValue(openOffline(directory, Options{Logger: slog.New(slog.NewTextHandler(&output, nil))}, testLimits))
	path, laterFormat := getSegmentPath(directory, "attachments", 0), durable.Format{Magic: attachmentsFormat.Magic, Version: 3}
	editFile(t, path, func([]byte) []byte { return laterFormat.EncodeHeader(0) })
	requireIncomplete(t, store)
	assert.RequireNoError(t, store.Close())
	if !strings.Contains(output.String(), path) {
		t.Errorf("the log is %q, expected it to name %s", output.String(), path)
	}
}

func TestMismatchedSegmentBelowGapIsNotVerified(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeArchivableStore(t, directory)
	store, table := openTestStore(t, directory), newTestChainTable(directory)
	child := assert.RequireValue(table.Read(segmentEnd))
	mismatched := &storedBlock{FinalizedBlock: newEmptyBlock(segmentEnd - 1)}
	assert.RequireNoError(t, errors.Join(table.Put(segmentEnd-1, assert.RequireValue(mismatched.marshalRecord())), table.RemoveSegment(1)))
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.MissingBegin, p.MissingEnd = 0, 0 }))
	assert.CheckErrorText(t, store.inventory.checkChainSegment(0), "00000001.segment")
	assert.RequireNoError(t, errors.Join(table.Put(segmentEnd, child), table.Close()))
	assert.CheckErrorText(t, store.inventory.checkChainSegment(0), "block 4095 is not the parent")
}

func TestRestartReadsOnlyChangedSegments(t *testing.T) {
	t.Parallel()
	const segmentCount = 3 * segmentsPerInventoryStep
	sizes := testLimits
	sizes.chainSegmentSize = 16
	directory := buildStoreOfSegments(t, sizes, segmentCount)
	skipScrubPassWithLimits(t, directory, sizes)
	store := openTestStoreWithLimits(t, directory, absentPeers{}, sizes)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, store.Close())
	// One step reads too few segments, so only the saved inventory makes the first status complete.
	isCompleteAtOnce := func(directory string) bool {
		store := openTestStoreWithLimits(t, directory, nil, sizes)
		defer store.Close()
		return store.GetStatus().IsComplete
	}
	if !isCompleteAtOnce(directory) || isCompleteAtOnce(copyDirectory(t, directory)) {
		t.Fatal("the saved inventory does not count for the same files, or counts for copies")
	}
	assert.RequireNoError(t, os.Truncate(getSegmentPath(directory, chainDirectory, 5), 300))
	if isCompleteAtOnce(directory) {
		t.Fatal("the saved inventory hides a truncated segment")
	}
}
