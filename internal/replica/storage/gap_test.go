package storage

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// gapPeers records the first height of each request, and refuses the block at refusedHeight.
type gapPeers struct {
	*testPeers
	refusedHeight    uint64
	requestedHeights []uint64
}

func (p *gapPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	p.requestedHeights = append(p.requestedHeights, requested.First)
	if requested.First == p.refusedHeight {
		return nil, errors.New("no party has the data")
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

const corruptBegin, corruptEnd = blocksPerRange - 10, 2*blocksPerRange + 10

// openStoreWithGap returns a store without background tasks, whose blocks [corruptBegin, corruptEnd) are corrupt.
func openStoreWithGap(t *testing.T) (*Store, *gapPeers) {
	_, intact := buildStoreWithMismatchedBlocks(t)
	directory, peers := copyDirectory(t, intact.source.directory), &gapPeers{testPeers: intact}
	for height := uint64(corruptBegin); height < corruptEnd; height++ {
		corruptBlock(t, directory, height)
	}
	store := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, testLimits))
	t.Cleanup(func() { _ = store.Close() })
	return store, peers
}

// attemptRepairs makes up to attemptCount attempts without their delays, and returns their ranges.
func attemptRepairs(store *Store, attemptCount int) (attempted []dataRange) {
	for target, _, found := store.repairer.corruption.selectRange(); found && len(attempted) < attemptCount; target, _, found = store.repairer.corruption.selectRange() {
		store.repairer.corruption.startRepair(target)
		store.repairer.attemptRepair(target)
		attempted = append(attempted, target)
	}
	return attempted
}

func TestOnlyHighestRangeOfUnavailableGapIsRetried(t *testing.T) {
	t.Parallel()
	store, peers := openStoreWithGap(t)
	peers.refusedHeight = corruptEnd - 1
	assert.RequireNoError(t, store.scrubber.scrubRanges(skipThrottling))
	attemptRepairs(store, store.repairer.corruption.countRanges())
	expected := dataRange{blockRange, corruptEnd / blocksPerRange}
	if retried := attemptRepairs(store, 5); !slices.Equal(retried, slices.Repeat([]dataRange{expected}, 5)) {
		t.Errorf("the retried ranges are %v, expected only %v", retried, expected)
	}
	peers.refusedHeight = 0
	attemptRepairs(store, store.repairer.corruption.countRanges())
	assert.RequireNoError(t, store.verifyBlocks(1, mismatchedEnd, skipThrottling))
}

func TestUnavailableBlockAboveGapDoesNotStopItsRepair(t *testing.T) {
	t.Parallel()
	store, peers := openStoreWithGap(t)
	peers.refusedHeight = corruptEnd + 5
	corruptBlock(t, store.directory, peers.refusedHeight)
	store.CheckBlock(corruptBegin)
	attemptRepairs(store, 30)
	assert.RequireNoError(t, store.verifyBlocks(1, corruptEnd, skipThrottling))
}

// The progress of the backfill does not cover a write above the missing blocks, which a power loss can tear.
func TestBackfillLeavesCorruptBlocksToTheRepair(t *testing.T) {
	t.Parallel()
	store, peers := openStoreWithGap(t)
	corruptBlock(t, store.directory, corruptBegin-1)
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.addMissingBlocks(1, corruptBegin) }))
	if err := store.backfillBlocks(); err == nil || len(peers.requestedHeights) > 0 {
		t.Fatalf("the backfill requested the heights %v and returned %v, expected no request and an error", peers.requestedHeights, err)
	}
	attemptRepairs(store, 30)
	assert.RequireNoError(t, store.backfillBlocks())
	assert.RequireNoError(t, store.verifyBlocks(1, mismatchedEnd, skipThrottling))
}

func TestLaterCorruptionBelowUnavailableGapIsRepaired(t *testing.T) {
	t.Parallel()
	store, peers := openStoreWithGap(t)
	peers.refusedHeight = corruptEnd - 1
	store.CheckBlock(corruptBegin)
	attemptRepairs(store, 10)
	corruptBlock(t, store.directory, 100)
	_, _, err := store.ReadBlock(100)
	assert.CheckErrorText(t, err, "fails its checksum")
	attemptRepairs(store, 10)
	_, _, err = store.ReadBlock(100)
	assert.RequireNoError(t, err)
}

