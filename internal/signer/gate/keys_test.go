package gate_test

import (
	"crypto/ed25519"
	"testing"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var (
	clusterID           = protocol.Digest{7}
	rootKey, rootShares = frosttest.Deal("root", protocol.PayoutThreshold)
)

// deriveKey returns the key with keyID under rootKey, and each party's share of it.
func deriveKey(clusterID protocol.Digest, keyID string) (*frost.GroupKey, frosttest.Shares) {
	derived := assert.RequireValue(derive.NewRoot(clusterID, rootKey.PublicKey)).ComputeKey([]byte(keyID))
	var shares frosttest.Shares
	for i := range shares {
		secret := assert.RequireValue(new(edwards25519.Scalar).SetCanonicalBytes(rootShares[i].Secret[:]))
		shares[i] = frost.KeyShare{PublicKey: derived.PublicKey, Secret: [32]byte(secret.Add(secret, derived.Tweak.ConvertToLibrary()).Bytes())}
	}
	return new(frost.NewDerivedKey(rootKey.Commitments, &derived)), shares
}

// logRequestOfKeyID is logRequest for an entry that names keyID.
func (a *attempt) logRequestOfKeyID(keyID string, key *frost.GroupKey) {
	record := relaytest.NewRequest(key.PublicKey, message)
	entry := assert.RequireValue(receipt.ParseRequestEntry(record.Entry))
	entry.KeyID = []byte(keyID)
	record.Entry, a.item = entry.Append(nil), frost.Item{Key: key, Message: message}
	a.logRecord(record)
}

func TestDerivedKeySigns(t *testing.T) {
	a := newAttempt(t)
	key, shares := deriveKey(clusterID, "merchant-1")
	a.logRequestOfKeyID("merchant-1", key)
	if signature := assert.RequireValue(a.runSession(t, shares)); !ed25519.Verify(key.PublicKey[:], message, signature) {
		t.Error("the signature is invalid")
	}
}

func TestKeyInANamespaceMustBeTheDerivedOne(t *testing.T) {
	sibling, _ := deriveKey(clusterID, "merchant-2")
	foreign, _ := deriveKey(protocol.Digest{8}, "merchant-1")
	outside, _ := deriveKey(clusterID, "shop-1")
	for _, test := range []struct {
		name, keyID, expected string
		key                   *frost.GroupKey
	}{
		{"the root", "merchant-1", "derives", rootKey},
		{"the root under its own name", "merchant-*", "derives", rootKey},
		{"the root as an independent key", "key-0", "no share", rootKey},
		{"another ID's key", "merchant-1", "derives", sibling},
		{"another cluster's key", "merchant-1", "derives", foreign},
		{"an independent key", "merchant-1", "derives", payoutKey},
		{"an ID outside the namespace", "shop-1", "no share", outside},
	} {
		t.Run(test.name, func(t *testing.T) {
			// An earlier job puts the ID's real key into the gate's cache.
			a := newAttempt(t)
			key, shares := deriveKey(clusterID, "merchant-1")
			a.logRequestOfKeyID("merchant-1", key)
			assert.RequireValue(a.runSession(t, shares))
			a.logRequestOfKeyID(test.keyID, test.key)
			a.requireRefusal(t, test.expected)
		})
	}
}
