package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// The operator has moved a table to a large disk, left a symbolic link, and made that disk the archive.
func TestSegmentIsNotItsOwnArchiveCopy(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	for table, archivePath := range map[string]string{chainDirectory: "", "log": "log"} {
		t.Run(table, func(t *testing.T) {
			s := original.copyStore(t)
			source, destination := filepath.Join(s.directory, table), filepath.Join(s.bucket.directory, archivePath)
			assert.RequireNoError(t, errors.Join(os.CopyFS(destination, os.DirFS(source)), os.RemoveAll(source), os.Symlink(destination, source)))
			s.reopen(nil)
			assert.RequireNoError(t, s.runToDeletion())
			if state := s.GetStatus().Archive; state != status.ArchiveFailing {
				t.Errorf("the archive is %s, expected %s", state, status.ArchiveFailing)
			}
			s.reopen(nil)
			s.requireAllReadable()
		})
	}
}

// The operator has copied the objects with a program that does not sync them.
func TestCopiedObjectsAreDurableBeforeDeletion(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.archive.LocalRetention = 0
	s.runArchiver()
	assert.RequireNoError(t, s.Close())
	disk := durabletest.NewDisk(t, 1)
	assert.RequireNoError(t, os.CopyFS(disk.Directory, os.DirFS(s.bucket.directory)))
	s = newArchivedStore(t, s.chain, s.directory, disk.Directory)
	s.reopen(nil)
	assert.RequireNoError(t, s.runToDeletion())
	s.requireDeleted()
	disk.CutPower()
	disk.Restart(durabletest.LoseAllWrites)
	s.reopen(nil)
	s.requireAllReadable()
}

// A copy has the ID of its original, so only the location reveals the move.
func TestMovedArchiveIsListedAndScrubbed(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain()).copyStore(t)
	s.options.Archive.Location = "another location"
	assert.RequireNoError(t, os.Truncate(getSegmentPath(s.bucket.directory, "log/level-0", 1), 10_000))
	s.reopen(nil)
	s.archiver.runSteps(s.archiver.listSteps()[:2])
	if actual := s.GetStatus(); actual.IsComplete || actual.Archive != status.ArchiveVerifying {
		t.Errorf("the store relies on an archive that it has not listed, with status %+v", actual)
	}
	s.reopen(newCompletePeers(t, s.chain))
	waitUntil(t, func() error { return s.archiver.newListedWalk(objectID{TableChunks, 1}).verifyObject(skipThrottling) })
}

// A bad sector, or an object in a cold storage class, gives an error instead of false data.
func TestUnreadableObjectIsReplaced(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	for _, id := range []objectID{{TableChunks, 0}, {TableBlocks, 1}} {
		s.bucket.unreadableNames.Store(id.getName(), true)
	}
	s.sizes.archiveScrubInterval = 0
	s.reopen(newCompletePeers(t, s.chain))
	waitUntil(t, func() error {
		if s.bucket.putCount.Load() < 6+2 {
			return errors.New("an unreadable object is not replaced")
		}
		return nil
	})
	waitForCompleteness(t, s.Store, true)
	s.reopen(nil)
	s.requireAllReadable()
}

// The operator has moved a deleted segment back from the archive, whose catalog still lists it.
func TestRestoredSegmentIsUploadedBeforeItsDeletion(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	assert.RequireNoError(t, errors.Join(
		os.Rename(getSegmentPath(s.bucket.directory, "", 0), getSegmentPath(s.directory, chainDirectory, 0)),
		os.Rename(getSegmentPath(s.bucket.directory, "log/level-0", 0), getSegmentPath(s.directory, "log/level-0", 0)),
	))
	s.runArchiver()
	s.requireDeleted()
	s.reopen(nil)
	s.requireAllReadable()
}

