package credit

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// sharedDelay of the party's throughput is divided fairly.
	sharedDelay = 230 * time.Millisecond
	// Under overload the queueing delay settles at targetDelay.
	targetDelay = ownDelay + sharedDelay
	// minWindow is granted at any throughput, also before one is known. Seven parties that share one core need a second for it.
	minWindow = 2400
	// minStarvedWindow replaces minWindow at a party that lacks processors (see Client.computeFloor).
	minStarvedWindow = 1500
	// maxWindow is what a party's mempool, open submissions and signing jobs have room for. A party
	// would refuse the work beyond it, and the repetitions would lengthen the recovery from a stall.
	maxWindow = 125_000
	// maxTotalClaim bounds the grants of clients whose parts of maxWindow overlap. One submitter's open submissions just have room for it.
	maxTotalClaim = 150_000
	// maxCommitTime is the promised latency. A longer commit time counts as queueing delay,
	// which bounds the window if ordering itself is the bottleneck.
	maxCommitTime = 2 * time.Second
	// A client demands demandFactor times the cost that its own limit does not cover, which leaves it room to grow until
	// its next ping is answered. The factor omits the covered cost, or steady clients would hold the credits that a new one needs.
	demandFactor = 2
	// divisionInterval bounds the rate of divisions, each of which visits all clients.
	divisionInterval = 10 * time.Millisecond

	// Each further busy client adds gapPerClient to the longest envelope gap, until that is MaxEnvelopeGap.
	// All together then send about 400 envelopes a second that are not full.
	gapPerClient = 2500 * time.Microsecond
	// A party grants loadGapFactor times the wait of an envelope for its processors, and with idle
	// ones 1/idleGapDivisor of the longest gap. journal/envelope-gap.md compares other factors.
	loadGapFactor  = 2
	idleGapDivisor = 9
	// The gap also has 1/processorGapDivisor of the time by which the wait for processors exceeds saturationDelay.
	processorGapDivisor = 3
)

// Window is one party's credits. The zero value has no clients. It is safe for
// concurrent use, as are its clients and their tickets.
type Window struct {
	mutex sync.Mutex // guards all fields, also those of the clients and tickets
	// submitters holds the clients by submitter ID, and has no empty slice.
	submitters map[string][]*Client
	// abandonedCosts holds the nonzero sums of Ticket.MarkAbandoned, by submitter ID.
	abandonedCosts map[string]int
	throughput     throughput
	processors     processorDelay
	// deliveredAt is the time of the latest delivery to any client.
	deliveredAt time.Time

	// The fields below are the result of the latest division.
	dividedAt time.Time
	// busyCount clients have a demand, and saturatedCount of those are saturated.
	busyCount, saturatedCount int
	// envelopeGap is granted, and longestGap is the most that it can become before a client's next ping. The limits cover that.
	envelopeGap, longestGap time.Duration
	// loadGap is the smoothed gap that the wait for processors calls for.
	loadGap time.Duration
	// totalDemand is the sum of the clients' demanded costs.
	totalDemand float64
	// totalRate is the sum of their throughputs.
	totalRate float64
	// totalClaim is the sum of the parts of their claims that they would use.
	totalClaim float64
	// overdraftLimit is the max-min fair part of MaxCallCost by which each client may overdraw its grant.
	overdraftLimit float64
	// roundTripLimit is the least round trip that a client states whom this party saturates, or else maxRoundTrip.
	roundTripLimit time.Duration
	// undeclaredLoad is that of the clients that state no demand, and saturatedLoad that of the saturated ones among the others.
	undeclaredLoad, saturatedLoad meanLoad
}

// AddClient returns an account, which the caller must close.
func (w *Window) AddClient(submitterID string) *Client {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.submitters == nil {
		w.submitters = make(map[string][]*Client)
	}
	added := &Client{window: w, submitterID: submitterID}
	w.submitters[submitterID], w.dividedAt = append(w.submitters[submitterID], added), time.Time{}
	return added
}

