package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// indexedFrameSlots bounds the indexes of frames. One takes up to about 700 bytes, so all take up to 11 MiB.
const indexedFrameSlots = 1 << 14

// indexedFrame is the index of a frame that starts at recordOffset of its block's record.
type indexedFrame struct {
	index        *protocol.FrameIndex
	recordOffset int
}

// ReadOpenings returns a copy of the salt and message of each entry at indexes, from the local files. That is nil
// for an entry that is no request, and for ErrMessageUnavailable. In any order of indexes, it reads each envelope once.
func (s *Store) ReadOpenings(indexes []uint64) ([][]byte, error) {
	leaves, order := make([]*leaf, len(indexes)), make([]int, 0, len(indexes))
	for i, index := range indexes {
		found, err := s.readLeaf(index)
		if err != nil {
			return nil, err
		}
		if leaves[i] = found; found.opening.length > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(indexes[a], indexes[b]) })
	openings := make([][]byte, len(indexes))
	var group []*leaf
	for rank, i := range order {
		group = append(group, leaves[i])
		if rank+1 < len(order) && leaves[order[rank+1]].opening.hasSameEnvelope(leaves[i].opening) {
			continue
		}
		decoded, err := s.readEnvelopeOpenings(group)
		if err != nil && !errors.Is(err, ErrMessageUnavailable) {
			return nil, fmt.Errorf("entry %d: %w", indexes[i], err)
		}
		for offset, opening := range decoded {
			openings[order[rank+1-len(group)+offset]] = opening
		}
		group = group[:0]
	}
	return openings, nil
}

func (l locator) hasSameEnvelope(other locator) bool {
	return l.height == other.height && l.position == other.position
}

// computeCacheKey spreads the envelopes of consecutive blocks over the slots of a cache.
func (l locator) computeCacheKey() uint64 {
	return bits.RotateLeft64((l.height<<16+uint64(l.position))*0x9e3779b97f4a7c15, 24)
}

// readEnvelopeOpenings returns a copy of the opening of each of leaves. They ascend within one envelope.
// Few readers share an older block, so its frame is decoded only as far as they need.
func (c *chainStore) readEnvelopeOpenings(leaves []*leaf) ([][]byte, error) {
	if openings := c.blocks.readIndexedOpenings(leaves); openings != nil {
		return openings, nil
	}
	height, position := leaves[0].opening.height, int(leaves[0].opening.position)
	block, err := c.readBlockWithEnvelope(height, position)
	if err != nil {
		return nil, err
	}
	if frame := block.frames[position]; protocol.IsPackedFrame(frame) && !c.blocks.isCached(height) {
		index, err := protocol.NewFrameIndex(frame)
		var openings [][]byte
		if err == nil {
			openings, err = c.blocks.decodeOpenings(indexedFrame{index, block.locateFrame(position)}, leaves, func(begin, end int) ([]byte, error) { return frame[begin:end], nil })
		}
		if err != nil {
			return nil, c.checkMessageRead(height, durable.NewCorruptError("envelope %d of block %d: %w", position, height, err))
		}
		return openings, nil
	}
	openings := make([][]byte, len(leaves))
	envelope, err := block.decodeEnvelope(position)
	if err != nil {
		return nil, c.checkMessageRead(height, err)
	}
	for i, found := range leaves {
		opening, err := found.opening.selectBytes(envelope)
		if err != nil {
			return nil, err
		}
		openings[i] = bytes.Clone(opening)
	}
	return openings, nil
}

// readIndexedOpenings is readEnvelopeOpenings for an envelope that was read before. It reads only part of the record, so the entries'
// commitments replace its checksum. After any failure it returns nil, and the read of the whole block classifies the cause.
func (s *blockStore) readIndexedOpenings(leaves []*leaf) [][]byte {
	frame := s.indexedFrames.get(leaves[0].opening.computeCacheKey())
	if frame == nil {
		return nil
	}
	openings, err := s.decodeOpenings(*frame, leaves, func(begin, end int) ([]byte, error) {
		return s.table.ReadUnverified(leaves[0].opening.height, frame.recordOffset+begin, frame.recordOffset+end)
	})
	if err != nil {
		return nil
	}
	for i, opening := range openings {
		entry, err := receipt.ParseRequestEntry(leaves[i].data)
		if err != nil || receipt.ComputeCommitment(leaves[i].secret, opening[len(leaves[i].secret):]) != entry.Commitment {
			return nil
		}
	}
	return openings
}

// decodeOpenings gets the bytes [begin, end) of frame from readPart, and caches its extended index.
func (s *blockStore) decodeOpenings(frame indexedFrame, leaves []*leaf, readPart func(begin, end int) ([]byte, error)) ([][]byte, error) {
	requests := make([]protocol.Request, len(leaves))
	for i, found := range leaves {
		entry, err := receipt.ParseRequestEntry(found.data)
		if err != nil {
			return nil, err
		}
		requests[i] = protocol.Request{ID: entry.RequestID, KeyID: entry.KeyID, OpeningOffset: int(found.opening.offset)}
	}
	part, err := readPart(frame.index.LocateMessages(requests))
	if err != nil {
		return nil, err
	}
	messages, extended, err := frame.index.DecodeMessages(part, requests)
	if err != nil {
		return nil, err
	}
	s.indexedFrames.put(leaves[0].opening.computeCacheKey(), &indexedFrame{extended, frame.recordOffset})
	openings := make([][]byte, len(leaves))
	for i, message := range messages {
		openings[i] = slices.Concat(leaves[i].secret, message)
	}
	return openings, nil
}
