package curve

import (
	"crypto/rand"

	"filippo.io/edwards25519"
)

const (
	weightSize = 16
	// maxPendingTerms keeps the multiplication's tables, 1.5 KiB a term, in the
	// processor's cache, and bounds the memory of a Batch.
	maxPendingTerms = 128
)

// Batch checks many equations of the form s·G = Σ aᵢ·Pᵢ at once, by checking
// their sum under random 128-bit weights. If every Pᵢ is in the prime-order
// subgroup, a batch with a false equation passes with probability 2⁻¹²⁸.
//
// Each s may be secret. The aᵢ and Pᵢ are handled in variable time.
type Batch struct {
	generatorScalar edwards25519.Scalar
	sum             edwards25519.Point

	scalars      [maxPendingTerms]edwards25519.Scalar
	points       [maxPendingTerms]edwards25519.Point
	pendingCount int

	randomness      [64 * weightSize]byte
	unusedByteCount int
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{sum: *identity} }

// AddEquation adds the left side s·G of an equation and returns its weight. The
// caller multiplies the right side by that weight and passes it to AddTerm.
func (b *Batch) AddEquation(s *edwards25519.Scalar) edwards25519.Scalar {
	if b.unusedByteCount == 0 {
		rand.Read(b.randomness[:])
		b.unusedByteCount = len(b.randomness)
	}
	b.unusedByteCount -= weightSize
	var wide [64]byte
	copy(wide[:weightSize], b.randomness[b.unusedByteCount:])
	weight := reduceWide(&wide)
	b.generatorScalar.MultiplyAdd(&weight, s, &b.generatorScalar)
	return weight
}

// AddTerm adds scalar·point to the right side.
func (b *Batch) AddTerm(scalar *edwards25519.Scalar, point *edwards25519.Point) {
	if b.pendingCount == maxPendingTerms {
		b.flushTerms()
	}
	b.scalars[b.pendingCount], b.points[b.pendingCount] = *scalar, *point
	b.pendingCount++
}

// Verify reports whether all equations hold. The batch must not be used again.
func (b *Batch) Verify() bool {
	b.flushTerms()
	var left edwards25519.Point
	left.ScalarBaseMult(&b.generatorScalar)
	b.generatorScalar = edwards25519.Scalar{}
	return left.Equal(&b.sum) == 1
}

func (b *Batch) flushTerms() {
	var scalars [maxPendingTerms]*edwards25519.Scalar
	var points [maxPendingTerms]*edwards25519.Point
	for i := range b.pendingCount {
		scalars[i], points[i] = &b.scalars[i], &b.points[i]
	}
	var product edwards25519.Point
	product.VarTimeMultiScalarMult(scalars[:b.pendingCount], points[:b.pendingCount])
	b.sum.Add(&b.sum, &product)
	b.pendingCount = 0
}
