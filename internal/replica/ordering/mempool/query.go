package mempool

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxQueuedQueries bounds one peer's unanswered queries; more are dropped.
	maxQueuedQueries = 2048
	// maxReplyBytesPerSecond bounds the disk and network load that one peer can cause.
	maxReplyBytesPerSecond = 64 << 20
	// falseQueryCost is charged for a digest that is not in the stored block that
	// the query names. An honest peer asks for none, and each costs a disk read.
	falseQueryCost = 1 << 20
)

type query struct {
	height  uint64
	digests []protocol.Digest
}

func (p *Pool) queueQuery(peer protocol.PartyID, received *wire.EnvelopeQuery) error {
	digests, err := parseDigests(received.Digests)
	if err != nil {
		return err
	}
	if len(digests) > protocol.MaxBlockEnvelopes {
		return fmt.Errorf("envelope query has %d digests, the limit is %d", len(digests), protocol.MaxBlockEnvelopes)
	}
	select {
	case p.queries[peer] <- query{received.Height, digests}:
	default:
	}
	return nil
}

// answerQueries sends peer the envelopes that it asks for, from the pool or
// else from the block store. It omits those that are in neither.
func (p *Pool) answerQueries(ctx context.Context, peer protocol.PartyID) {
	limiter := rate.NewLimiter(maxReplyBytesPerSecond, 4*protocol.MaxEnvelopeSize)
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-p.queries[peer]:
			var stored []protocol.EnvelopeRef
			for _, digest := range next.digests {
				data, minCost := p.findAccepted(digest), minEnvelopeCost
				if data == nil {
					if stored == nil {
						stored = p.readStoredRefs(next.height)
					}
					data = p.readStoredEnvelope(next.height, stored, digest)
					if data == nil && stored != nil {
						minCost = falseQueryCost
					}
				}
				if limiter.WaitN(ctx, max(len(data), minCost)) != nil || data != nil && !p.config.Envelopes.SendWait(peer, data) {
					break
				}
			}
		}
	}
}

// findAccepted returns only envelopes that are accepted or finalized, since
// sending an envelope acknowledges it.
func (p *Pool) findAccepted(digest protocol.Digest) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target := p.entries[digest]; target != nil && target.prepared != nil && (p.isAccepted(target) || target.finalized) {
		return target.prepared.Envelope.Bytes
	}
	return nil
}

// readStoredRefs returns nil if height is not stored. It ignores read errors,
// as does readStoredEnvelope, because the store itself stops the replica.
func (p *Pool) readStoredRefs(height uint64) []protocol.EnvelopeRef {
	if height == 0 || height > p.config.Blocks.GetHeight() {
		return nil
	}
	header, err := p.config.Blocks.ReadHeader(height)
	if err != nil {
		return nil
	}
	if header.Block.Envelopes == nil {
		return []protocol.EnvelopeRef{}
	}
	return header.Block.Envelopes
}

func (p *Pool) readStoredEnvelope(height uint64, refs []protocol.EnvelopeRef, digest protocol.Digest) []byte {
	position := slices.IndexFunc(refs, func(ref protocol.EnvelopeRef) bool { return ref.Digest == digest })
	if position < 0 {
		return nil
	}
	data, _ := p.config.Blocks.ReadEnvelope(height, position)
	return data
}
