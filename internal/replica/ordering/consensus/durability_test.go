package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

func getHighestLeaderTimeout(hosts []*simHost) (timeout time.Duration) {
	for _, h := range hosts {
		timeout = max(timeout, h.core.GetStatus().LeaderTimeout)
	}
	return timeout
}

// The tenth-highest latency is the p99 of any 10 s that contain the onset.
func TestEachLeaderFaultBesideSlowDisksKeepsPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, slowDiskCount := range []int{5, 3, 7}[:suite.SelectCount(1, 3)] {
		for _, fault := range leaderFaults[:suite.SelectCount(5, uint64(len(leaderFaults)))] {
			t.Run(fmt.Sprint(slowDiskCount, "/", fault.name), func(t *testing.T) {
				t.Parallel()
				s := startCluster(t, 30*time.Millisecond)
				slowDisks(s.hosts[protocol.PartyCount-slowDiskCount:], 200*time.Millisecond)
				measureLatencies(t, s, time.Second)
				hosts := getLeaders(s)
				hosts[0].withholdsSignatures, hosts[1].withholdsSignatures = true, true
				fault.inject(s, hosts, 30*time.Millisecond)
				if latencies := measureLatencies(t, s, 2*time.Second); latencies[len(latencies)-10] >= promisedLatency {
					t.Errorf("the ten highest latencies are %v, expected a p99 under %s", latencies[len(latencies)-10:], promisedLatency)
				}
			})
		}
	}
}

// On real processes the block rate is unknown, so stalled-leader-disks requires a new leader only after a complete stall.
func TestLeadersWithFsyncsOfThreeSecondsAreReplaced(t *testing.T) {
	t.Parallel()
	const fsyncDelay = 3 * time.Second
	s := startCluster(t, 30*time.Millisecond)
	measureLatencies(t, s, time.Second)
	slowLeaders := getLeaders(s)
	slowDisks(slowLeaders, fsyncDelay)
	if highest := slices.Max(measureLatencies(t, s, fsyncDelay)); highest >= promisedLatency {
		t.Errorf("the highest latency is %s, expected under %s", highest, promisedLatency)
	}
	if leader := getLeaders(s)[0]; slices.Contains(slowLeaders, leader) {
		t.Errorf("%s leads after %s, expected a party without a slow disk", leader.id, fsyncDelay)
	}
}

// checkNonVotingLeaders lets two leaders in a row neither vote nor ask for a later term. inject
// adds their other fault, and returns the parties that get no proposal from them.
func checkNonVotingLeaders(t *testing.T, slowDiskCount int, fsyncDelay time.Duration, inject func(faulty []*simHost) []*simHost) error {
	s := startCluster(t, 30*time.Millisecond)
	slowDisks(s.hosts[protocol.PartyCount-slowDiskCount:], fsyncDelay)
	measureLatencies(t, s, 2*time.Second)
	faulty := getLeaders(s)
	faulty[0].withholdsSignatures, faulty[1].withholdsSignatures = true, true
	excluded := inject(faulty)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if !slices.Contains(faulty, from) {
			return true
		}
		if probe, isProbe := mustParse(data).(*Probe); isProbe {
			probe.TargetTerm = 0
			s.deliverLate(from, to, probe.Marshal(), 0)
		}
		return data[1] == typeProposal && !slices.Contains(excluded, to)
	}
	latencies := measureLatencies(t, s, 3*time.Second)
	if p99 := latencies[len(latencies)-10]; p99 >= promisedLatency {
		return fmt.Errorf("p99 is %s with %d disks of %s, expected under %s", p99, slowDiskCount, fsyncDelay, promisedLatency)
	}
	return nil
}

// checkSelectiveProposals lets the leaders propose to three honest parties.
func checkSelectiveProposals(t *testing.T, slowDiskCount int, fsyncDelay time.Duration) error {
	return checkNonVotingLeaders(t, slowDiskCount, fsyncDelay, func(faulty []*simHost) []*simHost {
		return []*simHost{faulty[0], faulty[1], getLaterHost(faulty[1], 1), getLaterHost(faulty[1], 2)}
	})
}

func TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	if err := errors.Join(checkSelectiveProposals(t, 1, 200*time.Millisecond), checkSelectiveProposals(t, 3, 100*time.Millisecond)); err != nil {
		t.Error(err)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "selective-proposals-beside-slow-disks"}, func() error { return checkSelectiveProposals(t, 3, 200*time.Millisecond) })
}

