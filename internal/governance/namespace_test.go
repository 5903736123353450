package governance

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var (
	merchants, firstMerchant = []string{"m-*"}, []string{"m-1"}
	merchantIDs              = []string{"m-1", "m-2", "m-3"}
)

// newNamespaceState is setUp with the submitter t, and the namespace m- with merchantIDs, which s is granted.
func newNamespaceState(t testing.TB) *State {
	state := NewState(cluster.Genesis)
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion5))
	applyAt(t, state, startTime, append(slices.Clone(setUp), AddSubmitter("t", derivePublicKey("t")), CreateNamespace("m-", 9), GrantKeys("s", merchants))...)
	assert.RequireNoError(t, state.ActivateRoot("m-", [32]byte(derivePublicKey("root"))))
	for _, keyID := range merchantIDs {
		state.AddDerivedKey(state.FindNamespace([]byte(keyID)), []byte(keyID), [32]byte{}, 0)
	}
	return state
}

func TestNamespaceOverlapsNothing(t *testing.T) {
	state := newNamespaceState(t)
	for _, test := range []struct {
		expected   string
		operations []Operation
	}{
		{"overlaps the namespace m-*", []Operation{CreateNamespace("m-", 1)}},
		{"overlaps the namespace m-*", []Operation{CreateNamespace("m", 1)}},
		{"overlaps the namespace m-*", []Operation{CreateNamespace("m-1", 1)}},
		{`contain the existing key "a"`, []Operation{CreateNamespace("a", 1)}},
		{`contain the existing key "n-1"`, []Operation{CreateKeys([]string{"n-1"}), CreateNamespace("n-", 1)}},
		{"lies in the namespace n-*", []Operation{CreateNamespace("n-", 1), CreateKeys([]string{"n-1"})}},
		{"lies in the namespace m-*", []Operation{CreateKeys([]string{"m-"})}},
		{"room for more than", []Operation{CreateNamespace("n-", MaxDerivedKeys-8)}},
		{`key "m-1*" does not exist`, []Operation{FreezeKeys([]string{"m-1*"})}},
	} {
		assert.CheckErrorText(t, state.Apply(startTimeMS, approveAt(startTime, test.operations...)), test.expected)
	}
	for _, name := range []string{"m-*", "m-1"} {
		applyAt(t, state, startTime, FreezeKeys([]string{name}))
		_, err := state.ActivateKey(name, [32]byte{}, 0)
		assert.CheckErrorText(t, err, "no proposal created")
	}
	assert.CheckErrorText(t, state.ActivateRoot("m-", [32]byte(derivePublicKey("other"))), "has its root key already")
}

func TestMalformedNamespacesAreNoProposal(t *testing.T) {
	for expected, operation := range map[string]Operation{
		"prefix has 0 bytes":    CreateNamespace("", 1),
		"prefix has 64 bytes":   CreateNamespace(strings.Repeat("m", 64), 1),
		"prefix has byte 0x2a":  CreateNamespace("m*", 1),
		"max-keys is 0":         CreateNamespace("m", 0),
		"names a namespace":     CreateKeys(merchants),
		"exactly one namespace": {Kind: KindCreateNamespace, KeyPatterns: firstMerchant, MaxKeys: 1},
		"key_id has byte 0x2a":  FreezeKeys([]string{"m*{1..3}"}),
	} {
		_, err := NewProposal(cluster.Genesis, time.Now().Add(time.Hour), operation)
		assert.CheckErrorText(t, err, expected)
	}
}

