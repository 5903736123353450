package storage

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestDeletedDataIsReadThroughArchive(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.reopen(nil)
	if _, err := s.ReadEntry(100); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) {
		t.Errorf("a local read of a deleted entry has error %v, expected only ErrUnavailable", err)
	}
	if _, _, err := s.FindRequest(s.chain.ids[100]); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a local lookup of a deleted entry has error %v, expected ErrUnavailable", err)
	}
	if _, err := s.ReadRecords([]uint64{s.GetSize() - 1}); !errors.Is(err, ErrMessageUnavailable) {
		t.Errorf("a local read of a deleted message has error %v, expected ErrMessageUnavailable", err)
	}
	// Signers need no bucket.
	s.bucket.setFault(failsFault)
	if records, err := s.ReadRecords([]uint64{0, ceremonyIndex}); err != nil || !slices.Equal(records[1].Attachment, s.chain.records[ceremonyIndex].Attachment) {
		t.Errorf("the kept entries are %x with error %v", records, err)
	}
	assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
	s.bucket.setFault(noFault)
	assert.RequireNoError(t, s.chain.compareReads(t, s.NewReader(t.Context(), ReachPublic), 7))
	openings, _ := s.FetchOpenings(t.Context(), []uint64{1, 2, 8000})
	for i, opening := range openings {
		if expected := s.chain.records[[]int{1, 2, 8000}[i]].Attachment; !slices.Equal(opening, expected) {
			t.Errorf("opening %d is %q, expected %q", i, opening, expected)
		}
	}

	s.reopen(absentPeers{})
	waitForCompleteness(t, s.Store, true)
	if actual := s.GetStatus(); actual.Archive != status.ArchiveWorking || actual.ArchivedHeight != 2*blocksPerRange-1 || actual.ArchivedEntryCount != 2*agedSegmentEntries {
		t.Errorf("the status is %+v", actual)
	}
	if absence := s.GetAbsence(); absence.ArchivedHeight != 0 {
		t.Errorf("the store tells its peers %+v, although it serves all blocks", absence)
	}
}

func TestRetryOfDeletedEntryIsResolvedAndHeld(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.reopen(nil)
	probe := s.ProbeRequests([][]byte{[]byte("unused"), []byte(strings.ToUpper(string(s.chain.ids[4000])))})
	if state := s.InspectProbe(probe, 0); state.IsResolved() {
		t.Fatalf("the probe has state %+v before its entry is held", state)
	}
	s.bucket.setFault(failsFault)
	assert.CheckErrorText(t, s.CompleteProbe(t.Context(), probe, 1<<40, ReachOwnArchive), "connection refused")
	s.bucket.setFault(noFault)
	assert.RequireNoError(t, s.CompleteProbe(t.Context(), probe, 1<<40, ReachOwnArchive))
	if found := assert.RequireValue(s.ResolveProbe(probe)); !areMatchesEqual(found, []Match{{Position: 1, Index: 4000}}) {
		t.Errorf("the matches are %+v, expected entry 4000", found)
	}
	s.bucket.setFault(failsFault)
	s.reopen(nil)
	assert.RequireValue(s.ReadEntry(4000))
}

func TestJoinerIsAnsweredAfterDeletionOfItsLastEntry(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.reopen(nil)
	prefix := matches.Prefix{Size: 1001, Root: [32]byte(s.chain.reference.HashAt(1001))}
	waitUntil(t, func() error {
		if !s.HasIndexedPrefix(prefix) {
			return errors.New("the store does not know the root of the prefix")
		}
		return nil
	})
	if s.HasIndexedPrefix(matches.Prefix{Size: prefix.Size}) {
		t.Error("the store accepts a prefix with another root")
	}
}

