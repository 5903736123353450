package mempool

import (
	"errors"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

func addUnresolved(core *Core, envelope *protocol.Envelope, resolution Resolution) error {
	if isNeeded, err := core.Offer(envelope, Direct); !isNeeded {
		return err
	}
	return core.AddVerified(envelope, Direct, Verification{Resolution: resolution})
}

func listAskedPeers(core *Core) (asked protocol.PartySet) {
	for _, message := range core.TakeOutput().Messages {
		if len(message.MatchQueries) > 0 {
			asked |= message.To
		}
	}
	return asked
}

func TestJoinerAsksAgainOnlyAPeerThatHasAcknowledged(t *testing.T) {
	c := newCluster(t)
	core, envelope := c.cores[1], c.createEnvelope("submitter", 100)
	unknown := matches.Answer{Question: matches.Question{Digest: envelope.Digest}}
	acknowledgement := []Acknowledgement{{Digest: envelope.Digest, Size: 100}}
	requireEqual(t, "error", addUnresolved(core, envelope, Resolution{Question: &unknown.Question}), nil)
	requireEqual(t, "first peers", listAskedPeers(core), protocol.AllParties.Without(1))

	// The answer and the acknowledgement can arrive in either order.
	core.ReceiveMatchAnswer(2, unknown)
	core.ReceiveMatchAnswer(4, unknown)
	core.ReceiveAcknowledgements(2, acknowledgement)
	core.ReceiveAcknowledgements(3, acknowledgement)
	core.ReceiveMatchAnswer(3, unknown)
	requireEqual(t, "peers after their acknowledgement", listAskedPeers(core), protocol.NewPartySet(2, 3))

	core.ReceiveMatchAnswer(2, unknown)
	requireEqual(t, "peers after a second unknown answer", listAskedPeers(core), 0)
	core.SetTime(c.now.Add(core.getQueryTimeout()))
	requireEqual(t, "peers after the timeout", listAskedPeers(core), protocol.NewPartySet(2, 3))
}

// The retired keys of an ended epoch could give three equal answers.
func TestAnswersCountOnlyAfterEnoughPeersHaveConnected(t *testing.T) {
	c := newCluster(t)
	core, envelope := New(Config{Self: 1, LastBlock: new(protocol.Block), WasApplied: func(protocol.Digest) bool { return false }}, c.now), c.createEnvelope("submitter", 100)
	core.SetMinPeerCount(protocol.Quorum)
	none := matches.Answer{Question: matches.Question{Digest: envelope.Digest}, IsKnown: true}
	requireEqual(t, "error", addUnresolved(core, envelope, Resolution{Question: &none.Question}), nil)
	for _, peer := range []protocol.PartyID{2, 3, 4, 5} {
		core.SetConnected(peer, true)
		core.ReceiveMatchAnswer(peer, none)
	}
	requireEqual(t, "proven answers with four peers", len(core.TakeProvenAnswers()), 0)

	core.SetConnected(6, true)
	requireEqual(t, "asked peers", listAskedPeers(core), protocol.NewPartySet(2, 3, 4, 5, 6))
	core.SetConnected(5, false)
	core.SetConnected(6, false)
	for _, peer := range []protocol.PartyID{2, 3, 4} {
		core.ReceiveMatchAnswer(peer, none)
	}
	requireEqual(t, "proven answers after the fifth connection", len(core.TakeProvenAnswers()), 1)
}

// A restart, a further snapshot and a new epoch each restore the spooled envelopes into a new Core.
func TestRestoredEnvelopeGetsNoVoteUntilItIsResolved(t *testing.T) {
	c := newCluster(t)
	core, envelope := c.cores[1], c.createEnvelope("submitter", 100)
	block := c.createBlock(1, envelope)
	requireEqual(t, "Restore", core.Restore(envelope, Resolution{Question: &matches.Question{Digest: envelope.Digest}}), true)
	requireEqual(t, "verdict before the answers", core.CheckPayload(nil, block, 2), protocol.BlockPending)
	core.UpdateResolution(envelope.Digest, Resolution{})
	requireEqual(t, "verdict after them", core.CheckPayload(nil, block, 2), protocol.BlockValid)
}

func TestUnresolvedEnvelopesTakeNoRoomFromFreshOnes(t *testing.T) {
	c := newCluster(t)
	core, oldCount := c.cores[1], 0
	for ; ; oldCount++ {
		if err := addUnresolved(core, c.createEnvelope("submitter", 1<<20), Resolution{NeedsEntries: true}); errors.Is(err, ErrFull) {
			break
		}
	}
	if oldCount > maxOldAccountBytes>>20 {
		t.Errorf("the mempool holds %d MiB of one submitter's unresolved envelopes, expected at most %d", oldCount, maxOldAccountBytes>>20)
	}
	c.advanceTime(2 * overdueGracePeriods * grace)
	fresh := c.submitTo(c.createEnvelope("submitter", 100), 1)
	proposed := c.proposeBlock().Envelopes
	if len(proposed) != 1 || proposed[0].Digest != fresh.Digest {
		t.Errorf("the leader proposes %v, expected only the fresh envelope, before its acknowledgements", proposed)
	}
	requireEqual(t, "error for another submitter", addUnresolved(core, c.createEnvelope("other", 100), Resolution{NeedsEntries: true}), nil)
}
