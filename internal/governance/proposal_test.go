package governance

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

var (
	cluster      = protocoltest.NewCluster("example.com/governance")
	otherCluster = protocoltest.NewCluster("example.com/other")
	startTime    = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
)

func derivePublicKey(label string) ed25519.PublicKey {
	return protocoltest.GetPublicKey(protocoltest.DeriveKey(label))
}

func proposeAt(created time.Time, operations ...Operation) *Proposal {
	return assert.RequireValue(NewProposalAt(cluster.Genesis, created, created.Add(time.Hour), operations...))
}

func collectApprovals(proposal *Proposal, count int) (approvals []Approval) {
	for _, party := range protocol.AllParties.ListMembers()[:count] {
		approvals = append(approvals, proposal.Approve(party, cluster.Secrets(party).OperatorKey))
	}
	return approvals
}

func TestEachOperationNeedsItsQuorum(t *testing.T) {
	keyIDs, publicKey := []string{"a"}, derivePublicKey("s")
	for _, test := range []struct {
		quorum     int
		operations []Operation
	}{
		{5, []Operation{CreateKeys(keyIDs)}},
		{5, []Operation{AddSubmitter("s", publicKey)}},
		{5, []Operation{RotateSubmitter("s", publicKey)}},
		{5, []Operation{GrantKeys("s", keyIDs)}},
		{5, []Operation{UnfreezeKeys(keyIDs)}},
		{3, []Operation{FreezeKeys(keyIDs)}},
		{3, []Operation{RevokeSubmitter("s")}},
		{3, []Operation{FreezeKeys(keyIDs), RevokeSubmitter("s")}},
		{5, []Operation{FreezeKeys(keyIDs), GrantKeys("s", keyIDs), RevokeSubmitter("s")}},
	} {
		proposal := proposeAt(startTime, test.operations...)
		for count := range protocol.PartyCount + 1 {
			_, err := ParseBody(cluster.Genesis, MarshalBody(proposal, collectApprovals(proposal, count)), nil)
			if (err == nil) != (count >= test.quorum) {
				t.Errorf("%v with %d approvals: error is %v, quorum is %d", test.operations, count, err, test.quorum)
			}
		}
	}
}

func TestApprovalCountsOnlyForItsPartyProposalAndCluster(t *testing.T) {
	freeze := FreezeKeys([]string{"a"})
	proposal := proposeAt(startTime, freeze)
	valid := collectApprovals(proposal, 3)
	for name, third := range map[string]Approval{
		"repeated party":       valid[0],
		"relabelled party":     {Party: 3, Signature: valid[0].Signature},
		"party 0":              {Party: 0, Signature: valid[2].Signature},
		"party 8":              {Party: 8, Signature: valid[2].Signature},
		"replica's key":        proposal.Approve(3, cluster.Secrets(3).ReplicaKey),
		"identical operations": collectApprovals(proposeAt(startTime, freeze), 3)[2],
	} {
		if _, err := VerifyApprovals(cluster.Genesis, proposal.Bytes, []Approval{valid[0], valid[1], third}); err == nil {
			t.Errorf("%s: approval was counted", name)
		}
	}

	sameOperators := *cluster.Genesis
	sameOperators.Origin = "example.com/staging"
	_, err := VerifyApprovals(&sameOperators, proposal.Bytes, valid)
	assert.CheckErrorText(t, err, "is not valid")
}

func TestCheckAndApprove(t *testing.T) {
	proposal, operatorKey := proposeAt(startTime, UnfreezeKeys([]string{"a"})), cluster.Secrets(4).OperatorKey
	approval := assert.RequireValue(proposal.CheckAndApprove(cluster.Genesis, operatorKey, startTime))
	if err := approval.Verify(cluster.Genesis, proposal.Digest); err != nil || approval.Party != 4 {
		t.Fatalf("approval of %s: %v", approval.Party, err)
	}
	_, err := proposal.CheckAndApprove(cluster.Genesis, operatorKey, startTime.Add(-time.Second))
	assert.CheckErrorText(t, err, "after the local time")
	_, err = proposal.CheckAndApprove(cluster.Genesis, operatorKey, startTime.Add(2*time.Hour))
	assert.CheckErrorText(t, err, "expired")
	_, err = proposal.CheckAndApprove(otherCluster.Genesis, otherCluster.Secrets(4).OperatorKey, startTime)
	assert.CheckErrorText(t, err, "is for cluster")
	_, err = proposal.CheckAndApprove(cluster.Genesis, cluster.Secrets(4).SignerKey, startTime)
	assert.CheckErrorText(t, err, "not the operator key")
}

