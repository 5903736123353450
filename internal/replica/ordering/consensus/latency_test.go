package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// The tests in this file measure virtual time, so their results are exact and
// do not depend on the machine.

// startCluster returns a simulation in which all seven parties have rejoined.
func startCluster(t *testing.T, roundTrip time.Duration) *simulation {
	t.Helper()
	s := newSimulation(1)
	s.network.delay = roundTrip / 2
	for _, h := range s.hosts {
		h.startCore()
	}
	waitForPhase(t, s, PhaseRejoined, s.hosts...)
	s.runFor(time.Second)
	return s
}

func waitForPhase(t *testing.T, s *simulation, phase string, hosts ...*simHost) {
	t.Helper()
	for _, h := range hosts {
		if !s.runUntil(5*time.Second, func() bool { return h.core.getPhase() == phase }) {
			t.Fatalf("%s has status %+v, expected phase %s", h.id, h.core.GetStatus(), phase)
		}
	}
}

// measureLatencies submits an envelope every 10 ms for duration, and returns
// the sorted times from submission to delivery at party 1.
func measureLatencies(t *testing.T, s *simulation, duration time.Duration) []time.Duration {
	t.Helper()
	first := len(s.envelopes)
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		s.submitEnvelope(time.Millisecond)
	}
	if !s.runUntil(10*time.Second, func() bool { return s.hosts[0].firstOpen == len(s.envelopes) }) {
		t.Fatalf("envelope %d was not finalized", s.hosts[0].firstOpen)
	}
	var latencies []time.Duration
	for _, envelope := range s.envelopes[first:] {
		latencies = append(latencies, (envelope.finalizedAt[0] - envelope.submittedAt).Round(time.Millisecond))
	}
	slices.Sort(latencies)
	return latencies
}

func getP99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

// delayProposals makes the hosts' proposals late by delay while isActive.
func delayProposals(s *simulation, hosts []*simHost, delay time.Duration, isActive func(*simHost) bool) {
	s.intercept = func(from, to *simHost, data []byte) bool {
		if data[1] != typeProposal || !slices.Contains(hosts, from) || !isActive(from) {
			return true
		}
		s.queue.pushEvent(s.now+s.network.delay+delay, simEvent{host: to, from: from.id, data: data})
		return false
	}
}

func TestIdleBlockTakesThreeMessageDelays(t *testing.T) {
	s := startCluster(t, 80*time.Millisecond)
	s.runUntil(2*time.Second, func() bool { return s.hosts[0].core.now-s.hosts[0].core.finalizedAt > 100*time.Millisecond })
	if latency := measureLatencies(t, s, time.Millisecond)[0]; latency < 120*time.Millisecond || latency > 130*time.Millisecond {
		t.Errorf("latency is %s, expected three delays of 40 ms", latency)
	}
}

func TestIdleClusterMakesOneBlockASecond(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	height, view := len(s.hosts[0].chain), s.hosts[0].core.view
	s.runFor(21 * time.Second)
	blockCount, viewCount := len(s.hosts[0].chain)-height, int(s.hosts[0].core.view-view)
	if blockCount < 19 || blockCount > 21 || viewCount > blockCount+1 {
		t.Errorf("21 idle seconds made %d blocks in %d views, expected about 20 of each", blockCount, viewCount)
	}
}

func TestLatencyWithTwoFaultyLeaders(t *testing.T) {
	isAlways := func(*simHost) bool { return true }
	faults := []struct {
		name string
		// relapses is true if the fault returns whenever a probation ends.
		relapses bool
		inject   func(s *simulation, hosts []*simHost, roundTrip time.Duration)
	}{
		{"none", false, func(*simulation, []*simHost, time.Duration) {}},
		{"dead", false, func(s *simulation, hosts []*simHost, _ time.Duration) {
			s.intercept = func(from, _ *simHost, _ []byte) bool { return !slices.Contains(hosts, from) }
		}},
		{"never proposes", false, func(_ *simulation, hosts []*simHost, _ time.Duration) {
			hosts[0].withholdsProposals, hosts[1].withholdsProposals = true, true
		}},
		{"censors", false, func(_ *simulation, hosts []*simHost, _ time.Duration) {
			hosts[0].censors, hosts[1].censors = true, true
		}},
		{"just inside the timeout", false, func(s *simulation, hosts []*simHost, roundTrip time.Duration) {
			delayProposals(s, hosts, timeoutFloor+roundTrip*3/2-10*time.Millisecond, isAlways)
		}},
		{"just inside the slow threshold", true, func(s *simulation, hosts []*simHost, roundTrip time.Duration) {
			delayProposals(s, hosts, slowMargin+roundTrip/2-5*time.Millisecond, isAlways)
		}},
		{"timely only on probation", true, func(s *simulation, hosts []*simHost, _ time.Duration) {
			delayProposals(s, hosts, time.Second, func(h *simHost) bool { return !h.core.isSkippedByPeers() })
		}},
	}
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond} {
		for _, fault := range faults {
			t.Run(fmt.Sprint(roundTrip, "/", fault.name), func(t *testing.T) {
				s := startCluster(t, roundTrip)
				// Consecutive leaders are the worst case, since their delays add up.
				fault.inject(s, s.hosts[2:4], roundTrip)
				onset := getP99(measureLatencies(t, s, 10*time.Second))
				lasting := max(getP99(measureLatencies(t, s, 10*time.Second)), getP99(measureLatencies(t, s, 10*time.Second)))
				t.Logf("p99 is %s at the onset and %s afterwards", onset, lasting)

				// An envelope may wait one view for the next proposal, and then three delays.
				healthy := roundTrip*5/2 + 15*time.Millisecond
				onsetLimit, lastingLimit := healthy+2*(3*roundTrip+timeoutFloor), healthy+2*roundTrip
				if fault.relapses {
					lastingLimit = onsetLimit
				}
				if onset > onsetLimit || lasting > lastingLimit {
					t.Errorf("expected at most %s at the onset and %s afterwards", onsetLimit, lastingLimit)
				}
			})
		}
	}
}

