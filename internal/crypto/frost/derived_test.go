package frost_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// signWithDerivedKeys replaces the keys of f with derived ones, and returns every member's shares.
func signWithDerivedKeys(f *batchFixture) (shares [][]byte) {
	keys := make([]derive.Key, len(f.items))
	var publicKeys [][32]byte
	var messages [][]byte
	for i, item := range f.items {
		keys[i] = assert.RequireValue(derive.NewRoot(protocol.Digest{1}, item.Key.PublicKey)).ComputeKey(fmt.Append(nil, "merchant-", i))
		f.items[i].Key = new(frost.NewDerivedKey(item.Key.Commitments, &keys[i]))
		publicKeys, messages = append(publicKeys, keys[i].PublicKey), append(messages, item.Message)
	}
	signingPackage := f.createSession().GetPackage()
	shares = make([][]byte, len(f.members))
	for k, member := range f.members {
		for i, prepared := range assert.RequireValue(frost.PrepareShares(member, frost.Package{Signers: f.signers, Points: signingPackage, PublicKeys: publicKeys, Messages: messages}))[0] {
			shares[k] = assert.RequireValue(frost.AppendShares(shares[k], []frost.ShareInput{{Prepared: &prepared, Secret: &f.signItems[k][i].Share.Secret, Tweak: &keys[i].Tweak, Nonce: &f.nonces[k][i]}}))
		}
	}
	return shares
}

func TestDerivedKeysSignAndNameCulprits(t *testing.T) {
	f := newBatchFixture(defaultSigners, 9, 2)
	shares := signWithDerivedKeys(f)
	for _, form := range []string{"with its root", "with encoded commitments"} {
		session := f.createSession()
		signatures, _, err := session.Aggregate(frost.NewVerifier(), shares)
		if err != nil {
			t.Fatalf("%s: %v", form, err)
		}
		for i, item := range f.items {
			if !ed25519.Verify(item.Key.PublicKey[:], item.Message, signatures[i*frost.SignatureSize:][:frost.SignatureSize]) {
				t.Errorf("%s: signature %d is invalid", form, i)
			}
		}
		corrupted := slices.Clone(shares)
		corrupted[1] = slices.Clone(shares[1])
		corrupted[1][3*frost.ShareSize] ^= 1
		if _, culprits, _ := session.Aggregate(frost.NewVerifier(), corrupted); culprits != protocol.NewPartySet(f.members[1]) {
			t.Errorf("%s: culprits are %v, expected %v", form, culprits, f.members[1])
		}
		for i, item := range f.items {
			f.items[i].Key = &frost.GroupKey{PublicKey: item.Key.PublicKey, Commitments: assert.RequireValue(item.Key.EncodeCommitments())}
		}
	}
}
