package governance

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// newApproverStateOfVersion is newApproverState under the rules of blockVersion.
func newApproverStateOfVersion(t testing.TB, blockVersion uint8) *State {
	state := newApproverState(t)
	if blockVersion > protocol.BlockVersion5 {
		assert.RequireNoError(t, state.StartRules(blockVersion))
	}
	return state
}

func applyOnline(t *testing.T, state *State, operations ...Operation) {
	t.Helper()
	assert.RequireNoError(t, state.Apply(startTimeMS, writeOnline(state, operations...)))
}

func TestRemovalCancelsAProposalWithAnUninstalledApprover(t *testing.T) {
	installation, removal := SetApprovers("", keyB, listApprovers(1, "stolen"), limitTo("EUR", 100)), RemoveApprover(derivePublicKey("stolen"))
	state := newApproverStateOfVersion(t, protocol.BlockVersion6)
	held := writeOnline(state, installation)
	assert.RequireNoError(t, applyWithThree(state, removal))
	state = restoreWithRules(t, state)
	if err := state.Apply(startTimeMS, held); !errors.Is(err, ErrStale) {
		t.Errorf("the held proposal has the error %v, expected ErrStale", err)
	}
	requireErrorText(t, applyWithThree(state, RemoveApprover(derivePublicKey("s"))), `key of submitter "s"`)
	applyOnline(t, state, installation)

	// The remedy that the commands name under version 5 must work.
	state = newApproverStateOfVersion(t, protocol.BlockVersion5)
	installation.KeyPatterns = keyA
	held = writeOnline(state, installation)
	_, err := state.PreviewProposal(startTimeMS, writeOnline(state, removal).Proposal)
	requireErrorText(t, err, "submit set-limits with the current limit")
	requireErrorText(t, applyWithThree(state, removal), "has never been that of an approver")
	assert.RequireNoError(t, applyWithThree(state, SetLimits("", keyA, limitTo("EUR", 10))))
	if err := state.Apply(startTimeMS, held); !errors.Is(err, ErrStale) {
		t.Errorf("the held proposal has the error %v under version 5, expected ErrStale", err)
	}
}

func TestNoHeldProposalInstallsAFormerApprover(t *testing.T) {
	for _, replacement := range []Operation{SetApprovers("t", nil, listApprovers(1, "new"), limitTo("EUR", 1)), RemoveLimits("t", nil)} {
		for _, test := range []struct{ replacedUnder, submittedUnder uint8 }{{5, 5}, {5, 6}, {6, 6}} {
			state := newApproverStateOfVersion(t, test.replacedUnder)
			applyOnline(t, state, SetApprovers("t", nil, listApprovers(1, "old"), limitTo("EUR", 1)))
			held := writeOnline(state, SetApprovers("", keyB, listApprovers(1, "old"), limitTo("EUR", 1)))
			unrelated := writeOnline(state, SetApprovers("", keyA, listApprovers(1, "x"), limitTo("EUR", 1)))
			applyOnline(t, state, replacement)
			if test.submittedUnder > test.replacedUnder {
				assert.RequireNoError(t, state.StartRules(test.submittedUnder))
			}
			canReturn := state.CanHeldProposalInstall(approval.PublicKey(derivePublicKey("old")))
			if err := state.Apply(startTimeMS, held); (err == nil) != canReturn || canReturn != (test.submittedUnder == protocol.BlockVersion5) {
				t.Errorf("%s, %+v: the held proposal has the error %v, and CanHeldProposalInstall is %t", replacement.Kind, test, err, canReturn)
			}
			assert.RequireNoError(t, state.Apply(startTimeMS, unrelated))
		}
	}
}

// addTorsion returns key plus the point of order 2.
func addTorsion(key ed25519.PublicKey) ed25519.PublicKey {
	torsion := assert.RequireValue(new(edwards25519.Point).SetBytes(slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	return torsion.Add(torsion, assert.RequireValue(new(edwards25519.Point).SetBytes(key))).Bytes()
}

func TestNewKeyMustHavePrimeOrder(t *testing.T) {
	twin, parties := addTorsion(derivePublicKey("x")), cluster.Genesis.Parties
	parties[1].OperatorKey = addTorsion(parties[0].OperatorKey)
	for _, operation := range []Operation{
		SetApprovers("", keyB, NewApproverList(2, derivePublicKey("x"), twin), limitTo("EUR", 1)),
		AddSubmitter("u", twin), RotateSubmitter("t", twin), ChangeMembers(cluster.Genesis, &parties),
	} {
		state := newApproverStateOfVersion(t, protocol.BlockVersion6)
		proposal := writeOnline(state, operation)
		requireErrorText(t, proposal.CheckNewKeys(), "outside the prime-order subgroup")
		requireErrorText(t, state.Apply(startTimeMS, proposal), "outside the prime-order subgroup")
	}
	// Version 5 is frozen, and a key that it has accepted must remain removable.
	state := newApproverStateOfVersion(t, protocol.BlockVersion5)
	applyOnline(t, state, SetApprovers("", keyB, NewApproverList(1, twin), limitTo("EUR", 1)))
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion6))
	assert.RequireNoError(t, applyWithThree(state, RemoveApprover(twin)))
}

