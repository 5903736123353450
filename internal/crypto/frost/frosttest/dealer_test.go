package frosttest

import (
	"crypto/ed25519"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

func TestEverySufficientSignerSetSigns(t *testing.T) {
	message := []byte("payout")
	for _, threshold := range []int{protocol.PayoutThreshold, protocol.LogThreshold} {
		key, shares := Deal("key", threshold)
		for signers := range protocol.AllParties + 1 {
			signature, err := SignWith(signers, key, shares, message)
			if (err == nil) != (signers.Count() >= threshold) {
				t.Fatalf("threshold %d, signers %v: got error %v", threshold, signers, err)
			}
			if err == nil && !ed25519.Verify(key.PublicKey[:], message, signature[:ed25519.SignatureSize]) {
				t.Fatalf("threshold %d, signers %v: signature is invalid", threshold, signers)
			}
		}
	}
}
