package durable

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"syscall"
)

// Read returns one record. A record that was never written is ErrCorrupt. Read
// keeps no file open, so another process may remove or restore segments.
func (t *Table) Read(number uint64) ([]byte, error) {
	return t.readFromSegment(number, t.readRecord)
}

// ReadUnverified returns the bytes [begin, end) of a record without verifying its checksum. The caller must authenticate them.
func (t *Table) ReadUnverified(number uint64, begin, end int) ([]byte, error) {
	return t.readFromSegment(number, func(file *os.File, number uint64) ([]byte, error) {
		offset, size, err := t.readSlot(file, number)
		if err != nil {
			return nil, err
		}
		if end > size-ChecksumSize {
			return nil, NewCorruptError("record %d of %s has %d bytes, expected at least %d", number, file.Name(), size-ChecksumSize, end)
		}
		data := make([]byte, end-begin)
		return data, ReadAt(file, data, offset+int64(begin))
	})
}

// readFromSegment calls read with the open segment of record number.
func (t *Table) readFromSegment(number uint64, read func(file *os.File, number uint64) ([]byte, error)) ([]byte, error) {
	t.readPermits <- struct{}{}
	defer func() { <-t.readPermits }()
	file, err := t.openReader(number / t.segmentSize)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := DisableReadahead(file); err != nil {
		return nil, err
	}
	return read(file, number)
}

func (t *Table) openReader(segment uint64) (*os.File, error) {
	// O_NONBLOCK has no effect on a regular file. Without it, os.OpenFile sets and clears it in four system calls.
	return t.openSegment(segment, os.O_RDONLY|syscall.O_NONBLOCK)
}

// Cursor reads many records of a table on one goroutine, in any order. It keeps
// the last segment open.
type Cursor struct {
	table   *Table
	segment uint64
	file    *os.File
}

// NewCursor returns a cursor, which the caller must close.
func (t *Table) NewCursor() *Cursor { return &Cursor{table: t} }

// Read is like Table.Read.
func (c *Cursor) Read(number uint64) (record []byte, err error) {
	if segment := number / c.table.segmentSize; c.file == nil || c.segment != segment {
		c.Close()
		c.file, err = c.table.openReader(segment)
		if err != nil {
			return nil, err
		}
		c.segment = segment
	}
	return c.table.readRecord(c.file, number)
}

// Close releases the open segment.
func (c *Cursor) Close() {
	if c.file != nil {
		_ = c.file.Close() // It was not written.
		c.file = nil
	}
}

// ReadOccupancy reports for each slot of a segment whether it refers to a record
// inside the file. It reads only records that overlap, which they do if the file was truncated
// and has grown again.
func (t *Table) ReadOccupancy(segment uint64) ([]bool, error) {
	file, err := t.openReader(segment)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	layout, slots := t.getLayout(segment), make([]byte, t.segmentSize*slotSize)
	if err := ReadAt(file, slots, layout.slotsOffset); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	isStored := make([]bool, t.segmentSize)
	var extents []recordExtent
	for i := range t.segmentSize {
		if offset, size, isValid := layout.parseSlot(slots[i*slotSize:]); isValid && offset+uint64(size) <= uint64(info.Size()) {
			isStored[i], extents = true, append(extents, recordExtent{i, offset, offset + uint64(size)})
		}
	}
	for _, slot := range listOverlappingSlots(extents) {
		if _, err := t.readRecord(file, segment*t.segmentSize+slot); errors.Is(err, ErrCorrupt) {
			isStored[slot] = false
		} else if err != nil {
			return nil, err
		}
	}
	return isStored, nil
}

// recordExtent is the bytes [begin, end) of a segment to which a slot refers.
type recordExtent struct{ slot, begin, end uint64 }

// listOverlappingSlots sorts extents, and returns the slots of those that share a byte with another.
func listOverlappingSlots(extents []recordExtent) (slots []uint64) {
	slices.SortFunc(extents, func(a, b recordExtent) int { return cmp.Compare(a.begin, b.begin) })
	var highestEnd uint64
	for i, extent := range extents {
		if extent.begin < highestEnd || i+1 < len(extents) && extents[i+1].begin < extent.end {
			slots = append(slots, extent.slot)
		}
		highestEnd = max(highestEnd, extent.end)
	}
	return slots
}

// readSlot returns the extent of a record with its checksum.
func (t *Table) readSlot(file *os.File, number uint64) (offset int64, size int, err error) {
	layout, slot := t.getLayout(number/t.segmentSize), make([]byte, slotSize)
	if err := ReadAt(file, slot, layout.getSlotOffset(number)); err != nil {
		return 0, 0, err
	}
	recordOffset, recordSize, isValid := layout.parseSlot(slot)
	if !isValid {
		return 0, 0, NewCorruptError("%s has no record %d", file.Name(), number)
	}
	return int64(recordOffset), int(recordSize), nil
}

func (t *Table) readRecord(file *os.File, number uint64) ([]byte, error) {
	offset, size, err := t.readSlot(file, number)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if err := ReadAt(file, data, offset); err != nil {
		return nil, err
	}
	record, ok := VerifyChecksum(data, t.getLayout(number/t.segmentSize).checksumSeed+int64(number))
	if !ok {
		return nil, NewCorruptError("record %d of %s fails its checksum", number, file.Name())
	}
	return record, nil
}
