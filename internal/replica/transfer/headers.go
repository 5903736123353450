package transfer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

const (
	// A response has headersPerResponse headers, unless it reaches its byte limit
	// or the end of the store first, or must continue to a certificate.
	headersPerResponse = 1024
	// certificateInterval is the least distance between the certificates that are
	// sent, verified and kept, besides the last. The hash chain proves the other blocks.
	certificateInterval = 64
	// The first response of a catch-up has firstHeaderBytes, which TCP's initial window sends in one round trip.
	// Each further one has twice as many, so the headers stay ahead of the ranges without delaying them.
	firstHeaderBytes = 12 << 10
	// A request that follows the last response after catchUpGap is the first of a catch-up.
	catchUpGap = time.Second
)

// HeaderReader fetches finalized blocks without their envelopes, and proves them.
// It is not safe for concurrent use.
//
// A finalization proves a block of the current epoch and its ancestors. It proves
// nothing in an ended epoch, whose keys may be in anybody's hands. There the proof is
// the hash chain down from the last block of the epoch, which the membership names.
type HeaderReader struct {
	service    *Service
	membership *protocol.Membership
	// anchors are proven blocks of an ended epoch in descending order, about one
	// for each response, so that a long epoch need not be held in memory.
	anchors []anchor
	// byteLimit is that of the next request if it follows receivedAt within catchUpGap.
	byteLimit  uint32
	receivedAt time.Time
	// wasFull is true if the last response reached its limit.
	wasFull bool
}

type anchor struct {
	height uint64
	digest protocol.Digest
}

// NewHeaderReader returns a reader for a replica in the epoch of membership.
func (s *Service) NewHeaderReader(membership *protocol.Membership) *HeaderReader {
	return &HeaderReader{service: s, membership: membership}
}

// FetchHeaders returns one or more consecutive blocks from firstHeight, which must not
// decrease between calls. If they are of the current epoch, the last has a certificate.
func (r *HeaderReader) FetchHeaders(ctx context.Context, firstHeight uint64) ([]protocol.FinalizedBlock, error) {
	if firstHeight > r.membership.Switch.Height {
		return r.fetchCertified(ctx, firstHeight)
	}
	for {
		last := r.findAnchor(firstHeight)
		blocks, err := r.fetchRange(ctx, &wire.HeaderRange{FirstHeight: firstHeight, LastHeight: last.height}, func(blocks []protocol.FinalizedBlock) error {
			return verifyAnchor(last, blocks, firstHeight)
		})
		if err != nil || blocks[0].Block.Height == firstHeight {
			return blocks, err
		}
		r.anchors = append(r.anchors, anchor{blocks[0].Block.Height - 1, blocks[0].Block.Parent})
	}
}

// HasBacklog reports whether the last response ended at its limit, so that the peers probably have further blocks.
func (r *HeaderReader) HasBacklog() bool { return r.wasFull }

func (r *HeaderReader) fetchCertified(ctx context.Context, firstHeight uint64) ([]protocol.FinalizedBlock, error) {
	if time.Since(r.receivedAt) >= catchUpGap {
		r.byteLimit = firstHeaderBytes
	}
	blocks, err := r.fetchRange(ctx, &wire.HeaderRange{FirstHeight: firstHeight, ByteLimit: r.byteLimit}, func(blocks []protocol.FinalizedBlock) error {
		return verifyCertificates(r.membership, blocks, firstHeight)
	})
	r.byteLimit, r.receivedAt = min(2*r.byteLimit, minResponseBytes), time.Now()
	return blocks, err
}

func getHeaderByteLimit(requested *wire.HeaderRange) int {
	return int(min(cmp.Or(requested.GetByteLimit(), minResponseBytes), minResponseBytes))
}

