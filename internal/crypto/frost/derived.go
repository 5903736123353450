package frost

import (
	"slices"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/derive"
)

// The sharing polynomial of a derived key is that of its root plus the tweak t, so each
// share is the root's plus t. No party stores such a share: a signer adds t
// when it computes a response, and a verifier subtracts c·t and checks against the root.

// NewDerivedKey returns the group key of a computed key, given the commitments of its root.
// It retains rootCommitments, and does no curve arithmetic.
func NewDerivedKey(rootCommitments []byte, key *derive.Key) GroupKey {
	return GroupKey{PublicKey: key.PublicKey, Commitments: rootCommitments, root: key.Root, tweak: key.Tweak}
}

var cofactorInverse = new(edwards25519.Scalar).Invert(curve.NewSmallScalar(8))

// EncodeCommitments returns the commitments with which the key signs as one that is not derived.
func (k *GroupKey) EncodeCommitments() ([]byte, error) {
	if k.root == nil {
		return k.Commitments, nil
	}
	witness, err := new(edwards25519.Point).SetBytes(k.Commitments[:curve.CompressedSize])
	if err != nil {
		return nil, err
	}
	witness.Add(witness, new(edwards25519.Point).ScalarBaseMult(new(edwards25519.Scalar).Multiply(k.tweak.ConvertToLibrary(), cofactorInverse)))
	return slices.Concat(witness.Bytes(), k.Commitments[curve.CompressedSize:]), nil
}
