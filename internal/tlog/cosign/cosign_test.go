package cosign

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
)

var (
	cluster = protocoltest.NewCluster("example.com/log")
	head    = receipt.Checkpoint{Origin: "example.com/log", Size: 17, Root: [32]byte{1}}
)

func createCheckpoint(parties ...protocol.PartyID) *wire.Checkpoint {
	checkpoint := &wire.Checkpoint{Size: head.Size, Root: head.Root[:]}
	for _, party := range parties {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, Sign(cluster.Genesis, party, cluster.Secrets(party).CosignerKey, head.Size, head.Root, 1000+uint64(party)))
	}
	return checkpoint
}

func TestVerifyQuorum(t *testing.T) {
	if actual, err := VerifyQuorum(cluster.Genesis, createCheckpoint(7, 2, 3, 4, 5)); err != nil || actual != head {
		t.Fatalf("got %+v and error %v, expected %+v", actual, err, head)
	}
	otherOrigin := *cluster.Genesis
	otherOrigin.Origin = "example.com/other"
	for _, test := range []struct {
		expected string
		edit     func(*wire.Checkpoint)
	}{
		{"4 cosignatures", func(c *wire.Checkpoint) { c.Cosignatures = c.Cosignatures[:4] }},
		{"two cosignatures of party-1", func(c *wire.Checkpoint) { c.Cosignatures = createCheckpoint(1, 1, 1, 1, 1).Cosignatures }},
		{"unknown party 257", func(c *wire.Checkpoint) { c.Cosignatures[0].Party = 257 }},
		{"unknown party 0", func(c *wire.Checkpoint) { c.Cosignatures[0] = nil }},
		{"root has 31 bytes", func(c *wire.Checkpoint) { c.Root = c.Root[1:] }},
		{"invalid cosignature of party-1", func(c *wire.Checkpoint) { c.Size++ }},
		{"invalid cosignature of party-7", func(c *wire.Checkpoint) { c.Cosignatures[5].Party = 7 }},
		{"invalid cosignature of party-6", func(c *wire.Checkpoint) { c.Cosignatures[5].Timestamp++ }},
		{"invalid cosignature of party-6", func(c *wire.Checkpoint) { c.Cosignatures[5].Signature = nil }},
		{"invalid cosignature of party-6", func(c *wire.Checkpoint) {
			c.Cosignatures[5] = Sign(&otherOrigin, 6, cluster.Secrets(6).CosignerKey, head.Size, head.Root, 1)
		}},
		// A timestamp that the policy's verifier rejects must not enter a quorum.
		{"invalid cosignature of party-6", func(c *wire.Checkpoint) {
			c.Cosignatures[5] = Sign(cluster.Genesis, 6, cluster.Secrets(6).CosignerKey, head.Size, head.Root, 1<<63)
		}},
	} {
		checkpoint := createCheckpoint(1, 2, 3, 4, 5, 6)
		test.edit(checkpoint)
		if _, err := VerifyQuorum(cluster.Genesis, checkpoint); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v, expected %q", err, test.expected)
		}
	}
	if _, err := VerifyQuorum(cluster.Genesis, nil); err == nil {
		t.Error("accepted a nil checkpoint")
	}
}

func TestFormattedNoteSatisfiesFormattedPolicy(t *testing.T) {
	genesis, logKey := *cluster.Genesis, protocoltest.DeriveKey("log")
	genesis.GetParty(1).PublicURL = "https://one.example/log"
	policy, err := receipt.ParsePolicy(FormatPolicy(&genesis, protocoltest.GetPublicKey(logKey)))
	if err != nil {
		t.Fatal(err)
	}
	if first := policy.Witnesses[0]; policy.LogURL != "https://one.example/log" || first.URL != policy.LogURL || first.Name != "party-1" {
		t.Errorf("got log URL %q and first witness %+v", policy.LogURL, first)
	}
	checkpoint := createCheckpoint(7, 2, 3, 4, 5)
	checkpoint.LogSignature = ed25519.Sign(logKey, head.Body())
	signed, err := policy.VerifyCheckpoint(FormatNote(&genesis, policy.Log.PublicKey, checkpoint))
	if err != nil || signed.Checkpoint != head || signed.Cosigners != 0b1011110 || signed.Cosignatures[0] != (receipt.Cosignature{Witness: 6, Timestamp: 1007}) {
		t.Fatalf("got %+v and error %v", signed, err)
	}
}
