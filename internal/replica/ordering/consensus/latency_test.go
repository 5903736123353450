package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// The tests in this file measure virtual time, so their results are exact and
// do not depend on the machine.

// startCluster returns a simulation in which all seven parties have rejoined.
func startCluster(t *testing.T, roundTrip time.Duration) *simulation {
	t.Helper()
	return startSeededCluster(t, roundTrip, 1)
}

func startSeededCluster(t *testing.T, roundTrip time.Duration, seed uint64) *simulation {
	t.Helper()
	s := newSimulation(seed)
	s.network.delay, s.network.isOrdered = roundTrip/2, true
	s.checker.historyLimit = 4 * protocol.PipelineDepth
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
// the sorted times from submission until the client has all shares.
func measureLatencies(t *testing.T, s *simulation, duration time.Duration) []time.Duration {
	t.Helper()
	var indexes []int
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		indexes = append(indexes, s.submitPayouts(time.Millisecond))
	}
	var latencies []time.Duration
	for _, index := range indexes {
		if !s.runUntil(20*time.Second, func() bool { return s.envelopes[index].signedAt != 0 }) {
			t.Fatalf("envelope %d was not signed", index)
		}
		latencies = append(latencies, (s.envelopes[index].signedAt - s.envelopes[index].submittedAt).Round(time.Millisecond))
	}
	slices.Sort(latencies)
	return latencies
}

func getP99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

// delayProposals makes the hosts' proposals late by delay.
func delayProposals(s *simulation, hosts []*simHost, delay time.Duration) {
	s.intercept = func(from, to *simHost, data []byte) bool {
		if data[1] != typeProposal || !slices.Contains(hosts, from) {
			return true
		}
		s.queue.pushEvent(s.now+s.network.delay+delay, simEvent{host: to, from: from.id, data: data})
		return false
	}
}

func TestIdlePayoutTakesSixMessageDelays(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 80*time.Millisecond)
	s.runUntil(2*time.Second, func() bool { return s.hosts[0].core.now-s.hosts[0].core.finalizedAt > 100*time.Millisecond })
	if latency := measureLatencies(t, s, time.Millisecond)[0]; latency < 240*time.Millisecond || latency > 255*time.Millisecond {
		t.Errorf("latency is %s, expected six delays of 40 ms", latency)
	}
}

func TestIdleClusterMakesOneBlockASecond(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	height, view := len(s.hosts[0].chain), s.hosts[0].core.certifiedView
	messageCount := 0
	s.intercept = func(_, _ *simHost, _ []byte) bool { messageCount++; return true }
	s.runFor(21 * time.Second)
	blockCount, viewCount := len(s.hosts[0].chain)-height, int(s.hosts[0].core.certifiedView-view)
	if blockCount < 19 || blockCount > 21 || viewCount > blockCount+1 {
		t.Errorf("21 idle seconds made %d blocks in %d views, expected about 20 of each", blockCount, viewCount)
	}
	if limit := (blockCount + 1) * (3*protocol.PartyCount + 2) * (protocol.PartyCount - 1); messageCount > limit {
		t.Errorf("%d messages were sent, expected at most %d: two votes and a probe for each block and link, an unsigned proposal and one keepalive", messageCount, limit)
	}
}

// getLeaders returns the leader of the latest term and the next party.
func getLeaders(s *simulation) []*simHost {
	term := GetTerm(s.checker.highestView)
	return []*simHost{s.hosts[getTermLeader(term)-1], s.hosts[getTermLeader(term+1)-1]}
}

// pausePairs pauses one pair after another, each for 0.3 to 1 s.
func pausePairs(s *simulation, selectPair func(*simulation) []*simHost) {
	duration := 300*time.Millisecond + s.drawDuration(700*time.Millisecond)
	for _, h := range selectPair(s) {
		h.pauseFor(duration)
	}
	s.scheduleAction(duration+time.Microsecond, func() { pausePairs(s, selectPair) })
}

func drawPair(s *simulation) []*simHost {
	indexes := s.random.Perm(protocol.PartyCount)
	return []*simHost{s.hosts[indexes[0]], s.hosts[indexes[1]]}
}

// leaderFault is a fault of the leader and its successor. An envelope may wait for
// onsetTimeouts timeouts when it begins, and for lastingTimeouts later on.
type leaderFault struct {
	name                           string
	onsetTimeouts, lastingTimeouts time.Duration
	inject                         func(s *simulation, hosts []*simHost, roundTrip time.Duration)
}

