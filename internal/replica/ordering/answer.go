package ordering

import (
	"context"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

const (
	// The rate of answers to one peer, in bytes a second, follows the spare
	// capacity. At the minimum, three peers together still exceed the rate of new
	// envelopes at 12,000 requests a second, and two take a third of 100 Mbit/s.
	minAnswerRate = 2 << 20
	maxAnswerRate = 64 << 20
	// answerBurstBytes lets an occasional answer of any size go out at once.
	answerBurstBytes = protocol.MaxEnvelopeSize
	// minAnswerCost is charged for a smaller or missing envelope, and
	// diskReadCost in addition for each block header that is read.
	minAnswerCost = 1 << 10
	diskReadCost  = 2 << 10
)

// answerPacer is a token bucket whose rate doubles about once a second while it
// is the limit, and falls several times as fast while the link is congested.
type answerPacer struct {
	bytesPerSecond int
	// paidUntil is when the bucket will be full again.
	paidUntil time.Time
}

// chargeAnswer returns the time until which an answer of cost bytes must wait.
func (p *answerPacer) chargeAnswer(now time.Time, cost int, isCongested bool) time.Time {
	if p.paidUntil.Before(now) {
		p.paidUntil = now
	}
	p.paidUntil = p.paidUntil.Add(time.Duration(cost) * time.Second / time.Duration(p.bytesPerSecond))
	sendAt := p.paidUntil.Add(-answerBurstBytes * time.Second / time.Duration(p.bytesPerSecond))
	if isCongested {
		p.bytesPerSecond = max(p.bytesPerSecond-8*cost, minAnswerRate)
	} else if sendAt.After(now) {
		p.bytesPerSecond = min(p.bytesPerSecond+cost, maxAnswerRate)
	}
	return sendAt
}

// answerQueries sends peer the envelopes that it asks for, from the mempool or
// else from the block store. It omits those that are in neither.
func (h *Host) answerQueries(ctx context.Context, peer protocol.PartyID) {
	pacer := answerPacer{bytesPerSecond: minAnswerRate}
	for {
		select {
		case <-ctx.Done():
			return
		case query := <-h.queries[peer]:
			data, cost := h.findEnvelope(query)
			if wait.SleepUntil(ctx, pacer.chargeAnswer(time.Now(), cost, h.isCongested.Load())) == nil && data != nil {
				h.config.Envelopes.SendWait(peer, data)
			}
		}
	}
}

// findEnvelope returns the answer to query, or nil, and its cost. It ignores read
// errors, because the store handles them itself and the peer has other sources.
func (h *Host) findEnvelope(query mempool.Query) (data []byte, cost int) {
	store, height := h.config.Store, query.Height
	if height == 0 || height > store.GetHeight() {
		_ = h.callLoop(func() error {
			data, height = h.loop.pool.FindEnvelope(query.Digest)
			return nil
		})
		if height == 0 {
			return data, max(len(data), minAnswerCost)
		}
	}
	if header, frames, err := store.ReadFrames(height); err == nil {
		position := slices.IndexFunc(header.Block.Envelopes, func(ref protocol.EnvelopeRef) bool { return ref.Digest == query.Digest })
		if position >= 0 {
			data = frames[position]
		}
	}
	return data, max(len(data), minAnswerCost) + diskReadCost
}
