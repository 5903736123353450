package frost_test

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/frost/rfc9591"
	"github.com/purlane/custody/test/assert"
)

// newReferencePackage gives FROST3 without optimization: package rfc9591, which
// reproduces the published vectors, with one binding factor for all signers.
func newReferencePackage(publicKey *edwards25519.Point, message []byte, commitments []rfc9591.Commitment) *rfc9591.SigningPackage {
	hiding, binding := edwards25519.NewIdentityPoint(), edwards25519.NewIdentityPoint()
	var signers byte
	for _, c := range commitments {
		hiding.Add(hiding, c.Hiding)
		binding.Add(binding, c.Binding)
		signers |= 1 << (c.Identifier - 1)
	}
	return &rfc9591.SigningPackage{
		GroupPublicKey: publicKey, Message: message, Commitments: commitments,
		CommonBindingFactor: computeReferenceBindingFactor(signers, hiding, binding, publicKey.Bytes(), message),
	}
}

func computeReferenceBindingFactor(signers byte, hiding, binding *edwards25519.Point, publicKey, message []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat([]byte("custody/FROST3-ED25519-SHA512-v1/rho"), []byte{signers}, hiding.Bytes(), binding.Bytes(), publicKey, message))
	return assert.RequireValue(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
}
