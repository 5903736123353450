package sdk

import "time"

const (
	// The window holds durationFactor base latencies of work, within these bounds. That
	// duration is therefore the latency under overload.
	durationFactor    = 1.5
	minWindowDuration = 600 * time.Millisecond
	maxWindowDuration = 4 * time.Second
	// An answer is late if it takes more than lateFraction of the duration.
	lateFraction = 0.9
	// minLatency keeps rates finite.
	minLatency = time.Millisecond

	// baseRoundTripCount round trips stand for the base latency at the first call.
	baseRoundTripCount = 4
	// A queue's latency is proportional to its load. So two latencies are not those of a
	// queue if they are within flatLatencyRatio at loads that differ by distinctLoadRatio.
	distinctLoadRatio = 1.7
	flatLatencyRatio  = 1.15
	// maxBaseStep is the factor by which one round can raise the base latency, so that a
	// coincidence of two latencies does little harm.
	maxBaseStep = 4
	// A standing queue would hide a fall of the base latency. So while answers are late, a
	// window above minWindowDuration shrinks to drainFraction, which is less than one base
	// latency. All clients see those answers, and empty their queue together, as in Copa.
	drainFraction = 0.58

	// nominalCapacity, in cost a second, is assumed unless more is measured or the
	// cluster was saturated within saturationMemory. The clients share it.
	nominalCapacity  = 12000
	minCapacity      = 400
	saturationMemory = 10 * time.Second
	// maxFairGain bounds the latency that another client adds by keeping submissions open.
	maxFairGain = 2
	// Under overload, at most pacingGain windows are sent in a round. Sent at once, a window
	// would overflow the queues of slow links, and be answered at once again.
	pacingGain = 1.5
)

// metLoad is the cost in flight at the admission of a call, that call's included.
type metLoad struct{ ownCost, clusterCost float64 }

// isDistinctFrom compares both costs, because the queue may be this client's alone, as that of its CPU is.
func (m metLoad) isDistinctFrom(other metLoad) bool {
	return min(computeRatio(m.ownCost, other.ownCost), computeRatio(m.clusterCost, other.clusterCost)) >= distinctLoadRatio
}

// A ticket records the admission of a call.
type ticket struct {
	admittedAt time.Time
	rank       priority
	// These are the window's fields at admittedAt.
	answeredCost  float64
	latestLatency time.Duration
	met           metLoad
}

// A round ends with the first answer to a call that was admitted in it, and has the
// measurements of that call. So one stall delays only one round.
type round struct {
	latency time.Duration
	// throughput is in cost a second.
	throughput float64
	met        metLoad
}

// demand is the state of the admission at an answer.
type demand struct {
	inFlight                 load
	hasWaiters, isOverloaded bool
}

// window estimates the work in flight that saturates the cluster. By Little's law, a
// window of capacity × duration does so at a latency of duration, provided that
// duration exceeds the base latency, which is that of an idle cluster.
//
// One late round may be a stall. After two, an estimate is wrong: the base latency if the
// latency does not depend on the load, and otherwise the capacity.
type window struct {
	others contention
	// capacity is this client's share, in cost a second.
	capacity    float64
	baseLatency time.Duration
	// saturatedAt is when calls last waited for a cluster that had a queue.
	saturatedAt time.Time
	isDraining  bool
	// pacedUntil is the earliest time for the next admission.
	pacedUntil time.Time

	// answeredCost is the sum over all answers.
	answeredCost  float64
	roundStart    time.Time
	latestLatency time.Duration
	// lateRound is the earliest of the consecutive late rounds that had about the latency
	// of the last one. It is zero if there is none.
	lateRound round
}

func (w *window) scaleBaseLatency(factor float64) time.Duration {
	return min(max(time.Duration(factor*float64(w.baseLatency)), minWindowDuration), maxWindowDuration)
}

func (w *window) getDuration() time.Duration { return w.scaleBaseLatency(durationFactor) }

func (w *window) isLate(latency time.Duration) bool {
	return latency.Seconds() > lateFraction*w.getDuration().Seconds()
}

func (w *window) isSaturated(now time.Time) bool { return now.Sub(w.saturatedAt) < saturationMemory }

