package storage

import (
	"errors"
	"fmt"
)

// The inclusion proof of a chunk needs one branch of each level, and each authenticates the record below it. A
// joiner lacks most of them. It lists all that it lacks in one request, so the round trips do not grow with the log.

const (
	// maxScatteredChunkCount bounds the chunks of one request, whose response then has at most about 800 kB.
	maxScatteredChunkCount  = 64
	maxScatteredRecordCount = maxScatteredChunkCount * levelCount
	// recordLevelBits is the width of the level in a RecordID.
	recordLevelBits = 4
)

// RecordID identifies a full record of the tree: its number, and then its level in the lowest 4 bits.
type RecordID uint64

func newRecordID(level int, number uint64) RecordID {
	return RecordID(number<<recordLevelBits | uint64(level))
}

func (id RecordID) getLevel() int { return int(id % (1 << recordLevelBits)) }

func (id RecordID) getNumber() uint64 { return uint64(id >> recordLevelBits) }

func (id RecordID) getParent() RecordID { return newRecordID(id.getLevel()+1, id.getNumber()/fanOut) }

// exportScatteredRecords returns the records of a prefix of ids from the local files and the held chunks.
func (l *logStore) exportScatteredRecords(ids []RecordID, byteLimit int) [][]byte {
	records, _ := collectRecords(uint64(min(len(ids), maxScatteredRecordCount)), byteLimit, func(offset uint64) ([]byte, error) {
		if ids[offset].getLevel() >= levelCount {
			return nil, ErrOutOfRange
		}
		return l.readLogRecord(ids[offset])
	})
	return records
}

func (r *logReader) readLogRecord(id RecordID) ([]byte, error) {
	records, err := r.ReadRange(RecordRange{Table: TableID(id.getLevel()), First: id.getNumber(), Count: 1}, 1)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// scatteredFetch fetches full chunks with the branches above them.
type scatteredFetch struct {
	// absent has the records that remain to be fetched, each after its parent.
	absent []RecordID
	// branches has each ancestor of the chunks. It is nil until that is verified.
	branches map[RecordID]*branch
}

// addChunk lists the records of the chunk with number that the store cannot read by itself.
func (f *scatteredFetch) addChunk(head *treeHead, number uint64) error {
	isAbsent := false
	for level := levelCount - 1; level >= 0; level-- {
		id := newRecordID(level, number>>(fanOutBits*level))
		if known, isListed := f.branches[id]; isListed {
			isAbsent = known == nil
			continue
		}
		var stored *branch
		var err error
		switch {
		case isAbsent:
		case level > 0:
			stored, err = head.readBranch(level, id.getNumber())
		default:
			_, err = head.readThrough(0, number)
		}
		if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if isAbsent = isAbsent || err != nil; isAbsent {
			f.absent = append(f.absent, id)
		}
		f.branches[id] = stored
	}
	return nil
}

// verifyRecords checks a prefix of the absent records from the root downwards.
func (f *scatteredFetch) verifyRecords(records [][]byte) error {
	for i, record := range records {
		id := f.absent[i]
		if !hasDigest(record, f.branches[id.getParent()].digests[id.getNumber()%fanOut][:]) {
			return fmt.Errorf("record %d of log level %d does not match its digest", id.getNumber(), id.getLevel())
		}
		if id.getLevel() > 0 {
			f.branches[id] = parseBranch(record)
		}
	}
	return nil
}

// fetchScatteredChunks fetches from the peers' disks what the store lacks of the full chunks with the given distinct numbers. It
// writes the branches to their tables, and holds the chunks until pinTimeMS. Nothing is synced.
func (r *logReader) fetchScatteredChunks(numbers []uint64, pinTimeMS uint64) error {
	head, err := r.log.extendTree(r.log.GetSize())
	if err != nil {
		return err
	}
	fetch := scatteredFetch{branches: make(map[RecordID]*branch)}
	for _, number := range numbers {
		if number < countRecords(head.size, 0) {
			err = errors.Join(err, fetch.addChunk(head, number))
		}
	}
	for len(fetch.absent) > 0 && err == nil {
		var records [][]byte
		requested := RecordRange{Table: TableScattered, Count: uint64(len(fetch.absent)), Records: fetch.absent}
		if records, err = r.fetchRange(requested, fetch.verifyRecords); err == nil {
			err = r.log.runWrite(func() error { return r.log.writeScatteredRecords(fetch.absent, records, pinTimeMS) })
		}
		fetch.absent = fetch.absent[len(records):]
	}
	return err
}

func (l *logStore) writeScatteredRecords(ids []RecordID, records [][]byte, pinTimeMS uint64) (err error) {
	for i := 0; i < len(records) && err == nil; i++ {
		if level, number := ids[i].getLevel(), ids[i].getNumber(); level == 0 {
			err = l.heldChunks.addChunk(number, records[i], pinTimeMS)
		} else {
			err = l.tree.tables[level].Repair(number, compressRecords(records[i:i+1])...)
		}
	}
	return err
}
