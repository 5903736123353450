package sdk

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// pingSlack is added to twice the quorum's round trip before a ping is overdue.
	pingSlack = 40 * time.Millisecond
	// maxUnreadBytes bounds the envelopes that a silent party is sent. When it returns,
	// it fetches the others from six peers, and new envelopes do not wait behind them.
	maxUnreadBytes = 256 << 10
)

// connection is the link to one party.
type connection struct {
	// conn is nil while there is no connection.
	conn *transport.Conn
	// pingSentAt is zero unless a ping is unanswered.
	pingSentAt time.Time
	// answeredPingSentAt is when the ping of the latest pong was sent.
	answeredPingSentAt time.Time
	// roundTrip is that of the latest ping, and minRoundTrip the least one. Both are 0 before the first pong.
	roundTrip, minRoundTrip time.Duration
	// linkDelay is the field of credit.Demand.
	linkDelay time.Duration
	// grant and takesEnvelopes are those of the latest pong.
	grant          credit.Grant
	takesEnvelopes bool
}

// traffic is updated for each frame, and so needs no mutex.
type traffic struct {
	// respondedAt is the time of the party's latest response, after connections.createdAt.
	respondedAt atomic.Int64
	// unreadBytes is the size of the envelopes sent after the party's latest ping.
	unreadBytes atomic.Int64
}

// connections detects paused and partitioned parties by their pings, long before
// their connections time out. It reports them to coordinator, and the parties' grants to dispatcher.
type connections struct {
	coordinator *coordinator.Coordinator
	dispatcher  *dispatcher
	metrics     *metrics
	createdAt   time.Time
	traffic     [protocol.PartyCount]traffic

	mutex   sync.Mutex // guards the fields below
	parties [protocol.PartyCount]connection
	// ready holds the parties that are connected and caught up.
	ready protocol.PartySet
	// reported is the latest classification.
	reported partyClasses
	// wasResponsive holds the parties that have ever been ready and not silent, and absentAt
	// when each of them last was not.
	wasResponsive protocol.PartySet
	absentAt      [protocol.PartyCount]time.Time
	// responsiveAt is when each party last was responsive.
	responsiveAt [protocol.PartyCount]time.Time
	// longAbsenceAt is when a party last had been absent for maxAnswerGap.
	longAbsenceAt time.Time
}

type partyClasses struct {
	ready protocol.PartySet
	// silent holds the ready parties whose pings take much longer than the quorum's, and that
	// send nothing else either. A ping waits behind jobs, so alone it may only show a full link.
	silent protocol.PartySet
	// unsteady holds the parties that stopped being responsive, until they have been back
	// for health.ResponseTimeout.
	unsteady protocol.PartySet
}

func newConnections(coordinator *coordinator.Coordinator, dispatcher *dispatcher, metrics *metrics) *connections {
	coordinator.SetUnresponsive(protocol.AllParties)
	return &connections{coordinator: coordinator, dispatcher: dispatcher, metrics: metrics, createdAt: time.Now()}
}

// setConnection records a new connection, or its end if conn is nil.
func (c *connections) setConnection(now time.Time, id protocol.PartyID, conn *transport.Conn) {
	c.mutex.Lock()
	c.parties[id-1], c.ready = connection{conn: conn}, c.ready.Without(id)
	c.reportGrant()
	c.mutex.Unlock()
	c.sendPings(now)
}

// sendPings pings each party that has answered its last ping.
func (c *connections) sendPings(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range c.parties {
		party := &c.parties[i]
		// Before the first quorum no grant spaces the pings, and hundreds of clients may be starting.
		isEarly := c.wasResponsive.Count() < protocol.Quorum && party.roundTrip > 0 && c.getSilence(now, i) < health.RetryInterval
		if party.conn != nil && party.pingSentAt.IsZero() && !isEarly {
			party.pingSentAt = now
			demand := credit.Demand{
				Cost: float64(c.dispatcher.demandedCost.Load()), IsExcessive: c.dispatcher.isExcessive.Load(),
				RoundTrip: party.minRoundTrip, LinkDelay: party.linkDelay,
			}
			party.conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Ping{Ping: true}, Demand: demand.Encode()})
			c.traffic[i].unreadBytes.Store(0)
		}
	}
	c.reportClasses(now)
}

// detectSilence reports the parties whose pings have become overdue.
func (c *connections) detectSilence(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportClasses(now)
}

func (c *connections) recordResponse(now time.Time, id protocol.PartyID) {
	c.traffic[id-1].respondedAt.Store(int64(now.Sub(c.createdAt)))
}

// getSilence returns the time since the latest response of the party at index.
func (c *connections) getSilence(now time.Time, index int) time.Duration {
	return now.Sub(c.createdAt) - time.Duration(c.traffic[index].respondedAt.Load())
}

func (c *connections) handlePong(now time.Time, id protocol.PartyID, pong *wire.Pong) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	party := &c.parties[id-1]
	if party.pingSentAt.IsZero() {
		return
	}
	c.ready = c.ready.Without(id)
	if pong.GetCaughtUp() {
		c.ready = c.ready.With(id)
	}
	party.takesEnvelopes = pong.GetTakesEnvelopes()
	previousRoundTrip := party.roundTrip
	party.roundTrip, party.answeredPingSentAt, party.pingSentAt = now.Sub(party.pingSentAt), party.pingSentAt, time.Time{}
	party.minRoundTrip = min(cmp.Or(party.minRoundTrip, party.roundTrip), party.roundTrip)
	party.linkDelay = max(min(previousRoundTrip, party.roundTrip)-party.minRoundTrip, 0)
	party.grant = credit.DecodeGrant(pong.GetGrant())
	c.reportClasses(now)
	c.reportGrant()
}

