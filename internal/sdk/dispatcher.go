package sdk

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// inboxSignalCount is the number of new requests that wake a busy dispatcher early.
	inboxSignalCount = 256
	// releaseQueueSize exceeds the tasks that finish while the dispatcher takes one step.
	// A full queue blocks them.
	releaseQueueSize = 1024
)

// callStack passes calls to the dispatcher without a lock. Its size is bounded by the
// callers, each of which waits for its call.
type callStack struct{ top atomic.Pointer[callNode] }

type callNode struct {
	call *call
	next *callNode
}

func (s *callStack) pushCall(pushed *call) {
	node := &callNode{call: pushed, next: s.top.Load()}
	for !s.top.CompareAndSwap(node.next, node) {
		node.next = s.top.Load()
	}
}

// takeCalls empties the stack, and returns the oldest call first.
func (s *callStack) takeCalls() (calls []*call) {
	for node := s.top.Swap(nil); node != nil; node = node.next {
		calls = append(calls, node.call)
	}
	slices.Reverse(calls)
	return calls
}

// A release ends admitted work.
type release struct {
	class callClass
	load  load
	// isAnswered means that the cluster has answered the load.
	isAnswered bool
	// endedKey is set if an envelope of that batcher has ended.
	endedKey batcherKey
}

// A batcherKey identifies the calls that may share an envelope, whose load is released to one class.
type batcherKey struct {
	kind           protocol.EnvelopeKind
	isPrerequisite bool
}

func (c *call) getBatcherKey() batcherKey {
	return batcherKey{c.kind, c.getClass() == classPrerequisite}
}

// dispatcher is the one goroutine that admits calls and merges them into envelopes.
// Callers share no mutex with it: tens of thousands of them would form a convoy, and
// the answers that make room for them would wait behind it.
type dispatcher struct {
	engine *Engine
	wake   chan struct{}
	// arrived holds new calls, with arrivedCount requests, and withdrawn those whose
	// callers left before they were sent.
	arrived, withdrawn callStack
	arrivedCount       atomic.Int64
	// isListening is false while a timer will wake the dispatcher in time for a new call.
	isListening atomic.Bool
	// isRecovering is passed on to the admission.
	isRecovering atomic.Bool
	// hasWaiters is whether calls wait for admission.
	hasWaiters atomic.Bool
	// demandedCost is the cost of the calls that are in flight or wait.
	demandedCost atomic.Int64
	// isExcessive is the field of credit.Demand.
	isExcessive atomic.Bool
	// grant is what the pongs of the ready parties say together. It is never nil, and its Limit is 0 unless there are five.
	grant    atomic.Pointer[credit.Grant]
	releases chan release

	// The goroutine owns the fields below.
	admission admission
	batchers  map[batcherKey]*batcher
}

func newDispatcher(engine *Engine) *dispatcher {
	d := &dispatcher{
		engine:   engine,
		wake:     make(chan struct{}, 1),
		releases: make(chan release, releaseQueueSize),
		batchers: map[batcherKey]*batcher{{protocol.KindLookups, true}: {jitter: rand.Float64()}},
	}
	d.grant.Store(new(credit.Grant))
	d.admission.maxWait = engine.config.CallTimeout - signingAllowance
	for _, kind := range []protocol.EnvelopeKind{protocol.KindRequests, protocol.KindCancellations, protocol.KindLookups, protocol.KindAllowances, protocol.KindKeys} {
		d.batchers[batcherKey{kind: kind}] = &batcher{jitter: rand.Float64()}
	}
	return d
}

func (d *dispatcher) addCall(added *call) {
	d.arrived.pushCall(added)
	count := int64(added.load.requestCount)
	total := d.arrivedCount.Add(count)
	if total >= inboxSignalCount && total-count < inboxSignalCount || d.isListening.Load() && d.isListening.Swap(false) {
		wait.SendSignal(d.wake)
	}
}

// setGrant wakes the dispatcher only if a quorum has appeared. A later grant concerns only
// calls that wait, for which it has a timer.
func (d *dispatcher) setGrant(grant credit.Grant) {
	if previous := d.grant.Swap(&grant); previous.Limit == 0 && grant.Limit > 0 {
		wait.SendSignal(d.wake)
	}
}

func (d *dispatcher) getGrant() credit.Grant { return *d.grant.Load() }

func (d *dispatcher) getPingInterval() time.Duration {
	return computePingInterval(d.getGrant(), d.hasWaiters.Load())
}