func TestProbationEndsAndDoublesOnRelapse(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	leader, observer := s.hosts[2], s.hosts[0].core
	for _, expected := range []time.Duration{minProbation, 2 * minProbation} {
		leader.withholdsProposals = true
		measureLatencies(t, s, time.Second)
		if skipped, probation := observer.GetStatus().SkippedLeaders, observer.peers[leader.id].suspicion.probation; skipped != protocol.NewPartySet(leader.id) || probation != expected {
			t.Fatalf("skipped leaders are [%s] for %s, expected %s for %s", skipped, probation, leader.id, expected)
		}
		leader.withholdsProposals = false
		latencies := measureLatencies(t, s, expected)
		if skipped := observer.GetStatus().SkippedLeaders; skipped != 0 || slices.Max(latencies) > timeoutFloor {
			t.Fatalf("after the probation [%s] are skipped and the highest latency was %s", skipped, slices.Max(latencies))
		}
	}
}

func TestLongProbationOfHonestLeadersDoesNotShieldFaultyOne(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	for _, h := range s.hosts {
		for _, id := range protocol.NewPartySet(5, 6).Without(h.id).Members() {
			h.core.peers[id].suspicion.probation = maxProbation
			h.core.peers[id].suspicion.startProbation(h.core.now, h.core.getBaseTimeout())
		}
	}
	s.hosts[2].withholdsProposals = true
	measureLatencies(t, s, time.Second)
	if latency := slices.Max(measureLatencies(t, s, 3*time.Second)); latency > 200*time.Millisecond {
		t.Errorf("highest latency is %s, expected no further timeout", latency)
	}
}

func TestTimeoutsBackOffUntilSlowViewsFit(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	delayProposals(s, s.hosts, 700*time.Millisecond, func(*simHost) bool { return true })
	measureLatencies(t, s, 5*time.Second)
	if s.hosts[0].core.pacing.backoff == 0 {
		t.Error("the timeout did not back off")
	}
	s.intercept = nil
	measureLatencies(t, s, 5*time.Second)
	if backoff := s.hosts[0].core.pacing.backoff; backoff != 0 {
		t.Errorf("backoff is %d after the delay ended, expected 0", backoff)
	}
}

func TestTwoByzantinePartiesCannotInflateRoundTrip(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if data[1] != typeProbe || from.id < 6 {
			return true
		}
		probe := mustParse(data).(*Probe)
		probe.EchoesUS[to.id-1] -= 1_000_000
		s.queue.pushEvent(s.now, simEvent{host: to, from: from.id, data: probe.Marshal()})
		return false
	}
	s.runFor(2 * time.Second)
	if roundTrip := s.hosts[0].core.GetStatus().RoundTrip; roundTrip < 30*time.Millisecond || roundTrip > 33*time.Millisecond {
		t.Errorf("round trip is %s, expected about 30 ms", roundTrip)
	}
}

func TestNotarizedBlockGetsPromptDescendant(t *testing.T) {
	s := startCluster(t, 30*time.Millisecond)
	s.runUntil(2*time.Second, func() bool { return s.hosts[0].core.now-s.hosts[0].core.finalizedAt < 50*time.Millisecond })
	view := s.hosts[0].core.view
	s.intercept = func(_, _ *simHost, data []byte) bool {
		vote, ok := mustParse(data).(*Vote)
		return !ok || vote.Kind != Finalize || vote.View != view
	}
	if latency := measureLatencies(t, s, time.Millisecond)[0]; latency < 75*time.Millisecond || latency > 150*time.Millisecond {
		t.Errorf("latency without a finalization of the block's own view is %s, expected 75 to 150 ms", latency)
	}
}
