package frost_test

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/crypto/frost/rfc9591"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// Random weights alone would pass up to half of the signatures under such a key.
func TestAggregateRejectsKeyWithSmallOrderComponent(t *testing.T) {
	for i, torsion := range listTorsionPoints() {
		for range 16 {
			f := newBatchFixture(defaultSigners, 1, 1)
			publicKey := assert.RequireValue(curve.DecodeElement(f.items[0].Key.PublicKey[:]))
			f.items[0].Key.PublicKey = [32]byte(publicKey.Add(publicKey, torsion).Bytes())
			for _, items := range f.signItems {
				items[0].Share.PublicKey = f.items[0].Key.PublicKey
			}
			session := f.createSession()
			if _, _, err := session.Aggregate(frost.NewVerifier(), f.computeShares(session)); (err == nil) != (i == 0) {
				t.Fatalf("torsion point %d in the key: got error %v", i, err)
			}
		}
	}
}

// The batch is large enough for every vector path, and ends in a short group.
func TestBatchChecksCoverEveryItem(t *testing.T) {
	f, verifier := newBatchFixture(defaultSigners, 27, 5), frost.NewVerifier()
	session := f.createSession()
	shares := f.computeShares(session)
	for i := range f.items {
		signingPackage := slices.Clone(session.GetPackage())
		encoding := signingPackage[i*frost.PackageItemSize+frost.CommitmentSumsSize:]
		witness, _ := decodeWitness(encoding)
		copy(encoding, encodeAffine(witness.Add(witness, edwards25519.NewGeneratorPoint())))
		if _, err := frosttest.ComputeShares(f.members[0], f.signers, signingPackage, f.signItems[0], slices.Clone(f.nonces[0])); err == nil {
			t.Errorf("a false R of item %d is accepted", i)
		}
		shares[0][i*frost.ShareSize] ^= 1
		if _, culprits, _ := session.Aggregate(verifier, shares); culprits != protocol.NewPartySet(f.members[0]) {
			t.Errorf("a false share of item %d gives culprits %q", i, culprits)
		}
		shares[0][i*frost.ShareSize] ^= 1
	}
}

func FuzzDecodeElement(f *testing.F) {
	for _, torsion := range listTorsionPoints() {
		f.Add(torsion.Bytes())
		f.Add(new(edwards25519.Point).Add(torsion, edwards25519.NewGeneratorPoint()).Bytes())
	}
	f.Add(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})) // the identity, with y = 1 + p
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := curve.DecodeElement(data)
		if _, expected := rfc9591.DeserializeElement(data); (err == nil) != (expected == nil) {
			t.Fatalf("got error %v, but the reference gives %v", err, expected)
		}
		var element edwards25519.Point
		if curve.DecodeCompressedWitness(&element, data) == nil {
			assert.RequireValue(rfc9591.DeserializeElement(element.Bytes()))
		}
	})
}
