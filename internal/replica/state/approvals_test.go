package state_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func listApprovers(quorum uint8, labels ...string) governance.ApproverList {
	var keys []ed25519.PublicKey
	for _, label := range labels {
		keys = append(keys, protocoltest.GetPublicKey(protocoltest.DeriveKey(label)))
	}
	return governance.NewApproverList(quorum, keys...)
}

// limitWithApprovers limits the keys to 6.00 each and 10.00 a day, which two of x, y and z can lift to 100.00 and 150.00.
func (n *node) limitWithApprovers(keyIDs ...string) {
	n.applyOperations(governance.SetLimits("", keyIDs, newEuroLimit(600, 1000)), governance.SetApprovers("", keyIDs, listApprovers(2, "x", "y", "z"), newEuroLimit(10000, 15000)))
}

// approveRequests returns an approval of requests by each of the space-separated approvers, for an hour.
func (n *node) approveRequests(approvers string, requests ...request) (approvals []*approval.Approval) {
	var leaves [][32]byte
	for _, r := range requests {
		leaves = append(leaves, approval.HashMessage([]byte(r.message)))
	}
	tree := assert.RequireValue(approval.NewTree(leaves))
	for i, label := range strings.Fields(approvers) {
		approvals = append(approvals, approval.Sign(protocoltest.DeriveKey(label), identities.Genesis.ClusterID(), n.getTime().Add(time.Hour+time.Duration(i)*time.Second), tree))
	}
	return approvals
}

func (n *node) signApproved(approvals []*approval.Approval, requests ...request) []byte {
	builder := protocol.NewEnvelopeBuilder("backend")
	var section approval.SectionBuilder
	for position, r := range requests {
		builder.AddRequest(r.id, r.keyID, []byte(r.message))
		section.AddRequest(position, []byte(r.message), approvals)
	}
	builder.AddApprovals(section.Encode())
	return builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(protocol.DefaultEnvelopeLifetime), backendKey)
}

func (n *node) submitApproved(approvers string, requests ...request) *state.Outcome {
	return n.applyEnvelopes(n.signApproved(n.approveRequests(approvers, requests...), requests...))[0]
}

func requireDetail(t *testing.T, outcome *state.Outcome, expected string) {
	t.Helper()
	if len(outcome.Refusals) == 0 || !strings.Contains(outcome.Refusals[0].Detail, expected) {
		t.Fatalf("the refusals are %v, expected %q", outcome.Refusals, expected)
	}
}

func TestApprovedPayoutsHaveLimitsOfTheirOwn(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	base, large := n.store.GetSize(), newPayout("large", "a", "100.00 EUR")
	beyond := []request{newPayout("1", "a", "100.01 EUR"), newPayout("1", "a", "1.00 USD"), {"1", "a", "opaque"}}
	checkOutcome(t, n.submitRequests(append(beyond, large)...), base, "limit_exceeded limit_exceeded limit_exceeded approval_required")
	checkOutcome(t, n.submitApproved("x y z", beyond...), base, "limit_exceeded limit_exceeded limit_exceeded")
	for _, approvers := range []string{"x", "x x", "x backend"} {
		checkOutcome(t, n.submitApproved(approvers, large), base, "approval_required")
	}
	// The second payout is within the key's own limits, and counts against those although it is approved.
	checkOutcome(t, n.submitApproved("z x", large, newPayout("1", "a", "6.00 EUR"), large), base, "0 1 0")
	spentMS := n.timestampMS
	n.restoreFromSnapshot()
	checkOutcome(t, n.submitRequests(large, newPayout("2", "a", "4.00 EUR"), newPayout("3", "a", "0.01 EUR"), newPayout("3", "a", "50.01 EUR")), base, "0 2 approval_required limit_exceeded")
	checkOutcome(t, n.submitApproved("x y", newPayout("3", "a", "49.00 EUR"), newPayout("4", "a", "1.01 EUR")), base, "3 limit_exceeded")
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindAllowances, "backend")
	builder.AddRequest("", "a", nil)
	allowances := n.applyEnvelopes(builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(time.Second), backendKey))[0]
	requireDetail(t, allowances, `"remaining":"0.00"}],"submitter":[],"key_approvers":{"quorum":2,`)
	requireDetail(t, allowances, `"max_daily_total":"150.00","remaining":"1.00"}]}}`)

	// Other approvers inherit the total.
	n.applyOperations(governance.SetApprovers("", []string{"a"}, listApprovers(1, "w"), newEuroLimit(10000, 15000)))
	base, n.timestampMS = n.store.GetSize(), spentMS+dayMS-1
	checkOutcome(t, n.submitApproved("w", newPayout("4", "a", "100.00 EUR")), base, "limit_exceeded")
	n.timestampMS += 1000
	checkOutcome(t, n.submitApproved("w", newPayout("4", "a", "100.00 EUR")), base, "0")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
}

