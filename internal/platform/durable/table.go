package durable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	segmentExtension = ".segment"
	// maxConcurrentReads bounds the descriptors that Table.Read has open.
	maxConcurrentReads = 32
)

// Table is a sparse array of checksummed records, stored in a directory of
// numbered segment files. A segment is a header, one slot with the offset (8)
// and size (4) of each record, and the records in the order of their writing.
// A record can be written in any order, and again if it is corrupt. All methods
// are safe for concurrent use.
type Table struct {
	directory string
	format    Format
	// segmentSize is the number of records in one file. The file does not state it, so it is part of the format.
	segmentSize uint64
	readPermits chan struct{}
	// identification is nil until IdentifySegments.
	identification atomic.Pointer[identification]

	// syncMutex is acquired before mutex, and unlike it is held during an fsync.
	syncMutex sync.Mutex
	mutex     sync.Mutex // guards the fields below
	// writers holds the segments that were written since the Sync before the last.
	writers       map[uint64]*segmentWriter
	hasNewSegment bool
	// err is the first failure of a write or fsync. All later ones return it,
	// because a repeated fsync can succeed with the data lost.
	err error
}

// writeBuffers holds the scratch space of writeRecords.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

type segmentWriter struct {
	file    *os.File
	isDirty bool
}

// NewTable returns the table in directory, which the first write creates.
func NewTable(directory string, format Format, segmentSize uint64) *Table {
	return &Table{directory: directory, format: format, segmentSize: segmentSize, readPermits: make(chan struct{}, maxConcurrentReads), writers: map[uint64]*segmentWriter{}}
}

// GetSegmentSize returns the number of records in one segment.
func (t *Table) GetSegmentSize() uint64 { return t.segmentSize }

// GetSegmentPath returns the file of the records from segment * GetSegmentSize() onwards.
func (t *Table) GetSegmentPath(segment uint64) string {
	return filepath.Join(t.directory, fmt.Sprintf("%08d%s", segment, segmentExtension))
}

// Put stores records under consecutive numbers from first. They are readable at
// once and durable after Sync. A crash before that leaves each of them intact
// or ErrCorrupt.
func (t *Table) Put(first uint64, records ...[]byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(records) > 0 && t.err == nil {
		count := min(uint64(len(records)), t.segmentSize-first%t.segmentSize)
		t.err = t.writeRecords(first, records[:count])
		first, records = first+count, records[count:]
	}
	return t.err
}

// writeRecords writes records of one segment. It skips the leading ones that are
// stored already, so that a replay does not grow the file.
func (t *Table) writeRecords(first uint64, records [][]byte) error {
	writer, err := t.openWriter(first / t.segmentSize)
	if err != nil {
		return err
	}
	writer.isDirty = true
	for ; len(records) > 0; first, records = first+1, records[1:] {
		if stored, err := t.readRecord(writer.file, first); err != nil || !bytes.Equal(stored, records[0]) {
			break
		}
	}
	info, err := writer.file.Stat()
	if err != nil {
		return err
	}
	byteCount := 0
	for _, record := range records {
		byteCount += len(record) + ChecksumSize
	}
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], byteCount)
	layout := t.getLayout(first / t.segmentSize)
	end, data, slots := max(info.Size(), layout.getDataOffset()), *buffer, make([]byte, 0, len(records)*slotSize)
	for i, record := range records {
		start := len(data)
		data = AppendChecksum(append(data, record...), start, layout.checksumSeed+int64(first)+int64(i))
		slots = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(slots, uint64(end)+uint64(start)), uint32(len(data)-start))
	}
	if _, err := writer.file.WriteAt(data, end); err != nil {
		return err
	}
	_, err = writer.file.WriteAt(slots, layout.getSlotOffset(first))
	return err
}

// openWriter creates a missing segment, replaces a corrupt header, and empties a mismatched segment.
func (t *Table) openWriter(segment uint64) (*segmentWriter, error) {
	if writer := t.writers[segment]; writer != nil {
		return writer, nil
	}
	file, err := t.openSegment(segment, os.O_RDWR)
	if errors.Is(err, ErrCorrupt) {
		t.hasNewSegment = true
		if err := CreateDirectory(t.directory); err != nil {
			return nil, err
		}
		// A new inode keeps a power loss from combining the own header with the mismatched slots.
		if errors.Is(err, errSegmentMismatch) {
			if err := os.Remove(t.GetSegmentPath(segment)); err != nil {
				return nil, err
			}
		}
		if file, err = os.OpenFile(t.GetSegmentPath(segment), os.O_RDWR|os.O_CREATE, FileMode); err != nil {
			return nil, err
		}
		if _, err := file.Write(t.encodeHeader(segment)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	} else if err != nil {
		return nil, err
	}
	t.writers[segment] = &segmentWriter{file: file}
	return t.writers[segment], nil
}

// Repair is Put for records that failed a read. The cause may be a segment
// whose file or header was lost while it was open for writing.
func (t *Table) Repair(first uint64, records ...[]byte) error {
	if err := t.RestoreSegment(first); err != nil {
		return err
	}
	return t.Put(first, records...)
}

// RestoreSegment does the repairs of the segment of record number that need no other
// copy: it relinks the file if that is open for writing, and writes a corrupt header
// again. They are durable after Sync.
func (t *Table) RestoreSegment(number uint64) error {
	t.syncMutex.Lock()
	defer t.syncMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	segment := number / t.segmentSize
	t.relinkWriter(segment)
	file, err := t.openReader(segment)
	if err == nil {
		_ = file.Close() // It was not written.
	} else if t.err == nil && errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		t.err = t.rewriteHeader(segment)
	}
	return t.err
}

