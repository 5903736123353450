package frost

import (
	"crypto/subtle"
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/entropy"
	"github.com/purlane/custody/internal/crypto/sha2"
)

const (
	seedSize          = 32
	expandedNonceSize = 2 * curve.ScalarSize
)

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
	curve.ComputeWitnesses(commitments, func(scalars []curve.Scalar, firstIndex int) {
		group := nonces[firstIndex/2:][:len(scalars)/2]
		// The seeds pass through the unwritten commitments of the group.
		seeds := commitments[firstIndex*curve.AffineSize:][:len(group)*seedSize]
		defer clear(seeds)
		entropy.DrawSecrets(entropyState, seeds)
		for i, nonce := range group {
			nonce.seed = [seedSize]byte(seeds[i*seedSize:])
		}
		expandNonces(len(group), func(input []byte, i int) []byte { return append(input, group[i].seed[:]...) },
			func(i int, expanded *[expandedNonceSize]byte) { scalars[2*i], scalars[2*i+1] = splitNonce(expanded) })
	})
	return commitments
}

// expandNonces passes H(seed) of each seed to useDigest. The caller must erase the stack.
func expandNonces(count int, appendSeed sha2.AppendInput, useDigest sha2.UseDigest) {
	sha2.Sum512Secrets(count, func(input []byte, i int) []byte { return appendSeed(append(input, nonceDomain...), i) }, useDigest)
}

// splitNonce returns 252 bits of each half of H(seed). Each is within statistical distance 2⁻¹²⁷ of uniform.
func splitNonce(expanded *[expandedNonceSize]byte) (hiding, binding curve.Scalar) {
	return curve.TruncateScalar((*[curve.ScalarSize]byte)(expanded[:])), curve.TruncateScalar((*[curve.ScalarSize]byte)(expanded[curve.ScalarSize:]))
}

// isZero reports, in constant time, whether the nonce is erased or was never generated.
func (n *Nonce) isZero() bool {
	var zero [seedSize]byte
	return subtle.ConstantTimeCompare(n.seed[:], zero[:]) == 1
}

// Commitment is a signer's validated commitment to one Nonce.
type Commitment struct {
	// witnesses holds those of Dᵢ and Eᵢ, at hidingIndex and bindingIndex.
	witnesses [2]curve.Affine
}

// ParseCommitments validates and decodes the output of GenerateNoncesAt.
func ParseCommitments(data []byte) ([]Commitment, error) {
	if len(data)%CommitmentSize != 0 {
		return nil, fmt.Errorf("commitments have %d bytes, expected a multiple of %d", len(data), CommitmentSize)
	}
	commitments := make([]Commitment, len(data)/CommitmentSize)
	if index, err := curve.CheckWitnesses(2*len(commitments), curve.LocateInBytes(data, curve.AffineSize)); err != nil {
		return nil, fmt.Errorf("commitment %d: %w", index/2, err)
	}
	for i := range commitments {
		commitments[i].witnesses = [2]curve.Affine{curve.Affine(data[i*CommitmentSize:]), curve.Affine(data[i*CommitmentSize+curve.AffineSize:])}
	}
	return commitments, nil
}
