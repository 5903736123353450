package clientapi

import (
	"context"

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
}

func newUnpaidLimiter() unpaidLimiter {
	return unpaidLimiter{semaphore.NewWeighted(1), rate.NewLimiter(unpaidRequestRate, unpaidRequestBurst)}
}

// waitForTurn fails if ctx ends first.
func (l unpaidLimiter) waitForTurn(ctx context.Context) error {
	if err := l.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.permit.Release(1)
	return l.requests.Wait(ctx)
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
