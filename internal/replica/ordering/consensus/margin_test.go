package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

func slowDisks(hosts []*simHost, delay time.Duration) {
	for _, h := range hosts {
		h.extraDiskDelay = delay
	}
}

func crashTwoFollowers(s *simulation) {
	for _, id := range selectParties(s, 3, 5).ListMembers() {
		s.hosts[id-1].simulateCrash()
	}
}

func starveHosts(maxPause time.Duration) func(*simulation) {
	return func(s *simulation) {
		for _, h := range s.hosts {
			descheduleRepeatedly(h, maxPause)
		}
	}
}

func getHighestMargin(hosts []*simHost) (margin time.Duration) {
	for _, h := range hosts {
		if h.core != nil {
			margin = max(margin, h.core.getMargin())
		}
	}
	return margin
}

// The limits include the onset of the fault.
func TestSlowQuorumKeepsItsLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		inject      func(*simulation)
		maxTermStep uint64
		maxP99      time.Duration
	}{
		"every fsync takes 100 ms": {func(s *simulation) { slowDisks(s.hosts, 100*time.Millisecond) }, 0, time.Second},
		"every fsync takes 400 ms": {func(s *simulation) { slowDisks(s.hosts, 400*time.Millisecond) }, 0, 5 * time.Second},
		"three disks take 500 ms":  {func(s *simulation) { slowDisks(s.hosts[:3], 500*time.Millisecond) }, maxTermStep, 5 * time.Second},
		"two parties are down, and a follower's fsync takes 150 ms": {func(s *simulation) {
			crashTwoFollowers(s)
			slowDisks(getLeaders(s)[1:], 150*time.Millisecond)
		}, 0, 1500 * time.Millisecond},
		"two parties are down, and the leader's fsync takes 150 ms": {func(s *simulation) {
			crashTwoFollowers(s)
			slowDisks(getLeaders(s)[:1], 150*time.Millisecond)
		}, 0, 1500 * time.Millisecond},
		"every fsync takes 200 ms":           {func(s *simulation) { slowDisks(s.hosts, 200*time.Millisecond) }, 0, promisedLatency},
		"each host stops for up to 500 ms":   {starveHosts(500 * time.Millisecond), maxTermStep, promisedLatency},
		"each host stops for up to a second": {starveHosts(time.Second), protocol.PartyCount, 4 * time.Second},
	} {
		for seed := range suite.SelectCount(1, 8) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := startSeededCluster(t, 30*time.Millisecond, seed+1)
				measureLatencies(t, s, time.Second)
				term := s.checker.counts.terms
				test.inject(s)
				p99 := getP99(measureLatencies(t, s, 10*time.Second))
				step := s.checker.counts.terms - term
				t.Logf("p99 is %s, and the term rose by %d", p99, step)
				if p99 > test.maxP99 || step > test.maxTermStep {
					t.Errorf("expected at most %s and %d", test.maxP99, test.maxTermStep)
				}
			})
		}
	}
}

// Three slow disks have raised the timeouts when the leader and its successor become faulty.
func TestFaultyLeadersBesideSlowDisksKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, fsyncDelay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
		s := startCluster(t, 30*time.Millisecond)
		slowDisks(s.hosts[4:], fsyncDelay)
		measureLatencies(t, s, 2*time.Second)
		for _, h := range getLeaders(s) {
			h.withholdsProposals, h.withholdsSignatures = true, true
		}
		if p99 := getP99(measureLatencies(t, s, 10*time.Second)); p99 >= promisedLatency {
			t.Errorf("p99 is %s with fsyncs of %s, expected under %s", p99, fsyncDelay, promisedLatency)
		}
	}
}

// The disks become slow under load, and their fsyncs drift out of phase, so no silence lasts a whole fsync.
func TestOnsetOfSlowDisksEndsNoTerm(t *testing.T) {
	t.Parallel()
	for seed := range suite.SelectCount(2, 10) {
		s := startSeededCluster(t, 30*time.Millisecond, seed+1)
		s.diskDelay, s.network.jitter = 4*time.Millisecond, 3*time.Millisecond
		term := s.checker.counts.terms
		for _, h := range s.hosts {
			s.scheduleAction(500*time.Millisecond+s.drawDuration(5*time.Millisecond), func() { h.extraDiskDelay = 100 * time.Millisecond })
		}
		if p99 := getP99(measureLatencies(t, s, 2*time.Second)); p99 > time.Second || s.checker.counts.terms != term {
			t.Errorf("seed %d has a p99 of %s in term %d, expected at most 1 s in term %d", seed+1, p99, s.checker.counts.terms, term)
		}
	}
}

func TestMarginDecaysAfterStarvedHosts(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	for start := time.Duration(0); start < 3*time.Second; start += 300 * time.Millisecond {
		for _, h := range s.hosts[4:] {
			s.scheduleAction(start, func() { h.pauseFor(200 * time.Millisecond) })
		}
	}
	measureLatencies(t, s, 3*time.Second)
	raised := getHighestMargin(s.hosts)
	measureLatencies(t, s, marginHalfLife)
	if margin := getHighestMargin(s.hosts); raised < 10*timeoutMargin || margin < raised/3 || margin > raised*2/3 {
		t.Errorf("the margin fell from %s to %s in %s, expected about half of at least 500 ms", raised, margin, marginHalfLife)
	}
	s.runFor(5 * marginHalfLife)
	if margin := getHighestMargin(s.hosts); margin != timeoutMargin {
		t.Errorf("the margin is %s, expected %s", margin, timeoutMargin)
	}
}

