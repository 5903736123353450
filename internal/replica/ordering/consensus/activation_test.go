package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// requireActivationBlock waits until hosts have finalized the envelope with index and a later block.
// The block with the envelope must be their first of the newest version, and all later ones must have that.
func requireActivationBlock(t *testing.T, s *simulation, index int, hosts []*simHost) {
	t.Helper()
	isFinal := func() bool {
		return !slices.ContainsFunc(hosts, func(h *simHost) bool { return s.envelopes[index].finalizedAt[h.index] == 0 })
	}
	if !s.runUntil(time.Second, isFinal) {
		t.Fatal("the activation is not finalized after 1s" + describeHosts(hosts))
	}
	s.runFor(2 * heartbeatInterval)
	for _, h := range hosts {
		var expected uint8 = protocol.MinProposedBlockVersion
		for _, finalized := range h.chain {
			if slices.ContainsFunc(finalized.Block.Envelopes, func(ref protocol.EnvelopeRef) bool { return getEnvelopeIndex(ref.Digest) == index }) {
				expected = protocol.MaxBlockVersion
			}
			if finalized.Block.Version != expected {
				t.Fatalf("%s has version %d at height %d, expected %d", h.id, finalized.Block.Version, finalized.Block.Height, expected)
			}
		}
	}
}

func TestActivationRaisesTheVersionOfAllLaterBlocks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	index := s.submitActivation(protocol.AllParties, 0)
	requireActivationBlock(t, s, index, s.hosts)
	restartHosts(s.hosts...)
	waitForPhase(t, s, PhaseRejoined, s.hosts...)
	wipeAndRestart(s.hosts[0])
	waitForPhase(t, s, PhaseRejoined, s.hosts...)
	requireActivationBlock(t, s, index, s.hosts)
}

func TestLeadersThatIgnoreAnActivationAreReplaced(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	for _, h := range getLeaders(s) {
		h.ignoresActivations, s.adversary.parties = true, s.adversary.parties.With(h.id)
	}
	upgraded := slices.DeleteFunc(slices.Clone(s.hosts), func(h *simHost) bool { return h.ignoresActivations })
	requireActivationBlock(t, s, s.submitActivation(protocol.AllParties, 0), upgraded)
}

func TestActivationThatOmitsTheLeaderTakesEffect(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	requireActivationBlock(t, s, s.submitActivation(protocol.AllParties.Without(getLeaders(s)[0].id), 0), s.hosts)
}

func TestVersionFollowsTheParentAndNotAnAbandonedBlock(t *testing.T) {
	t.Parallel()
	for version, expectsVote := range map[uint8]bool{protocol.MinProposedBlockVersion: true, protocol.MaxBlockVersion: false} {
		f := newFixture(t)
		f.activatedVersion = protocol.MaxBlockVersion
		abandoned := f.makeBlock(MakeView(1, 1), nil)
		abandoned.Version = protocol.MaxBlockVersion
		f.receiveProposal(abandoned)
		f.expectVote(makeSubject(Notarize, abandoned), true)
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, abandoned)))
		f.receiveMessage(2, makeCertificate(makeNullifySubject(nil, 2)))

		f.activatedVersion = 0
		next := f.makeBlock(MakeView(2, 1), nil)
		next.Version = version
		f.receiveProposal(next)
		f.expectVote(makeSubject(Notarize, next), expectsVote)
	}
}
