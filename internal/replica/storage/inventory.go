package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// segmentsPerInventoryStep bounds the reads of one step to 3 MiB, plus the last segment of each table.
	segmentsPerInventoryStep = 4
	inventoryStepInterval    = 100 * time.Millisecond
	// After a step the inventory pauses for inventoryPauseFactor times its duration, up to
	// maxInventoryPause. That bounds the CPU time that requests for the status can take.
	inventoryPauseFactor = 3
	maxInventoryPause    = 250 * time.Millisecond
)

// segmentID identifies one file of a table.
type segmentID struct {
	table  TableID
	number uint64
}

// segmentInventory finds absent records from the slots of the segments, without reading
// the records. The scrubber can need days to reach them.
type segmentInventory struct {
	mutex sync.Mutex
	// verified describes each segment's file at the time when it held all its records.
	verified map[segmentID]fs.FileInfo
	// verifiedBlock is the last block that was compared with its stored record.
	verifiedBlock *protocol.Block
	// The next fields belong to the last pass. pending lists the segments that are yet to be read.
	startTime time.Time
	pending   []segmentID
	hasFailed bool
	// nextStepTime is the end of the pause after the last step.
	nextStepTime time.Time
	warnings     rate.Sometimes
}

func (s *Store) advanceInventoryRepeatedly() {
	for delay := time.Duration(0); wait.SleepFor(s.ctx, delay) == nil; {
		delay = snapshotScrubInterval
		if _, pendingCount := s.advanceInventory(); pendingCount > 0 {
			delay = inventoryStepInterval
		}
	}
}

// advanceInventory reports whether a pass that started during this call has found every record
// that is neither archived nor left to the backfill. Concurrent calls share one step.
func (s *Store) advanceInventory() (hasAllRecords bool, pendingCount int) {
	// A snapshot sync is still fetching the log.
	if s.ids.GetEnd() < s.openedSnapshot.edge.size {
		return false, 0
	}
	callTime, inventory := time.Now(), &s.inventory
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	if !inventory.startTime.After(callTime) && wait.SleepUntil(s.ctx, inventory.nextStepTime) == nil {
		s.runInventoryStep()
	}
	isCurrent := !inventory.startTime.Before(callTime)
	return isCurrent && len(inventory.pending) == 0 && !inventory.hasFailed && s.attachmentList.isComplete.Load(), len(inventory.pending)
}

// runInventoryStep starts a pass unless one is running, and reads its next segments.
func (s *Store) runInventoryStep() {
	inventory, startTime := &s.inventory, time.Now()
	if len(inventory.pending) == 0 {
		inventory.startTime, inventory.hasFailed = startTime, s.logInventoryFailure(errors.Join(s.checkNewestSnapshot(), s.checkChainEnd())) != nil
		inventory.pending = s.listChangedSegments()
	}
	for budget := segmentsPerInventoryStep; budget > 0 && len(inventory.pending) > 0; inventory.pending = inventory.pending[1:] {
		segment := inventory.pending[0]
		// Under load the last segments change between any two passes, which must still end in one step.
		if segment.number != s.countTableRecords(segment.table)/durable.SegmentRecordCount {
			budget--
		}
		file := s.statSegment(segment)
		if s.logInventoryFailure(s.checkSegment(segment)) != nil {
			file, inventory.hasFailed = nil, true
		}
		inventory.verified[segment] = file
	}
	inventory.nextStepTime = time.Now().Add(min(inventoryPauseFactor*time.Since(startTime), maxInventoryPause))
}

// logInventoryFailure returns err. Corruption is logged when its repair is scheduled.
func (s *Store) logInventoryFailure(err error) error {
	if err != nil && !errors.Is(err, ErrCorrupt) {
		s.inventory.warnings.Do(func() { s.logger.Warn("cannot verify that the store is complete", "error", err) })
	}
	return err
}

func (s *Store) getTable(id TableID) *durable.Table {
	switch id {
	case TableBlocks:
		return s.blocks.table
	case TableAttachments:
		return s.attachments
	default:
		return s.tree.tables[id]
	}
}

// countTableRecords returns the number of the next record that can be written to a table.
func (s *Store) countTableRecords(id TableID) uint64 {
	switch id {
	case TableBlocks:
		return s.GetHeight() + 1
	case TableAttachments:
		return s.GetSize()
	default:
		return countRecords(s.tree.head.Load().size, int(id))
	}
}

// statSegment returns nil after any failure.
func (s *Store) statSegment(segment segmentID) fs.FileInfo {
	file, _ := os.Stat(s.getTable(segment.table).GetSegmentPath(segment.number))
	return file
}

func (s *Store) listChangedSegments() (segments []segmentID) {
	missing := s.progress.current.Load()
	for number := (s.getArchivedHeight() + 1) / durable.SegmentRecordCount; number <= s.GetHeight()/durable.SegmentRecordCount; number++ {
		if !missing.isMissing(max(number*durable.SegmentRecordCount, 1)) || !missing.isMissing((number+1)*durable.SegmentRecordCount-1) {
			segments = append(segments, segmentID{TableBlocks, number})
		}
	}
	for level := range TableID(levelCount) {
		for number := uint64(0); number*durable.SegmentRecordCount < s.countTableRecords(level); number++ {
			segments = append(segments, segmentID{level, number})
		}
	}
	for _, number := range s.attachmentList.listSegments() {
		segments = append(segments, segmentID{TableAttachments, number})
	}
	return slices.DeleteFunc(segments, func(segment segmentID) bool {
		return durable.IsUnchanged(s.inventory.verified[segment], s.statSegment(segment))
	})
}

