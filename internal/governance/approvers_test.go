package governance

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func listApprovers(quorum uint8, labels ...string) ApproverList {
	var keys []ed25519.PublicKey
	for _, label := range labels {
		keys = append(keys, derivePublicKey(label))
	}
	return NewApproverList(quorum, keys...)
}

// listSignerSets returns each set of the approvers x and y with whose approvals rules permit amount.
func listSignerSets(rules *spendingRules, owner spender, amount receipt.Amount) (signerSets []string) {
	verdict := rules.judgeAmount(0, owner, amount, new(RequestApprovals))
	for _, signers := range []string{"", "x", "y", "xy"} {
		count := 0
		for _, label := range signers {
			if verdict == refuseUnapproved && slices.Contains(rules.approvers.Keys, testApprovers[label]) {
				count++
			}
		}
		if verdict < refuseUnapproved || count > 0 && count >= int(rules.approvers.Quorum) {
			signerSets = append(signerSets, signers)
		}
	}
	return signerSets
}

var testApprovers = map[rune]approval.PublicKey{'x': listApprovers(1, "x").Keys[0], 'y': listApprovers(1, "y").Keys[0]}

// newApproverState limits a, s and m-* to EUR 0.10, which two of x and y can lift to 1.00.
func newApproverState(t testing.TB) *State {
	state := newNamespaceState(t)
	for _, owner := range []Operation{{SubmitterID: "s"}, {KeyPatterns: []string{"a", "m-*"}}} {
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, SetLimits(owner.SubmitterID, owner.KeyPatterns, limitTo("EUR", 10)),
			SetApprovers(owner.SubmitterID, owner.KeyPatterns, listApprovers(2, "x", "y"), limitTo("EUR", 100)))))
	}
	return state
}

func applyWithThree(state *State, operations ...Operation) error {
	proposal := writeOnline(state, operations...).Proposal
	approved, err := VerifyApprovals(cluster.Genesis, proposal.Bytes, collectApprovals(proposal, protocol.WeakQuorum))
	if err != nil {
		return err
	}
	return state.Apply(startTimeMS, approved)
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}

func TestThreeOperatorsCanOnlyRestrictApprovers(t *testing.T) {
	for _, test := range []struct {
		operation Operation
		expected  string
	}{
		{SetApprovers("", keyA, listApprovers(2, "x", "y"), limitTo("EUR", 1)), "needs 5"},
		{SetApproverLimits("", keyA, limitTo("EUR", 101)), "needs 5 approvals"},
		{SetApproverLimits("s", nil, limitTo("USD", 1)), "needs 5 approvals"},
		{SetApproverLimits("", keyB, limitTo("EUR", 1)), "has no approvers of its own"},
		{SetApproverLimits("", firstMerchant, limitTo("EUR", 1)), "has no approvers of its own"},
		{RemoveApprover(derivePublicKey("z")), "has never been that of an approver"},
		{SetApproverLimits("", merchants, limitTo("EUR", 99)), ""},
		{SetApproverLimits("s", nil, limitTo("EUR", 0)), ""},
		{RemoveApprover(derivePublicKey("x")), ""},
	} {
		requireErrorText(t, applyWithThree(newApproverState(t), test.operation), test.expected)
	}
}

func TestRemovalKeepsEveryQuorum(t *testing.T) {
	state := newApproverState(t)
	assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, SetApprovers("", firstMerchant, listApprovers(1, "z"), limitTo("EUR", 50)))))
	before := state.GetPermissions()
	for _, label := range []string{"x", "z", "z"} {
		assert.RequireNoError(t, applyWithThree(state, RemoveApprover(derivePublicKey(label))))
	}
	listing := state.BuildListing()
	var actual []string
	for _, group := range listing.KeyGroups {
		if group.Approvers != nil {
			actual = append(actual, fmt.Sprint(group.Keys, group.Approvers.Quorum, len(group.Approvers.PublicKeys)))
		}
	}
	if text := listing.String(); fmt.Sprint(actual) != "[[a m-*] 2 1 [m-1] 1 0]" || strings.Count(text, "so nothing can be approved") != 3 {
		t.Errorf("the quorums and approvers are %s, in:\n%s", actual, text)
	}
	if text := before.BuildState().Listing.String(); strings.Count(text, "approvers   2 of 2\n") != 2 {
		t.Errorf("the removal changed the earlier permissions:\n%s", text)
	}
	for label, expected := range map[string]KeyState{"x": KeyRetired, "y": KeyCurrent} {
		if keyState, _ := state.ClassifyKeys([][]byte{derivePublicKey(label)}); keyState != expected {
			t.Errorf("the key of %s is %q, expected %s", label, keyState, expected)
		}
	}
}

