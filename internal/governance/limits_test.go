package governance

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func setKeyLimit(keyID, currency string, maxAmount, maxDailyTotal uint64) Operation {
	return SetLimits("", []string{keyID}, Limit{receipt.Currency([]byte(currency)), maxAmount, maxDailyTotal})
}

func TestThreeNarrowAndFiveWiden(t *testing.T) {
	restricted := NewState(cluster.Genesis)
	euro := receipt.Currency([]byte("EUR"))
	applyAt(t, restricted, startTime, append(slices.Clone(setUp),
		setKeyLimit("a", "EUR", 10, 100), SetLimits("s", nil, Limit{euro, 10, 100}), SetPrefix("s", "s-"), WithdrawKeys("s", []string{"b"}))...)
	for name, test := range map[string]struct {
		quorum int
		// isCancellable is set if a restriction after the proposal's creation rejects it.
		isCancellable bool
		operations    []Operation
	}{
		"first limits":       {3, false, []Operation{setKeyLimit("b", "EUR", 99, 999), setKeyLimit("b", "USD", Unlimited, Unlimited)}},
		"lower amount":       {3, false, []Operation{setKeyLimit("a", "EUR", 0, 100)}},
		"only a zero amount": {3, false, []Operation{setKeyLimit("a", "EUR", 0, Unlimited)}},
		"only a low total":   {3, false, []Operation{setKeyLimit("a", "EUR", Unlimited, 10)}},
		"only a high total":  {5, true, []Operation{setKeyLimit("a", "EUR", Unlimited, 11)}},
		"higher amount":      {5, true, []Operation{setKeyLimit("a", "EUR", 11, 99)}},
		"no daily total":     {5, true, []Operation{setKeyLimit("a", "EUR", 9, Unlimited)}},
		"second currency":    {5, false, []Operation{setKeyLimit("a", "USD", 1, 1)}},
		"widen, then narrow": {5, true, []Operation{setKeyLimit("a", "EUR", 99, 100), setKeyLimit("a", "EUR", 50, 100), FreezeKeys([]string{"b"})}},
		"removal":            {5, true, []Operation{RemoveLimits("", []string{"a"})}},
		"submitter lower":    {3, false, []Operation{SetLimits("s", nil, Limit{euro, 10, 99})}},
		"submitter higher":   {5, true, []Operation{SetLimits("s", nil, Limit{euro, 10, 101})}},
		"longer prefix":      {3, false, []Operation{SetPrefix("s", "s-1")}},
		"other prefix":       {5, true, []Operation{SetPrefix("s", "t-")}},
		"no prefix":          {5, true, []Operation{SetPrefix("s", "")}},
		"withdrawal":         {3, false, []Operation{WithdrawKeys("s", []string{"a"})}},
		"grant":              {5, true, []Operation{GrantKeys("s", []string{"b"})}},
	} {
		state, proposal := restoreState(restricted), proposeAt(startTime, test.operations...)
		if quorum, err := state.PreviewProposal(startTimeMS, proposal); quorum != test.quorum {
			t.Errorf("%s: preview has quorum %d and error %v, expected %d", name, quorum, err, test.quorum)
		}
		if _, err := state.PreviewProposal(startTimeMS, proposeAt(startTime.Add(-time.Second), test.operations...)); (err != nil) != test.isCancellable {
			t.Errorf("%s: a proposal from before the restriction has error %v", name, err)
		}
		for _, approvalCount := range []int{test.quorum - 1, test.quorum} {
			approved, err := VerifyApprovals(cluster.Genesis, proposal.Bytes, collectApprovals(proposal, approvalCount))
			if err == nil {
				err = state.Apply(startTimeMS, approved)
			}
			if (err == nil) != (approvalCount == test.quorum) {
				t.Errorf("%s: %d approvals give error %v, expected a quorum of %d", name, approvalCount, err, test.quorum)
			}
		}
	}
}

func TestSubmitterApprovesOnlyItsOwnRevocation(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, append(slices.Clone(setUp), AddSubmitter("t", derivePublicKey("t")))...)
	applySigned := func(signer string, operations ...Operation) error {
		proposal := proposeAt(startTime, operations...)
		approved, err := VerifyApprovals(cluster.Genesis, proposal.Bytes, []Approval{proposal.Approve(protocol.PartyID(submitterParty), protocoltest.DeriveKey(signer))})
		if err != nil {
			return err
		}
		return state.Apply(startTimeMS, approved)
	}
	revokeSelf := func(submitterID, keyOwner string) Operation {
		return Operation{Kind: KindRevokeSelf, SubmitterID: submitterID, PublicKey: derivePublicKey(keyOwner)}
	}
	assert.CheckErrorText(t, applySigned("s", GrantKeys("s", []string{"b"})), "only its own revocation")
	assert.CheckErrorText(t, applySigned("s", revokeSelf("s", "s"), RevokeSubmitter("t")), "only its own revocation")
	assert.CheckErrorText(t, applySigned("s", revokeSelf("t", "t")), "not signed by the public key")
	assert.CheckErrorText(t, applySigned("s", revokeSelf("t", "s")), "not signed by the current key")
	assert.RequireNoError(t, applySigned("s", revokeSelf("s", "s")))
	if err := state.CheckAccess(state.GetSubmitter("s"), 0); !errors.Is(err, ErrRevoked) {
		t.Errorf("error is %v, expected %v", err, ErrRevoked)
	}
}

func TestPreviewRefusesMoreThanMaxKeys(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, setUp...)
	_, err := state.PreviewProposal(startTimeMS, proposeAt(startTime, CreateKeys([]string{"k{1..100000}"})))
	assert.CheckErrorText(t, err, "a signer holds at most 100000")
}
