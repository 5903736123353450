package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// returnBound is the time in which a party that was away for a moment must count again.
const returnBound = time.Second

// getLaterHost returns the party that leads termDistance terms after h.
func getLaterHost(h *simHost, termDistance int) *simHost {
	return h.sim.hosts[(h.index+termDistance)%protocol.PartyCount]
}

// ignoreTermChanges makes the faulty hosts neither send nor receive a target term.
// If withholdsReports is true, they also send no recovery report.
func ignoreTermChanges(s *simulation, faulty []*simHost, withholdsReports bool) {
	s.intercept = func(from, to *simHost, data []byte) bool {
		isFromFaulty := slices.Contains(faulty, from)
		switch {
		case data[1] == typeReport && isFromFaulty:
			return !withholdsReports
		case data[1] == typeProbe && (isFromFaulty || slices.Contains(faulty, to)):
			probe := mustParse(data).(*Probe)
			probe.TargetTerm = 0
			s.deliverLate(from, to, probe.Marshal(), 0)
			return false
		}
		return true
	}
}

// The faulty leader finalizes empty blocks, and four honest voters cannot replace it.
func TestRestartedPartyVotesAndRejoinsBesideTwoFaultyParties(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		withholdsReports, hasCrashedParty bool
		blockInterval                     time.Duration
	}{
		"two withhold their reports":         {true, false, 10 * time.Millisecond},
		"one withholds and one has crashed":  {true, true, 100 * time.Millisecond},
		"both report and make a slow leader": {false, false, 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 30*time.Millisecond)
			faulty := getLeaders(s)
			restarted := getLaterHost(faulty[0], 4)
			if test.hasCrashedParty {
				faulty[1].simulateCrash()
			}
			ignoreTermChanges(s, faulty, test.withholdsReports)
			faulty[0].censors, faulty[1].censors, faulty[0].core.limits.blockInterval = true, true, test.blockInterval
			restartHosts(restarted)
			if latency := slices.Max(measureLatencies(t, s, 2*time.Second)); latency > returnBound {
				t.Errorf("the highest latency is %s, expected at most %s", latency, returnBound)
			}
			if status := restarted.core.GetStatus(); status.Phase != PhaseRejoined || !status.Voting {
				t.Errorf("status is %+v, expected phase %s and votes", status, PhaseRejoined)
			}
		})
	}
}

func TestRestartedPartyAbstainsUntilItRejoinsHealthyCluster(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond} {
		s := startCluster(t, roundTrip)
		restarted := getLaterHost(getLeaders(s)[0], 3)
		for restartIndex := range 3 {
			restartHosts(restarted)
			waitForPhase(t, s, PhaseRejoined, restarted)
			if restarted.core.recovery.resumed {
				t.Errorf("the party resumed in restart %d at a round trip of %s, expected it to abstain", restartIndex, roundTrip)
			}
		}
	}
}

func TestNeededPartyResumesOneAbsenceAfterTheFirstReports(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	s := startCluster(t, roundTrip)
	leader := getLeaders(s)[0]
	getLaterHost(leader, 2).simulateCrash()
	getLaterHost(leader, 3).simulateCrash()
	restarted := getLaterHost(leader, 4)
	restartHosts(restarted)
	waitForPhase(t, s, PhaseResumed, restarted)
	if elapsed := restarted.core.now; elapsed < minAbsence+roundTrip || elapsed > minAbsence+2*roundTrip {
		t.Errorf("the party resumed after %s, expected %s and one to two round trips of %s", elapsed, minAbsence, roundTrip)
	}
}

// The peers have connected while the party replayed its blocks.
func TestWaitForAbsentPeersOverlapsTheReplay(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	for name, test := range map[string]struct {
		hasConnectedPeer       bool
		minElapsed, maxElapsed time.Duration
	}{
		"two peers have crashed":     {false, 2 * roundTrip, 4 * roundTrip},
		"one peer sends only probes": {true, minAbsence + roundTrip, minAbsence + 2*roundTrip},
	} {
		s := startCluster(t, roundTrip)
		leader := getLeaders(s)[0]
		getLaterHost(leader, 2).simulateCrash()
		second, restarted := getLaterHost(leader, 3), getLaterHost(leader, 4)
		s.intercept = func(from, _ *simHost, data []byte) bool {
			return from != second || test.hasConnectedPeer && data[1] == typeProbe
		}
		restarted.simulateCrash()
		s.runFor(2 * heartbeatInterval)
		restarted.startCore()
		restarted.core.recovery.contactedAt = -minAbsence
		waitForPhase(t, s, PhaseResumed, restarted)
		if elapsed := restarted.core.now; elapsed < test.minElapsed || elapsed > test.maxElapsed {
			t.Errorf("%s: the party resumed after %s, expected %s to %s", name, elapsed, test.minElapsed, test.maxElapsed)
		}
	}
}

