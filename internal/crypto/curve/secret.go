package curve

import (
	"runtime"

	"filippo.io/edwards25519"
)

// This file holds the only curve operation on secrets. No branch and no memory
// address depends on them. Projective coordinates reveal bits of the scalar, so only
// affine encodings leave it.

// newWitnessTable returns the multiples of G/8, which is the witness of the generator.
func newWitnessTable(windowBits uint) *fixedBaseTable {
	cofactorInverse := new(edwards25519.Scalar).Invert(NewSmallScalar(8))
	return newFixedBaseTable(NewPoint(new(edwards25519.Point).ScalarBaseMult(cofactorInverse)), windowBits)
}

// DeriveSecrets fills group with the canonical encodings of the secret scalars from
// firstIndex on. firstIndex is even.
type DeriveSecrets func(group []byte, firstIndex int)

// CopySecrets returns the DeriveSecrets that yields secrets.
func CopySecrets(secrets []edwards25519.Scalar) DeriveSecrets {
	return func(group []byte, firstIndex int) {
		for i := range len(group) / ScalarSize {
			copy(group[i*ScalarSize:], secrets[firstIndex+i].Bytes())
		}
	}
}

// ComputeWitnesses fills encodings with the Affine encoding of (s/8)·G for each
// secret s, in constant time. It erases its temporaries, and the stack frames of
// deriveSecrets, which it calls in the order of the indexes.
func ComputeWitnesses(encodings []byte, deriveSecrets DeriveSecrets) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	RunAndEraseStack(func() {
		w.computeWitnesses(encodings, deriveSecrets)
		w.eraseTemporaries(min(len(encodings)/AffineSize, maxInversionSize))
	})
}

func (w *workspace) computeWitnesses(encodings []byte, deriveSecrets DeriveSecrets) {
	for offset, count := 0, len(encodings)/AffineSize; offset < count; offset += maxInversionSize {
		products := w.points[:min(count-offset, maxInversionSize)]
		deriveSecrets(w.secrets[:len(products)*ScalarSize], offset)
		for start := 0; start < len(products); start += rowGroupCount * laneCount {
			end := min(start+rowGroupCount*laneCount, len(products))
			w.multiplyGenerator(products[start:end], w.secrets[start*ScalarSize:], countWindows(w.getSecretWindowBits()))
		}
		w.encodePoints(products, func(index int) *Affine { return (*Affine)(encodings[(offset+index)*AffineSize:]) })
	}
}

// rowGroupCount is the number of groups that use a row of the table while it is in the first-level cache.
const rowGroupCount = 8

// multiplyGenerator sets each product to G/8 times the low windowCount digits of its secret.
func (w *workspace) multiplyGenerator(products []Point, secrets []byte, windowCount uint) {
	for start, end := range w.iterateGroups(len(products)) {
		w.scalars[start/laneCount].loadScalars(end-start, func(bits *scalarBits, lane int) { bits.setBytes(secrets[(start+lane)*ScalarSize:]) })
		w.loadPoints(&w.sums[start/laneCount], []Point{identityPoint})
	}
	for i := range windowCount {
		for start := range w.iterateGroups(len(products)) {
			digits := w.scalars[start/laneCount].getDigits(i, w.getSecretWindowBits())
			w.selectGeneratorMultiples(&w.addend, i, digits)
			w.addSecretAddend(&w.sums[start/laneCount], digits.signs)
		}
	}
	for start, end := range w.iterateGroups(len(products)) {
		w.storePoints(products[start:end], &w.sums[start/laneCount])
	}
}

// eraseTemporaries erases what computeWitnesses wrote to w for pointCount points.
// Go cannot name a register, so it then runs the same kernels on a zero scalar, which
// overwrites the registers that they use and the backend's own temporaries.
func (w *workspace) eraseTemporaries(pointCount int) {
	w.temporaries = temporaries{}
	clear(w.secrets[:pointCount*ScalarSize])
	clear(w.points[:pointCount])
	clear(w.prefixes[:(pointCount+laneCount-1)/laneCount+1])
	w.multiplyGenerator(w.points[:1], new([ScalarSize]byte)[:], 1)
	w.completeAffine(&w.sums[0])
}

// erasedStackSize is the stack depth that RunAndEraseStack erases.
const erasedStackSize = 8 << 10

// RunAndEraseStack calls useSecrets, and then zeroes the frames of that call, which
// must take less than 8 KiB.
//
//go:noinline
func RunAndEraseStack(useSecrets func()) {
	growStack(0)
	useSecrets()
	eraseStack()
}

// growStack reserves erasedStackSize bytes of stack. If the stack grew while it held
// secrets, the runtime would free a copy of them without erasure. index is 0; it only
// keeps the compiler from removing the frame.
//
//go:noinline
func growStack(index int) {
	if index != 0 {
		var frame [erasedStackSize + 256]byte
		runtime.KeepAlive(&frame[index])
	}
}

// eraseStack zeroes the stack below its caller's frame.
//
//go:noinline
func eraseStack() {
	var frame [erasedStackSize]byte
	runtime.KeepAlive(&frame)
}
