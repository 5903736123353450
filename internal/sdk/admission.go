package sdk

import (
	"container/list"
	"sync"
	"time"
)

const (
	// bytesPerCost is the message size that weighs as much as one more request.
	bytesPerCost     = 1024
	maxInFlightBytes = 128 << 20
	// maxCallCost is the cost of the largest call of typical payouts.
	maxCallCost = 15000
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
	// priorityRead may use only half of the window.
	priorityRead
	priorityCount
)

// A waiter is a call that has sent nothing yet.
type waiter struct {
	load      load
	rank      priority
	arrivedAt time.Time
	// element is nil once the waiter has left its queue. admission.mutex guards it.
	element *list.Element
	// decided is closed once the fields below are set.
	decided    chan struct{}
	isAdmitted bool
	ticket     ticket
}

// waitQueue holds the waiters of one priority.
type waitQueue struct {
	waiters list.List // oldest first
	load    load
	// excess is the cost by which arrivals exceeded answers outside of stalls. The
	// rest of the queue is the backlog of a stall.
	excess float64
	// growingSince is zero unless excess is above a quarter of the window.
	growingSince time.Time
	// overloadedAt is the time of the latest refusal for overload.
	overloadedAt time.Time
}

// admission bounds the work in flight to a window, and queues the other calls.
//
// A queue forms for two reasons. In a stall the cluster answers nothing, and will
// drain the backlog afterwards: its calls wait for as long as their callers do, and
// the oldest goes first. Under overload the queue grows although the cluster answers.
// Then the newest goes first, so that admitted calls have hardly waited, and if the
// growth persists, the others are refused.
type admission struct {
	metrics *metrics

	mutex     sync.Mutex // guards the fields below
	hasQuorum bool
	window    window
	inFlight  load
	// answeredAt is the time of the latest answer, or when the Engine became busy.
	answeredAt time.Time
	queues     [priorityCount]waitQueue
}

func newAdmission(metrics *metrics) *admission { return &admission{metrics: metrics} }

// setQuorum records whether five parties are ready. No call is admitted without them.
func (a *admission) setQuorum(now time.Time, hasQuorum bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasQuorum = hasQuorum
	a.decideWaiters(now)
}

// hasRoom ignores the size of the call, so that a large one is never refused for its
// own size. Without overload, the large calls of a file may together fill as much as
// a single call could.
func (a *admission) hasRoom(now time.Time, callLoad load, rank priority) bool {
	limit := a.getWindowSize(now)
	if callLoad.requestCount >= targetEnvelopeLoad.requestCount && !a.window.remembersOverload(now) {
		limit = max(limit, maxCallCost)
	}
	return a.hasQuorum && a.inFlight.getCost()*float64(1+rank) < limit && a.inFlight.byteCount < maxInFlightBytes
}

func (a *admission) getWindowSize(now time.Time) float64 {
	return a.window.getSize(now, a.queues[priorityWrite].waiters.Len() > 0)
}

func (a *admission) isStalled(now time.Time) bool {
	return !a.hasQuorum || a.inFlight.requestCount > 0 && now.Sub(a.answeredAt) > a.window.getDuration()/2
}

func (a *admission) reserveLoad(now time.Time, callLoad load, rank priority) ticket {
	if a.inFlight.requestCount == 0 {
		a.answeredAt = now
		a.window.startPeriod(now)
	}
	issued := a.window.issueTicket(now, rank, a.inFlight.getCost())
	a.inFlight = a.inFlight.addLoad(callLoad)
	return issued
}

// enqueueCall admits the call at once, or returns its waiter. The caller must release
// the load of an admitted call.
func (a *admission) enqueueCall(now time.Time, callLoad load, rank priority) (ticket, *waiter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := &a.queues[rank]
	if queue.waiters.Len() == 0 && a.hasRoom(now, callLoad, rank) {
		return a.reserveLoad(now, callLoad, rank), nil
	}
	queued := &waiter{load: callLoad, rank: rank, arrivedAt: now, decided: make(chan struct{})}
	queued.element = queue.waiters.PushBack(queued)
	queue.load = queue.load.addLoad(callLoad)
	if !a.isStalled(now) {
		queue.excess += callLoad.getCost()
	}
	a.decideWaiters(now)
	return ticket{}, queued
}

