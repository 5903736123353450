package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// Five parties start with clocks that are 50 s ahead, and are restarted with correct ones.
func TestServiceResumesAfterFiveClocksWereAhead(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	for _, offset := range []time.Duration{50 * time.Second, 0} {
		for _, h := range s.hosts[:protocol.Quorum] {
			h.clockOffset = offset
		}
		restartHosts(s.hosts[:protocol.Quorum]...)
		waitForPhase(t, s, PhaseRejoined, s.hosts[:protocol.Quorum]...)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "core-future-block-time-halts"}, func() error {
		envelope := s.submitPayouts(time.Millisecond)
		if !s.runUntil(10*time.Second, func() bool { return s.envelopes[envelope].signedAt != 0 }) {
			return errors.New("no envelope is signed, because each has expired by the time of the last block")
		}
		return nil
	})
}

// stepClocks changes the wall clocks of running hosts.
func stepClocks(hosts []*simHost, step time.Duration) {
	for _, h := range hosts {
		h.clockStep, h.hasSteppedClock = h.clockStep+step, true
	}
}

// getBlockTimeLead returns the time of the last block of h minus the time without any offset or step.
func getBlockTimeLead(h *simHost) time.Duration {
	return time.UnixMilli(int64(h.chain[len(h.chain)-1].Block.TimestampMS)).Sub(simEpoch.Add(h.sim.now))
}

// submitWithClockOffset submits payouts from a client whose clock has offset, and reports whether they are signed in time.
func submitWithClockOffset(s *simulation, offset time.Duration) (envelope *simEnvelope, isSigned bool) {
	envelope = s.envelopes[s.submitPayouts(time.Millisecond)]
	envelope.NotAfterMS += uint64(offset.Milliseconds())
	return envelope, s.runUntil(promisedLatency, func() bool { return envelope.signedAt != 0 })
}

// requirePayoutAt requires that a client whose clock has offset gets its payouts signed with its own time.
func requirePayoutAt(t *testing.T, s *simulation, offset time.Duration) {
	t.Helper()
	envelope, isSigned := submitWithClockOffset(s, offset)
	if !isSigned {
		t.Fatalf("the envelope of a client with offset %s is not signed within %s%s", offset, promisedLatency, describeHosts(s.hosts[:1]))
	}
	blockTime := time.UnixMilli(int64(s.hosts[0].chain[envelope.height-1].Block.TimestampMS))
	if difference := blockTime.Sub(simEpoch.Add(envelope.submittedAt + offset)); difference.Abs() > promisedLatency {
		t.Fatalf("the block time differs from the submission by %s, expected at most %s", difference, promisedLatency)
	}
}

// requireHeartbeats runs for duration, and requires a new block within the 3 s after which a party reports a stall.
func requireHeartbeats(t *testing.T, s *simulation, duration time.Duration) {
	t.Helper()
	for h, end := s.hosts[0], s.now+duration; s.now < end; {
		if height := len(h.chain); !s.runUntil(3*time.Second, func() bool { return len(h.chain) > height }) {
			t.Fatalf("no block follows height %d within 3 s", height)
		}
	}
}

func requireBlockTimeLead(t *testing.T, s *simulation, expected time.Duration) {
	t.Helper()
	if lead := getBlockTimeLead(s.hosts[0]); (lead - expected).Abs() > protocol.MaxClockSkew+time.Second {
		t.Fatalf("block time leads by %s, expected %s", lead, expected)
	}
}

func TestServiceResumesAfterRunningClocksSteppedAhead(t *testing.T) {
	t.Parallel()
	for clockCount := protocol.WeakQuorum; clockCount <= protocol.PartyCount; clockCount++ {
		s := startAttributableCluster(t, 30*time.Millisecond, uint64(clockCount))
		s.submitPayouts(time.Millisecond)
		s.runFor(time.Duration(clockCount) * 7 * time.Millisecond)
		stepClocks(s.hosts[:clockCount], time.Hour)
		s.submitPayouts(time.Millisecond)
		requireHeartbeats(t, s, 20*time.Second)
		requireBlockTimeLead(t, s, 0)
		stepClocks(s.hosts[:clockCount], -time.Hour)
		requirePayoutAt(t, s, 0)
	}
}

// Each block of the two leaders is as far ahead of its parent as a voter would tolerate, or follows the step at once.
func TestFaultyLeadersCannotFollowClockStep(t *testing.T) {
	t.Parallel()
	for _, advance := range []time.Duration{protocol.MaxClockSkew - 100*time.Millisecond, time.Hour} {
		s := startAttributableCluster(t, 30*time.Millisecond, 1)
		faulty := getLeaders(s)
		stepClocks(s.hosts, time.Hour)
		for range 100 {
			for _, h := range faulty {
				h.core.confirmedOffset = getBlockTimeLead(h) + advance
			}
			s.runFor(100 * time.Millisecond)
		}
		requireHeartbeats(t, s, time.Second)
		requireBlockTimeLead(t, s, 0)
	}
}