// No peer has the blocks. A corrupt header loses none, and a mismatched block keeps its segment.
func TestChainSegmentIsDeletedOnlyWithAllItsBlocks(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	for name, test := range map[string]struct {
		corruption        func(s *archivedStore)
		isDeletionAllowed bool
	}{
		"damaged header": {func(s *archivedStore) { flipBit(t, getSegmentPath(s.directory, chainDirectory, 0), 3) }, true},
		"foreign block": {func(s *archivedStore) {
			table, mismatched := newChainTable(s.directory, blocksPerRange), &storedBlock{FinalizedBlock: newEmptyBlock(500)}
			assert.RequireNoError(t, errors.Join(table.Put(500, assert.RequireValue(mismatched.marshalRecord())), table.Close()))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			test.corruption(s)
			s.reopen(nil)
			assert.RequireNoError(t, errors.Join(s.restoreSegment(1), s.runToDeletion()))
			if isDeleted := slices.Contains(s.listDeletedObjects(), "00000000.segment"); isDeleted != test.isDeletionAllowed {
				t.Errorf("isDeleted is %t, expected %t", isDeleted, test.isDeletionAllowed)
			}
			s.reopen(nil)
			s.requireAllReadable()
		})
	}
}

// The backup is from before the first upload, so it has no tags for the segments that the adopted catalog marks as leaving.
func TestRestoredBackupReportsNoCorruption(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	s := original.copyStore(t)
	original.reopen(nil)
	assert.RequireNoError(t, original.runToDeletion())
	s = newArchivedStore(t, s.chain, s.directory, original.bucket.directory)
	s.reopen(nil)
	s.runArchiver()
	if size := s.GetLeavingSize(); size != 2*agedSegmentEntries {
		t.Fatalf("%d entries are leaving, expected the two segments of the archive's catalog", size)
	}
	assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
	if s.isExcludedByTag(100, s.chain.ids[100]) {
		t.Error("an absent tag excludes the ID of its entry")
	}
	// A start compares such a sample with each gap of the index.
	if pairs := assert.RequireValue(s.samplePairs(idindex.Range{End: agedSegmentEntries})); len(pairs) != sampledPairCount {
		t.Errorf("the sample has %d pairs, expected %d", len(pairs), sampledPairCount)
	}
	requireCorruptionCount(t, s.Store, 0)

	assert.RequireNoError(t, s.runToDeletion())
	s.requireDeleted()
	s.reopen(nil)
	assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
	requireCorruptionCount(t, s.Store, 0)
	assert.RequireValue(s.ReadRecords([]uint64{ceremonyIndex}))
}

func TestUnmountedArchiveCausesNoCorruptionReport(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.reopen(nil)
	s.bucket.setFault(emptyFault)
	if _, err := s.NewReader(t.Context(), ReachIntake).ReadEntry(100); !errors.Is(err, ErrUnavailable) || len(s.catalog.current.Load().Corrupt) > 0 {
		t.Errorf("the read has error %v and has reported %d objects, expected ErrUnavailable and none", err, len(s.catalog.current.Load().Corrupt))
	}
}

// No read precedes the status, and the store has no peers, so only the inventory can find the loss.
func TestLostTagsOrKeptChunksEndCompleteness(t *testing.T) {
	t.Parallel()
	original := newAgedStore(t, getAgedChain())
	for _, table := range []string{"log/tags", "log/kept"} {
		t.Run(table, func(t *testing.T) {
			s := original.copyStore(t)
			s.reopen(nil)
			s.runArchiver()
			waitForCompleteness(t, s.Store, true)
			assert.RequireNoError(t, os.RemoveAll(filepath.Join(s.directory, table)))
			waitForCompleteness(t, s.Store, false)
			requireCorruptionCount(t, s.Store, 1)
			s.reopen(absentPeers{})
			waitForCompleteness(t, s.Store, true)
			s.reopen(nil)
			assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
			requireCorruptionCount(t, s.Store, 0)
		})
	}
}

