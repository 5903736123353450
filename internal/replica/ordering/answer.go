package ordering

import (
	"context"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

// answerQueries sends peer the envelopes that it asks for, from the mempool or
// else from the block store, or says that they are in neither.
func (h *Host) answerQueries(ctx context.Context, peer protocol.PartyID) {
	budget := h.config.Transfer.Budget
	for budget.WaitForTurn(ctx, peer) == nil {
		select {
		case <-ctx.Done():
		case query := <-h.queries[peer]:
			frame, readBytes := h.findEnvelope(query)
			budget.ChargeAnswer(peer, len(frame), readBytes)
			if frame == nil {
				h.sendControl(mempool.Message{To: protocol.NewPartySet(peer), Absent: []protocol.Digest{query.Digest}})
			} else {
				h.config.Envelopes.SendWait(peer, frame)
			}
		}
	}
}

// findEnvelope returns the answer to query, or nil, and the size of the block that it has
// read. It ignores read errors, because the store handles them and the peer has other sources.
func (h *Host) findEnvelope(query mempool.Query) (frame []byte, readBytes int) {
	store, height := h.config.Store, query.Height
	if height == 0 || height > store.GetHeight() {
		_ = h.callLoop(func() error {
			frame, height = h.loop.pool.FindEnvelope(query.Digest)
			return nil
		})
		if height == 0 {
			return frame, 0
		}
	}
	header, frames, err := store.ReadFrames(height)
	if err != nil {
		return nil, 0
	}
	for _, stored := range frames {
		readBytes += len(stored)
	}
	position := slices.IndexFunc(header.Block.Envelopes, func(ref protocol.EnvelopeRef) bool { return ref.Digest == query.Digest })
	if position < 0 {
		return nil, readBytes
	}
	return frames[position], readBytes
}