func TestOwnLimitsAreJudgedAgainstThoseThatApply(t *testing.T) {
	state := newNamespaceState(t)
	applyAt(t, state, startTime, SetLimits("", merchants, limitTo("EUR", 100)), SetLimits("", []string{"m-2"}, limitTo("EUR", 10)))
	for name, test := range map[string]struct {
		quorum    int
		operation Operation
	}{
		"narrower than the default":  {3, SetLimits("", firstMerchant, limitTo("EUR", 99))},
		"wider than the default":     {5, SetLimits("", firstMerchant, limitTo("EUR", 101))},
		"in another currency":        {5, SetLimits("", firstMerchant, limitTo("USD", 1))},
		"wider than its own":         {5, SetLimits("", []string{"m-2"}, limitTo("EUR", 11))},
		"back to the default":        {5, RemoveLimits("", []string{"m-2"})},
		"a narrower default":         {3, SetLimits("", merchants, limitTo("EUR", 99))},
		"a default in more currency": {5, SetLimits("", merchants, limitTo("USD", 1))},
	} {
		if quorum, err := state.PreviewProposal(startTimeMS, writeOnline(state, test.operation).Proposal); quorum != test.quorum {
			t.Errorf("%s: quorum is %d with error %v, expected %d", name, quorum, err, test.quorum)
		}
	}
}

// All blocks of this test have the same time, so only the order in the log can decide.
func TestProposalUndoesNoLaterRestrictionOfANamespace(t *testing.T) {
	for name, test := range map[string]struct{ widening, restriction Operation }{
		"own limit, narrower default":    {SetLimits("", firstMerchant, limitTo("EUR", 500)), SetLimits("", merchants, limitTo("EUR", 0))},
		"own limit within the old one":   {SetLimits("", firstMerchant, limitTo("EUR", 50)), SetLimits("", merchants, limitTo("EUR", 0))},
		"own limit, first own limit":     {SetLimits("", firstMerchant, limitTo("EUR", 500)), SetLimits("", firstMerchant, limitTo("USD", 0))},
		"removal, own limit that widens": {RemoveLimits("", firstMerchant), SetLimits("", firstMerchant, limitTo("USD", 5))},
		"default, narrower default":      {SetLimits("", merchants, limitTo("EUR", 500)), SetLimits("", merchants, limitTo("EUR", 1))},
		"unfreeze of a key":              {UnfreezeKeys(firstMerchant), FreezeKeys(firstMerchant)},
		"unfreeze of the namespace":      {UnfreezeKeys(merchants), FreezeKeys(merchants)},
		"grant, withdrawal of one key":   {GrantKeys("s", merchants), WithdrawKeys("s", firstMerchant)},
	} {
		state := newNamespaceState(t)
		applyAt(t, state, startTime, SetLimits("", merchants, limitTo("EUR", 100)))
		widening := writeOnline(state, test.widening)
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.restriction)))
		if err := state.Apply(startTimeMS, widening); !errors.Is(err, ErrStale) {
			t.Errorf("%s: got error %v, expected a stale proposal", name, err)
		}
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, test.widening)))
	}
}

// listAuthority returns each probe that submitterID may log: the creation of a key, and messages of each key with each set of approvals.
func listAuthority(state *State, submitterID string) (permitted []string) {
	submitter := state.GetSubmitter(submitterID)
	if _, err := state.AuthorizeCreation(submitter, []byte("m-new"), nil); err == nil {
		permitted = append(permitted, "creation")
	}
	amounts := []receipt.Amount{{}}
	for _, code := range []string{"EUR", "USD"} {
		for minorUnits := range uint64(4) {
			amounts = append(amounts, receipt.Amount{Currency: receipt.Currency([]byte(code)), MinorUnits: 1 + minorUnits})
		}
	}
	for _, keyID := range merchantIDs {
		number, _ := state.FindActiveKey([]byte(keyID))
		for _, amount := range amounts {
			if state.AuthorizeEntry(receipt.TypeRequest, submitter, number, nil) != nil {
				continue
			}
			for _, signers := range listSignerSets(new(state.getRules(number)), spender{table: state.table, number: number}, amount) {
				permitted = append(permitted, fmt.Sprint(keyID, amount, signers))
			}
		}
	}
	return permitted
}