// checkFullPipelines lets the leaders censor, and propose an empty block whenever their pipeline has room.
// A full pipeline can exempt a leader from the timeout of the proposal, which is the only one without fsyncs.
func checkFullPipelines(t *testing.T, fsyncDelay time.Duration) error {
	return checkNonVotingLeaders(t, 3, fsyncDelay, func(faulty []*simHost) []*simHost {
		for _, h := range faulty {
			h.censors = true
			proposeWithoutInterval(h)
		}
		return faulty
	})
}

func proposeWithoutInterval(h *simHost) {
	h.scheduleAction(time.Millisecond, func() {
		h.core.term.nextBlockAt = 0
		h.core.Wake(h.getClock())
		proposeWithoutInterval(h)
	})
}

func TestFullPipelinesBesideSlowDisksKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	if err := errors.Join(checkFullPipelines(t, 100*time.Millisecond), checkFullPipelines(t, 200*time.Millisecond)); err != nil {
		t.Error(err)
	}
}

// An idle cluster waits for no running fsync. A block of version 4 waits for the spool before the vote log.
func TestIdlePayoutWaitsForThreeFsyncsInSeries(t *testing.T) {
	t.Parallel()
	const fsyncDelay = 200 * time.Millisecond
	for isActivated, expected := range map[bool]int{false: 4, true: 3} {
		s := startCluster(t, 30*time.Millisecond)
		if isActivated {
			requireActivationBlock(t, s, s.submitActivation(protocol.AllParties, 0), s.hosts)
		}
		height := len(s.hosts[0].chain)
		s.runUntil(2*heartbeatInterval, func() bool { return len(s.hosts[0].chain) > height })
		s.runFor(50 * time.Millisecond)
		slowDisks(s.hosts, fsyncDelay)
		if latency := measureLatencies(t, s, time.Millisecond)[0]; int(latency/fsyncDelay) != expected {
			t.Errorf("latency is %s with fsyncs of %s, expected %d of them if isActivated is %t", latency, fsyncDelay, expected, isActivated)
		}
	}
}

func TestThreeSlowDisksEndNoTerm(t *testing.T) {
	t.Parallel()
	for _, firstIndex := range []int{0, 4} {
		s := startCluster(t, 30*time.Millisecond)
		term := s.checker.counts.terms
		s.scheduleAction(500*time.Millisecond, func() { slowDisks(s.hosts[firstIndex:][:3], 200*time.Millisecond) })
		if measureLatencies(t, s, 3*time.Second); s.checker.counts.terms != term {
			t.Errorf("the term is %d with slow disks from party %d on, expected %d", s.checker.counts.terms, firstIndex+1, term)
		}
	}
}

// runWithBothTimeoutRules runs check with blocks of version 4 and of the newest version.
func runWithBothTimeoutRules(t *testing.T, check func(*testing.T, *simulation)) {
	t.Helper()
	t.Run("version 4", func(t *testing.T) { check(t, startCluster(t, 30*time.Millisecond)) })
	t.Run("newest version", func(t *testing.T) { check(t, startAttributableCluster(t, 30*time.Millisecond, 1)) })
}

func TestTwoFaultyPartiesCannotRaiseSyncDelay(t *testing.T) {
	t.Parallel()
	runWithBothTimeoutRules(t, checkFalseSyncDelays)
}

func checkFalseSyncDelays(t *testing.T, s *simulation) {
	honest := s.hosts[protocol.MaxFaulty:]
	s.intercept = func(from, to *simHost, data []byte) bool {
		if data[1] != typeProbe || slices.Contains(honest, from) {
			return true
		}
		probe := mustParse(data).(*Probe)
		probe.EchoesUS[from.id-1] = math.MaxUint64
		s.deliverLate(from, to, probe.Marshal(), 0)
		return false
	}
	for range 200 {
		s.submitEnvelope(0)
		s.runFor(10 * time.Millisecond)
		if timeout := getHighestLeaderTimeout(honest); timeout > 100*time.Millisecond {
			t.Fatalf("the leader timeout is %s, expected three delays of 15 ms and a margin of %s", timeout, timeoutMargin)
		}
	}
}

func TestLeaderTimeoutFallsAfterSlowDisks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	term := s.checker.counts.terms
	slowDisks(s.hosts, 200*time.Millisecond)
	measureLatencies(t, s, 2*time.Second)
	slowDisks(s.hosts, 0)
	raised := getHighestLeaderTimeout(s.hosts)
	measureLatencies(t, s, 3*time.Second)
	if timeout := getHighestLeaderTimeout(s.hosts); raised < 800*time.Millisecond || timeout > 100*time.Millisecond || s.checker.counts.terms != term {
		t.Errorf("the leader timeout fell from %s to %s in term %d, expected from at least 800 ms to 100 ms in term %d", raised, timeout, s.checker.counts.terms, term)
	}
}

