package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const dayMS = 24 * 60 * 60 * 1000

func newEuroLimit(maxAmount, maxDailyTotal uint64) governance.Limit {
	return governance.Limit{Currency: receipt.Currency([]byte("EUR")), MaxAmount: maxAmount, MaxDailyTotal: maxDailyTotal}
}

func newPayout(requestID, keyID, amount string) request {
	return request{requestID, keyID, formatPayout(requestID, keyID, amount)}
}

func TestLimitsApplyInLogOrder(t *testing.T) {
	n := newReadyNode(t)
	n.submitRequests(request{"earlier", "a", "m"})
	n.applyOperations(governance.SetLimits("", []string{"a"}, newEuroLimit(600, 1000)), governance.SetLimits("backend", nil, newEuroLimit(governance.Unlimited, 1500)))
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"earlier", "a", "m"}, request{"1", "a", "m"}, request{"1", "b", "m"}, newPayout("1", "a", "1.00 USD"), newPayout("1", "a", "6.01 EUR")),
		base, "-3"+strings.Repeat(" limit_exceeded", 4))
	first := newPayout("1", "a", "6.00 EUR")
	checkOutcome(t, n.submitRequests(first, first, newPayout("2", "a", "4.01 EUR"), newPayout("2", "b", "6.00 EUR")), base, "0 0 limit_exceeded 1")
	spentMS := n.timestampMS
	n.restoreFromSnapshot()
	// The submitter's total refuses request 3, which must not count against the key.
	checkOutcome(t, n.submitRequests(first, newPayout("3", "a", "4.00 EUR")), base, "0 limit_exceeded")
	queryAllowances := func(keyID string) []byte {
		builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindAllowances, "backend")
		builder.AddRequest("", keyID, nil)
		return builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(protocol.DefaultEnvelopeLifetime), backendKey)
	}
	outcomes := n.applyEnvelopes(queryAllowances("a"), queryAllowances("c"))
	checkOutcome(t, outcomes[1], base, "forbidden")
	const expected = `{"key":[{"currency":"EUR","max_amount":"6.00","max_daily_total":"10.00","remaining":"4.00"}],` +
		`"submitter":[{"currency":"EUR","max_daily_total":"15.00","remaining":"3.00"}]}`
	if actual := outcomes[0].Refusals[0].Detail; actual != expected {
		t.Fatalf("allowances are %s, expected %s", actual, expected)
	}

	n.applyOperations(governance.SetLimits("", []string{"a"}, newEuroLimit(500, 500)))
	base, n.timestampMS = n.store.GetSize(), spentMS+dayMS-1
	checkOutcome(t, n.submitRequests(newPayout("3", "a", "0.01 EUR")), base, "limit_exceeded")
	checkOutcome(t, n.submitRequests(newPayout("3", "a", "5.00 EUR")), base, "0")
	n.applyOperations(governance.RemoveLimits("", []string{"a"}), governance.RemoveLimits("backend", nil))
	checkOutcome(t, n.submitRequests(request{"4", "a", "m"}), base, "3")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
}

func TestStoreCheckFindsExceededLimit(t *testing.T) {
	n := newReadyNode(t)
	n.applyOperations(governance.SetLimits("", []string{"a"}, newEuroLimit(600, 1000)))
	base := n.store.GetSize()
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, newPayout("1", "a", "6.00 EUR"), newPayout("2", "a", "6.00 EUR")))
	checkOutcome(t, n.applyPrepared(prepared)[0], base, "0 limit_exceeded")
	refused := prepared.Envelope.Requests[1]
	entry := receipt.RequestEntry{TimestampMS: n.timestampMS, Commitment: receipt.ComputeCommitment(refused.Opening[:protocol.SaltSize], refused.GetMessage()),
		KeyID: refused.KeyID, RequestID: refused.ID, SubmitterID: []byte("backend")}
	assert.RequireNoError(t, n.store.AppendEntries(n.store.GetHeight(), 0,
		[]storage.Entry{{Data: entry.Append(nil), RequestID: refused.ID, AttachmentOffset: refused.OpeningOffset, Attachment: refused.Opening}}))
	_, err := storecheck.CheckLimits(t.Context(), n.store)
	assert.CheckErrorText(t, err, "6.00 EUR exceeds the remaining 4.00 of the max-daily-total of 10.00")
}

