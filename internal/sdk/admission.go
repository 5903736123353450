package sdk

import (
	"container/list"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// bytesPerCost is the message size that weighs as much as one more request.
	bytesPerCost     = 1024
	maxInFlightBytes = 128 << 20
	// maxCallCost is the cost of the largest call of typical payouts.
	maxCallCost = 15000
	// stallCreditFactor allows for a capacity that is known only as the recent demand.
	stallCreditFactor = 1.25
	// While half of the window is in use, reads get 1/readShareDivisor of the capacity, except in a stall,
	// and may be ahead of that rate by maxReadBurst.
	readShareDivisor = 128
	maxReadBurst     = 50 * time.Millisecond
)

// maxWaitingLoad bounds the waiters of one priority. It holds ten seconds of payouts
// at 12,000 a second.
var maxWaitingLoad = load{1 << 17, 128 << 20}

// load is an amount of work.
type load struct{ requestCount, byteCount int }

func (l load) addLoad(other load) load {
	return load{l.requestCount + other.requestCount, l.byteCount + other.byteCount}
}

func (l load) subtractLoad(other load) load {
	return load{l.requestCount - other.requestCount, l.byteCount - other.byteCount}
}

func (l load) exceedsLimit(limit load) bool {
	return l.requestCount > limit.requestCount || l.byteCount > limit.byteCount
}

// getCost returns the work in units of a request with a typical payout message.
func (l load) getCost() float64 {
	return 0.7 * (float64(l.requestCount) + float64(l.byteCount)/bytesPerCost)
}

// priority orders the calls that wait for admission.
type priority int

const (
	priorityWrite priority = iota
	// priorityRead is paced once half of the window is in use.
	priorityRead
	priorityCount
)

func (c *call) getPriority() priority {
	if c.kind == protocol.KindLookups || c.kind == protocol.KindAllowances {
		return priorityRead
	}
	return priorityWrite
}

// A verdict ends a call's wait for admission.
type verdict int

const (
	verdictAdmitted verdict = iota + 1
	verdictOverloaded
	// verdictExpired means that the call has waited for admission.maxWait.
	verdictExpired
)

// waitQueue holds the waiters of one priority.
type waitQueue struct {
	waiters list.List // of *call, oldest first
	load    load
	// largeCalls holds the waiters that exceed targetEnvelopeLoad, so maxWaitingLoad allows about 500.
	largeCalls []*call
	// excess is the cost by which arrivals exceeded answers. A stall counts as answering at
	// stallCreditFactor times the capacity, so the rest of the queue is its backlog.
	excess float64
	// growingSince is zero unless getGrowth is above a quarter of the window.
	growingSince time.Time
	// overloadedAt is the time of the latest refusal for overload.
	overloadedAt time.Time
	// hasExpiredCall is set from the expiry of a call until the queue is empty.
	hasExpiredCall bool
}

// admission bounds the work in flight to a window, and queues the other calls.
//
// A queue forms for two reasons. In a stall the cluster answers nothing, and will
// drain the backlog afterwards: its calls wait for as long as their callers do, and
// the oldest goes first. Under overload calls arrive faster than the cluster can answer.
// Then the newest goes first, so that admitted calls have hardly waited, and if the
// growth persists, the others are refused. The newest also goes first after a stall in
// which calls have expired: draining that backlog in order would make all new calls late.
//
// It reads no clock, and is not safe for concurrent use.
type admission struct {
	maxWait time.Duration
	// hasQuorum is whether five parties are ready. No call is admitted without them.
	hasQuorum bool
	// isRecovering is whether the quorum depends on a party that was absent a moment ago.
	isRecovering bool
	// hasMessageBacklog is whether the messages of admitted lookups wait for the links. No read is admitted then.
	hasMessageBacklog bool

	window   window
	inFlight load
	// answeredAt is the time of the latest answer, or when the Engine became busy.
	answeredAt time.Time
	// decidedAt is the time of the latest call of decideCalls.
	decidedAt time.Time
	// readsPacedUntil is when the reads that were admitted beyond half of the window have had their share.
	readsPacedUntil time.Time
	queues          [priorityCount]waitQueue
	// decided holds the calls whose verdicts decideCalls has not yet returned.
	decided []*call
}

