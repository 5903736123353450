package storage

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// segmentsPerInventoryStep bounds the reads of one step to 3 MiB, or 20 MiB for the kept chunks, plus the last segment of each table.
	segmentsPerInventoryStep = 4
	inventoryStepInterval    = 100 * time.Millisecond
	inventoryPassInterval    = 10 * time.Second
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

// inventory finds absent records from the slots of the segments, without reading
// the records. The scrubber can need days to reach them.
type inventory struct {
	*environment
	repairer  *repairer
	chain     *chainStore
	log       *logStore
	index     *requestIndex
	snapshots *snapshotSet

	mutex sync.Mutex // guards the fields below
	// verified describes each segment's file at the time when it held all its records. It is nil before the first step.
	verified map[segmentID]fileStamp
	// hasUnsavedSegments is true if a full segment has been verified since the last saveInventory.
	hasUnsavedSegments bool
	// verifiedBlock is the last block that was compared with its stored record.
	verifiedBlock *protocol.Block
	// pass is the running or else the last pass.
	pass inventoryPass
	// hadAllRecords is the result of the last pass that has ended.
	hadAllRecords bool
	// stepTime is the start of the last step, and nextStepTime the end of the pause after it.
	stepTime, nextStepTime time.Time
	warnings               rate.Sometimes
}

// inventoryPass examines the file of each segment, table by table, and reads those that have changed.
type inventoryPass struct {
	startTime time.Time
	// next is the lowest segment that it has not examined.
	next                 segmentID
	isRunning, hasFailed bool
	// isLong is true once a step has examined limits.filesPerInventoryStep files.
	isLong bool
	// hasBacklog is true if the last step has left changed files unread.
	hasBacklog bool
}

func (v *inventory) advanceInventoryRepeatedly() {
	v.waitForCatalog()
	saves := rate.Sometimes{Interval: inventorySaveInterval}
	for delay := time.Duration(0); wait.SleepFor(v.ctx, delay) == nil; {
		delay = inventoryPassInterval
		if _, isRunning := v.advanceInventory(); isRunning {
			delay = inventoryStepInterval
		}
		saves.Do(func() { _ = v.saveInventory() }) // A failure has stopped the store.
	}
	if v.Err() == nil {
		_ = v.saveInventory()
	}
}

// advanceInventory reports whether the store has every record that is neither archived nor left to the
// backfill. That needs a pass that started during this call. If one step cannot examine all files,
// the last pass counts instead, until the running one finds a fault. Concurrent calls share one step.
func (v *inventory) advanceInventory() (hasAllRecords, isRunning bool) {
	// A snapshot sync is still fetching the log.
	if v.index.isBackfilling() {
		return false, false
	}
	callTime := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.stepTime.After(callTime) && wait.SleepUntil(v.ctx, v.nextStepTime) == nil {
		v.runInventoryStep()
	}
	pass := &v.pass
	isCurrent := pass.isLong || !pass.startTime.Before(callTime)
	return isCurrent && v.hadAllRecords && !pass.hasFailed && !pass.hasBacklog && v.log.attachmentList.isComplete.Load(), pass.isRunning
}

// runInventoryStep starts a pass unless one is running, and continues it.
func (v *inventory) runInventoryStep() {
	if v.verified == nil {
		v.loadInventory()
	}
	v.stepTime = time.Now()
	if !v.pass.isRunning {
		err := v.logInventoryFailure(errors.Join(v.snapshots.checkNewestSnapshot(), v.checkChainEnd()))
		v.pass = inventoryPass{startTime: v.stepTime, isRunning: true, hasFailed: err != nil}
	}
	v.examineSegments(&v.pass)
	if !v.pass.isRunning {
		v.hadAllRecords = !v.pass.hasFailed
	}
	v.nextStepTime = time.Now().Add(min(inventoryPauseFactor*time.Since(v.stepTime), maxInventoryPause))
}

