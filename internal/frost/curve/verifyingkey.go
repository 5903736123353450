package curve

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
)

// VerifyingKey is an Ed25519 public key with a table of 81 KiB, for a key that
// verifies many signatures one at a time. It is safe for concurrent use.
type VerifyingKey struct {
	encoding     [CompressedSize]byte
	negatedTable *fixedBaseTable
}

// NewVerifyingKey costs about as much as 15 calls of ed25519.Verify.
func NewVerifyingKey(publicKey ed25519.PublicKey) (*VerifyingKey, error) {
	point, err := new(edwards25519.Point).SetBytes(publicKey)
	if err != nil {
		return nil, fmt.Errorf("decode public key %x: %w", []byte(publicKey), err)
	}
	return &VerifyingKey{[CompressedSize]byte(publicKey), newFixedBaseTable(point.Negate(point))}, nil
}

// VerifySignature returns what ed25519.Verify returns, for every input: it too
// compares R with the encoding of s·G − c·A.
func (k *VerifyingKey) VerifySignature(message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	encodedR := signature[:CompressedSize]
	var response edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[CompressedSize:]); err != nil {
		return false
	}
	challenge := HashToScalar(slices.Concat(encodedR, k.encoding[:], message))
	sum := extendedIdentity
	getGeneratorTable().addPublicMultiple(&sum, &response)
	k.negatedTable.addPublicMultiple(&sum, &challenge)
	var expectedR edwards25519.Point
	sum.storePoint(&expectedR)
	return bytes.Equal(expectedR.Bytes(), encodedR)
}
