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
			// Without a remote source the list is of the local chunks, whose summary is optional.
			if reader.canFetch() {
				if err := s.restoreSummary(number, list); err != nil {
					return err
				}
			}
			for position := 0; position < len(list.ids) && s.visitID != nil; position++ {
				s.visitID(number*entriesPerIDList+uint64(position), list.ids[position])
			}
			number++
		}
	}
	return s.ctx.Err()
}

// verifySummary verifies the tags and the kept chunks of the entries of one ID list.
func (s *logScan) verifySummary(listNumber uint64) error {
	var keptNumbers []uint64
	for first := listNumber * chunksPerIDList; first < (listNumber+1)*chunksPerIDList; first += fanOut {
		tags, err := s.log.readTagRecord(first / fanOut)
		if err == nil && s.throttle != nil {
			err = s.throttle(len(tags))
		}
		if err != nil {
			return err
		}
		for number := first; number < first+fanOut; number++ {
			if tags.isChunkKept(number) {
				keptNumbers = append(keptNumbers, number)
			}
		}
	}
	return s.scanKeptChunks(keptNumbers)
}

// restoreSummary writes the kept chunks and the tags of one list.
func (s *logScan) restoreSummary(listNumber uint64, list *idList) error {
	var keptNumbers []uint64
	for position := range uint64(chunksPerIDList) {
		if list.keptMasks[position/fanOut]>>(position%fanOut)&1 == 1 {
			keptNumbers = append(keptNumbers, listNumber*chunksPerIDList+position)
		}
	}
	if err := s.scanKeptChunks(keptNumbers); err != nil {
		return err
	}
	s.hasFetched = true
	return s.log.writeTags(listNumber, list)
}

// scanKeptChunks verifies the kept chunks of one ID list, whose numbers ascend, and their attachments.
func (s *logScan) scanKeptChunks(numbers []uint64) error {
	source := keptChunkSource{scan: s}
	for _, number := range numbers {
		record, err := s.head.readRecord(s.log.kept, 0, number)
		if errors.Is(err, ErrCorrupt) && s.newReader().canFetch() {
			if record, err = source.readChunk(number, numbers[len(numbers)-1]); err == nil {
				s.hasFetched = true
				err = s.log.checkWrite(s.log.kept.Repair(number, compressRecords([][]byte{record})...))
			}
		}
		if err != nil {
			return err
		}
		var leaves [fanOut]leaf
		if err := parseLeaves(leaves[:], record, &s.head.dictionary); err != nil {
			return err
		}
		if err := s.scanAttachments(number, leaves[:]); err != nil {
			return err
		}
	}
	return nil
}

// keptChunkSource supplies chunks in ascending order. fetched has those from the number first on.
type keptChunkSource struct {
	scan    *logScan
	first   uint64
	fetched [][]byte
}

// readChunk prefers the local file, which the archiver has not deleted when it first copies the chunk. Otherwise it
// requests all chunks up to last, because the ones in between cost less than two requests to a bucket for each kept one.
func (k *keptChunkSource) readChunk(number, last uint64) (record []byte, err error) {
	head := k.scan.head
	if number-k.first >= uint64(len(k.fetched)) {
		if record, err = head.readRecord(head.tables[0], 0, number); err == nil {
			return record, nil
		}
		if k.fetched, err = k.scan.newReader().fetchLevel(head, 0, number, last+1-number); err != nil {
			return nil, err
		}
		k.first = number
	}
	return k.fetched[number-k.first], nil
}
