package credit

import "time"

// No measurement outlives an idle time of maxIdleTime.
const maxIdleTime = 10 * time.Second

// throughput measures the rate at which submissions are delivered. As in BBR, each delivery
// yields a sample: the cost that was delivered while it was in flight, divided by that time.
type throughput struct {
	// rate is in credits a second.
	rate float64
	// openCount submissions are in flight, and openCost is their cost.
	openCount int
	openCost  float64
	// deliveredCost is the sum over all deliveries.
	deliveredCost float64
	// changedAt is when the latest submission was opened or closed.
	changedAt time.Time
}

// A sampleStart is the state of a throughput when a submission was opened.
type sampleStart struct {
	startedAt     time.Time
	deliveredCost float64
	// weight is the submission's fraction of the cost in flight, so the weights of one round add up to about 1.
	weight float64
}

// A delivery is a submission that has ended after its work was done.
type delivery struct {
	cost float64
	// baseLatency is the least duration of a sample.
	baseLatency time.Duration
	// isSteady is false if the commit time has just changed. The sample then spans a gap between deliveries, and is too low.
	isSteady bool
	// isOverloaded means that the queueing delay exceeds its target. The samples then scatter around the capacity.
	isOverloaded bool
}

func (t *throughput) isIdle(now time.Time) bool {
	return t.openCount == 0 && now.Sub(t.changedAt) > maxIdleTime
}

func (t *throughput) getRate(now time.Time) float64 {
	if t.isIdle(now) {
		return 0
	}
	return t.rate
}

func (t *throughput) openSubmission(now time.Time, cost float64) sampleStart {
	if t.openCount == 0 {
		t.rate, t.openCost, t.changedAt = t.getRate(now), 0, now
	}
	// The submission's own cost ends the sample, so the sample begins one event earlier.
	startedAt := t.changedAt
	t.openCount, t.openCost, t.changedAt = t.openCount+1, t.openCost+cost, now
	return sampleStart{startedAt, t.deliveredCost, cost / t.openCost}
}

func (t *throughput) closeSubmission(now time.Time, cost float64) {
	t.openCount, t.openCost, t.changedAt = t.openCount-1, t.openCost-cost, now
}

// recordDelivery keeps rate at the mean of the samples in a steady overload. Otherwise a sample is a lower bound of the capacity.
func (t *throughput) recordDelivery(now time.Time, start sampleStart, delivered delivery) {
	t.deliveredCost += delivered.cost
	sample := (t.deliveredCost - start.deliveredCost) / max(now.Sub(start.startedAt), delivered.baseLatency, time.Millisecond).Seconds()
	if delivered.isSteady {
		t.rate += start.weight * (sample - t.rate)
	}
	if !delivered.isSteady || !delivered.isOverloaded {
		t.rate = max(t.rate, sample)
	}
}
