package credit

import (
	"container/list"
	"slices"
	"time"
)

// journal/credit-rule.md shows how the queue model responds to a change of each constant.
const (
	// ownDelay is the queueing delay that each client is granted for its own throughput.
	ownDelay = 170 * time.Millisecond
	// saturationDelay is that of a sole client (see Window.getSaturationDelay).
	saturationDelay = ownDelay * 4 / 5
	// maxDeliveryGap exceeds the time between the ends of two submissions at a saturated party.
	maxDeliveryGap = 500 * time.Millisecond

	// In slow start the clients may together send initialRate credits a second, which exceeds
	// the promised 12,000 payouts and their envelopes, or each growthFactor times its throughput.
	initialRate = 15_500
	// maxDemandFraction bounds the part of initialRate that a client gets for its demand alone, which the party cannot verify.
	maxDemandFraction = 1.0 / 8
	// growthFactor also bounds the growth of the commit wait from one round to the next. A longer wait is a stall.
	growthFactor = 2
	// A wait of up to minStallTime, or commitRoundTripCount round trips, is never a stall.
	minStallTime         = 600 * time.Millisecond
	commitRoundTripCount = 4

	// The envelope gap and the commit may together take toleratedCommitTime before any of it counts as queueing. The
	// estimate of a commit's queueing is rough, and a latency of toleratedCommitTime + targetDelay is better than a refusal.
	toleratedCommitTime = 500 * time.Millisecond
	linkDecayTime       = 2 * time.Second

	// A client that follows its grant has up to overdraftFactor times its limit in flight, since each class of calls has a reserve.
	overdraftFactor = 1.5
	// toleratedOverdraft exceeds the cost of the small envelopes that a quiet client has ended while this party lagged. Its limit may not.
	toleratedOverdraft = 16 * EnvelopeCost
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
	latencies  latencies
	// submitted holds the open tickets that the mempool has taken, oldest first.
	submitted list.List
	// openedCost and closedCost are sums over all tickets. An old one counts as closed.
	openedCost, closedCost float64
	// unreleased holds the tickets that are not part of closedCost, oldest first.
	unreleased list.List
	// recentCost is that of the delivered requests, without their envelopes.
	recentCost decayingSum
	// share is the client's fraction of the shared credits.
	share float64
	// isCountedAsSaturated is whether Window.saturatedCount includes the client.
	isCountedAsSaturated bool
}

// latencies describes a client's latest deliveries.
type latencies struct {
	// commitWait is the time from the mempool to the commit, and commitTime the part of it that was no queueing delay.
	commitWait, commitTime time.Duration
	// lastingCommitTime is the lower of commitTime and that of the round before, so no stall raises it.
	lastingCommitTime time.Duration
	// queueingDelay rises to a higher sample at once, and falls to lower ones within about two rounds.
	queueingDelay time.Duration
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
	return Grant{Limit: c.computeMatchedLimit(now), EnvelopeGap: c.computeEnvelopeGap(now), IsSaturated: c.isSaturated(now), BurstLimit: c.share * MaxCallCost}
}

// computeEnvelopeGap shortens the gap only where that shortens the latency. Small envelopes gain little
// beside slow commits, and those that collect in a stall lengthen the recovery.
func (c *Client) computeEnvelopeGap(now time.Time) time.Duration {
	w := c.window
	if c.isSaturated(now) {
		return w.longestGap
	}
	return min(max(w.envelopeGap, c.latencies.commitWait/2, c.getOpenCommitWait(now)/2), w.longestGap)
}

// computeLimit adds one envelope, which could otherwise take all of a small share.
func (c *Client) computeLimit(now time.Time) float64 {
	return max(min(c.computeRateLimit(now), c.computeCeiling(now)), c.computeFloor(now)) + EnvelopeCost
}

// computeRateLimit returns the credits that the measured or assumed throughput calls for.
func (c *Client) computeRateLimit(now time.Time) float64 {
	return max(c.computeOwnLimit(now)+c.share*c.window.computeSharedCost(now), c.computeSlowStartLimit(now))
}

// exceedsCeiling reports whether the party's memory limits the client, so that its grant will not grow.
func (c *Client) exceedsCeiling(now time.Time) bool {
	ceiling := c.computeCeiling(now)
	return c.getDemandedCost() > ceiling && c.computeRateLimit(now) > ceiling
}

// computeCeiling returns the client's claim, unless the claims in use exceed maxTotalClaim.
func (c *Client) computeCeiling(now time.Time) float64 {
	return c.computeClaim(now) * maxTotalClaim / max(c.window.totalClaim, maxTotalClaim)
}

// computeClaim returns the part of maxWindow for the client's throughput, or for its share if that is more. So all claims add up to at most twice maxWindow.
func (c *Client) computeClaim(now time.Time) float64 {
	rate := c.throughput.getRate(now)
	return maxWindow * max(c.share, rate/max(c.window.totalRate, rate, initialRate))
}

// IsOverdrawn reports whether the client has over toleratedOverdraft more in flight than its Grant.Limit allows.
func (c *Client) IsOverdrawn(now time.Time) bool {
	c.window.mutex.Lock()
	defer c.window.mutex.Unlock()
	return c.computeOverdraft(now, c.openedCost-c.closedCost) > toleratedOverdraft
}

// computeOverdraft returns the part of openCost that a client would not have sent if it followed its grant.
// It adds the client's equal part of the submitter's abandoned cost to openCost.
func (c *Client) computeOverdraft(now time.Time, openCost float64) float64 {
	abandonedCost := c.window.abandonedCosts[c.submitterID] / max(len(c.window.submitters[c.submitterID]), 1)
	return max(openCost+float64(abandonedCost)-overdraftFactor*c.computeLimit(now), 0)
}

