package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A client sends each party another copy of a proposal. Whatever their lifetime, either
// one of them becomes ready, or the operator's copy does.
func TestExpiringCopiesDoNotKeepProposalUnordered(t *testing.T) {
	for lifetime := time.Millisecond; lifetime < 2*protocol.MaxClockSkew; lifetime += 50 * time.Millisecond {
		c := newCluster(t)
		c.effectKey = "freeze"
		var copies []*protocol.Envelope
		createCopy := func() *protocol.Envelope {
			envelope := c.createEnvelope("", 100)
			envelope.Kind, copies = protocol.KindGovernance, append(copies, envelope)
			return envelope
		}
		for _, id := range protocol.AllParties.ListMembers() {
			expiring := createCopy()
			expiring.NotAfterMS = uint64(c.now.Add(lifetime).UnixMilli())
			_ = c.addEnvelope(id, expiring, Direct)
		}
		operatorCopy := createCopy()
		for _, id := range protocol.AllParties.ListMembers() {
			_ = c.addEnvelope(id, operatorCopy, Direct)
		}
		c.advanceTime(time.Second)
		for _, id := range protocol.AllParties.ListMembers() {
			if !c.cores[id].HasWork(nil) {
				t.Fatalf("%s can propose none of %d copies with a lifetime of %s, expected one", id, len(copies), lifetime)
			}
		}
	}
}

func TestNoAcknowledgementOverridesTheRules(t *testing.T) {
	c := newCluster(t)
	c.withoutRules = protocol.NewPartySet(6, 7)
	envelope := c.submitTo(c.createEnvelope("a", 100), 1)
	c.advanceTime(time.Second)
	requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties&^c.withoutRules)

	// Both lag behind the activation. One applies it, and the other learns of the envelope's block.
	c.withoutRules = protocol.NewPartySet(7)
	c.cores[7].AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, envelope)}})
	c.advanceTime(3 * time.Second)
	requireEqual(t, "whether party 6 is ready", c.listReady(envelope).Contains(6), true)
	requireEqual(t, "applied height of party 7", c.appliedHeights[7], 1)
}