func TestTagsExcludeOnlyFalseCandidates(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.bucket.setFault(failsFault)
	for index := uint64(1); index < 2*agedSegmentEntries; index++ {
		if id := s.chain.ids[index]; id != nil && (s.isExcludedByTag(index, id) || !s.isExcludedByTag(index, []byte("other"))) {
			t.Fatalf("the tag of entry %d excludes its own ID, or does not exclude another", index)
		}
	}
	// A fresh ID whose fingerprint is that of a deleted entry needs no bucket.
	probe := &Probe{ids: [][]byte{[]byte("fresh")}}
	probe.setKeys()
	candidates, _, err := s.ids.SearchRuns([]uint64{s.ids.ComputeFingerprint(s.chain.ids[100])})
	if err != nil || len(candidates) != 1 || len(s.selectCandidates(probe, candidates, 0, s.GetSize())) > 0 {
		t.Errorf("the false candidates %v are kept, with error %v", candidates, err)
	}

	// The tags of another log have valid checksums, and must not hide an ID.
	mismatched := newAgedStore(t, newAgedChain(2, protocol.BlockVersion5, agedRequestBlockCount))
	assert.RequireNoError(t, errors.Join(s.Close(), mismatched.Close(), os.Rename(getSegmentPath(mismatched.directory, "log/tags", 0), getSegmentPath(s.directory, "log/tags", 0))))
	s.bucket.setFault(noFault)
	s.reopen(absentPeers{})
	s.requireAllReadable()
	waitUntil(t, func() error {
		_, err := s.readTagRecord(31)
		return err
	})
}

func TestNothingIsDeletedEarly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		chain           *testChain
		edit            func(s *archivedStore)
		expectedDeleted []string
	}{
		"no retention":     {getAgedChain(), func(s *archivedStore) { s.archive.LocalRetention = 0 }, nil},
		"long retention":   {getAgedChain(), func(s *archivedStore) { s.archive.LocalRetention = (agedHeight - 20) * time.Minute }, nil},
		"recent blocks":    {getAgedChain(), func(s *archivedStore) { s.archive.LocalRetention = (agedHeight - 2000) * time.Minute }, []string{"00000000.segment", "log/level-0/00000000.segment", "log/level-0/00000001.segment"}},
		"retained blocks":  {getAgedChain(), func(s *archivedStore) { s.limits.retainedBlockCount = 300 }, []string{"00000000.segment"}},
		"before version 5": {newAgedChain(1, protocol.BlockVersion4, agedRequestBlockCount), func(*archivedStore) {}, []string{"00000000.segment", "00000001.segment"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealedStore(t, test.chain)
			test.edit(s)
			assert.RequireNoError(t, s.runToDeletion())
			if deleted := slices.Sorted(slices.Values(s.listDeletedObjects())); !slices.Equal(deleted, test.expectedDeleted) {
				t.Errorf("the store has deleted %q, expected %q", deleted, test.expectedDeleted)
			}
			if count := s.archiver.countPendingSegments(); count > 0 || s.bucket.putCount.Load() != 6 {
				t.Errorf("%d segments are pending after %d uploads, expected none after 6", count, s.bucket.putCount.Load())
			}
		})
	}
}

func TestLeavingChunksStayUntilEnvelopesHaveExpired(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.runArchiver()
	if s.isEntryHeldLocally(100) || s.GetLeavingSize() != 2*agedSegmentEntries {
		t.Fatalf("%d entries are leaving, expected two segments", s.GetLeavingSize())
	}
	// Enough blocks follow, but a leader has held their time still.
	assert.RequireNoError(t, s.archiver.changeLocalCatalog(func(local *localCatalog) { local.PendingTimeMS = agedHeight * 60_000 }))
	assert.RequireNoError(t, s.runToDeletion())
	s.bucket.setFault(failsFault)
	s.reopen(nil)
	assert.RequireValue(s.ReadEntry(100))
}