func TestRetryOutlivesItsApproval(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	base, payouts := n.store.GetSize(), []request{newPayout("1", "a", "20.00 EUR"), newPayout("2", "a", "20.00 EUR"), newPayout("3", "a", "1.00 EUR")}
	approvals := n.approveRequests("x y", payouts...)
	checkOutcome(t, n.applyEnvelopes(n.signApproved(approvals, payouts[0]))[0], base, "0")
	n.timestampMS += 2 * uint64(time.Hour.Milliseconds())
	expired := n.applyEnvelopes(n.signApproved(approvals, payouts...))[0]
	checkOutcome(t, expired, base, "0 approval_required 1")
	requireDetail(t, expired, "expired at")

	// The envelope is prepared before the removal, which precedes it in their block.
	removal := n.wrapProposal(n.createProposal(governance.RemoveApprover(listApprovers(1, "x").Keys[0][:])), protocol.WeakQuorum)
	removed := n.applyEnvelopes(removal, n.signApproved(n.approveRequests("x y", payouts...), payouts...))[1]
	checkOutcome(t, removed, base, "0 approval_required 1")
	requireDetail(t, removed, "is not one of the approvers")
	n.cancelRequest("backend", "2", "a")
	checkOutcome(t, n.submitApproved("y z", payouts...), base, "0 cancelled 1")
}

// One replica prepares the envelope before the proposal, and another one after it.
func TestVerdictDoesNotDependOnWhenAnEnvelopeIsPrepared(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	payouts := []request{newPayout("1", "a", "20.00 EUR"), newPayout("2", "a", "20.00 EUR")}
	approvals := n.approveRequests("w", payouts...)
	early := n.prepareEnvelope(n.signApproved(approvals, payouts[0]))
	n.applyOperations(governance.SetApprovers("", []string{"a"}, listApprovers(1, "w"), newEuroLimit(10000, 15000)))
	base := n.store.GetSize()
	outcomes := n.applyPrepared(early, n.prepareEnvelope(n.signApproved(approvals, payouts[1])))
	checkOutcome(t, outcomes[0], base, "0")
	checkOutcome(t, outcomes[1], base, "1")
}

func TestApprovalLiftsOnlyTheLimitsOfItsOwner(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	n.applyOperations(governance.SetLimits("backend", nil, newEuroLimit(5000, governance.Unlimited)))
	payout := newPayout("1", "a", "100.00 EUR")
	checkOutcome(t, n.submitRequests(payout), 0, "limit_exceeded")
	checkOutcome(t, n.submitApproved("x y", payout), 0, "limit_exceeded")
	n.applyOperations(governance.SetApprovers("backend", nil, listApprovers(1, "w"), newEuroLimit(10000, 10000)))
	for approvers, owner := range map[string]string{"x y": "the submitter", "w": "key a"} {
		outcome := n.submitApproved(approvers, payout)
		checkOutcome(t, outcome, 0, "approval_required")
		requireDetail(t, outcome, owner)
	}
	n.applyOperations(governance.FreezeKeys([]string{"a"}))
	checkOutcome(t, n.submitApproved("x y w", payout), 0, "forbidden")
	n.applyOperations(governance.UnfreezeKeys([]string{"a"}))
	// No refusal has counted against either total of the approvers.
	base := n.store.GetSize()
	checkOutcome(t, n.submitApproved("x y w", payout, newPayout("2", "b", "50.01 EUR"), newPayout("2", "a", "50.00 EUR")), base, "0 limit_exceeded 1")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
}

