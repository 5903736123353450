package storage

import (
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// ReadFrames returns a block, its certificate and the frames of its envelopes.
func (s *Store) ReadFrames(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err == nil && block.isVersion1 {
		block, err = block.packFrames()
	}
	if err != nil {
		return protocol.FinalizedBlock{}, nil, s.checkBlockRead(height, err)
	}
	return block.FinalizedBlock, block.frames, nil
}

// ReadEnvelope returns the bytes of one envelope of a block.
func (s *Store) ReadEnvelope(height uint64, position int) ([]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return nil, s.checkBlockRead(height, err)
	}
	if position < 0 || position >= len(block.frames) {
		return nil, fmt.Errorf("%w: envelope %d of block %d, which has %d", ErrOutOfRange, position, height, len(block.frames))
	}
	envelope, err := block.decodeEnvelope(position)
	return envelope, s.checkBlockRead(height, err)
}

// ReadBlock returns a block, its certificate and the bytes of all its envelopes.
func (s *Store) ReadBlock(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return protocol.FinalizedBlock{}, nil, s.checkBlockRead(height, err)
	}
	envelopes := make([][]byte, len(block.frames))
	for position := range envelopes {
		if envelopes[position], err = block.decodeEnvelope(position); err != nil {
			return protocol.FinalizedBlock{}, nil, s.checkBlockRead(height, err)
		}
	}
	return block.FinalizedBlock, envelopes, nil
}