// hasRoom ignores the size of the call, so that a large one is never refused for its
// own size. Without overload, the large calls of a file may together fill as much as
// a single call could.
func (a *admission) hasRoom(now time.Time, candidate *call) bool {
	if a.hasMessageBacklog && candidate.getPriority() == priorityRead {
		return false
	}
	limit := a.window.getSize(now)
	if candidate.load.requestCount >= targetEnvelopeLoad.requestCount && !a.window.isSaturated(now) {
		limit = max(limit, maxCallCost)
	}
	hasReadShare := candidate.getPriority() == priorityRead && !a.isStalled(now) && a.readsPacedUntil.Sub(now) <= maxReadBurst
	fitsWindow := a.inFlight.getCost()*float64(1+candidate.getPriority()) < limit
	return a.hasQuorum && !now.Before(a.window.pacedUntil) && (fitsWindow || hasReadShare) && a.inFlight.byteCount < maxInFlightBytes
}

func (a *admission) isStalled(now time.Time) bool {
	return !a.hasQuorum || a.isRecovering || a.inFlight.requestCount > 0 && now.Sub(a.answeredAt) > a.window.getDuration()/2
}

// hasExcess reports whether writes arrive faster than the cluster can answer them.
func (a *admission) hasExcess(now time.Time) bool {
	writes := &a.queues[priorityWrite]
	return !writes.growingSince.IsZero() || a.isOverloaded(now, writes)
}

// isBacklogged reports whether calls wait for the cluster's capacity, and not for the end of a stall.
func (a *admission) isBacklogged(now time.Time) bool {
	return a.countWaiting() > 0 && !a.isStalled(now) || a.hasExcess(now)
}

func (a *admission) admitCall(now time.Time, admitted *call) {
	if a.inFlight.requestCount == 0 {
		a.answeredAt = now
	}
	if admitted.getPriority() == priorityRead && 2*a.inFlight.getCost() >= a.window.getSize(now) {
		seconds := readShareDivisor * admitted.load.getCost() / a.window.getCapacity(now)
		a.readsPacedUntil = now.Add(max(a.readsPacedUntil.Sub(now), 0) + time.Duration(seconds*float64(time.Second)))
	}
	a.inFlight = a.inFlight.addLoad(admitted.load)
	admitted.ticket = a.window.issueTicket(now, admitted, a.inFlight)
	if a.window.isSaturated(now) || a.hasExcess(now) {
		a.window.paceCall(now, admitted.load.getCost())
	}
	a.recordVerdict(admitted, verdictAdmitted)
}

func (a *admission) recordVerdict(decided *call, given verdict) {
	a.withdrawCall(decided)
	decided.verdict = given
	a.decided = append(a.decided, decided)
}

// enqueueCall gives arrived its verdict at this or a later call of decideCalls. The
// load of an admitted call must be released.
func (a *admission) enqueueCall(now time.Time, arrived *call) {
	queue := &a.queues[arrived.getPriority()]
	if queue.waiters.Len() == 0 && a.hasRoom(now, arrived) {
		a.admitCall(now, arrived)
		return
	}
	arrived.element = queue.waiters.PushBack(arrived)
	queue.load = queue.load.addLoad(arrived.load)
	queue.excess += arrived.load.getCost()
	if arrived.load.exceedsLimit(targetEnvelopeLoad) {
		queue.largeCalls = append(queue.largeCalls, arrived)
	}
}

// withdrawCall removes a call from its queue, if it waits.
func (a *admission) withdrawCall(removed *call) {
	if removed.element == nil {
		return
	}
	queue := &a.queues[removed.getPriority()]
	queue.waiters.Remove(removed.element)
	removed.element = nil
	if removed.load.exceedsLimit(targetEnvelopeLoad) {
		queue.largeCalls = slices.DeleteFunc(queue.largeCalls, func(large *call) bool { return large == removed })
	}
	queue.load = queue.load.subtractLoad(removed.load)
	queue.excess = min(queue.excess, queue.load.getCost())
	if queue.waiters.Len() == 0 {
		queue.growingSince, queue.hasExpiredCall = time.Time{}, false
	}
}

