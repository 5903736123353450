package credit

import "time"

const (
	// A round lasts for one latency, and at least minRoundDuration, which averages over several blocks.
	minRoundDuration = 160 * time.Millisecond
	// Without a standing queue, a low throughput may only show a low demand or a stall. A
	// round then keeps retainedFraction of the previous rate.
	retainedFraction = 0.7
	// queueMemory is the time for which a standing queue counts.
	queueMemory = 2 * time.Second
	// No round spans an idle time above maxRoundGap, and no rate outlives one of maxIdleTime.
	maxRoundGap = time.Second
	maxIdleTime = 10 * time.Second
)

// throughput measures the rate at which submissions end, in credits a second.
type throughput struct {
	rate float64
	// commitTime is the least one since the start of the previous round, and roundCommitTime that of this round.
	commitTime, roundCommitTime time.Duration
	openCount                   int
	// closedAt is when the latest submission ended.
	closedAt time.Time
	// queuedAt is the end of the latest round that had a standing queue.
	queuedAt time.Time

	roundStart time.Time
	// queuedCost is the part of deliveredCost that has met a queue. More than half shows a standing queue.
	deliveredCost, queuedCost float64
}

// A delivery is a submission that has ended after its work was done.
type delivery struct {
	cost                float64
	latency, commitTime time.Duration
	// isQueued is whether its queueing delay exceeded saturationDelay.
	isQueued bool
}

func (t *throughput) getRate(now time.Time) float64 {
	if t.openCount == 0 && now.Sub(t.closedAt) > maxIdleTime {
		return 0
	}
	return t.rate
}

func (t *throughput) hasMetQueue(now time.Time) bool { return now.Sub(t.queuedAt) < queueMemory }

func (t *throughput) openSubmission(now time.Time) {
	if t.openCount == 0 && now.Sub(t.closedAt) > maxRoundGap {
		t.startRound(now, t.getRate(now))
	}
	t.openCount++
}

func (t *throughput) closeSubmission(now time.Time) {
	t.openCount, t.closedAt = t.openCount-1, now
}

func (t *throughput) recordDelivery(now time.Time, delivered delivery) {
	t.deliveredCost += delivered.cost
	t.commitTime, t.roundCommitTime = min(t.commitTime, delivered.commitTime), min(t.roundCommitTime, delivered.commitTime)
	if delivered.isQueued {
		t.queuedCost += delivered.cost
	}
	duration := now.Sub(t.roundStart)
	rate := t.deliveredCost / max(duration, delivered.latency, minRoundDuration).Seconds()
	switch {
	case duration < max(delivered.latency, minRoundDuration):
		t.rate = max(t.rate, rate) // The round's rate is at least this.
	case t.queuedCost <= t.deliveredCost/2:
		t.commitTime = t.roundCommitTime
		t.startRound(now, max(rate, retainedFraction*t.rate))
	default:
		t.commitTime, t.queuedAt = t.roundCommitTime, now
		t.startRound(now, rate)
	}
}

func (t *throughput) startRound(now time.Time, rate float64) {
	t.rate, t.roundStart, t.deliveredCost, t.queuedCost = rate, now, 0, 0
	t.roundCommitTime = maxCommitTime
}
