package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Two tables stand in for the chunks that the archiver has deleted.
//
// log/tags/ extends the index's fingerprints from 48 to 80 bits, so that a false candidate causes no read from
// the archive. A record is for 256 entries: the mask of their kept chunks (2), the tag of each (4), and a
// digest (8) of those fields and of the entries' hash. So a record of another log cannot hide a true candidate.
//
// log/kept/ is a sparse copy of the chunks that have any entry other than a request or a cancellation.
var tagsFormat = durable.Format{Magic: "CSTDTAGS", Version: 1}

const (
	entriesPerTagRecord = fanOut * fanOut
	tagSize             = 4
	tagDigestSize       = 8
	tagDomain           = "custody/id-tag/v1"
)

// tagRecord is a verified record without its digest.
type tagRecord []byte

func (r tagRecord) isChunkKept(number uint64) bool {
	return binary.BigEndian.Uint16(r)>>(number%fanOut)&1 == 1
}

func (r tagRecord) getTag(index uint64) [tagSize]byte {
	return [tagSize]byte(r[2+index%entriesPerTagRecord*tagSize:])
}

// computeTag is the same for all spellings of id, and so for each index key that its entry can have.
// It needs no secret, because nobody can aim at the keyed fingerprint that must collide too.
func computeTag(id []byte) [tagSize]byte {
	var buffer [len(tagDomain) + protocol.MaxRequestIDSize]byte
	digest := sha256.Sum256(receipt.AppendCanonicalRequestID(append(buffer[:0], tagDomain...), id))
	return [tagSize]byte(digest[:])
}

func (l *logStore) openRetentionTables() {
	l.tags = durable.NewTable(filepath.Join(l.directory, "log", "tags"), tagsFormat, l.limits.logSegmentSize)
	l.kept = durable.NewTable(filepath.Join(l.directory, "log", "kept"), logFormat, l.limits.logSegmentSize)
}

// GetLeavingSize returns the number of entries whose chunks the archiver has deleted, or is about to.
// Whoever needs such a chunk later must hold it, even if it is still readable.
func (l *logStore) GetLeavingSize() uint64 {
	return l.catalog.current.Load().LeavingCount * l.limits.countSegmentEntries()
}

func (l *logStore) computeTagDigest(number uint64, record tagRecord) ([]byte, error) {
	hash, err := l.ReadSubtreeHash(number*entriesPerTagRecord, (number+1)*entriesPerTagRecord)
	digest := sha256.Sum256(slices.Concat(hash[:], record))
	return digest[:tagDigestSize], err
}

func (l *logStore) readTagRecord(number uint64) (tagRecord, error) {
	stored, err := l.tags.Read(number)
	if err != nil {
		return nil, err
	}
	record := stored[:max(len(stored)-tagDigestSize, 0)]
	expected, err := l.computeTagDigest(number, record)
	if err == nil && (len(record) != 2+entriesPerTagRecord*tagSize || !bytes.Equal(stored[len(record):], expected)) {
		return nil, durable.NewCorruptError("record %d of the tags is of another log", number)
	}
	return record, err
}

// checkSummaryRead schedules the repair of the tags or the kept chunk of the entry at index, unless the backfill has yet to write them.
func (l *logStore) checkSummaryRead(index uint64, err error) error {
	if errors.Is(err, ErrCorrupt) && l.isEntryUnfetched(index) {
		return ErrUnavailable
	}
	return l.checkLogRead(index, err)
}

// isSummaryOptional reports whether the chunk's file of the entry at index still exists. A restored backup lacks
// the tags and kept chunks of such a segment, and the archiver writes them before it deletes the file.
func (l *logStore) isSummaryOptional(index uint64) bool {
	_, err := os.Stat(l.tree.tables[0].GetSegmentPath(index / l.limits.countSegmentEntries()))
	return err == nil
}

// isExcludedByTag reports whether the entry at index is known not to have the index key. It
// reads no chunk, and reports false for an entry that is local or whose tag is unreadable.
func (l *logStore) isExcludedByTag(index uint64, key []byte) bool {
	if index >= l.GetLeavingSize() {
		return false
	}
	record, err := l.readTagRecord(index / entriesPerTagRecord)
	if err != nil && l.isSummaryOptional(index) {
		return false
	}
	return l.checkSummaryRead(index, err) == nil && record.getTag(index) != computeTag(key)
}

// readKeptChunk returns the canonical encoding of a chunk that is leaving. It fails with
// ErrCorrupt if log/kept/ should have the chunk.
func (l *logStore) readKeptChunk(head *treeHead, number uint64) ([]byte, error) {
	tags, err := l.readTagRecord(number / fanOut)
	if l.checkSummaryRead(number*fanOut, err) == nil && !tags.isChunkKept(number) {
		return nil, ErrUnavailable
	}
	record, err := head.readRecord(l.kept, 0, number)
	return record, l.checkSummaryRead(number*fanOut, err)
}

// writeTags writes the records of the entries of the ID list with number.
func (l *logStore) writeTags(number uint64, list *idList) error {
	first, records := number*uint64(len(list.keptMasks)), make([][]byte, len(list.keptMasks))
	for i, mask := range list.keptMasks {
		record := binary.BigEndian.AppendUint16(make([]byte, 0, 2+entriesPerTagRecord*tagSize+tagDigestSize), mask)
		for _, id := range list.ids[i*entriesPerTagRecord:][:entriesPerTagRecord] {
			tag := computeTag(id)
			record = append(record, tag[:]...)
		}
		digest, err := l.computeTagDigest(first+uint64(i), record)
		if err != nil {
			return err
		}
		records[i] = append(record, digest...)
	}
	return l.checkWrite(l.tags.Repair(first, records...))
}