// Status describes a window for metrics.
type Status struct {
	// TotalLimit is the sum of all grants.
	TotalLimit float64
	// BusyCount clients have a demand, and SaturatedCount of those are saturated.
	BusyCount, SaturatedCount int
	// EnvelopeGap is that of a client with quick commits that is not saturated.
	EnvelopeGap time.Duration
}

// GetStatus returns the state of the window at now.
func (w *Window) GetStatus(now time.Time) Status {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.divideCredits(now)
	status := Status{BusyCount: w.busyCount, SaturatedCount: w.saturatedCount, EnvelopeGap: w.envelopeGap}
	for _, clients := range w.submitters {
		for _, client := range clients {
			status.TotalLimit += client.computeLimit(now)
		}
	}
	return status
}

// getClientGap returns the part of the envelope gap that the number of clients causes.
func (w *Window) getClientGap() time.Duration {
	return min(time.Duration(max(w.busyCount-1, 0))*gapPerClient, MaxEnvelopeGap)
}

// getSaturationDelay returns the queueing delay above which a client is saturated. It is below the time that the
// client's own limit covers beyond its commit and round trip, so a client whose grant has stopped growing is saturated.
// It includes the gap, because the envelopes of many clients arrive in bursts, which queue far below the capacity.
func (w *Window) getSaturationDelay() time.Duration { return saturationDelay + w.getClientGap()*4/5 }

func (w *Window) isStarved(now time.Time) bool {
	return w.processors.getDelay(now) > w.getSaturationDelay()
}

// updateGaps makes envelopes larger while the processors queue, and the more clients there are.
func (w *Window) updateGaps(now time.Time) {
	processorDelay := w.processors.getDelay(now)
	processorGap := max(processorDelay-saturationDelay, 0) / processorGapDivisor
	// A queue grows faster than its load, and so does the second term. It reaches MaxEnvelopeGap at saturationDelay.
	saturation := min(float64(processorDelay)/float64(saturationDelay), 1)
	sample := max(loadGapFactor*(processorDelay+w.processors.signing.getMean(now)), time.Duration(saturation*saturation*float64(MaxEnvelopeGap)))
	w.loadGap += time.Duration((1 - computeDecay(now.Sub(w.dividedAt), meanDecayTime)) * float64(sample-w.loadGap))
	clientGap := w.getClientGap()
	w.longestGap = min(clientGap+processorGap, MaxEnvelopeGap)
	w.envelopeGap = min(max(w.loadGap, clientGap/idleGapDivisor)+processorGap, w.longestGap)
}

// computeSharedCost returns the part of the measured window that is divided fairly.
func (w *Window) computeSharedCost(now time.Time) float64 {
	return w.throughput.getRate(now) * sharedDelay.Seconds()
}

// divideCredits sets the share of each client, unless that was done within divisionInterval.
func (w *Window) divideCredits(now time.Time) {
	if now.Sub(w.dividedAt) < divisionInterval {
		return
	}
	w.countClients(now)
	w.updateGaps(now)
	w.dividedAt = now
	w.undeclaredLoad = w.computeMeanLoad(now, func(c *Client) bool { return !c.statesDemand() })
	w.saturatedLoad = w.computeMeanLoad(now, func(c *Client) bool { return c.statesDemand() && c.isCountedAsSaturated })
	groups := make([]clientGroup, 0, len(w.submitters))
	submitterDemands := make([]float64, 0, len(w.submitters))
	for _, clients := range w.submitters {
		group := clientGroup{clients: clients, demands: make([]float64, len(clients))}
		for i, client := range clients {
			group.demands[i] = demandFactor * max(client.getDemandedCost()-client.computeOwnLimit(now), 0)
			group.totalDemand += group.demands[i]
		}
		groups, submitterDemands = append(groups, group), append(submitterDemands, group.totalDemand)
	}
	sharedCost := max(w.computeSharedCost(now), minWindow)
	for groupIndex, submitterShare := range divideFairly(sharedCost, submitterDemands) {
		group := groups[groupIndex]
		for i, share := range divideFairly(submitterShare, group.demands) {
			group.clients[i].share = share / sharedCost
		}
	}
	w.totalClaim = w.computeTotalClaim(now)
	w.overdraftLimit = w.computeOverdraftLimit(now)
}