// All blocks of this test have the same time, so only the order in the log can decide.
func TestEarlierProposalUndoesNoRestrictionOfApprovers(t *testing.T) {
	restore := SetApprovers("", keyA, listApprovers(2, "x", "y"), limitTo("EUR", 100))
	removeX := RemoveApprover(derivePublicKey("x"))
	replacement := assert.RequireValue(newApproverState(t).BuildReplacement("s", "u", derivePublicKey("u")))
	for name, test := range map[string]struct {
		tested  []Operation
		later   Operation
		isStale bool
	}{
		"removal":                                 {[]Operation{restore}, removeX, true},
		"removal, for another key":                {[]Operation{SetApprovers("", keyB, listApprovers(1, "x"), limitTo("EUR", 1))}, removeX, true},
		"removal, for a submitter":                {[]Operation{SetApprovers("t", nil, listApprovers(1, "x"), limitTo("EUR", 1))}, removeX, true},
		"removal, for a replacement":              {replacement, removeX, true},
		"removal of another approver":             {[]Operation{SetApprovers("", keyA, listApprovers(1, "y"), limitTo("EUR", 1))}, removeX, false},
		"narrower limit":                          {[]Operation{restore}, SetApproverLimits("", keyA, limitTo("EUR", 5)), true},
		"narrower limit, for limits":              {[]Operation{SetApproverLimits("", keyA, limitTo("EUR", 100))}, SetApproverLimits("", keyA, limitTo("EUR", 5)), true},
		"narrower limit of the owner":             {[]Operation{restore}, SetLimits("", keyA, limitTo("EUR", 0)), true},
		"narrower limit of the parent":            {[]Operation{SetApprovers("", firstMerchant, listApprovers(1, "x"), limitTo("EUR", 100))}, SetApproverLimits("", merchants, limitTo("EUR", 5)), true},
		"limit of a derived key":                  {[]Operation{SetApprovers("", merchants, listApprovers(1, "x"), limitTo("EUR", 100))}, SetLimits("", firstMerchant, limitTo("EUR", 0)), true},
		"limit of a derived key, for limits":      {[]Operation{SetApproverLimits("", merchants, limitTo("EUR", 500))}, SetLimits("", firstMerchant, limitTo("EUR", 0)), true},
		"limit of a derived key, for the default": {[]Operation{SetLimits("", merchants, limitTo("EUR", 500))}, SetLimits("", firstMerchant, limitTo("EUR", 0)), false},
		"freeze of a derived key":                 {[]Operation{SetApproverLimits("", merchants, limitTo("EUR", 500))}, FreezeKeys(firstMerchant), false},
		"other approvers":                         {[]Operation{restore}, SetApprovers("", keyA, listApprovers(1, "y"), limitTo("EUR", 100)), true},
		"no approvers":                            {[]Operation{restore}, RemoveLimits("", keyA), true},
		"another currency":                        {[]Operation{restore}, SetApprovers("", keyA, listApprovers(2, "x", "y"), limitTo("USD", 100)), false},
	} {
		state := newApproverState(t)
		tested := writeOnline(state, test.tested...)
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.later)))
		namespaces := state.namespaces
		state = restoreWithRules(t, state)
		state.namespaces = namespaces
		if err := state.Apply(startTimeMS, tested); errors.Is(err, ErrStale) != test.isStale || err != nil && !test.isStale {
			t.Errorf("%s: got error %v, expected a stale proposal: %t", name, err, test.isStale)
		}
		if test.isStale {
			assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.tested...)))
		}
	}
}

func TestNewApproversInheritNoOtherCurrency(t *testing.T) {
	state := newApproverState(t)
	for _, test := range []struct {
		approvers          ApproverList
		currency, expected string
	}{{listApprovers(2, "y", "x"), "USD", "EUR USD"}, {listApprovers(1, "x", "y"), "GBP", "GBP"}, {listApprovers(1, "x"), "EUR", "EUR"}} {
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, SetApprovers("s", nil, test.approvers, limitTo(test.currency, 1)))))
		var currencies []string
		for _, limit := range state.submitters["s"].approvers.limits {
			currencies = append(currencies, limit.Currency.String())
		}
		if actual := strings.Join(currencies, " "); actual != test.expected {
			t.Errorf("the approvers have limits in %s, expected %s", actual, test.expected)
		}
	}
}

func TestApproverKeyHasNoOtherRole(t *testing.T) {
	state := newApproverState(t)
	assert.RequireNoError(t, applyWithThree(state, RemoveApprover(derivePublicKey("x"))))
	assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, RotateSubmitter("t", derivePublicKey("t2")))))
	approveBy := func(key ed25519.PublicKey) Operation {
		return SetApprovers("", keyB, NewApproverList(1, key), limitTo("EUR", 1))
	}
	next := refreshParties(cluster.Genesis, "next")
	withApprover := *next
	withApprover[2].OperatorKey = derivePublicKey("x")
	for expected, proposals := range map[string][][]Operation{
		"the key of an approver": {
			{AddSubmitter("u", derivePublicKey("x"))}, {RotateSubmitter("s", derivePublicKey("y"))}, {approveBy(derivePublicKey("u")), AddSubmitter("u", derivePublicKey("u"))},
		},
		"that of an approver":  {{ChangeMembers(cluster.Genesis, &withApprover)}, {approveBy(next[0].SignerKey), ChangeMembers(cluster.Genesis, next)}},
		"the key of submitter": {{approveBy(derivePublicKey("s"))}, {approveBy(derivePublicKey("t"))}, {AddSubmitter("u", derivePublicKey("u")), approveBy(derivePublicKey("u"))}},
		"a custody party": {
			{approveBy(cluster.Genesis.Parties[0].OperatorKey)}, {approveBy(cluster.Genesis.Parties[6].ReplicaKey)}, {ChangeMembers(cluster.Genesis, next), approveBy(next[0].SignerKey)},
		},
	} {
		for _, operations := range proposals {
			requireErrorText(t, state.Apply(startTimeMS, writeOnline(state, operations...)), expected)
		}
	}
}

