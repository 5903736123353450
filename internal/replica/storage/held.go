package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/platform/durable"
)

// A record of the table is the number of a chunk (8) and its stored form. The records are in the order of their arrival.
var heldFormat = durable.Format{Magic: "CSTDHELD", Version: 1}

const heldDirectory = "held"

// heldLimits bound the held chunks.
type heldLimits struct {
	segmentSize uint64
	// byteCount is exceeded only by segments that are pinned.
	byteCount int64
}

// heldChunks is a durable cache of chunks that the log's own table lacks, or is about to lose. It is a Source.
//
// Whoever adds a chunk pins it until a block time. Only the last segment is written, and a chunk of an
// earlier one is added again. So each segment's pin ends, and whole segments are evicted, oldest first.
type heldChunks struct {
	table  *durable.Table
	limits heldLimits
	// load reads the segments of earlier processes, at the first use. Most replicas have none.
	load func() error

	mutex sync.Mutex // guards the fields below
	// records maps the number of a chunk to that of its newest record.
	records map[uint64]uint64
	// pins has the block time in milliseconds until which each segment is pinned.
	pins map[uint64]uint64
	// nextRecord is never in a segment of an earlier process, whose records may not be durable.
	nextRecord uint64
}

// newHeldChunks pins the chunks that are stored already until pinTimeMS.
func newHeldChunks(directory string, limits heldLimits, pinTimeMS uint64) *heldChunks {
	h := &heldChunks{
		table: durable.NewTable(filepath.Join(directory, heldDirectory), heldFormat, limits.segmentSize), limits: limits,
		records: map[uint64]uint64{}, pins: map[uint64]uint64{},
	}
	h.load = sync.OnceValue(func() error { return h.loadSegments(pinTimeMS) })
	return h
}

// loadSegments passes over corrupt records, which can be fetched again.
func (h *heldChunks) loadSegments(pinTimeMS uint64) error {
	segments, err := h.table.ListSegments()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	cursor := h.table.NewCursor()
	defer cursor.Close()
	for _, segment := range segments {
		h.pins[segment], h.nextRecord = pinTimeMS, (segment+1)*h.limits.segmentSize
		isStored, _ := h.table.ReadOccupancy(segment)
		for slot := range isStored {
			if !isStored[slot] {
				continue
			}
			recordNumber := segment*h.limits.segmentSize + uint64(slot)
			if record, _ := cursor.Read(recordNumber); len(record) >= 8 {
				h.records[binary.BigEndian.Uint64(record)] = recordNumber
			}
		}
	}
	return nil
}

// FetchRecords implements Source. It returns one chunk.
func (h *heldChunks) FetchRecords(_ context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	if requested.Table != TableChunks {
		return nil, ErrUnavailable
	}
	if err := h.load(); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	recordNumber, isHeld := h.records[requested.First]
	h.mutex.Unlock()
	if !isHeld {
		return nil, ErrUnavailable
	}
	record, err := h.table.Read(recordNumber)
	records := [][]byte{decompressRecord(record[min(len(record), 8):])}
	if err == nil {
		err = verify(records)
	}
	if err != nil {
		h.forgetRecord(requested.First, recordNumber)
		return nil, fmt.Errorf("held chunk %d: %w", requested.First, err)
	}
	return records, nil
}

// forgetRecord makes addChunk write the chunk again.
func (h *heldChunks) forgetRecord(chunkNumber, recordNumber uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.records[chunkNumber] == recordNumber {
		delete(h.records, chunkNumber)
	}
}

// addChunk holds a verified chunk until the block time pinTimeMS. It is durable after table.Sync.
func (h *heldChunks) addChunk(number uint64, encoded []byte, pinTimeMS uint64) error {
	if err := h.load(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	segment := h.nextRecord / h.limits.segmentSize
	h.pins[segment] = max(h.pins[segment], pinTimeMS)
	if recordNumber, isHeld := h.records[number]; isHeld && recordNumber/h.limits.segmentSize == segment {
		return nil
	}
	var compressor recordCompressor
	if err := h.table.Put(h.nextRecord, compressor.appendCompressed(binary.BigEndian.AppendUint64(nil, number), encoded)); err != nil {
		return err
	}
	h.records[number] = h.nextRecord
	h.nextRecord++
	return nil
}

// evictSegments removes the oldest segments beyond the limit whose pins have ended. snapshotTimeMS
// is the time of a durable snapshot: no replay needs the envelopes that expired before it.
func (h *heldChunks) evictSegments(snapshotTimeMS uint64) error {
	if err := h.load(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var byteCount int64
	for _, segment := range slices.Backward(slices.Sorted(maps.Keys(h.pins))) {
		if file, err := os.Stat(h.table.GetSegmentPath(segment)); err == nil {
			byteCount += file.Size()
		}
		if byteCount <= h.limits.byteCount || h.pins[segment] >= snapshotTimeMS || segment == h.nextRecord/h.limits.segmentSize {
			continue
		}
		// A segment with unsynced records would be linked again.
		if err := errors.Join(h.table.Sync(), h.table.RemoveSegment(segment)); err != nil {
			return err
		}
		delete(h.pins, segment)
		maps.DeleteFunc(h.records, func(_, recordNumber uint64) bool { return recordNumber/h.limits.segmentSize == segment })
	}
	return nil
}
