package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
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

var falseClaimsBesideRestarts = suite.KnownBug{Name: "false-claims-beside-restarted-parties"}

// measureRestartBesideFalseClaims restarts two honest parties, and returns the latency of an envelope that is
// submitted at that moment. Two others send only probes, which state that they vote with syncDelay.
func measureRestartBesideFalseClaims(t *testing.T, syncDelay time.Duration) time.Duration {
	s := startCluster(t, 30*time.Millisecond)
	faulty := protocol.NewPartySet(1, 2)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if faulty.Contains(from.id) && data[1] == typeProbe {
			probe := mustParse(data).(*Probe)
			probe.Voting, probe.TargetTerm, probe.EchoesUS[from.id-1] = true, 0, uint64(syncDelay.Microseconds())
			s.deliverLate(from, to, probe.Marshal(), 0)
		}
		return !faulty.Contains(from.id)
	}
	restartHosts(s.hosts[5], s.hosts[6])
	envelope := s.envelopes[s.submitPayouts(0)]
	if !s.runUntil(recoveryBound, func() bool { return envelope.signedAt != 0 }) {
		t.Fatalf("the envelope is not signed within %s beside a claim of %s", recoveryBound, syncDelay)
	}
	return envelope.signedAt - envelope.submittedAt
}

func TestRestartsBesideFalseClaimsKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	if latency := measureRestartBesideFalseClaims(t, 0); latency >= promisedLatency {
		t.Errorf("the envelope took %s without a false claim, expected under %s", latency, promisedLatency)
	}
	suite.ExpectFailure(t, falseClaimsBesideRestarts, func() error {
		if latency := measureRestartBesideFalseClaims(t, 2*time.Second); latency >= promisedLatency {
			return fmt.Errorf("the envelope took %s, the promise is under %s", latency, promisedLatency)
		}
		return nil
	})
}

func TestMarginRaisedDuringRestartsKeepsPromisedLatency(t *testing.T) {
	t.Parallel()
	suite.ExpectFailure(t, falseClaimsBesideRestarts, func() error { return findLatencyViolation(t, runSlowDiskSchedule, 74, promisedLatency) })
}
