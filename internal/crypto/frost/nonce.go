package frost

import (
	"crypto/subtle"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/entropy"
)

const seedSize = 32

// Nonce is the secret of one signature share. It holds no pointer, so it can be
// stored in locked memory. Sign refuses the zero value.
//
// A Nonce must reach Sign at most once: whoever copies one must zero the original.
type Nonce struct {
	// seed expands to the hiding and the binding nonce.
	seed [seedSize]byte
}

// GenerateNonces fills nonces and returns their commitments, CommitmentSize bytes
// each. A nonce serves any key, so entropyState, from entropy.InitializeState,
// replaces the key share in RFC 9591's nonce_generate.
func GenerateNonces(entropyState *[32]byte, nonces []Nonce) (commitments []byte) {
	pointers := make([]*Nonce, len(nonces))
	for i := range nonces {
		pointers[i] = &nonces[i]
	}
	return GenerateNoncesAt(entropyState, pointers)
}

// GenerateNoncesAt is GenerateNonces for nonces that are not contiguous.
func GenerateNoncesAt(entropyState *[32]byte, nonces []*Nonce) (commitments []byte) {
	witnesses := make([]edwards25519.Point, 2*len(nonces))
	var scalars [2]edwards25519.Scalar
	defer clear(scalars[:])
	for i := range nonces {
		entropy.DrawSecret(entropyState, &nonces[i].seed)
		nonces[i].expandSeed(&scalars)
		curve.ComputeWitness(&witnesses[2*i], &scalars[0])
		curve.ComputeWitness(&witnesses[2*i+1], &scalars[1])
	}
	commitments = make([]byte, 0, len(nonces)*CommitmentSize)
	for _, encoding := range curve.EncodeAll(witnesses) {
		commitments = append(commitments, encoding[:]...)
	}
	return commitments
}

// expandSeed sets scalars to the hiding nonce H(seed ‖ 0) and the binding nonce H(seed ‖ 1).
func (n *Nonce) expandSeed(scalars *[2]edwards25519.Scalar) {
	var input [len(nonceDomain) + seedSize + 1]byte
	defer clear(input[:])
	copy(input[copy(input[:], nonceDomain):], n.seed[:])
	for i := range scalars {
		input[len(input)-1] = byte(i)
		scalars[i] = curve.HashToScalar(input[:])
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
	witnesses [2]edwards25519.Point
}

// ParseCommitments validates and decodes the output of GenerateNonces.
func ParseCommitments(data []byte) ([]Commitment, error) {
	if len(data)%CommitmentSize != 0 {
		return nil, fmt.Errorf("commitments have %d bytes, expected a multiple of %d", len(data), CommitmentSize)
	}
	commitments := make([]Commitment, len(data)/CommitmentSize)
	for j := range 2 * len(commitments) {
		witness := &commitments[j/2].witnesses[j%2]
		if err := curve.DecodeAffine(witness, (*curve.Affine)(data[j*curve.AffineSize:])); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", j/2, err)
		}
		if curve.HasSmallOrder(witness) {
			return nil, fmt.Errorf("commitment %d: point has small order", j/2)
		}
	}
	return commitments, nil
}
