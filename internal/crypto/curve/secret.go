package curve

import (
	"runtime"
	"sync"

	"filippo.io/edwards25519"
)

// This file holds the only curve operation on secrets. No branch and no memory
// address depends on them. Projective coordinates reveal bits of the scalar, so only
// affine encodings leave it.

// witnessTable holds multiples of G/8, which is the witness of the generator, for the
// digits of getCenteredDigits. Those of s + offset sum to s.
type witnessTable struct {
	*fixedBaseTable
	offset Scalar
}

var getWitnessTable = sync.OnceValue(func() witnessTable { return newWitnessTable(getSecretWindowBits()) })

func newWitnessTable(windowBits uint) witnessTable {
	invertSmall := func(value uint8) *edwards25519.Scalar { return new(edwards25519.Scalar).Invert(NewSmallScalar(value)) }
	divideGenerator := func(divisor uint8) Point {
		return *newPoint(new(edwards25519.Point).ScalarBaseMult(invertSmall(divisor)))
	}
	// offset has 1/2 at the position of each bit of each window.
	offset, half := Scalar{}, ConvertScalar(invertSmall(2))
	for range countWindows(windowBits) * windowBits {
		offset = offset.Add(offset).Add(half)
	}
	return witnessTable{buildTable(divideGenerator(16), divideGenerator(8), windowBits, 1<<(windowBits-1)), offset}
}

// DeriveSecrets fills secrets with those from firstIndex on. firstIndex is even.
type DeriveSecrets func(secrets []Scalar, firstIndex int)

// CopySecrets returns the DeriveSecrets that yields source.
func CopySecrets(source []edwards25519.Scalar) DeriveSecrets {
	return func(secrets []Scalar, firstIndex int) {
		for i := range secrets {
			secrets[i] = ConvertScalar(&source[firstIndex+i])
		}
	}
}

var firstUse sync.Once

// ComputeWitnesses fills encodings with the Affine encoding of (s/8)·G for each
// secret s, in constant time. It erases its temporaries, and the stack frames of
// deriveSecrets, which it calls in the order of the indexes.
func ComputeWitnesses(encodings []byte, deriveSecrets DeriveSecrets) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	// Building the tables can grow the stack, so their first use must precede any secret.
	firstUse.Do(func() { w.eraseTemporaries(0) })
	RunAndEraseStack(func() {
		w.computeWitnesses(encodings, deriveSecrets)
		w.eraseTemporaries(min(len(encodings)/AffineSize, maxInversionSize))
	})
}

func (w *workspace) computeWitnesses(encodings []byte, deriveSecrets DeriveSecrets) {
	locateResult, rowCount := LocateInBytes(encodings, AffineSize), countWindows(getSecretWindowBits())
	for offset, count := 0, len(encodings)/AffineSize; offset < count; offset += maxInversionSize {
		secrets := w.secrets[:min(count-offset, maxInversionSize)]
		deriveSecrets(secrets, offset)
		w.activeLaneCount = min(laneCount, len(secrets))
		for start := 0; start < len(secrets); start += rowGroupCount * laneCount {
			w.multiplyGenerator(w.groups[start/laneCount:], secrets[start:min(start+rowGroupCount*laneCount, len(secrets))], rowCount)
		}
		w.normalizeGroups(offset, len(secrets), func(start, end int) { w.storeAffine(locateResult, start, end) })
	}
}

const (
	// rowGroupCount is the number of groups that use a row of the table while it is in the first-level cache.
	rowGroupCount = 16
	// selectionGroupCount is the number of groups for which one call reads a row.
	selectionGroupCount = 4
)

// selectionMagnitudes has the magnitudes of laneDigits for each group of a selection.
type selectionMagnitudes [selectionGroupCount]uint64

// multiplyGenerator sets the lanes of products to G/8 times the secrets, if rowCount covers
// the whole table. It overwrites secrets.
func (w *workspace) multiplyGenerator(products []pointLanes, secrets []Scalar, rowCount uint) {
	table := getWitnessTable()
	for i, secret := range secrets {
		secrets[i] = secret.Add(table.offset)
	}
	products = products[:(len(secrets)+laneCount-1)/laneCount]
	for group := range products {
		w.scalars[group].loadScalars(secrets[group*laneCount:])
	}
	for rowIndex := range rowCount {
		for first := 0; first < len(products); first += selectionGroupCount {
			sums := products[first:min(first+selectionGroupCount, len(products))]
			var magnitudes selectionMagnitudes
			var signs [selectionGroupCount]laneMask
			for i := range sums {
				digits := w.scalars[first+i].getCenteredDigits(rowIndex, table.windowBits)
				magnitudes[i], signs[i] = digits.magnitudes, digits.signs
			}
			w.selectGeneratorMultiples(&w.selected, len(sums), rowIndex, &magnitudes)
			for i := range sums {
				if rowIndex == 0 {
					w.setSecretAddend(&sums[i], &w.selected[i], signs[i])
				} else {
					w.addSecretAddend(&sums[i], &w.selected[i], signs[i])
				}
			}
		}
	}
}

// eraseTemporaries erases what computeWitnesses wrote to w for pointCount points.
// Go cannot name a register, so it then runs the same kernels on a zero scalar, which
// overwrites the registers that they use and the backend's own temporaries.
func (w *workspace) eraseTemporaries(pointCount int) {
	groupCount := (pointCount + laneCount - 1) / laneCount
	w.temporaries = temporaries{}
	clear(w.secrets[:pointCount])
	clear(w.groups[:groupCount])
	clear(w.prefixes[:groupCount+1])
	w.activeLaneCount = 1
	w.multiplyGenerator(w.groups[:], make([]Scalar, 1), 2)
	w.completeAffine(&w.groups[0])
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
