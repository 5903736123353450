package dkg

import (
	"crypto/hpke"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

// Each binding is checked by itself, since in a whole dealing either would hide a lack of the other.
func TestProofsAndCiphertextsAreBound(t *testing.T) {
	cluster := protocoltest.NewCluster("example.test/log")
	c := &Ceremony{KeyIDs: []string{"a", "b"}}
	otherCeremony := &Ceremony{KeyIDs: c.KeyIDs, Context: protocol.Digest{1}}
	payload, err := c.createDealing(cluster.Genesis, 1, drawSeed(cluster.Secrets(1).SignerKey), currentShares{})
	if err != nil {
		t.Fatal(err)
	}
	dealing, err := c.SplitDealing(payload)
	if err != nil {
		t.Fatal(err)
	}
	key, err := hpke.NewDHKEMPrivateKey(cluster.Secrets(2).EncryptionKey)
	if err != nil {
		t.Fatal(err)
	}
	ciphertext := dealing.Ciphertexts[1]
	shares, err := c.decryptAsRecipient(key, sharesDomain, 1, 2, ciphertext)
	if err != nil || c.verifyDealing(dealing, 1, 2, shares) != nil {
		t.Fatalf("valid dealing is rejected; decryption error: %v", err)
	}

	swapHalves := func(data []byte) []byte { return slices.Concat(data[len(data)/2:], data[:len(data)/2]) }
	getError := func(_ []byte, err error) error { return err }
	for name, err := range map[string]error{
		"proof for another dealer":         c.verifyDealing(dealing, 3, 2, shares),
		"proof for another ceremony":       otherCeremony.verifyDealing(dealing, 1, 2, shares),
		"proof for another key":            c.verifyDealing(&Dealing{Contributions: swapHalves(dealing.Contributions)}, 1, 2, swapHalves(shares)),
		"shares of another recipient":      c.verifyDealing(dealing, 1, 3, shares),
		"ciphertext of another dealer":     getError(c.decryptAsRecipient(key, sharesDomain, 3, 2, ciphertext)),
		"ciphertext for another recipient": getError(c.decryptAsRecipient(key, sharesDomain, 1, 3, ciphertext)),
		"ciphertext of another ceremony":   getError(otherCeremony.decryptAsRecipient(key, sharesDomain, 1, 2, ciphertext)),
		"shares as a seed":                 getError(c.decryptAsRecipient(key, seedDomain, 1, 2, ciphertext)),
	} {
		if err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