// The retained blocks count from the party's own mark, so blocks that precede it permit no deletion.
func TestLateMarkOnlyPostponesDeletion(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	countDeletedSegments := func() int {
		return len(slices.DeleteFunc(s.listDeletedObjects(), func(name string) bool { return !strings.HasPrefix(name, "log/") }))
	}
	assert.RequireNoError(t, s.chain.advanceTo(s.Store, (sealedHeight+agedHeight)/2))
	s.runArchiver()
	if count := countDeletedSegments(); count != 0 || s.GetLeavingSize() == 0 {
		t.Errorf("%d segments of chunks are deleted and %d entries are leaving, expected only the mark", count, s.GetLeavingSize())
	}
	s.reopen(nil)
	assert.RequireNoError(t, s.chain.advanceTo(s.Store, agedHeight))
	s.runArchiver()
	if countDeletedSegments() == 0 {
		t.Error("no segment of chunks is deleted, although the retained blocks have followed the mark")
	}
}

func TestWrongLocationGetsNoUploadAndCausesNoDeletion(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	ownerPath := filepath.Join(s.bucket.directory, archiveOwnerName)
	if isCreated, err := InitializeArchive(t.Context(), s.bucket, testOwner); isCreated || err != nil {
		t.Errorf("a second initialization has isCreated %t and error %v", isCreated, err)
	}
	for _, other := range []Owner{{}, {testOwner.ClusterID, 2}, {protocol.Digest{2}, testOwner.Party}} {
		assert.RequireNoError(t, os.RemoveAll(ownerPath))
		if other != (Owner{}) {
			assert.RequireValue(InitializeArchive(t.Context(), s.bucket, other))
			_, err := InitializeArchive(t.Context(), s.bucket, testOwner)
			assert.CheckErrorText(t, err, "the archive belongs to")
		}
		assert.RequireNoError(t, s.runToDeletion())
		s.requireNothingDeleted()
		if actual := s.GetStatus(); actual.IsComplete || actual.Archive != status.ArchiveFailing || s.bucket.putCount.Load() > 0 {
			t.Errorf("the status is %+v after %d uploads to the archive of %+v", actual, s.bucket.putCount.Load(), other)
		}
	}
}

func TestRemovedArchiveSettingEndsCompleteness(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.options.Archive = nil
	s.reopen(absentPeers{})
	if actual := s.GetStatus(); actual.IsComplete || actual.Archive != status.ArchiveUnconfigured || actual.CorruptRangeCount > 0 {
		t.Errorf("the status is %+v", actual)
	}
}

func TestLostAndCorruptObjectsAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	original, peers := newAgedStore(t, getAgedChain()), newCompletePeers(t, getAgedChain())
	corruptObjects := func(s *archivedStore, corruption func(path string, size int64)) {
		for name, size := range listFileSizes(t, s.bucket.directory, ".segment") {
			corruption(filepath.Join(s.bucket.directory, name), size)
		}
	}
	for name, corruption := range map[string]func(s *archivedStore){
		"removal, found by the listing": func(s *archivedStore) {
			corruptObjects(s, func(path string, _ int64) { assert.RequireNoError(t, os.Remove(path)) })
		},
		"bit, found by the scrubber": func(s *archivedStore) {
			s.sizes.archiveScrubInterval = 0
			corruptObjects(s, func(path string, size int64) { flipBit(t, path, size-10) })
		},
		"new location": func(s *archivedStore) {
			assert.RequireNoError(t, os.RemoveAll(s.bucket.directory))
			assert.RequireValue(InitializeArchive(t.Context(), s.bucket, testOwner))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			corruption(s)
			s.reopen(absentPeers{})
			waitUntil(t, func() error {
				if len(s.catalog.current.Load().Corrupt) == 0 {
					return errors.New("no object is known to be damaged")
				}
				return nil
			})
			// The knowledge survives a restart.
			s.reopen(absentPeers{})
			requireIncomplete(t, s.Store)
			s.reopen(peers)
			s.requireAllReadable()
			waitUntil(t, func() error {
				if count := s.bucket.putCount.Load(); count < 6 || !s.GetStatus().IsComplete {
					return errors.New("the archive is not repaired")
				}
				return nil
			})
			s.reopen(nil)
			s.requireAllReadable()
			s.requireDeleted()
		})
	}
}

