package durable

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// RangeReader returns length bytes of a segment file from offset, or fewer if the file ends.
type RangeReader func(offset, length int64) ([]byte, error)

// RecordSpan selects Count consecutive records of one segment, from First.
type RecordSpan struct {
	First, Count uint64
	IsDescending bool
	// ByteLimit bounds the bytes that are read, unless the first record alone is larger.
	ByteLimit uint64
}

// ReadRemoteRecords returns a non-empty prefix of span from a segment of version 1 with segmentSize
// records, which need not be trusted. It calls read twice: for the slots, and for the records.
func ReadRemoteRecords(read RangeReader, segmentSize uint64, span RecordSpan) (records [][]byte, err error) {
	layout := segmentLayout{size: segmentSize, slotsOffset: HeaderSize}
	lowest := span.First
	if span.IsDescending {
		lowest -= span.Count - 1
	}
	slots, err := read(layout.getSlotOffset(lowest), int64(span.Count)*slotSize)
	if err != nil {
		return nil, err
	}
	var extents []recordExtent
	for i := range uint64(len(slots) / slotSize) {
		extent := recordExtent{slot: lowest + i}
		if offset, size, isValid := layout.parseSlot(slots[i*slotSize:]); isValid {
			extent.begin, extent.end = offset, offset+uint64(size)
		}
		extents = append(extents, extent)
	}
	if span.IsDescending {
		slices.Reverse(extents)
	}
	if len(extents) == 0 || extents[0].slot != span.First || extents[0].end == 0 {
		return nil, NewCorruptError("the segment has no record %d", span.First)
	}
	extents, begin, end := selectNearbyExtents(extents, span.ByteLimit)
	data, err := read(int64(begin), int64(end-begin))
	if err != nil {
		return nil, err
	}
	for _, extent := range extents {
		if extent.end-begin > uint64(len(data)) {
			break
		}
		record, ok := VerifyChecksum(data[extent.begin-begin:extent.end-begin], int64(extent.slot))
		if !ok {
			break
		}
		records = append(records, slices.Clip(record))
	}
	if len(records) == 0 {
		return nil, NewCorruptError("record %d is truncated or fails its checksum", span.First)
	}
	return records, nil
}

// selectNearbyExtents returns the longest non-empty prefix of extents that lies in
// the bytes [begin, end), which are at most byteLimit. Overlapping extents count twice.
func selectNearbyExtents(extents []recordExtent, byteLimit uint64) (selected []recordExtent, begin, end uint64) {
	begin, end = extents[0].begin, extents[0].end
	byteCount := end - begin
	for i, next := range extents[1:] {
		byteCount += next.end - next.begin
		if next.end == 0 || max(byteCount, max(end, next.end)-min(begin, next.begin)) > byteLimit {
			return extents[:i+1], begin, end
		}
		begin, end = min(begin, next.begin), max(end, next.end)
	}
	return extents, begin, end
}

// SegmentEncoder produces a segment of version 1 as a stream, without a file. The slots precede the
// records, so the caller passes each record to AddSlot, and then in the same order to AppendRecord.
type SegmentEncoder struct {
	layout segmentLayout
	// prefix is the header and the slots.
	prefix []byte
	size   int64
}

// NewSegmentEncoder starts the segment with the number segment, which has room for segmentSize records.
func NewSegmentEncoder(format Format, segmentSize, segment uint64) *SegmentEncoder {
	layout := segmentLayout{size: segmentSize, slotsOffset: HeaderSize}
	prefix := make([]byte, layout.getDataOffset())
	copy(prefix, format.EncodeHeader(int64(segment)))
	return &SegmentEncoder{layout, prefix, layout.getDataOffset()}
}

// AddSlot reserves the next bytes of the segment for the record with number.
func (e *SegmentEncoder) AddSlot(number uint64, record []byte) {
	slot, size := e.prefix[e.layout.getSlotOffset(number):], len(record)+ChecksumSize
	binary.BigEndian.PutUint64(slot, uint64(e.size))
	binary.BigEndian.PutUint32(slot[8:], uint32(size))
	e.size += int64(size)
}

// GetPrefix returns the bytes before the first record.
func (e *SegmentEncoder) GetPrefix() []byte { return e.prefix }

// GetSize returns the bytes of the whole segment.
func (e *SegmentEncoder) GetSize() int64 { return e.size }

// AppendRecord appends the record with number and its checksum to buffer. It fails unless the record fits its slot exactly.
func (e *SegmentEncoder) AppendRecord(buffer []byte, number uint64, record []byte) ([]byte, error) {
	if _, size, _ := e.layout.parseSlot(e.prefix[e.layout.getSlotOffset(number):]); int(size) != len(record)+ChecksumSize {
		return nil, fmt.Errorf("record %d has %d bytes, but its slot has %d", number, len(record)+ChecksumSize, size)
	}
	return AppendChecksum(append(buffer, record...), len(buffer), int64(number)), nil
}
