package client

import (
	"context"
	"sync"
	"time"
)

const (
	// The window holds windowDuration of work at the cluster's capacity, which is
	// therefore the latency under overload.
	windowDuration = 600 * time.Millisecond
	// nominalCapacity, in requests a second, is assumed unless more is measured or
	// calls were refused within the last capacityMemory.
	nominalCapacity = 12000
	minCapacity     = 400
	capacityMemory  = 10 * time.Second
	// measurementPeriod is the least time over which throughput is measured.
	measurementPeriod = 300 * time.Millisecond
	// maxWait lets calls wait out a stall of the cluster, within the promised latency.
	maxWait = 1200 * time.Millisecond
	// overloadWait replaces maxWait while calls are being refused.
	overloadWait = 100 * time.Millisecond
	// bytesPerCost is the message size that weighs as much as one more request.
	bytesPerCost     = 1024
	maxInFlightBytes = 128 << 20
)

// load is an amount of work.
type load struct{ requestCount, byteCount int }

func (l load) addLoad(other load) load {
	return load{l.requestCount + other.requestCount, l.byteCount + other.byteCount}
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
	arrivedAt time.Time
	// verdict receives whether the call is admitted.
	verdict chan bool
}

// admission bounds the work in flight. By Little's law, a window of capacity ×
// windowDuration keeps the cluster saturated at a latency of windowDuration.
//
// Calls beyond the window wait, and the newest is admitted first. After a stall
// all of them are served. Under overload the old ones are refused, and those that
// are admitted have hardly waited.
type admission struct {
	metrics *metrics

	mutex    sync.Mutex // guards the fields below
	inFlight load
	// waiters holds those of each priority, oldest first.
	waiters      [priorityCount][]*waiter
	waitingCosts [priorityCount]float64
	// capacity is in cost a second.
	capacity      float64
	refusedAt     time.Time
	periodStart   time.Time
	periodAnswers float64
}

func (a *admission) getWindow(now time.Time) float64 {
	if now.Sub(a.refusedAt) > capacityMemory {
		a.capacity = max(a.capacity, nominalCapacity)
	}
	return a.capacity * windowDuration.Seconds()
}

// hasRoom ignores the size of the call, so that a large batch is never refused for
// its own size.
func (a *admission) hasRoom(now time.Time, rank priority) bool {
	return a.inFlight.getCost()*float64(1+rank) < a.getWindow(now) && a.inFlight.byteCount < maxInFlightBytes
}

// acquireCapacity reserves callLoad, which the caller must release unless it fails.
func (a *admission) acquireCapacity(ctx context.Context, callLoad load, rank priority) *Error {
	queued := a.enqueueCall(time.Now(), callLoad, rank)
	if queued == nil {
		return nil
	}
	select {
	case isAdmitted := <-queued.verdict:
		if isAdmitted {
			return nil
		}
		return &Error{Code: CodeOverloaded, Detail: "more requests arrive than the cluster signs; this call sent nothing"}
	case <-ctx.Done():
		go func() {
			if <-queued.verdict {
				a.releaseCapacity(time.Now(), callLoad, false)
			}
		}()
		return Errorf(CodeUnavailable, "%w; this call sent nothing", context.Cause(ctx))
	}
}

// enqueueCall returns nil if it admits the call at once.
func (a *admission) enqueueCall(now time.Time, callLoad load, rank priority) *waiter {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.inFlight.requestCount == 0 {
		a.periodStart, a.periodAnswers = now, 0
	}
	if a.hasRoom(now, rank) {
		a.inFlight = a.inFlight.addLoad(callLoad)
		return nil
	}
	queued := &waiter{callLoad, now, make(chan bool, 1)}
	a.waiters[rank] = append(a.waiters[rank], queued)
	a.waitingCosts[rank] += callLoad.getCost()
	a.decideWaiters(now)
	return queued
}

// releaseCapacity ends admitted work. Only answered work measures the capacity.
func (a *admission) releaseCapacity(now time.Time, done load, isAnswered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inFlight = a.inFlight.addLoad(load{-done.requestCount, -done.byteCount})
	if isAnswered {
		a.measureCapacity(now, done)
	}
	a.decideWaiters(now)
}

// measureCapacity raises the capacity to any throughput, but lowers it only while
// writes are refused: at other times throughput measures the demand.
func (a *admission) measureCapacity(now time.Time, done load) {
	a.periodAnswers += done.getCost()
	if now.Sub(a.refusedAt) > windowDuration {
		// Slow start: the answers of an unfinished period are a lower bound of its throughput.
		a.capacity = max(a.capacity, a.periodAnswers/max(now.Sub(a.periodStart), measurementPeriod).Seconds())
	}
	elapsed := now.Sub(a.periodStart)
	if elapsed < measurementPeriod {
		return
	}
	throughput := a.periodAnswers / elapsed.Seconds()
	if throughput > a.capacity || a.refusedAt.After(a.periodStart) {
		a.capacity = max((a.capacity+throughput)/2, minCapacity)
	}
	a.periodStart, a.periodAnswers = now, 0
}

// expireWaiters must be called periodically while work is in flight.
func (a *admission) expireWaiters(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decideWaiters(now)
	a.metrics.inFlightRequests.Set(float64(a.inFlight.requestCount))
	a.metrics.requestLimit.Set(a.getWindow(now))
}

// decideWaiters admits the newest waiters that fit, and refuses the oldest ones
// that cannot be served in time.
func (a *admission) decideWaiters(now time.Time) {
	for rank := range priorityCount {
		queue := a.waiters[rank]
		for len(queue) > 0 {
			allowance := maxWait
			if now.Sub(a.refusedAt) < windowDuration {
				allowance = overloadWait
			}
			decided, isAdmitted := queue[0], a.hasRoom(now, rank)
			newerCost := a.waitingCosts[rank] - decided.load.getCost()
			if isAdmitted {
				decided, queue = queue[len(queue)-1], queue[:len(queue)-1]
				a.inFlight = a.inFlight.addLoad(decided.load)
			} else if now.Sub(decided.arrivedAt) > allowance || newerCost > 2*a.capacity*allowance.Seconds() {
				if queue = queue[1:]; rank == priorityWrite {
					a.refusedAt = now
				}
			} else {
				break
			}
			a.waitingCosts[rank] -= decided.load.getCost()
			decided.verdict <- isAdmitted
		}
		a.waiters[rank] = queue
	}
}
