package sdk

import "time"

const (
	// The window holds twice the base latency of work at the cluster's capacity, within
	// these bounds. That is therefore the latency under overload.
	minWindowDuration = 600 * time.Millisecond
	maxWindowDuration = 4 * time.Second
	// nominalCapacity, in cost a second, is assumed unless more is measured or the
	// cluster was overloaded within the last overloadMemory.
	nominalCapacity = 12000
	minCapacity     = 400
	overloadMemory  = 10 * time.Second
	// The base latency is measured with at most 1/probeDivisor of the window in flight,
	// and expires after baseLifetimeFactor window durations.
	probeDivisor       = 4
	baseLifetimeFactor = 6
)

// A ticket records the admission of a call.
type ticket struct {
	admittedAt time.Time
	rank       priority
	// isProbe means that the base latency had expired, and that too little was in flight
	// to delay the call.
	isProbe bool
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
}

func (w *window) getDuration() time.Duration {
	return min(max(2*w.baseLatency, minWindowDuration), maxWindowDuration)
}

func (w *window) recordOverload(now time.Time) { w.overloadedAt = now }

func (w *window) remembersOverload(now time.Time) bool {
	return now.Sub(w.overloadedAt) < overloadMemory
}

func (w *window) isOverloaded(now time.Time) bool { return now.Sub(w.overloadedAt) < w.getDuration() }

func (w *window) getCapacity(now time.Time) float64 {
	if !w.remembersOverload(now) {
		w.capacity = max(w.capacity, nominalCapacity)
	}
	return w.capacity
}

func (w *window) getFullSize(now time.Time) float64 {
	return w.getCapacity(now) * w.getDuration().Seconds()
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

func (w *window) issueTicket(now time.Time, rank priority, inFlightCost float64) ticket {
	return ticket{now, rank, !now.Before(w.baseExpiresAt) && inFlightCost <= w.getFullSize(now)/probeDivisor}
}

func (w *window) startPeriod(now time.Time) { w.periodStart, w.periodAnswers = now, 0 }

func (w *window) recordAnswer(now time.Time, cost float64, answered ticket) {
	latency, duration := now.Sub(answered.admittedAt), w.getDuration()
	w.measureCapacity(now, cost, latency > duration)
	isProbe := answered.isProbe && !answered.admittedAt.Before(w.baseExpiresAt)
	switch {
	case isProbe && latency <= duration, latency <= minWindowDuration/2:
		w.baseLatency = latency
		w.baseExpiresAt = now.Add(baseLifetimeFactor * w.getDuration())
	case isProbe:
		// The probe may have met a stall, so a later one must confirm it.
		w.baseLatency, w.baseExpiresAt = latency, now
	default:
		w.baseLatency = min(w.baseLatency, latency)
	}
}

// measureCapacity raises the capacity to any throughput, but lowers it only under
// overload or if the answer isQueued: at other times throughput measures the demand.
func (w *window) measureCapacity(now time.Time, cost float64, isQueued bool) {
	w.periodAnswers += cost
	period, elapsed := w.getDuration()/2, now.Sub(w.periodStart)
	if !w.isOverloaded(now) {
		// Slow start: the answers of an unfinished period are a lower bound of its throughput.
		w.capacity = max(w.capacity, w.periodAnswers/max(elapsed, period).Seconds())
	}
	if elapsed < period {
		return
	}
	throughput := w.periodAnswers / elapsed.Seconds()
	if throughput > w.capacity || isQueued || w.overloadedAt.After(w.periodStart) {
		w.capacity = max((w.capacity+throughput)/2, minCapacity)
	}
	w.startPeriod(now)
}
