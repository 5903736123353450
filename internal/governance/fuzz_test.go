package governance

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func FuzzParseState(f *testing.F) {
	state := NewState(cluster.Genesis)
	f.Add(marshalState(state))
	proposal := proposeAt(startTime, CreateKeys([]string{"k{0..3}"}), AddSubmitter("s", derivePublicKey("s")), GrantKeys("s", []string{"k3"}))
	if err := state.Apply(proposal.CreatedMS, &ApprovedProposal{Proposal: proposal}); err != nil {
		f.Fatal(err)
	}
	f.Add(marshalState(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		input := cryptobyte.String(data)
		parsed, err := ParseState(cluster.Genesis, &input)
		if err != nil {
			return
		}
		if expected, actual := marshalState(parsed), marshalState(restoreState(parsed)); !bytes.Equal(actual, expected) {
			t.Fatalf("snapshot %x was restored as %x", expected, actual)
		}
	})
}

func FuzzParseProposalPEM(f *testing.F) {
	f.Add(proposeAt(startTime, FreezeKeys([]string{"a"})).MarshalPEM())
	f.Add(proposeAt(startTime, CreateNamespace("m-", 9), GrantKeys("s", merchants)).MarshalPEM())
	f.Fuzz(func(t *testing.T, text []byte) {
		proposal, err := ParseProposalPEM(text)
		if err != nil {
			return
		}
		if again, err := ParseProposalPEM(proposal.MarshalPEM()); err != nil || again.Digest != proposal.Digest {
			t.Fatalf("proposal %x does not survive encoding: %v", proposal.Bytes, err)
		}
	})
}

func FuzzReadNamespaces(f *testing.F) {
	marshalNamespaces := func(state *State) []byte {
		var builder cryptobyte.Builder
		state.MarshalNamespaces(&builder)
		return builder.BytesOrPanic()
	}
	state := newNamespaceState(f)
	applyAt(f, state, startTime, CreateNamespace("n-", 1), FreezeKeys(firstMerchant))
	f.Add(marshalNamespaces(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, input := restoreState(state), cryptobyte.String(data)
		if !parsed.ReadNamespaces(&input) {
			return
		}
		restored, expected := restoreState(state), marshalNamespaces(parsed)
		if input = expected; !restored.ReadNamespaces(&input) || !bytes.Equal(marshalNamespaces(restored), expected) {
			t.Fatalf("namespaces %x do not survive encoding", expected)
		}
	})
}
