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