// honestPeers sends only intact records, and returns the store's verdict on them.
type honestPeers struct{ *testPeers }

func (p honestPeers) FetchRecords(_ context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records := p.source.ExportRecords(requested, 20<<10)
	return records, verify(records)
}

func restoreBelowMismatchedChild(t *testing.T, isCorrupt bool) error {
	directory, peers := buildStoreWithMismatchedBlocks(t)
	if isCorrupt {
		corruptBlock(t, directory, mismatchedBegin-1)
	}
	store := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: honestPeers{peers}, Logger: slog.New(slog.DiscardHandler)}, testLimits))
	t.Cleanup(func() { _ = store.Close() })
	_, _, err := store.restoreBlocks(mismatchedBegin-1, mismatchedBegin)
	return err
}

func TestMismatchedChildCausesNoBlameOfPeers(t *testing.T) {
	t.Parallel()
	if err := restoreBelowMismatchedChild(t, false); !errors.Is(err, ErrUnprovenRequest) {
		t.Errorf("error is %v, expected ErrUnprovenRequest", err)
	}
}

func TestMismatchedChildAboveCorruptionCausesNoBlameOfPeers(t *testing.T) {
	t.Parallel()
	if err := restoreBelowMismatchedChild(t, true); !errors.Is(err, ErrUnprovenRequest) {
		t.Errorf("error is %v, expected ErrUnprovenRequest", err)
	}
}

const validCertificate = "valid"

// mismatchPeers sends record, returns the store's verdict on it, and accepts only validCertificate.
type mismatchPeers struct {
	*testPeers
	record []byte
}

func (p mismatchPeers) FetchRecords(_ context.Context, _ RecordRange, verify func([][]byte) error) ([][]byte, error) {
	return nil, verify([][]byte{p.record})
}

func (mismatchPeers) VerifyFinalization(_ *protocol.Block, certificate []byte) error {
	if string(certificate) != validCertificate {
		return errors.New("the certificate is of another cluster")
	}
	return nil
}

func TestOnlyProvenChildCausesBlameOfPeer(t *testing.T) {
	t.Parallel()
	const requestedHeight, lastHeight = 2, 8
	for name, test := range map[string]struct {
		certificates                  map[uint64]string
		corruptHeight, unlinkedHeight uint64
		isMalformed, expectsBlame     bool
	}{
		"certified child":              {certificates: map[uint64]string{3: validCertificate}, corruptHeight: 4, expectsBlame: true},
		"certified descendant":         {certificates: map[uint64]string{5: validCertificate}, corruptHeight: 6, expectsBlame: true},
		"ancestor of the last block":   {expectsBlame: true},
		"malformed response":           {corruptHeight: 4, isMalformed: true, expectsBlame: true},
		"foreign certificate":          {certificates: map[uint64]string{3: "foreign"}, corruptHeight: 4},
		"certificate above damage":     {certificates: map[uint64]string{5: validCertificate}, corruptHeight: 4},
		"certificate of another chain": {certificates: map[uint64]string{5: validCertificate}, unlinkedHeight: 5},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openTestStore(t, directory)
			for height := uint64(1); height <= lastHeight; height++ {
				block := newEmptyBlock(height)
				if height > 1 && height != test.unlinkedHeight {
					block.Block.Parent = store.blocks.last.Load().Block.ComputeDigest()
				}
				if certificate, found := test.certificates[height]; found {
					block.Certificate = []byte(certificate)
				}
				assert.RequireNoError(t, store.AppendBlock(block, nil))
			}
			store.SaveSnapshot(lastHeight, nil)
			assert.RequireNoError(t, store.Close())
			corruptBlock(t, directory, requestedHeight)
			if test.corruptHeight > 0 {
				corruptBlock(t, directory, test.corruptHeight)
			}
			record := assert.RequireValue((&storedBlock{FinalizedBlock: newEmptyBlock(requestedHeight)}).marshalRecord())
			if test.isMalformed {
				record = record[:len(record)/2]
			}
			store = openTestStore(t, directory)
			store.peers = mismatchPeers{record: record}
			_, _, err := store.restoreBlocks(requestedHeight, requestedHeight+1)
			if err == nil || errors.Is(err, ErrUnprovenRequest) == test.expectsBlame {
				t.Errorf("error is %v, expected a rejection with blame: %t", err, test.expectsBlame)
			}
		})
	}
}