func (t *Table) rewriteHeader(segment uint64) error {
	writer, err := t.openWriter(segment)
	if err != nil {
		return err
	}
	writer.isDirty = true
	_, err = writer.file.WriteAt(t.encodeHeader(segment), 0)
	return err
}

// relinkWriter copies the records of an open segment to its path if that has been deleted or
// replaced. Otherwise the next process would lack them, whatever was synced. The caller holds both mutexes.
func (t *Table) relinkWriter(segment uint64) {
	if writer := t.writers[segment]; writer != nil && t.err == nil {
		if t.err = CheckLinked(writer.file); errors.Is(t.err, ErrCorrupt) {
			t.err = t.copyUnlinkedRecords(segment)
		}
	}
}

func (t *Table) copyUnlinkedRecords(segment uint64) error {
	unlinked := t.writers[segment].file
	defer unlinked.Close()
	delete(t.writers, segment)
	// The new directory entry is not known to be durable.
	t.hasNewSegment = true
	for number := segment * t.segmentSize; number < (segment+1)*t.segmentSize; number++ {
		record, err := t.readRecord(unlinked, number)
		if err == nil {
			err = t.writeRecords(number, [][]byte{record})
		} else if errors.Is(err, ErrCorrupt) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Sync makes durable every Put that returned before it, with one fdatasync for
// each written segment. It does not delay Put.
func (t *Table) Sync() error {
	t.mutex.Lock()
	wasDirty := t.isDirty()
	t.mutex.Unlock()
	t.syncMutex.Lock()
	defer t.syncMutex.Unlock()
	var dirtyFiles []*os.File
	t.mutex.Lock()
	if !wasDirty && t.isDirty() {
		// An earlier Sync has covered the caller's records, so it need not wait for later ones.
		defer t.mutex.Unlock()
		return t.err
	}
	for _, segment := range slices.Collect(maps.Keys(t.writers)) {
		if t.writers[segment].isDirty {
			t.relinkWriter(segment)
		}
	}
	err, hasNewSegment := t.err, t.hasNewSegment
	t.hasNewSegment = false
	for segment, writer := range t.writers {
		if writer.isDirty {
			dirtyFiles, writer.isDirty = append(dirtyFiles, writer.file), false
		} else if len(t.writers) > 1 {
			err = errors.Join(err, writer.file.Close())
			delete(t.writers, segment)
		}
	}
	t.mutex.Unlock()
	for _, file := range dirtyFiles {
		err = errors.Join(err, SyncData(file))
	}
	if hasNewSegment {
		err = errors.Join(err, SyncDirectory(t.directory))
	}
	if err != nil {
		t.mutex.Lock()
		t.err = err
		t.mutex.Unlock()
	}
	return err
}

// isDirty reports whether no Sync has started since the last write. The caller holds mutex.
func (t *Table) isDirty() bool {
	for _, writer := range t.writers {
		if writer.isDirty {
			return true
		}
	}
	return t.hasNewSegment
}

// SyncExisting makes the records from first onwards, which an earlier process
// wrote and may not have synced, durable, and later reads come from the device.
func (t *Table) SyncExisting(first uint64) error {
	for segment := first / t.segmentSize; ; segment++ {
		file, err := os.Open(t.GetSegmentPath(segment))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(syncExistingFile(file), file.Close()); err != nil {
			return err
		}
	}
}

// SyncRange makes durable whatever any process has written of the records [begin, end).
func (t *Table) SyncRange(begin, end uint64) error {
	hasSegment := false
	for segment := begin / t.segmentSize; segment*t.segmentSize < end; segment++ {
		file, err := os.Open(t.GetSegmentPath(segment))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(SyncData(file), file.Close()); err != nil {
			return err
		}
		hasSegment = true
	}
	if !hasSegment {
		return nil
	}
	return SyncDirectory(t.directory)
}

// ListSegments returns the numbers of the segment files in ascending order.
func (t *Table) ListSegments() (segments []uint64, err error) {
	files, err := os.ReadDir(t.directory)
	for _, file := range files {
		segment, parseErr := strconv.ParseUint(strings.TrimSuffix(file.Name(), segmentExtension), 10, 64)
		if parseErr == nil && file.Name() == filepath.Base(t.GetSegmentPath(segment)) {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

// RemoveSegment durably deletes a segment with its unsynced records, unless it is missing.
func (t *Table) RemoveSegment(segment uint64) error {
	t.syncMutex.Lock()
	t.mutex.Lock()
	writer := t.writers[segment]
	delete(t.writers, segment)
	t.mutex.Unlock()
	t.syncMutex.Unlock()
	if writer != nil {
		_ = writer.file.Close() // Its records are discarded.
	}
	// Unlinking a large file takes long, so no mutex is held.
	if err := os.Remove(t.GetSegmentPath(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(t.directory)
}

// Close releases all descriptors without syncing. Every write fails afterwards.
func (t *Table) Close() (err error) {
	t.syncMutex.Lock()
	defer t.syncMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, writer := range t.writers {
		err = errors.Join(err, writer.file.Close())
	}
	t.writers, t.err = nil, fmt.Errorf("write to %s: %w", t.directory, os.ErrClosed)
	return err
}
