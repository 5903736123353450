package sdk

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// An envelope is the requests that the parties order together. It has one outcome however often
// it is sent. Only a split, which split.go describes, moves requests to other envelopes.
type envelope struct {
	engine *Engine
	kind   protocol.EnvelopeKind
	// items is indexed by position.
	items   []item
	encoded *protocol.Envelope
	// releaseBytes returns the envelope's part of Engine.unorderedBytes, once.
	releaseBytes func()
	// endFlight tells the dispatcher, once, that the envelope no longer counts as in flight.
	endFlight func()
	splitState
	// ctx ends when every position has a result, or with the cause of those that have none.
	ctx   context.Context
	abort context.CancelCauseFunc

	mutex      sync.Mutex // guards the fields below
	isResolved []bool
	openCount  int
}

// runEnvelope sends those of items that a caller still waits for, and returns once
// each has its result and has released its load.
func (e *Engine) runEnvelope(kind protocol.EnvelopeKind, items []item) {
	startedAt, key := time.Now(), items[0].call.getBatcherKey()
	endFlight := sync.OnceFunc(func() { e.dispatcher.releaseLoad(release{endedKey: key}) })
	defer endFlight()
	byteCount, unorderedBytes := int64(measureItems(items).byteCount), e.unorderedBytes[items[0].call.getClass()]
	if unorderedBytes.Acquire(e.ctx, byteCount) != nil {
		byteCount = 0 // The Engine is closed, so the envelope ends at once.
	}
	releaseBytes := sync.OnceFunc(func() { unorderedBytes.Release(byteCount) })
	defer releaseBytes()
	items = e.removeAbandoned(items)
	if len(items) == 0 {
		return
	}
	e.removeUselessApprovals(items)
	e.sendItems(startedAt, kind, items, releaseBytes, endFlight)
}

// sendItems returns once each of items has its result. It uses one envelope, unless their approvals exceed its limits.
func (e *Engine) sendItems(startedAt time.Time, kind protocol.EnvelopeKind, items []item, releaseBytes, endFlight func()) {
	approvals, isFitting := collectApprovals(items)
	if !isFitting {
		e.sendHalves(startedAt, kind, items, releaseBytes, endFlight)
		return
	}
	sent := &envelope{
		engine: e, kind: kind, items: items, releaseBytes: releaseBytes, endFlight: endFlight,
		encoded:    e.encodeEnvelope(kind, items, approvals),
		isResolved: make([]bool, len(items)),
		openCount:  len(items),
	}
	// The timeout only frees the envelope. Each call has its own, which ends earlier.
	ctx, cancel := context.WithTimeout(e.ctx, e.config.CallTimeout+signingAllowance)
	defer cancel()
	sent.ctx, sent.abort = context.WithCancelCause(ctx)
	sent.runUntilEnded()
	e.metrics.envelopeRequests.Observe(float64(len(items)))
	e.metrics.envelopeSeconds.Observe(time.Since(startedAt).Seconds())
}

func measureItems(items []item) (total load) {
	for i := range items {
		total = total.addLoad(items[i].load)
	}
	return total
}

// removeAbandoned releases the load of the items that no caller waits for.
func (e *Engine) removeAbandoned(items []item) []item {
	class := items[0].call.getClass()
	var removed load
	items = slices.DeleteFunc(items, func(candidate item) bool {
		isAbandoned := !candidate.markSent()
		if isAbandoned {
			removed = removed.addLoad(candidate.load)
		}
		return isAbandoned
	})
	if removed.requestCount > 0 {
		e.dispatcher.releaseLoad(release{class: class, load: removed})
	}
	return items
}

func (e *Engine) encodeEnvelope(kind protocol.EnvelopeKind, items []item, approvals *approval.SectionBuilder) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilderOfKind(kind, e.config.SubmitterID)
	if kind == protocol.KindRequests && e.readiness.hasActiveRules(protocol.BlockVersion5) {
		builder.PackPrivatePayouts()
	}
	byteCount := 0
	for i := range items {
		byteCount += len(items[i].RequestID) + len(items[i].KeyID) + len(items[i].Message)
	}
	builder.Grow(len(items), byteCount)
	for i := range items {
		if request := &items[i].Request; !builder.AddRequest(request.RequestID, request.KeyID, request.Message) {
			panic(fmt.Sprintf("sdk: request %d of %d exceeds an envelope limit", i, len(items)))
		}
	}
	builder.AddApprovals(approvals.Encode())
	encoded, err := protocol.ParseEnvelope(builder.Sign(e.clusterID, time.Now().Add(protocol.DefaultEnvelopeLifetime), e.config.SubmitterKey))
	if err != nil {
		panic(fmt.Sprintf("sdk: the envelope of %d validated requests is invalid: %v", len(items), err))
	}
	return encoded
}

// runUntilEnded returns once each position has a result.
func (v *envelope) runUntilEnded() {
	v.submitInEachEpoch()
	if v.oldPositions != nil {
		v.submitAfterSplit()
	}
	unknown := Result{Err: context.Cause(v.ctx)}
	v.resolvePositions(v.listPositions(), false, func(int) Result { return unknown })
}

// submitInEachEpoch returns once ctx has ended, or oldPositions is set.
func (v *envelope) submitInEachEpoch() {
	for v.ctx.Err() == nil {
		current := v.engine.epoch.Load()
		runSubmission(v, current)
		if v.oldPositions != nil {
			return
		}
		if !epochs.HasEnded(current.ctx) && v.ctx.Err() == nil {
			v.abort(context.Cause(current.ctx))
		}
		select {
		case <-current.replaced:
		case <-v.ctx.Done():
		}
	}
}

func (v *envelope) listPositions() []uint32 {
	positions := make([]uint32, len(v.items))
	for i := range positions {
		positions[i] = uint32(i)
	}
	return positions
}

// resolvePositions delivers getResult(i) to positions[i], unless that has a result.
// isAnswered means that the results come from the cluster.
func (v *envelope) resolvePositions(positions []uint32, isAnswered bool, getResult func(i int) Result) {
	var resolved load
	v.mutex.Lock()
	for i, position := range positions {
		if v.isResolved[position] {
			continue
		}
		v.isResolved[position] = true
		v.openCount--
		if result := getResult(i); !v.returnToFirst(position, result) {
			v.items[position].deliverResult(result)
		}
		resolved = resolved.addLoad(v.items[position].load)
	}
	isFinished := v.openCount == 0
	v.mutex.Unlock()
	if resolved.requestCount > 0 {
		v.engine.dispatcher.releaseLoad(release{class: v.items[0].call.getClass(), load: resolved, isAnswered: isAnswered})
	}
	if isFinished {
		v.abort(nil)
	}
}

// hasOpenPosition reports whether one of positions has no result.
func (v *envelope) hasOpenPosition(positions []uint32) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.ContainsFunc(positions, func(position uint32) bool { return !v.isResolved[position] })
}

// dropAbandoned resolves the positions that no caller waits for, so that their tasks
// end. It is for an ordered envelope: until then the parties hold its load.
func (v *envelope) dropAbandoned() {
	var abandoned []uint32
	for position := range v.items {
		if v.items[position].call.hasLeft() {
			abandoned = append(abandoned, uint32(position))
		}
	}
	v.resolvePositions(abandoned, false, func(int) Result { return Result{} })
}
