package sdk

import (
	"math"
	"time"
)

const (
	// The window holds twice the base latency of work at the cluster's capacity, within
	// these bounds. That is therefore the latency under overload.
	minWindowDuration = 600 * time.Millisecond
	maxWindowDuration = 4 * time.Second
	// nominalCapacity, in cost a second, is assumed unless more is measured or the
	// cluster was overloaded within the last overloadMemory. The clients share it.
	nominalCapacity = 12000
	minCapacity     = 400
	overloadMemory  = 10 * time.Second
	// The base latency is measured with at most 1/probeDivisor of the window in flight,
	// and expires after baseLifetimeFactor window durations.
	probeDivisor       = 4
	baseLifetimeFactor = 6
	// sharedRoundTripCount round trips stand for the base latency where no probe can measure it.
	sharedRoundTripCount = 3
	// A latency of up to unqueuedLatencyFactor base latencies counts as that without a queue.
	unqueuedLatencyFactor = 1.25
	// maxFairGain bounds the latency that another client adds by keeping submissions open.
	maxFairGain = 2
)

// A ticket records the admission of a call.
type ticket struct {
	admittedAt time.Time
	rank       priority
	// isProbe means that the base latency had expired, and that too little was in flight
	// to delay the call.
	isProbe bool
	// clusterRequestCount requests of all clients were open.
	clusterRequestCount int
}

// window estimates the work in flight that saturates the cluster. By Little's law, a
// window of capacity × duration does so at a latency of duration, provided that
// duration exceeds the base latency, which is that of an idle cluster.
type window struct {
	// capacity is in cost a second.
	capacity     float64
	overloadedAt time.Time
	// periodAnswers is the cost that was answered since periodStart.
	periodStart   time.Time
	periodAnswers float64

	baseLatency   time.Duration
	baseExpiresAt time.Time
	others        contention
	// othersShare is the fraction of nominalCapacity that other clients use.
	othersShare float64
	floor       floorDetector
}

// recordContention prevents probes on a shared cluster. Each client would take the queues
// of the others for base latency, and the windows would raise one another to maxWindowDuration.
func (w *window) recordContention(now time.Time, others contention, inFlight load) {
	w.others = others
	w.othersShare = 1 - others.estimateShare(inFlight)
	if others.isShared() && !w.isConfirmedSlow(now) {
		w.setBaseLatency(now, sharedRoundTripCount*others.roundTrip)
	}
}

// isConfirmedSlow reports a base latency that took two measurements. A lower one may be
// that of a client's first call.
func (w *window) isConfirmedSlow(now time.Time) bool {
	return w.baseLatency > minWindowDuration && now.Before(w.baseExpiresAt)
}

func (w *window) setBaseLatency(now time.Time, latency time.Duration) {
	w.baseLatency = latency
	w.baseExpiresAt = now.Add(baseLifetimeFactor * w.getDuration())
}

func (w *window) getDuration() time.Duration {
	return min(max(2*w.baseLatency, minWindowDuration), maxWindowDuration)
}

func (w *window) recordOverload(now time.Time) {
	w.capacity = w.getCapacity(now)
	w.overloadedAt = now
}

func (w *window) remembersOverload(now time.Time) bool {
	return now.Sub(w.overloadedAt) < overloadMemory
}

func (w *window) isOverloaded(now time.Time) bool { return now.Sub(w.overloadedAt) < w.getDuration() }

// getCapacity assumes the square root of this client's share, which leaves room for a burst.
func (w *window) getCapacity(now time.Time) float64 {
	return w.assumeCapacity(now, math.Sqrt(1-w.othersShare))
}

// getDrainRate returns the capacity while all clients drain their backlogs.
func (w *window) getDrainRate(now time.Time) float64 { return w.assumeCapacity(now, 1-w.othersShare) }

func (w *window) assumeCapacity(now time.Time, nominalFraction float64) float64 {
	if w.remembersOverload(now) {
		return w.capacity
	}
	return max(w.capacity, nominalFraction*nominalCapacity)
}

