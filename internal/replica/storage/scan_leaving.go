package storage

import "errors"

// idListsPerRead is about one ranged read of the archive.
const idListsPerRead = 16

// scanLeavingEntries is scanEntries for entries whose chunks the store need not hold. It
// verifies their branches, their tags and the kept chunks, and takes their IDs from the ID lists.
func (s *logScan) scanLeavingEntries(begin, end uint64) error {
	if err := s.scanLevels(1, begin, end); err != nil {
		return err
	}
	reader := s.newReader()
	for number, listEnd := begin/entriesPerIDList, (end-1)/entriesPerIDList+1; number < listEnd; {
		if s.visitID == nil {
			if err := s.verifySummary(number); err == nil || errors.Is(err, ErrCorrupt) && !reader.canFetch() && s.log.isSummaryOptional(number*entriesPerIDList) {
				number++
				continue
			} else if !errors.Is(err, ErrCorrupt) || !reader.canFetch() {
				return err
			}
		}
		lists, err := reader.readIDLists(number, min(listEnd-number, idListsPerRead))
		if err != nil {
			return err
		}
		for _, list := range lists {
			if err := s.restoreSummary(number, list); err != nil {
				return err
			}
			number++
		}
	}
	return s.ctx.Err()
}

// verifySummary verifies the tags and the kept chunks of the entries of one ID list.
func (s *logScan) verifySummary(listNumber uint64) error {
	for first := listNumber * chunksPerIDList; first < (listNumber+1)*chunksPerIDList; first += fanOut {
		tags, err := s.log.readTagRecord(first / fanOut)
		if err == nil && s.throttle != nil {
			err = s.throttle(len(tags))
		}
		for number := first; number < first+fanOut && err == nil; number++ {
			if tags.isChunkKept(number) {
				err = s.scanKeptChunk(number)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreSummary writes the kept chunks and the tags of one list, and visits its IDs.
func (s *logScan) restoreSummary(listNumber uint64, list *idList) error {
	for position := range uint64(chunksPerIDList) {
		if list.keptMasks[position/fanOut]>>(position%fanOut)&1 == 0 {
			continue
		}
		if err := s.scanKeptChunk(listNumber*chunksPerIDList + position); err != nil {
			return err
		}
	}
	s.hasFetched = true
	if err := s.log.writeTags(listNumber, list); err != nil || s.visitID == nil {
		return err
	}
	for position, id := range list.ids {
		s.visitID(listNumber*entriesPerIDList+uint64(position), id)
	}
	return nil
}

// scanKeptChunk verifies a kept chunk and its attachments.
func (s *logScan) scanKeptChunk(number uint64) error {
	record, err := s.head.readRecord(s.log.kept, 0, number)
	if errors.Is(err, ErrCorrupt) && s.newReader().canFetch() {
		record, err = s.restoreKeptChunk(number)
	}
	if err != nil {
		return err
	}
	var leaves [fanOut]leaf
	if err := parseLeaves(leaves[:], record, &s.head.dictionary); err != nil {
		return err
	}
	return s.scanAttachments(number, leaves[:])
}

// restoreKeptChunk prefers the local file, which the archiver has not deleted when it first copies the chunk.
func (s *logScan) restoreKeptChunk(number uint64) ([]byte, error) {
	record, err := s.head.readRecord(s.head.tables[0], 0, number)
	records := [][]byte{record}
	if err != nil {
		if records, err = s.newReader().fetchLevel(s.head, 0, number, 1); err != nil {
			return nil, err
		}
	}
	s.hasFetched = true
	return records[0], s.log.checkWrite(s.log.kept.Repair(number, compressRecords(records)...))
}
