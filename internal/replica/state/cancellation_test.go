package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
)

// formatPayout takes an amount such as "1.00 EUR", which need not be valid.
func formatPayout(requestID, keyID, amount string) string {
	decimal, currency, _ := strings.Cut(amount, " ")
	return fmt.Sprintf(`{"amount":%q,"beneficiary":"B","currency":%q,"key_id":%q,"reference":"","request_id":%q,"type":"custody/payout/v1"}`,
		decimal, currency, keyID, requestID)
}

func (n *node) cancelRequest(submitterID, requestID, keyID string) *state.Outcome {
	notAfter := n.getTime().Add(protocol.DefaultEnvelopeLifetime)
	return n.applyEnvelopes(protocoltest.SignCancellation(identities.Genesis.ClusterID(), notAfter, submitterID, protocoltest.DeriveKey(submitterID), requestID, keyID))[0]
}

func (n *node) signLookup(submitterID, requestID string) []byte {
	notAfter := n.getTime().Add(protocol.DefaultEnvelopeLifetime)
	return protocoltest.SignLookup(identities.Genesis.ClusterID(), notAfter, submitterID, protocoltest.DeriveKey(submitterID), requestID)
}

func (n *node) lookUpRequest(submitterID, requestID string) *state.Outcome {
	return n.applyEnvelopes(n.signLookup(submitterID, requestID))[0]
}

func (n *node) addSubmitter(submitterID string, keyIDs ...string) {
	publicKey := protocoltest.GetPublicKey(protocoltest.DeriveKey(submitterID))
	n.applyOperations(governance.AddSubmitter(submitterID, publicKey), governance.GrantKeys(submitterID, keyIDs))
}

func TestFirstOfRequestAndCancellationWins(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	inFlight := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"1", "a", "m"}, request{"1", "b", "n"}, request{"2", "a", "m"}))
	checkOutcome(t, n.cancelRequest("backend", "1", "a"), base, "0")
	checkOutcome(t, n.applyPrepared(inFlight)[0], base, "cancelled cancelled 1")
	n.restoreFromSnapshot()
	checkOutcome(t, n.cancelRequest("backend", "1", "b"), base, "0")
	checkOutcome(t, n.lookUpRequest("backend", "1"), base, "0")
	checkOutcome(t, n.cancelRequest("backend", "2", "a"), base, "1")
	checkOutcome(t, n.cancelRequest("backend", "2", "b"), base, "request_id_conflict")
	if size := n.store.GetSize(); size != base+2 {
		t.Fatalf("log has %d entries, expected %d", size, base+2)
	}
	n.auditLog()
}

func TestCancellationAndLookupNeedTheGrant(t *testing.T) {
	n := newReadyNode(t)
	n.addSubmitter("successor", "a")
	base := n.store.GetSize()
	n.submitRequests(request{"1", "a", "m"}, request{"2", "b", "m"})
	checkOutcome(t, n.lookUpRequest("successor", "2"), base, "forbidden")
	checkOutcome(t, n.cancelRequest("successor", "2", "b"), base, "forbidden")
	checkOutcome(t, n.cancelRequest("successor", "2", "a"), base, "request_id_conflict")
	checkOutcome(t, n.cancelRequest("successor", "3", "b"), base, "forbidden")
	checkOutcome(t, n.cancelRequest("successor", "3", "x"), base, "unknown_key")

	n.applyOperations(governance.RevokeSubmitter("backend"), governance.FreezeKeys([]string{"a"}))
	for _, requestID := range []string{"1", "3"} {
		checkOutcome(t, n.lookUpRequest("backend", requestID), base, "forbidden")
		checkOutcome(t, n.cancelRequest("backend", requestID, "a"), base, "forbidden")
	}
	checkOutcome(t, n.cancelRequest("successor", "1", "a"), base, "0")
	base = n.store.GetSize()
	checkOutcome(t, n.cancelRequest("successor", "3", "a"), base, "0")
	n.auditLog()
}

func TestLookupReadsAtItsPositionInTheOrder(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	outcomes := n.applyEnvelopes(n.signLookup("backend", "1"), n.signRequests("backend", backendKey, request{"1", "a", "m"}), n.signLookup("backend", "1"))
	checkOutcome(t, outcomes[0], base, "not_found")
	checkOutcome(t, outcomes[2], base, "0")
	if size := n.store.GetSize(); size != base+1 {
		t.Fatalf("log has %d entries, expected %d", size, base+1)
	}
}

func TestPayoutMustMatchItsRequest(t *testing.T) {
	n := newReadyNode(t)
	base, valid := n.store.GetSize(), formatPayout("1", "a", "1.00 EUR")
	checkOutcome(t, n.submitRequests(
		request{"1", "b", valid}, request{"2", "a", valid}, request{"1", "a", formatPayout("1", "a", "-1.00 EUR")},
		request{"1", "a", `{"amount":"9.00",` + valid[1:]}, request{"1", "a", " " + valid}, request{"1", "c", valid},
		request{"1", "a", valid}, request{"2", "a", `{"amount":"-1"}`},
	), base, strings.Repeat("invalid_request ", 5)+"forbidden 0 1")
}

func TestKeyCountFitsSignerMemory(t *testing.T) {
	n := newNode(t)
	n.applyOperations(governance.CreateKeys([]string{fmt.Sprintf("k{1..%d}", governance.MaxKeys)}))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(n.createProposal(governance.CreateKeys([]string{"a"})), protocol.Quorum))[0], 0, "rejected")
}
