package sdk

import (
	"math"
	"time"
)

const (
	// maxContentionFactor is reached at 36 busy clients.
	maxContentionFactor = 6
	// minSharedRequestCount open requests of other clients can form a queue.
	minSharedRequestCount = 1024
	// fairShareFraction is below 1, or the clients would keep one another's windows from shrinking.
	fairShareFraction = 0.85
)

// contention is the load of the cluster's other clients, which latency alone cannot
// tell from a slow cluster. The zero value is that of a sole client.
type contention struct {
	// clientCount other clients have load in flight.
	clientCount int
	load
	// roundTrip is that to the parties without a queue.
	roundTrip time.Duration
}

// getFactor returns the square root of the number of busy clients. Intervals that grow by
// this factor balance each client's wait against the cluster's cost for all their frames.
func (c contention) getFactor() float64 {
	return min(math.Sqrt(1+float64(c.clientCount)), maxContentionFactor)
}

func (c contention) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * c.getFactor())
}

// isShared reports whether a call can wait behind the requests of other clients.
func (c contention) isShared() bool { return c.requestCount >= minSharedRequestCount }

// estimateShare returns the fraction of the cluster's load that is this client's, or an
// equal share if that is more.
func (c contention) estimateShare(inFlight load) float64 {
	measured := float64(inFlight.requestCount) / float64(max(inFlight.requestCount+c.requestCount, 1))
	return max(measured, 1/(c.getFactor()*c.getFactor()))
}

// getFairCost returns a cost that is somewhat below the other clients' mean cost in flight.
func (c contention) getFairCost() float64 {
	return fairShareFraction * c.getCost() / float64(max(c.clientCount, 1))
}