// reportGrant requires the mutex.
func (c *connections) reportGrant() {
	grant := c.mergeGrants()
	if grant.Limit == 0 {
		// The gap also spaces the pings, which continue without a quorum.
		grant.EnvelopeGap = c.dispatcher.getGrant().EnvelopeGap
	}
	c.dispatcher.setGrant(grant)
	c.metrics.requestLimit.Set(grant.Limit)
}

// mergeGrants needs five ready parties, so that two faulty ones cannot move a value beyond
// those of the honest ones. It requires the mutex.
func (c *connections) mergeGrants() credit.Grant {
	if c.ready.Count() < protocol.Quorum {
		return credit.Grant{}
	}
	var grants []credit.Grant
	for _, id := range c.ready.ListMembers() {
		grants = append(grants, c.parties[id-1].grant)
	}
	return credit.MergeGrants(grants)
}

// classifyParties judges each party against the fifth fastest, so that at most two
// ready parties are silent. It requires the mutex.
func (c *connections) classifyParties(now time.Time) partyClasses {
	var delays, silences [protocol.PartyCount]time.Duration
	for i, party := range c.parties {
		switch {
		case !c.ready.Contains(protocol.PartyID(i + 1)):
			delays[i] = health.InfiniteLatency
		case party.pingSentAt.IsZero():
			delays[i] = party.roundTrip
		default:
			pingAge := now.Sub(party.pingSentAt)
			delays[i] = max(party.roundTrip, pingAge)
			silences[i] = min(pingAge, c.getSilence(now, i))
		}
	}
	limit := 2*health.SelectQuorumLatency(delays) + pingSlack
	classes := partyClasses{ready: c.ready}
	for _, id := range c.ready.ListMembers() {
		if silences[id-1] > limit {
			classes.silent = classes.silent.With(id)
		}
	}
	return classes
}

// trackAbsences returns the unsteady parties. There are none unless a party has lately been absent for maxAnswerGap: a shorter
// silence leaves nothing to catch up on, and is common on an overloaded host. It requires the mutex.
func (c *connections) trackAbsences(now time.Time, responsive protocol.PartySet) (unsteady protocol.PartySet) {
	c.wasResponsive |= responsive
	for _, id := range c.wasResponsive.ListMembers() {
		if responsive.Contains(id) {
			c.responsiveAt[id-1] = now
		} else {
			c.absentAt[id-1] = now
		}
		if now.Sub(c.responsiveAt[id-1]) >= maxAnswerGap {
			c.longAbsenceAt = now
		}
		if now.Sub(c.absentAt[id-1]) < health.ResponseTimeout {
			unsteady = unsteady.With(id)
		}
	}
	if now.Sub(c.longAbsenceAt) >= health.ResponseTimeout {
		return 0
	}
	return unsteady
}

// reportClasses requires the mutex.
func (c *connections) reportClasses(now time.Time) {
	classes := c.classifyParties(now)
	classes.unsteady = c.trackAbsences(now, classes.ready&^classes.silent)
	if classes == c.reported {
		return
	}
	c.reported = classes
	c.coordinator.SetUnresponsive(protocol.AllParties&^classes.ready | classes.silent)
	c.dispatcher.isRecovering.Store(classes.unsteady.Count() >= protocol.WeakQuorum)
	c.metrics.readyParties.Set(float64(classes.ready.Count()))
}

// getResponsive returns the parties that are ready and not silent.
func (c *connections) getResponsive() protocol.PartySet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reported.ready &^ c.reported.silent
}

// getResponsiveSince returns those of getResponsive that have answered a ping that was not sent before since.
func (c *connections) getResponsiveSince(since time.Time) protocol.PartySet {
	responsive := c.getResponsive()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range responsive.ListMembers() {
		if c.parties[id-1].answeredPingSentAt.Before(since) {
			responsive = responsive.Without(id)
		}
	}
	return responsive
}

// listEnvelopeRecipients returns the connection of each party that gets new
// envelopes, and nil for the others.
func (c *connections) listEnvelopeRecipients() (conns [protocol.PartyCount]*transport.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, party := range c.parties {
		id := protocol.PartyID(i + 1)
		isReading := c.ready.Contains(id) && !c.reported.silent.Contains(id)
		if isReading || (c.ready.Contains(id) || party.takesEnvelopes) && c.traffic[i].unreadBytes.Load() < maxUnreadBytes {
			conns[i] = party.conn
		}
	}
	return conns
}

// checkQuorum fails unless five parties are ready.
func (c *connections) checkQuorum() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ready.Count() >= protocol.Quorum {
		return nil
	}
	return fmt.Errorf("%d of %d parties are reachable and ready, expected at least %d (missing: %s)",
		c.ready.Count(), protocol.PartyCount, protocol.Quorum, protocol.AllParties&^c.ready)
}
