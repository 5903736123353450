package mempool

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// spooling is the state of the host's writes to the spool.
type spooling struct {
	// unspooled is in the order of acceptedAt, and may still list entries that are no longer pending.
	unspooled []*entry
	// isUrgent means that a vote waits for an element of unspooled.
	isUrgent bool
	// startedAt and duration are those of the last write.
	startedAt instant
	duration  time.Duration
}

// getSpoolTime returns when the next write starts. An fsync costs more CPU time than a small
// envelope, so the write collects envelopes while it can still end before the next acknowledgements
// may be sent, and before their proposal can arrive. unspooled must not be empty.
func (c *Core) getSpoolTime() instant {
	s := &c.spooling
	if s.isUrgent {
		return c.now
	}
	proposalAt := s.unspooled[0].acceptedAt + c.network.RoundTrip/2
	return min(c.getAcknowledgementTime(), proposalAt) - s.duration
}

// TakeUnspooled returns the accepted envelopes that the host must make durable and then
// pass to MarkSpooled. The host calls it after each TakeOutput while its spool is idle.
func (c *Core) TakeUnspooled() []*protocol.Envelope {
	s := &c.spooling
	if len(s.unspooled) == 0 || c.now < c.getSpoolTime() {
		return nil
	}
	var envelopes []*protocol.Envelope
	for _, target := range s.unspooled {
		if target.isPending() {
			envelopes = append(envelopes, target.envelope)
		}
	}
	s.unspooled, s.isUrgent, s.startedAt = nil, false, c.now
	return envelopes
}

// MarkSpooled reports that the result of TakeUnspooled is durable.
func (c *Core) MarkSpooled(envelopes []*protocol.Envelope) {
	if len(envelopes) > 0 {
		c.spooling.duration = c.now - c.spooling.startedAt
	}
	for _, envelope := range envelopes {
		if target := c.entries[envelope.Digest]; target != nil && target.envelope != nil && target.isPending() {
			target.isSpooled = true
			c.acknowledgeIfDue(target)
		}
	}
}
