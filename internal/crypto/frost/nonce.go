package frost

import (
	"crypto/sha512"
	"crypto/subtle"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/entropy"
)

const seedSize = 32

// Nonce is the secret of one signature share. It holds no pointer, so it can be
// stored in locked memory. AppendShare refuses the zero value.
//
// A Nonce must reach AppendShare at most once: whoever copies one must zero the original.
type Nonce struct {
	// seed expands to the hiding and the binding nonce.
	seed [seedSize]byte
}

// GenerateNoncesAt fills nonces and returns their commitments, CommitmentSize bytes
// each. A nonce serves any key, so entropyState, from entropy.InitializeState,
// replaces the key share in RFC 9591's nonce_generate.
func GenerateNoncesAt(entropyState *[32]byte, nonces []*Nonce) (commitments []byte) {
	commitments = make([]byte, len(nonces)*CommitmentSize)
	curve.ComputeWitnesses(commitments, func(scalars []edwards25519.Scalar, firstIndex int) {
		for i, nonce := range nonces[firstIndex/2:][:len(scalars)/2] {
			entropy.DrawSecret(entropyState, &nonce.seed)
			nonce.expandSeed((*[2]edwards25519.Scalar)(scalars[2*i:]))
		}
	})
	return commitments
}

// expandSeed sets scalars to the hiding and the binding nonce, which are 252 bits of
// each half of H(seed). It leaves secrets on the stack, for the caller to erase.
func (n *Nonce) expandSeed(scalars *[2]edwards25519.Scalar) {
	var input [len(nonceDomain) + seedSize]byte
	copy(input[copy(input[:], nonceDomain):], n.seed[:])
	digest := sha512.Sum512(input[:])
	for i := range scalars {
		curve.SetTruncatedScalar(&scalars[i], (*[curve.ScalarSize]byte)(digest[i*curve.ScalarSize:]))
	}
}

// isZero reports, in constant time, whether the nonce is erased or was never generated.
func (n *Nonce) isZero() bool {
	var zero [seedSize]byte
	return subtle.ConstantTimeCompare(n.seed[:], zero[:]) == 1
}

// Commitment is a signer's validated commitment to one Nonce.
type Commitment struct {
	// witnesses holds those of Dᵢ and Eᵢ, at hidingIndex and bindingIndex.
	witnesses [2]curve.Point
}

// ParseCommitments validates and decodes the output of GenerateNoncesAt.
func ParseCommitments(data []byte) ([]Commitment, error) {
	if len(data)%CommitmentSize != 0 {
		return nil, fmt.Errorf("commitments have %d bytes, expected a multiple of %d", len(data), CommitmentSize)
	}
	commitments := make([]Commitment, len(data)/CommitmentSize)
	temporaries := acquireScratch(len(commitments))
	defer scratches.Put(temporaries)
	witnesses := temporaries.points[:2*len(commitments)]
	if index, err := curve.DecodePoints(witnesses, data, curve.AffineSize); err != nil {
		return nil, fmt.Errorf("commitment %d: %w", index/2, err)
	}
	if index := curve.FindSmallOrder(witnesses); index >= 0 {
		return nil, fmt.Errorf("commitment %d: point has small order", index/2)
	}
	for i := range commitments {
		commitments[i].witnesses = [2]curve.Point(witnesses[2*i:])
	}
	return commitments, nil
}