var leaderFaults = []leaderFault{
	{"only withholds signatures", 1, 1, func(*simulation, []*simHost, time.Duration) {}},
	{"paused", 1, 0, func(_ *simulation, hosts []*simHost, _ time.Duration) {
		hosts[0].pauseFor(time.Hour)
		hosts[1].pauseFor(time.Hour)
	}},
	{"never proposes", 2, 0, func(_ *simulation, hosts []*simHost, _ time.Duration) {
		hosts[0].withholdsProposals, hosts[1].withholdsProposals = true, true
	}},
	{"censors", 2, 0, func(_ *simulation, hosts []*simHost, _ time.Duration) {
		hosts[0].censors, hosts[1].censors = true, true
	}},
	{"proposes to three parties", 2, 0, func(s *simulation, hosts []*simHost, _ time.Duration) {
		excluded := []*simHost{hosts[0], hosts[1], getLaterHost(hosts[1], 1), getLaterHost(hosts[1], 2)}
		s.intercept = func(from, to *simHost, data []byte) bool {
			return !slices.Contains(hosts, from) || data[1] == typeProbe || data[1] == typeProposal && !slices.Contains(excluded, to)
		}
	}},
	{"just inside the timeout", 1, 1, func(s *simulation, hosts []*simHost, roundTrip time.Duration) {
		delayProposals(s, hosts, roundTrip/2+getBaseMargin(roundTrip)-25*time.Millisecond)
	}},
	{"just outside the timeout", 2, 0, func(s *simulation, hosts []*simHost, roundTrip time.Duration) {
		delayProposals(s, hosts, roundTrip/2+getBaseMargin(roundTrip)+10*time.Millisecond)
	}},
	{"a second submitter sends only to the leader", 1, 0, func(s *simulation, _ []*simHost, _ time.Duration) { submitOnlyToLeader(s) }},
	{"starves two parties", 1, 1, func(s *simulation, hosts []*simHost, _ time.Duration) {
		starved := []*simHost{s.hosts[(hosts[1].index+1)%protocol.PartyCount], s.hosts[(hosts[1].index+2)%protocol.PartyCount]}
		// The first pushed blocks are lost, so the starved parties must also close a gap.
		gapEnd := s.now + 150*time.Millisecond
		s.intercept = func(from, to *simHost, data []byte) bool {
			return !slices.Contains(starved, to) || !slices.Contains(hosts, from) && (data[1] != typeBackfillBlock || s.now > gapEnd)
		}
	}},
}

func getBaseMargin(roundTrip time.Duration) time.Duration { return max(timeoutMargin, roundTrip) }

func submitOnlyToLeader(s *simulation) {
	s.submitEnvelopeTo(protocol.NewPartySet(getLeaders(s)[0].id), "faulty", 0)
	s.scheduleAction(50*time.Millisecond, func() { submitOnlyToLeader(s) })
}

func checkLatencies(t *testing.T, s *simulation, roundTrip, onsetTimeouts, lastingTimeouts time.Duration) {
	t.Helper()
	onset := getP99(measureLatencies(t, s, 10*time.Second))
	lasting := getP99(measureLatencies(t, s, 2*time.Second))
	t.Logf("p99 is %s at the onset and %s afterwards, in term %d", onset, lasting, s.checker.counts.terms)

	// A starved party adds one delay to the six. The timeout of the second step is followed by two.
	healthy, timeoutCost := roundTrip*7/2+25*time.Millisecond, 2*roundTrip+getBaseMargin(roundTrip)+productionLimits.blockInterval
	if onsetLimit, lastingLimit := healthy+onsetTimeouts*timeoutCost, healthy+lastingTimeouts*timeoutCost; onset > onsetLimit || lasting > lastingLimit {
		t.Errorf("expected at most %s at the onset and %s afterwards", onsetLimit, lastingLimit)
	}
}

func TestLatencyWithTwoFaultyLeaders(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range listRoundTrips() {
		for _, fault := range leaderFaults {
			t.Run(fmt.Sprint(roundTrip, "/", fault.name), func(t *testing.T) {
				t.Parallel()
				s := startCluster(t, roundTrip)
				measureLatencies(t, s, time.Second)
				hosts := getLeaders(s)
				hosts[0].withholdsSignatures, hosts[1].withholdsSignatures = true, true
				fault.inject(s, hosts, roundTrip)
				checkLatencies(t, s, roundTrip, fault.onsetTimeouts, fault.lastingTimeouts)
			})
		}
	}
}

