package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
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

func newArchivableStore(t *testing.T) (directory string, options ArchiveOptions) {
	directory = t.TempDir()
	writeArchivableStore(t, directory)
	return directory, ArchiveOptions{Destination: t.TempDir(), Before: time.Now()}
}

// countFirstSegment returns the number of blocks of the first segment that any of the chain directories holds.
func countFirstSegment(directories ...string) (blockCount int) {
	var isHeld [segmentEnd]bool
	for _, directory := range directories {
		cursor := durable.NewTable(directory, chainFormat, segmentEnd).NewCursor()
		for height := uint64(1); height < segmentEnd; height++ {
			_, err := cursor.Read(height)
			if errors.Is(err, os.ErrNotExist) {
				break
			} else if err == nil && !isHeld[height] {
				isHeld[height] = true
				blockCount++
			}
		}
		cursor.Close()
	}
	return blockCount
}

func requireFirstSegmentArchived(t *testing.T, directory string, options ArchiveOptions) {
	t.Helper()
	summary, err := archiveTestStore(t, directory, options)
	if count := countFirstSegment(options.Destination); err != nil || count != segmentEnd-1 || summary.SkippedBlockCount != 0 {
		t.Fatalf("the archive has %d blocks after summary %+v and error %v, expected all of the segment", count, summary, err)
	}
	if height := assert.RequireValue(readArchivedHeight(directory, assert.RequireValue(readProgress(directory)).Owner)); height != segmentEnd-1 || countFirstSegment(filepath.Join(directory, chainDirectory)) != 0 {
		t.Fatalf("the archived height is %d, or the store still has the segment", height)
	}
}

func TestArchiveCopiesRestoredSegmentBeforeDeletingIt(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	requireFirstSegmentArchived(t, directory, options)
	assert.RequireNoError(t, os.Rename(getSegmentPath(options.Destination, "", 0), getSegmentPath(directory, chainDirectory, 0)))
	assert.RequireValue(archiveTestStore(t, directory, ArchiveOptions{Destination: options.Destination, Before: time.UnixMilli(5)}))
	if _, err := os.Stat(getSegmentPath(directory, chainDirectory, 0)); err != nil {
		t.Fatalf("a segment that is not before the given time has error %v", err)
	}
	requireFirstSegmentArchived(t, directory, options)
}

func TestArchiveReadsSegmentWithDamagedHeader(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	flipBit(t, getSegmentPath(directory, chainDirectory, 0), 3)
	options.SkipsDamaged = true
	requireFirstSegmentArchived(t, directory, options)
}

func TestArchiveKeepsFileOfDamagedSegment(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	damageBlock(t, directory, 7)
	damageBlock(t, directory, 9)
	original := assert.RequireValue(os.ReadFile(getSegmentPath(directory, chainDirectory, 0)))
	_, err := archiveTestStore(t, directory, options)
	assert.CheckErrorText(t, err, "damaged blocks in its segment: 2")
	options.SkipsDamaged = true
	assert.RequireValue(archiveTestStore(t, directory, options))
	paths := assert.RequireValue(filepath.Glob(filepath.Join(options.Destination, "00000000.segment.incomplete-*")))
	if len(paths) != 1 || !bytes.Equal(assert.RequireValue(os.ReadFile(paths[0])), original) {
		t.Fatalf("the archive has the files %q, expected one copy of the damaged segment", paths)
	}
}

func TestArchiveKeepsSegmentThatChangesDuringCopy(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	path := getSegmentPath(directory, chainDirectory, 0)
	durabletest.SetSyncHook(t, options.Destination, func(*os.File) error { return os.Truncate(path, assert.RequireValue(os.Stat(path)).Size()+1) })
	_, err := archiveTestStore(t, directory, options)
	assert.CheckErrorText(t, err, "changed while it was being archived")
	assert.RequireValue(os.Stat(path))
}