// findAnchor returns the lowest proven block at or above height.
func (r *HeaderReader) findAnchor(height uint64) anchor {
	for ; len(r.anchors) > 0; r.anchors = r.anchors[:len(r.anchors)-1] {
		if lowest := r.anchors[len(r.anchors)-1]; lowest.height >= height {
			return lowest
		}
	}
	next := r.membership
	for next.Previous.Switch.Height >= height {
		next = next.Previous
	}
	return anchor{next.Switch.Height, next.Switch.BlockDigest}
}

// fetchRange asks three peers at once, of which one is honest, because headers are
// small and every other request of a catch-up waits for them.
func (r *HeaderReader) fetchRange(ctx context.Context, requested *wire.HeaderRange, prove func([]protocol.FinalizedBlock) error) (proven []protocol.FinalizedBlock, err error) {
	request := &wire.StoreRequest{Body: &wire.StoreRequest_Headers{Headers: requested}}
	r.wasFull = false
	err = r.service.fetchVerified(ctx, request, protocol.WeakQuorum, maxResponseBytes, func(response *wire.StoreResponse) (completeness, error) {
		blocks, byteCount, err := parseHeaders(response.Headers)
		if err != nil || len(blocks) == 0 {
			return notStored, err
		}
		if err := prove(blocks); err != nil {
			return absent, err
		}
		proven, r.wasFull = blocks, len(blocks) >= headersPerResponse || byteCount >= getHeaderByteLimit(requested)
		// A peer that hands out few blocks at a time must lose its rank. The honest one
		// whose store ends here regains it with its next responses.
		if !r.wasFull {
			return partial, nil
		}
		return complete, nil
	})
	r.service.recordHeaders(proven)
	return proven, err
}

// parseHeaders checks that each block is the parent of the next.
func parseHeaders(headers []*wire.Header) (blocks []protocol.FinalizedBlock, byteCount int, err error) {
	for i, header := range headers {
		block, err := protocol.ParseBlock(header.Block)
		if err != nil {
			return nil, 0, err
		}
		if i > 0 && (block.Parent != blocks[i-1].Block.ComputeDigest() || block.Height != blocks[i-1].Block.Height+1) {
			return nil, 0, fmt.Errorf("block %d does not extend the block before it", block.Height)
		}
		blocks = append(blocks, protocol.FinalizedBlock{Block: block, Certificate: header.Certificate})
		byteCount += len(header.Block)
	}
	return blocks, byteCount, nil
}

// verifyCertificates proves blocks by the certificate of the last. It removes the
// certificates that it does not verify.
func verifyCertificates(membership *protocol.Membership, blocks []protocol.FinalizedBlock, firstHeight uint64) error {
	if actual := blocks[0].Block.Height; actual != firstHeight {
		return fmt.Errorf("the first block has height %d, expected %d", actual, firstHeight)
	}
	verifiedIndex := -1
	for i := range blocks {
		finalized := &blocks[i]
		if i < len(blocks)-1 && (len(finalized.Certificate) == 0 || i < verifiedIndex+certificateInterval) {
			finalized.Certificate = nil
			continue
		}
		if err := consensus.VerifyFinalization(membership, finalized.Block, finalized.Certificate); err != nil {
			return fmt.Errorf("block %d: %w", finalized.Block.Height, err)
		}
		verifiedIndex = i
	}
	return nil
}

// verifyAnchor proves blocks by the digest of the last, and removes their certificates.
func verifyAnchor(expected anchor, blocks []protocol.FinalizedBlock, firstHeight uint64) error {
	if actual := blocks[len(blocks)-1].Block.ComputeDigest(); actual != expected.digest {
		return fmt.Errorf("the last block has digest %s, expected %s at height %d", actual, expected.digest, expected.height)
	}
	if actual := blocks[0].Block.Height; actual < firstHeight {
		return fmt.Errorf("the first block has height %d, expected at least %d", actual, firstHeight)
	}
	for i := range blocks {
		blocks[i].Certificate = nil
	}
	return nil
}