// The party completes the nullification with its own vote, and leads the next term.
func TestOnlyDurableVotesLeaveAStalledVoteLog(t *testing.T) {
	f := newFixture(t)
	f.receiveMessage(1, makeCertificate(makeNullifySubject(nil, uint64(fixtureParty)-1)))
	f.sent, f.isDiskStalled = nil, true
	f.setTargets(uint64(fixtureParty), 1, 2, 3, 4)
	f.receiveVotes(makeNullifySubject(nil, uint64(fixtureParty)), 1, 2, 3, 4)
	if count := len(listSent[*Vote](f)) + len(listSent[*Certificate](f)) + len(f.listSignedProposals()); count > 0 || len(listSent[*Proposal](f)) != 1 {
		t.Fatalf("%d signed messages and %d proposals were sent, expected only one unsigned proposal", count, len(listSent[*Proposal](f)))
	}
	f.isDiskStalled = false
	f.takeOutput()
	if certificateCount, proposalCount := len(listSent[*Certificate](f)), len(f.listSignedProposals()); certificateCount != 1 || proposalCount != 1 {
		t.Errorf("%d certificates and %d signed proposals were sent after the fsync, expected one of each", certificateCount, proposalCount)
	}
}

func TestProbeReportsOnlyDurableFinalization(t *testing.T) {
	f := newFixture(t)
	block := f.makeChain(1, 1, nil)[0]
	f.isDiskStalled = true
	f.finalizeBlocks(block)
	for _, expected := range []uint64{0, block.View} {
		f.advanceClock(2 * heartbeatInterval)
		if probe := f.core.sentProbe; probe.FinalizedView != block.View || probe.DurableView != expected {
			t.Errorf("the last probe is %+v, expected FinalizedView %d and DurableView %d", probe, block.View, expected)
		}
		f.isDiskStalled = false
	}
}

// The leader's vote counts only for the block that it has signed, which after its restart can be another one.
func TestUnsignedProposalIsNoVote(t *testing.T) {
	for _, isSameBlock := range []bool{true, false} {
		f := newFixture(t)
		block := f.makeChain(1, 1, nil)[0]
		f.receiveMessage(1, &Proposal{Block: block})
		f.expectVote(makeSubject(Notarize, block), true)
		f.receiveVotes(makeSubject(Notarize, block), 2, 3, 4)
		f.expectVote(makeSubject(Finalize, block), false)
		signed := *block
		if !isSameBlock {
			signed.TimestampMS++
		}
		f.receiveProposal(&signed)
		f.expectVote(makeSubject(Finalize, block), isSameBlock)
		f.expectVote(makeSubject(Notarize, &signed), isSameBlock)
	}
}

// A retransmission or a busy host silences an honest peer for 45 ms. The two liars cast no vote, so that delays the quorum.
func TestTwoFaultyPartiesCannotRaiseSyncDelayAboveAnHonestSilence(t *testing.T) {
	t.Parallel()
	runWithBothTimeoutRules(t, checkFalseSyncDelaysBesideSilence)
}

func checkFalseSyncDelaysBesideSilence(t *testing.T, s *simulation) {
	const pauseDuration = 45 * time.Millisecond
	leader, term := getLeaders(s)[0], s.checker.counts.terms
	faulty, paused := []*simHost{getLaterHost(leader, 3), getLaterHost(leader, 4)}, getLaterHost(leader, 5)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if slices.Contains(faulty, from) && data[1] == typeProbe {
			probe := mustParse(data).(*Probe)
			probe.EchoesUS[from.id-1] = math.MaxUint64
			s.deliverLate(from, to, probe.Marshal(), 0)
		}
		return !slices.Contains(faulty, from)
	}
	var highestTimeout time.Duration
	for delay := time.Duration(0); delay < 4*time.Second; delay += 5 * time.Millisecond {
		s.scheduleAction(delay, func() {
			highestTimeout = max(highestTimeout, leader.core.GetStatus().LeaderTimeout)
			for _, h := range faulty {
				h.runAction(func() { h.core.sendProbe(h.core.others) })
			}
			if delay%time.Second == time.Second/2 {
				paused.pauseFor(pauseDuration)
			}
		})
	}
	measureLatencies(t, s, 4*time.Second)
	if limit := 100*time.Millisecond + 4*(pauseDuration+keepaliveInterval); highestTimeout > limit || s.checker.counts.terms != term {
		t.Errorf("the leader timeout reached %s and the term is %d, expected at most %s and term %d", highestTimeout, s.checker.counts.terms, limit, term)
	}
}