// The client's clock has the step too, as after the correction of clocks that were slow.
func TestFirstEnvelopeConfirmsClockStep(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	term := s.checker.counts.terms
	stepClocks(s.hosts, time.Hour)
	requireHeartbeats(t, s, 10*time.Second)
	requirePayoutAt(t, s, time.Hour)
	requireHeartbeats(t, s, 10*time.Second)
	requireBlockTimeLead(t, s, time.Hour)
	if s.checker.counts.terms != term {
		t.Errorf("the term is %d, expected %d", s.checker.counts.terms, term)
	}
}

func TestNextEpochConfirmsNoClockStep(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	stepClocks(s.hosts, time.Hour)
	h, previous := s.hosts[0], s.hosts[0].core
	h.simulateCrash()
	s.runFor(time.Second)
	h.startCoreAfter(previous)
	if step := h.core.getUnconfirmedStep(); step != time.Hour {
		t.Errorf("the unconfirmed step is %s, expected %s", step, time.Hour)
	}
}

// The restarted parties trust the new time, and the others do not.
func TestPartiesThatStartedAroundClockStepKeepFinalizing(t *testing.T) {
	t.Parallel()
	for restartCount := 1; restartCount < protocol.PartyCount; restartCount++ {
		for _, runningCount := range []int{protocol.Quorum, protocol.PartyCount} {
			s := startAttributableCluster(t, 30*time.Millisecond, uint64(restartCount))
			for _, h := range s.hosts[runningCount:] {
				h.simulateCrash()
			}
			stepClocks(s.hosts, time.Hour)
			requireHeartbeats(t, s, 2*time.Second)
			restartHosts(s.hosts[max(runningCount-restartCount, 0):runningCount]...)
			requireHeartbeats(t, s, 10*time.Second)
			requirePayoutAt(t, s, time.Hour)
		}
	}
}

// runClockSchedule steps the clocks of random parties ahead by an hour, beside pauses and restarts. In
// half of the schedules that is an error, which ends. In the others it is a correction, which all clocks get.
func runClockSchedule(t *testing.T, seed uint64) {
	s := startAttributableCluster(t, 30*time.Millisecond, seed)
	// A party whose clock has not stepped yet may vote at the time of a parent that is ahead of it.
	stepClocks(s.hosts, 0)
	var finalStep time.Duration
	if seed%2 == 0 {
		finalStep = time.Hour
	}
	for range 20 {
		switch h := drawElement(s, s.hosts...); s.random.IntN(6) {
		case 0:
			h.pauseFor(s.drawDuration(3 * time.Second))
		case 1:
			if h.clockStep == 0 || h.clockStep == finalStep {
				restartHosts(h)
			}
		case 2:
			s.submitPayouts(time.Millisecond)
		default:
			stepClocks([]*simHost{h}, time.Hour-h.clockStep)
		}
		s.runFor(s.drawDuration(time.Second))
	}
	for _, h := range s.hosts {
		stepClocks([]*simHost{h}, finalStep-h.clockStep)
	}
	for range s.random.IntN(protocol.MaxFaulty + 1) {
		drawElement(s, s.hosts[1:]...).simulateCrash()
	}
	s.runFor(3 * time.Second)
	requireHeartbeats(t, s, 5*time.Second)
	requirePayoutAt(t, s, finalStep)
}

func TestLivenessAfterClockSteps(t *testing.T) {
	t.Parallel()
	for index := range cmp.Or(*livenessScheduleCount, suite.SelectCount(6, 40)) {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			runClockSchedule(t, *firstSeed+index)
		})
	}
}

// A day passes in which the monotonic clocks do not advance. No envelope follows, and then all clocks step back.
func TestNoPayoutIsBackdatedAfterOutage(t *testing.T) {
	t.Parallel()
	const outage = 24 * time.Hour
	for name, resume := range map[string]func(*simulation){
		"restart": func(s *simulation) { restartHosts(s.hosts...) },
		"suspension": func(s *simulation) {
			for _, h := range s.hosts {
				h.suspendedTime = outage
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startAttributableCluster(t, 30*time.Millisecond, 1)
			stepClocks(s.hosts, outage)
			resume(s)
			requireHeartbeats(t, s, 3*time.Second)
			stepClocks(s.hosts, -outage)
			if _, isSigned := submitWithClockOffset(s, 0); isSigned {
				t.Errorf("a payout is signed with a time from before the outage of %s", outage)
			}
		})
	}
}

func TestSlowClockNotarizesNoEarlierTime(t *testing.T) {
	f := newFixture(t)
	parent := f.makeBlock(MakeView(1, 1), nil)
	f.receiveProposal(parent)
	f.expectVote(makeSubject(Notarize, parent), true)
	f.now = f.now.Add(-time.Hour)
	backdated := f.makeBlock(MakeView(1, 2), parent)
	f.receiveProposal(backdated)
	f.expectVote(makeSubject(Notarize, backdated), false)
}
