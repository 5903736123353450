package governance

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var keyA, keyB = []string{"a"}, []string{"b"}

func limitTo(code string, maxAmount uint64) Limit {
	return Limit{Currency: receipt.Currency([]byte(code)), MaxAmount: maxAmount, MaxDailyTotal: Unlimited}
}

// approveWithFastClocks returns a proposal that passes every comparison of times.
func approveWithFastClocks(operations ...Operation) *ApprovedProposal {
	proposal := proposeAt(startTime.Add(4*time.Second), operations...)
	return assert.RequireValue(VerifyApprovals(cluster.Genesis, proposal.Bytes, collectApprovals(proposal, protocol.Quorum)))
}

func writeOnline(state *State, operations ...Operation) *ApprovedProposal {
	return approveWithFastClocks(assert.RequireValue(state.AddPrecondition(operations))...)
}

func restoreWithRules(t *testing.T, state *State) *State {
	marshalRules := func(state *State) []byte {
		var builder cryptobyte.Builder
		state.MarshalRules(&builder)
		return builder.BytesOrPanic()
	}
	restored, input := restoreState(state), cryptobyte.String(marshalRules(state))
	if !restored.ReadRules(&input) || !input.Empty() || !bytes.Equal(marshalRules(restored), marshalRules(state)) {
		t.Fatal("the snapshot of the rules does not restore them")
	}
	return restored
}

// All blocks of this test have the same time, so only the order in the log can decide.
func TestProposalUndoesNoLaterRestriction(t *testing.T) {
	list := func(operations ...Operation) []Operation { return operations }
	replace := func(state *State) []Operation {
		return assert.RequireValue(state.BuildReplacement("s", "t", derivePublicKey("t")))
	}
	propose := func(operations ...Operation) func(*State) []Operation {
		return func(*State) []Operation { return operations }
	}
	euros := list(SetLimits("", keyA, limitTo("EUR", 10)), SetLimits("s", nil, limitTo("EUR", 10)))
	for name, test := range map[string]struct {
		earlier     []Operation
		buildTested func(*State) []Operation
		later       Operation
		isStale     bool
	}{
		"unfreeze after a freeze":             {nil, propose(UnfreezeKeys(keyA)), FreezeKeys(keyA), true},
		"unfreeze after a second freeze":      {list(FreezeKeys(keyA)), propose(UnfreezeKeys(keyA)), FreezeKeys(keyA), true},
		"first limit after another currency":  {nil, propose(SetLimits("", keyA, limitTo("USD", 10))), SetLimits("", keyA, limitTo("EUR", 0)), true},
		"new currency after a lower limit":    {euros, propose(SetLimits("s", nil, limitTo("USD", 10))), SetLimits("s", nil, limitTo("EUR", 0)), true},
		"higher limit after a lower one":      {euros, propose(SetLimits("", keyA, limitTo("EUR", 20))), SetLimits("", keyA, limitTo("EUR", 5)), true},
		"removal after a lower limit":         {euros, propose(RemoveLimits("", keyA)), SetLimits("", keyA, limitTo("EUR", 5)), true},
		"grant after a second withdrawal":     {list(WithdrawKeys("s", keyA)), propose(GrantKeys("s", keyA)), WithdrawKeys("s", keyA), true},
		"prefix after a longer one":           {list(SetPrefix("s", "e")), propose(SetPrefix("s", "eu")), SetPrefix("s", "eu-"), true},
		"rotation after a rotation":           {nil, propose(RotateSubmitter("s", derivePublicKey("1"))), RotateSubmitter("s", derivePublicKey("2")), true},
		"replacement after a withdrawal":      {nil, replace, WithdrawKeys("s", keyA), true},
		"replacement after a first limit":     {nil, replace, SetLimits("s", nil, limitTo("EUR", 5)), true},
		"replacement after a lower limit":     {euros, replace, SetLimits("s", nil, limitTo("EUR", 5)), true},
		"replacement after a prefix":          {nil, replace, SetPrefix("s", "eu-"), true},
		"replacement after a revocation":      {euros, replace, RevokeSubmitter("s"), false},
		"replacement after a void":            {euros, replace, VoidPayouts("s", startTime), false},
		"replacement after a freeze":          {euros, replace, FreezeKeys(keyA), false},
		"unfreeze after another key's freeze": {list(FreezeKeys(keyA)), propose(UnfreezeKeys(keyA)), FreezeKeys(keyB), false},
		"higher limit after another key's":    {euros, propose(SetLimits("", keyA, limitTo("EUR", 20))), SetLimits("", keyB, limitTo("EUR", 0)), false},
		"new currency after another one":      {euros, propose(SetLimits("", keyA, limitTo("USD", 10))), SetLimits("", keyA, limitTo("GBP", 10)), false},
		"lower limit after a lower one":       {euros, propose(SetLimits("", keyA, limitTo("EUR", 1))), SetLimits("", keyA, limitTo("EUR", 5)), false},
	} {
		for _, earlierRules := range []uint8{protocol.BlockVersion3, protocol.BlockVersion4} {
			state := NewState(cluster.Genesis)
			assert.RequireNoError(t, state.StartRules(earlierRules))
			applyAt(t, state, startTime, append(list(setUp...), test.earlier...)...)
			if earlierRules < protocol.BlockVersion4 {
				assert.RequireNoError(t, state.StartRules(protocol.BlockVersion4))
			}
			tested := writeOnline(state, test.buildTested(state)...)
			state = restoreWithRules(t, state)
			assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.later)))
			state = restoreWithRules(t, state)
			_, previewErr := state.PreviewProposal(startTimeMS, tested.Proposal)
			err := state.Apply(startTimeMS, tested)
			if test.isStale != errors.Is(err, ErrStale) || test.isStale != (err != nil) || test.isStale != (previewErr != nil) {
				t.Errorf("%s, rules %d: error is %v and the preview's is %v, expected isStale %t", name, earlierRules, err, previewErr, test.isStale)
			} else if test.isStale {
				assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.buildTested(state)...)))
			}
		}
	}
}

func TestOnlyRestrictionsCanBeWrittenOffline(t *testing.T) {
	state := NewState(cluster.Genesis)
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion4))
	applyAt(t, state, startTime, setUp...)
	for _, maxAmount := range []uint64{10, 5} {
		applyAt(t, state, startTime, FreezeKeys(keyA), WithdrawKeys("s", keyA), SetPrefix("s", "eu-"), SetLimits("", keyA, limitTo("EUR", maxAmount)))
	}
	for _, operation := range []Operation{UnfreezeKeys(keyA), GrantKeys("s", keyA), SetPrefix("s", ""), SetLimits("", keyA, limitTo("EUR", 6)), RemoveLimits("", keyA)} {
		if err := state.Apply(startTimeMS, approveWithFastClocks(operation)); !errors.Is(err, ErrStale) {
			t.Errorf("%s without a precondition: error is %v, expected ErrStale", operation.Kind, err)
		}
	}
}

func TestPreconditionIsNotRequiredBeforeVersion4(t *testing.T) {
	state := newVersion3State(t)
	applyAt(t, state, startTime, append(setUp[:len(setUp):len(setUp)], FreezeKeys(keyA))...)
	assert.CheckErrorText(t, state.Apply(startTimeMS, writeOnline(state, UnfreezeKeys(keyA))), "needs block version 4")
	assert.RequireNoError(t, state.Apply(startTimeMS, approveWithFastClocks(UnfreezeKeys(keyA))))
}
