package storage

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// archivableHeight is that of a snapshot at which the first segment can be archived.
const archivableHeight = segmentEnd + retainedBlockCount

// writeArchivableStore writes a store with the blocks up to segmentEnd, whose times are their heights, and a later snapshot.
func writeArchivableStore(t *testing.T, directory string) {
	assert.RequireNoError(t, openTestStore(t, directory).Close())
	var records [][]byte
	var parent protocol.Digest
	for height := uint64(1); height <= segmentEnd; height++ {
		block := &storedBlock{FinalizedBlock: newEmptyBlock(height)}
		block.Block.TimestampMS, block.Block.Parent = height, parent
		records, parent = append(records, assert.RequireValue(block.marshalRecord())), block.Block.ComputeDigest()
	}
	table := newTestChainTable(directory)
	assert.RequireNoError(t, errors.Join(table.Put(1, records...), table.Close()))
	encoded := (&snapshot{block: newEmptyBlock(archivableHeight).Block}).marshalFields()
	assert.RequireNoError(t, durable.WriteDocument(getSnapshotPath(directory, archivableHeight), snapshotFormat, encoded))
}

// archiveAsEarlierRelease moves the first segment of the chain to destination, as `store archive` did.
func archiveAsEarlierRelease(t *testing.T, directory, destination string, segmentSize uint64) {
	owner := assert.RequireValue(readProgress(directory)).Owner
	assert.RequireNoError(t, writeFixedDocument(getArchivedPath(directory), archivedFormat, &archivedRecord{segmentSize - 1, owner}))
	assert.RequireNoError(t, os.Rename(getSegmentPath(directory, chainDirectory, 0), getSegmentPath(destination, "", 0)))
}

func writeArchivedVersion1(directory string) error {
	return durable.WriteDocument(getArchivedPath(directory), durable.Format{Magic: "CSTDARCH", Version: 1}, binary.BigEndian.AppendUint64(nil, segmentEnd-1))
}

func TestWrongArchivedHeightHidesNoMissingSegment(t *testing.T) {
	t.Parallel()
	otherParty, otherCluster := Owner{testOwner.ClusterID, 2}, Owner{protocol.Digest{2}, testOwner.Party}
	writeArchived := func(directory string, owner Owner) error {
		return writeFixedDocument(getArchivedPath(directory), archivedFormat, &archivedRecord{segmentEnd - 1, owner})
	}
	for name, writeMismatchedFiles := range map[string]func(directory string) error{
		"other party":   func(directory string) error { return writeArchived(directory, otherParty) },
		"other cluster": func(directory string) error { return writeArchived(directory, otherCluster) },
		"version 1":     writeArchivedVersion1,
		"both files": func(directory string) error {
			return errors.Join(writeArchived(directory, otherParty), AssignOwner(directory, otherParty))
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain, directory, peers := buildUnscrubbedStore(t)
			assert.RequireNoError(t, openTestStoreWithPeers(t, directory, peers).Close())
			assert.RequireNoError(t, errors.Join(writeMismatchedFiles(directory), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
			store := openTestStoreWithPeers(t, directory, peers)
			requireIncomplete(t, store)
			peers.withholdsBlocks.Store(false)
			waitForCompleteness(t, store, true)
			assert.RequireNoError(t, chain.compareStore(t, store, 12))
		})
	}
}

func TestOwnArchivedHeightSurvivesLossOfEitherFile(t *testing.T) {
	t.Parallel()
	for _, getPath := range []func(directory string) string{getArchivedPath, getProgressPath} {
		directory := t.TempDir()
		writeArchivableStore(t, directory)
		assert.RequireNoError(t, AssignOwner(directory, testOwner))
		archiveAsEarlierRelease(t, directory, t.TempDir(), segmentEnd)
		store := openTestStore(t, directory)
		assert.RequireNoError(t, errors.Join(store.scrubProgress(), store.Close(), os.Remove(getPath(directory))))
		store = openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
		if height := store.GetStatus().ArchivedHeight; height != segmentEnd-1 {
			t.Errorf("the archived height is %d without %s, expected %d", height, getPath(directory), segmentEnd-1)
		}
	}
}

func TestReleasedStoreKeepsItsArchivedHeight(t *testing.T) {
	t.Parallel()
	directory, _, _ := extractReleasedStore(t)
	assert.RequireNoError(t, errors.Join(writeArchivedVersion1(directory), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
	for range 2 {
		store := openTestStoreWithPeers(t, directory, newTestPeers(t, nil))
		if actual := store.GetStatus(); actual.ArchivedHeight != segmentEnd-1 || actual.IsComplete || actual.CorruptRangeCount > 0 {
			t.Errorf("the status is %+v, expected an intact but incomplete store with the archived height %d", actual, segmentEnd-1)
		}
		assert.RequireNoError(t, store.Close())
	}
}

func TestWrongArchivedHeightCanBeUndone(t *testing.T) {
	t.Parallel()
	chain, directory, peers := buildUnscrubbedStore(t)
	assert.RequireNoError(t, errors.Join(writeArchivedVersion1(directory), AssignOwner(directory, testOwner), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
	assert.RequireNoError(t, errors.Join(os.Remove(getArchivedPath(directory)), os.Remove(getProgressPath(directory))))
	peers.withholdsBlocks.Store(false)
	store := openTestStoreWithPeers(t, directory, peers)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}

func TestChainOfAnotherClusterIsNotReplayed(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	assert.RequireNoError(t, errors.Join(AssignOwner(directory, Owner{protocol.Digest{2}, 1}), os.Remove(getSnapshotPath(directory, 12))))
	for range 2 {
		store, err := openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: newTestPeers(t, nil), Logger: slog.New(slog.DiscardHandler)}, testLimits)
		if err == nil {
			assert.RequireNoError(t, store.Close())
		}
		assert.CheckErrorText(t, err, "belongs to cluster")
	}
}

func TestLostProgressHidesNoCorruption(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeArchivableStore(t, directory)
	corruptBlock(t, directory, 7)
	flipBit(t, getProgressPath(directory), durable.HeaderSize+1)
	for range 2 {
		store := openTestStore(t, directory)
		assert.CheckErrorText(t, store.CheckFiles(t.Context()), "progress fails its checksum")
		assert.RequireNoError(t, store.Close())
	}
	// The replica takes all blocks as missing until it has verified them.
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
	if begin, end := store.getMissingBlocks(); begin > 7 || end <= 7 {
		t.Errorf("the blocks [%d, %d) are missing, expected them to include block 7", begin, end)
	}
}

// writeMismatchedBlocks stores the blocks [begin, end), which link only to each other.
func writeMismatchedBlocks(t *testing.T, directory string, begin, end uint64) {
	table := newTestChainTable(directory)
	var parent protocol.Digest
	for height := begin; height < end; height++ {
		block := &storedBlock{FinalizedBlock: newEmptyBlock(height)}
		block.Block.Parent, block.Certificate = parent, []byte("foreign")
		assert.RequireNoError(t, table.Put(height, assert.RequireValue(block.marshalRecord())))
		parent = block.Block.ComputeDigest()
	}
	assert.RequireNoError(t, table.Close())
}

func TestCheckOfMismatchedBlockSchedulesRepair(t *testing.T) {
	t.Parallel()
	chain, directory, peers := buildUnscrubbedStore(t)
	writeMismatchedBlocks(t, directory, 1, 8)
	peers.withholdsBlocks.Store(false)
	store := openTestStoreWithPeers(t, directory, peers)
	store.CheckBlock(7)
	waitForRepairs(t, store)
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}
