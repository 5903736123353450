package dkg_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

var identities = protocoltest.NewCluster("example.test/log")

const allParties = protocol.AllParties

func createKeyIDs(count int) []string {
	keyIDs := make([]string, count)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprint("key-", i)
	}
	return keyIDs
}

// startPayoutCeremony returns a cluster with a log key and an open ceremony for two keys.
func startPayoutCeremony(t testing.TB) (*dkgtest.Cluster, *dkg.Ceremony) {
	c := dkgtest.NewCluster(t, identities)
	c.RunParties(allParties)
	c.CreateKeys(createKeyIDs(2)...)
	return c, findEntries(t, c, dkg.TypeStart)[1].Ceremony
}

func parseRecord(t testing.TB, record dkgtest.Record) *dkg.Entry {
	t.Helper()
	entry, err := dkg.ParseEntry(identities.Genesis, record.Entry)
	if err != nil {
		t.Fatal(err)
	}
	return entry
}

func findEntries(t testing.TB, c *dkgtest.Cluster, entryType dkg.EntryType) (entries []*dkg.Entry) {
	for _, record := range c.Log {
		if dkg.EntryType(record.Entry[0]) == entryType {
			entries = append(entries, parseRecord(t, record))
		}
	}
	return entries
}

// checkSigning signs with the first and the last key of activation, using signers that have observed the whole log.
func checkSigning(t testing.TB, c *dkgtest.Cluster, activation dkg.Activation, signers protocol.PartySet) {
	t.Helper()
	for _, keyIndex := range []int{0, len(activation.Keys) - 1} {
		key := &activation.Keys[keyIndex]
		var shares frosttest.Shares
		for _, party := range signers.ListMembers() {
			held := c.Signers[party-1].Shares
			index := slices.IndexFunc(held, func(s dkg.Share) bool { return s.PublicKey == key.PublicKey && s.IsLogKey == activation.IsLogKey })
			if index < 0 {
				t.Fatalf("%v has no share of key %d of ceremony %d", party, keyIndex, activation.CeremonyID)
			}
			shares[party-1] = held[index].KeyShare
		}
		message := []byte("payout")
		signature, err := frosttest.SignWith(signers, key, shares, message)
		if err != nil || !ed25519.Verify(key.PublicKey[:], message, signature[:ed25519.SignatureSize]) {
			t.Fatalf("key %d of ceremony %d gives no valid signature with %v: %v", keyIndex, activation.CeremonyID, signers, err)
		}
	}
}

func TestHealthyClusterNeedsNoTimeout(t *testing.T) {
	c := dkgtest.NewCluster(t, identities)
	keyIDs := createKeyIDs(dkg.MaxCeremonyKeys + 1)
	c.CreateKeys(keyIDs...)
	c.RunParties(allParties)

	var activated []string
	publicKeys := make(map[[32]byte]bool)
	for _, activation := range c.Activations {
		if activation.Holders != allParties {
			t.Errorf("ceremony %d has holders %v, expected all", activation.CeremonyID, activation.Holders)
		}
		activated = append(activated, activation.KeyIDs...)
		for _, key := range activation.Keys {
			publicKeys[key.PublicKey] = true
		}
		signers := protocol.NewPartySet(2, 4, 5, 7)
		if activation.IsLogKey {
			signers = signers.With(1)
		}
		if threshold := activation.Keys[0].GetThreshold(); threshold != signers.Count() {
			t.Errorf("ceremony %d has threshold %d, expected %d", activation.CeremonyID, threshold, signers.Count())
		}
		checkSigning(t, c, activation, signers)
	}
	if !slices.Equal(activated, keyIDs) || len(publicKeys) != len(keyIDs)+1 || c.Registry.IsPending(keyIDs[0]) {
		t.Fatalf("activated %d key IDs with %d distinct keys, expected %d and the log key", len(activated), len(publicKeys), len(keyIDs))
	}

	restarted := c.NewSigner(3)
	if messages := c.CollectMessages(restarted); len(messages) != 0 || !slices.Equal(restarted.Shares, c.Signers[2].Shares) {
		t.Fatalf("restarted signer owes %d messages or has different shares", len(messages))
	}
}
