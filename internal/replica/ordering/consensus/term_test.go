package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestSuspectingPartyKeepsVoting(t *testing.T) {
	f := newFixture(t)
	f.advanceClock(2 * timeoutMargin)
	f.expectTarget(2)
	block := f.makeChain(1, 1, nil)[0]
	f.receiveProposal(block)
	f.receiveVotes(makeSubject(Notarize, block), 2, 3, 4)
	f.receiveVotes(makeSubject(Finalize, block), 1, 2, 3, 4)
	f.expectVote(makeNullifySubject(nil, 2), false)
	f.expectVote(makeSubject(Finalize, block), true)
	f.expectTarget(0)
}

// The first finalization of a term can fill the block window, so that the leader stops
// voting until its store has caught up. A stale party rejoins only if the term continues.
func TestBrieflyLaggingLeaderKeepsItsTerm(t *testing.T) {
	f := newFixture(t)
	block := f.makeChain(1, 1, nil)[0]
	f.receiveProposal(block)
	f.receiveMessage(2, makeCertificate(makeSubject(Finalize, block)))
	notVoting := &Probe{CertifiedView: block.View, FinalizedView: block.View, TimestampUS: 1}
	f.receiveMessage(GetLeader(block.View), notVoting)
	f.expectTarget(0)

	// It is replaced without a timeout once a finalization is due.
	f.waitingSince = f.now
	f.receiveProbe(GetLeader(block.View))
	f.expectTarget(0)
	f.receiveMessage(GetLeader(block.View), notVoting)
	f.expectTarget(2)
}

func TestSuspicionIsEchoedAtThreeAndActedOnAtFive(t *testing.T) {
	f := newFixture(t)
	f.setTargets(3, 2, 3)
	f.expectTarget(0)
	f.setTargets(2, 4)
	f.expectTarget(2)
	f.expectVote(makeNullifySubject(nil, 2), false)
	f.setTargets(2, 5)
	f.expectVote(makeNullifySubject(nil, 2), true)
	f.expectVote(makeNullifySubject(nil, 3), false)

	block := f.makeChain(1, 1, nil)[0]
	f.receiveProposal(block)
	f.expectVote(makeSubject(Notarize, block), false)
}

func TestFinalizedBlocksDoNotRestartTimeoutOfWaitingEnvelope(t *testing.T) {
	f := newFixture(t)
	f.waitingSince = f.now
	for _, block := range f.makeChain(1, 5, nil) {
		f.expectTarget(0)
		f.finalizeBlocks(block)
		f.advanceClock(timeoutMargin / 5)
	}
	f.expectTarget(2)
}

// startExtension returns a party whose leader timeout has expired while voters fetch.
func startExtension(t *testing.T) *fixture {
	f := newFixture(t)
	f.finalizeBlocks(f.makeChain(1, 1, nil)...)
	f.waitingSince, f.isQuorumFetching = f.now, true
	f.advanceClock(2 * timeoutMargin)
	f.expectTarget(0)
	return f
}

func TestExtensionEndsAtHighestMargin(t *testing.T) {
	f := startExtension(t)
	f.advanceClock(maxExtension - 3*timeoutMargin)
	f.expectTarget(0)
	f.advanceClock(timeoutMargin)
	f.expectTarget(2)
}

func TestExtensionEndsOneTimeoutAfterFetches(t *testing.T) {
	f := startExtension(t)
	f.isQuorumFetching = false
	f.advanceClock(timeoutMargin)
	f.expectTarget(2)
}

func TestSilentLeaderGetsNoExtension(t *testing.T) {
	f := startExtension(t)
	for range 5 {
		f.now = f.now.Add(timeoutMargin / 5)
		for _, id := range f.core.others.Without(1).ListMembers() {
			f.receiveProbe(id)
		}
	}
	f.expectTarget(2)
}

func TestUnavailableSuccessorIsSkippedOnlyWhileUnavailable(t *testing.T) {
	f := newFixture(t)
	f.core.SetConnected(f.now, 1, false)
	f.core.SetConnected(f.now, 2, false)
	f.expectTarget(3)
	f.core.SetConnected(f.now, 2, true)
	f.expectTarget(2)
	f.core.SetConnected(f.now, 1, true)
	f.expectTarget(0)
}

func TestOwnPauseRestartsTimeoutOnce(t *testing.T) {
	f := newFixture(t)
	f.finalizeBlocks(f.makeChain(1, 1, nil)...)
	f.advanceClock(10 * time.Millisecond)
	f.waitingSince = f.now
	f.core.Wake(f.now)
	for _, expected := range []uint64{0, 2} {
		f.now = f.now.Add(400 * time.Millisecond)
		f.core.Wake(f.now)
		f.expectTarget(expected)
	}
}

