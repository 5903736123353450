package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
)

// answerRequest carries out one Submit of the holder of clientKey.
func (s *clientServer) answerRequest(ctx context.Context, clientKey ed25519.PublicKey, request *wire.ClientRequest) (*wire.Results, error) {
	submitterID, isSubmitter := s.machine.FindSubmitter(clientKey)
	envelope, err := protocol.ParseEnvelope(request.GetSubmit().GetEnvelope())
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	case envelope.Kind == protocol.KindGovernance && len(request.GetSubmit().Positions) > 0:
		return nil, fmt.Errorf("%w: a governance envelope takes no positions", errInvalidInput)
	case envelope.Kind == protocol.KindGovernance:
		return s.submitProposal(ctx, envelope)
	case !envelope.Kind.HasSubmitter() || !isSubmitter || envelope.SubmitterID != submitterID:
		return nil, errUnknownKey
	case envelope.Kind != protocol.KindRequests && len(envelope.Requests) != 1:
		return nil, fmt.Errorf("%w: envelope has %d lookups or cancellations, expected 1", errInvalidInput, len(envelope.Requests))
	}
	return s.submitRequests(ctx, envelope, request.GetSubmit().Positions)
}

// orderEnvelope broadcasts an envelope of the holder of clientKey, in case its
// coordinator withholds it. The client learns of any failure from its Submit.
func (s *clientServer) orderEnvelope(clientKey ed25519.PublicKey, data []byte) {
	submitterID, isSubmitter := s.machine.FindSubmitter(clientKey)
	if !isSubmitter {
		return
	}
	if envelope, err := protocol.ParseEnvelope(data); err == nil && envelope.SubmitterID == submitterID {
		_ = s.pool.Broadcast(envelope)
	}
}

// obtainOutcome gets envelope ordered, unless the finalized state already decides it.
func (s *clientServer) obtainOutcome(ctx context.Context, envelope *protocol.Envelope) (*state.Outcome, error) {
	outcome, err := s.pool.Submit(ctx, envelope)
	if errors.Is(err, mempool.ErrNotAdmitted) || errors.Is(err, mempool.ErrNoOutcome) {
		if known := s.machine.FindOutcome(s.machine.Prepare(envelope)); known != nil {
			return known, nil
		}
	}
	return outcome, err
}

func (s *clientServer) submitProposal(ctx context.Context, envelope *protocol.Envelope) (*wire.Results, error) {
	outcome, err := s.obtainOutcome(ctx, envelope)
	if err != nil {
		return nil, err
	}
	if len(outcome.Refusals) > 0 || len(outcome.Indexes) == 0 {
		return &wire.Results{Refusals: outcome.Refusals}, nil
	}
	entry, err := s.store.ReadEntry(outcome.Indexes[0])
	return &wire.Results{Positions: []uint32{0}, Indexes: outcome.Indexes, Entries: [][]byte{entry}}, err
}

func (s *clientServer) submitRequests(ctx context.Context, envelope *protocol.Envelope, positions []uint32) (*wire.Results, error) {
	isRequested := make([]bool, len(envelope.Requests))
	for _, position := range positions {
		if int(position) >= len(isRequested) || isRequested[position] {
			return nil, fmt.Errorf("%w: position %d is repeated or is not in an envelope of %d requests", errInvalidInput, position, len(isRequested))
		}
		isRequested[position] = true
	}
	release, hasRoom := s.reserveCapacity(len(envelope.Requests), len(envelope.Bytes))
	defer release()
	if !hasRoom {
		return nil, errBusy
	}
	start := time.Now()
	outcome, err := s.obtainOutcome(ctx, envelope)
	if err != nil {
		return nil, err
	}
	observeSince(s.metrics.orderSeconds, start)

	results := &wire.Results{Positions: make([]uint32, 0, len(outcome.Indexes)), Indexes: make([]uint64, 0, len(outcome.Indexes))}
	for position, index := range outcome.Indexes {
		if index != state.Refused && (len(positions) == 0 || isRequested[position]) {
			results.Positions = append(results.Positions, uint32(position))
			results.Indexes = append(results.Indexes, index)
		}
	}
	results.Refusals = slices.DeleteFunc(slices.Clone(outcome.Refusals), func(refusal *wire.Refusal) bool {
		return len(positions) > 0 && !isRequested[refusal.Position]
	})
	if len(results.Indexes) == 0 {
		return results, nil
	}
	if envelope.Kind != protocol.KindRequests {
		return results, s.addOwnerProof(ctx, results)
	}
	return results, s.addReceipts(ctx, results)
}