// checkSegment fails, and schedules the repair, if a segment lacks a record or is of another history.
func (s *Store) checkSegment(segment segmentID) error {
	switch segment.table {
	case TableBlocks:
		return s.checkChainSegment(segment.number)
	case TableAttachments:
		return s.checkAttachmentSegment(segment.number)
	default:
		return s.checkLevelSegment(int(segment.table), segment.number)
	}
}

// readOccupancy returns a function that fails with ErrCorrupt for each record that the segment lacks.
func readOccupancy(table *durable.Table, segment uint64) (func(number uint64) error, error) {
	isStored, err := table.ReadOccupancy(segment)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	return func(number uint64) error {
		if err == nil && !isStored[number%durable.SegmentRecordCount] {
			return durable.NewCorruptError("%s lacks record %d", table.GetSegmentPath(segment), number)
		}
		return err
	}, nil
}

// checkChainSegment schedules the repair of the lowest absent block, which includes the rest of
// its gap. It also checks that the next segment extends this one.
func (s *Store) checkChainSegment(number uint64) error {
	missing, lastHeight := s.progress.current.Load(), s.GetHeight()
	begin := max(number*durable.SegmentRecordCount, s.getArchivedHeight()+1)
	end := min((number+1)*durable.SegmentRecordCount, lastHeight+1)
	checkRecord, err := readOccupancy(s.blocks.table, number)
	if err != nil {
		return err
	}
	for height := begin; height < end; height++ {
		if missing.isMissing(height) {
			continue
		}
		if err := checkRecord(height); err != nil {
			return s.checkBlockRead(height, err)
		}
	}
	if begin >= end || end > lastHeight || missing.isMissing(end-1) || missing.isMissing(end) {
		return nil
	}
	// checkParentLink passes over an unreadable block, whose repair may not change this file.
	for _, height := range []uint64{end - 1, end} {
		if _, err := readBlockHeader(s.blocks.table, height); err != nil {
			return s.checkBlockRead(height, err)
		}
	}
	return s.checkBlockRead(end-1, checkParentLink(s.blocks.table, end-1))
}

// checkChainEnd fails if a file of another history has replaced the last segment, which has no
// next one to reveal that. The store appends to such a file, so it compares the last block of the
// previous pass. The repair starts from the highest foreign block, which is that one or a later one.
func (s *Store) checkChainEnd() error {
	expected, last := s.inventory.verifiedBlock, s.blocks.last.Load().Block
	if s.explainAbsence(expected.Height) == nil {
		stored, err := readBlockHeader(s.blocks.table, expected.Height)
		if err != nil {
			return s.checkBlockRead(expected.Height, err)
		}
		if stored.Block.ComputeDigest() != expected.ComputeDigest() {
			err = durable.NewCorruptError("the stored block %d is of another cluster or history", expected.Height)
			for number := expected.Height / blocksPerRange; number <= last.Height/blocksPerRange; number++ {
				_ = s.checkRead(dataRange{blockRange, number}, err)
			}
			return err
		}
	}
	s.inventory.verifiedBlock = last
	return nil
}

// checkLevelSegment schedules the repair of each range with an absent record. If the first record
// does not match its digest, the file may be of another log, so all its ranges are verified.
func (s *Store) checkLevelSegment(level int, segment uint64) (failure error) {
	head := s.tree.head.Load()
	begin := segment * durable.SegmentRecordCount
	end := min(begin+durable.SegmentRecordCount, countRecords(head.size, level))
	checkRecord, err := readOccupancy(head.tables[level], segment)
	if err != nil {
		return err
	}
	_, firstErr := head.readRecord(head.tables[level], level, begin)
	recordsPerRange := max(countRecords(entriesPerRange, level), 1)
	for number := begin; number < end; number++ {
		if err := cmp.Or(checkRecord(number), firstErr); err != nil {
			failure = s.checkLogRead(number<<(fanOutBits*(level+1)), err)
			number |= recordsPerRange - 1
		}
	}
	return failure
}

// checkAttachmentSegment also compares the first attachment with its digest.
func (s *Store) checkAttachmentSegment(segment uint64) error {
	indexes := s.attachmentList.listIndexes(segment*durable.SegmentRecordCount, (segment+1)*durable.SegmentRecordCount)
	checkRecord, err := readOccupancy(s.attachments, segment)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if err := checkRecord(index); err != nil {
			return s.checkLogRead(index, err)
		}
	}
	_, err = s.exportAttachment(indexes[0])
	return err
}

// checkNewestSnapshot fails, and schedules the repair, if the file of the newest snapshot is
// missing or has another size. Once blocks are archived, no replay can restore its state.
func (s *Store) checkNewestSnapshot() error {
	snapshots := s.ListSnapshots()
	if len(snapshots) == 0 {
		return nil
	}
	newest := snapshots[len(snapshots)-1]
	file, err := os.Stat(getSnapshotPath(s.directory, newest.Height))
	if err == nil && uint64(file.Size()) == durable.HeaderSize+newest.ByteCount+durable.ChecksumSize {
		return nil
	}
	return s.checkRead(dataRange{kind: snapshotRange}, s.scrubSnapshots())
}