// releaseLoad ends admitted work. answered is the ticket of one of its calls, or nil
// if the cluster did not answer it.
func (a *admission) releaseLoad(now time.Time, done load, answered *ticket) {
	a.inFlight = a.inFlight.subtractLoad(done)
	if answered != nil {
		queue := &a.queues[answered.rank]
		queue.excess = max(queue.excess-done.getCost(), 0)
		a.answeredAt = now
		writes := &a.queues[priorityWrite]
		a.window.recordAnswer(now, done.getCost(), *answered, demand{
			inFlight: a.inFlight.addLoad(done), hasWaiters: writes.waiters.Len() > 0, isOverloaded: a.isOverloaded(now, writes),
		})
	}
}

// decideCalls returns the calls that have a new verdict. It must be called after the
// other methods, and periodically while calls wait.
func (a *admission) decideCalls(now time.Time) (decided []*call) {
	if a.isRecovering {
		a.window.forgetLateRounds()
	}
	for rank := range priorityCount {
		queue := &a.queues[rank]
		a.measureGrowth(now, queue)
		a.admitWaiters(now, queue)
		a.refuseWaiters(now, queue)
	}
	decided, a.decided, a.decidedAt = a.decided, nil, now
	return decided
}

// countWaiting returns the number of requests in the queues.
func (a *admission) countWaiting() int {
	return a.queues[priorityWrite].load.requestCount + a.queues[priorityRead].load.requestCount
}

func (a *admission) listWaiting() (calls []*call) {
	for rank := range priorityCount {
		for element := a.queues[rank].waiters.Front(); element != nil; element = element.Next() {
			calls = append(calls, element.Value.(*call))
		}
	}
	return calls
}

func (a *admission) admitWaiters(now time.Time, queue *waitQueue) {
	for queue.waiters.Len() > 0 {
		next := queue.getOldest()
		if !queue.growingSince.IsZero() || queue.hasExpiredCall {
			next = queue.waiters.Back().Value.(*call)
		}
		if !a.hasRoom(now, next) {
			return
		}
		a.admitCall(now, next)
	}
}

// refuseWaiters enforces maxWait and maxWaitingLoad. Under overload it also refuses
// the calls that have waited for a sixth of the window's duration.
func (a *admission) refuseWaiters(now time.Time, queue *waitQueue) {
	isOverloaded := a.isOverloaded(now, queue)
	for queue.waiters.Len() > 0 {
		oldest := queue.getOldest()
		switch age := now.Sub(oldest.arrivedAt); {
		case isOverloaded && age > a.window.getDuration()/6:
			queue.overloadedAt = now
			a.recordVerdict(oldest, verdictOverloaded)
		case age > a.maxWait:
			queue.hasExpiredCall = true
			a.recordVerdict(oldest, verdictExpired)
		case queue.waiters.Len() > 1 && queue.load.exceedsLimit(maxWaitingLoad):
			a.recordVerdict(oldest, verdictOverloaded)
		default:
			return
		}
	}
}

// measureGrowth does not count the time of a recovery as growth.
func (a *admission) measureGrowth(now time.Time, queue *waitQueue) {
	if a.isStalled(now) {
		queue.excess = max(queue.excess-stallCreditFactor*a.window.getDrainRate(now)*now.Sub(a.decidedAt).Seconds(), 0)
	}
	if queue.getGrowth() <= a.window.getSize(now)/4 {
		queue.growingSince = time.Time{}
	} else if queue.growingSince.IsZero() || a.isRecovering {
		queue.growingSince = now
	}
}

// isOverloaded reports whether the queue has grown for two window durations, or by
// four windows, or was overloaded within the last duration.
// Within four durations of an overload, any growth counts as its continuation.
func (a *admission) isOverloaded(now time.Time, queue *waitQueue) bool {
	duration, sinceOverload := a.window.getDuration(), now.Sub(queue.overloadedAt)
	if queue.growingSince.IsZero() {
		return sinceOverload < duration
	}
	maxBurstCost := 4 * a.window.getClusterCapacity(now) * duration.Seconds()
	return sinceOverload < 4*duration || now.Sub(queue.growingSince) > 2*duration || queue.getGrowth() > maxBurstCost
}

func (q *waitQueue) getOldest() *call { return q.waiters.Front().Value.(*call) }

// getGrowth returns the excess besides the largest call, which is no overload by itself.
func (q *waitQueue) getGrowth() float64 {
	largestCost := 0.0
	for _, large := range q.largeCalls {
		largestCost = max(largestCost, large.load.getCost())
	}
	return q.excess - largestCost
}