func (w *Window) computeTotalClaim(now time.Time) (total float64) {
	for _, clients := range w.submitters {
		for _, client := range clients {
			if demandedCost := client.getDemandedCost(); demandedCost >= 1 {
				total += min(client.computeClaim(now), client.computeRateLimit(now), demandFactor*demandedCost)
			}
		}
	}
	return total
}

func (w *Window) computeOverdraftLimit(now time.Time) float64 {
	var overdrafts []float64
	for _, clients := range w.submitters {
		for _, client := range clients {
			if overdraft := client.computeOverdraft(now, client.openedCost-client.closedCost); overdraft > 0 {
				overdrafts = append(overdrafts, overdraft)
			}
		}
	}
	level, _ := computeFairLevel(MaxCallCost, overdrafts)
	return min(level, MaxCallCost)
}

// clientGroup is the clients of one submitter, with the demand of each for shared credits.
type clientGroup struct {
	clients     []*Client
	demands     []float64
	totalDemand float64
}

func (w *Window) countClients(now time.Time) {
	busyCount, saturatedCount, totalDemand := 0, 0, 0.0
	w.totalRate = 0
	roundTripLimit := maxRoundTrip
	for _, clients := range w.submitters {
		for _, client := range clients {
			isBusy := client.getDemandedCost() >= 1
			client.isCountedAsSaturated = isBusy && client.isSaturated(now)
			if isBusy {
				busyCount++
				totalDemand += client.getDemandedCost()
				w.totalRate += client.throughput.getRate(now)
			}
			if client.isCountedAsSaturated {
				saturatedCount++
			}
			if client.isCountedAsSaturated && w.isQueuedAtParty(now, client) {
				// A client that states no round trip has the value 0.
				roundTripLimit = min(roundTripLimit, cmp.Or(client.demand.RoundTrip, maxRoundTrip))
			}
		}
	}
	w.busyCount, w.saturatedCount, w.totalDemand, w.roundTripLimit = busyCount, saturatedCount, totalDemand, roundTripLimit
}

// isQueuedAtParty reports whether a saturated client waits for something that the others share. Its own
// link delays no commit and no signer, and a smaller grant of the others would not shorten that wait.
func (w *Window) isQueuedAtParty(now time.Time, client *Client) bool {
	commitQueueing := client.computeCommitQueueing(now, max(client.latencies.commitWait, client.getOpenCommitWait(now)))
	return max(w.processors.getDelay(now), commitQueueing)+w.processors.signing.getMean(now) > saturationDelay || client.exceedsCeiling(now)
}

// divideFairly returns the max-min fair shares of total. What exceeds all demands is divided
// equally, so the shares add up to total, and clients that start together cannot each take all of it.
func divideFairly(total float64, demands []float64) []float64 {
	level, remainder := computeFairLevel(total, demands)
	shares := make([]float64, len(demands))
	for i, demand := range demands {
		shares[i] = min(demand, level) + remainder/float64(len(demands))
	}
	return shares
}

// computeFairLevel returns the largest max-min fair share of total. It is infinite if total exceeds all demands, by remainder.
func computeFairLevel(total float64, demands []float64) (level, remainder float64) {
	remainder = total
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		if equalShare := remainder / float64(len(demands)-i); demand > equalShare {
			return equalShare, 0
		}
		remainder -= demand
	}
	return math.Inf(1), remainder
}
