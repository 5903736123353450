package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// startJoiners restarts the parties as joiners.
func startJoiners(t *testing.T, s *simulation, parties protocol.PartySet) {
	t.Helper()
	for _, id := range parties.ListMembers() {
		h := s.hosts[id-1]
		h.simulateCrash()
		h.resolver.prefixSize = simPrefixSize
		h.startCore()
		waitForPhase(t, s, PhaseRejoined, h)
	}
}

func forEachHost(s *simulation, parties protocol.PartySet, change func(*simHost)) {
	for _, id := range parties.ListMembers() {
		change(s.hosts[id-1])
	}
}

// runResolutionSchedule adds joiners, false answers, old envelopes and failed archives to the faults of a schedule.
func runResolutionSchedule(seed uint64) (simCounts, error) {
	s := newSchedule(seed)
	for _, h := range s.hosts {
		h.resolver.archive = drawElement(s.simulation, chunksAreLocal, archiveIsHealthy, archiveIsDown, simArchive(seed%3))
		h.resolver.omitsMatches, h.resolver.answerDelay = s.adversary.parties.Contains(h.id), s.drawMilliseconds(0, 0, 30, 300)
	}
	for range protocol.MaxFaulty {
		joiner := s.hosts[s.random.IntN(protocol.PartyCount)]
		joiner.resolver.prefixSize = simPrefixSize
		// A further snapshot restarts the party, and moves a match into the prefix.
		s.scheduleAction(s.drawDuration(4*time.Second), func() {
			if joiner.resolver.prefixSize > 0 && !s.healed {
				joiner.simulateCrash()
				joiner.resolver.prefixSize *= 2
				joiner.startCore()
			}
		})
		s.scheduleAction(s.drawDuration(10*time.Second), joiner.completeIndex)
	}
	for range 12 {
		s.scheduleAction(s.drawDuration(3*time.Second), func() {
			s.submitRetries("retrying", drawElement(s.simulation, 0, 0, 1, 200), 7, simPrefixSize+7)
		})
	}
	return s.runChecked(seed, s.checkProgress)
}

func TestSimulationWithJoinersAndOldEnvelopes(t *testing.T) {
	runSchedules(t, getScheduleCount()/2, runResolutionSchedule)
}

func TestJoinersCountInTheQuorumAtOneMoreRoundTrip(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	s := startCluster(t, roundTrip)
	startJoiners(t, s, selectParties(s, 1, 2))
	healthy := getP99(measureLatencies(t, s, 2*time.Second))
	forEachHost(s, selectParties(s, 3, 4), (*simHost).simulateCrash)
	measureLatencies(t, s, 2*time.Second)
	term := s.checker.counts.terms
	p99 := getP99(measureLatencies(t, s, 2*time.Second))
	t.Logf("p99 is %s with two joiners in every quorum, and %s beside five other parties", p99, healthy)
	if p99 > healthy+roundTrip || s.checker.counts.terms > term {
		t.Errorf("p99 is %s after %d changes of the term, expected at most %s and none", p99, s.checker.counts.terms-term, healthy+roundTrip)
	}
}

// takeResolutionOutput fails the test if a joiner takes the liars' answer.
func TestTwoFalseAnswersDecideNothing(t *testing.T) {
	t.Parallel()
	const answerDelay = 3 * time.Second
	s := startCluster(t, 30*time.Millisecond)
	startJoiners(t, s, selectParties(s, 1))
	joiner := getLaterHost(getLeaders(s)[0], 1)
	forEachHost(s, protocol.AllParties, func(h *simHost) { h.resolver.answerDelay = answerDelay })
	forEachHost(s, selectParties(s, 2, 3), func(h *simHost) { h.resolver.omitsMatches, h.resolver.answerDelay = true, 0 })
	retry := s.submitRetries("retrying", 0, 7)
	s.runFor(answerDelay)
	if retry.finalizedAt[joiner.index] != 0 || retry.finalizedAt[getLeaders(s)[0].index] == 0 {
		t.Fatalf("the hosts have applied the retry at %v, expected all but the joiner", retry.finalizedAt)
	}
	if !s.runUntil(time.Second, func() bool { return retry.finalizedAt[joiner.index] != 0 }) {
		t.Error("the joiner has not applied the retry after the true answers")
	}
}

