package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// ReadOpenings returns a copy of the salt and message of each entry at indexes, from the local files. That is nil
// for an entry that is no request, and for ErrMessageUnavailable. In any order of indexes, it reads each envelope once.
func (s *Store) ReadOpenings(indexes []uint64) ([][]byte, error) {
	locators, order := make([]locator, len(indexes)), make([]int, 0, len(indexes))
	for i, index := range indexes {
		found, err := s.readLeaf(index)
		if err != nil {
			return nil, err
		}
		if locators[i] = found.opening; found.opening.length > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(indexes[a], indexes[b]) })
	openings := make([][]byte, len(indexes))
	var group []locator
	for rank, i := range order {
		group = append(group, locators[i])
		if rank+1 < len(order) && locators[order[rank+1]].hasSameEnvelope(locators[i]) {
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

// readEnvelopeOpenings returns a copy of what each of locators addresses. They ascend within one envelope.
// Few readers share an older block, so its frame is decoded only as far as they need.
func (c *chainStore) readEnvelopeOpenings(locators []locator) ([][]byte, error) {
	height, position := locators[0].height, int(locators[0].position)
	block, err := c.readBlockWithEnvelope(height, position)
	if err != nil {
		return nil, err
	}
	if frame := block.frames[position]; protocol.IsPackedFrame(frame) && !c.blocks.isCached(height) {
		offsets := make([]int, len(locators))
		for i := range locators {
			offsets[i] = int(locators[i].offset)
		}
		openings, err := protocol.DecodeOpenings(frame, offsets)
		if err != nil {
			return nil, c.checkMessageRead(height, durable.NewCorruptError("envelope %d of block %d: %w", position, height, err))
		}
		return openings, nil
	}
	envelope, err := block.decodeEnvelope(position)
	if err != nil {
		return nil, c.checkMessageRead(height, err)
	}
	openings := make([][]byte, len(locators))
	for i := range locators {
		opening, err := locators[i].selectBytes(envelope)
		if err != nil {
			return nil, err
		}
		openings[i] = bytes.Clone(opening)
	}
	return openings, nil
}
