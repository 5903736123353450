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
	if version := n.MarshalSnapshot()[0]; version != 3 {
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