func TestPrefixBindsTheCanonicalForm(t *testing.T) {
	const uuid = "af8fad5b-d9cb-469f-a165-70867728950e"
	for _, test := range []struct {
		prefix, id string
		isForeign  bool
	}{
		{"{", "{" + uuid + "}", true}, {"A", "AF8FAD5B-D9CB-469F-A165-70867728950E", true}, {"af8fad5bd", "af8fad5bd9cb469fa16570867728950e", true},
		{"af", "af8FAD5BD9CB469FA16570867728950E", false}, {"af8fad5b-", uuid, false}, {"A-", "A-1", false}, {"{x", "{x}", false},
	} {
		for _, blockVersion := range []uint8{protocol.BlockVersion5, protocol.BlockVersion6} {
			state := newApproverStateOfVersion(t, blockVersion)
			applyOnline(t, state, SetPrefix("s", test.prefix))
			number, _ := state.FindActiveKey([]byte("m-1"))
			err := state.AuthorizeEntry(receipt.TypeCancellation, state.GetSubmitter("s"), number, []byte(test.id))
			if isRefused := test.isForeign && blockVersion == protocol.BlockVersion6; errors.Is(err, ErrPrefix) != isRefused || err != nil && !isRefused {
				t.Errorf("%+v has the error %v under version %d", test, err, blockVersion)
			}
		}
		if err := CheckPrefix(test.prefix); (err != nil) != test.isForeign {
			t.Errorf("CheckPrefix(%q) returns %v", test.prefix, err)
		}
	}
}

func TestSubmitterWithManyWithdrawnKeysIsReplaced(t *testing.T) {
	state := newApproverStateOfVersion(t, protocol.BlockVersion5)
	for _, group := range []string{"x", "y"} {
		keyIDs := []string{"m-1"}
		for number := range 18000 {
			keyIDs = append(keyIDs, fmt.Sprintf("m-%060d%s", number, group))
		}
		applyOnline(t, state, WithdrawKeys("s", keyIDs))
	}
	_, err := state.BuildReplacement("s", "u", derivePublicKey("u"))
	requireErrorText(t, err, "activate the rules of version 6")
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion6))
	expected := state.BuildListing().Submitters[0]
	applyOnline(t, state, assert.RequireValue(state.BuildReplacement("s", "u", derivePublicKey("u")))...)
	actual := state.BuildListing().Submitters[2]
	if !slices.Equal(actual.GrantedKeys, expected.GrantedKeys) || !slices.Equal(actual.WithdrawnKeys, expected.WithdrawnKeys) || actual.Approvers == nil {
		t.Errorf("submitter %s has the grants %q and %d withdrawn keys, expected %q and %d", actual.ID, actual.GrantedKeys, len(actual.WithdrawnKeys), expected.GrantedKeys, len(expected.WithdrawnKeys))
	}
	// A later copy would undo the withdrawals since.
	requireErrorText(t, state.Apply(startTimeMS, writeOnline(state, Operation{Kind: KindCopyGrants, SubmitterID: "u", PredecessorID: "s"})), "does not replace")
}

func FuzzReadRules(f *testing.F) {
	marshalRules := func(state *State) []byte {
		var builder cryptobyte.Builder
		state.MarshalRules(&builder)
		return builder.BytesOrPanic()
	}
	state := newApproverStateOfVersion(f, protocol.BlockVersion6)
	assert.RequireNoError(f, state.Apply(startTimeMS, writeOnline(state, assert.RequireValue(state.BuildReplacement("s", "u", derivePublicKey("u")))...)))
	f.Add(marshalRules(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, input := restoreState(state), cryptobyte.String(data)
		if !parsed.ReadRules(&input) {
			return
		}
		restored, expected := restoreState(state), marshalRules(parsed)
		if input = expected; !restored.ReadRules(&input) || !slices.Equal(marshalRules(restored), expected) {
			t.Fatalf("rules %x do not survive encoding", expected)
		}
	})
}
