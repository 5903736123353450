package curve

import (
	"crypto/rand"

	"filippo.io/edwards25519"
)

const weightSize = 16

// Batch checks many equations of the form s·G = Σ aᵢ·Pᵢ at once, by checking
// their sum under random 128-bit weights. If every Pᵢ is in the prime-order
// subgroup, a batch with a false equation passes with probability 2⁻¹²⁸.
//
// Each s may be secret. The aᵢ and Pᵢ are handled in variable time.
type Batch struct {
	generatorScalar edwards25519.Scalar
	rightSide       *Multiplier

	randomness      [64 * weightSize]byte
	unusedByteCount int
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{rightSide: AcquireMultiplier()} }

// AddEquation adds the left side s·G of an equation and returns its weight. The
// caller multiplies the right side by that weight and passes it to AddTerm.
func (b *Batch) AddEquation(s *edwards25519.Scalar) edwards25519.Scalar {
	if b.unusedByteCount == 0 {
		rand.Read(b.randomness[:])
		b.unusedByteCount = len(b.randomness)
	}
	b.unusedByteCount -= weightSize
	var encoding [ScalarSize]byte
	copy(encoding[:weightSize], b.randomness[b.unusedByteCount:])
	var weight edwards25519.Scalar
	if _, err := weight.SetCanonicalBytes(encoding[:]); err != nil {
		panic(err) // Every 128-bit value is below the group order.
	}
	b.generatorScalar.MultiplyAdd(&weight, s, &b.generatorScalar)
	return weight
}

// AddTerm adds scalar·point to the right side.
func (b *Batch) AddTerm(scalar *edwards25519.Scalar, point *edwards25519.Point) {
	b.rightSide.AddTerm(scalar, point)
}

// Verify reports whether all equations hold. The batch must not be used again.
func (b *Batch) Verify() bool {
	var left, right edwards25519.Point
	b.rightSide.TakeSum(&right)
	b.rightSide.Release()
	MultiplyGenerator(&left, &b.generatorScalar)
	*b = Batch{}
	return left.Equal(&right) == 1
}
