package credit

import (
	"math"
	"time"
)

// An earlier SDK states no demand and follows no grant. Its window is matchedFraction of the load that the parties report
// for the other clients, but at most 1.2 s of its own throughput. So the parties match the two kinds of
// clients: each is allowed about the load of the other, multiplied by a gain that feeds back their recent deliveries.
const (
	// matchedFraction is below 1, or the two kinds would keep one another's windows from shrinking.
	matchedFraction = 0.85
	// Only as much load counts as is delivered in maxMatchedLatency, so open submissions alone change no grant.
	maxMatchedLatency = 1500 * time.Millisecond

	// The gain is the ratio of the recent deliveries to the power of gainExponent, between minGain and maxGain. The
	// loop is stable while gainExponent latencies are shorter than about 1.5 times deliveryDecayTime.
	gainExponent      = 3
	minGain, maxGain  = 1.0 / 8, 2
	deliveryDecayTime = 5 * time.Second
	// The window of an earlier SDK grows only at a latency below about maxGrowthLatency.
	maxGrowthLatency = time.Second
	// A client gives up at most maxYieldFactor times the matched load, so a quiet earlier SDK costs it almost nothing.
	maxYieldFactor = 2
)

// decayingSum is a sum whose terms have 1/e of their weight after deliveryDecayTime.
type decayingSum struct {
	sum       float64
	updatedAt time.Time
}

func (s *decayingSum) getSum(now time.Time) float64 {
	return s.sum * computeDecay(max(now.Sub(s.updatedAt), 0), deliveryDecayTime)
}

func (s *decayingSum) addTerm(now time.Time, term float64) {
	s.sum, s.updatedAt = s.getSum(now)+term, now
}

// meanLoad describes some clients that have open submissions. It is zero if there is none.
type meanLoad struct{ openCost, recentCost float64 }

func (c *Client) statesDemand() bool { return c.demand != Demand{} }

func (w *Window) computeMeanLoad(now time.Time, isIncluded func(*Client) bool) (mean meanLoad) {
	clientCount := 0.0
	for _, clients := range w.submitters {
		for _, client := range clients {
			if isIncluded(client) && client.throughput.openCount > 0 {
				mean.openCost += min(client.throughput.openCost, client.throughput.getRate(now)*maxMatchedLatency.Seconds())
				mean.recentCost += client.recentCost.getSum(now)
				clientCount++
			}
		}
	}
	return meanLoad{mean.openCost / max(clientCount, 1), mean.recentCost / max(clientCount, 1)}
}

// computeGain exceeds 1 if the client has had fewer deliveries than others. minWindow keeps the first ones from deciding it.
func (c *Client) computeGain(now time.Time, others meanLoad) float64 {
	ratio := (others.recentCost + minWindow) / (c.recentCost.getSum(now) + minWindow)
	return min(max(math.Pow(ratio, gainExponent), minGain), maxGain)
}

// computeMatchedLimit returns the limit of a grant. It is below computeLimit only while the client meets a queue, in
// which the window of an earlier SDK could shrink in each round, whatever load the parties reported to it.
func (c *Client) computeMatchedLimit(now time.Time) float64 {
	limit, others := c.computeLimit(now), c.window.undeclaredLoad
	if c.latencies.queueingDelay > min(max(maxGrowthLatency-c.getBaseLatency(now), saturationDelay), targetDelay) {
		limit -= maxYieldFactor * others.openCost
	}
	return max(limit, matchedFraction*others.openCost*c.computeGain(now, others), EnvelopeCost)
}

// ComputeLoadGain returns the factor for the other clients' mean load in a pong. It is 1 for a client that follows its grant.
func (c *Client) ComputeLoadGain(now time.Time) float64 {
	c.window.mutex.Lock()
	defer c.window.mutex.Unlock()
	if c.statesDemand() || c.window.saturatedLoad == (meanLoad{}) {
		return 1
	}
	return c.computeGain(now, c.window.saturatedLoad)
}
