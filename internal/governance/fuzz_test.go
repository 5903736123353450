package governance

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func FuzzParseLedger(f *testing.F) {
	ledger := NewLedger(cluster.Genesis)
	f.Add(marshalLedger(ledger))
	proposal := proposeAt(startTime, CreateKeys([]string{"k{0..3}"}), AddSubmitter("s", derivePublicKey("s")), GrantKeys("s", []string{"k3"}))
	if err := ledger.Apply(proposal.CreatedMS, &ApprovedProposal{Proposal: proposal}); err != nil {
		f.Fatal(err)
	}
	f.Add(marshalLedger(ledger))
	f.Fuzz(func(t *testing.T, data []byte) {
		input := cryptobyte.String(data)
		parsed, err := ParseLedger(cluster.Genesis, &input)
		if err != nil {
			return
		}
		if expected, actual := marshalLedger(parsed), marshalLedger(restoreLedger(parsed)); !bytes.Equal(actual, expected) {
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
	marshalNamespaces := func(ledger *Ledger) []byte {
		var builder cryptobyte.Builder
		ledger.MarshalNamespaces(&builder)
		return builder.BytesOrPanic()
	}
	ledger := newNamespaceLedger(f)
	applyAt(f, ledger, startTime, CreateNamespace("n-", 1), FreezeKeys(firstMerchant))
	f.Add(marshalNamespaces(ledger))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, input := restoreLedger(ledger), cryptobyte.String(data)
		if !parsed.ReadNamespaces(&input) {
			return
		}
		restored, expected := restoreLedger(ledger), marshalNamespaces(parsed)
		if input = expected; !restored.ReadNamespaces(&input) || !bytes.Equal(marshalNamespaces(restored), expected) {
			t.Fatalf("namespaces %x do not survive encoding", expected)
		}
	})
}
