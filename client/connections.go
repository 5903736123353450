package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// pingSlack is added to twice the quorum's round trip before a ping is overdue.
	pingSlack = 40 * time.Millisecond
	// quorumGracePeriod is how long after the start, or after the loss of the
	// fifth party, calls wait for a quorum. Later calls fail at once.
	quorumGracePeriod = 2 * time.Second
)

var pingFrame = transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Ping{Ping: true}})

// connection is the link to one party.
type connection struct {
	// conn is nil while there is no connection.
	conn *transport.Conn
	// pingSentAt is zero unless a ping is unanswered.
	pingSentAt      time.Time
	latestRoundTrip time.Duration
}

// connections detects paused and partitioned parties by their pings, long before
// their connections time out.
type connections struct {
	metrics *metrics
	// reportUnresponsive is called, with the mutex held, when that set changes.
	reportUnresponsive func(protocol.PartySet)

	mutex   sync.Mutex // guards the fields below
	parties [protocol.PartyCount]connection
	// ready holds the parties that are connected and caught up. responsive omits
	// those of them with an overdue ping.
	ready, responsive protocol.PartySet
	// quorumRestored is nil while five parties are ready, and is closed when they are again.
	quorumRestored chan struct{}
	quorumLostAt   time.Time
}

func newConnections(metrics *metrics, reportUnresponsive func(protocol.PartySet)) *connections {
	return &connections{metrics: metrics, reportUnresponsive: reportUnresponsive, quorumRestored: make(chan struct{}), quorumLostAt: time.Now()}
}

// setConnection records a new connection, or its end if conn is nil.
func (c *connections) setConnection(now time.Time, id protocol.PartyID, conn *transport.Conn) {
	c.mutex.Lock()
	c.parties[id-1], c.ready = connection{conn: conn}, c.ready.Without(id)
	c.mutex.Unlock()
	c.sendPings(now)
}

// sendPings pings each party that has answered its last ping.
func (c *connections) sendPings(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range c.parties {
		if party := &c.parties[i]; party.conn != nil && party.pingSentAt.IsZero() {
			party.pingSentAt = now
			party.conn.SendFrame(pingFrame)
		}
	}
	c.classifyParties(now)
}

func (c *connections) handlePong(now time.Time, id protocol.PartyID, isCaughtUp bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	party := &c.parties[id-1]
	if party.pingSentAt.IsZero() {
		return
	}
	party.latestRoundTrip, party.pingSentAt = now.Sub(party.pingSentAt), time.Time{}
	if c.ready = c.ready.Without(id); isCaughtUp {
		c.ready = c.ready.With(id)
	}
	c.classifyParties(now)
}

// classifyParties judges each party against the fifth fastest, so that at most two
// ready parties are unresponsive. It requires the mutex.
func (c *connections) classifyParties(now time.Time) {
	var delays [protocol.PartyCount]time.Duration
	for i, party := range c.parties {
		if delays[i] = party.latestRoundTrip; !c.ready.Contains(protocol.PartyID(i + 1)) {
			delays[i] = health.InfiniteLatency
		} else if !party.pingSentAt.IsZero() {
			delays[i] = max(delays[i], now.Sub(party.pingSentAt))
		}
	}
	limit := 2*health.SelectQuorumLatency(delays) + pingSlack
	responsive := c.ready
	for _, id := range c.ready.ListMembers() {
		if delays[id-1] > limit {
			responsive = responsive.Without(id)
		}
	}
	if responsive != c.responsive {
		c.responsive = responsive
		c.reportUnresponsive(protocol.AllParties &^ responsive)
	}
	c.metrics.readyParties.Set(float64(c.ready.Count()))
	switch hasQuorum := c.ready.Count() >= protocol.Quorum; {
	case hasQuorum && c.quorumRestored != nil:
		close(c.quorumRestored)
		c.quorumRestored = nil
	case !hasQuorum && c.quorumRestored == nil:
		c.quorumRestored, c.quorumLostAt = make(chan struct{}), now
	}
}

func (c *connections) getResponsive() protocol.PartySet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.responsive
}

// listRecipients returns the connection of each party that gets envelopes and
// queries, and nil for the others.
func (c *connections) listRecipients() (conns [protocol.PartyCount]*transport.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range c.ready.ListMembers() {
		conns[id-1] = c.parties[id-1].conn
	}
	return conns
}

func (c *connections) broadcastRequest(request *wire.ClientRequest) {
	frame := transport.Marshal(request)
	for _, conn := range c.listRecipients() {
		if conn != nil {
			conn.SendFrame(frame)
		}
	}
}

// checkQuorum fails once a quorum has been missing for quorumGracePeriod.
func (c *connections) checkQuorum(now time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.quorumRestored == nil || now.Sub(c.quorumLostAt) < quorumGracePeriod {
		return nil
	}
	return fmt.Errorf("%d of %d parties are reachable and ready, expected at least %d (missing: %s)",
		c.ready.Count(), protocol.PartyCount, protocol.Quorum, protocol.AllParties&^c.ready)
}

// waitForQuorum returns nil once five parties are ready, unless ctx has ended.
func (c *connections) waitForQuorum(ctx context.Context) error {
	c.mutex.Lock()
	restored, lostAt := c.quorumRestored, c.quorumLostAt
	c.mutex.Unlock()
	if restored != nil {
		select {
		case <-restored:
		case <-ctx.Done():
		case <-time.After(time.Until(lostAt.Add(quorumGracePeriod))):
			return c.checkQuorum(time.Now())
		}
	}
	return context.Cause(ctx)
}