func TestInvalidApproversAreRefused(t *testing.T) {
	for expected, list := range map[string]ApproverList{
		"names 0 approvers": listApprovers(1), "names 17 approvers": listApprovers(1, strings.Split("abcdefghijklmnopq", "")...),
		"quorum is 0": listApprovers(0, "x"), "quorum is 2": listApprovers(2, "x"), "occurs twice": listApprovers(2, "x", "x"),
		"large order": NewApproverList(1, make([]byte, ed25519.PublicKeySize)),
	} {
		_, err := NewProposalAt(cluster.Genesis, startTime, startTime.AddDate(0, 0, 1), SetApprovers("s", nil, list, limitTo("EUR", 1)))
		requireErrorText(t, err, expected)
	}
	state := NewState(cluster.Genesis)
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion4))
	applyAt(t, state, startTime, setUp...)
	for _, operation := range []Operation{SetApprovers("s", nil, listApprovers(1, "x"), limitTo("EUR", 1)), SetApproverLimits("s", nil, limitTo("EUR", 1)), RemoveApprover(derivePublicKey("x"))} {
		requireErrorText(t, state.Apply(startTimeMS, writeOnline(state, operation)), "needs block version 5")
	}
}

func TestPreviewChargesAssumedApprovals(t *testing.T) {
	state := newApproverState(t)
	assert.RequireNoError(t, applyWithThree(state, SetApproverLimits("", merchants, Limit{limitTo("EUR", 0).Currency, 100, 150})))
	isApproved := false
	check := assert.RequireValue(state.NewPayoutCheck("s", nil, func(_ *receipt.Payout, reason error) error {
		if isApproved {
			return nil
		}
		return reason
	}))
	payout := &receipt.Payout{KeyID: "m-1", Amount: receipt.Amount{Currency: limitTo("EUR", 0).Currency, MinorUnits: 100}}
	requireErrorText(t, check(payout), "approval required: spending limit of key m-1: 1.00 EUR exceeds the max-amount of 0.10; the payout has 0 of the 2 approvals")
	isApproved = true
	requireErrorText(t, check(payout), "")
	requireErrorText(t, check(payout), "limit of its approvers: 1.00 EUR exceeds the remaining 0.50")
}

func TestKeyThatPaysOnlyWithApprovalsCanPay(t *testing.T) {
	state := newApproverState(t)
	number, _ := state.FindActiveKey([]byte("m-1"))
	for _, test := range []struct {
		operation Operation
		canPay    bool
	}{{SetLimits("", merchants, limitTo("EUR", 0)), true}, {RemoveApprover(derivePublicKey("x")), false}} {
		assert.RequireNoError(t, applyWithThree(state, test.operation))
		if access := state.DescribeKeyAccess(number); access.Submitters[0].CanPay != test.canPay || access.Approvers.Quorum != 2 {
			t.Errorf("after %s the key has %+v", test.operation.Kind, access)
		}
	}
}

func TestDescriptionNamesEveryApprover(t *testing.T) {
	list := listApprovers(2, "x", "y", "z")
	text := proposeAt(startTime, CreateKeys([]string{"c"}), SetApprovers("", []string{"c"}, list, limitTo("EUR", 100))).Describe(cluster.Genesis)
	for _, expected := range []string{"2 of 3", list.Keys[0].String(), list.Keys[2].String(), "at most 1.00 in one payout", "1 of the new keys will have no spending limits"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the description lacks %q:\n%s", expected, text)
		}
	}
}

func FuzzReadApprovers(f *testing.F) {
	marshalApprovers := func(state *State) []byte {
		var builder cryptobyte.Builder
		state.marshalApprovers(&builder)
		return builder.BytesOrPanic()
	}
	state := newApproverState(f)
	f.Add(marshalApprovers(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, input := restoreState(state), cryptobyte.String(data)
		if !parsed.readApprovers(&input) {
			return
		}
		restored, expected := restoreState(state), marshalApprovers(parsed)
		if input = expected; !restored.readApprovers(&input) || !slices.Equal(marshalApprovers(restored), expected) {
			t.Fatalf("approvers %x do not survive encoding", expected)
		}
	})
}