func TestReadReportsCorruptObject(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.reopen(newCompletePeers(t, s.chain))
	waitForCompleteness(t, s.Store, true)
	assert.RequireNoError(t, os.Truncate(getSegmentPath(s.bucket.directory, "log/level-0", 1), 10_000))
	assert.RequireValue(s.NewReader(t.Context(), ReachIntake).ReadEntry(8000))
	waitUntil(t, func() error { return s.archiver.newListedWalk(objectID{TableChunks, 1}).verifyObject(skipThrottling) })
}

// The archive was intact at the upload, long before the deletion.
func TestObjectIsVerifiedAgainBeforeDeletion(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.archive.LocalRetention = 0
	s.runArchiver()
	for name, size := range listFileSizes(t, s.bucket.directory, ".segment") {
		flipBit(t, filepath.Join(s.bucket.directory, name), size-10)
	}
	s.archive.LocalRetention = testRetention
	assert.RequireNoError(t, s.runToDeletion())
	s.requireDeleted()
	for id := range s.catalog.current.Load().listObjectsFrom(objectID{}) {
		assert.RequireNoError(t, s.archiver.newListedWalk(id).verifyObject(skipThrottling))
	}
}

func TestCorruptOrMismatchedLocalDataIsNotArchived(t *testing.T) {
	t.Parallel()
	mismatched := newSealedStore(t, newAgedChain(2, protocol.BlockVersion5, agedRequestBlockCount))
	original, peers := newSealedStore(t, getAgedChain()), newCompletePeers(t, getAgedChain())
	replaceFiles := func(s *archivedStore, table string, segments ...int) {
		for _, segment := range segments {
			editFile(t, getSegmentPath(s.directory, table, segment), func([]byte) []byte {
				return assert.RequireValue(os.ReadFile(getSegmentPath(mismatched.directory, table, segment)))
			})
		}
	}
	for name, corruption := range map[string]func(s *archivedStore){
		"damaged": func(s *archivedStore) {
			flipBit(t, getSegmentPath(s.directory, chainDirectory, 0), 20_000)
			flipBit(t, getSegmentPath(s.directory, "log/level-0", 0), 20_000)
		},
		// The links inside and between the two segments of the chain all hold.
		"foreign": func(s *archivedStore) {
			replaceFiles(s, chainDirectory, 0, 1)
			replaceFiles(s, "log/level-0", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			corruption(s)
			s.reopen(nil)
			assert.RequireNoError(t, s.runToDeletion())
			s.requireNothingDeleted()
			if names := listFileSizes(t, s.bucket.directory, "00000000.segment"); len(names) > 0 {
				t.Fatalf("the archive has %v", names)
			}
			s.reopen(peers)
			waitUntil(t, func() error {
				if len(s.listDeletedObjects()) < 2 || s.GetLeavingSize() < 2*agedSegmentEntries {
					return errors.New("the repaired segments are not archived")
				}
				return nil
			})
			s.reopen(nil)
			s.requireAllReadable()
		})
	}
}