func TestNullifyNeverCoversOwnFinalize(t *testing.T) {
	f := newFixture(t)
	blocks := f.makeChain(1, 2, nil)
	for _, block := range blocks {
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, block)))
	}
	f.restartCore()
	f.setTargets(2, 2, 3, 4, 5)
	f.expectVote(makeNullifySubject(nil, 2), false)
	f.expectVote(makeNullifySubject(blocks[0], 2), false)
	f.expectVote(makeNullifySubject(blocks[1], 2), true)
}

// A faulty leader reveals the higher notarization first, to keep the parties'
// votes from agreeing.
func TestNullifyIsCastForEveryNotarization(t *testing.T) {
	f := newFixture(t)
	f.setTargets(2, 2, 3, 4, 5)
	for _, block := range slices.Backward(f.makeChain(1, 2, nil)) {
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, block)))
		f.expectVote(makeNullifySubject(block, 2), true)
	}
}

func TestNullifyForbidsFinalizeUntilCoveredViewIsFinalized(t *testing.T) {
	f := newFixture(t)
	f.setTargets(3, 2, 3, 4, 5)
	f.expectVote(makeNullifySubject(nil, 3), true)
	f.setTargets(0, 2, 3, 4, 5)
	f.restartCore()
	f.expectTarget(3)

	// The vote covers the skipped term too.
	blocks := f.makeChain(2, 3, nil)
	for _, block := range blocks {
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, block)))
		f.core.SetConnected(f.now, 1, true)
		f.advanceClock(time.Second)
		f.expectVote(makeSubject(Finalize, block), false)
	}
	f.finalizeBlocks(blocks[0])
	f.expectVote(makeSubject(Finalize, blocks[2]), true)
	f.expectTarget(0)
}

func TestFirstSlotNeedsNullificationForItsParent(t *testing.T) {
	f := newFixture(t)
	notarized := f.makeChain(1, 1, nil)[0]
	f.receiveMessage(1, makeCertificate(makeNullifySubject(notarized, 2)))
	block := f.makeChain(2, 1, nil)[0]
	f.receiveProposal(block)
	f.expectVote(makeSubject(Notarize, block), false)
	f.receiveMessage(2, makeCertificate(makeNullifySubject(nil, 2)))
	f.expectVote(makeSubject(Notarize, block), true)
}

func TestReplayedOwnVoteCountsExactlyOnce(t *testing.T) {
	f := newFixture(t)
	f.setTargets(2, 2, 3, 4, 5)
	subject := makeNullifySubject(nil, 2)
	f.expectVote(subject, true)
	f.restartCore()
	f.receiveMessage(1, signTestVote(fixtureParty, subject))
	f.receiveMessage(fixtureParty, signTestVote(fixtureParty, subject))
	f.receiveVotes(subject, 2, 3, 4, 4)
	f.expectView(1, 1)
	f.receiveVotes(subject, 5)
	f.expectView(2, 1)
}

func TestRestartContinuesFromHighestViewNotLastRecord(t *testing.T) {
	f := newFixture(t)
	f.receiveMessage(1, makeCertificate(makeNullifySubject(nil, 5)))
	f.receiveMessage(1, makeCertificate(makeSubject(Notarize, f.makeChain(2, 1, nil)[0])))
	f.restartCore()
	f.expectView(5, 1)
}

// The parent has no certificate of its own, and the next leader has never seen it.
func TestNotarizedChildAloneLetsNextTermStart(t *testing.T) {
	f := newFixture(t)
	blocks := f.makeChain(1, 2, nil)
	f.receiveMessage(2, makeCertificate(makeNullifySubject(blocks[1], uint64(fixtureParty))))
	for _, block := range slices.Backward(blocks) {
		f.receiveMessage(2, &BackfillBlock{Block: block})
	}
	if proposals := f.listSignedProposals(); len(proposals) != 1 || proposals[0].Block.Parent != blocks[1].ComputeDigest() {
		t.Fatalf("proposals are %+v, expected one child of the notarized block", proposals)
	}
}

func TestVoterStaysWithinPipelineDepth(t *testing.T) {
	f := newFixture(t)
	blocks := f.makeChain(1, protocol.PipelineDepth+1, nil)
	for i, block := range blocks {
		f.receiveProposal(block)
		f.expectVote(makeSubject(Notarize, block), i < protocol.PipelineDepth)
	}
	f.receiveVotes(makeSubject(Notarize, blocks[0]), 2, 3, 4)
	f.expectVote(makeSubject(Notarize, blocks[protocol.PipelineDepth]), true)
}

func TestLeaderStaysWithinPipelineDepthAcrossRestart(t *testing.T) {
	f := newFixture(t)
	f.receiveMessage(1, makeCertificate(makeNullifySubject(nil, uint64(fixtureParty))))
	f.advanceClock(50 * time.Millisecond)
	if count := len(f.listSignedProposals()); count != 6 {
		t.Errorf("50 ms gave %d proposals, expected 6", count)
	}
	f.restartCore()
	f.advanceClock(time.Second)
	if count := len(f.core.ownVotes); count != protocol.PipelineDepth {
		t.Errorf("the leader has signed %d proposals, expected %d", count, protocol.PipelineDepth)
	}
}

