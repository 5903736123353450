package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/client"
)

const (
	// busyPercent is the part of the connection limit, and of totalMemoryLimit, that admitted calls may occupy.
	// The rest gives a new connection the time to send its request.
	busyPercent = 90

	// These are the heap and the stacks of an idle connection, without the buffers that grow with its traffic.
	plainConnectionSize = 24 << 10
	tlsConnectionSize   = 32 << 10
	http2ConnectionSize = 46 << 10
	// callStackSize is the goroutine of an admitted call.
	callStackSize = 8 << 10
	// streamSlotSize remains in the HTTP/2 server's tables for each of a connection's most concurrent calls.
	streamSlotSize = 256
	// Each connection above includedConnections raises totalMemoryLimit by extraConnectionSize. With its garbage, it takes extraConnectionFootprint.
	includedConnections      = 20000
	extraConnectionSize      = 40 << 10
	extraConnectionFootprint = 50 << 10
)

var errConnectionsBusy = client.Errorf(client.CodeOverloaded, "calls in progress occupy %d%% of the gateway's connections; this call sent nothing", busyPercent)

// connectionTable keeps at most limit connections open, and within the memory that the calls leave. To make
// room it closes the one that has been without an admitted call for longest, be it idle or stalled.
type connectionTable struct {
	limit int
	// budget is nil, or has the calls with which the connections share budget.totalLimit.
	budget *memoryBudget
	// freeBytes is the memory that all connections leave. callLimit bounds the budget's reservations, given the busy ones.
	freeBytes, callLimit atomic.Int64
	// extraCount is the number of connections above includedConnections.
	extraCount atomic.Int64

	mutex       sync.Mutex // guards the fields below, and those of every connection
	connections map[net.Conn]*connection
	// unused holds each *connection without an admitted call, oldest first.
	unused list.List
	// heldBytes is the size of all connections, and busyBytes of those with an admitted call.
	heldBytes, busyBytes int64
}

type connection struct {
	table *connectionTable
	conn  net.Conn
	// parent is nil, or the same connection in the table that it was added to first.
	parent                   *connection
	callCount, peakCallCount int
	size                     int64
	element                  *list.Element // in table.unused, or removed from it
}

// connectionKey is the context key of a request's *connection.
type connectionKey struct{}

func newConnectionTable(limit int) *connectionTable {
	return &connectionTable{limit: limit, connections: map[net.Conn]*connection{}}
}

// shareBudget must precede the first connection.
func (t *connectionTable) shareBudget(budget *memoryBudget) {
	t.budget = budget
	t.publishLimits()
	budget.connections.Store(t)
}

// publishLimits requires the mutex.
func (t *connectionTable) publishLimits() {
	if t.budget == nil {
		return
	}
	extraCount := int64(max(len(t.connections)-includedConnections, 0))
	limit := t.budget.totalLimit + extraCount*extraConnectionSize
	t.extraCount.Store(extraCount)
	t.freeBytes.Store(limit - t.heldBytes)
	t.callLimit.Store((limit*busyPercent/100 - t.busyBytes) / callWeight)
}

// addConnection is an http.Server's ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, conn net.Conn) context.Context {
	added := &connection{table: t, conn: conn}
	added.parent, _ = ctx.Value(connectionKey{}).(*connection)
	var evicted net.Conn
	t.mutex.Lock()
	t.connections[conn], added.element = added, t.unused.PushBack(added)
	if len(t.connections) > t.limit {
		evicted = t.removeOldest()
	}
	t.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
	if t.budget != nil {
		size := plainConnectionSize
		if buffered, isTLS := getSocket(conn).(*bufferedConn); isTLS {
			size, buffered.recordMeter.OnGrowth = tlsConnectionSize, added.chargeBytes
		}
		added.chargeBytes(size)
	}
	return context.WithValue(ctx, connectionKey{}, added)
}

// getSocket returns conn without its TLS layer, which would write to the peer when it is closed.
func getSocket(conn net.Conn) net.Conn {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		return secured.NetConn()
	}
	return conn
}

// removeOldest requires the mutex and an unused connection. The caller must close the result.
func (t *connectionTable) removeOldest() net.Conn {
	oldest := t.unused.Front().Value.(*connection)
	t.removeConnection(oldest)
	return getSocket(oldest.conn)
}

// removeConnection requires the mutex.
func (t *connectionTable) removeConnection(removed *connection) {
	t.unused.Remove(removed.element)
	removed.addSize(-removed.size)
	delete(t.connections, removed.conn)
	t.publishLimits()
}

// closeUnused closes connections until they leave the memory for reservations of callBytes, or all are busy.
func (t *connectionTable) closeUnused(callBytes int64) {
	for t.freeBytes.Load() < callWeight*callBytes {
		t.mutex.Lock()
		if t.unused.Len() == 0 {
			t.mutex.Unlock()
			return
		}
		evicted := t.removeOldest()
		t.mutex.Unlock()
		_ = evicted.Close()
	}
}

// observeState is an http.Server's ConnState.
func (t *connectionTable) observeState(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed, found := t.connections[conn]; found {
		t.removeConnection(closed)
	}
}

// addSize requires the table's mutex.
func (c *connection) addSize(byteCount int64) {
	t := c.table
	if t.connections[c.conn] == nil {
		return
	}
	c.size += byteCount
	t.heldBytes += byteCount
	if c.callCount > 0 {
		t.busyBytes += byteCount
	}
	t.publishLimits()
}

// chargeBytes adds memory that the connection keeps until it is closed. That shows it to be in use, so others are closed first.
func (c *connection) chargeBytes(byteCount int) {
	t := c.table
	if t.budget == nil {
		return
	}
	t.mutex.Lock()
	c.addSize(int64(byteCount))
	t.unused.MoveToBack(c.element)
	t.mutex.Unlock()
	t.closeUnused(t.budget.getReservedBytes())
}

func (c *connection) startCall() error {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	busyCount := len(t.connections) - t.unused.Len()
	if t.connections[c.conn] == nil || c.callCount == 0 && busyCount*100 >= t.limit*busyPercent {
		return errConnectionsBusy
	}
	if c.parent != nil {
		if err := c.parent.startCall(); err != nil {
			return err
		}
	}
	if c.callCount++; c.callCount == 1 {
		t.unused.Remove(c.element)
		t.busyBytes += c.size
	}
	c.addSize(callStackSize + streamSlotSize*int64(max(c.callCount-c.peakCallCount, 0)))
	c.peakCallCount = max(c.peakCallCount, c.callCount)
	return nil
}

func (c *connection) endCall() {
	if c.parent != nil {
		c.parent.endCall()
	}
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.addSize(-callStackSize)
	c.callCount--
	if c.callCount == 0 && t.connections[c.conn] != nil {
		c.element = t.unused.PushBack(c)
		t.busyBytes -= c.size
		t.publishLimits()
	}
}