func TestLatencyWithChangingPausedPair(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range listRoundTrips() {
		for name, selectPair := range map[string]func(*simulation) []*simHost{"random": drawPair, "follows the leader": getLeaders} {
			t.Run(fmt.Sprint(roundTrip, "/", name), func(t *testing.T) {
				s := startCluster(t, roundTrip)
				pausePairs(s, selectPair)
				// Two pairs in turn can each cost a term, and the client a hedge.
				checkLatencies(t, s, roundTrip, 3, 3)
				for _, h := range s.hosts {
					if status := h.core.GetStatus(); status.LeaderTimeout > status.RoundTrip*3/2+getBaseMargin(status.RoundTrip) {
						t.Errorf("%s has the timeout %s at a round trip of %s, expected no back-off", h.id, status.LeaderTimeout, status.RoundTrip)
					}
				}
			})
		}
	}
}

func TestLatencyAndLeaderAreStableWithoutFaults(t *testing.T) {
	t.Parallel()
	conditions := map[string]func(*simulation){
		"1% loss":      func(s *simulation) { s.network.retransmitRate = 0.01 },
		"20 ms fsync":  func(s *simulation) { s.minDiskDelay, s.diskDelay = 20*time.Millisecond, 10*time.Millisecond },
		"150 ms fsync": func(s *simulation) { s.minDiskDelay, s.diskDelay = 100*time.Millisecond, 100*time.Millisecond },
		"two parties down and a leader that stops for 40 of every 100 ms": func(s *simulation) {
			leader := getLeaders(s)[0]
			getLaterHost(leader, 3).simulateCrash()
			getLaterHost(leader, 5).simulateCrash()
			stopPeriodically(leader)
		},
		"two far parties": func(s *simulation) { setExtraDelays(s, 20, 20, 0, 0, 0, 0, 0) },
		"2 to 80 ms":      func(s *simulation) { setExtraDelays(s, 20, 19, 0, 10, 5, 0, 15) },
		"CPU overload on loopback": func(s *simulation) {
			setExtraDelays(s)
			for _, h := range s.hosts {
				descheduleRepeatedly(h, 150*time.Millisecond)
			}
		},
		"CPU overload": func(s *simulation) {
			for _, h := range s.hosts {
				descheduleRepeatedly(h, 150*time.Millisecond)
			}
		},
	}
	for name, setConditions := range conditions {
		for seed := range suite.SelectCount(1, 8) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := startSeededCluster(t, 30*time.Millisecond, seed+1)
				setConditions(s)
				measureLatencies(t, s, 5*time.Second)
				term := s.checker.counts.terms
				latency := getP99(measureLatencies(t, s, 15*time.Second))
				t.Logf("p99 is %s from term %d to term %d", latency, term, s.checker.counts.terms)
				// If the first 5 s have not raised the margin, up to one rotation of leaders does so later.
				maxStep := uint64(protocol.PartyCount)
				if seed == 0 {
					maxStep = maxTermStep
				}
				if step := s.checker.counts.terms - term; step > maxStep {
					t.Errorf("the term rose by %d in 15 s, expected at most %d", step, maxStep)
				}
			})
		}
	}
}

func setExtraDelays(s *simulation, milliseconds ...time.Duration) {
	s.network.delay = time.Millisecond
	for i, delay := range milliseconds {
		s.network.extraDelays[i] = delay * time.Millisecond
	}
}

func stopPeriodically(h *simHost) {
	h.pauseFor(40 * time.Millisecond)
	h.sim.scheduleAction(100*time.Millisecond, func() { stopPeriodically(h) })
}

// descheduleRepeatedly pauses h for half of the time, for up to limit at once.
func descheduleRepeatedly(h *simHost, limit time.Duration) {
	duration := h.sim.drawDuration(limit)
	h.pauseFor(duration)
	h.sim.scheduleAction(duration+h.sim.drawDuration(limit), func() { descheduleRepeatedly(h, limit) })
}

func TestTimeoutsBackOffUntilSlowBlocksFit(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	delayProposals(s, s.hosts, 700*time.Millisecond)
	measureLatencies(t, s, 10*time.Second)
	if timeout := s.hosts[0].core.GetStatus().LeaderTimeout; timeout < 3*timeoutMargin {
		t.Errorf("timeout is %s, expected it to back off", timeout)
	}
	s.intercept = nil
	s.runFor(health.FaultWindow)
	if timeout := s.hosts[0].core.GetStatus().LeaderTimeout; timeout > timeoutMargin+50*time.Millisecond {
		t.Errorf("timeout is %s after the delay ended, expected no back-off", timeout)
	}
}

// raiseMargins gives every party the highest state that replaced leaders can leave behind while
// blocks are finalized.
func raiseMargins(s *simulation) {
	for _, h := range s.hosts {
		e := &h.core.estimator
		e.margin, e.verifiedMargin, e.failedTermCount = maxProgressMargin, maxProgressMargin, protocol.PartyCount
	}
}