func TestArchiveInsideStoreIsRefused(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, openTestStore(t, directory).Close())
	link := filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, os.Symlink(filepath.Join(directory, "ids"), link))
	_, err := archiveTestStore(t, directory, ArchiveOptions{Destination: filepath.Join(link, "archive")})
	assert.CheckErrorText(t, err, "is inside the store")
}

func TestLostProgressHidesNoDamage(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	damageBlock(t, directory, 7)
	flipBit(t, getProgressPath(directory), durable.HeaderSize+1)
	for range 2 {
		store := openTestStore(t, directory)
		assert.CheckErrorText(t, store.CheckFiles(t.Context()), "progress fails its checksum")
		assert.RequireNoError(t, store.Close())
	}
	_, err := archiveTestStore(t, directory, options)
	assert.CheckErrorText(t, err, "start the replica")

	// The replica takes all blocks as missing until it has verified them.
	assert.RequireNoError(t, openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir()))).Close())
	requireArchiveSummary(t, directory, options, ArchiveSummary{StopReason: "has yet to fetch block 7"})
}

// Passing over the blocks would end their fetch, and make the store count as complete.
func TestArchiveWaitsForBlocksThatPeersHaveNotArchived(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, chainDirectory, 0)))
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.addMissingBlocks(1, segmentEnd) }))
	assert.RequireValue(archiveTestStore(t, directory, options))
	if status := store.GetStatus(); status.MissingBlockCount != segmentEnd-1 {
		t.Fatalf("the status is %+v, expected the blocks to be missing still", status)
	}
}

func TestArchiveFreesFullDisk(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{false, true} {
		directory, options := newArchivableStore(t)
		isFull := true
		durabletest.SetSyncHook(t, directory, func(file *os.File) error {
			_, err := os.Stat(getSegmentPath(directory, chainDirectory, 0))
			if isFull && filepath.Ext(file.Name()) == ".tmp" && (err == nil || isInterrupted) {
				return syscall.ENOSPC
			}
			return nil
		})
		if isInterrupted {
			if _, err := archiveTestStore(t, directory, options); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the error is %v, expected ENOSPC", err)
			}
			isFull = false
		}
		requireFirstSegmentArchived(t, directory, options)
	}
}

func TestArchiveSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for syncCount, isDone := 0, false; !isDone; syncCount++ {
		disk := durabletest.NewDisk(t, uint64(syncCount))
		directory, options := filepath.Join(disk.Directory, "store"), ArchiveOptions{Destination: filepath.Join(disk.Directory, "archive"), Before: time.Now()}
		writeArchivableStore(t, directory)
		disk.SyncAll()
		disk.CutPowerAfter(syncCount)
		_, err := archiveTestStore(t, directory, options)
		isDone = err == nil
		disk.CutPower()
		disk.Restart(durabletest.LoseRandomWrites)
		if count := countFirstSegment(options.Destination, filepath.Join(directory, chainDirectory)); count != segmentEnd-1 {
			t.Fatalf("%d blocks are left after %d syncs", count, syncCount)
		}
		requireFirstSegmentArchived(t, directory, options)
	}
}

func TestLostArchivedFileCausesNoFetch(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	requireFirstSegmentArchived(t, directory, options)
	store := openTestStore(t, directory)
	assert.RequireNoError(t, errors.Join(store.scrubProgress(), store.Close(), os.Remove(getArchivedPath(directory))))
	if _, _, err := openTestStore(t, directory).ReadBlock(7); !errors.Is(err, ErrMessageUnavailable) {
		t.Fatalf("reading an archived block returned %v, expected ErrMessageUnavailable", err)
	}
}

func TestArchiveStopsAtForeignSegment(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	table := newTestChainTable(directory)
	foreign := &storedBlock{FinalizedBlock: newEmptyBlock(segmentEnd - 1)}
	assert.RequireNoError(t, errors.Join(table.Put(segmentEnd-1, assert.RequireValue(foreign.marshalRecord())), table.Close()))
	_, err := archiveTestStore(t, directory, options)
	assert.CheckErrorText(t, err, "block 4095 is not the parent")
}