func (v *inventory) examineSegments(pass *inventoryPass) {
	pass.hasBacklog = false
	readCount, archivedHeight := 0, v.chain.getArchivedHeight()
	for range v.limits.filesPerInventoryStep {
		segment, found := v.findSegmentFrom(pass.next, archivedHeight)
		if !found {
			pass.isRunning = false
			return
		}
		stamp := readFileStamp(v.getTable(segment.table).GetSegmentPath(segment.number))
		verifiedStamp, isVerified := v.verified[segment]
		// Most segments of the kept chunks rightly have no file.
		if !isVerified || stamp != verifiedStamp || stamp == (fileStamp{}) && segment.table != tableKeptChunks {
			// Under load the last segments change between any two passes, which must still end in one step.
			isFull := v.isSegmentFull(segment)
			if isFull {
				readCount++
			}
			if pass.hasBacklog = readCount > segmentsPerInventoryStep; pass.hasBacklog {
				return
			}
			if v.logInventoryFailure(v.checkSegment(segment)) != nil {
				delete(v.verified, segment)
				pass.hasFailed = true
			} else {
				v.verified[segment], v.hasUnsavedSegments = stamp, v.hasUnsavedSegments || isFull
			}
		}
		pass.next = segmentID{segment.table, segment.number + 1}
	}
	pass.isLong = true
}

// logInventoryFailure returns err. Corruption is logged when its repair is scheduled.
func (v *inventory) logInventoryFailure(err error) error {
	if err != nil && !errors.Is(err, ErrCorrupt) {
		v.warnings.Do(func() { v.logger.Warn("cannot verify that the store is complete", "error", err) })
	}
	return err
}

func (v *inventory) getTable(id TableID) *durable.Table {
	switch id {
	case TableBlocks:
		return v.chain.blocks.table
	case TableAttachments:
		return v.log.attachments
	case tableTags:
		return v.log.tags
	case tableKeptChunks:
		return v.log.kept
	default:
		return v.log.tree.tables[id]
	}
}

// countTableRecords returns the number of the next record that can be written to a table.
func (v *inventory) countTableRecords(id TableID) uint64 {
	switch id {
	case TableBlocks:
		return v.chain.GetHeight() + 1
	case TableAttachments:
		return v.log.GetSize()
	case tableTags:
		return min(v.log.GetLeavingSize(), v.log.GetSize()) / entriesPerTagRecord
	case tableKeptChunks:
		return min(v.log.GetLeavingSize(), v.log.GetSize()) / v.limits.countSegmentEntries() * v.limits.logSegmentSize
	default:
		return countRecords(v.log.tree.head.Load().size, int(id))
	}
}

func (v *inventory) isSegmentFull(segment segmentID) bool {
	return segment.number < v.countTableRecords(segment.table)/v.getTable(segment.table).GetSegmentSize()
}

// findSegmentFrom returns the first segment from first on that must hold a record.
func (v *inventory) findSegmentFrom(first segmentID, archivedHeight uint64) (segment segmentID, found bool) {
	for segment = first; segment.table <= tableKeptChunks; segment = (segmentID{table: segment.table + 1}) {
		if segment.table == tableIDLists {
			continue
		}
		size := v.getTable(segment.table).GetSegmentSize()
		number := segment.number * size
		switch segment.table {
		case TableChunks:
			number = max(number, v.log.GetLeavingSize()/fanOut)
		case TableAttachments:
			number = v.log.attachmentList.findIndexFrom(number)
		case TableBlocks:
			number = max(number, archivedHeight+1)
			if missing := v.chain.progress.current.Load(); missing.isMissing(number) {
				number = missing.MissingEnd
			}
		}
		if number < v.countTableRecords(segment.table) {
			return segmentID{segment.table, number / size}, true
		}
	}
	return segment, false
}

// checkSegment fails, and schedules the repair, if a segment lacks a record or is of another history.
func (v *inventory) checkSegment(segment segmentID) error {
	switch segment.table {
	case TableBlocks:
		return v.checkChainSegment(segment.number)
	case TableAttachments:
		return v.checkAttachmentSegment(segment.number)
	case tableTags:
		return v.checkTagSegment(segment.number)
	case tableKeptChunks:
		return v.checkKeptSegment(segment.number)
	default:
		return v.checkLevelSegment(int(segment.table), segment.number)
	}
}

