package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// maxInventoryAge is how long a status can miss a change inside a segment's file. A
	// removal or a rename also changes the directory, which each status examines.
	maxInventoryAge = time.Second
	// fileTimeResolution bounds the interval in which two changes get the same modification time.
	fileTimeResolution = 20 * time.Millisecond
	// segmentsPerInventoryStep bounds the reads of one status to 3 MiB.
	segmentsPerInventoryStep = 4
	inventoryStepInterval    = 100 * time.Millisecond
)

// segmentInventory finds absent blocks from the slots of the segments, without reading
// the blocks. The scrubber can need days to reach them.
type segmentInventory struct {
	mutex sync.Mutex
	// verified describes each segment's file at the time when it held all its blocks.
	verified map[uint64]fs.FileInfo
	// The other fields belong to the last pass. directory describes that of the chain at
	// startTime, or is nil. pending lists the segments that are yet to be read.
	startTime time.Time
	directory fs.FileInfo
	pending   []uint64
	hasFailed bool
}

// isCurrent reports whether the last pass is recent, and directory has not changed since its start.
func (i *segmentInventory) isCurrent(directory fs.FileInfo) bool {
	return time.Since(i.startTime) < maxInventoryAge && durable.IsUnchanged(i.directory, directory) &&
		i.startTime.Sub(directory.ModTime()).Abs() > fileTimeResolution
}

func (s *Store) advanceInventoryRepeatedly() {
	for delay := time.Duration(0); wait.SleepFor(s.ctx, delay) == nil; {
		delay = snapshotScrubInterval
		if _, pendingCount := s.advanceInventory(); pendingCount > 0 {
			delay = inventoryStepInterval
		}
	}
}

// advanceInventory does one step of a pass. It reports whether the segments are known to
// hold every block that is neither archived nor left to the backfill.
func (s *Store) advanceInventory() (hasAllBlocks bool, pendingCount int) {
	inventory := &s.inventory
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	now := time.Now()
	directory, _ := os.Stat(filepath.Join(s.directory, chainDirectory)) // A failure counts as a change.
	isCurrent := inventory.isCurrent(directory)
	if !isCurrent && len(inventory.pending) == 0 {
		inventory.startTime, inventory.directory, inventory.hasFailed = now, directory, false
		inventory.pending, isCurrent = s.listChangedSegments(), true
	}
	for range min(len(inventory.pending), segmentsPerInventoryStep) {
		number := inventory.pending[0]
		inventory.pending = inventory.pending[1:]
		file := s.statSegment(number)
		if s.checkSegment(number) != nil {
			file, inventory.hasFailed = nil, true
		}
		inventory.verified[number] = file
	}
	return isCurrent && len(inventory.pending) == 0 && !inventory.hasFailed, len(inventory.pending)
}

// statSegment returns nil after any failure.
func (s *Store) statSegment(number uint64) fs.FileInfo {
	file, _ := os.Stat(s.blocks.table.GetSegmentPath(number))
	return file
}

func (s *Store) listChangedSegments() (numbers []uint64) {
	missing := s.progress.current.Load()
	for number := (s.getArchivedHeight() + 1) / durable.SegmentRecordCount; number <= s.GetHeight()/durable.SegmentRecordCount; number++ {
		isUnfetched := missing.isMissing(max(number*durable.SegmentRecordCount, 1)) && missing.isMissing((number+1)*durable.SegmentRecordCount-1)
		if !isUnfetched && !durable.IsUnchanged(s.inventory.verified[number], s.statSegment(number)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// checkSegment fails if a segment lacks a block, or if the next one does not extend it. It
// schedules the repair of the lowest such block, which includes the rest of its gap.
func (s *Store) checkSegment(number uint64) error {
	missing, lastHeight := s.progress.current.Load(), s.GetHeight()
	begin := max(number*durable.SegmentRecordCount, s.getArchivedHeight()+1)
	end := min((number+1)*durable.SegmentRecordCount, lastHeight+1)
	isStored, err := s.blocks.table.ReadOccupancy(number)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	for height := begin; height < end; height++ {
		switch {
		case missing.isMissing(height):
		case err != nil:
			return s.checkBlockRead(height, err)
		case !isStored[height%durable.SegmentRecordCount]:
			return s.checkBlockRead(height, durable.NewCorruptError("%s lacks block %d", s.blocks.table.GetSegmentPath(number), height))
		}
	}
	if begin >= end || end > lastHeight || missing.isMissing(end-1) || missing.isMissing(end) {
		return nil
	}
	return s.checkBlockRead(end-1, checkParentLink(s.blocks.table, end-1))
}
