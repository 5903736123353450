package curve

import (
	"crypto/rand"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"

	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

const weightSize = 16

// Batch checks many equations of the form s·G = Σ aᵢ·Pᵢ at once, by checking
// their sum under random 127-bit weights. If every Pᵢ is in the prime-order
// subgroup, a batch with a false equation passes with probability 2⁻¹²⁷.
//
// The aᵢ and Pᵢ are handled in variable time.
type Batch struct {
	// The right side is sum, the first termCount terms, and the terms of the curve library's points.
	terms          [maxTermsPerSum]term
	scalars        [maxTermsPerSum]Scalar
	termCount      int
	sum            Point
	libraryScalars []Scalar
	libraryPoints  []edwards25519.Point

	generatorScalar Scalar
	hasSecret       bool

	randomness      [128 * weightSize]byte
	unusedByteCount int
}

// term starts with the Affine encoding of a point. sumTerms may overwrite all of it.
type term [4]fp.Elt

var batches freelist.List[Batch]

// NewBatch returns an empty batch.
func NewBatch() *Batch {
	b := batches.Get()
	b.sum, b.hasSecret, b.unusedByteCount = identityPoint, false, 0
	return b
}

// DrawWeight returns the weight of an equation whose left side is the identity. The
// caller multiplies the right side by that weight and passes it to AddTerm.
func (b *Batch) DrawWeight() Scalar {
	if b.unusedByteCount == 0 {
		rand.Read(b.randomness[:])
		b.unusedByteCount = len(b.randomness)
	}
	b.unusedByteCount -= weightSize
	var encoding [ScalarSize]byte
	copy(encoding[:weightSize], b.randomness[b.unusedByteCount:])
	encoding[weightSize-1] &= 0x7f // The signed digits then end at bit 128.
	return TruncateScalar(&encoding)
}

// AddPublicEquation is DrawWeight for an equation with the left side s·G.
func (b *Batch) AddPublicEquation(s Scalar) Scalar {
	weight := b.DrawWeight()
	b.generatorScalar = weight.MultiplyAdd(s, b.generatorScalar)
	return weight
}

// AddEquation is AddPublicEquation for an s that may be secret.
func (b *Batch) AddEquation(s *edwards25519.Scalar) (weight Scalar) {
	b.hasSecret = true
	RunAndEraseStack(func() { weight = b.AddPublicEquation(ConvertScalar(s)) })
	return weight
}

// AddTerm adds scalar·point to the right side. point must be on the curve.
func (b *Batch) AddTerm(scalar Scalar, point *Affine) {
	if b.termCount == len(b.terms) {
		b.flushTerms()
	}
	b.scalars[b.termCount] = scalar
	b.terms[b.termCount][0], b.terms[b.termCount][1] = *point.getX(), *point.getY()
	b.termCount++
}

// AddLibraryTerm is AddTerm for a point of the curve library.
func (b *Batch) AddLibraryTerm(scalar Scalar, point *edwards25519.Point) {
	b.libraryScalars, b.libraryPoints = append(b.libraryScalars, scalar), append(b.libraryPoints, *point)
	if len(b.libraryPoints) == maxInversionSize {
		b.encodeLibraryTerms()
	}
}

func (b *Batch) encodeLibraryTerms() {
	for i, point := range EncodeAll(b.libraryPoints) {
		b.AddTerm(b.libraryScalars[i], &point)
	}
	b.libraryScalars, b.libraryPoints = b.libraryScalars[:0], b.libraryPoints[:0]
}

func (b *Batch) flushTerms() {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	sum := w.sumTerms(b.scalars[:b.termCount], b.terms[:b.termCount])
	b.sum.addPoint(&sum)
	b.termCount = 0
}

// Verify reports whether all equations hold. The batch must not be used again.
func (b *Batch) Verify() bool {
	left, right := b.computeSides()
	return left.Equal(&right) == 1
}

// VerifyTimesCofactor is Verify for 8 times each equation, so the Pᵢ may have any order.
// A caller can pass witnesses, and so check equations about the points that they stand for.
func (b *Batch) VerifyTimesCofactor() bool {
	left, right := b.computeSides()
	return left.MultByCofactor(&left).Equal(right.MultByCofactor(&right)) == 1
}

// computeSides releases the batch.
func (b *Batch) computeSides() (left, right edwards25519.Point) {
	defer batches.Put(b)
	if b.hasSecret {
		var witness Affine
		ComputeWitnesses(witness[:], func(secrets []Scalar, _ int) { secrets[0] = b.generatorScalar })
		if DecodeAffine(&left, &witness) != nil {
			panic(faultMessage)
		}
		left.MultByCofactor(&left)
	} else {
		product := multiplyGeneratorPublicly(b.generatorScalar)
		product.storePoint(&left)
	}
	b.generatorScalar = Scalar{}
	b.encodeLibraryTerms()
	b.flushTerms()
	b.sum.storePoint(&right)
	return left, right
}

// multiplyGeneratorPublicly returns scalar·G, in variable time.
func multiplyGeneratorPublicly(scalar Scalar) Point {
	if scalar == (Scalar{}) {
		return identityPoint
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	return w.sumEntries(w.copyEntries(0, getWideGeneratorTable(), scalar))
}
