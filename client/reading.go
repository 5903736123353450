package client

import (
	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

var errArchived = Errorf(CodeUnavailable, "the request is logged, but its message is archived; send the request again with its message to get the receipt")

// readPositions resolves the positions of a lookup or cancellation that have an
// entry, which it reads from one of sources.
func (e *exchange) readPositions(positions []uint32, sources protocol.PartySet) {
	for batch := range splitEvenly(positions, wire.MaxReadItems) {
		e.workers.Go(func() { e.readBatch(batch, sources) })
	}
}

func (e *exchange) readBatch(positions []uint32, sources protocol.PartySet) {
	var proven *evidence
	var source protocol.PartySet
	task := &coordinator.Task{Call: &e.call, Holders: sources, Threshold: 1}
	task.BeginSession = func(reader protocol.PartySet, _ [][]frost.Commitment) (*wire.Job, coordinator.FinishSession) {
		return &wire.Job{Kind: wire.Job_KIND_READ, Positions: positions}, func(results []*wire.JobResult) (culprits protocol.PartySet, err error) {
			if proven, err = e.verifyEvidence(positions, results[0], e.matchOwner); err != nil {
				return reader, err
			}
			source = reader
			return 0, nil
		}
	}
	if e.epoch.coordinator.RunTask(e.ctx, task) != nil {
		return
	}
	var logged, archived, cancelled []uint32
	var cancellations []*receipt.Cancellation
	for i, position := range positions {
		request := &e.requests[position]
		switch entry, err := receipt.ParseRequestEntry(proven.Entries[i]); {
		case err != nil:
			cancelled = append(cancelled, position)
			cancellations = append(cancellations, &receipt.Cancellation{RequestID: request.RequestID, Entry: proven.Entries[i], Proof: proven.getProof(i)})
		case len(proven.Messages[i]) == 0:
			archived = append(archived, position)
		default:
			request.KeyID, request.Message, logged = string(entry.KeyID), proven.Messages[i], append(logged, position)
		}
	}
	e.workers.Go(func() { e.signPositions(logged) })
	if sources &^= source; sources&e.client.connections.getResponsive() == 0 {
		e.resolvePositions(archived, func(int) Result { return Result{Err: errArchived} })
	} else {
		e.readPositions(archived, sources)
	}
	if len(cancelled) == 0 {
		return
	}
	note, err := e.waitForNote(proven.head)
	if err != nil {
		e.abort(err)
		return
	}
	e.resolvePositions(cancelled, func(i int) Result {
		cancellations[i].Proof.Checkpoint = note
		return Result{Err: newCancelledError(cancellations[i])}
	})
}

// matchOwner checks that entry i owns the request ID, and that its message, unless
// it is absent, opens the entry's commitment.
func (e *exchange) matchOwner(v *evidence, i int) bool {
	if len(v.Messages) != len(v.Entries) || string(receipt.ParseRequestID(v.Entries[i])) != e.requests[v.positions[i]].RequestID {
		return false
	}
	entry, err := receipt.ParseRequestEntry(v.Entries[i])
	return err != nil || len(v.Messages[i]) == 0 || entry.Commitment == receipt.ComputeCommitment(v.getSalt(i), v.Messages[i])
}
