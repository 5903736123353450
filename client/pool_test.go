package client

import (
	"log/slog"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const testLatency = 200 * time.Millisecond

var testEpoch = time.Unix(1e9, 0)

// newTestPool returns a pool without connections that has seen testLatency.
func newTestPool() *pool {
	p := newPool(testEpoch, slog.New(slog.DiscardHandler), newMetrics(nil))
	p.ready = protocol.AllParties
	observeLatency(p, protocol.AllParties, testLatency, windowSize)
	return p
}

func observeLatency(p *pool, parties protocol.PartySet, latency time.Duration, count int) {
	for range count {
		for _, id := range parties.Members() {
			p.observeReceipt(testEpoch.Add(latency), &attempt{party: id, sentAt: testEpoch, isPrimary: true}, "a")
		}
	}
}

func TestTwoSlowPartiesCannotInflateTheHedgeDelay(t *testing.T) {
	p := newTestPool()
	for range windowSize {
		observeLatency(p, firstTwo, computeHedgeDelay(p.getTypicalLatency(), 0)-time.Millisecond, 1)
		if typical := p.getTypicalLatency(); typical != testLatency {
			t.Fatalf("typical latency is %s, expected %s", typical, testLatency)
		}
	}
	if suspects := p.getSuspects(testEpoch); suspects != firstTwo {
		t.Fatalf("suspects are %q, expected %q", suspects, firstTwo)
	}
}

func TestUniformSlowdownPenalizesNoParty(t *testing.T) {
	p := newTestPool()
	observeLatency(p, protocol.AllParties, 5*testLatency, 2*windowSize)
	if suspects := p.findSuspects(testEpoch); suspects != 0 || p.getTypicalLatency() != 5*testLatency {
		t.Fatalf("got suspects %q and typical latency %s, expected none and %s", suspects, p.getTypicalLatency(), 5*testLatency)
	}
}

func TestOnlyStragglersAreHedged(t *testing.T) {
	const hedgeDelay, checkInterval = 360 * time.Millisecond, 60 * time.Millisecond
	for _, current := range []struct {
		stalled  protocol.PartySet
		expected time.Duration
	}{{0, hedgeDelay}, {firstTwo, hedgeDelay}, {firstThree, hedgeBackstop}, {protocol.AllParties, hedgeBackstop}} {
		p := newTestPool()
		for _, id := range current.stalled.Members() {
			p.getParty(id).attempts[1] = &attempt{sentAt: testEpoch, isPrimary: true}
		}
		e := newExchange(&Client{pool: p}, nil, nil, nil)
		e.outstanding, e.lastSentAt = protocol.NewPartySet(1), testEpoch
		age := checkInterval
		for e.findHedgeCause(testEpoch.Add(age), hedgeDelay, checkInterval) == causeNone {
			age += checkInterval
		}
		if age < current.expected || age >= current.expected+checkInterval {
			t.Errorf("stalled parties %q: hedged at %s, expected %s", current.stalled, age, current.expected)
		}
	}
}

func TestFrozenPartiesAreSuspectsInASlowCluster(t *testing.T) {
	p := newTestPool()
	for _, id := range protocol.AllParties.Members() {
		p.getParty(id).pingID, p.getParty(id).pingSentAt = 1, testEpoch.Add(-2*pingSlack)
	}
	if suspects := p.getSuspects(testEpoch); suspects != 0 {
		t.Fatalf("suspects are %q with equally overdue pings, expected none", suspects)
	}
	for _, id := range firstTwo.Members() {
		p.getParty(id).pingSentAt = testEpoch.Add(-time.Second)
	}
	if suspects := p.getSuspects(testEpoch); suspects != firstTwo {
		t.Fatalf("suspects are %q, expected %q", suspects, firstTwo)
	}
}

func TestProbationDoublesOnRelapse(t *testing.T) {
	p, now := newTestPool(), testEpoch
	for _, current := range []struct{ healthyTime, expected time.Duration }{
		{time.Second, initialProbation}, {time.Second, 2 * initialProbation}, {time.Second, 4 * initialProbation},
		{2 * relapseInterval, initialProbation},
	} {
		now = now.Add(current.healthyTime)
		failed := &attempt{party: 1, sentAt: now}
		p.penalizeAttempt(now, failed, faultTimeout)
		if probation, _ := p.getProbe(1); probation != current.expected {
			t.Fatalf("probation is %s, expected %s", probation, current.expected)
		}
		p.endProbation(now, 1)
		if p.penalizeAttempt(now, failed, faultTimeout); p.getParty(1).isOnProbation {
			t.Fatal("one attempt was penalized twice")
		}
	}
	member := p.getParty(1)
	if member.attempts[1] = (&attempt{}); member.getTier(now) != tierTrial {
		t.Fatalf("a reinstated party with an open attempt has tier %d, expected %d", member.getTier(now), tierTrial)
	}
}

func TestSlowPartyFailsItsTrialEarly(t *testing.T) {
	p := newTestPool()
	p.endProbation(testEpoch, 1)
	observeLatency(p, protocol.NewPartySet(1), 2*testLatency, minTrialSampleCount)
	if !p.getParty(1).isOnProbation {
		t.Fatalf("party 1 is not on probation after %d slow answers", minTrialSampleCount)
	}
}
