package dkg_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

// A repeated part would be a commitment or an HPKE ephemeral key that follows
// from crypto/rand alone.
func TestDealingDoesNotFollowFromRandomSource(t *testing.T) {
	cluster := dkgtest.NewCluster(t, protocoltest.NewCluster("entropy"))
	createPayload := func() []byte {
		signer := cluster.NewSigner(1)
		if _, err := signer.Observe(cluster.Log[0].Entry, nil); err != nil {
			t.Fatal(err)
		}
		cryptotest.SetGlobalRandom(t, 1)
		messages, err := signer.GetPendingMessages()
		if err != nil {
			t.Fatal(err)
		}
		return cluster.ParseMessage(messages[0]).Payload
	}
	first, second := createPayload(), createPayload()
	for part := range slices.Chunk(first, 16) {
		if bytes.Contains(second, part) {
			t.Fatalf("both dealings contain %x", part)
		}
	}
}
