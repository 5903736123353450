package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
)

func formatUUID(number int) string { return fmt.Sprintf("abcdef00-0000-4000-8000-%012d", number) }

func formatUpperUUID(number int) string { return strings.ToUpper(formatUUID(number)) }

// newReadyNodeOfVersion is like newReadyNode, but has applied only blocks of blockVersion.
func newReadyNodeOfVersion(t testing.TB, blockVersion uint8) *node {
	n := newNode(t)
	n.blockVersion = blockVersion
	n.applyOperations(governance.CreateKeys([]string{"a", "b", "c"}), backendAdded, governance.GrantKeys("backend", []string{"a", "b"}))
	n.runCeremonies(protocol.AllParties)
	return n
}

func (n *node) startVersion5() {
	n.blockVersion = protocol.BlockVersion5
	n.applyEnvelopes()
}

// checkOtherSpelling requires that the first refusal of outcome is a conflict that names loggedID.
func checkOtherSpelling(t *testing.T, outcome *state.Outcome, loggedID string) {
	t.Helper()
	if len(outcome.Refusals) == 0 {
		t.Fatalf("outcome is %v, expected a conflict with %q", outcome, loggedID)
	}
	refusal := outcome.Refusals[0]
	if refusal.Code != wire.Refusal_CODE_REQUEST_ID_CONFLICT || refusal.Cause != wire.Refusal_CAUSE_OTHER_SPELLING ||
		refusal.LoggedRequestId != loggedID || !strings.Contains(refusal.Detail, loggedID) {
		t.Fatalf("refusal is %v, expected a conflict that names %q", refusal, loggedID)
	}
}

func TestEachSpellingOwnsTheUUID(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	listSpellings := func(number int) []string {
		return append(receipt.ListUUIDSpellings(formatUUID(number)), "AbCdEf"+formatUUID(number)[6:])
	}
	for number := range len(listSpellings(0)) {
		signedID, cancelledID, base := listSpellings(number)[number], listSpellings(100 + number)[number], n.store.GetSize()
		checkOutcome(t, n.submitRequests(request{signedID, "a", "m"}), base, "0")
		checkOutcome(t, n.cancelRequest("backend", cancelledID, "a"), base, "1")
		for _, loggedID := range []string{signedID, cancelledID} {
			for _, id := range slices.Concat(listSpellings(number), listSpellings(100+number)) {
				if id != loggedID && receipt.CanonicalizeRequestID(id) == receipt.CanonicalizeRequestID(loggedID) {
					checkOtherSpelling(t, n.submitRequests(request{id, "a", "m"}), loggedID)
					checkOtherSpelling(t, n.cancelRequest("backend", id, "a"), loggedID)
					checkOtherSpelling(t, n.lookUpRequest("backend", id), loggedID)
				}
			}
		}
		checkOutcome(t, n.submitRequests(request{signedID, "a", "m"}, request{cancelledID, "a", "m"}), base, "0 cancelled")
		checkOutcome(t, n.cancelRequest("backend", signedID, "a"), base, "0")
		checkOutcome(t, n.lookUpRequest("backend", cancelledID), base, "1")
	}
}

func TestSpellingsInOneEnvelope(t *testing.T) {
	for blockVersion, expected := range map[uint8]string{
		protocol.BlockVersion4: "forbidden 0 1 0 1 2 3",
		protocol.BlockVersion5: "forbidden 0 request_id_conflict 0 request_id_conflict 1 2",
	} {
		n := newReadyNodeOfVersion(t, blockVersion)
		base, lower, upper := n.store.GetSize(), request{formatUUID(1), "a", "m"}, request{formatUpperUUID(1), "a", "m"}
		outcome := n.submitRequests(request{lower.id, "c", "m"}, upper, lower, upper, lower, request{"po-a", "a", "m"}, request{"PO-A", "a", "m"})
		checkOutcome(t, outcome, base, expected)
	}
}

func TestEnvelopesPreparedBeforeTheActivationGetItsRule(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	n.submitRequests(request{formatUUID(1), "a", "m"})
	prepared := n.prepareAll([][]byte{
		n.signRequests("backend", backendKey, request{formatUpperUUID(2), "a", "m"}, request{"{" + formatUUID(2) + "}", "a", "m"}),
		n.signRequests("backend", backendKey, request{formatUpperUUID(1), "a", "m"}, request{formatUUID(2), "a", "m"}, request{formatUpperUUID(2), "a", "m"}),
	})
	n.blockVersion = protocol.BlockVersion5
	outcomes := n.applyPrepared(prepared...)
	checkOutcome(t, outcomes[0], n.store.GetSize()-1, "0 request_id_conflict")
	checkOutcome(t, outcomes[1], n.store.GetSize()-1, "request_id_conflict request_id_conflict 0")
	checkOtherSpelling(t, outcomes[1], formatUUID(1))
}