func TestTooFewApprovalsDoNotVoidProposal(t *testing.T) {
	n := newReadyNode(t)
	setLimit := func(maxAmount uint64) governance.Operation {
		return governance.SetLimits("", []string{"a"}, newEuroLimit(maxAmount, governance.Unlimited))
	}
	n.applyOperations(setLimit(100))
	widening := n.createProposal(setLimit(200))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(widening, 3))[0], 0, "rejected")
	n.restoreFromSnapshot()
	replay, approved := n.prepareEnvelope(n.wrapProposal(widening, 4)), n.prepareEnvelope(n.wrapProposal(widening, 5))
	if n.Admit(replay) == nil || n.Admit(approved) != nil {
		t.Fatal("expected only the copy with five approvals to be admitted")
	}
	base := n.store.GetSize()
	for _, outcome := range n.applyPrepared(approved, replay) {
		checkOutcome(t, outcome, base, "1")
	}
	n.auditLog()
}

func TestPrefixAndWithdrawalConfineSubmitter(t *testing.T) {
	n := newReadyNode(t)
	n.submitRequests(request{"earlier", "a", "m"})
	n.applyOperations(governance.SetPrefix("backend", "own-"), governance.WithdrawKeys("backend", []string{"b"}))
	n.restoreFromSnapshot()
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"earlier", "a", "m"}, request{"other-1", "a", "m"}, request{"own-1", "b", "m"}, request{"own-1", "a", "m"}),
		base, "-3 forbidden forbidden 0")
	checkOutcome(t, n.cancelRequest("backend", "other-1", "a"), base, "forbidden")
	n.auditLog()
}

// Otherwise a thief could fill the quota of governance with revocations that never take effect.
func TestSelfRevocationsHaveOneEffectKeyAndOutlastTheirEnvelopes(t *testing.T) {
	n := newReadyNode(t)
	n.addSubmitter("late", "a")
	key := protocoltest.DeriveKey("late")
	prepareRevocation := func(lifetime time.Duration) *state.Prepared {
		operation := governance.Operation{Kind: governance.KindRevokeSelf, SubmitterID: "late", PublicKey: protocoltest.GetPublicKey(key)}
		proposal, err := governance.NewProposalAt(identities.Genesis, n.getTime(), n.getTime().Add(lifetime), operation)
		assert.RequireNoError(t, err)
		return n.prepareEnvelope(n.wrapBody(protocol.KindGovernance, governance.MarshalBody(proposal, []governance.Approval{proposal.Approve(0, key)})))
	}
	lasting, expiring := prepareRevocation(protocol.DefaultEnvelopeLifetime), prepareRevocation(protocol.DefaultEnvelopeLifetime-time.Millisecond)
	assert.RequireNoError(t, n.Admit(lasting))
	if n.Admit(expiring) == nil {
		t.Error("a self-revocation that expires before its envelope is admitted")
	}
	if lasting.EffectKey == "" || lasting.EffectKey != expiring.EffectKey {
		t.Errorf("two self-revocations have the effect keys %q and %q, expected one", lasting.EffectKey, expiring.EffectKey)
	}
}

func TestSelfRevocationNeedsTheCurrentKey(t *testing.T) {
	n := newReadyNode(t)
	wrapRevocation := func() []byte {
		proposal, approvals, err := governance.NewSelfRevocation(identities.Genesis, n.getTime(), "late", protocoltest.DeriveKey("late"))
		assert.RequireNoError(t, err)
		return n.wrapBody(protocol.KindGovernance, governance.MarshalBody(proposal, approvals))
	}
	early := n.prepareEnvelope(wrapRevocation())
	if n.Admit(early) == nil {
		t.Fatal("the revocation of an unknown submitter is admitted")
	}
	n.addSubmitter("late", "a")
	base := n.store.GetSize()
	checkOutcome(t, n.applyPrepared(early)[0], base, "1")
	checkOutcome(t, n.cancelRequest("late", "1", "a"), base, "forbidden")
	if n.Admit(n.prepareEnvelope(wrapRevocation())) == nil || !slices.Contains(n.ListProposalIndexes(base+2), base+1) {
		t.Fatal("a second revocation is admitted, or the first is not listed")
	}
	n.auditLog()
}
