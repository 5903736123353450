//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"simd/archsimd"
	"unsafe"
)

var isVectorEnabled = archsimd.X86.AVX512()

const scalarReason = "AVX-512 is not available"

// limbVectors is Σ limbs[i]·2^(51·i) in each lane. Limbs are signed.
type limbVectors [5]archsimd.Int64x8

// vectorElement is the vector backend's layout of an element.
type vectorElement struct {
	limbs limbVectors
	// termCount is the number of reduced elements that limbs is a signed sum of.
	// It depends on the sequence of operations, and never on their operands.
	termCount int
	_         [56]byte // keeps the next element aligned to a cache line
}

const elementPadding = unsafe.Sizeof(vectorElement{}) - laneCount*32

func (x *element) asVector() *vectorElement { return (*vectorElement)(unsafe.Pointer(x)) }

// backend overrides each operation of scalarBackend if the processor has AVX-512.
type backend struct {
	scratch   limbVectors
	suffixSum pointLanes
	hashLanes hashLanes
	records   recordTable
	scalarBackend
}

// releaseVectorRegisters avoids the penalty that some processors impose on SSE
// instructions while the upper halves of the registers are in use.
func releaseVectorRegisters() {
	if isVectorEnabled {
		archsimd.ClearAVXUpperBits()
	}
}

// addTermCounts enforces the precondition under which kernelgen proves its bounds.
func addTermCounts(x, y *vectorElement) int {
	termCount := x.termCount + y.termCount
	if termCount > maxTermCount {
		panic("curve: an unreduced sum exceeds maxTermCount")
	}
	return termCount
}

// setWords sets z to the little-endian 256-bit integers (w0, w1, w2, w3), reduced.
func (z *vectorElement) setWords(w0, w1, w2, w3 archsimd.Uint64x8) {
	mask := archsimd.BroadcastUint64x8(1<<51 - 1)
	wrapped := w3.AsInt64x8().ShiftAllRight(63).And(archsimd.BroadcastInt64x8(19))
	z.limbs[0] = w0.And(mask).AsInt64x8().Add(wrapped)
	z.limbs[1] = w0.ShiftAllRight(51).Or(w1.ShiftAllLeft(13)).And(mask).AsInt64x8()
	z.limbs[2] = w1.ShiftAllRight(38).Or(w2.ShiftAllLeft(26)).And(mask).AsInt64x8()
	z.limbs[3] = w2.ShiftAllRight(25).Or(w3.ShiftAllLeft(39)).And(mask).AsInt64x8()
	z.limbs[4] = w3.ShiftAllRight(12).And(mask).AsInt64x8()
	z.termCount = 1
}

func (b *backend) loadElement(z *element, sources *laneAddresses) {
	if !isVectorEnabled {
		b.scalarBackend.loadElement(z, sources)
		return
	}
	z.asVector().setWords(loadTransposed(sources, 0))
}

func (b *backend) storeElement(destinations *laneAddresses, x *element) {
	if !isVectorEnabled {
		b.scalarBackend.storeElement(destinations, x)
		return
	}
	limbs := &b.scratch
	canonicalizeLimbs(limbs, &x.asVector().limbs)
	storeTransposed(destinations, 0,
		limbs[0].Or(limbs[1].ShiftAllLeft(51)),
		limbs[1].ShiftAllRight(13).Or(limbs[2].ShiftAllLeft(38)),
		limbs[2].ShiftAllRight(26).Or(limbs[3].ShiftAllLeft(25)),
		limbs[3].ShiftAllRight(39).Or(limbs[4].ShiftAllLeft(12)))
	archsimd.ClearAVXUpperBits()
}

func (b *backend) setProduct(z, x, y *element) {
	if !isVectorEnabled {
		b.scalarBackend.setProduct(z, x, y)
		return
	}
	z.asVector().termCount = 1
	multiplyLimbs(&z.asVector().limbs, &x.asVector().limbs, &y.asVector().limbs, &b.scratch)
}

func (b *backend) setSquare(z, x *element) {
	if !isVectorEnabled {
		b.scalarBackend.setSquare(z, x)
		return
	}
	z.asVector().termCount = 1
	squareLimbs(&z.asVector().limbs, &x.asVector().limbs, &b.scratch)
}

func (b *backend) setSum(z, x, y *element) {
	if !isVectorEnabled {
		b.scalarBackend.setSum(z, x, y)
		return
	}
	sum, left, right := z.asVector(), x.asVector(), y.asVector()
	sum.termCount = addTermCounts(left, right)
	for i := range sum.limbs {
		sum.limbs[i] = left.limbs[i].Add(right.limbs[i])
	}
}

func (b *backend) setDifference(z, x, y *element) {
	if !isVectorEnabled {
		b.scalarBackend.setDifference(z, x, y)
		return
	}
	difference, left, right := z.asVector(), x.asVector(), y.asVector()
	difference.termCount = addTermCounts(left, right)
	for i := range difference.limbs {
		difference.limbs[i] = left.limbs[i].Sub(right.limbs[i])
	}
}

func (b *backend) setSumAndDifference(x, y *element) {
	if !isVectorEnabled {
		b.scalarBackend.setSumAndDifference(x, y)
		return
	}
	left, right := x.asVector(), y.asVector()
	left.termCount = addTermCounts(left, right)
	right.termCount = left.termCount
	for i := range left.limbs {
		first, second := left.limbs[i], right.limbs[i]
		left.limbs[i], right.limbs[i] = first.Add(second), first.Sub(second)
	}
}

// laneMaskShifts moves bit i of a laneMask to the sign bit of lane i.
var laneMaskShifts = [laneCount]uint64{63, 62, 61, 60, 59, 58, 57, 56}

// swapLanes uses no mask register: the compiler could fuse one with a load or a
// store, whose memory access would then depend on mask.
func (b *backend) swapLanes(x, y *element, mask laneMask) {
	if !isVectorEnabled {
		b.scalarBackend.swapLanes(x, y, mask)
		return
	}
	left, right := x.asVector(), y.asVector()
	left.termCount = max(left.termCount, right.termCount)
	right.termCount = left.termCount
	selected := archsimd.BroadcastUint64x8(uint64(mask)).ShiftLeft(loadVector(&laneMaskShifts)).AsInt64x8().ShiftAllRight(63)
	for i := range left.limbs {
		first, second := left.limbs[i], right.limbs[i]
		change := first.Xor(second).And(selected)
		left.limbs[i], right.limbs[i] = first.Xor(change), second.Xor(change)
	}
}