func TestThreeJoinersAndTwoLiarsWaitForAnIndex(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	joiners, liars := selectParties(s, 1, 2, 3), selectParties(s, 4, 5)
	startJoiners(t, s, joiners)
	forEachHost(s, liars, func(h *simHost) { h.resolver.omitsMatches = true })
	retry := s.submitRetries("retrying", 0, 7)
	isApplied := func() bool {
		return slices.ContainsFunc(retry.finalizedAt[:], func(at time.Duration) bool { return at != 0 })
	}
	if s.runUntil(5*time.Second, isApplied) {
		t.Fatal("the retry is applied, although only two parties can give a true answer")
	}
	s.hosts[joiners.ListMembers()[0]-1].completeIndex()
	if !s.runUntil(2*time.Second, isApplied) {
		t.Error("the retry is not applied after one joiner has completed its index")
	}
}

// scheduleOldEnvelopes submits one with oldChunkCount in each interval of duration.
func scheduleOldEnvelopes(s *simulation, submitterID string, oldChunkCount int, interval, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += interval {
		s.scheduleAction(delay, func() { s.submitRetries(submitterID, oldChunkCount, 7) })
	}
}

// The old envelopes are those of the submitter whose latency is measured.
func TestOldEnvelopesDelayNoOtherEnvelope(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure func(s *simulation)
		isOrdered bool
	}{
		"all archives are down": {func(s *simulation) {
			forEachHost(s, protocol.AllParties, func(h *simHost) { h.resolver.archive = archiveIsDown })
		}, false},
		"one archive is healthy": {func(s *simulation) {
			forEachHost(s, protocol.AllParties, func(h *simHost) { h.resolver.archive = archiveIsDown })
			forEachHost(s, selectParties(s, 3), func(h *simHost) { h.resolver.archive = archiveIsHealthy })
		}, true},
		"two parties are down": {func(s *simulation) {
			forEachHost(s, selectParties(s, 1, 2), func(h *simHost) { h.resolver.archive = archiveIsDown })
			forEachHost(s, selectParties(s, 3, 4), (*simHost).simulateCrash)
		}, true},
		// Each receipt needs the two parties that must fetch the chunks, and each block can do without them.
		"two parties withhold their cosignatures": {func(s *simulation) {
			forEachHost(s, selectParties(s, 1, 2), func(h *simHost) { h.resolver.archive = archiveIsDown })
			forEachHost(s, selectParties(s, 3, 4), func(h *simHost) { h.withholdsSignatures = true })
		}, true},
		// A wait that ended with the leader's seventh acknowledgement would go on at the voters.
		"two parties acknowledge only to the leader": {func(s *simulation) {
			faulty := selectParties(s, 3, 4)
			forEachHost(s, faulty, func(h *simHost) { h.resolver.acknowledges = selectParties(s, 0) })
			s.intercept = func(from, _ *simHost, data []byte) bool { return data[1] != typeVote || !faulty.Contains(from.id) }
		}, true},
		// The voters would start the leader's timer while it still waits.
		"two parties acknowledge to all but the leader": {func(s *simulation) {
			forEachHost(s, selectParties(s, 3, 4), func(h *simHost) { h.resolver.acknowledges = selectParties(s, 1, 2, 3, 4, 5, 6) })
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCluster(t, 30*time.Millisecond)
			test.configure(s)
			measureLatencies(t, s, 3*time.Second)
			healthy, term := getP99(measureLatencies(t, s, time.Second)), s.checker.counts.terms
			first := s.submitRetries("submitter", 2048, 7)
			scheduleOldEnvelopes(s, "submitter", 2048, 100*time.Millisecond, 4*time.Second)
			p99 := getP99(measureLatencies(t, s, 4*time.Second))
			t.Logf("p99 is %s, and %s without old envelopes", p99, healthy)
			if limit := healthy + 10*time.Millisecond; p99 > limit || s.checker.counts.terms > term {
				t.Errorf("p99 is %s after %d changes of the term, expected at most %s and none", p99, s.checker.counts.terms-term, limit)
			}
			if isOrdered := s.runUntil(5*time.Second, func() bool { return first.finalizedAt[getLeaders(s)[0].index] != 0 }); isOrdered != test.isOrdered {
				t.Errorf("the first old envelope has isOrdered %t, expected %t", isOrdered, test.isOrdered)
			}
		})
	}
}