func drawOperation(source *rand.Rand) Operation {
	names := []string{"m-*", "m-*", "m-1", "m-2"}
	source.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names, submitterID := names[:1+source.IntN(2)], []string{"s", "t"}[source.IntN(2)]
	setLimits := SetLimits("", names, limitTo([]string{"EUR", "USD"}[source.IntN(2)], source.Uint64N(4)))
	approvers := []ApproverList{listApprovers(1, "x"), listApprovers(1, "y"), listApprovers(1, "x", "y"), listApprovers(2, "x", "y")}[source.IntN(4)]
	operations := []Operation{
		SetApprovers("", names, approvers, setLimits.Limit), SetApproverLimits("", names, setLimits.Limit), RemoveApprover(approvers.Keys[0][:]),
		setLimits, setLimits, setLimits, setLimits, RemoveLimits("", names), FreezeKeys(names), UnfreezeKeys(names), UnfreezeKeys(names),
		GrantKeys(submitterID, names), GrantKeys(submitterID, names), WithdrawKeys(submitterID, names),
	}
	return operations[source.IntN(len(operations))]
}

func TestThreeApprovalsNeverWidenANamespace(t *testing.T) {
	source, narrowedCount := rand.New(rand.NewPCG(45, 1)), 0
	for range 100 {
		state := newNamespaceState(t)
		for range 50 {
			operations := []Operation{drawOperation(source), drawOperation(source), drawOperation(source)}[:1+source.IntN(3)]
			proposal := proposeAt(startTime.Add(time.Hour/2), assert.RequireValue(state.AddPrecondition(operations))...)
			before := [][]string{listAuthority(state, "s"), listAuthority(state, "t")}
			if proposal.GetQuorum() == protocol.Quorum || state.Apply(startTimeMS, &ApprovedProposal{proposal, make([]Approval, protocol.WeakQuorum)}) != nil {
				err := state.Apply(startTimeMS, &ApprovedProposal{proposal, make([]Approval, protocol.Quorum)})
				if text := fmt.Sprint(err); !strings.Contains(text, "has no approvers of its own") && !strings.Contains(text, "has never been that of an approver") {
					assert.RequireNoError(t, err)
				}
				continue
			}
			for i, submitterID := range []string{"s", "t"} {
				after := listAuthority(state, submitterID)
				if len(after) < len(before[i]) {
					narrowedCount++
				}
				if added := slices.DeleteFunc(after, func(probe string) bool { return slices.Contains(before[i], probe) }); len(added) > 0 {
					t.Fatalf("three approvals of %v let %s log %v", operations, submitterID, added)
				}
			}
		}
		replacement := assert.RequireValue(state.BuildReplacement("s", "u", derivePublicKey("u")))
		expected := listAuthority(state, "s")
		assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, replacement...)))
		if actual := listAuthority(state, "u"); !slices.Equal(actual, expected) {
			t.Fatalf("the replacement may log %v, expected %v", actual, expected)
		}
	}
	if narrowedCount < 100 {
		t.Errorf("only %d proposals narrowed any authority", narrowedCount)
	}
}

func TestDescriptionSaysThatNewKeysMultiplyALimit(t *testing.T) {
	const multiplied, unlimited = "new keys multiply it, unless their submitter has a limit of its own", "will have no spending limits"
	creation := CreateNamespace("m-", 9)
	if text := proposeAt(startTime, creation).Describe(cluster.Genesis); !strings.Contains(text, unlimited) {
		t.Errorf("the description lacks %q:\n%s", unlimited, text)
	}
	if text := proposeAt(startTime, creation, SetLimits("", merchants, limitTo("EUR", 1))).Describe(cluster.Genesis); !strings.Contains(text, multiplied) || strings.Contains(text, unlimited) {
		t.Errorf("the description lacks %q or has %q:\n%s", multiplied, unlimited, text)
	}
}

func TestDescriptionStatesTheMemoryOfMaxKeys(t *testing.T) {
	const expected = "about 1900 MB of each replica's memory, or 12900 MB"
	if text := proposeAt(startTime, CreateNamespace("m-", 10_000_000)).Describe(cluster.Genesis); !strings.Contains(text, expected) {
		t.Errorf("the description lacks %q:\n%s", expected, text)
	}
}
