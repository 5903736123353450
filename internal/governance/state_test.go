package governance

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var startTimeMS = uint64(startTime.UnixMilli())

func approveAt(created time.Time, operations ...Operation) *ApprovedProposal {
	proposal := proposeAt(created, operations...)
	return assert.RequireValue(VerifyApprovals(cluster.Genesis, proposal.Bytes, collectApprovals(proposal, proposal.GetQuorum())))
}

func applyAt(t testing.TB, state *State, now time.Time, operations ...Operation) {
	t.Helper()
	if err := state.Apply(uint64(now.UnixMilli()), approveAt(now, operations...)); err != nil {
		t.Fatal(err)
	}
}

// setUp creates the keys a and b, and the submitter s, which may use a.
var setUp = []Operation{CreateKeys([]string{"a", "b"}), AddSubmitter("s", derivePublicKey("s")), GrantKeys("s", []string{"a"})}

func marshalState(state *State) []byte {
	var builder cryptobyte.Builder
	state.MarshalSnapshot(&builder)
	return builder.BytesOrPanic()
}

func restoreState(state *State) *State {
	input := cryptobyte.String(marshalState(state))
	return assert.RequireValue(ParseState(cluster.Genesis, &input))
}

func TestRejectedProposalChangesNothing(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, setUp...)
	applyAt(t, state, startTime, AddSubmitter("revoked", derivePublicKey("first")), RotateSubmitter("revoked", derivePublicKey("second")), RevokeSubmitter("revoked"))
	before := marshalState(state)
	valid := []Operation{
		CreateKeys([]string{"c"}), GrantKeys("s", []string{"b", "c"}), FreezeKeys([]string{"a"}),
		AddSubmitter("t", derivePublicKey("t")), RotateSubmitter("s", derivePublicKey("new")), RevokeSubmitter("s"),
	}
	for expected, invalid := range map[string]Operation{
		`key "a" already exists`:           CreateKeys([]string{"d", "a"}),
		`key "d" already exists`:           CreateKeys([]string{"d", "d"}),
		`key "x" does not exist`:           FreezeKeys([]string{"b", "x"}),
		`key "y" does not exist`:           GrantKeys("t", []string{"y"}),
		`submitter "x" does not exist`:     RevokeSubmitter("x"),
		`"revoked" already exists`:         AddSubmitter("revoked", derivePublicKey("third")),
		`"revoked" is revoked`:             RotateSubmitter("revoked", derivePublicKey("third")),
		`"s" is revoked`:                   GrantKeys("s", []string{"a"}),
		`was the key of submitter "revoke`: AddSubmitter("u", derivePublicKey("first")),
		"belongs to a custody party":       AddSubmitter("u", cluster.Genesis.GetParty(2).ReplicaKey),
	} {
		assert.CheckErrorText(t, state.Apply(startTimeMS, approveAt(startTime, append(slices.Clone(valid), invalid)...)), expected)
		if !bytes.Equal(marshalState(state), before) {
			t.Fatalf("proposal with the error %q changed the governance state", expected)
		}
	}
	applyAt(t, state, startTime, valid...)
}

func TestEarlierProposalCannotUndoLaterChange(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, append(slices.Clone(setUp), FreezeKeys([]string{"a"}))...)
	unfreeze := approveAt(startTime.Add(time.Second), UnfreezeKeys([]string{"a"}))
	rotation := approveAt(startTime.Add(time.Second), RotateSubmitter("s", derivePublicKey("superseded")))
	applyAt(t, state, startTime.Add(2*time.Second), FreezeKeys([]string{"a"}), RotateSubmitter("s", derivePublicKey("current")))

	state = restoreState(state)
	assert.CheckErrorText(t, state.Apply(startTimeMS+3000, unfreeze), "after the proposal was created")
	assert.CheckErrorText(t, state.Apply(startTimeMS+3000, rotation), "after the proposal was created")
	if !state.keys[0].isFrozen {
		t.Fatal("earlier proposal lifted the freeze")
	}
	applyAt(t, state, startTime.Add(3*time.Second), UnfreezeKeys([]string{"a"}))
	if state.keys[0].isFrozen {
		t.Fatal("later proposal did not lift the freeze")
	}
}

func TestProposalAppliesOnceAndBeforeExpiry(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, setUp...)
	freeze := approveAt(startTime, FreezeKeys([]string{"a"}))
	assert.CheckErrorText(t, state.Apply(freeze.ExpiryMS+1, freeze), "expired")
	if err := state.Apply(freeze.ExpiryMS, freeze); err != nil {
		t.Fatal(err)
	}
	assert.CheckErrorText(t, restoreState(state).Apply(freeze.ExpiryMS, freeze), "applied before")
}