// withdrawCall removes a waiter whose caller has left, and releases its load if it
// was admitted meanwhile.
func (a *admission) withdrawCall(now time.Time, queued *waiter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if queued.element != nil {
		a.queues[queued.rank].removeWaiter(queued)
	} else if queued.isAdmitted {
		a.inFlight = a.inFlight.subtractLoad(queued.load)
		a.decideWaiters(now)
	}
}

// releaseLoad ends admitted work. answered is the ticket of one of its calls, or nil
// if the cluster did not answer it.
func (a *admission) releaseLoad(now time.Time, done load, answered *ticket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inFlight = a.inFlight.subtractLoad(done)
	if answered != nil {
		queue := &a.queues[answered.rank]
		queue.excess = max(queue.excess-done.getCost(), 0)
		a.answeredAt = now
		a.window.recordAnswer(now, done.getCost(), *answered)
	}
	a.decideWaiters(now)
}

// reviewWaiters must be called periodically, until it reports that no call is in progress.
func (a *admission) reviewWaiters(now time.Time) (isIdle bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decideWaiters(now)
	waitingCount := a.queues[priorityWrite].load.requestCount + a.queues[priorityRead].load.requestCount
	a.metrics.inFlightRequests.Set(float64(a.inFlight.requestCount))
	a.metrics.waitingRequests.Set(float64(waitingCount))
	a.metrics.requestLimit.Set(a.getWindowSize(now))
	return a.inFlight.requestCount+waitingCount == 0
}

func (a *admission) decideWaiters(now time.Time) {
	for rank := range priorityCount {
		if queue := &a.queues[rank]; queue.waiters.Len() > 0 {
			a.admitWaiters(now, queue)
			a.refuseWaiters(now, queue)
		}
	}
}

func (a *admission) admitWaiters(now time.Time, queue *waitQueue) {
	for queue.waiters.Len() > 0 {
		next := queue.waiters.Front().Value.(*waiter)
		if !queue.growingSince.IsZero() {
			next = queue.waiters.Back().Value.(*waiter)
		}
		if !a.hasRoom(now, next.load, next.rank) {
			return
		}
		next.isAdmitted, next.ticket = true, a.reserveLoad(now, next.load, next.rank)
		queue.removeWaiter(next)
	}
}

// refuseWaiters enforces maxWaitingLoad. Under overload it also refuses the waiters
// that are older than a sixth of the window's duration.
func (a *admission) refuseWaiters(now time.Time, queue *waitQueue) {
	isOverloaded := a.detectOverload(now, queue)
	for queue.waiters.Len() > 1 || isOverloaded && queue.waiters.Len() > 0 {
		oldest := queue.waiters.Front().Value.(*waiter)
		isExpired := isOverloaded && now.Sub(oldest.arrivedAt) > a.window.getDuration()/6
		if !isExpired && !queue.load.exceedsLimit(maxWaitingLoad) {
			return
		}
		if isExpired {
			queue.overloadedAt = now
			if oldest.rank == priorityWrite {
				a.window.recordOverload(now)
			}
		}
		queue.removeWaiter(oldest)
	}
}

// detectOverload reports whether the queue has grown for two window durations, or by
// four windows besides its oldest call, or was overloaded within the last duration.
func (a *admission) detectOverload(now time.Time, queue *waitQueue) bool {
	if a.isStalled(now) || queue.waiters.Len() == 0 {
		queue.growingSince = time.Time{}
		return false
	}
	size, duration := a.window.getFullSize(now), a.window.getDuration()
	if queue.excess <= size/4 {
		queue.growingSince = time.Time{}
	} else if queue.growingSince.IsZero() {
		queue.growingSince = now
	}
	oldest := queue.waiters.Front().Value.(*waiter)
	return now.Sub(queue.overloadedAt) < duration ||
		!queue.growingSince.IsZero() && now.Sub(queue.growingSince) > 2*duration ||
		queue.excess-oldest.load.getCost() > 4*size
}

// removeWaiter decides removed by its isAdmitted.
func (q *waitQueue) removeWaiter(removed *waiter) {
	q.waiters.Remove(removed.element)
	removed.element = nil
	q.load = q.load.subtractLoad(removed.load)
	q.excess = min(q.excess, q.load.getCost())
	if q.waiters.Len() == 0 {
		q.growingSince = time.Time{}
	}
	close(removed.decided)
}
