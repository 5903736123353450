package durable

import (
	"cmp"
	"errors"
	"os"
	"slices"
)

// Read returns one record. A record that was never written is ErrCorrupt. Read
// keeps no file open, so another process may remove or restore segments.
func (t *Table) Read(number uint64) ([]byte, error) {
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
	return t.readRecord(file, number)
}

func (t *Table) openReader(segment uint64) (*os.File, error) {
	return t.openSegment(segment, os.O_RDONLY)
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

func (t *Table) readRecord(file *os.File, number uint64) ([]byte, error) {
	layout, slot := t.getLayout(number/t.segmentSize), make([]byte, slotSize)
	if err := ReadAt(file, slot, layout.getSlotOffset(number)); err != nil {
		return nil, err
	}
	offset, size, isValid := layout.parseSlot(slot)
	if !isValid {
		return nil, NewCorruptError("%s has no record %d", file.Name(), number)
	}
	data := make([]byte, size)
	if err := ReadAt(file, data, int64(offset)); err != nil {
		return nil, err
	}
	record, ok := VerifyChecksum(data, layout.checksumSeed+int64(number))
	if !ok {
		return nil, NewCorruptError("record %d of %s fails its checksum", number, file.Name())
	}
	return record, nil
}
