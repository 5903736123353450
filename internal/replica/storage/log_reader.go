package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/platform/durable"
)

// maxFetchedRecordCount bounds the records of the log in one fetch, whose digests are read before it.
const maxFetchedRecordCount = 4096

// logReader is the part of Reader that needs only the log. Each read reports corruption to the repairer.
type logReader struct {
	log *logStore
	// fetchCtx ends the remote reads.
	fetchCtx context.Context
	reach    Reach
}

func (l *logStore) newLogReader(ctx context.Context, reach Reach) *logReader {
	return &logReader{l, ctx, reach}
}

// isRecordExpected reports whether the absence of a full record from its table is corruption.
func (l *logStore) isRecordExpected(level int, number uint64) bool {
	return l.isRecordRetained(level, number) && !l.isRecordUnfetched(level, number)
}

// isRecordRetained reports false for a chunk whose file the archiver has deleted, or is about to.
func (l *logStore) isRecordRetained(level int, number uint64) bool {
	return level > 0 || number >= countRecords(l.GetLeavingSize(), 0)
}

// canFetch reports whether the reach has a remote source.
func (r *logReader) canFetch() bool { return len(r.log.listRemoteSources(r.reach)) > 0 }

func (r *logReader) fetchRange(requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	return r.log.fetchRecords(r.fetchCtx, r.reach, requested, verify)
}

// loadHead returns a head that covers the first size entries, or all, and that reads through r.
func (r *logReader) loadHead(size uint64) (*treeHead, error) {
	head, err := r.log.extendTree(size)
	if r.reach != ReachLocal {
		copied := *head
		copied.reader, head = r, &copied
	}
	return head, err
}

func (r *logReader) readLeaf(index uint64) (*leaf, error) {
	head, err := r.loadHead(index + 1)
	if err != nil {
		return nil, err
	}
	found, err := head.readLeaf(index)
	return found, r.log.checkLogRead(index, err)
}

// ReadEntry returns the entry at index.
func (r *logReader) ReadEntry(index uint64) ([]byte, error) {
	found, err := r.readLeaf(index)
	if err != nil {
		return nil, err
	}
	return found.data, nil
}

// ReadSaltedEntries returns the entries at indexes with their salts. It needs no message.
func (r *logReader) ReadSaltedEntries(indexes []uint64) ([]SaltedEntry, error) {
	entries := make([]SaltedEntry, len(indexes))
	for i, index := range indexes {
		found, err := r.readLeaf(index)
		if err != nil {
			return nil, err
		}
		entries[i] = found.getSaltedEntry()
	}
	return entries, nil
}

// ReadSubtreeHash returns the RFC 6962 hash of the entries [begin, end), which
// must be a node of the tree of some size up to GetSize.
func (r *logReader) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	head, err := r.loadHead(end)
	if err != nil {
		return [32]byte{}, err
	}
	hash, err := head.readSubtreeHash(begin, end)
	return hash, r.log.checkLogRead(end-1, err)
}

// ReadRange returns a prefix of the requested records of the log, in their canonical encoding. It ends
// with the record that reaches byteLimit, or where the source of the first one ends.
func (r *logReader) ReadRange(requested RecordRange, byteLimit int) ([][]byte, error) {
	first, level := requested.First, int(requested.Table)
	if requested.Table == TableAttachments {
		return collectRecords(requested.Count, byteLimit, func(offset uint64) ([]byte, error) { return r.readEntryAttachment(first + offset) })
	}
	head, _ := r.loadHead(r.log.GetSize()) // A stopped store has what it has hashed.
	if level >= levelCount || first >= countRecords(head.size, level) {
		return nil, fmt.Errorf("%w: record %d of %s", ErrOutOfRange, first, requested.Table)
	}
	count := min(requested.Count, countRecords(head.size, level)-first)
	cursor := head.tables[level].NewCursor()
	defer cursor.Close()
	records, err := collectRecords(count, byteLimit, func(offset uint64) ([]byte, error) {
		record, err := head.readRecord(cursor, level, first+offset)
		if errors.Is(err, ErrCorrupt) && !r.log.isRecordRetained(level, first+offset) {
			if kept, keptErr := r.log.readKeptChunk(head, first+offset); keptErr == nil {
				return kept, nil
			}
		}
		if offset > 0 && r.log.isRecordExpected(level, first+offset) {
			_ = r.log.checkRecordRead(level, first+offset, err)
		}
		return record, err
	})
	if errors.Is(err, ErrCorrupt) {
		records, err = r.readAbsentRecords(head, level, first, count, err)
	}
	return limitRecords(records, byteLimit), r.log.checkRecordRead(level, first, err)
}

// readThrough returns the verified canonical encoding of a full record, from its table or else from a source.
func (h *treeHead) readThrough(level int, number uint64) ([]byte, error) {
	record, err := h.readRecord(h.tables[level], level, number)
	if !errors.Is(err, ErrCorrupt) || h.reader == nil {
		return record, err
	}
	// A tile or a check reads consecutive chunks, and one request for all of them costs as much as one for each.
	prefetched, count := h.reader.log.prefetched, uint64(1)
	if level == 0 && reachRules[h.reader.reach].prefetches {
		if found := prefetched.get(number); found != nil {
			return *found, nil
		}
		count = min(fanOut-number%fanOut, countRecords(h.size, 0)-number)
	}
	records, err := h.reader.readAbsentRecords(h, level, number, count, err)
	if err != nil {
		return nil, err
	}
	for offset, record := range records[1:] {
		if len(record) <= maxCachedChunkSize {
			prefetched.put(number+1+uint64(offset), &record)
		}
	}
	return records[0], nil
}

