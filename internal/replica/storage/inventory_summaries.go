package storage

import "errors"

// The inventory numbers the two tables that stand in for the deleted chunks after those that the archive has.
const (
	tableTags       = tableIDLists + 1
	tableKeptChunks = tableIDLists + 2
)

// reportSummaryLoss schedules the repair of the range with the entry at index, unless the file of its chunk still exists.
func (v *inventory) reportSummaryLoss(index uint64, err error) error {
	if errors.Is(err, ErrCorrupt) && v.log.isSummaryOptional(index) {
		return nil
	}
	return v.log.checkLogRead(index, err)
}

// checkTagSegment schedules the repair of each range with an absent record of tags.
func (v *inventory) checkTagSegment(segment uint64) (failure error) {
	checkRecord, err := readOccupancy(v.log.tags, segment)
	if err != nil {
		return err
	}
	size := v.limits.logSegmentSize
	for number := segment * size; number < min((segment+1)*size, v.countTableRecords(tableTags)); number++ {
		if err := checkRecord(number); err != nil {
			failure = errors.Join(failure, v.reportSummaryLoss(number*entriesPerTagRecord, err))
			number |= min(entriesPerRange, v.limits.countSegmentEntries())/entriesPerTagRecord - 1
		}
	}
	return failure
}

// checkKeptSegment schedules the repair of each range that lacks a chunk which its tags mark as kept.
func (v *inventory) checkKeptSegment(segment uint64) (failure error) {
	checkRecord, err := readOccupancy(v.log.kept, segment)
	if err != nil {
		return err
	}
	cursor, size := v.log.tags.NewCursor(), v.limits.logSegmentSize
	defer cursor.Close()
	for first := segment * size; first < (segment+1)*size; first += fanOut {
		tags, err := cursor.Read(first / fanOut)
		for number := first; number < first+fanOut && err == nil && len(tags) > tagDigestSize; number++ {
			if tagRecord(tags).isChunkKept(number) {
				err = checkRecord(number)
			}
		}
		if err != nil {
			failure = errors.Join(failure, v.reportSummaryLoss(first*fanOut, err))
			first |= min(entriesPerRange/fanOut, size) - fanOut
		}
	}
	return failure
}