func computePingInterval(grant credit.Grant, hasWaiters bool) time.Duration {
	if hasWaiters {
		return busyPingInterval + grant.EnvelopeGap
	}
	return busyPingInterval + min(pingGapCount*grant.EnvelopeGap, credit.MaxEnvelopeGap)
}

func (d *dispatcher) releaseLoad(released release) {
	select {
	case d.releases <- released:
	case <-d.engine.ctx.Done():
	}
}

// dispatchCalls returns once the Engine is closed, and has then ended the unsent calls.
func (d *dispatcher) dispatchCalls() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-d.wake:
		case <-timer.C:
		case released := <-d.releases:
			d.applyRelease(time.Now(), released)
		case <-d.engine.ctx.Done():
			d.refuseUnsent(context.Cause(d.engine.ctx))
			return
		}
		now := time.Now()
		for range len(d.releases) {
			d.applyRelease(now, <-d.releases)
		}
		d.admitCalls(now)
		if delay, isBusy := d.startEnvelopes(now); isBusy {
			timer.Reset(delay)
		}
	}
}

func (d *dispatcher) applyRelease(now time.Time, released release) {
	d.admission.releaseLoad(now, released.class, released.load, released.isAnswered)
	if released.endedKey.kind != 0 {
		d.batchers[released.endedKey].inFlightCount--
		d.admission.envelopeCount--
	}
}

// admitCalls passes the admitted calls to the batchers, and ends the refused ones.
func (d *dispatcher) admitCalls(now time.Time) {
	d.admission.grant, d.admission.isRecovering = d.getGrant(), d.isRecovering.Load()
	d.admission.hasWriteMessageBacklog = d.engine.messages.hasBacklog()
	d.admission.hasMessageBacklog = d.admission.hasWriteMessageBacklog || d.engine.readMessages.hasBacklog()
	withdrawn := d.withdrawn.takeCalls()
	d.arrivedCount.Store(0)
	for _, arrived := range d.arrived.takeCalls() {
		d.admission.enqueueCall(now, arrived)
	}
	for _, left := range withdrawn {
		d.admission.withdrawCall(left)
	}
	var timeoutErr error
	for _, decided := range d.admission.decideCalls(now) {
		switch decided.verdict {
		case verdictAdmitted:
			d.batchers[decided.getBatcherKey()].addCall(now, decided, d.admission.grant)
		case verdictOverloaded:
			decided.refuseCall(ErrOverloaded)
		case verdictCutOff:
			decided.dropUnadmitted()
		case verdictExpired:
			if timeoutErr == nil {
				timeoutErr = d.describeExpiry(now)
			}
			decided.refuseCall(timeoutErr)
		}
	}
	d.isExcessive.Store(d.admission.isExcessive())
	inFlight, waiting := d.admission.getInFlight(), d.admission.getWaiting()
	d.hasWaiters.Store(waiting.requestCount > 0)
	d.demandedCost.Store(int64(math.Ceil(d.admission.getSpentCredits() + waiting.getCost())))
	d.engine.metrics.inFlightRequests.Set(float64(inFlight.requestCount))
	d.engine.metrics.waitingRequests.Set(float64(waiting.requestCount))
}

func (d *dispatcher) describeExpiry(now time.Time) error {
	if d.admission.isAnswering(now) {
		return ErrOverloaded
	}
	if err := d.engine.findOutageCause(); err != nil {
		return err
	}
	return fmt.Errorf("the cluster did not finish earlier requests within %s", d.admission.maxWait)
}

// startEnvelopes returns the time to the next step, if there is unsent work.
func (d *dispatcher) startEnvelopes(now time.Time) (delay time.Duration, isBusy bool) {
	delay, isBusy = busyPingInterval, d.admission.getWaiting().requestCount > 0
	for key, merged := range d.batchers {
		envelopes, remainingGap := merged.takeEnvelopes(now, d.admission.grant)
		d.admission.envelopeCount += len(envelopes)
		for _, items := range envelopes {
			go d.engine.runEnvelope(key.kind, items)
		}
		if remainingGap > 0 {
			delay, isBusy = min(delay, remainingGap), true
		}
	}
	d.isListening.Store(!isBusy)
	if !isBusy && d.arrived.top.Load() != nil {
		wait.SendSignal(d.wake)
	}
	return delay, isBusy
}

func (d *dispatcher) refuseUnsent(cause error) {
	for _, unsent := range append(d.arrived.takeCalls(), d.admission.listWaiting()...) {
		unsent.refuseCall(cause)
	}
	for _, merged := range d.batchers {
		for i := range merged.pending {
			merged.pending[i].call.refuseCall(cause)
		}
	}
}