// The faulty parties lead, and alternate between silence and a burst of their delayed messages.
func TestTwoFaultyPartiesCannotRaiseMargin(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 500 * time.Millisecond} {
		for _, interval := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
			s := startCluster(t, 30*time.Millisecond)
			faulty := getLeaders(s)
			honest := slices.DeleteFunc(slices.Clone(s.hosts), func(h *simHost) bool { return slices.Contains(faulty, h) })
			s.intercept = func(from, to *simHost, data []byte) bool {
				if !slices.Contains(faulty, from) {
					return true
				}
				s.deliverLate(from, to, data, period-s.now%period)
				return false
			}
			for end := s.now + 3*time.Second; s.now < end; s.runFor(interval) {
				s.submitPayouts(time.Millisecond)
				if margin := getHighestMargin(honest); margin != timeoutMargin {
					t.Fatalf("the margin is %s with bursts every %s and envelopes every %s, expected %s", margin, period, interval, timeoutMargin)
				}
			}
		}
	}
}

// An envelope is ready at its three honest holders, by the faulty parties' acknowledgements, while
// the other two fetch it. No finalization is due at those, and the faulty parties send nothing else.
func TestFaultySubmitterCannotRaiseMarginInIdleCluster(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range listRoundTrips() {
		s := startCluster(t, roundTrip)
		s.network.fetchTimePerByte = linkTimePerByte
		faulty, omitted := selectParties(s, 3, 4), selectParties(s, 5, 6)
		s.intercept = func(from, _ *simHost, _ []byte) bool { return !faulty.Contains(from.id) }
		honest := slices.DeleteFunc(slices.Clone(s.hosts), func(h *simHost) bool { return faulty.Contains(h.id) })
		submitFaultyEnvelope(s, protocol.MaxEnvelopeSize, omitted, 0)
		for end := s.now + 2*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
			if margin, limit := getHighestMargin(honest), getBaseMargin(roundTrip)*11/10; margin > limit {
				t.Fatalf("the margin is %s at a round trip of %s, expected at most %s", margin, roundTrip, limit)
			}
		}
	}
}

// A faulty leader reveals a finalization to this party alone, which forwards it, and then proposes no heartbeat.
func TestEarlyFinalizationDoesNotRaiseMarginInIdleCluster(t *testing.T) {
	f := newFixture(t)
	const roundTrip = 80 * time.Millisecond
	f.core.timing.roundTrip = roundTrip
	f.finalizeBlocks(f.makeChain(1, 1, nil)...)
	f.advanceClock(heartbeatInterval)
	// The peers' heartbeat is due one delay later, and their first keepalives take another.
	for end := f.now.Add(roundTrip*3/2 + keepaliveInterval); f.now.Before(end); {
		f.now = f.now.Add(time.Millisecond)
		f.core.Wake(f.now)
	}
	f.receiveAllProbes()
	if margin := f.core.getMargin(); margin != roundTrip {
		t.Errorf("the margin is %s, expected %s", margin, roundTrip)
	}
}

func TestOneOutageAtMostDoublesMargin(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	term := s.checker.counts.terms
	for _, id := range selectParties(s, 2, 3, 4).ListMembers() {
		s.scheduleAction(200*time.Millisecond, func() { s.hosts[id-1].pauseFor(900 * time.Millisecond) })
	}
	measureLatencies(t, s, 1200*time.Millisecond)
	if margin := getHighestMargin(s.hosts); margin > 2*timeoutMargin || s.checker.counts.terms != term {
		t.Errorf("the margin is %s in term %d, expected at most %s in term %d", margin, s.checker.counts.terms, 2*timeoutMargin, term)
	}
}

// Each term finalizes some blocks, and the response time shows no delay.
func TestMarginFollowsDelayOfAllLeaders(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	delayProposals(s, s.hosts, 100*time.Millisecond)
	measureLatencies(t, s, 3*time.Second)
	term := s.checker.counts.terms
	measureLatencies(t, s, 3*marginHalfLife)
	if step := s.checker.counts.terms - term; step > protocol.PartyCount {
		t.Errorf("the term rose by %d in %s, expected at most %d", step, 3*marginHalfLife, protocol.PartyCount)
	}
}

// measureThirdTermChange returns the highest latency if every margin is at its maximum, the
// honest leader is replaced for late proposals, and its two successors propose nothing.
func measureThirdTermChange(t *testing.T, roundTrip time.Duration) time.Duration {
	t.Helper()
	s := startCluster(t, roundTrip)
	measureLatencies(t, s, time.Second)
	raiseMargins(s)
	leader, firstTerm := getLeaders(s)[0], s.checker.counts.terms
	for _, h := range []*simHost{getLaterHost(leader, 1), getLaterHost(leader, 2)} {
		h.withholdsSignatures, h.withholdsProposals = true, true
	}
	delayProposals(s, []*simHost{leader}, 600*time.Millisecond)
	latency := slices.Max(measureLatencies(t, s, time.Second))
	if step := s.checker.counts.terms - firstTerm; step != 3 {
		t.Fatalf("the term rose by %d, expected 3", step)
	}
	t.Logf("the highest latency is %s at a round trip of %s", latency, roundTrip)
	return latency
}

func TestThreeTermChangesAtHighestMarginKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 90 * time.Millisecond} {
		if latency := measureThirdTermChange(t, roundTrip); latency >= promisedLatency {
			t.Errorf("the highest latency is %s at a round trip of %s, expected under %s", latency, roundTrip, promisedLatency)
		}
	}
}
