package transport

import (
	"io"
	"time"

	"github.com/purlane/custody/internal/network/health"
)

// RefusalCause names the limit for which a listener refuses an authenticated connection.
type RefusalCause uint16

// The values are part of the wire format.
const (
	// CauseTooManyClients means that the dialer's submitter has its limit of clients, which all started earlier.
	CauseTooManyClients RefusalCause = 1
	// CauseNoSocket means that the listener's SocketBudget is exhausted.
	CauseNoSocket RefusalCause = 2
)

// MaxRedialDelay bounds Refusal.RedialDelay.
const MaxRedialDelay = silenceTimeout

// Refusal is the error of a dialed connection that the listener has refused.
//
// It travels as a probe on the first stripe, whose sequence number holds the cause in its upper
// half and the delay in milliseconds in its lower half. Every other probe there has the number 0.
type Refusal struct {
	Cause RefusalCause
	// RedialDelay is the time before which the listener expects to refuse the dialer again.
	RedialDelay time.Duration
}

func (r *Refusal) Error() string { return "the listener has reached a limit of connections" }

func (r *Refusal) encodeSequence() uint32 {
	return uint32(r.Cause)<<16 | uint32(min(r.RedialDelay, MaxRedialDelay).Milliseconds())
}

func decodeRefusal(sequence uint32) *Refusal {
	return &Refusal{RefusalCause(sequence >> 16), min(time.Duration(uint16(sequence))*time.Millisecond, MaxRedialDelay)}
}

// Refuse sends refusal on an accepted connection that has received nothing and is not admitted, and ends it.
//
// It waits for the dialer to close its end, because closing a socket with unread data
// resets it, which can discard the refusal. The table of handshakes bounds these sockets.
func (c *Conn) Refuse(refusal *Refusal) {
	defer c.Close()
	defer time.AfterFunc(health.ResponseTimeout, c.Close).Stop()
	c.isRefused.Store(true)
	first := c.getStripes()[0]
	first.writeRefusal(refusal.encodeSequence())
	if first.tlsConn.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, first.socket)
	}
}