// The leader and its successor vote for old envelopes at once, and withhold their cosignatures. With three
// more votes, every later receipt would wait for the chunks to reach the remaining two parties.
func TestFaultyLeaderGetsNoEarlyVoteForOldEnvelopes(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	forEachHost(s, selectParties(s, 5, 6), func(h *simHost) { h.resolver.archive = archiveIsDown })
	forEachHost(s, selectParties(s, 0, 1), func(h *simHost) { h.withholdsSignatures, h.resolver.ignoresAge = true, true })
	measureLatencies(t, s, 3*time.Second)
	scheduleOldEnvelopes(s, "faulty", 2048, 50*time.Millisecond, 4*time.Second)
	latencies := measureLatencies(t, s, 4*time.Second)
	t.Logf("the longest latency is %s", slices.Max(latencies))
	if slices.Max(latencies) > time.Second {
		t.Errorf("the longest latency is %s, expected at most the 1 s of two faulty leaders", slices.Max(latencies))
	}
}

func TestSubmittersOfOldEnvelopesTakeTurns(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	forEachHost(s, selectParties(s, 3), (*simHost).simulateCrash)
	scheduleOldEnvelopes(s, "faulty", 1000, 10*time.Millisecond, 200*time.Millisecond)
	s.runFor(300 * time.Millisecond)
	retry := s.submitRetries("submitter", 1, 7)
	if !s.runUntil(2500*time.Millisecond, func() bool { return retry.finalizedAt[getLeaders(s)[0].index] != 0 }) {
		t.Error("a retry waits for more than two of another submitter's envelopes")
	}
}

func TestScatteredRetriesBesideAJoinerKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	startJoiners(t, s, selectParties(s, 1))
	forEachHost(s, selectParties(s, 3, 4), func(h *simHost) { h.withholdsSignatures = true })
	measureLatencies(t, s, 3*time.Second)
	for delay := time.Duration(0); delay < 4*time.Second; delay += 100 * time.Millisecond {
		s.scheduleAction(delay, func() { s.submitRetries("faulty", 0, 7).recentChunkCount = 2048 })
	}
	p99 := getP99(measureLatencies(t, s, 4*time.Second))
	t.Logf("p99 is %s", p99)
	if p99 >= promisedLatency {
		t.Errorf("p99 is %s, expected under %s", p99, promisedLatency)
	}
}

// The leader sees no joiner. If it proposed the retries early, each later block would wait for the voters' pacers.
func TestFalseJoinerDelaysOnlyScatteredEnvelopes(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	forEachHost(s, selectParties(s, 3), func(h *simHost) {
		h.resolver.claimsToBeJoinerAt, h.resolver.acknowledges = selectParties(s, 1, 2, 4, 5, 6), selectParties(s, 0)
	})
	measureLatencies(t, s, 3*time.Second)
	healthy, term := getP99(measureLatencies(t, s, time.Second)), s.checker.counts.terms
	retry := s.submitRetries("submitter", 0, 7)
	retry.recentChunkCount = 2048
	p99 := getP99(measureLatencies(t, s, 3*time.Second))
	if limit := healthy + 10*time.Millisecond; p99 > limit || s.checker.counts.terms > term {
		t.Errorf("p99 is %s after %d changes of the term, expected at most %s and none", p99, s.checker.counts.terms-term, limit)
	}
	if retry.finalizedAt[getLeaders(s)[0].index] == 0 {
		t.Error("the scattered envelope is not ordered after the wait for its chunks")
	}
}

func TestScatteredEnvelopeWaitsOnlyUntilTheJoinerHasItsChunks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	startJoiners(t, s, selectParties(s, 1))
	forEachHost(s, selectParties(s, 3, 4), (*simHost).simulateCrash)
	measureLatencies(t, s, 3*time.Second)
	retry := s.submitRetries("submitter", 0, 7)
	retry.recentChunkCount = 2048
	limit := 2048*linkTimePerChunk + 300*time.Millisecond
	if !s.runUntil(limit, func() bool { return retry.finalizedAt[getLeaders(s)[0].index] != 0 }) {
		t.Errorf("the scattered envelope is not ordered within %s", limit)
	}
}
