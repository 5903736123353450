package storage

import (
	"errors"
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
		return protocol.FinalizedBlock{}, nil, s.checkMessageRead(height, err)
	}
	return block.FinalizedBlock, block.frames, nil
}

// ReadEnvelope returns the bytes of one envelope of a block.
func (s *Store) ReadEnvelope(height uint64, position int) ([]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return nil, s.checkMessageRead(height, err)
	}
	if position < 0 || position >= len(block.frames) {
		return nil, fmt.Errorf("%w: envelope %d of block %d, which has %d", ErrOutOfRange, position, height, len(block.frames))
	}
	envelope, err := block.decodeEnvelope(position)
	return envelope, s.checkMessageRead(height, err)
}

// ReadBlock returns a block, its certificate and the bytes of all its envelopes.
func (s *Store) ReadBlock(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := s.blocks.readBlock(height)
	if err != nil {
		return protocol.FinalizedBlock{}, nil, s.checkMessageRead(height, err)
	}
	envelopes := make([][]byte, len(block.frames))
	for position := range envelopes {
		if envelopes[position], err = block.decodeEnvelope(position); err != nil {
			return protocol.FinalizedBlock{}, nil, s.checkMessageRead(height, err)
		}
	}
	return block.FinalizedBlock, envelopes, nil
}

// checkMessageRead is checkBlockRead, and also retries a range that waits for its child, since this damage may be new.
func (s *Store) checkMessageRead(height uint64, err error) error {
	if err = s.checkBlockRead(height, err); errors.Is(err, ErrCorrupt) {
		s.damage.resumeRepair(dataRange{blockRange, height / blocksPerRange})
	}
	return err
}
