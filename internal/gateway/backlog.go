package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

const (
	// maxBacklogAge is how long a socket may have unread input before its calls are deferred.
	maxBacklogAge = 50 * time.Millisecond
	// maxDeferral leaves a deferred call the time to be signed within the promised latency.
	maxDeferral = 400 * time.Millisecond
	// refusalDelay exceeds the shortest timeouts of callers.
	refusalDelay = 2500 * time.Millisecond
)

var errBacklog = client.Errorf(client.CodeOverloaded, "calls arrive faster than the gateway can serve them; this call sent nothing")

// backlogListener returns each connection as a *backlogConn.
type backlogListener struct{ net.Listener }

func (l backlogListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &backlogConn{Conn: conn}, nil
}

// backlogConn gives the reading of an HTTP/2 connection priority over its calls.
// Otherwise a gateway without spare CPU reads only as fast as it signs. Its calls then
// queue in the socket until their callers time out, and it signs for nobody. Once read,
// a call ends as soon as its caller leaves, and the SDK can serve the newest first.
type backlogConn struct {
	net.Conn
	// backlog is nil unless the latest read filled its buffer.
	backlog atomic.Pointer[backlog]
	// readAt is the time of the latest such read.
	readAt atomic.Pointer[time.Time]
	// abandonedAt is the latest time at which a caller left without its answer, or nil.
	abandonedAt atomic.Pointer[time.Time]
}

// A backlog is a series of reads that all filled their buffers.
type backlog struct {
	startedAt time.Time
	ended     chan struct{}
}

func (c *backlogConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	current, isFull := c.backlog.Load(), count == len(buffer)
	if isFull {
		c.readAt.Store(new(time.Now()))
	}
	if isFull && current == nil {
		c.backlog.Store(&backlog{time.Now(), make(chan struct{})})
	} else if !isFull && current != nil {
		c.backlog.Store(nil)
		close(current.ended)
	}
	return count, err
}

// delayRefusal slows callers that time out and retry. An early refusal would bring
// them back sooner than their timeout does, and each attempt costs a third of a signature.
func (c *backlogConn) delayRefusal(ctx context.Context) {
	if abandonedAt := c.abandonedAt.Load(); abandonedAt != nil && time.Since(*abandonedAt) < refusalDelay {
		_ = wait.SleepFor(ctx, refusalDelay)
	}
}

// signFunc gets the receipt of one request.
type signFunc func(context.Context) (*receipt.Receipt, error)

// answerInTurn writes the receipt from sign, which it calls once the connection has no backlog.
func (c *call) answerInTurn(sign signFunc) error {
	var signed *receipt.Receipt
	var err error
	if c.request.ProtoMajor < 2 || c.connection == nil || c.connection.input == nil {
		signed, err = sign(c.request.Context())
	} else {
		signed, err = c.connection.input.signInTurn(c.request.Context(), sign)
	}
	if err == nil {
		writeReceipt(c.writer, signed)
	}
	return err
}

func (c *backlogConn) signInTurn(ctx context.Context, sign signFunc) (*receipt.Receipt, error) {
	signed, err := c.signAfterBacklog(ctx, sign)
	if err != nil && client.AsError(err).Code == client.CodeOverloaded {
		c.delayRefusal(ctx)
	}
	if ctx.Err() != nil {
		c.abandonedAt.Store(new(time.Now()))
	}
	return signed, err
}

// signAfterBacklog counts the wait against the call's timeout.
func (c *backlogConn) signAfterBacklog(ctx context.Context, sign signFunc) (*receipt.Receipt, error) {
	current := c.backlog.Load()
	if current == nil || time.Since(current.startedAt) <= maxBacklogAge {
		return sign(ctx)
	}
	deadline := time.Now().Add(client.CallTimeout)
	select {
	case <-current.ended:
	case <-ctx.Done():
		return nil, errBacklog
	case <-time.After(maxDeferral):
		// The input can also end exactly with a buffer.
		if time.Since(*c.readAt.Load()) < maxDeferral/2 {
			return nil, errBacklog
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return sign(ctx)
}
