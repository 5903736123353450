package curve

import (
	"crypto/rand"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

const weightSize = 16

// Batch checks many equations of the form s·G = Σ aᵢ·Pᵢ at once, by checking
// their sum under random 127-bit weights. If every Pᵢ is in the prime-order
// subgroup, a batch with a false equation passes with probability 2⁻¹²⁷.
//
// The aᵢ and Pᵢ are handled in variable time.
type Batch struct {
	generatorScalar edwards25519.Scalar
	hasSecret       bool

	// The right side is sum and the first termCount terms.
	sum       Point
	scalars   [maxAddendCount]scalarBits
	points    [maxAddendCount]Point
	termCount int

	randomness      [128 * weightSize]byte
	unusedByteCount int
}

var batches freelist.List[Batch]

// NewBatch returns an empty batch.
func NewBatch() *Batch {
	b := batches.Get()
	b.sum, b.hasSecret, b.unusedByteCount = identityPoint, false, 0
	return b
}

// DrawWeight returns the weight of an equation whose left side is the identity. The
// caller multiplies the right side by that weight and passes it to AddTerm.
func (b *Batch) DrawWeight() (weight edwards25519.Scalar) {
	if b.unusedByteCount == 0 {
		rand.Read(b.randomness[:])
		b.unusedByteCount = len(b.randomness)
	}
	b.unusedByteCount -= weightSize
	var encoding [ScalarSize]byte
	copy(encoding[:weightSize], b.randomness[b.unusedByteCount:])
	encoding[weightSize-1] &= 0x7f // The signed digits then end at bit 128.
	SetTruncatedScalar(&weight, &encoding)
	return weight
}

// AddPublicEquation is DrawWeight for an equation with the left side s·G.
func (b *Batch) AddPublicEquation(s *edwards25519.Scalar) edwards25519.Scalar {
	weight := b.DrawWeight()
	b.generatorScalar.MultiplyAdd(&weight, s, &b.generatorScalar)
	return weight
}

// AddEquation is AddPublicEquation for an s that may be secret.
func (b *Batch) AddEquation(s *edwards25519.Scalar) (weight edwards25519.Scalar) {
	b.hasSecret = true
	RunAndEraseStack(func() { weight = b.AddPublicEquation(s) })
	return weight
}

// AddTerm adds scalar·point to the right side.
func (b *Batch) AddTerm(scalar *edwards25519.Scalar, point *Point) {
	if b.termCount == len(b.points) {
		b.flushTerms()
	}
	b.scalars[b.termCount].setScalar(scalar)
	b.points[b.termCount] = *point
	b.termCount++
}

func (b *Batch) flushTerms() {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	sum := w.sumTerms(b.scalars[:b.termCount], b.points[:b.termCount])
	b.sum.addPoint(&sum)
	b.termCount = 0
}

// Verify reports whether all equations hold. The batch must not be used again.
func (b *Batch) Verify() bool {
	defer batches.Put(b)
	var left, right edwards25519.Point
	if b.hasSecret {
		var witness Affine
		ComputeWitnesses(witness[:], func(group []byte, _ int) { copy(group, b.generatorScalar.Bytes()) })
		if DecodeAffine(&left, &witness) != nil {
			panic(faultMessage)
		}
		left.MultByCofactor(&left)
	} else {
		product := multiplyGeneratorPublicly(&b.generatorScalar)
		product.storePoint(&left)
	}
	b.generatorScalar = edwards25519.Scalar{}
	b.flushTerms()
	b.sum.storePoint(&right)
	return left.Equal(&right) == 1
}

// multiplyGeneratorPublicly returns scalar·G, in variable time.
func multiplyGeneratorPublicly(scalar *edwards25519.Scalar) Point {
	if scalar.Equal(edwards25519.NewScalar()) == 1 {
		return identityPoint
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	return w.sumEntries(w.copyEntries(0, getWideGeneratorTable(), scalar))
}
