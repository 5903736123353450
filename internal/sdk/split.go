package sdk

import (
	"context"
	"errors"
	"slices"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// An envelope waits for the parties' archives if one of its requests retries an old entry. Its other requests
// must not, so three equal reports of those positions split it: the old requests and the others are sent again, in
// two parts. A retry is always safe. The first envelope can still log a request that a part has refused, so such a request
// goes back to the first envelope, whose outcome then decides it.

// maxOldCost bounds the old requests that wait outside the grant. Further ones keep their credits.
const maxOldCost = credit.MaxCallCost

// splitState is the part of an envelope that this file uses.
type splitState struct {
	// oldPositions is set by the submission that ends for a split.
	oldPositions []uint32
	// isSplit is true for an envelope that has been split, and for its parts. None is split again.
	isSplit bool
	// isOld defers the signing until the outcome, so that the wait holds no nonces.
	isOld bool
	// first is the envelope from which a part was taken. firstPositions has each request's position there.
	first          *envelope
	firstPositions []uint32
}

// handleOldPositions ends the submission for a split, unless it has an outcome.
func (s *submission) handleOldPositions(id protocol.PartyID, report *wire.OldPositions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The context is checked first: splitState changes once it has ended.
	if s.ctx.Err() != nil || s.isSplit || s.isOrdered() || len(report.Positions) == 0 || !s.oldReports.addAnswer(id, report) {
		return
	}
	s.oldPositions = report.Positions
	s.cancel()
}

// runParts returns once the parts have ended. The positions that are open then are left to v itself.
func (v *envelope) runParts() {
	var old, fresh []uint32
	for _, position := range v.listOpenPositions() {
		if _, isOld := slices.BinarySearch(v.oldPositions, position); isOld {
			old = append(old, position)
		} else {
			fresh = append(fresh, position)
		}
	}
	v.oldPositions, v.isSplit, v.isOld = nil, true, true
	v.engine.metrics.splitEnvelopes.Inc()
	if len(fresh) == 0 {
		return
	}
	freshPart, oldPart := v.takePart(fresh), v.takePart(old)
	oldPart.isOld = true
	isReleased, restoreCost := oldPart.releaseCredits()
	defer restoreCost()
	oldEnded := make(chan struct{})
	go func() {
		defer close(oldEnded)
		oldPart.runUntilEnded()
	}()
	freshPart.releaseBytes = v.releaseBytes
	freshPart.runUntilEnded()
	if isReleased {
		v.endFlight()
	}
	<-oldEnded
	if len(v.listOpenPositions()) == 0 {
		v.abort(nil)
	}
}

// takePart moves the requests at positions to a new envelope, which has ended if there are none.
func (v *envelope) takePart(positions []uint32) *envelope {
	part := &envelope{
		engine: v.engine, kind: v.kind, releaseBytes: func() {}, isResolved: make([]bool, len(positions)), openCount: len(positions),
		splitState: splitState{isSplit: true, first: v, firstPositions: positions},
	}
	part.ctx, part.abort = context.WithCancelCause(v.ctx)
	v.mutex.Lock()
	for _, position := range positions {
		part.items, v.isResolved[position] = append(part.items, v.items[position]), true
	}
	v.openCount -= len(positions)
	v.mutex.Unlock()
	if len(positions) == 0 {
		part.abort(nil)
	} else {
		approvals, _ := collectApprovals(part.items) // A subset fits if the whole does.
		part.encoded = v.engine.encodeEnvelope(v.kind, part.items, approvals)
	}
	return part
}

// returnToFirst reports whether the result for position is a refusal that the first envelope can still
// contradict. It has then reopened the request there. An ID that is logged stays so, and a read logs nothing.
func (v *envelope) returnToFirst(position uint32, result Result) bool {
	if v.first == nil || v.items[position].call.getClass() == classRead {
		return false
	}
	refusal, isRefusal := errors.AsType[*RefusalError](result.Err)
	if !isRefusal || refusal.Code == wire.Refusal_CODE_REQUEST_ID_CONFLICT || refusal.Code == wire.Refusal_CODE_CANCELLED {
		return false
	}
	first, firstPosition := v.first, v.firstPositions[position]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	first.isResolved[firstPosition], first.items[firstPosition].load = false, v.items[position].load
	first.openCount++
	return true
}

// releaseCredits takes the open requests out of the grant, so that their wait delays no other call, unless
// that exceeds maxOldCost. No submission of v may be running. The caller calls restoreCost once v has ended.
func (v *envelope) releaseCredits() (isReleased bool, restoreCost func()) {
	var released load
	positions := v.listOpenPositions()
	for _, position := range positions {
		released = released.addLoad(v.items[position].load)
	}
	cost := int64(released.getCost())
	if !v.engine.oldCost.TryAcquire(cost) {
		return false, func() {}
	}
	for _, position := range positions {
		v.items[position].load = load{}
	}
	if released.requestCount > 0 {
		v.engine.dispatcher.releaseLoad(release{class: v.items[0].call.getClass(), load: released})
	}
	return true, func() { v.engine.oldCost.Release(cost) }
}

// submitAfterSplit gets the results of the requests that the parts have left open, from v's own outcome.
func (v *envelope) submitAfterSplit() {
	v.runParts()
	isReleased, restoreCost := v.releaseCredits()
	defer restoreCost()
	if isReleased {
		v.releaseBytes()
		v.endFlight()
	}
	v.submitInEachEpoch()
}

func (v *envelope) listOpenPositions() []uint32 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(v.listPositions(), func(position uint32) bool { return v.isResolved[position] })
}
