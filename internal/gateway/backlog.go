package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/client"
)

const (
	// maxInputAge leaves a call that has waited so long the time to be signed within 2 s.
	maxInputAge = time.Second
	// maxBacklogSize holds more calls than one connection can serve within maxInputAge. It is
	// also the connection's flow-control window, so that calls wait here and not in their sender.
	maxBacklogSize = 8 << 20
	maxChunkSize   = 32 << 10
	// maxAbandonedCount is the number of consecutive calls that callers can abandon without causing refusals.
	maxAbandonedCount = 32
	// abandonmentExpiry ends those refusals once callers no longer time out.
	abandonmentExpiry = time.Second
	// callsPerYield is the number of calls that are read in one round of the Go scheduler.
	callsPerYield = 2
)

var errBacklog = client.Errorf(client.CodeOverloaded, "calls arrive faster than the gateway can serve them; this call sent nothing")

// backlogListener returns each connection as a *backlogConn.
type backlogListener struct{ net.Listener }

func (l backlogListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newBacklogConn(conn), nil
}

// backlogConn measures how long the calls of an HTTP/2 connection wait in front of the handler,
// where the SDK's admission does not see them. A gateway without spare CPU decodes calls only as
// fast as it signs. Unless it refuses the stale ones, it soon signs only for callers that have left.
//
// It buffers nothing before the first startCall, so not for HTTP/1.1 or a caller without the token.
type backlogConn struct {
	net.Conn
	// ctx ends with Close.
	ctx        context.Context
	cancel     context.CancelFunc
	isBuffered atomic.Bool
	// newCallCount is the number of calls for which Read has not yet yielded.
	newCallCount atomic.Int64
	// abandonedCount is the number of calls abandoned since the latest success, less the refusals for them.
	abandonedCount atomic.Int64
	// abandonedAt is the time of the latest of them.
	abandonedAt atomic.Pointer[time.Time]
	// isOverloaded is set when input has waited for more than maxInputAge. It stays set until
	// the backlog is empty, because older calls can also be waiting in the sender.
	isOverloaded atomic.Bool

	// Only Read uses the fields below.
	backlog chan chunk
	current chunk
}

// A chunk is the result of one read from the socket.
type chunk struct {
	data      []byte
	err       error
	arrivedAt time.Time
}

func newBacklogConn(conn net.Conn) *backlogConn {
	ctx, cancel := context.WithCancel(context.Background())
	return &backlogConn{Conn: conn, ctx: ctx, cancel: cancel}
}

// findBacklog returns nil unless the request came over HTTP/2 from a backlogListener.
func findBacklog(request *http.Request) *backlogConn {
	current, isTracked := request.Context().Value(connectionKey{}).(*connection)
	if !isTracked || request.ProtoMajor != 2 {
		return nil
	}
	return current.input
}

// startCall must be called for each authenticated HTTP/2 request. It returns errBacklog or nil.
func (c *backlogConn) startCall() error {
	c.isBuffered.Store(true)
	c.newCallCount.Add(1)
	if c.isOverloaded.Load() {
		return errBacklog
	}
	if c.abandonedCount.Load() > maxAbandonedCount && time.Since(*c.abandonedAt.Load()) < abandonmentExpiry {
		c.abandonedCount.Add(-1)
		return errBacklog
	}
	return nil
}

// recordOutcome detects an outage in which callers time out. Their retries would soon arrive faster
// than they can be refused, and then no Retry-After would reach a caller in time. So from then on
// each abandoned call causes one refusal, until a call succeeds.
func (c *backlogConn) recordOutcome(code string) {
	switch code {
	case codeOK:
		c.abandonedCount.Store(0)
	case codeAbandoned:
		c.abandonedAt.Store(new(time.Now()))
		c.abandonedCount.Add(1)
	}
}

func (c *backlogConn) Read(buffer []byte) (int, error) {
	if !c.isBuffered.Load() {
		return c.Conn.Read(buffer)
	}
	if c.backlog == nil {
		c.backlog = make(chan chunk, maxBacklogSize/maxChunkSize)
		go c.readAhead(c.backlog)
	}
	c.yieldToResponses()
	for len(c.current.data) == 0 {
		if c.current.err != nil {
			return 0, c.current.err
		}
		c.current = c.receiveChunk()
	}
	if time.Since(c.current.arrivedAt) > maxInputAge {
		c.isOverloaded.Store(true)
	}
	count := copy(buffer, c.current.data)
	c.current.data = c.current.data[count:]
	return count, nil
}

func (c *backlogConn) receiveChunk() chunk {
	wasEmpty := len(c.backlog) == 0
	select {
	case received := <-c.backlog:
		// This follows the wait, because the handlers of the last stale calls may start during it.
		if wasEmpty {
			c.isOverloaded.Store(false)
		}
		return received
	case <-c.ctx.Done():
		return chunk{err: net.ErrClosed}
	}
}

// yieldToResponses keeps the queue in the backlog. The HTTP/2 server starts a goroutine for
// each 4 KiB that it writes, so without spare CPU it would read far faster than it writes.
func (c *backlogConn) yieldToResponses() {
	for c.newCallCount.Load() >= callsPerYield {
		c.newCallCount.Add(-callsPerYield)
		runtime.Gosched()
	}
}

func (c *backlogConn) readAhead(backlog chan<- chunk) {
	buffer := make([]byte, maxChunkSize)
	for {
		count, err := c.Conn.Read(buffer)
		select {
		case backlog <- chunk{bytes.Clone(buffer[:count]), err, time.Now()}:
		case <-c.ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (c *backlogConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
