package clientapi

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/wire"
)

// A group of connections gets unpaidRequestRate requests a second that no credit pays for.
// That is four times the pings of maxSubmitterConnections busy clients.
const (
	unpaidRequestRate  = 5000
	unpaidRequestBurst = 500
)

// unpaidLimiter serves a group's connections in turn, so an operator waits for at most one request of each other connection.
type unpaidLimiter struct {
	// permit keeps the connections that have ended from leaving reservations in requests.
	permit   *semaphore.Weighted
	requests *rate.Limiter
	// chargedCount requests of chargeUnpaid have not yet been taken from requests. Only the holder of permit lowers it.
	chargedCount atomic.Int64
}

func newUnpaidLimiter() *unpaidLimiter {
	return &unpaidLimiter{permit: semaphore.NewWeighted(1), requests: rate.NewLimiter(unpaidRequestRate, unpaidRequestBurst)}
}

// waitForTurn returns once the rate covers the charged requests, and one more if isUnpaid. It fails if ctx ends first.
func (l *unpaidLimiter) waitForTurn(ctx context.Context, isUnpaid bool) error {
	if !isUnpaid && l.chargedCount.Load() == 0 {
		return nil
	}
	if err := l.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.permit.Release(1)
	for ; l.chargedCount.Load() > 0; l.chargedCount.Add(-1) {
		if err := l.requests.Wait(ctx); err != nil {
			return err
		}
	}
	if !isUnpaid {
		return nil
	}
	return l.requests.Wait(ctx)
}

// chargeUnpaid counts a submitter's request that was refused, repeated or without effect, which is known only after it is handled.
// The next request of any of the submitter's connections waits for it, so a new connection does not evade the rate.
func (c *connection) chargeUnpaid() {
	if c.submitterID != "" {
		c.group.unpaid.chargedCount.Add(1)
	}
}

// isUnpaid is true for every request of an anonymous connection, which has no credits.
func (c *connection) isUnpaid(request *wire.ClientRequest) bool {
	switch request.Body.(type) {
	case *wire.ClientRequest_Ping, *wire.ClientRequest_KeyQuery:
		return true
	default:
		return c.submitterID == ""
	}
}