func TestArchiveOfEarlierReleaseIsAdopted(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	for _, hasGap := range []bool{false, true} {
		s := original.copyStore(t)
		archiveAsEarlierRelease(t, s.directory, s.bucket.directory, blocksPerRange)
		expectedHeight := uint64(0)
		if hasGap {
			flipBit(t, getSegmentPath(s.bucket.directory, "", 0), durable.HeaderSize+500*12+7)
			expectedHeight = blocksPerRange - 1
		}
		earlier := assert.RequireValue(os.ReadFile(getSegmentPath(s.bucket.directory, "", 0)))
		s.reopen(nil)
		s.requireAllReadable()
		assert.RequireNoError(t, s.runToDeletion())
		s.requireDeleted()
		s.requireAllReadable()
		if !slices.Equal(assert.RequireValue(os.ReadFile(getSegmentPath(s.bucket.directory, "", 0))), earlier) {
			t.Errorf("with hasGap %t the earlier release's file was replaced", hasGap)
		}
		if height, state := s.GetAbsence().ArchivedHeight, s.GetStatus().Archive; height != expectedHeight || state != status.ArchiveWorking {
			t.Errorf("with hasGap %t the store cannot serve the blocks up to %d, and its archive is %s", hasGap, height, state)
		}
	}
}

func TestDeletionPassesOnlyBlocksThatPeersHaveArchived(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	assert.RequireNoError(t, errors.Join(s.blocks.table.RemoveSegment(0), s.progress.saveProgress(func(p *progress) { p.addMissingBlocks(1, blocksPerRange) })))
	s.runArchiver()
	if actual := s.GetStatus(); actual.ArchivedHeight > 0 || actual.MissingBlockCount != blocksPerRange-1 {
		t.Fatalf("the status is %+v, expected the blocks to be missing still", actual)
	}
	assert.RequireNoError(t, s.progress.saveProgress(func(p *progress) { p.PeerArchivedHeight = blocksPerRange - 1 }))
	s.runArchiver()
	if actual := s.GetStatus(); actual.ArchivedHeight != 2*blocksPerRange-1 || s.GetAbsence().ArchivedHeight != blocksPerRange-1 {
		t.Fatalf("the status is %+v and the absence %+v, expected the second segment to be deleted", actual, s.GetAbsence())
	}
}

// rebuildStore replaces the data directory by one that has only the last snapshot of source.
func (s *archivedStore) rebuildStore(source *Store) {
	assert.RequireNoError(s.t, s.Close())
	s.directory = s.t.TempDir()
	copyTestSnapshot(s.t, source, agedHeight, s.directory)
	s.bucket.chunkReadCount.Store(0)
	s.bucket.putCount.Store(0)
}

func TestRebuiltStoreReusesItsArchive(t *testing.T) {
	t.Parallel()
	chain := getAgedChain()
	if suite.IsFull() {
		// Sixteen segments of chunks fill one of branches.
		chain = newAgedChain(1, protocol.BlockVersion5, 17*agedSegmentEntries/agedRequestsPerBlock)
	}
	original, peers := newAgedStore(t, chain), newCompletePeers(t, chain)
	for _, minJoinerGap := range []uint64{100, maxTreeSize} {
		s := original.copyStore(t)
		// The party has verified the copy before it loses its disk.
		s.reopen(nil)
		s.runArchiver()
		s.sizes.minJoinerGap = minJoinerGap
		s.rebuildStore(peers.source)
		peers.chunkCount.Store(0)
		s.reopen(peers)
		waitForCompleteness(t, s.Store, true)
		s.requireDeleted()
		// The archive supplies the two kept chunks, and the peers those that are not sealed.
		unsealedCount := int64(chain.reference.Size() % agedSegmentEntries / fanOut)
		if s.bucket.chunkReadCount.Load() != 4 || peers.chunkCount.Load() > unsealedCount || s.bucket.putCount.Load() > 0 {
			t.Errorf("the restore took %d reads of archived chunks, %d chunks of peers and %d uploads, expected 4, %d and 0",
				s.bucket.chunkReadCount.Load(), peers.chunkCount.Load(), s.bucket.putCount.Load(), unsealedCount)
		}
		s.reopen(nil)
		assert.RequireNoError(t, s.scrubber.scrubRanges(skipThrottling))
		for index, id := range chain.ids {
			if id != nil && (!assert.RequireValue(s.IsIndexed(uint64(index), id)) || s.isExcludedByTag(uint64(index), id)) {
				t.Fatalf("the restored index lacks entry %d", index)
			}
		}
		assert.RequireValue(s.ReadRecords([]uint64{ceremonyIndex}))
		s.requireAllReadable()
		requireCorruptionCount(t, s.Store, 0)
	}
}