func TestFinalizationIsPushedToPartiesThatDidNotVote(t *testing.T) {
	for expected, voters := range [][]protocol.PartyID{{2, 3, 4, 5, 6}, {2, 3, 4}} {
		f := newFixture(t)
		block := f.makeChain(1, 1, nil)[0]
		f.receiveProposal(block)
		f.sent = nil
		f.receiveVotes(makeSubject(Notarize, block), voters...)
		f.receiveVotes(makeSubject(Finalize, block), 1, 2, 3, 4)
		if certificateCount, blockCount := len(listSent[*Certificate](f)), len(listSent[*BackfillBlock](f)); certificateCount != expected || blockCount != expected {
			t.Errorf("with voters %v, %d certificates and %d blocks were sent, expected %d of each", voters, certificateCount, blockCount, expected)
		}
	}
}

// The leader finalizes only empty blocks. The store is backlogCount blocks behind.
func TestStoreBacklogDoesNotRestartTimeout(t *testing.T) {
	for _, backlogCount := range []int{100, 255} {
		f := newFixture(t)
		var hasSuspected bool
		for i, block := range f.makeChain(1, uint64(backlogCount)+1000, nil) {
			if i == backlogCount {
				f.waitingSince = f.now
			}
			f.core.Receive(f.now, 1, makeCertificate(makeSubject(Finalize, block)).Marshal())
			f.core.Receive(f.now, 1, (&BackfillBlock{Block: block}).Marshal())
			f.core.TakeOutput()
			if i >= backlogCount {
				f.core.NotifyStored(f.now, uint64(i+1-backlogCount))
				f.advanceClock(10 * time.Millisecond)
				hasSuspected = hasSuspected || f.core.sentProbe.TargetTerm != 0
			}
		}
		if !hasSuspected {
			t.Errorf("backlogCount %d: no suspicion after %s, expected one (phase %s)", backlogCount, f.now.Sub(f.waitingSince), f.core.getPhase())
		}
	}
}

func TestFinalizationIsPushedToVotersOfAnotherBlock(t *testing.T) {
	f := newFixture(t)
	block := f.makeChain(1, 1, nil)[0]
	other := *block
	other.TimestampMS++
	f.receiveProposal(block)
	f.sent = nil
	f.receiveVotes(makeSubject(Notarize, &other), 5, 6)
	f.receiveVotes(makeSubject(Notarize, block), 2, 3, 4)
	f.receiveVotes(makeSubject(Finalize, block), 1, 2, 3, 4)
	if count := len(listSent[*Certificate](f)); count != 1 {
		t.Errorf("%d blocks finalized and %d certificates sent, expected 1", len(f.finalized), count)
	}
}

func TestVoterLimitsBlockRate(t *testing.T) {
	f := newFixture(t)
	blocks := f.makeChain(1, notarizeBurst+2, nil)
	for _, block := range blocks {
		f.receiveProposal(block)
		f.receiveVotes(makeSubject(Notarize, block), 2, 3, 4)
	}
	last := makeSubject(Notarize, blocks[len(blocks)-1])
	f.expectVote(last, false)
	f.advanceClock(productionLimits.blockInterval)
	f.expectVote(last, true)
}

func TestBranchBeyondBlockWindowIsBackfilledIfSyncStalls(t *testing.T) {
	f := newFixture(t)
	f.core.limits.blockWindow = 2
	blocks := f.makeChain(1, 10, nil)
	f.finalizeBlocks(blocks...)
	f.advanceClock(stallMargin)
	f.finalizeBlocks(blocks...)
	if len(f.finalized) != len(blocks) {
		t.Errorf("%d blocks were delivered, expected %d", len(f.finalized), len(blocks))
	}
}

func TestTermsThatEndedWithoutTimeoutRaiseNoMargin(t *testing.T) {
	f := newFixture(t)
	for term := uint64(2); term < 7; term++ {
		f.receiveMessage(1, makeCertificate(makeNullifySubject(nil, term)))
	}
	f.restartCore()
	if margin := f.core.getMargin(); margin != timeoutMargin {
		t.Errorf("the margin is %s, expected %s", margin, timeoutMargin)
	}
}

// Two faulty peers withdraw and repeat a target that one honest peer shares.
func TestAlternatingTargetsAreNotAmplified(t *testing.T) {
	f := newFixture(t)
	f.setTargets(2, 4)
	f.sent = nil
	for range 100 {
		f.setTargets(2, 2, 3)
		f.setTargets(0, 2, 3)
	}
	if count := len(listSent[*Probe](f)); count > changeProbeBurst {
		t.Errorf("%d probes were sent at one instant, expected at most %d", count, changeProbeBurst)
	}
	f.advanceClock(keepaliveInterval)
	f.expectTarget(0)
}
