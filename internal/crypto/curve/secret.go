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

// DeriveSecrets sets group to the secrets from firstIndex on. firstIndex is even.
type DeriveSecrets func(group []edwards25519.Scalar, firstIndex int)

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
		for start, end := range w.iterateGroups(len(products)) {
			group := w.secrets[:end-start]
			deriveSecrets(group, offset+start)
			w.loadScalars(group)
			w.multiplyGenerator(products[start:end], countWindows(w.getSecretWindowBits()))
		}
		w.encodePoints(products, func(index int) *Affine { return (*Affine)(encodings[(offset+index)*AffineSize:]) })
	}
}

// multiplyGenerator multiplies G/8 by the low windowCount digits of the loaded scalars.
func (w *workspace) multiplyGenerator(products []Point, windowCount uint) {
	w.loadPoints(&w.point, []Point{identityPoint})
	for i := range windowCount {
		digits := w.getDigits(i, w.getSecretWindowBits())
		w.selectGeneratorMultiples(&w.addend, i, digits)
		w.addAddend(&w.point, digits.signs)
	}
	w.storePoints(products, &w.point)
}

// eraseTemporaries erases what computeWitnesses wrote to w for pointCount points.
// Go cannot name a register, so it then runs the same kernels on a zero scalar, which
// overwrites the registers that they use and the backend's own temporaries.
func (w *workspace) eraseTemporaries(pointCount int) {
	w.temporaries = temporaries{}
	clear(w.points[:pointCount])
	clear(w.prefixes[:(pointCount+laneCount-1)/laneCount+1])
	w.activeLaneCount = 1
	w.multiplyGenerator(w.points[:1], 1)
	w.completeAffine(&w.point)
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