func requireCorruptionCount(t *testing.T, store *Store, expected int) {
	t.Helper()
	if ranges := store.repairer.corruption.listRanges(); len(ranges) != expected {
		t.Fatalf("the damaged ranges are %v, expected %d", ranges, expected)
	}
}

func TestRebuiltStoreTrustsNoFalseCopy(t *testing.T) {
	t.Parallel()
	original, peers := newAgedStore(t, getAgedChain()), newCompletePeers(t, getAgedChain())
	// The same party, with the same secret, has written this archive in another history.
	fork := newAgedStore(t, newAgedChain(2, protocol.BlockVersion5, agedRequestBlockCount))
	for name, edit := range map[string]func(s *archivedStore){
		"other secret":    func(s *archivedStore) { s.options.Archive.Secret = []byte("successor") },
		"damaged catalog": func(s *archivedStore) { flipBit(t, filepath.Join(s.bucket.directory, catalogName), 200) },
		"other history": func(s *archivedStore) {
			assert.RequireNoError(t, errors.Join(os.RemoveAll(s.bucket.directory), os.CopyFS(s.bucket.directory, os.DirFS(fork.bucket.directory))))
		},
		"list without an ID": func(s *archivedStore) {
			reader := original.newLogReader(t.Context(), ReachLocal)
			authenticator, list := assert.RequireValue(reader.newListAuthenticator(0, 1)), &idList{ids: slices.Clone(s.chain.ids[:entriesPerIDList])}
			list.ids[125], authenticator.key = nil, [32]byte{}
			table := durable.NewTable(filepath.Join(s.bucket.directory, "ids"), idListFormat, 1)
			assert.RequireNoError(t, errors.Join(table.Put(0, authenticator.encodeRecord(list)), table.Close()))
		},
		"exchanged lists": func(s *archivedStore) {
			table := durable.NewTable(filepath.Join(s.bucket.directory, "ids"), idListFormat, 1)
			assert.RequireNoError(t, errors.Join(table.Put(0, assert.RequireValue(table.Read(1))), table.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			s.Store = original.Store
			edit(s)
			s.rebuildStore(peers.source)
			s.reopen(peers)
			waitUntil(t, func() error {
				if !s.GetStatus().IsComplete || s.GetLeavingSize() < 2*agedSegmentEntries || s.getArchivedHeight() < 2*blocksPerRange-1 {
					return errors.New("the store has not archived everything")
				}
				return s.archiver.newListedWalk(objectID{tableIDLists, 0}).verifyObject(skipThrottling)
			})
			s.reopen(nil)
			s.requireAllReadable()
		})
	}
}

func TestLostLocalCatalogAndChangedSecret(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.options.Archive.Secret = []byte("refreshed")
	s.reopen(nil)
	s.runArchiver()
	assert.RequireNoError(t, s.Close())
	flipBit(t, filepath.Join(s.directory, catalogName), 100)
	s.reopen(absentPeers{})
	waitForCompleteness(t, s.Store, true)
	s.requireDeleted()
	s.requireAllReadable()
}

func TestLostIndexAndKeptChunksAreRestoredFromArchive(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ids", "log/kept", "log/tags"} {
		s := newAgedStore(t, getAgedChain())
		assert.RequireNoError(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(s.directory, name))))
		s.reopen(absentPeers{})
		waitUntil(t, func() error {
			_, err := s.ReadRecords([]uint64{ceremonyIndex})
			return errors.Join(err, s.logStore.verifyRange(0, skipThrottling))
		})
		s.requireAllReadable()
		s.requireDeleted()
	}
}