func marshalActivation(keyID string) []byte {
	return (&receipt.ActivationEntry{TimestampMS: startTimeMS, KeyID: []byte(keyID)}).Append(nil)
}

func marshalRequest(submitterID, keyID string) []byte {
	return (&receipt.RequestEntry{TimestampMS: startTimeMS, KeyID: []byte(keyID), RequestID: []byte("r"), SubmitterID: []byte(submitterID)}).Append(nil)
}

func marshalEntries(operations ...Operation) [][]byte {
	return approveAt(startTime, operations...).MarshalEntries(startTimeMS)
}

func buildValidLog() [][]byte {
	return slices.Concat([][]byte{cluster.Genesis.MarshalStartEntry(startTimeMS)}, marshalEntries(setUp...),
		[][]byte{marshalActivation("a"), marshalRequest("s", "a")})
}

// checkLog returns the first error, and the number of entries that follow it.
func checkLog(entries [][]byte) (remaining int, err error) {
	var checker Checker
	for index, entry := range entries {
		if err := checker.CheckEntry(entry); err != nil {
			return len(entries) - index - 1, err
		}
	}
	return 0, nil
}

func TestCheckerFindsUnauthorizedEntry(t *testing.T) {
	valid, freeze := buildValidLog(), marshalEntries(FreezeKeys([]string{"a"}))
	addition := proposeAt(startTime, AddSubmitter("t", derivePublicKey("t")))
	withFourApprovals := &ApprovedProposal{addition, collectApprovals(addition, protocol.Quorum-1)}
	for expected, suffix := range map[string][][]byte{
		ErrNotGranted.Error():    {marshalActivation("b"), marshalRequest("s", "b")},
		ErrUnknownKey.Error():    append(marshalEntries(GrantKeys("s", []string{"b"})), marshalRequest("s", "b")),
		ErrFrozen.Error():        append(slices.Clone(freeze), marshalRequest("s", "a")),
		ErrRevoked.Error():       append(marshalEntries(RevokeSubmitter("s")), marshalRequest("s", "a")),
		"no proposal added":      {marshalRequest("t", "a")},
		"no proposal created":    {marshalActivation("c")},
		"already active":         {marshalActivation("a")},
		"and needs 5":            withFourApprovals.MarshalEntries(startTimeMS),
		"applied before":         slices.Concat(freeze, freeze),
		"expired":                approveAt(startTime, RevokeSubmitter("s")).MarshalEntries(startTimeMS + 3_600_001),
		"is not valid":           {valid[1], freeze[1]},
		"expected its approvals": {freeze[0], marshalRequest("s", "a")},
		"no other":               {otherCluster.Genesis.MarshalStartEntry(startTimeMS)},
		"unknown type 31":        {newEntry(31, startTimeMS)},
	} {
		remaining, err := checkLog(slices.Concat(valid, suffix))
		assert.CheckErrorText(t, err, expected)
		if remaining != 0 {
			t.Errorf("%s: error came %d entries early", expected, remaining)
		}
	}
	_, err := checkLog(valid[1:])
	assert.CheckErrorText(t, err, "entry 0")
}

func TestLargeProposalFitsEntries(t *testing.T) {
	var numbered, unrelated []string
	for i := range MaxOperationKeys {
		numbered = append(numbered, fmt.Sprint("key-", i))
		unrelated = append(unrelated, fmt.Sprintf("%x", sha256.Sum256([]byte(numbered[i])))[:16])
	}
	if entries := marshalEntries(CreateKeys(numbered)); len(entries) != 2 || len(entries[0]) > 100 {
		t.Errorf("numbered keys take %d entries, the first of %d bytes", len(entries), len(entries[0]))
	}
	entries := marshalEntries(CreateKeys(unrelated))
	if slices.ContainsFunc(entries, func(entry []byte) bool { return len(entry) > math.MaxUint16 }) {
		t.Error("an entry exceeds 65,535 bytes")
	}
	if _, err := checkLog(slices.Concat(buildValidLog(), entries, [][]byte{marshalActivation(unrelated[MaxOperationKeys-1])})); err != nil {
		t.Fatal(err)
	}
}

func FuzzChecker(f *testing.F) {
	valid := buildValidLog()
	for index, entry := range valid {
		f.Add(uint8(index), entry)
	}
	f.Fuzz(func(t *testing.T, index uint8, entry []byte) {
		_, err := checkLog(append(slices.Clone(valid[:int(index)%len(valid)]), entry))
		request, parseErr := receipt.ParseRequestEntry(entry)
		if errors.Join(err, parseErr) == nil && (string(request.SubmitterID) != "s" || string(request.KeyID) != "a") {
			t.Fatalf("unauthorized request %+v passed", request)
		}
	})
}