// computeFloor returns the client's part of the least window. A wait for processors lowers it in an
// overload, and in the first round, which ends before the client can know whether its demand is excessive.
func (c *Client) computeFloor(now time.Time) float64 {
	starvedFloor := c.share * minStarvedWindow
	isFirstRound := c.recentCost.getSum(now) < starvedFloor
	if c.overloadsProcessors(now) || isFirstRound && c.window.isStarved(now) {
		return starvedFloor
	}
	return c.share * minWindow
}

// overloadsProcessors reports whether the client's load is certain to cause the party's wait for processors. A paused
// host waits for them too, and a smaller grant would then only cause refusals. An excessive demand has those anyway.
func (c *Client) overloadsProcessors(now time.Time) bool {
	return c.demand.IsExcessive && c.window.isStarved(now)
}

// computeOwnLimit returns the credits that sustain the client's throughput at a queueing delay of ownDelay.
func (c *Client) computeOwnLimit(now time.Time) float64 {
	return c.throughput.getRate(now) * (c.getBaseLatency(now) + ownDelay).Seconds()
}

// computeSlowStartLimit returns 0 at any sign of a queue. Otherwise it returns the credits for a rate that has not been
// measured yet. It follows the oldest uncommitted submission, and so rises as soon as a disk slows down. In a stall it
// stops rising, because more work would only lengthen the recovery.
func (c *Client) computeSlowStartLimit(now time.Time) float64 {
	if max(c.getQueueingDelay(now), c.estimateCommitQueueing(now)) > c.window.getSaturationDelay() {
		return 0
	}
	stallTime := max(minStallTime, commitRoundTripCount*c.getRoundTrip(), growthFactor*c.latencies.commitWait)
	commitWait := min(c.getOpenCommitWait(now), stallTime, maxCommitTime)
	if c.latencies.commitWait <= maxCommitTime {
		// Envelopes come in bursts, so the oldest one can be young.
		commitWait = max(commitWait, c.latencies.commitTime)
	}
	// With its part of all demands, a gateway needs no more rounds than the small clients that start with it.
	demandFraction := min(c.getDemandedCost()/max(c.window.totalDemand, 1), maxDemandFraction)
	rate := max(max(c.share, demandFraction)*initialRate, growthFactor*c.throughput.getRate(now))
	// The grant must last until the next pong, which takes a second round trip.
	return rate * (c.window.longestGap + commitWait + 2*c.getRoundTrip()).Seconds()
}

// getRoundTrip returns the stated round trip, but at most Window.roundTripLimit. The party cannot verify
// the value, and a client that overstated it would keep that much more work in the queue, at the expense of the others.
func (c *Client) getRoundTrip() time.Duration {
	return min(c.demand.RoundTrip, c.window.roundTripLimit)
}

// getBaseLatency returns the time for which the client's calls are in flight without any queue.
func (c *Client) getBaseLatency(now time.Time) time.Duration {
	gap := c.window.longestGap
	if c.overloadsProcessors(now) {
		gap = c.window.getClientGap()
	}
	return gap + c.getRoundTrip() + c.latencies.lastingCommitTime
}

// computeCommitTime returns the part of commitWait that is no queueing delay.
func (c *Client) computeCommitTime(now time.Time, commitWait time.Duration) time.Duration {
	return min(commitWait-c.computeCommitQueueing(now, commitWait), maxCommitTime)
}

// estimateCommitQueueing returns the time that a commit waits for the party's processors and its link.
func (c *Client) estimateCommitQueueing(now time.Time) time.Duration {
	return c.window.processors.getDelay(now) + commitRoundTripCount*c.linkDelay
}

// computeCommitQueueing returns the part of commitWait that counts as queueing delay.
func (c *Client) computeCommitQueueing(now time.Time, commitWait time.Duration) time.Duration {
	toleratedWait := max(toleratedCommitTime-c.window.longestGap, 0)
	return min(c.estimateCommitQueueing(now), max(commitWait-toleratedWait, 0))
}

// getOldestTicket returns nil if no open ticket has been submitted.
func (c *Client) getOldestTicket() *Ticket {
	if c.submitted.Len() == 0 {
		return nil
	}
	return c.submitted.Front().Value.(*Ticket)
}

// getQueueingDelay includes the delay that the oldest submission has had so far.
func (c *Client) getQueueingDelay(now time.Time) time.Duration {
	if oldest := c.getOldestTicket(); oldest != nil && !oldest.committedAt.IsZero() {
		return max(c.latencies.queueingDelay, oldest.getQueueingDelay(now))
	}
	return c.latencies.queueingDelay
}

func (c *Client) getOpenCommitWait(now time.Time) time.Duration {
	if oldest := c.getOldestTicket(); oldest != nil {
		return oldest.getCommitWait(now)
	}
	return 0
}

// isSaturated is false in a stall, in which the processors and links are idle and no submission ends.
func (c *Client) isSaturated(now time.Time) bool {
	isDelivering := now.Sub(c.window.deliveredAt) < maxDeliveryGap
	maxDelay := c.window.getSaturationDelay()
	return isDelivering && (c.getQueueingDelay(now) > maxDelay || c.exceedsCeiling(now)) || c.computeCommitQueueing(now, c.getOpenCommitWait(now)) > maxDelay
}

func (c *Client) getDemandedCost() float64 { return max(c.demand.Cost, c.throughput.openCost) }