// The fault tests' late leader cannot see the back-off, so it never uses more than the base margin.
func TestLateLeadersAtHighestMarginKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range listRoundTrips() {
		var maxToleratedDelay time.Duration
		for delay := 3 * timeoutMargin; delay < maxExtension; delay += 2 * timeoutMargin {
			s := startCluster(t, roundTrip)
			raiseMargins(s)
			hosts, term := getLeaders(s), s.checker.counts.terms
			hosts[0].withholdsSignatures, hosts[1].withholdsSignatures = true, true
			delayProposals(s, hosts, delay)
			p99 := getP99(measureLatencies(t, s, 2*time.Second))
			t.Logf("p99 is %s at a round trip of %s and a delay of %s, in term %d", p99, roundTrip, delay, s.checker.counts.terms)
			if p99 >= promisedLatency {
				t.Errorf("expected a p99 under %s", promisedLatency)
			}
			if s.checker.counts.terms == term {
				maxToleratedDelay = delay
			}
		}
		if maxToleratedDelay == 0 {
			t.Errorf("every late leader was replaced at a round trip of %s, expected one that uses the back-off", roundTrip)
		}
	}
}

// startClusterWithFalseEchoes lets parties 6 and 7 add a second to every sample of the round trip.
func startClusterWithFalseEchoes(t *testing.T) *simulation {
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
	return s
}

func requireTrueRoundTrip(t *testing.T, s *simulation) {
	t.Helper()
	if roundTrip := s.hosts[0].core.GetStatus().RoundTrip; roundTrip < 30*time.Millisecond || roundTrip > 33*time.Millisecond {
		t.Fatalf("round trip is %s, expected about 30 ms", roundTrip)
	}
}

func TestTwoByzantinePartiesCannotInflateIdleRoundTrip(t *testing.T) {
	t.Parallel()
	s := startClusterWithFalseEchoes(t)
	// The second check follows enough heartbeat blocks to replace every sample.
	for _, duration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		s.runFor(duration)
		requireTrueRoundTrip(t, s)
	}
}

func TestTwoByzantinePartiesCannotInflateRoundTrip(t *testing.T) {
	t.Parallel()
	s := startClusterWithFalseEchoes(t)
	// An honest peer that is silent for a moment must not give its rank to a faulty one.
	s.scheduleAction(1500*time.Millisecond, func() { s.hosts[3].pauseFor(250 * time.Millisecond) })
	for range 200 {
		s.submitEnvelope(0)
		s.runFor(10 * time.Millisecond)
		requireTrueRoundTrip(t, s)
	}
}

// The honest leaders are paused in turn until the faulty pair leads again.
func TestFaultyLeadersGainNoMarginByLeadingAgain(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	for round := range 4 {
		makeLeader(t, s, s.hosts[0])
		s.hosts[0].withholdsProposals, s.hosts[1].withholdsProposals = true, true
		if latency := slices.Max(measureLatencies(t, s, 500*time.Millisecond)); latency > 320*time.Millisecond {
			t.Errorf("the highest latency in round %d is %s, expected at most 320 ms", round, latency)
		}
		s.hosts[0].withholdsProposals, s.hosts[1].withholdsProposals = false, false
	}
}

func TestTermStaysWhileNoQuorumExists(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	term, leader := s.checker.counts.terms, getLeaders(s)[0]
	for termDistance := range protocol.WeakQuorum {
		getLaterHost(leader, 2+termDistance).pauseFor(5 * time.Second)
	}
	measureLatencies(t, s, 5500*time.Millisecond)
	if step := s.checker.counts.terms - term; step > maxTermStep {
		t.Errorf("the term rose by %d, expected at most one change of %d", step, maxTermStep)
	}
	for _, h := range s.hosts {
		if margin := h.core.getMargin(); margin != timeoutMargin {
			t.Errorf("%s has the margin %s after the stall, expected %s", h.id, margin, timeoutMargin)
		}
	}
}

// Each pair resumes as soon as it is replaced, and then reads of its own replacement.
func TestBrieflyPausedLeadersDoNotCountTowardsMargin(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	for range 4 {
		for _, h := range getLeaders(s) {
			h.pauseFor(200 * time.Millisecond)
		}
		measureLatencies(t, s, 500*time.Millisecond)
	}
	for _, h := range s.hosts {
		if margin := h.core.getMargin(); margin != timeoutMargin {
			t.Errorf("%s has the margin %s, expected %s", h.id, margin, timeoutMargin)
		}
	}
}

func listRoundTrips() []time.Duration {
	return []time.Duration{80 * time.Millisecond, 30 * time.Millisecond}[:suite.SelectCount(1, 2)]
}