func TestInvalidProposalIsRefusedWithItsCause(t *testing.T) {
	manyKeys := CreateKeys([]string{"k{1..100000}"})
	for expected, operations := range map[string][]Operation{
		"no operation":                nil,
		"names no key":                {FreezeKeys(nil)},
		"expected one of A-Za-z0-9":   {CreateKeys([]string{"a b{1..3}"})},
		"key_id has 65 bytes":         {CreateKeys([]string{strings.Repeat("k", 63) + "{8..10}"})},
		"descending":                  {CreateKeys([]string{"k{9..1}"})},
		"differently padded":          {CreateKeys([]string{"k{1..009}"})},
		"malformed":                   {CreateKeys([]string{"k{1-9}"})},
		"names more than 100000 keys": {CreateKeys([]string{"k{0..99999999999999}"})},
		"more than 400000 keys":       slices.Repeat([]Operation{manyKeys}, 5),
		"submitter_id has 0 bytes":    {RevokeSubmitter("")},
		"large order":                 {AddSubmitter("s", make(ed25519.PublicKey, ed25519.PublicKeySize))},
		"does not use":                {{Kind: KindRevokeSubmitter, SubmitterID: "s", KeyPatterns: []string{"a"}}},
		"kind 99 is unknown":          {{Kind: 99}},
	} {
		_, err := NewProposalAt(cluster.Genesis, startTime, startTime.Add(time.Hour), operations...)
		assert.CheckErrorText(t, err, expected)
	}
	for _, lifetime := range []time.Duration{0, MaxProposalLifetime + time.Second} {
		_, err := NewProposalAt(cluster.Genesis, startTime, startTime.Add(lifetime), manyKeys)
		assert.CheckErrorText(t, err, "expected a time within")
	}
}

func TestKeyRangesPreserveIDsAndOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var keyIDs []string
		for range rapid.IntRange(1, 5).Draw(t, "runCount") {
			prefix := rapid.SampledFrom([]string{"", "k-", "k0", "1234567890123456789"}).Draw(t, "prefix")
			first, width := rapid.IntRange(0, 105).Draw(t, "first"), rapid.IntRange(0, 4).Draw(t, "width")
			for i := range rapid.IntRange(1, 12).Draw(t, "runLength") {
				keyIDs = append(keyIDs, fmt.Sprintf("%s%0*d", prefix, width, first+i))
			}
		}
		if expanded, err := ExpandKeyPatterns(compressKeyIDs(keyIDs)); err != nil || !slices.Equal(expanded, keyIDs) {
			t.Fatalf("%q expands to %q, error %v", compressKeyIDs(keyIDs), expanded, err)
		}
	})
}

func TestFilesRoundTripAndDescribeEveryField(t *testing.T) {
	original := proposeAt(startTime, CreateKeys([]string{"k-08", "k-09", "k-10", "x"}), AddSubmitter("s", derivePublicKey("s")))
	proposal := assert.RequireValue(ParseProposalPEM(bytes.ReplaceAll(original.MarshalPEM(), []byte("\n"), []byte("\r\n"))))
	text := proposal.Describe(cluster.Genesis)
	for _, expected := range []string{original.Digest.String(), "2027-01-07T13:00:00Z", "5 of 7", "1. create-keys", "key count   4", "k-{08..10}", "submitter   s", "public key  "} {
		if !strings.Contains(text, expected) {
			t.Errorf("description lacks %q:\n%s", expected, text)
		}
	}
	approval := collectApprovals(proposal, 1)[0]
	if parsed := assert.RequireValue(ParseApprovalPEM(approval.MarshalPEM())); parsed != approval {
		t.Errorf("approval is %v, expected %v", parsed, approval)
	}
	_, err := ParseProposalPEM(append(original.MarshalPEM(), original.MarshalPEM()...))
	assert.CheckErrorText(t, err, "exactly one PEM block")
}

func FuzzParseProposal(f *testing.F) {
	f.Add(proposeAt(startTime, CreateKeys([]string{"k{0..9}"}), AddSubmitter("s", derivePublicKey("s")), GrantKeys("s", []string{"k3"})).Bytes)
	f.Add(proposeAt(startTime, RevokeSubmitter("s"), AddSubmitter("t", derivePublicKey("t")), Operation{Kind: KindCopyGrants, SubmitterID: "t", PredecessorID: "s"}).Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		proposal, err := ParseProposal(data)
		if err != nil {
			return
		}
		const operationsOffset = 1 + 32 + nonceSize + 2*8
		if again := proposeAt(startTime, proposal.Operations...); !bytes.Equal(again.Bytes[operationsOffset:], data[operationsOffset:]) {
			t.Fatalf("operations have two encodings: %x and %x", data, again.Bytes)
		}
		_ = NewState(cluster.Genesis).Apply(proposal.CreatedMS, &ApprovedProposal{Proposal: proposal})
	})
}

func FuzzParseBody(f *testing.F) {
	proposal := proposeAt(startTime, FreezeKeys([]string{"a"}))
	approvals := collectApprovals(proposal, 3)
	f.Add(MarshalBody(proposal, approvals))
	f.Add(approvals[0].MarshalPEM())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseApprovalPEM(data)
		if approved, err := ParseBody(cluster.Genesis, data, nil); err == nil && approved.Operations[0].Kind != KindFreezeKeys {
			t.Fatalf("proposal %x passed without its own approvals", approved.Bytes)
		}
	})
}
