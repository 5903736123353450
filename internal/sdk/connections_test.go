package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// newOverdueConnections has seven ready parties at a round trip of 30 ms, of which overdue
// have left a ping unanswered for a second.
func newOverdueConnections(now time.Time, overdue protocol.PartySet) *connections {
	c := &connections{createdAt: now.Add(-time.Minute), ready: protocol.AllParties}
	for _, id := range protocol.AllParties.ListMembers() {
		c.parties[id-1] = connection{conn: new(transport.Conn), roundTrip: 30 * time.Millisecond}
		if overdue.Contains(id) {
			c.parties[id-1].pingSentAt = now.Add(-time.Second)
		}
	}
	return c
}

func TestOnlyASilentPartyStopsGettingEnvelopes(t *testing.T) {
	const paused, onFullLink protocol.PartyID = 1, 2
	now := time.Unix(1000, 0)
	c := newOverdueConnections(now, protocol.NewPartySet(paused, onFullLink))
	c.recordResponse(now.Add(-20*time.Millisecond), onFullLink)
	c.reported = c.classifyParties(now)
	if expected := (partyClasses{protocol.AllParties, protocol.NewPartySet(paused), 0}); c.reported != expected {
		t.Fatalf("got %+v, expected %+v", c.reported, expected)
	}
	for _, unreadBytes := range []int64{maxUnreadBytes - 1, maxUnreadBytes} {
		for i := range c.traffic {
			c.traffic[i].unreadBytes.Store(unreadBytes)
		}
		for i, conn := range c.listEnvelopeRecipients() {
			if isSkipped := protocol.PartyID(i+1) == paused && unreadBytes == maxUnreadBytes; (conn == nil) != isSkipped {
				t.Errorf("party %d with %d unread bytes has the connection %p", i+1, unreadBytes, conn)
			}
		}
	}
}

func TestPartyAtTheEndOfItsCatchUpGetsEnvelopes(t *testing.T) {
	c := newOverdueConnections(time.Unix(1000, 0), 0)
	c.ready = protocol.AllParties &^ protocol.NewPartySet(1, 2)
	c.parties[0].takesEnvelopes = true
	if conns := c.listEnvelopeRecipients(); conns[0] == nil || conns[1] != nil {
		t.Errorf("the connections of parties 1 and 2 are %v, expected only the first", conns[:2])
	}
}

func TestPartiesThatTheQuorumNeedsAreNeverSilent(t *testing.T) {
	now := time.Unix(1000, 0)
	if classes := newOverdueConnections(now, protocol.NewPartySet(1, 2, 3)).classifyParties(now); classes.silent != 0 {
		t.Errorf("got %+v, expected no silent party", classes)
	}
}

func TestPartyIsUnsteadyForAWhileAfterItsReturn(t *testing.T) {
	now, pair, otherPair := time.Unix(1000, 0), protocol.NewPartySet(1, 2), protocol.NewPartySet(3, 4)
	var c connections
	for _, step := range []struct {
		elapsed          time.Duration
		absent, expected protocol.PartySet
	}{
		{0, protocol.AllParties, 0}, // The first connections are no return.
		{time.Second, 0, 0},
		{time.Second, pair, pair},
		{time.Minute, pair, pair},
		{time.Second, otherPair, pair | otherPair},
		{time.Second, otherPair, otherPair},
	} {
		now = now.Add(step.elapsed)
		if unsteady := c.trackAbsences(now, protocol.AllParties&^step.absent); unsteady != step.expected {
			t.Errorf("got %s after the step %+v", unsteady, step)
		}
	}
}

func TestBriefSilencesMakeNoPartyUnsteady(t *testing.T) {
	now := time.Unix(1000, 0)
	var c connections
	c.trackAbsences(now, protocol.AllParties)
	for step := range 100 {
		now = now.Add(maxAnswerGap / 2)
		silent := protocol.PartyID(step%protocol.PartyCount + 1)
		if unsteady := c.trackAbsences(now, protocol.AllParties.Without(silent)); unsteady != 0 {
			t.Fatalf("got %s at step %d, expected no unsteady party", unsteady, step)
		}
	}
}

func TestGrantNeedsFivePartiesAndIgnoresTwo(t *testing.T) {
	honest := credit.Grant{Limit: 5000}
	for _, falsified := range []credit.Grant{{}, {Limit: 1e9, EnvelopeGap: time.Second, IsSaturated: true}} {
		c := connections{ready: protocol.NewPartySet(1, 2, 3, 4, 5)}
		for i, reported := range []credit.Grant{falsified, honest, falsified, honest, honest} {
			c.parties[i].grant = reported
		}
		if merged := c.mergeGrants(); merged != honest {
			t.Errorf("got %+v, expected %+v", merged, honest)
		}
		c.ready = c.ready.Without(5)
		if merged := c.mergeGrants(); merged != (credit.Grant{}) {
			t.Errorf("four parties gave %+v, expected no grant", merged)
		}
	}
}

func TestLinkDelayNeedsTwoSlowPingsInARow(t *testing.T) {
	const ms = time.Millisecond
	now, engine := time.Unix(1000, 0), &Engine{metrics: newMetrics(nil)}
	c := newConnections(coordinator.New(coordinator.Config{}), newDispatcher(engine), engine.metrics)
	for _, step := range []struct{ roundTrip, expected time.Duration }{{30 * ms, 0}, {900 * ms, 0}, {30 * ms, 0}, {200 * ms, 0}, {300 * ms, 170 * ms}} {
		c.parties[0].pingSentAt = now
		now = now.Add(step.roundTrip)
		c.handlePong(now, 1, &wire.Pong{CaughtUp: true})
		if delay := c.parties[0].linkDelay; delay != step.expected {
			t.Errorf("got a link delay of %v after the step %+v", delay, step)
		}
	}
}
