package consensus

import (
	"cmp"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// newAttributableFixture returns a party that has finalized a block of version 6, and a child of that block.
func newAttributableFixture(t *testing.T) (*fixture, *protocol.Block) {
	f := newFixture(t)
	first := f.makeBlock(MakeView(1, 1), nil)
	first.Version = protocol.BlockVersion6
	f.finalizeBlocks(first)
	f.sent, f.scheme.verifyCount = nil, 0
	return f, f.makeAttributableBlock(MakeView(1, 2), first)
}

func (f *fixture) makeAttributableBlock(view uint64, parent *protocol.Block) *protocol.Block {
	block := f.makeBlock(view, parent)
	block.Version = protocol.BlockVersion6
	return block
}

// receiveSlowProbes lets all peers state a sync delay of 200 ms.
func (f *fixture) receiveSlowProbes() {
	for _, id := range f.core.others.ListMembers() {
		probe := &Probe{CertifiedView: f.core.certifiedView, FinalizedView: f.core.finalizedView, TimestampUS: 1, Voting: true}
		probe.EchoesUS[id-1] = 200_000
		f.receiveMessage(id, probe)
	}
	f.core.Wake(f.now)
	f.takeOutput()
}

func attestBlock(signer protocol.PartyID, block *protocol.Block) *Proposal {
	signature := ed25519.Sign(testCluster.Secrets(signer).ReplicaKey, buildAttestationInput(testClusterID, makeSubject(Notarize, block)))
	return &Proposal{Signature: Signature(signature), IsAttested: true, Block: block}
}

func (s *countingScheme) verifyAttestation(subject Subject, signature Signature) bool {
	s.verifyCount++
	return s.signatureScheme.verifyAttestation(subject, signature)
}

func TestOnlyProposalsWithTheLeadersSignatureGetAVote(t *testing.T) {
	for name, test := range map[string]struct {
		from         protocol.PartyID
		makeProposal func(*protocol.Block) *Proposal
		expectsVote  bool
	}{
		"attested":                {1, func(block *protocol.Block) *Proposal { return attestBlock(1, block) }, true},
		"attested and relayed":    {2, func(block *protocol.Block) *Proposal { return attestBlock(1, block) }, true},
		"attested by the relayer": {2, func(block *protocol.Block) *Proposal { return attestBlock(2, block) }, false},
		"unsigned":                {1, func(block *protocol.Block) *Proposal { return &Proposal{Block: block} }, false},
		"vote as attestation": {1, func(block *protocol.Block) *Proposal {
			return &Proposal{Signature: signTestVote(1, makeSubject(Notarize, block)).Signature, IsAttested: true, Block: block}
		}, false},
		"attestation as vote": {1, func(block *protocol.Block) *Proposal {
			return &Proposal{Signature: attestBlock(1, block).Signature, Block: block}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, block := newAttributableFixture(t)
			f.receiveMessage(test.from, test.makeProposal(block))
			f.expectVote(makeSubject(Notarize, block), test.expectsVote)
			// The attestation is not the fifth vote.
			f.receiveVotes(makeSubject(Notarize, block), 3, 4, 5)
			f.expectVote(makeSubject(Finalize, block), false)
		})
	}
}

func TestUnsignedBlockOfEarlierVersionDisplacesNoRelayedProposal(t *testing.T) {
	f, block := newAttributableFixture(t)
	outdated := *block
	outdated.Version = protocol.BlockVersion5
	f.receiveMessage(1, &Proposal{Block: &outdated})
	f.receiveMessage(2, attestBlock(1, block))
	f.expectVote(makeSubject(Notarize, block), true)
}

func TestProposalIsRelayedOnceAndOnlyOnSlowDisks(t *testing.T) {
	f, block := newAttributableFixture(t)
	for _, expected := range []int{0, 1, 1} {
		f.receiveMessage(1, attestBlock(1, block))
		f.receiveMessage(2, attestBlock(1, block))
		f.core.Wake(f.now)
		f.takeOutput()
		if count := len(listSent[*Proposal](f)); count != expected || f.scheme.verifyCount != 1 {
			t.Fatalf("%d proposals were relayed after %d verifications, expected %d after 1", count, f.scheme.verifyCount, expected)
		}
		f.receiveSlowProbes()
	}
}

func TestEquivocationIsForwardedOnceAndSuspected(t *testing.T) {
	f, block := newAttributableFixture(t)
	f.receiveMessage(1, attestBlock(1, block))
	for index := range uint64(100) {
		variant := *block
		variant.TimestampMS += index + 1
		f.receiveMessage(2, attestBlock(1, &variant))
	}
	if count := len(listSent[*Proposal](f)); count != 2 || f.scheme.verifyCount != 2 || len(listSent[*Vote](f)) != 1 {
		t.Errorf("%d proposals and %d votes were sent after %d verifications, expected 2, 1 and 2", count, len(listSent[*Vote](f)), f.scheme.verifyCount)
	}
	f.expectTarget(2)
}

func TestForgedProposalsCostOneVerificationAndNoSuspicion(t *testing.T) {
	f, block := newAttributableFixture(t)
	f.receiveMessage(1, attestBlock(1, block))
	variant := *block
	variant.TimestampMS++
	for range 100 {
		f.receiveMessage(2, attestBlock(2, &variant))
	}
	if count := len(listSent[*Proposal](f)); count != 0 || f.scheme.verifyCount != 2 {
		t.Errorf("%d proposals were sent after %d verifications, expected 0 after 2", count, f.scheme.verifyCount)
	}
	f.expectTarget(0)
}

// The block is valid here, but would be too old for a voter that must first sync its spool.
func TestNearlyExpiredProposalIsSuspectedOnSlowDisks(t *testing.T) {
	for age, expectedTarget := range map[time.Duration]uint64{4 * time.Second: 0, 4700 * time.Millisecond: 2} {
		f, block := newAttributableFixture(t)
		f.receiveSlowProbes()
		f.core.start, f.now = f.core.start.Add(age), f.now.Add(age)
		f.receiveMessage(1, attestBlock(1, block))
		f.expectVote(makeSubject(Notarize, block), true)
		f.expectTarget(expectedTarget)
	}
}

// The notarization arrives just before the deadline of the envelope's proposal.
func TestLeaderHasAWholeTimeoutOnceItsPipelineHasRoom(t *testing.T) {
	f, first := newAttributableFixture(t)
	for block, count := first, 0; count < protocol.PipelineDepth; block, count = f.makeAttributableBlock(block.View+1, block), count+1 {
		f.receiveMessage(1, attestBlock(1, block))
	}
	advanceClock := func(duration time.Duration) {
		for end := f.now.Add(duration); f.now.Before(end); f.receiveSlowProbes() {
			f.now = f.now.Add(time.Millisecond)
		}
	}
	f.waitingSince = f.now
	f.receiveSlowProbes()
	timeout := f.core.getStepTimeout(stepProposal)
	advanceClock(timeout - 5*time.Millisecond)
	f.receiveMessage(1, makeCertificate(makeSubject(Notarize, first)))
	advanceClock(timeout - 5*time.Millisecond)
	f.expectTarget(0)
	advanceClock(10 * time.Millisecond)
	f.expectTarget(2)
}

func TestEveryNullificationOfTheTermIsForwarded(t *testing.T) {
	f, block := newAttributableFixture(t)
	f.receiveMessage(1, makeCertificate(makeNullifySubject(f.finalized[0].Block, 2)))
	f.sent = nil
	second := makeCertificate(makeNullifySubject(block, 2))
	f.receiveMessage(2, second)
	f.receiveMessage(3, second)
	if sent := listSent[*Certificate](f); len(sent) != 1 || *sent[0] != *second {
		t.Errorf("the certificates %v were sent, expected only the second nullification", sent)
	}
}

// runSlowDiskSchedule activates the newest version, and slows some disks from the start. Half
// of the schedules let the obstructing parties state the highest sync delay, and the others none.
func runSlowDiskSchedule(seed uint64) (simCounts, error) {
	s := newLivenessSchedule(seed)
	s.scheduleAction(150*time.Millisecond, func() { s.submitActivation(protocol.AllParties, 0) })
	for range drawElement(s.simulation, 0, 1, 2, 3, 10) {
		s.drawHost().extraDiskDelay = 50 * time.Millisecond
	}
	s.claimedSyncDelay = new(s.drawMilliseconds(0, 1000))
	return s.runChecked(seed, s.checkLiveness)
}

func TestLivenessBesideSlowDisks(t *testing.T) {
	runSchedules(t, cmp.Or(*livenessScheduleCount, suite.SelectCount(10, 50)), runSlowDiskSchedule)
}
