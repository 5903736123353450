package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/purlane/custody/client"
)

// busyPercent is the part of the connection limit that admitted calls may occupy.
// The rest gives a new connection the time to send its request.
const busyPercent = 90

var errConnectionsBusy = client.Errorf(client.CodeOverloaded, "calls in progress occupy %d%% of the gateway's connections; this call sent nothing", busyPercent)

// connectionTable keeps at most limit connections open. To accept another it closes
// the one that has been without an admitted call for longest, be it idle or stalled.
type connectionTable struct {
	limit int

	mutex       sync.Mutex // guards the fields below, and those of every connection
	connections map[net.Conn]*connection
	// unused holds each *connection without an admitted call, oldest first.
	unused list.List
}

type connection struct {
	table *connectionTable
	conn  net.Conn
	// parent is nil, or the same connection in the table that it was added to first.
	parent    *connection
	callCount int
	element   *list.Element // in table.unused, or removed from it
}

// connectionKey is the context key of a request's *connection.
type connectionKey struct{}

func newConnectionTable(limit int) *connectionTable {
	return &connectionTable{limit: limit, connections: map[net.Conn]*connection{}}
}

// addConnection is an http.Server's ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, conn net.Conn) context.Context {
	added := &connection{table: t, conn: conn}
	added.parent, _ = ctx.Value(connectionKey{}).(*connection)
	var evicted net.Conn
	t.mutex.Lock()
	t.connections[conn], added.element = added, t.unused.PushBack(added)
	if len(t.connections) > t.limit {
		evicted = t.unused.Remove(t.unused.Front()).(*connection).conn
		delete(t.connections, evicted)
	}
	t.mutex.Unlock()
	if secured, isTLS := evicted.(*tls.Conn); isTLS {
		evicted = secured.NetConn() // Closing the TLS layer would write to the peer.
	}
	if evicted != nil {
		_ = evicted.Close()
	}
	return context.WithValue(ctx, connectionKey{}, added)
}

// observeState is an http.Server's ConnState.
func (t *connectionTable) observeState(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed, found := t.connections[conn]; found {
		t.unused.Remove(closed.element)
		delete(t.connections, conn)
	}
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
	t.unused.Remove(c.element)
	c.callCount++
	return nil
}

func (c *connection) endCall() {
	if c.parent != nil {
		c.parent.endCall()
	}
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.callCount--
	if c.callCount == 0 && t.connections[c.conn] != nil {
		c.element = t.unused.PushBack(c)
	}
}
