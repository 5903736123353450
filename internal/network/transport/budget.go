package transport

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// The last 1/firstSocketDivisor of a SocketBudget is only for the first socket of a connection.
	firstSocketDivisor = 4
	// A connection's further stripe must also leave 1/stripeHeadroomDivisor of the budget for each
	// that it has. So the stripes of new connections decrease gradually as the budget fills.
	stripeHeadroomDivisor = 4 * maxStripeCount
	// Among more than maxEagerConnections, only the busy connections get stripes. Hundreds of
	// clients that start together would otherwise make over 10,000 handshakes with each listener.
	maxEagerConnections = 16
	// stripingRate is the number of connections a second, and at once, that may open their stripes.
	// A returning party would otherwise spend its first seconds on their handshakes.
	stripingRate = 4
)

// SocketBudget bounds the file descriptors of several accepted connections. It is safe for concurrent use.
type SocketBudget struct {
	getLimit func() int
	striping *rate.Limiter
	// connectionCount includes a connection that AddConnection has failed for, until it ends.
	connectionCount atomic.Int64

	mutex     sync.Mutex // guards the fields below
	usedCount int
	// stripedCount is the number of open connections for which grantStripes has succeeded.
	stripedCount int
}

// NewSocketBudget calls getLimit for each socket, since a running process's descriptor limit can change.
func NewSocketBudget(getLimit func() int) *SocketBudget {
	return &SocketBudget{getLimit: getLimit, striping: rate.NewLimiter(stripingRate, stripingRate)}
}

// AddConnection charges the sockets of conn to b until conn ends. A handler calls it before its
// first Receive, and closes conn if it returns false, which means that b is exhausted.
func (b *SocketBudget) AddConnection(conn *Conn) bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.socketBudget = b
	b.connectionCount.Add(1)
	context.AfterFunc(conn.ctx, func() { b.connectionCount.Add(-1) })
	return b.reserveSocket(conn.ctx, 0)
}

// ReplaceConnection closes evicted and passes its first socket to conn, for which AddConnection has failed.
// It returns false if evicted has ended, since another connection may have that socket by now.
func (b *SocketBudget) ReplaceConnection(evicted, conn *Conn) bool {
	if evicted.ctx.Err() != nil {
		return false
	}
	evicted.Close()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedCount++ // It exceeds the limit until the sockets of evicted are released.
	context.AfterFunc(conn.ctx, b.releaseSocket)
	return true
}

// grantStripes returns the number of stripes that a connection may have until ctx ends, or 0 if it may open none now.
//
// Each stripe keeps a packet in flight however full the link is, so hundreds of them overflow its queue, and
// the replicas' own lanes then lose their packets too. maxStripeCount stripes can fill a link, so the
// n-th striped connection gets 1/n of them. That adds at most 216 sockets to the connections' first ones.
func (b *SocketBudget) grantStripes(ctx context.Context, isBusy bool) int {
	if !isBusy && b.connectionCount.Load() > maxEagerConnections {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stripeCount := maxStripeCount / (b.stripedCount + 1)
	if stripeCount <= 1 || !b.striping.Allow() {
		return 0
	}
	b.stripedCount++
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.stripedCount--
	})
	return stripeCount
}

// reserveSocket reserves one more socket, until ctx ends, for a connection that has socketCount.
func (b *SocketBudget) reserveSocket(ctx context.Context, socketCount int) bool {
	limit, headroom := b.getLimit(), 0
	if socketCount > 0 {
		headroom = limit/firstSocketDivisor + socketCount*limit/stripeHeadroomDivisor
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedCount+headroom >= limit {
		return false
	}
	b.usedCount++
	context.AfterFunc(ctx, b.releaseSocket)
	return true
}

func (b *SocketBudget) releaseSocket() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedCount--
}