// One pair is away, and returns only some time after the leader and another party have paused.
func TestLeaderThatStoppedInAnOutageIsReplacedAtItsEnd(t *testing.T) {
	t.Parallel()
	const roundTrip, outage = 30 * time.Millisecond, 600 * time.Millisecond
	s := startCluster(t, roundTrip)
	leader := getLeaders(s)[0]
	getLaterHost(leader, 3).pauseFor(time.Second + outage)
	getLaterHost(leader, 4).pauseFor(time.Second + outage)
	for end := s.now + time.Second + outage; s.now < end; s.runFor(10 * time.Millisecond) {
		s.submitEnvelope(0)
		if end-s.now <= outage {
			leader.pauseFor(time.Minute)
			getLaterHost(leader, 5).pauseFor(time.Minute)
		}
	}
	successor, returnedAt := getLaterHost(leader, 1), s.now
	term := successor.core.getTerm()
	s.runUntil(time.Second, func() bool { return successor.core.getTerm() > term })
	if elapsed := s.now - returnedAt; elapsed > 4*roundTrip {
		t.Errorf("the term ended %s after the outage, expected at most %s", elapsed, 4*roundTrip)
	}
}

func TestDeliveryContinuesBeforeAllFetchedBlocksAreStored(t *testing.T) {
	const fetchedHeight = 2000
	c := &Core{chain: newChain(protocol.FinalizedBlock{}), limits: productionLimits}
	fetched := &protocol.Block{Height: fetchedHeight, View: MakeView(1, fetchedHeight)}
	c.skipDelivery(fetched, fetched.ComputeDigest())
	for _, unstoredCount := range []uint64{c.limits.blockWindow, c.limits.blockWindow - 1} {
		c.chain.markStored(fetchedHeight-unstoredCount, c.limits.blockWindow)
		if expected := unstoredCount >= c.limits.blockWindow; c.isHostBehind() != expected {
			t.Errorf("isHostBehind is %t with %d unstored blocks, expected %t", c.isHostBehind(), unstoredCount, expected)
		}
	}
}

func TestQueriesDoNotKeepIdleLeaderProposing(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	hosts := getLeaders(s)
	countBlocksDuringQueries := func(duration time.Duration) int {
		height := len(hosts[0].chain)
		for end := s.now + duration; s.now < end; s.runFor(200 * time.Millisecond) {
			hosts[0].receiveMessage(hosts[1].id, (&Query{Challenge: [32]byte{byte(s.random.Uint32())}, Sequence: 1}).Marshal())
		}
		return len(hosts[0].chain) - height
	}
	if blockCount := countBlocksDuringQueries(5 * time.Second); blockCount > emptyBlockBurst+10 {
		t.Errorf("the first 5 s made %d blocks, expected at most %d", blockCount, emptyBlockBurst+10)
	}
	if blockCount := countBlocksDuringQueries(20 * time.Second); blockCount > 40 {
		t.Errorf("20 s more made %d blocks, expected at most 40", blockCount)
	}
}

// The messages that waited during the pause are read slowly, as on a slow link.
func TestPauseInflatesNoRoundTrip(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	leader := getLeaders(s)[0]
	paused := []*simHost{getLaterHost(leader, 2), getLaterHost(leader, 3)}
	for _, h := range paused {
		h.backlogDelay = 200 * time.Microsecond
		h.pauseFor(2 * time.Second)
	}
	measureLatencies(t, s, 1800*time.Millisecond)
	// The remaining parties' fourth-fastest peer is now one of the paused pair.
	getLaterHost(leader, 4).simulateCrash()
	getLaterHost(leader, 5).simulateCrash()
	for range 200 {
		s.submitEnvelope(0)
		s.runFor(10 * time.Millisecond)
		for _, h := range s.hosts {
			if h.core != nil && h.core.GetStatus().RoundTrip > 100*time.Millisecond {
				t.Fatalf("%s has a round trip of %s, expected about 30 ms", h.id, h.core.GetStatus().RoundTrip)
			}
		}
	}
}