func TestPeerFetchesFromArchive(t *testing.T) {
	t.Parallel()
	source := newAgedStore(t, getAgedChain())
	if records := exportAllRecords(source.Store, RecordRange{Table: TableChunks, First: 9, Count: 1, IsLocalOnly: true}, 1); records != nil {
		t.Errorf("a request with IsLocalOnly got %d deleted chunks", len(records))
	}
	directory := t.TempDir()
	copyTestSnapshot(t, source.Store, agedHeight, directory)
	store := openTestStoreWithLimits(t, directory, newTestPeers(t, source.Store), getArchiveLimits())
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, source.chain.compareStore(t, store, agedHeight))
}

func TestHangingBucketDelaysOnlyItsOwnReaders(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.bucket.setFault(hangsFault)
	s.reopen(nil)
	hangingCount := s.bucket.callCount.Load() + int64(cap(s.permits[ReachArchive])+cap(s.permits[ReachPublic]))
	// A peer's request ends although its read does not.
	for first := range uint64(2 * maxExportWeight) {
		if records, isPending := s.ExportArchivedRecords(1, RecordRange{Table: TableChunks, First: 20 + first, Count: 1}, 1); records != nil || !isPending {
			t.Fatalf("chunk %d has %d records and isPending %t, expected a pending response", 20+first, len(records), isPending)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	for index := range uint64(cap(s.permits[ReachPublic])) {
		go func() {
			_, err := s.NewReader(ctx, ReachPublic).ReadEntry(100 + 64*index)
			results <- err
		}()
	}
	waitUntil(t, func() error {
		if s.bucket.callCount.Load() < hangingCount {
			return errors.New("a read has not reached the bucket")
		}
		return nil
	})
	_, err := s.NewReader(ctx, ReachPublic).ReadEntry(8000)
	assert.CheckErrorText(t, err, "such reads are already running")
	assert.RequireValue(s.NewReader(ctx, ReachPublic).ReadEntry(s.GetSize() - 100))
	s.bucket.setFault(noFault)
	assert.RequireValue(s.NewReader(ctx, ReachIntake).ReadEntry(8000))
	cancel()
	for range cap(s.permits[ReachPublic]) {
		if err := <-results; !errors.Is(err, ErrUnavailable) {
			t.Errorf("a cancelled read has error %v, expected ErrUnavailable", err)
		}
	}

	s.bucket.setFault(hangsFault)
	s.reopen(newCompletePeers(t, s.chain))
	assert.RequireValue(s.NewReader(t.Context(), ReachIntake).ReadRecords([]uint64{100}))
	requireIncomplete(t, s.Store)
	s.requireDeleted()
}

func TestSlowArchiveAnswersNextRequestOfPeer(t *testing.T) {
	t.Parallel()
	var exports archiveExports
	release, requested := make(chan struct{}), RecordRange{Table: TableBlocks, First: 9, Count: 3}
	fetch := func() [][]byte {
		<-release
		return [][]byte{{9}, {8}, {7}}
	}
	if records, _ := exports.exportRecords(requested, 1, fetch); records != nil {
		t.Fatalf("the records are %v before the read has ended", records)
	}
	close(release)
	waitUntil(t, func() error {
		if _, isPending := exports.exportRecords(requested, 1, nil); isPending {
			return errors.New("the read is pending")
		}
		return nil
	})
	if records, _ := exports.exportRecords(RecordRange{Table: TableBlocks, First: 8, Count: 1}, 3, nil); len(records) != 1 || records[0][0] != 8 {
		t.Errorf("the records are %v, expected block 8", records)
	}
}

func TestRaisedRetentionKeepsMarkedChunks(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.runArchiver()
	s.archive.LocalRetention = agedHeight * time.Minute
	assert.RequireNoError(t, s.runToDeletion())
	if deleted := s.listDeletedObjects(); s.GetLeavingSize() == 0 || slices.Contains(deleted, "log/level-0/00000000.segment") {
		t.Errorf("the store has marked %d entries and deleted %q, expected the marked ones to stay", s.GetLeavingSize(), deleted)
	}
}

// observedBucket calls onPut before each upload.
type observedBucket struct {
	*testBucket
	onPut func()
}

func (b observedBucket) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	b.onPut()
	return b.testBucket.PutObject(ctx, name, content, size)
}

func TestUploadTakesNoDiskSpace(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.archive.LocalRetention = 0
	expected := listFileSizes(t, s.directory, ".segment")
	s.archive.Bucket = observedBucket{s.bucket, func() {
		if actual := listFileSizes(t, s.directory, ".segment"); !maps.Equal(actual, expected) {
			t.Errorf("during an upload the store has the files %v, expected %v", actual, expected)
		}
	}}
	if s.runArchiver(); s.bucket.putCount.Load() != 6 {
		t.Errorf("the archiver made %d uploads, expected 6", s.bucket.putCount.Load())
	}
}

func TestCheckFindsLocalDamageThatArchiveHides(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	original.archive.LocalRetention = 0
	original.runArchiver()
	for table, source := range map[string]*archivedStore{"log/level-0": original, "log/tags": newAgedStore(t, getAgedChain()), "log/kept": newAgedStore(t, getAgedChain())} {
		s := source.copyStore(t)
		path := getSegmentPath(s.directory, table, 0)
		flipBit(t, path, assert.RequireValue(os.Stat(path)).Size()-10)
		s.reopen(nil)
		if table == "log/level-0" {
			assert.RequireValue(s.NewReader(t.Context(), ReachBackground).ReadEntry(agedSegmentEntries - 1))
		}
		if err := errors.Join(s.CheckSummaries(t.Context()), s.CheckCorruptRanges()); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with damage in %s the check has error %v, expected ErrCorrupt", table, err)
		}
	}
}

