package storage

import (
	"context"
	"errors"

	"github.com/purlane/custody/receipt"
)

// logScan verifies a range of the log from the root downwards. Scrubbing, repair,
// snapshot sync and building the index are all such scans.
type logScan struct {
	ctx  context.Context
	log  *logStore
	head *treeHead
	// reach supplies the records that fail. If it has no remote source, the first one ends the scan.
	reach Reach
	// throttle, unless nil, is called with the size of each stored record.
	throttle throttleFunc
	// visitID, unless nil, is called in order with the request ID, or nil, of each entry of the range and of some beside it.
	visitID    func(index uint64, id []byte)
	hasFetched bool
}

func (s *logScan) newReader() *logReader { return s.log.newLogReader(s.ctx, s.reach) }

// scanEntries verifies the entries [begin, end) with all that belongs to them.
// What it has fetched is durable when it returns nil.
func (s *logScan) scanEntries(begin, end uint64) error {
	// A store that has fallen back to an old snapshot can be smaller than its catalog states.
	leavingSize := min(s.log.GetLeavingSize(), s.log.GetSize()/entriesPerIDList*entriesPerIDList)
	retainedBegin := min(max(begin, leavingSize), end)
	if begin < retainedBegin {
		if err := s.scanLeavingEntries(begin, retainedBegin); err != nil {
			return err
		}
	}
	if retainedBegin < end {
		if err := s.scanRetainedEntries(retainedBegin, end); err != nil {
			return err
		}
	}
	if s.hasFetched {
		return s.log.checkWrite(s.log.syncLog())
	}
	return nil
}

func (s *logScan) scanRetainedEntries(begin, end uint64) error {
	if err := s.scanLevels(0, begin, end); err != nil {
		return err
	}
	if edgeNumber := countRecords(s.head.size, 0); end > edgeNumber*fanOut {
		return s.scanLeaves(edgeNumber, s.head.edgeChunk.leaves[:countEdgeChildren(s.head.size, 0)])
	}
	return nil
}

// scanLevels verifies the full records above the entries [begin, end), down to lowestLevel.
func (s *logScan) scanLevels(lowestLevel int, begin, end uint64) (err error) {
	if s.head, err = s.log.extendTree(end); err != nil {
		return err
	}
	for level := levelCount - 1; level >= lowestLevel; level-- {
		if err := s.scanLevel(level, countRecords(begin, level), min(countRecords(end-1, level)+1, countRecords(s.head.size, level))); err != nil {
			return err
		}
	}
	return nil
}

func (s *logScan) scanLevel(level int, number, end uint64) error {
	cursor := s.head.tables[level].NewCursor()
	defer cursor.Close()
	for number < end && s.ctx.Err() == nil {
		record, err := s.head.readRecord(cursor, level, number)
		next := number + 1
		if errors.Is(err, ErrCorrupt) && s.newReader().canFetch() {
			// One probe for each parent finds the end of a long gap.
			for next = min(number/fanOut*fanOut+fanOut, end); next < end; next = min(next+fanOut, end) {
				if _, err := cursor.Read(next); err == nil {
					break
				}
			}
			err = s.fetchRecords(level, number, next)
		} else if err == nil {
			err = s.scanRecord(level, number, record)
		}
		if err != nil {
			return err
		}
		number = next
	}
	return s.ctx.Err()
}

func (s *logScan) fetchRecords(level int, number, end uint64) error {
	for number < end {
		records, err := s.newReader().fetchLevel(s.head, level, number, end-number)
		if err != nil {
			return err
		}
		s.hasFetched = true
		if err := s.log.checkWrite(s.head.tables[level].Repair(number, compressRecords(records)...)); err != nil {
			return err
		}
		for _, record := range records {
			if err := s.scanRecord(level, number, record); err != nil {
				return err
			}
			number++
		}
	}
	return nil
}

func (s *logScan) scanRecord(level int, number uint64, record []byte) error {
	if s.throttle != nil {
		if err := s.throttle(len(record)); err != nil {
			return err
		}
	}
	if level > 0 {
		return nil
	}
	var leaves [fanOut]leaf
	if err := parseLeaves(leaves[:], record, &s.head.dictionary); err != nil {
		return err
	}
	return s.scanLeaves(number, leaves[:])
}

func (s *logScan) scanLeaves(chunkNumber uint64, leaves []leaf) error {
	if err := s.scanAttachments(chunkNumber, leaves); err != nil || s.visitID == nil {
		return err
	}
	for position := range leaves {
		s.visitID(chunkNumber*fanOut+uint64(position), receipt.ParseRequestID(leaves[position].data))
	}
	return nil
}

func (s *logScan) scanAttachments(chunkNumber uint64, leaves []leaf) error {
	for position := range leaves {
		if value, index := &leaves[position], chunkNumber*fanOut+uint64(position); value.hasSeparateAttachment() {
			if err := s.scanAttachment(index, value.secret); err != nil {
				return err
			}
			s.log.attachmentList.addIndex(index)
		}
	}
	return nil
}

func (s *logScan) scanAttachment(index uint64, digest []byte) error {
	if _, err := s.log.readStoredAttachment(index, digest); !errors.Is(err, ErrCorrupt) || !s.newReader().canFetch() {
		return err
	}
	attachment, err := s.newReader().fetchAttachment(index, digest)
	if err != nil {
		return err
	}
	s.hasFetched = true
	return s.log.checkWrite(s.log.attachments.Repair(index, attachment))
}

func (l *logStore) countRanges() uint64 { return (l.GetSize() + entriesPerRange - 1) / entriesPerRange }

func (l *logStore) verifyRange(number uint64, throttle throttleFunc) error {
	if l.hasUnfetchedEntries(number*entriesPerRange, (number+1)*entriesPerRange) {
		return nil // The backfill verifies them.
	}
	scan := logScan{ctx: l.ctx, log: l, throttle: throttle}
	return scan.scanEntries(number*entriesPerRange, (number+1)*entriesPerRange)
}

func (l *logStore) repairRange(number uint64) error {
	scan := logScan{ctx: l.ctx, log: l, reach: ReachBackground}
	begin, end := number*entriesPerRange, (number+1)*entriesPerRange
	if err := scan.scanEntries(begin, end); err != nil {
		return err
	}
	if err := l.syncEntries(begin, end); err != nil {
		return err
	}
	return l.verifyRange(number, skipThrottling)
}
