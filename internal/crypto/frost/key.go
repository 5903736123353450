// Package frost computes batches of threshold Ed25519 signatures with FROST3
// (Ruffing, Ronge, Jin, Schneider-Bensch and Schröder, "ROAST", 2022). As in
// BIP 445, the binding factor also covers the set of signers.
//
// A signer calls GenerateNoncesAt ahead of time, PrepareShares once per batch and
// PreparedShare.AppendShare for each item that it agrees to sign. A
// coordinator calls ParseCommitments, NewSession and Session.Aggregate. Every
// signature has its own nonces and binding factor: a batch shares only arithmetic.
//
// Secret scalars reach only constant-time operations. No function starts a
// goroutine; callers run batches in parallel.
package frost

import (
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/protocol"
)

// Sizes of the encodings, in bytes.
const (
	// CommitmentSize covers the affine witnesses of a hiding and a binding commitment.
	CommitmentSize = 2 * curve.AffineSize
	ShareSize      = curve.ScalarSize
	// SignatureSize covers an Ed25519 signature.
	SignatureSize = curve.CompressedSize + curve.ScalarSize
)

// GroupKey is the public part of a threshold key.
type GroupKey struct {
	PublicKey [32]byte
	// Commitments holds one compressed witness for each coefficient of the
	// sharing polynomial, the constant term first. A derived key has those of its root.
	Commitments []byte

	// root is nil unless the key is derived.
	root  *derive.Root
	tweak curve.Scalar
}

// KeyShare is one party's part of a threshold key. It holds no pointer, so it
// can be stored in locked memory.
type KeyShare struct {
	PublicKey [32]byte
	Secret    [32]byte
}

// NewGroupKeys returns the keys whose VSS commitments have the given witnesses:
// threshold consecutive points for each key.
func NewGroupKeys(witnesses []edwards25519.Point, threshold int) []GroupKey {
	publicKeys := make([]edwards25519.Point, len(witnesses)/threshold)
	for i := range publicKeys {
		publicKeys[i].MultByCofactor(&witnesses[i*threshold])
	}
	encodedWitnesses := curve.EncodeAll(witnesses)
	keys := make([]GroupKey, len(publicKeys))
	for i, publicKey := range curve.EncodeAll(publicKeys) {
		keys[i] = GroupKey{PublicKey: publicKey.Compress(), Commitments: make([]byte, 0, threshold*curve.CompressedSize)}
		for j := range threshold {
			compressed := encodedWitnesses[i*threshold+j].Compress()
			keys[i].Commitments = append(keys[i].Commitments, compressed[:]...)
		}
	}
	return keys
}

// GetThreshold returns the number of parties that a signature needs.
func (k *GroupKey) GetThreshold() int { return len(k.Commitments) / curve.CompressedSize }

// decodeCommitments returns the VSS commitments.
func (k *GroupKey) decodeCommitments() ([]edwards25519.Point, error) {
	if len(k.Commitments) == 0 || len(k.Commitments)%curve.CompressedSize != 0 {
		return nil, fmt.Errorf("key %x has %d bytes of commitments, expected a positive multiple of %d", k.PublicKey, len(k.Commitments), curve.CompressedSize)
	}
	commitments := make([]edwards25519.Point, k.GetThreshold())
	for i := range commitments {
		if err := curve.DecodeCompressedWitness(&commitments[i], k.Commitments[i*curve.CompressedSize:][:curve.CompressedSize]); err != nil {
			return nil, fmt.Errorf("key %x, commitment %d: %w", k.PublicKey, i, err)
		}
	}
	if k.root != nil {
		commitments[0].Add(&commitments[0], new(edwards25519.Point).ScalarBaseMult(k.tweak.ConvertToLibrary()))
	}
	return commitments, nil
}

// VerifyKeyShares checks that shares[i] is the share of keys[i] that belongs to party.
func VerifyKeyShares(party protocol.PartyID, keys []GroupKey, shares []KeyShare) error {
	if len(keys) != len(shares) {
		return fmt.Errorf("got %d key shares for %d keys", len(shares), len(keys))
	}
	var secret edwards25519.Scalar
	defer func() { secret = edwards25519.Scalar{} }()
	batch := curve.NewBatch()
	constantTerms := make([]edwards25519.Point, len(keys))
	for i := range keys {
		commitments, err := keys[i].decodeCommitments()
		if err != nil {
			return err
		}
		if _, err := secret.SetCanonicalBytes(shares[i].Secret[:]); err != nil {
			return fmt.Errorf("key share %d: %w", i, err)
		}
		constantTerms[i] = commitments[0]
		weight, publicShare := batch.AddEquation(&secret), curve.EvaluateCommitments(commitments, uint8(party))
		batch.AddLibraryTerm(weight, &publicShare)
	}
	if !batch.Verify() {
		return errors.New("a key share does not match the commitments of its key")
	}
	for i, encoding := range curve.EncodeAll(constantTerms) {
		if publicKey := encoding.Compress(); publicKey != keys[i].PublicKey || publicKey != shares[i].PublicKey {
			return fmt.Errorf("key share %d has commitments for public key %x, expected %x", i, publicKey, shares[i].PublicKey)
		}
	}
	return nil
}