// getClusterCapacity returns a lower bound for the capacity of all clients together.
func (w *window) getClusterCapacity(now time.Time) float64 {
	if w.isSaturated(now) {
		return max(w.capacity, minCapacity)
	}
	return max(w.capacity, nominalCapacity)
}

func (w *window) getCapacity(now time.Time) float64 {
	return max(w.capacity, w.getClusterCapacity(now)/(1+float64(w.others.clientCount)))
}

// getDrainRate adds what quiet clients leave of their shares. The window must not, since
// clients that start together all seem quiet to one another.
func (w *window) getDrainRate(now time.Time) float64 {
	othersRate := w.others.getCost() / max(w.baseLatency, minLatency).Seconds()
	return max(w.getCapacity(now), w.getClusterCapacity(now)-othersRate)
}

// getSize returns the window in cost. It allows about as much as the other clients have in
// flight. A client's throughput is proportional to its window, so its own measurements
// would preserve any unequal share.
func (w *window) getSize(now time.Time) float64 {
	seconds := w.getDuration().Seconds()
	if w.isDraining {
		seconds *= drainFraction
	}
	fairSize := min(w.others.getFairCost(), maxFairGain*w.getClusterCapacity(now)*seconds)
	return max(w.getCapacity(now)*seconds, fairSize)
}

// issueTicket admits a call. inFlight includes its load.
func (w *window) issueTicket(now time.Time, admitted *call, inFlight load) ticket {
	if w.baseLatency == 0 {
		w.baseLatency = baseRoundTripCount * w.others.roundTrip
	}
	met := metLoad{inFlight.getCost(), inFlight.addLoad(w.others.load).getCost()}
	return ticket{now, admitted.getPriority(), w.answeredCost, w.latestLatency, met}
}

// paceCall delays the admission after that of a call of cost.
func (w *window) paceCall(now time.Time, cost float64) {
	interval := min(time.Duration(cost/w.getSize(now)*float64(w.latestLatency)/pacingGain), w.latestLatency, w.getDuration())
	// The dispatcher sleeps for up to maxGap, so that much unused time still counts.
	w.pacedUntil = now.Add(max(w.pacedUntil.Sub(now), -maxGap) + interval)
}

// forgetLateRounds keeps the rounds so far from counting against either estimate.
func (w *window) forgetLateRounds() { w.lateRound = round{} }

func (w *window) recordAnswer(now time.Time, cost float64, answered ticket, current demand) {
	w.answeredCost += cost
	w.latestLatency = max(now.Sub(answered.admittedAt), minLatency)
	// A fast call may be answered together with a backlog. As in BBR, the throughput does not
	// exceed the rate at which that was sent.
	interval := max(w.latestLatency, answered.latestLatency)
	measured := round{w.latestLatency, (w.answeredCost - answered.answeredCost) / interval.Seconds(), answered.met}
	w.baseLatency = min(w.baseLatency, measured.latency)
	if !w.isSaturated(now) {
		w.capacity = max(w.capacity, measured.throughput) // This is slow start.
	}
	if !answered.admittedAt.Before(w.roundStart) {
		w.roundStart = now
		w.evaluateRound(now, measured, current)
	}
	w.isDraining = w.isLate(measured.latency) && w.isSaturated(now) && w.getDuration() > minWindowDuration
}

func (w *window) evaluateRound(now time.Time, ended round, current demand) {
	wasLate := w.lateRound != round{}
	isFlat := wasLate && computeRatio(ended.latency.Seconds(), w.lateRound.latency.Seconds()) <= flatLatencyRatio
	// Near saturation, a higher throughput is partly noise.
	w.capacity = max(w.capacity, (w.capacity+ended.throughput)/2)
	switch {
	case isFlat && ended.latency > w.baseLatency && ended.met.isDistinctFrom(w.lateRound.met):
		w.baseLatency = min(ended.latency, w.scaleBaseLatency(maxBaseStep))
		return
	case !w.isLate(ended.latency):
		w.forgetLateRounds()
		return
	case wasLate || current.isOverloaded:
		w.capacity = max(ended.throughput, current.inFlight.getCost()/ended.latency.Seconds())
		if current.hasWaiters {
			w.saturatedAt = now
		}
	}
	if !isFlat {
		w.lateRound = ended
	}
}

func computeRatio(a, b float64) float64 { return max(a, b) / min(a, b) }
