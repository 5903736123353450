package receipt_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	formatslog "github.com/transparency-dev/formats/log"
	formatsnote "github.com/transparency-dev/formats/note"
	formatsproof "github.com/transparency-dev/formats/proof"
	"golang.org/x/mod/sumdb/note"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

func createPolicyText() string {
	logKey := protocoltest.GetPublicKey(protocoltest.DeriveKey("log"))
	return string(cosign.FormatPolicy(protocoltest.NewCluster("example.com/log").Genesis, logKey))
}

func mustParsePolicy(t *testing.T, text string) *receipt.Policy {
	t.Helper()
	policy, err := receipt.ParsePolicy([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

func TestPolicyQuorums(t *testing.T) {
	text := createPolicyText()
	edited := mustParsePolicy(t, "\ufeff# comment\r\n\r\n"+strings.NewReplacer("\n", " \r\n\t", " ", " \t").Replace(strings.TrimSpace(text)))
	nested := mustParsePolicy(t, text[:strings.Index(text, "group")]+
		"group banks any party-1 party-2\ngroup escrow 2 party-3 party-4 party-5\ngroup both all banks escrow\nquorum both\n")
	for witnesses := range receipt.WitnessSet(1 << protocol.PartyCount) {
		if actual := edited.IsQuorum(witnesses); actual != (witnesses.Count() >= 5) {
			t.Errorf("5 of 7, witnesses %07b: got %t", witnesses, actual)
		}
		if actual := nested.IsQuorum(witnesses); actual != (witnesses&0b11 != 0 && (witnesses&0b11100).Count() >= 2) {
			t.Errorf("nested groups, witnesses %07b: got %t", witnesses, actual)
		}
	}
}

func TestMalformedPolicyIsRejected(t *testing.T) {
	text := createPolicyText()
	policy := mustParsePolicy(t, text)
	first, second := policy.Witnesses[0].Key, policy.Witnesses[1].Key.String()
	renamed, retyped := first, policy.Witnesses[1].Key
	renamed.Name, retyped.Type = "alias", receipt.KeyTypeLog
	for _, test := range []struct{ old, replacement, expected string }{
		{"5 party-1 party-2 party-3 party-4 party-5", "5 party-1 party-1 party-1 party-1 party-1", `line 9: member "party-1" is listed more than once`},
		{"group custody 5", "group inner any party-1\ngroup custody 5 inner", "more than once"},
		{second, renamed.String(), "duplicates an earlier key"},
		{second, retyped.String(), "type 0x04"},
		{second, "x" + second, "has ID"},
		{second, "party-2", "name+id+base64"},
		{second, second + " url extra", "3 fields"},
		{"witness party-2", "witness party-1", "already defined"},
		{"witness party-2", "witness none", "already defined"},
		{"custody 5", "custody 0", "threshold"},
		{"custody 5", "custody 8", "threshold"},
		{"custody 5", "custody 05", "threshold"},
		{"custody 5", "custody 5 custody", "not defined"},
		{"quorum custody", "quorum none", "not supported"},
		{"quorum custody", "quorum other", "not defined"},
		{"quorum custody", "quorum custody\nquorum party-1", "second quorum"},
		{"quorum custody", "", "no quorum line"},
		{"quorum custody", "quorum\vcustody", "control character"},
		{"quorum custody", "Quorum custody", "unknown keyword"},
		{"quorum custody", "log " + retyped.String(), "second log"},
		{"log ", "# ", "no log line"},
	} {
		_, err := receipt.ParsePolicy([]byte(strings.Replace(text, test.old, test.replacement, 1)))
		checkError(t, test.replacement, err, test.expected)
	}
}

func TestFormatsAgreeWithReferenceLibraries(t *testing.T) {
	f, cosignedAt := newFixture(t), time.Unix(1_700_000_000, 0)
	view := f.log.PublishAs(protocol.AllParties, cosignedAt)
	logVerifier, err := note.NewVerifier(f.Policy.Log.String())
	if err != nil {
		t.Fatal(err)
	}
	var cosigners []note.Verifier
	for _, witness := range f.Policy.Witnesses {
		verifier, err := formatsnote.NewVerifierForCosignatureV1(witness.Key.String())
		if err != nil {
			t.Fatal(err)
		}
		cosigners = append(cosigners, verifier)
	}
	checkpoint, extension, opened, err := formatslog.ParseCheckpoint(view.Note, view.Origin, logVerifier, cosigners...)
	if err != nil || checkpoint.Size != view.Size || !bytes.Equal(checkpoint.Hash, view.Root[:]) || len(extension) != 0 || len(opened.Sigs) != 8 {
		t.Fatalf("got checkpoint %+v, note %+v and error %v", checkpoint, opened, err)
	}
	if actual, err := formatsnote.CoSigV1Timestamp(opened.Sigs[1]); err != nil || !actual.Equal(cosignedAt) {
		t.Errorf("got timestamp %v and error %v, expected %v", actual, err, cosignedAt)
	}

	// A note that the libraries sign with their own keys satisfies our parser.
	privateKey, publicKey, err := note.GenerateKey(strings.NewReader(strings.Repeat("l", 32)), view.Origin)
	cosignerPrivateKey, cosignerPublicKey, cosignerErr := note.GenerateKey(strings.NewReader(strings.Repeat("w", 32)), "witness.example")
	logSigner, logSignerErr := note.NewSigner(privateKey)
	cosigner, signerErr := formatsnote.NewSignerForCosignatureV1(cosignerPrivateKey)
	cosignerPublicKey, keyErr := formatsnote.VKeyToCosignatureV1(cosignerPublicKey)
	if errs := []error{err, cosignerErr, logSignerErr, signerErr, keyErr}; slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		t.Fatal(errs)
	}
	foreignNote, err := note.Sign(&note.Note{Text: string(checkpoint.Marshal())}, logSigner, cosigner)
	if err != nil {
		t.Fatal(err)
	}
	foreignPolicy := mustParsePolicy(t, "log "+publicKey+"\nwitness w "+cosignerPublicKey+"\nquorum w\n")
	if actual, err := foreignPolicy.VerifyCheckpoint(foreignNote); err != nil || actual.Checkpoint != view.Checkpoint {
		t.Errorf("got checkpoint %+v and error %v, expected %+v", actual, err, view.Checkpoint)
	}

	proof := view.CreateReceipt(200).Proof
	reference := formatsproof.TLogProof{Index: proof.Index, Hashes: proof.Hashes, Checkpoint: proof.Checkpoint}
	if actual, expected := proof.Append(nil), reference.Marshal(); !bytes.Equal(actual, expected) {
		t.Errorf("got proof %q, expected %q", actual, expected)
	}
	reference.ExtraData = []byte("extra")
	if actual, err := receipt.ParseProof(reference.Marshal()); err != nil || !bytes.Equal(actual.Append(nil), proof.Append(nil)) {
		t.Errorf("with extra data: got proof %+v and error %v", actual, err)
	}
}

func FuzzParsePolicy(f *testing.F) {
	f.Add([]byte(createPolicyText()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if policy, err := receipt.ParsePolicy(text); err == nil && (policy.IsQuorum(0) || !policy.IsQuorum(^receipt.WitnessSet(0))) {
			t.Fatal("the quorum is satisfied by no witness, or not by all")
		}
	})
}

func FuzzVerifyCheckpoint(f *testing.F) {
	fixture := newFixture(f)
	f.Add(fixture.view.Note)
	f.Fuzz(func(t *testing.T, text []byte) {
		inspected, err := fixture.Policy.InspectCheckpoint(text)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(text, append(inspected.Body(), '\n')) {
			t.Fatalf("note %q does not start with the canonical body", text)
		}
		if fixture.Policy.CheckSignatures(inspected) == nil && inspected.Checkpoint != fixture.view.Checkpoint {
			t.Fatalf("accepted the unsigned checkpoint %+v", inspected.Checkpoint)
		}
	})
}

func FuzzParseProof(f *testing.F) {
	f.Add(receipt.Proof{Index: 10, Hashes: make([][32]byte, 2), Checkpoint: []byte("note\n")}.Append(nil))
	f.Fuzz(func(t *testing.T, text []byte) {
		if proof, err := receipt.ParseProof(text); err == nil && !bytes.Contains(text, []byte("\nextra ")) && !bytes.Equal(proof.Append(nil), text) {
			t.Fatalf("accepted the non-canonical proof %q", text)
		}
	})
}
