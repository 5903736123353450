package blocksync

import (
	"fmt"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// certificateInterval is the distance between the certificates that are
	// verified and kept, besides the last. The hash chain proves the other blocks.
	certificateInterval = 64
	// maxUnprovenBytes bounds the blocks that wait for a later certificate.
	maxUnprovenBytes = 64 << 20
)

// FinalizationVerifier checks that certificate finalizes block.
type FinalizationVerifier func(block *protocol.Block, certificate []byte) error

// segment verifies consecutive blocks from one peer. A finalization proves its
// block and, through the parent digests, every ancestor.
type segment struct {
	verify        FinalizationVerifier
	lastSwitch    protocol.Switch
	nextHeight    uint64
	unproven      []protocol.FinalizedBlock
	unprovenBytes int
}

// appendBlocks adds the blocks of a response and returns those that are now proven.
// The last of them has a certificate or is the block of lastSwitch.
func (s *segment) appendBlocks(received []*wire.SyncedBlock) ([]protocol.FinalizedBlock, error) {
	if len(received) > maxResponseBlocks {
		return nil, fmt.Errorf("response has %d blocks, the limit is %d", len(received), maxResponseBlocks)
	}
	lastCertified := -1
	for i, synced := range received {
		if len(synced.Certificate) > 0 {
			lastCertified = i
		}
	}
	var proven []protocol.FinalizedBlock
	for i, synced := range received {
		block, err := protocol.ParseBlock(synced.Block)
		if err != nil {
			return nil, err
		}
		if block.Height != s.nextHeight {
			return nil, fmt.Errorf("block has height %d, expected %d", block.Height, s.nextHeight)
		}
		if len(s.unproven) > 0 && block.Parent != s.unproven[len(s.unproven)-1].Block.ComputeDigest() {
			return nil, fmt.Errorf("block %d does not extend the block before it", block.Height)
		}
		// With a later view, a block that retired keys have certified would end the catch-up.
		if block.Height < s.lastSwitch.Height && block.View >= s.lastSwitch.View {
			return nil, fmt.Errorf("block %d has view %d, expected less than the switch block's %d", block.Height, block.View, s.lastSwitch.View)
		}
		s.nextHeight++
		s.unproven = append(s.unproven, protocol.FinalizedBlock{Block: block})
		if s.unprovenBytes += len(synced.Block); s.unprovenBytes > maxUnprovenBytes {
			return nil, fmt.Errorf("more than %d bytes of blocks have no certificate", maxUnprovenBytes)
		}
		switch {
		case block.Height == s.lastSwitch.Height:
			if block.ComputeDigest() != s.lastSwitch.BlockDigest {
				return nil, fmt.Errorf("block %d is not the last block of the previous epoch", block.Height)
			}
		case i == lastCertified || len(synced.Certificate) > 0 && len(s.unproven) >= certificateInterval:
			if err := s.verify(block, synced.Certificate); err != nil {
				return nil, fmt.Errorf("block %d: %w", block.Height, err)
			}
			s.unproven[len(s.unproven)-1].Certificate = synced.Certificate
		default:
			continue
		}
		proven = append(proven, s.unproven...)
		s.unproven, s.unprovenBytes = nil, 0
	}
	return proven, nil
}
