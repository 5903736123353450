package frost

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/frost/curve"
)

const (
	seedSize = 32
	tagSize  = 16
)

// Nonce is the secret of one signature share. It holds no pointer, so it can be
// stored in locked memory. The zero value matches no commitment.
//
// A Nonce must reach Sign at most once: whoever copies one must zero the original.
type Nonce struct {
	// seed expands to the hiding and the binding nonce.
	seed [seedSize]byte
	// tag is a MAC of the commitment under seed. It lets Sign recognize its own
	// commitment without storing or recomputing it.
	tag [tagSize]byte
}

// GenerateNonces fills nonces from crypto/rand and returns their commitments,
// CommitmentSize bytes each. A nonce serves any key, so hedgeSecret replaces the
// key share as the protection against a predictable random source.
func GenerateNonces(hedgeSecret *[32]byte, nonces []Nonce) (commitments []byte) {
	witnesses := make([]edwards25519.Point, 2*len(nonces))
	var input [2 * seedSize]byte
	defer clear(input[:])
	copy(input[seedSize:], hedgeSecret[:])
	var scalars [2]edwards25519.Scalar
	defer clear(scalars[:])
	for i := range nonces {
		rand.Read(input[:seedSize])
		nonces[i].seed = sha256.Sum256(input[:])
		nonces[i].expandSeed(&scalars)
		curve.ComputeWitness(&witnesses[2*i], &scalars[0])
		curve.ComputeWitness(&witnesses[2*i+1], &scalars[1])
	}
	commitments = make([]byte, 0, len(nonces)*CommitmentSize)
	for _, encoding := range curve.EncodeAll(witnesses) {
		commitments = append(commitments, encoding[:]...)
	}
	for i := range nonces {
		nonces[i].tag = nonces[i].computeTag(commitments[i*CommitmentSize:][:CommitmentSize])
	}
	return commitments
}

// expandSeed sets scalars to the hiding nonce H3(seed ‖ 0) and the binding nonce H3(seed ‖ 1).
func (n *Nonce) expandSeed(scalars *[2]edwards25519.Scalar) {
	var input [len(nonceDomain) + seedSize + 1]byte
	defer clear(input[:])
	copy(input[copy(input[:], nonceDomain):], n.seed[:])
	for i := range scalars {
		input[len(input)-1] = byte(i)
		scalars[i] = curve.HashToScalar(input[:])
	}
}

// computeTag hashes an input of fixed length, so length extension does not apply.
func (n *Nonce) computeTag(commitment []byte) [tagSize]byte {
	var input [seedSize + CommitmentSize]byte
	defer clear(input[:seedSize])
	copy(input[copy(input[:], n.seed[:]):], commitment)
	digest := sha256.Sum256(input[:])
	return [tagSize]byte(digest[:tagSize])
}

func (n *Nonce) matchesCommitment(commitment []byte) bool {
	tag := n.computeTag(commitment)
	return subtle.ConstantTimeCompare(tag[:], n.tag[:]) == 1
}

// Commitment is a signer's validated commitment to one Nonce.
type Commitment struct {
	encoding [CommitmentSize]byte
}

// ParseCommitments validates and copies the output of GenerateNonces.
func ParseCommitments(data []byte) ([]Commitment, error) {
	if len(data)%CommitmentSize != 0 {
		return nil, fmt.Errorf("commitments have %d bytes, expected a multiple of %d", len(data), CommitmentSize)
	}
	var witness, element edwards25519.Point
	for offset := 0; offset < len(data); offset += curve.AffineSize {
		if err := curve.DecodeAffineWitness(&witness, &element, (*curve.Affine)(data[offset:])); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", offset/CommitmentSize, err)
		}
	}
	commitments := make([]Commitment, len(data)/CommitmentSize)
	for i := range commitments {
		copy(commitments[i].encoding[:], data[i*CommitmentSize:])
	}
	return commitments, nil
}
