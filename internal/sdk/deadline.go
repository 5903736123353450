package sdk

import (
	"cmp"
	"time"
)

// An overload shows only after a queue has grown for overloadDuration at saturated parties. The calls that
// collect before that, in slow start or just above the capacity, would be answered after the promised
// latency. So they are refused, unless they are the backlog of a stall. journal/deadline-refusal.md has the variants.
const (
	// targetLatency is below the promised one, because the latency rises from one round to the next.
	targetLatency = 1800 * time.Millisecond
	// No call is late before minLateWait, so one slow round causes no refusal.
	minLateWait = 700 * time.Millisecond
	// A smaller rise of the grant than by minGrowthFactor is noise.
	minGrowthFactor = 1.25
)

// latencyForecast predicts the latency of a small write. A round lasts from an admission until as much work has ended as was then in flight.
type latencyForecast struct {
	// roundStartedAt is zero between two rounds, and remainingCount requests end the current one.
	roundStartedAt time.Time
	remainingCount int
	// roundDuration is that of the latest round, and previousDuration that of the one before. Each is 0 until then.
	roundDuration, previousDuration time.Duration
	// hasStallBacklog is set until overloadMemory after stalledAt, and then until no call has waited for over maxOverloadWait.
	stalledAt       time.Time
	hasStallBacklog bool
	// grownAt is when the grant last rose by minGrowthFactor, and lowestLimit is its lowest value since.
	grownAt     time.Time
	lowestLimit float64
}

func (f *latencyForecast) recordAdmission(now time.Time, inFlightCount int) {
	if f.roundStartedAt.IsZero() {
		f.roundStartedAt, f.remainingCount = now, inFlightCount
	}
}

func (f *latencyForecast) recordRelease(now time.Time, requestCount int) {
	f.remainingCount -= requestCount
	if f.remainingCount <= 0 && !f.roundStartedAt.IsZero() {
		f.roundStartedAt, f.roundDuration, f.previousDuration = time.Time{}, now.Sub(f.roundStartedAt), f.roundDuration
	}
}

// isStalled reports whether the current round exceeds the last two by maxAnswerGap. A queue grows more slowly.
func (f *latencyForecast) isStalled(now time.Time) bool {
	return !f.roundStartedAt.IsZero() && now.Sub(f.roundStartedAt) > cmp.Or(max(f.roundDuration, f.previousDuration), maxAnswerGap)+maxAnswerGap
}

func (a *admission) updateForecast(now time.Time) {
	f := &a.forecast
	if a.grant.Limit > minGrowthFactor*f.lowestLimit {
		f.grownAt, f.lowestLimit = now, a.grant.Limit
	}
	f.lowestLimit = min(f.lowestLimit, a.grant.Limit)
	if a.isRecovering || a.grant.Limit == 0 && a.queues[classWrite].waiters.Len() > 0 || f.isStalled(now) {
		f.hasStallBacklog, f.stalledAt = true, now
	} else if now.Sub(f.stalledAt) > overloadMemory && a.queues[classWrite].getLongestWait(now) <= maxOverloadWait {
		f.hasStallBacklog = false
	}
}

// hasLateCall reports whether the oldest call of queue would be answered after targetLatency, and a new one would not.
func (a *admission) hasLateCall(now time.Time, queue *waitQueue) bool {
	f := &a.forecast
	waitDuration, latency := queue.getLongestWait(now), f.roundDuration
	if waitDuration <= minLateWait || f.hasStallBacklog || latency >= targetLatency {
		return false
	}
	// The call may also wait for a whole gap. That counts only once the grant has stopped growing, since a larger one may yet serve all calls.
	if a.grant.IsSaturated || now.Sub(f.grownAt) >= f.roundDuration {
		latency += a.grant.EnvelopeGap
	}
	return waitDuration+latency > targetLatency
}

// refuseLateWrites begins an overload if the queue also grows.
func (a *admission) refuseLateWrites(now time.Time) {
	a.updateForecast(now)
	queue := &a.queues[classWrite]
	for (a.grant.IsSaturated || queue.load.getCost() >= a.grant.Limit) && a.hasLateCall(now, queue) {
		if a.isGrowing(queue) {
			queue.overloadedAt = now
		}
		a.recordVerdict(queue.waiters.Front().Value.(*call), verdictOverloaded)
	}
}

// detectLateReads begins an overload of reads that writes confine to their reserve. That is so small a part of the
// grant that their queue would reach maxWait before it has grown by a grant. A read takes at least a round of the writes.
func (a *admission) detectLateReads(now time.Time) {
	queue := &a.queues[classRead]
	isStallBacklog := queue.excess < queue.load.getCost()/2
	if a.areReadsConfined() && a.lacksCapacity(now, classRead) && !isStallBacklog && a.hasLateCall(now, queue) {
		queue.overloadedAt = now
	}
}

// getLongestWait returns 0 without waiters.
func (q *waitQueue) getLongestWait(now time.Time) time.Duration {
	if q.waiters.Len() == 0 {
		return 0
	}
	return now.Sub(q.waiters.Front().Value.(*call).arrivedAt)
}
