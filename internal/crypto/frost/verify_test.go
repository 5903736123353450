package frost_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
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

func TestVerifyBatchRejectsEveryChangedByte(t *testing.T) {
	batch, verifier := newBatchFixture(defaultSigners, 3, 2).signBatch(), frost.NewVerifier()
	signed := &batch[2]
	for name, data := range map[string][]byte{"signature": signed.Signature, "public key": signed.PublicKey[:], "message": signed.Message[:1]} {
		for i := range data {
			for _, mask := range []byte{0x01, 0x80} {
				data[i] ^= mask
				if verifier.VerifyBatch(batch) {
					t.Errorf("%s with byte %d changed is accepted", name, i)
				}
				data[i] ^= mask
			}
		}
	}
	if !verifier.VerifyBatch(batch) {
		t.Fatal("the unchanged batch is rejected")
	}
}

func TestVerifyBatchRejectsMalleatedSignatures(t *testing.T) {
	f := newBatchFixture(defaultSigners, 200, 1)
	valid := f.signBatch()
	for name, corruptBatch := range map[string]func([]frost.SignedMessage){
		"no witness":      func(batch []frost.SignedMessage) { batch[0].Signature = batch[0].Signature[:ed25519.SignatureSize] },
		"another witness": func(batch []frost.SignedMessage) { copy(batch[0].Signature[64:], batch[1].Signature[64:]) },
		"z plus L": func(batch []frost.SignedMessage) {
			copy(batch[0].Signature[32:], addGroupOrder(batch[0].Signature[32:64]))
		},
		"z exchanged": func(batch []frost.SignedMessage) {
			copy(batch[0].Signature[32:64], valid[199].Signature[32:])
			copy(batch[199].Signature[32:64], valid[0].Signature[32:])
		},
	} {
		batch := slices.Clone(valid)
		for i := range batch {
			batch[i].Signature = slices.Clone(batch[i].Signature)
		}
		if corruptBatch(batch); frost.NewVerifier().VerifyBatch(batch) {
			t.Errorf("%s is accepted", name)
		}
	}
}

// A holder of the whole key can make signatures that only cofactored
// verification accepts. Random weights alone would pass up to half of them.
func TestVerifyBatchRejectsSmallOrderComponents(t *testing.T) {
	secret, nonce := curve.HashToScalar([]byte("secret")), curve.HashToScalar([]byte("nonce"))
	signWithTorsion := func(keyTorsion, nonceTorsion *edwards25519.Point, message []byte) frost.SignedMessage {
		var publicKey, r, witness edwards25519.Point
		publicKey.Add(publicKey.ScalarBaseMult(&secret), keyTorsion)
		r.Add(r.ScalarBaseMult(&nonce), nonceTorsion)
		curve.ComputeWitness(&witness, &nonce)
		z := curve.HashToScalar(slices.Concat(r.Bytes(), publicKey.Bytes(), message))
		signature := slices.Concat(r.Bytes(), z.MultiplyAdd(&z, &secret, &nonce).Bytes(), encodeAffine(witness.Add(&witness, nonceTorsion)))
		return frost.SignedMessage{PublicKey: [32]byte(publicKey.Bytes()), Message: message, Signature: signature}
	}
	verifier, torsionPoints := frost.NewVerifier(), listTorsionPoints()
	for i, keyTorsion := range torsionPoints {
		for j, nonceTorsion := range torsionPoints {
			for attempt := range 16 {
				signed := signWithTorsion(keyTorsion, nonceTorsion, fmt.Append(nil, attempt))
				if isAccepted := verifier.VerifyBatch([]frost.SignedMessage{signed}); isAccepted != (i == 0 && j == 0) {
					t.Fatalf("torsion point %d in the key and %d in R: VerifyBatch returned %t", i, j, isAccepted)
				}
			}
		}
	}
}

func FuzzVerifyBatch(f *testing.F) {
	key, shares := frosttest.Deal("key", protocol.PayoutThreshold)
	f.Add(key.PublicKey[:], []byte("payout"), frosttest.Sign(key, shares, []byte("payout")))
	verifier := frost.NewVerifier()
	f.Fuzz(func(t *testing.T, publicKey, message, signature []byte) {
		signed := frost.SignedMessage{Message: message, Signature: signature}
		copy(signed.PublicKey[:], publicKey)
		if verifier.VerifyBatch([]frost.SignedMessage{signed}) && !ed25519.Verify(signed.PublicKey[:], message, signature[:ed25519.SignatureSize]) {
			t.Fatal("VerifyBatch accepts what crypto/ed25519 rejects")
		}
	})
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