// readOccupancy returns a function that fails with ErrCorrupt for each record that the segment lacks.
func readOccupancy(table *durable.Table, segment uint64) (func(number uint64) error, error) {
	isStored, err := table.ReadOccupancy(segment)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	return func(number uint64) error {
		if err == nil && !isStored[number%table.GetSegmentSize()] {
			return durable.NewCorruptError("%s lacks record %d", table.GetSegmentPath(segment), number)
		}
		return err
	}, nil
}

// checkChainSegment schedules the repair of the lowest absent block, which includes the rest of
// its gap. It also checks that the next segment extends this one.
func (v *inventory) checkChainSegment(number uint64) error {
	missing, lastHeight := v.chain.progress.current.Load(), v.chain.GetHeight()
	begin := max(number*v.limits.chainSegmentSize, v.chain.getArchivedHeight()+1)
	end := min((number+1)*v.limits.chainSegmentSize, lastHeight+1)
	checkRecord, err := readOccupancy(v.chain.blocks.table, number)
	if err != nil {
		return err
	}
	for height := begin; height < end; height++ {
		if missing.isMissing(height) {
			continue
		}
		if err := checkRecord(height); err != nil {
			return v.chain.checkBlockRead(height, err)
		}
	}
	if begin >= end || end > lastHeight || missing.isMissing(end-1) || missing.isMissing(end) {
		return nil
	}
	// checkParentLink passes over an unreadable block, whose repair may not change this file.
	for _, height := range []uint64{end - 1, end} {
		if _, err := readBlockHeader(v.chain.blocks.table, height); err != nil {
			return v.chain.checkBlockRead(height, err)
		}
	}
	return v.chain.checkBlockRead(end-1, checkParentLink(v.chain.blocks.table, end-1))
}

// checkChainEnd fails if a file of another history has replaced the last segment, which has no
// next one to reveal that. The store appends to such a file, so it compares the last block of the
// previous pass. The repair starts from the highest mismatched block, which is that one or a later one.
func (v *inventory) checkChainEnd() error {
	expected, last := v.verifiedBlock, v.chain.blocks.last.Load().Block
	if v.chain.explainAbsence(expected.Height) == nil {
		stored, err := readBlockHeader(v.chain.blocks.table, expected.Height)
		if err != nil {
			return v.chain.checkBlockRead(expected.Height, err)
		}
		if stored.Block.ComputeDigest() != expected.ComputeDigest() {
			err = durable.NewCorruptError("the stored block %d is of another cluster or history", expected.Height)
			for number := expected.Height / blocksPerRange; number <= last.Height/blocksPerRange; number++ {
				_ = v.repairer.checkRead(dataRange{blockRange, number}, err)
			}
			return err
		}
	}
	v.verifiedBlock = last
	return nil
}

// checkLevelSegment schedules the repair of each range with an absent record. If the first record
// does not match its digest, the file may be of another log, so all its ranges are verified.
func (v *inventory) checkLevelSegment(level int, segment uint64) (failure error) {
	head := v.log.tree.head.Load()
	begin := segment * v.limits.logSegmentSize
	end := min(begin+v.limits.logSegmentSize, countRecords(head.size, level))
	checkRecord, err := readOccupancy(head.tables[level], segment)
	if err != nil {
		return err
	}
	_, firstErr := head.readRecord(head.tables[level], level, begin)
	recordsPerRange := max(countRecords(entriesPerRange, level), 1)
	for number := begin; number < end; number++ {
		if err := cmp.Or(checkRecord(number), firstErr); err != nil {
			failure = v.log.checkLogRead(number<<(fanOutBits*(level+1)), err)
			number |= recordsPerRange - 1
		}
	}
	return failure
}

// checkAttachmentSegment also compares the first attachment with its digest.
func (v *inventory) checkAttachmentSegment(segment uint64) error {
	indexes := v.log.attachmentList.listIndexes(segment*SegmentSize, (segment+1)*SegmentSize)
	checkRecord, err := readOccupancy(v.log.attachments, segment)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if err := checkRecord(index); err != nil {
			return v.log.checkLogRead(index, err)
		}
	}
	_, err = v.log.readEntryAttachment(indexes[0])
	return err
}
