package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func hasOwnVoteOfKind(h *simHost, kind VoteKind) bool {
	return slices.ContainsFunc(h.core.ownVotes, func(vote *Vote) bool { return vote.Kind == kind && h.core.isLive(vote) })
}

func isFinalizeVote(data []byte) bool {
	vote, isVote := mustParse(data).(*Vote)
	return isVote && vote.Kind == Finalize
}

// The operators revert the second disk as soon as the first party shows PhaseRejoined. The
// first has lost a Nullify vote and the second loses a Finalize vote, so both certificates
// could be formed unless the second learns the finalization. The checker examines that.
func TestConsecutiveRollbacksDoNotFork(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	leader := getLeaders(s)[0]
	s.adversary = adversary{parties: protocol.NewPartySet(leader.id)}
	first, second := getLaterHost(leader, 1), getLaterHost(leader, 2)
	nullifiers := []*simHost{first, getLaterHost(leader, 3), getLaterHost(leader, 4)}
	notarizers := []*simHost{leader, first, nullifiers[1], getLaterHost(leader, 5), getLaterHost(leader, 6)}
	requireState := func(description string, isReached func() bool) {
		t.Helper()
		if !s.runUntil(10*time.Second, isReached) {
			t.Fatalf("timeout before %s%s", description, describeHosts(s.hosts))
		}
	}
	revertDisk := func(h *simHost) {
		h.replaceDisk(h.backups[len(h.backups)-1])
		s.runFor(100 * time.Millisecond) // The messages in transit are lost.
		h.startCore()
	}

	measureLatencies(t, s, 100*time.Millisecond)
	s.runFor(300 * time.Millisecond)
	first.takeBackup()
	second.takeBackup()
	s.intercept = func(_, to *simHost, data []byte) bool { return data[1] == typeProbe && slices.Contains(nullifiers, to) }
	requireState("three Nullify votes", func() bool {
		return !slices.ContainsFunc(nullifiers, func(h *simHost) bool { return !hasOwnVoteOfKind(h, Nullify) })
	})
	s.runFor(100 * time.Millisecond)

	s.intercept = func(from, to *simHost, data []byte) bool {
		if isFinalizeVote(data) {
			return to == first
		}
		vote, isVote := mustParse(data).(*Vote)
		isAllowed := isVote && vote.Kind == Notarize || data[1] == typeProposal || data[1] == typeQuery || data[1] == typeReport
		return isAllowed && slices.Contains(notarizers, from) && slices.Contains(notarizers, to)
	}
	revertDisk(first)
	for _, h := range notarizers {
		// The leader sends the proposal that was lost meanwhile again.
		leader.runAction(func() { leader.core.SetConnected(leader.getClock(), h.id, true) })
	}
	requireState("the end of the abstention", func() bool {
		return first.core.recovery.resumed && first.core.isAboveLostVotes(first.core.certifiedView)
	})
	second.receiveMessage(leader.id, first.core.highest.Marshal())
	requireState("a finalization", func() bool { return first.core.recovery.rejoined })
	if !s.runUntil(3*time.Second, func() bool { return first.core.getPhase() == PhaseRejoined }) {
		s.intercept = nil
		waitForPhase(t, s, PhaseRejoined, first)
	}

	s.intercept = func(from, to *simHost, data []byte) bool {
		if probe, isProbe := mustParse(data).(*Probe); isProbe && from == leader && to == second {
			probe.TargetTerm = GetTerm(probe.CertifiedView) + 1
			s.deliverLate(from, to, probe.Marshal(), 0)
			return false
		}
		return from != first && (data[1] == typeQuery || to == second && (data[1] == typeReport || data[1] == typeProbe))
	}
	revertDisk(second)
	s.runFor(3 * time.Second)
	s.intercept = nil
	waitForPhase(t, s, PhaseRejoined, first, second)
	if s.checker.counts.doubleVotes == 0 {
		t.Error("no party contradicted a lost vote, expected the first to")
	}
}

func TestRejoinIsShownOnceFivePartiesHoldItsFinalization(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.finalizeBlocks(f.makeChain(1, 2*protocol.PipelineDepth+1, nil)...)
	view := f.core.finalizedView
	for _, id := range protocol.NewPartySet(1, 2, 3, 4).ListMembers() {
		f.receiveMessage(id, &Probe{FinalizedView: view, DurableView: view - 1, TimestampUS: 1})
		f.expectPhase(PhaseResumed)
		f.receiveMessage(id, &Probe{FinalizedView: view, DurableView: view, TimestampUS: 1})
	}
	f.expectPhase(PhaseRejoined)
}

func TestProbeClaimsOnlyRecordedFinalization(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	blocks := f.makeChain(1, 3, nil)
	f.receiveMessage(1, makeCertificate(makeSubject(Finalize, blocks[0])))
	f.receiveMessage(1, makeCertificate(makeSubject(Notarize, blocks[2])))
	for _, block := range blocks[1:] {
		f.receiveMessage(1, makeCertificate(makeSubject(Finalize, block)))
	}
	probe := f.core.sendProbe(f.core.others)
	f.startCore()
	if probe.DurableView != f.core.finalizedView || probe.DurableView == probe.FinalizedView {
		t.Errorf("the probe is %+v and a restart finds view %d, expected that as DurableView, below FinalizedView", probe, f.core.finalizedView)
	}
}