// getFullSize allows about as much in flight as the other clients have. A client's throughput
// is proportional to its window, so its own measurements would preserve any unequal share.
func (w *window) getFullSize(now time.Time) float64 {
	measuredSize := w.getCapacity(now) * w.getDuration().Seconds()
	return min(max(measuredSize, w.others.getFairCost()), maxFairGain*measuredSize)
}

// getSize returns the window in cost. While calls wait, each one is sent behind a full
// window, which hides the base latency. So once that has expired, the window shrinks
// until a call has measured it again, as in BBR's ProbeRTT.
func (w *window) getSize(now time.Time, hasWaiters bool) float64 {
	if hasWaiters && !now.Before(w.baseExpiresAt) {
		return w.getFullSize(now) / probeDivisor
	}
	return w.getFullSize(now)
}

func (w *window) issueTicket(now time.Time, rank priority, inFlight load) ticket {
	isProbe := !now.Before(w.baseExpiresAt) && inFlight.getCost() <= w.getFullSize(now)/probeDivisor
	return ticket{now, rank, isProbe, inFlight.requestCount + w.others.requestCount}
}

func (w *window) startPeriod(now time.Time) { w.periodStart, w.periodAnswers = now, 0 }

func (w *window) recordAnswer(now time.Time, cost float64, answered ticket) {
	latency, duration := now.Sub(answered.admittedAt), w.getDuration()
	w.measureCapacity(now, cost, latency)
	isProbe := answered.isProbe && !answered.admittedAt.Before(w.baseExpiresAt)
	isFloor := w.detectFloor(now, answered)
	switch {
	case isFloor:
		// The capacity was measured with too small a window.
		w.capacity /= floorLoadFraction
		w.setBaseLatency(now, latency)
	case w.others.isShared() && w.isConfirmedSlow(now) && latency.Seconds() <= unqueuedLatencyFactor*w.baseLatency.Seconds():
		// The answer has met no queue, so it replaces a probe.
		w.setBaseLatency(now, min(w.baseLatency, latency))
	case isProbe && latency <= duration, latency <= minWindowDuration/2:
		w.setBaseLatency(now, latency)
	case isProbe:
		// The probe may have met a stall, so a later one must confirm it.
		w.baseLatency, w.baseExpiresAt = latency, now
	default:
		w.baseLatency = min(w.baseLatency, latency)
	}
}

// detectFloor considers only consecutive answers that exceed the duration beside other clients.
func (w *window) detectFloor(now time.Time, answered ticket) bool {
	latency := now.Sub(answered.admittedAt)
	if w.others.clientCount == 0 || latency <= w.getDuration() || latency > maxFloorLatency {
		w.floor = floorDetector{}
		return false
	}
	return w.floor.recordAnswer(now, answered)
}

// measureCapacity raises the capacity to any throughput, but lowers it only under
// overload or if the answer has met a queue: at other times throughput measures the demand.
func (w *window) measureCapacity(now time.Time, cost float64, latency time.Duration) {
	w.periodAnswers += cost
	period, elapsed := w.getDuration()/2, now.Sub(w.periodStart)
	// A shared queue answers each client in bursts, so only a whole duration shows its share.
	isContended := w.others.isShared() && latency > period
	if !w.isOverloaded(now) && !isContended {
		// Slow start: the answers of an unfinished period are a lower bound of its throughput.
		w.capacity = max(w.capacity, w.periodAnswers/max(elapsed, period).Seconds())
	}
	if elapsed < period || isContended && elapsed < w.getDuration() {
		return
	}
	throughput := w.periodAnswers / elapsed.Seconds()
	if throughput > w.capacity || isContended || latency > w.getDuration() || w.overloadedAt.After(w.periodStart) {
		w.capacity = max((w.capacity+throughput)/2, minCapacity)
	}
	w.startPeriod(now)
}
