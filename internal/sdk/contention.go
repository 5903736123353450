package sdk

import (
	"math"
	"time"
)

const (
	// maxContentionFactor is reached at 36 busy clients.
	maxContentionFactor = 6
	// fairShareFraction is below 1, or the clients would keep one another's windows from shrinking.
	fairShareFraction = 0.85
)

// contention is the load of the cluster's other clients, which latency alone cannot
// tell from a slow cluster. The zero value is that of a sole client.
type contention struct {
	// clientCount other clients have load in flight.
	clientCount int
	load
	// roundTrip is that of the latest ping.
	roundTrip time.Duration
}

// scaleInterval multiplies interval by the square root of the number of busy clients. That
// balances each client's wait against the cluster's cost for all their frames.
func (c contention) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * min(math.Sqrt(1+float64(c.clientCount)), maxContentionFactor))
}

// getFairCost returns a cost that is somewhat below the other clients' mean cost in flight.
func (c contention) getFairCost() float64 {
	return fairShareFraction * c.getCost() / float64(max(c.clientCount, 1))
}
