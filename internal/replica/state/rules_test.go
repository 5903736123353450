package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// newVersion2Node is like newReadyNode, but has applied only blocks of version 2.
func newVersion2Node(t testing.TB) *node {
	n := newNode(t)
	n.blockVersion = protocol.BlockVersion2
	n.applyOperations(governance.CreateKeys([]string{"a", "b", "c"}), backendAdded, governance.GrantKeys("backend", []string{"a", "b"}))
	n.runCeremonies(protocol.AllParties)
	return n
}

func TestRulesStartAtFirstBlockOfVersion3(t *testing.T) {
	n := newVersion2Node(t)
	if version := n.MarshalSnapshot().Root[0]; version != 3 {
		t.Fatalf("snapshot has version %d before the rules entry, expected 3", version)
	}
	n.restoreFromSnapshot()
	rulesIndex := n.store.GetSize()
	n.blockVersion = protocol.BlockVersion3
	n.applyEnvelopes()
	expected := governance.MarshalRulesEntry(n.timestampMS, protocol.BlockVersion3)
	n.restoreFromSnapshot()
	n.applyEnvelopes()
	if entry := assert.RequireValue(n.store.ReadEntry(rulesIndex)); !bytes.Equal(entry, expected) || n.store.GetSize() != rulesIndex+1 {
		t.Fatalf("entry %d of %d is %x, expected the last to be %x", rulesIndex, n.store.GetSize(), entry, expected)
	}
	if indexes := n.ListProposalIndexes(rulesIndex + 1); !slices.Contains(indexes, rulesIndex) {
		t.Errorf("proposal indexes are %v, expected them to contain %d", indexes, rulesIndex)
	}

	// Version 1 would log this payout, which names another key.
	n.blockVersion = protocol.BlockVersion1
	checkOutcome(t, n.submitRequests(request{"new", "a", formatPayout("new", "c", "1.00 EUR")}), 0, "invalid_request")
	n.auditLog()
}

func TestVoidTakesEffectOnlyUnderVersion3(t *testing.T) {
	n := newVersion2Node(t)
	void, size := n.createProposal(governance.VoidPayouts("backend", n.getTime())), n.store.GetSize()
	if outcome := n.applyEnvelopes(n.wrapProposal(void, protocol.WeakQuorum))[0]; len(outcome.Refusals) == 0 || n.store.GetSize() != size {
		t.Fatalf("a void in a block of version 2 has outcome %v", outcome)
	}
	// That block recorded no decision, so the same proposal can still take effect.
	n.blockVersion = protocol.BlockVersion3
	if outcome := n.applyEnvelopes(n.wrapProposal(void, protocol.WeakQuorum))[0]; len(outcome.Refusals) > 0 {
		t.Fatalf("a void in a block of version 3 has outcome %v", outcome)
	}
	n.restoreFromSnapshot()
	checkOutcome(t, n.submitRequests(request{"new", "a", "message"}), 0, "forbidden")
	n.auditLog()
}

func TestChangeThatChangesNothingStartsEpochOnlyBeforeVersion3(t *testing.T) {
	n := newVersion2Node(t)
	current, _ := n.GetMemberships()
	operation := governance.ChangeMembers(current, &current.Parties)
	operation.Kind = governance.KindChangeMembersV2
	n.applyOperations(operation)

	n.blockVersion = protocol.BlockVersion3
	current, _ = n.GetMemberships()
	for _, kind := range []governance.Kind{governance.KindChangeMembers, governance.KindChangeMembersV2} {
		operation = governance.ChangeMembers(current, &current.Parties)
		operation.Kind = kind
		if outcome := n.applyEnvelopes(n.wrapProposal(n.createProposal(operation), protocol.Quorum))[0]; len(outcome.Refusals) == 0 || n.getEpoch() != 1 {
			t.Errorf("kind %d has outcome %v and leads to epoch %d, expected a rejection in epoch 1", kind, outcome, n.getEpoch())
		}
	}
	n.auditLog()
}