// readAbsentRecords fetches up to count records, the first of which has failed in its table with cause.
// It writes the branches to their tables, because all branches stay local.
func (r *logReader) readAbsentRecords(head *treeHead, level int, first, count uint64, cause error) ([][]byte, error) {
	isCorrupt := r.log.isRecordExpected(level, first)
	if !r.log.isRecordRetained(level, first) {
		var record []byte
		if record, cause = r.log.readKeptChunk(head, first); cause == nil {
			return [][]byte{record}, nil
		}
		isCorrupt = errors.Is(cause, ErrCorrupt)
	}
	records, err := r.fetchLevel(head, level, first, count)
	switch {
	case isCorrupt && err != nil:
		return nil, cause
	case isCorrupt:
		_ = r.log.checkRecordRead(level, first, cause)
	case err == nil && level > 0 && r.reach != ReachLocal:
		// Close waits for the background work, so that must not wait for Close in runWrite.
		if err = r.log.checkWritable(); err == nil {
			err = r.log.checkWrite(head.tables[level].Repair(first, compressRecords(records)...))
		}
	}
	return records, err
}

// fetchLevel fetches a non-empty prefix of count records.
func (r *logReader) fetchLevel(head *treeHead, level int, first, count uint64) ([][]byte, error) {
	requested, verify, err := head.prepareFetch(level, first, count)
	if err != nil {
		return nil, err
	}
	return r.fetchRange(requested, verify)
}

// prepareFetch returns a non-empty prefix of count records, and the function that verifies them. It reads
// their digests at once, so that no fetch holds a permit while it waits for that of a parent.
func (h *treeHead) prepareFetch(level int, first, count uint64) (requested RecordRange, verify func(records [][]byte) error, err error) {
	digests, err := collectRecords(count, maxFetchedRecordCount*sha256.Size, func(offset uint64) ([]byte, error) {
		parent, err := h.readBranch(level+1, (first+offset)/fanOut)
		if err != nil {
			return nil, err
		}
		return parent.digests[(first+offset)%fanOut][:], nil
	})
	return RecordRange{Table: TableID(level), First: first, Count: uint64(len(digests))}, func(records [][]byte) error {
		for i, record := range records {
			if !hasDigest(record, digests[i]) {
				return fmt.Errorf("record %d of log level %d does not match its digest", first+uint64(i), level)
			}
		}
		return nil
	}, err
}

func hasDigest(data, expected []byte) bool {
	actual := sha256.Sum256(data)
	return bytes.Equal(actual[:], expected)
}

// compressRecords returns the stored form of canonical records.
func compressRecords(records [][]byte) [][]byte {
	var compressor recordCompressor
	compressed := make([][]byte, len(records))
	for i, record := range records {
		compressed[i] = compressor.appendCompressed(nil, record)
	}
	return compressed
}

// readEntryAttachment fails if the entry at index has no separate attachment.
func (r *logReader) readEntryAttachment(index uint64) ([]byte, error) {
	found, err := r.readLeaf(index)
	if err != nil {
		return nil, err
	}
	if !found.hasSeparateAttachment() {
		return nil, fmt.Errorf("entry %d has no separate attachment", index)
	}
	return r.readAttachment(index, found.secret)
}

// readAttachment returns the attachment with digest of the entry at index.
func (r *logReader) readAttachment(index uint64, digest []byte) ([]byte, error) {
	attachment, cause := r.log.readStoredAttachment(index, digest)
	if !errors.Is(cause, ErrCorrupt) {
		return attachment, cause
	}
	attachment, err := r.fetchAttachment(index, digest)
	if !r.log.isEntryUnfetched(index) {
		_ = r.log.checkLogRead(index, cause)
		if err != nil {
			return nil, cause
		}
	}
	return attachment, err
}

func (r *logReader) fetchAttachment(index uint64, digest []byte) ([]byte, error) {
	records, err := r.fetchRange(RecordRange{Table: TableAttachments, First: index, Count: 1}, func(records [][]byte) error {
		return verifyAttachment(index, records[0], digest)
	})
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

func (l *logStore) readStoredAttachment(index uint64, digest []byte) ([]byte, error) {
	attachment, err := l.attachments.Read(index)
	if err != nil {
		return nil, err
	}
	return attachment, verifyAttachment(index, attachment, digest)
}

func verifyAttachment(index uint64, attachment, digest []byte) error {
	if !hasDigest(attachment, digest) {
		return durable.NewCorruptError("attachment of entry %d does not match its digest", index)
	}
	return nil
}

// checkRecordRead is checkLogRead for the first entry below a record.
func (l *logStore) checkRecordRead(level int, number uint64, err error) error {
	return l.checkLogRead(number<<(fanOutBits*(level+1)), err)
}