// The activations of derived keys fill consecutive chunks, or lie between the requests.
func TestKeptChunksAreFetchedAndServedTogether(t *testing.T) {
	t.Parallel()
	const consecutiveCount = 40
	var keptIndexes []int
	for number := 1; number < chunksPerIDList; number++ {
		if number < consecutiveCount || number%3 == 0 {
			keptIndexes = append(keptIndexes, number*fanOut)
		}
	}
	chain := newAgedChain(1, protocol.BlockVersion5, agedRequestBlockCount, keptIndexes...)
	s, peers := newAgedStore(t, chain), newCompletePeers(t, chain)
	if records := s.ExportRecords(RecordRange{Table: TableChunks, Count: chunksPerIDList}, 1<<20); len(records) != consecutiveCount {
		t.Errorf("a response has %d kept chunks, expected %d", len(records), consecutiveCount)
	}
	s.rebuildStore(peers.source)
	s.reopen(peers)
	waitForCompleteness(t, s.Store, true)
	if count := s.bucket.chunkReadCount.Load(); count != 4 {
		t.Errorf("the restore took %d reads of archived chunks, expected 2 for each of two ID lists", count)
	}
	s.bucket.setFault(failsFault)
	s.reopen(nil)
	for _, index := range keptIndexes {
		assert.RequireValue(s.ReadEntry(uint64(index)))
	}
}

func TestOnlyAbsentMessageIsNotPending(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	assert.RequireNoError(t, os.Remove(getSegmentPath(s.bucket.directory, "", 0)))
	for _, fault := range []bucketFault{throttlesFault, failsFault, emptyFault, hangsFault, noFault} {
		s.bucket.setFault(fault)
		ctx, cancel := context.WithCancel(t.Context())
		if fault == hangsFault {
			cancel()
		}
		if openings, isPending := s.FetchOpenings(ctx, []uint64{s.GetSize() - 1}); openings[0] != nil || isPending != (fault != noFault) {
			t.Errorf("with fault %d the opening is %q, and isPending is %t", fault, openings[0], isPending)
		}
		cancel()
	}
}
