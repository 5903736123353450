package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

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

// readEnvelopeOpenings returns a copy of the opening of each of leaves. They ascend within one envelope.
// Few readers share an older block, so its frame is decoded only as far as they need.
func (c *chainStore) readEnvelopeOpenings(leaves []*leaf) ([][]byte, error) {
	height, position := leaves[0].opening.height, int(leaves[0].opening.position)
	block, err := c.readBlockWithEnvelope(height, position)
	if err != nil {
		return nil, err
	}
	openings := make([][]byte, len(leaves))
	if frame := block.frames[position]; protocol.IsPackedFrame(frame) && !c.blocks.isCached(height) {
		requests := make([]protocol.Request, len(leaves))
		for i, found := range leaves {
			entry, err := receipt.ParseRequestEntry(found.data)
			if err != nil {
				return nil, err
			}
			requests[i] = protocol.Request{ID: entry.RequestID, KeyID: entry.KeyID, OpeningOffset: int(found.opening.offset)}
		}
		if err := protocol.DecodeOpenings(frame, requests); err != nil {
			return nil, c.checkMessageRead(height, durable.NewCorruptError("envelope %d of block %d: %w", position, height, err))
		}
		for i := range requests {
			openings[i] = requests[i].Opening
		}
		return openings, nil
	}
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