func TestSpellingsFromVersion4KeepTheirAnswers(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	base, lower, upper := n.store.GetSize(), request{formatUUID(1), "a", "m"}, request{formatUpperUUID(1), "b", "n"}
	checkOutcome(t, n.submitRequests(lower, upper, request{formatUpperUUID(2), "a", "m"}, request{formatUUID(3), "a", "m"}), base, "0 1 2 3")
	checkOutcome(t, n.cancelRequest("backend", formatUpperUUID(3), "a"), base, "4")
	n.startVersion5()
	n.restoreFromSnapshot()

	checkOutcome(t, n.submitRequests(upper, lower, upper, request{"{" + lower.id + "}", "a", "m"}), base, "1 0 1 request_id_conflict")
	checkOutcome(t, n.lookUpRequest("backend", upper.id), base, "1")
	checkOutcome(t, n.cancelRequest("backend", upper.id, "b"), base, "1")
	// No cancellation permits the reissue of a payout that is signed in another spelling.
	checkOtherSpelling(t, n.cancelRequest("backend", formatUUID(2), "a"), formatUpperUUID(2))
	checkOtherSpelling(t, n.lookUpRequest("backend", formatUUID(2)), formatUpperUUID(2))
	checkOtherSpelling(t, n.cancelRequest("backend", formatUpperUUID(3), "a"), formatUUID(3))
	checkOtherSpelling(t, n.submitRequests(request{formatUpperUUID(3), "a", "m"}), formatUUID(3))
}

func TestOtherSpellingNeedsTheGrant(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion5)
	n.addSubmitter("other", "c")
	n.submitRequests(request{formatUUID(1), "a", "m"})
	checkOutcome(t, n.lookUpRequest("other", formatUpperUUID(1)), 0, "forbidden")
	checkOutcome(t, n.cancelRequest("other", formatUpperUUID(1), "a"), 0, "forbidden")
	checkOtherSpelling(t, n.cancelRequest("other", formatUpperUUID(1), "c"), formatUUID(1))
	// A freeze must not turn the conflict into a refusal that reads as "not signed".
	n.applyOperations(governance.FreezeKeys([]string{"a"}))
	checkOtherSpelling(t, n.submitRequests(request{formatUpperUUID(1), "a", "m"}), formatUUID(1))
}

// A signing request does not find such a cancellation in another spelling, so no answer may name it as the UUID's owner.
func TestCancellationFromVersion4CoversOnlyItsSpelling(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	base := n.store.GetSize()
	n.cancelRequest("backend", formatUpperUUID(1), "a")
	n.cancelRequest("backend", formatUpperUUID(2), "a")
	n.cancelRequest("backend", formatUUID(3), "a")
	n.startVersion5()
	newBase := n.store.GetSize()

	checkOutcome(t, n.lookUpRequest("backend", formatUUID(1)), base, "not_found")
	checkOutcome(t, n.cancelRequest("backend", formatUUID(1), "a"), newBase, "0")
	checkOutcome(t, n.submitRequests(request{formatUUID(1), "a", "m"}, request{formatUpperUUID(1), "a", "m"}), base, "cancelled cancelled")
	checkOutcome(t, n.cancelRequest("backend", formatUpperUUID(1), "a"), base, "0")
	checkOtherSpelling(t, n.cancelRequest("backend", "{"+formatUUID(1)+"}", "a"), formatUUID(1))
	// Every spelling finds one in the canonical form.
	checkOtherSpelling(t, n.cancelRequest("backend", formatUpperUUID(3), "a"), formatUUID(3))

	// The calls of several callers share an envelope.
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindCancellations, "backend")
	for _, id := range []string{formatUpperUUID(2), formatUUID(2), "{" + formatUUID(2) + "}"} {
		builder.AddRequest(id, "a", nil)
	}
	outcome := n.applyEnvelopes(builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(protocol.DefaultEnvelopeLifetime), backendKey))[0]
	checkOutcome(t, outcome, base, fmt.Sprintf("1 %d request_id_conflict", newBase+1-base))
	checkOtherSpelling(t, outcome, formatUUID(2))
}

func TestEverySpellingFindsAnEntryOfVersion4FromVersion6(t *testing.T) {
	for _, skipsVersion5 := range []bool{false, true} {
		n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
		base, mixedCase := n.store.GetSize(), request{"AbCdEf" + formatUUID(1)[6:], "a", "m"}
		n.submitRequests(mixedCase, request{formatUpperUUID(3), "a", "m"}, request{"{" + formatUUID(3) + "}", "a", "n"})
		n.cancelRequest("backend", formatUpperUUID(2), "a")
		if !skipsVersion5 {
			n.startVersion5()
		}
		prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, request{formatUUID(1), "a", "m"}, request{formatUUID(2), "a", "m"}))
		n.blockVersion = protocol.BlockVersion6
		checkOutcome(t, n.applyPrepared(prepared)[0], base, "request_id_conflict request_id_conflict")
		size := n.store.GetSize()
		for number, loggedID := range map[int]string{1: mixedCase.id, 2: formatUpperUUID(2), 3: formatUpperUUID(3)} {
			for _, id := range []string{formatUUID(number), "{" + formatUpperUUID(number) + "}"} {
				checkOtherSpelling(t, n.submitRequests(request{id, "a", "m"}), loggedID)
				checkOtherSpelling(t, n.cancelRequest("backend", id, "a"), loggedID)
				checkOtherSpelling(t, n.lookUpRequest("backend", id), loggedID)
			}
		}
		checkOutcome(t, n.submitRequests(mixedCase, request{"{" + formatUUID(3) + "}", "a", "n"}, request{formatUpperUUID(2), "a", "m"}), base, "0 2 cancelled")
		if n.store.GetSize() != size {
			t.Errorf("the log has grown from %d to %d entries", size, n.store.GetSize())
		}
	}
}