func TestPartyIsNotCaughtUpAfterLongPauseUntilItHasStoredCurrentBlock(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	leader := getLeaders(s)[0]
	paused := getLaterHost(leader, 2)
	paused.backlogDelay = 50 * time.Microsecond
	paused.pauseFor(4 * time.Second)
	for end := s.now + 4*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
		s.submitEnvelope(0)
	}
	heightAtWakeUp := len(leader.disk.blocks)
	for end := s.now + 5*time.Second; s.now < end; s.runFor(time.Millisecond) {
		if paused.core.GetStatus().CaughtUp && len(paused.disk.blocks) < heightAtWakeUp {
			t.Fatalf("the party is caught up at height %d, expected at least %d", len(paused.disk.blocks), heightAtWakeUp)
		}
	}
	if status := paused.core.GetStatus(); !status.CaughtUp || !status.Voting {
		t.Errorf("status is %+v, expected caught up and voting", status)
	}
}

// startFalseClaims lets parties 1 and 2 send only probes, which state that they vote with
// syncDelay. Unless it is 0, the probes arrive at multiples of probePeriod.
func startFalseClaims(s *simulation, syncDelay, probePeriod time.Duration) {
	faulty := protocol.NewPartySet(1, 2)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if faulty.Contains(from.id) && data[1] == typeProbe {
			probe, delay := mustParse(data).(*Probe), time.Duration(0)
			probe.Voting, probe.TargetTerm, probe.EchoesUS[from.id-1] = true, 0, uint64(syncDelay.Microseconds())
			if probePeriod > 0 {
				probe.EchoesUS[to.id-1], delay = 0, probePeriod-s.now%probePeriod
			}
			s.deliverLate(from, to, probe.Marshal(), delay)
		}
		return !faulty.Contains(from.id)
	}
}

// requireReturnBound stops two honest parties for downtime, and times an envelope that is submitted at their start.
func requireReturnBound(t *testing.T, s *simulation, downtime time.Duration) {
	t.Helper()
	restarted := s.hosts[protocol.Quorum:]
	for _, h := range restarted {
		h.simulateCrash()
	}
	if downtime > 0 {
		s.submitEnvelope(0)
		s.runFor(downtime)
	}
	restartHosts(restarted...)
	envelope, bound := s.envelopes[s.submitPayouts(0)], returnBound+downtime/6
	s.runUntil(recoveryBound, func() bool { return envelope.signedAt != 0 })
	if latency := envelope.signedAt - envelope.submittedAt; envelope.signedAt == 0 || latency >= bound {
		t.Errorf("the envelope of %s was signed at %s after a downtime of %s, expected within %s", envelope.submittedAt, envelope.signedAt, downtime, bound)
	}
	t.Logf("the envelope took %s after a downtime of %s", envelope.signedAt-envelope.submittedAt, downtime)
}

func TestRestartsBesideFalseClaimsKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{0, 2 * time.Second} {
		runWithBothTimeoutRules(t, func(t *testing.T, s *simulation) {
			startFalseClaims(s, syncDelay, 0)
			requireReturnBound(t, s, 0)
		})
	}
}

// The faulty parties' rare probes set the response time while the two honest ones are down.
func TestMarginRaisedWithoutTwoHonestPartiesEndsAtTheirReturn(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 5 * time.Second} {
		s := startAttributableCluster(t, 30*time.Millisecond, 1)
		startFalseClaims(s, 2*time.Second, 400*time.Millisecond)
		requireReturnBound(t, s, downtime)
		if margin := getHighestMargin(s.hosts[protocol.MaxFaulty:]); margin > 2*timeoutMargin {
			t.Errorf("the margin is %s after a downtime of %s, expected at most %s", margin, downtime, 2*timeoutMargin)
		}
	}
}

func TestMarginRaisedDuringRestartsKeepsPromisedLatency(t *testing.T) {
	t.Parallel()
	if _, err := runSlowDiskSchedule(74); err != nil {
		t.Error(err)
	}
}