// A repair tries the archive before it asks the peers, so its own reads of the object fail.
func TestObjectUnderRepairIsNotReportedAgain(t *testing.T) {
	t.Parallel()
	s, lost := newAgedStore(t, getAgedChain()), objectID{TableChunks, 0}
	assert.RequireNoError(t, os.Remove(filepath.Join(s.bucket.directory, lost.getName())))
	for range 2 {
		s.reopen(nil)
		_, err := s.NewReader(t.Context(), ReachBackground).ReadRange(RecordRange{Table: TableChunks, First: 20, Count: 1}, 1)
		assert.CheckErrorText(t, err, errInvalidObject.Error())
		if corrupt := s.catalog.current.Load().Corrupt; !slices.Equal(corrupt, []objectID{lost}) {
			t.Errorf("the damaged objects are %v, expected %v once", corrupt, lost)
		}
	}
}

func TestUnrepairableObjectsDelayNoOtherRepair(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.sizes.archiveInterval = time.Hour
	s.reopen(nil)
	// Without peers only this object can be repaired, from the intact chunks of its segment.
	repairable := objectID{tableIDLists, 1}
	lost := []objectID{{TableChunks, 0}, {TableBlocks, 0}, {TableBlocks, 1}}
	for _, id := range append(slices.Clone(lost), repairable) {
		assert.RequireNoError(t, os.Remove(filepath.Join(s.bucket.directory, id.getName())))
		assert.RequireNoError(t, s.archive.addCorruptObjects([]objectID{id}))
	}
	steps := s.archiver.listSteps()
	for passCount := 0; s.archiver.runSteps(steps); passCount++ {
		if passCount == 100 {
			t.Fatal("the archiver repeats the failed repairs without a pause")
		}
	}
	if corrupt := s.catalog.current.Load().Corrupt; len(corrupt) != len(lost) || slices.Contains(corrupt, repairable) || !s.archiver.isFailing.Load() {
		t.Errorf("the damaged objects are %v and isFailing is %t at the first pause, expected only %v and true", corrupt, s.archiver.isFailing.Load(), lost)
	}
}

// indexOldUUIDsAfterLoss upgrades a store whose first segment of entries is lost, together with its ID lists.
func indexOldUUIDsAfterLoss(t *testing.T, chain *testChain) (*archivedStore, error) {
	s := newAgedStore(t, chain)
	assert.RequireNoError(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(s.directory, oldUUIDIndexDirectory))))
	for _, id := range []objectID{{TableChunks, 0}, {tableIDLists, 0}} {
		assert.RequireNoError(t, os.Remove(filepath.Join(s.bucket.directory, id.getName())))
	}
	s.reopen(nil)
	return s, s.updateOldUUIDIndex()
}

// Each chunk before the rules is kept. The rules are the last entry of theirs, and the next one is lost.
func TestLostEntriesDoNotDelayIndexOfKeptOldEntries(t *testing.T) {
	t.Parallel()
	s, err := indexOldUUIDsAfterLoss(t, newAgedChainWithRulesAt(2*fanOut-1, 1, protocol.BlockVersion5, agedRequestBlockCount, []int{0}))
	if err != nil || s.IsIndexingOldUUIDs() || !s.isOldUUIDIndexIntact() {
		t.Errorf("the index has error %v and IsIndexingOldUUIDs is %t, expected a complete index", err, s.IsIndexingOldUUIDs())
	}
	requireCorruptionCount(t, s.Store, 0)
}

func TestVersion6CanFollowLossOfOldRequests(t *testing.T) {
	t.Parallel()
	s, err := indexOldUUIDsAfterLoss(t, newAgedChainWithRulesAt(3*fanOut, 1, protocol.BlockVersion5, agedRequestBlockCount, []int{0}))
	if s.isOldUUIDIndexIntact() {
		t.Error("the index counts as complete without the IDs of the lost requests")
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "lost-old-requests-block-version-6"}, func() error {
		if s.IsIndexingOldUUIDs() {
			return fmt.Errorf("the store is not ready for version 6: %w", err)
		}
		return nil
	})
}