func TestEachKeyOfANamespaceHasItsApprovers(t *testing.T) {
	n := newNamespaceNode(t, 3)
	n.createKeys("m-1", "m-2", "m-3")
	n.limitWithApprovers(merchants...)
	n.applyOperations(governance.SetLimits("", []string{"m-2"}, newEuroLimit(0, governance.Unlimited)),
		governance.SetApprovers("", []string{"m-3"}, listApprovers(1, "w"), newEuroLimit(700, 700)))
	n.restoreFromSnapshot()
	base := n.store.GetSize()
	payouts := []request{newPayout("1", "m-1", "100.00 EUR"), newPayout("2", "m-2", "100.00 EUR"), newPayout("3", "m-2", "0.01 EUR"), newPayout("4", "m-3", "7.00 EUR")}
	checkOutcome(t, n.submitRequests(payouts...), base, strings.TrimSpace(strings.Repeat("approval_required ", 4)))
	checkOutcome(t, n.submitApproved("x y", payouts...), base, "0 1 2 approval_required")
	checkOutcome(t, n.submitApproved("w", payouts[3]), base, "3")
	n.applyOperations(governance.RemoveApprover(listApprovers(1, "w").Keys[0][:]))
	checkOutcome(t, n.submitApproved("x y w", newPayout("5", "m-3", "6.01 EUR")), base, "limit_exceeded")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
}

func TestStoreCheckFindsMissingApproval(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	base, payouts := n.store.GetSize(), []request{newPayout("1", "a", "20.00 EUR"), newPayout("2", "a", "20.00 EUR")}
	prepared := n.prepareEnvelope(n.signApproved(append(n.approveRequests("x", payouts...), n.approveRequests("y", payouts[0])...), payouts...))
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0 approval_required")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
	refused := prepared.Envelope.Requests[1]
	entry := receipt.RequestEntry{TimestampMS: n.timestampMS, Commitment: receipt.ComputeCommitment(refused.Opening[:protocol.SaltSize], refused.GetMessage()),
		KeyID: refused.KeyID, RequestID: refused.ID, SubmitterID: []byte("backend")}
	assert.RequireNoError(t, n.store.AppendEntries(n.store.GetHeight(), 0,
		[]storage.Entry{{Data: entry.Append(nil), RequestID: refused.ID, AttachmentOffset: refused.OpeningOffset, Attachment: refused.Opening}}))
	if _, err := storecheck.CheckLimits(t.Context(), n.store); !errors.Is(err, governance.ErrApprovalRequired) {
		t.Fatalf("the check returned %v, expected a missing approval", err)
	}
}

// Without the first message, the key's own total seems to have room for both approved payouts, and then none for the last.
func TestCheckWithoutOneMessageAccusesNoLaterPayout(t *testing.T) {
	n := newReadyNode(t)
	n.limitWithApprovers("a")
	base := n.store.GetSize()
	payouts := []request{newPayout("1", "a", "6.00 EUR"), newPayout("2", "a", "5.00 EUR"), newPayout("3", "a", "5.00 EUR"), newPayout("4", "a", "4.00 EUR")}
	prepared := n.prepareEnvelope(n.signApproved(n.approveRequests("x y", payouts[1:3]...), payouts...))
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0 1 2 3")
	var index uint64
	checker := governance.Checker{
		ReadMessage: func() ([]byte, error) {
			if index == base {
				return nil, storage.ErrMessageUnavailable
			}
			return []byte(payouts[index-base].message), nil
		},
		ReadApprovals: func() (*approval.Evidence, int, error) {
			return approval.VerifySection(identities.Genesis.ClusterID(), prepared.Envelope.Approvals, prepared.Envelope.Requests, n.auditLog().GetApproverKeys().HasKey), int(index - base), nil
		},
	}
	for ; index < n.store.GetSize(); index++ {
		if err := checker.CheckEntry(assert.RequireValue(n.store.ReadEntry(index))); (err != nil) != (index == base) {
			t.Fatalf("entry %d: %v", index, err)
		}
	}
}
