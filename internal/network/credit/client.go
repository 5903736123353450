package credit

import (
	"container/list"
	"slices"
	"time"
)

const (
	// ownDelay is the queueing delay that each client is granted for its own throughput.
	ownDelay = 180 * time.Millisecond
	// saturationDelay is below ownDelay, so a client whose grant has stopped growing is saturated.
	saturationDelay = 150 * time.Millisecond
	// maxDeliveryGap exceeds the time between the ends of two submissions at a saturated party.
	maxDeliveryGap = 500 * time.Millisecond
	// In slow start, a client may spend its share once in each initialLatency.
	initialLatency = 150 * time.Millisecond
	// A commit counts as stalled once it has taken minStallTime, commitRoundTripCount round trips, and 1.5 times the latest one.
	minStallTime         = 570 * time.Millisecond
	commitRoundTripCount = 4
	// A commit time of up to toleratedCommitTime never counts as queueing. The estimate of that wait
	// is rough, and refusing calls to avoid it would be worse than the latency.
	toleratedCommitTime = 600 * time.Millisecond
	maxOverloadFactor   = 4
	linkDecayTime       = 2 * time.Second
)

// Client is the account of one connection of a submitter.
type Client struct {
	window      *Window
	submitterID string
	demand      Demand
	pingedAt    time.Time
	// linkDelay is the decaying peak of demand.LinkDelay. A full link delays pings only now and then.
	linkDelay  time.Duration
	throughput throughput
	// uncommitted holds the tickets that wait for their commit, oldest first.
	uncommitted list.List
	// openedCost and closedCost are sums over all tickets.
	openedCost, closedCost float64
	// These describe the latest delivery.
	wasQueued                          bool
	latestCommitWait, latestCommitTime time.Duration
	// share is the client's part of the shared credits.
	share float64
}

// Close returns the client's share to the others.
func (c *Client) Close() {
	w := c.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.submitters[c.submitterID] = slices.DeleteFunc(w.submitters[c.submitterID], func(other *Client) bool { return other == c })
	if len(w.submitters[c.submitterID]) == 0 {
		delete(w.submitters, c.submitterID)
	}
}

// ComputeGrant answers a ping that states demand.
func (c *Client) ComputeGrant(now time.Time, demand Demand) Grant {
	w := c.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c.linkDelay = max(demand.LinkDelay, time.Duration(float64(c.linkDelay)*computeDecay(now.Sub(c.pingedAt), linkDecayTime)))
	c.demand, c.pingedAt = demand, now
	w.divideCredits(now)
	return Grant{Limit: max(c.computeLimit(now), w.matchedCost), EnvelopeGap: w.envelopeGap, IsSaturated: c.isSaturated(now)}
}

// computeLimit adds one envelope, which could otherwise take all of a small share.
func (c *Client) computeLimit(now time.Time) float64 {
	// initialCost can be far too much for a small party, so a long queue lowers it. The measured part remains.
	overloadFactor := min(max(float64(c.getCommitDelay(now))/float64(saturationDelay), 1), maxOverloadFactor)
	limit := c.computeOwnLimit(now) + c.share*max(1/overloadFactor, c.window.getMeasuredFraction(now))
	if !c.isSaturated(now) && !c.throughput.hasMetQueue(now) {
		// This is slow start. The rate starts at the same value and can double in each round, however slow the
		// disks and the network are. The grant must last until the next pong, which is a round trip later.
		rate := max(c.share/initialLatency.Seconds(), 2*c.throughput.getRate(now))
		limit = max(limit, rate*(c.getBaseLatency(now)+c.demand.RoundTrip).Seconds())
	}
	return limit + EnvelopeCost
}

// computeOwnLimit returns the credits that sustain the client's throughput at a queueing delay of ownDelay.
func (c *Client) computeOwnLimit(now time.Time) float64 {
	return c.throughput.getRate(now) * (c.getBaseLatency(now) + ownDelay).Seconds()
}

// getBaseLatency returns the time for which the client's calls are in flight without any queue.
func (c *Client) getBaseLatency(now time.Time) time.Duration {
	return c.window.envelopeGap + c.demand.RoundTrip + c.getCommitTime(now)
}

// getCommitDelay returns the time that a commit waits for the party's processors and its link.
func (c *Client) getCommitDelay(now time.Time) time.Duration {
	return c.window.processors.getDelay(now) + commitRoundTripCount*c.linkDelay
}

// computeCommitTime returns the part of a wait for a commit that is no queueing delay.
func (c *Client) computeCommitTime(now time.Time, wait time.Duration) time.Duration {
	// At a small party, initialCost takes up that part of the latency.
	tolerated := time.Duration(c.window.getMeasuredFraction(now) * float64(toleratedCommitTime))
	return min(max(wait-c.getCommitDelay(now), min(wait, tolerated)), maxCommitTime)
}

// getCommitTime returns the least one of the latest round. While there is spare capacity it also follows the oldest uncommitted
// submission, and so rises as soon as a disk slows down. In a stall it stops rising, because more work would only lengthen the recovery.
func (c *Client) getCommitTime(now time.Time) time.Duration {
	oldest := c.uncommitted.Front()
	if oldest == nil || c.throughput.hasMetQueue(now) {
		return c.throughput.commitTime
	}
	elapsed := c.computeCommitTime(now, now.Sub(oldest.Value.(*Ticket).submittedAt))
	stallTime := max(minStallTime, commitRoundTripCount*c.demand.RoundTrip, c.latestCommitTime*3/2)
	return max(min(elapsed, stallTime), c.throughput.commitTime)
}

// isCommitQueued follows the estimated delay of a commit, unless the measured wait refutes it.
// Large envelopes and a few late pings raise that estimate also while commits are quick.
func (c *Client) isCommitQueued(now time.Time) bool {
	if c.window.getMeasuredFraction(now) < 1 {
		// Slow start would overshoot the capacity of a small party before a commit has waited.
		return c.getCommitDelay(now) > saturationDelay
	}
	wait := c.latestCommitWait
	if oldest := c.uncommitted.Front(); oldest != nil {
		wait = max(wait, now.Sub(oldest.Value.(*Ticket).submittedAt))
	}
	return min(c.getCommitDelay(now), wait-c.computeCommitTime(now, wait)) > saturationDelay
}

// isSaturated is false in a stall, in which the processors are idle and no submission ends.
func (c *Client) isSaturated(now time.Time) bool {
	isDelivering := now.Sub(c.window.throughput.closedAt) < maxDeliveryGap
	return c.isCommitQueued(now) || isDelivering && (c.wasQueued || c.throughput.hasMetQueue(now))
}

func (c *Client) getDemandedCost() float64 { return max(c.demand.Cost, c.openedCost-c.closedCost) }
