package sdk

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// An envelope waits for the parties' archives if one of its requests retries an old entry. Its other requests
// must not, so three equal reports of those positions split it: the others are sent again in a fresh part. A retry
// is always safe. The old requests wait outside the grant, in a part of their own unless they are most of the envelope.
//
// The first envelope can still log a request that a part has refused. Such a request goes back to the first
// envelope, whose outcome then decides it. If that takes long, the request's outcome is reported as unknown.

// maxOldCost bounds the old requests that wait. Further ones get errTooManyOld, since their credits would delay new payouts.
const maxOldCost = credit.MaxCallCost

var (
	errTooManyOld         = errors.New("too many requests of this client wait for old log entries")
	errUnconfirmedRefusal = errors.New("the request was refused, but an earlier envelope that waits for old log entries can still log it")
)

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

// submitAfterSplit runs the parts, and then gets the results of the requests that they have left open from v's own outcome.
func (v *envelope) submitAfterSplit() {
	old, fresh := v.dividePositions()
	v.oldPositions, v.isSplit, v.isOld = nil, true, true
	v.engine.metrics.splitEnvelopes.Inc()
	v.watchArchiveWait(old)
	oldLoad, freshLoad := v.measurePositions(old), v.measurePositions(fresh)
	// The parts end with v, so v stays open while they run.
	v.addOpenCount(1)
	if oldCost := int64(oldLoad.getCost()); v.engine.oldCost.TryAcquire(oldCost) {
		defer v.engine.oldCost.Release(oldCost)
		v.releaseCredits(old, oldLoad)
	} else {
		v.resolvePositions(old, false, func(int) Result { return Result{Err: errTooManyOld} })
		old = nil
	}
	var oldWorker sync.WaitGroup
	// The parties wait for the first envelope anyway, and a second wait would only halve their rate. But
	// an open submission takes their memory, so v itself stays open only if it is not much larger.
	if len(old) > 0 && oldLoad.getCost() < freshLoad.getCost() {
		oldPart := v.takePart(old)
		oldPart.isOld = true
		oldWorker.Go(oldPart.runUntilEnded)
	}
	if len(fresh) > 0 {
		freshPart := v.takePart(fresh)
		freshPart.releaseBytes = v.releaseBytes
		freshPart.runUntilEnded()
		defer time.AfterFunc(v.engine.getShortWait(), func() {
			v.resolvePositions(fresh, false, func(int) Result { return Result{Err: errUnconfirmedRefusal} })
		}).Stop()
	}
	v.releaseBytes()
	v.endFlight()
	oldWorker.Wait()
	v.addOpenCount(-1)
	v.submitInEachEpoch()
}

// dividePositions divides the open positions. Requests with the same ID stay together, and so keep their order.
func (v *envelope) dividePositions() (old, fresh []uint32) {
	isOldID := make(map[string]bool)
	for position := range v.items {
		if _, isOld := slices.BinarySearch(v.oldPositions, uint32(position)); isOld {
			isOldID[v.items[position].getCanonicalID()] = true
		}
	}
	for _, position := range v.listOpenPositions() {
		if isOldID[v.items[position].getCanonicalID()] {
			old = append(old, position)
		} else {
			fresh = append(fresh, position)
		}
	}
	return old, fresh
}

func (v *envelope) measurePositions(positions []uint32) (total load) {
	for _, position := range positions {
		total = total.addLoad(v.items[position].load)
	}
	return total
}

// addOpenCount ends v if nothing is open afterwards.
func (v *envelope) addOpenCount(change int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.openCount += change
	if v.openCount == 0 {
		v.abort(nil)
	}
}

// takePart moves the requests at positions to a new envelope.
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
	approvals, _ := collectApprovals(part.items) // A subset fits if the whole does.
	part.encoded = v.engine.encodeEnvelope(v.kind, part.items, approvals)
	return part
}

// returnToFirst reports whether the result for position is a refusal that the first envelope can still
// contradict. It has then reopened the request there, without its credits. An ID that is logged stays so, and a read logs nothing.
func (v *envelope) returnToFirst(position uint32, result Result) bool {
	if v.first == nil || v.items[position].call.getClass().isReadOnly() {
		return false
	}
	refusal, isRefusal := errors.AsType[*RefusalError](result.Err)
	if !isRefusal || refusal.Code == wire.Refusal_CODE_REQUEST_ID_CONFLICT || refusal.Code == wire.Refusal_CODE_CANCELLED {
		return false
	}
	first, firstPosition := v.first, v.firstPositions[position]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	first.isResolved[firstPosition], first.items[firstPosition].load = false, load{}
	first.openCount++
	return true
}

// releaseCredits takes positions, whose load is released, out of the grant. No submission of v may be running.
func (v *envelope) releaseCredits(positions []uint32, released load) {
	for _, position := range positions {
		v.items[position].load = load{}
	}
	v.engine.dispatcher.releaseLoad(release{class: v.items[0].call.getClass(), load: released})
}

func (v *envelope) listOpenPositions() []uint32 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(v.listPositions(), func(position uint32) bool { return v.isResolved[position] })
}
