//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"simd/archsimd"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// This file chooses the instruction set of each field operation, and checks the bounds of
// its operands. It has no vector instruction itself: the compiler may use AVX-512 anywhere
// in a function that has one 512-bit value, so no function mixes the two sets.

var (
	isAVX512Enabled = archsimd.X86.AVX512()
	isVectorEnabled = isAVX512Enabled || archsimd.X86.AVX2() && archsimd.X86.FMA()
)

const scalarReason = "the processor has neither AVX-512, nor AVX2 with FMA"

// limbStorage holds the limbs of all lanes, in the layout of either instruction set.
type limbStorage [max(unsafe.Sizeof(integerLimbs{}), 2*unsafe.Sizeof(floatLimbs{})) / 8]uint64

func (s *limbStorage) asIntegers() *integerLimbs { return (*integerLimbs)(unsafe.Pointer(s)) }

// getHalf returns the lanes from halfLaneCount·half on.
func (s *limbStorage) getHalf(half int) *floatLimbs {
	return &(*[2]floatLimbs)(unsafe.Pointer(s))[half&1]
}

// vectorElement is the vector backends' layout of an element.
type vectorElement struct {
	limbStorage
	// termCount is the number of reduced elements that the limbs are a signed sum of.
	// It depends on the sequence of operations, and never on their operands.
	termCount int
	_         [56]byte // keeps the next element aligned to a cache line
}

const elementPadding = unsafe.Sizeof(vectorElement{}) - laneCount*32

func (x *element) asVector() *vectorElement { return (*vectorElement)(unsafe.Pointer(x)) }

// backend overrides each operation of scalarBackend if isVectorEnabled.
type backend struct {
	scratch limbStorage
	records recordTable
	buckets bucketTables
	scalarBackend
}

// countHalves returns the number of AVX2 vectors that the active lanes fill.
func (b *backend) countHalves() int {
	if b.activeLaneCount > halfLaneCount {
		return 2
	}
	return 1
}

// releaseVectorRegisters avoids the penalty that some processors impose on SSE
// instructions while the upper halves of the registers are in use.
func releaseVectorRegisters() {
	if isVectorEnabled {
		archsimd.ClearAVXUpperBits()
	}
}

// countSum sets and returns the termCount of z, which becomes x ± y. It enforces the
// precondition under which kernelgen proves its bounds.
func countSum(z, x, y *element) int {
	termCount := x.asVector().termCount + y.asVector().termCount
	if termCount > maxTermCount {
		panic("curve: an unreduced sum exceeds maxTermCount")
	}
	z.asVector().termCount = termCount
	return termCount
}

// locateRow returns the address that is 32·rowIndex bytes after first, in the same allocation.
func locateRow(first *fp.Elt, rowIndex int) *archsimd.Uint64x4 {
	return (*archsimd.Uint64x4)(unsafe.Add(unsafe.Pointer(first), 32*rowIndex))
}

func (b *backend) loadElement(z *element, sources *laneAddresses) {
	if !isVectorEnabled {
		b.scalarBackend.loadElement(z, sources)
		return
	}
	result := z.asVector()
	result.termCount = 1
	if isAVX512Enabled {
		loadLimbsAVX512(result.asIntegers(), sources)
		return
	}
	for half := range b.countHalves() {
		loadLimbsAVX2(result.getHalf(half), sources[half*halfLaneCount:])
	}
}

func (b *backend) broadcastElement(z *element, value *fp.Elt) {
	if !isVectorEnabled {
		b.scalarBackend.broadcastElement(z, value)
		return
	}
	result := z.asVector()
	result.termCount = 1
	if isAVX512Enabled {
		broadcastLimbsAVX512(result.asIntegers(), value)
		return
	}
	broadcastLimbsAVX2(result.getHalf(0), result.getHalf(1), value)
}

func (b *backend) storeElement(destinations *laneAddresses, x *element) {
	switch {
	case isAVX512Enabled:
		storeLimbsAVX512(destinations, x.asVector().asIntegers())
	case isVectorEnabled:
		for half := range b.countHalves() {
			storeLimbsAVX2(destinations[half*halfLaneCount:], x.asVector().getHalf(half))
		}
	default:
		b.scalarBackend.storeElement(destinations, x)
	}
	releaseVectorRegisters()
}

// fieldOperations holds the most frequent operations of the active backend. The methods that call them are
// inlined, which a choice between three calls is not. That choice took an eighth of a point addition.
var fieldOperations struct {
	setProduct, setSum, setDifference func(b *backend, z, x, y *element)
	setSquare, setSumAndDifference    func(b *backend, x, y *element)
}

func init() {
	o := &fieldOperations
	switch {
	case isAVX512Enabled:
		o.setProduct, o.setSum, o.setDifference = multiplyLimbsAVX512, addLimbsAVX512, subtractLimbsAVX512
		o.setSquare, o.setSumAndDifference = squareLimbsAVX512, addAndSubtractLimbsAVX512
	case isVectorEnabled:
		o.setProduct, o.setSum, o.setDifference = multiplyHalves, addHalves, subtractHalves
		o.setSquare, o.setSumAndDifference = squareHalves, addAndSubtractHalves
	default:
		o.setProduct = func(b *backend, z, x, y *element) { b.scalarBackend.setProduct(z, x, y) }
		o.setSum = func(b *backend, z, x, y *element) { b.scalarBackend.setSum(z, x, y) }
		o.setDifference = func(b *backend, z, x, y *element) { b.scalarBackend.setDifference(z, x, y) }
		o.setSquare = func(b *backend, z, x *element) { b.scalarBackend.setSquare(z, x) }
		o.setSumAndDifference = func(b *backend, x, y *element) { b.scalarBackend.setSumAndDifference(x, y) }
	}
}

func (b *backend) setProduct(z, x, y *element)       { fieldOperations.setProduct(b, z, x, y) }
func (b *backend) setSquare(z, x *element)           { fieldOperations.setSquare(b, z, x) }
func (b *backend) setSum(z, x, y *element)           { fieldOperations.setSum(b, z, x, y) }
func (b *backend) setDifference(z, x, y *element)    { fieldOperations.setDifference(b, z, x, y) }
func (b *backend) setSumAndDifference(x, y *element) { fieldOperations.setSumAndDifference(b, x, y) }

// The next five functions run an AVX2 kernel on each half that has an active lane.

func multiplyHalves(b *backend, z, x, y *element) {
	z.asVector().termCount = 1
	for half := range b.countHalves() {
		multiplyLimbsAVX2(z.asVector().getHalf(half), x.asVector().getHalf(half), y.asVector().getHalf(half), b.scratch.getHalf(0))
	}
}

func squareHalves(b *backend, z, x *element) {
	z.asVector().termCount = 1
	for half := range b.countHalves() {
		squareLimbsAVX2(z.asVector().getHalf(half), x.asVector().getHalf(half), b.scratch.getHalf(0))
	}
}

func addHalves(b *backend, z, x, y *element) {
	countSum(z, x, y)
	for half := range b.countHalves() {
		addLimbsAVX2(z.asVector().getHalf(half), x.asVector().getHalf(half), y.asVector().getHalf(half))
	}
}

func subtractHalves(b *backend, z, x, y *element) {
	countSum(z, x, y)
	for half := range b.countHalves() {
		subtractLimbsAVX2(z.asVector().getHalf(half), x.asVector().getHalf(half), y.asVector().getHalf(half))
	}
}

func addAndSubtractHalves(b *backend, x, y *element) {
	y.asVector().termCount = countSum(x, x, y)
	for half := range b.countHalves() {
		addAndSubtractLimbsAVX2(x.asVector().getHalf(half), y.asVector().getHalf(half))
	}
}

func (b *backend) swapLanes(x, y *element, mask laneMask) {
	if !isVectorEnabled {
		b.scalarBackend.swapLanes(x, y, mask)
		return
	}
	left, right := x.asVector(), y.asVector()
	left.termCount = max(left.termCount, right.termCount)
	right.termCount = left.termCount
	if isAVX512Enabled {
		swapLimbsAVX512(left.asIntegers(), right.asIntegers(), mask)
		return
	}
	for half := range b.countHalves() {
		swapLimbsAVX2(left.getHalf(half), right.getHalf(half), mask>>(half*halfLaneCount))
	}
}

// These give rows of 128 and of 32 entries. A wider window would add about as much to a
// lookup as it saves in additions.
const (
	secretWindowBitsAVX512 = 8
	secretWindowBitsAVX2   = 6
)

// getSecretWindowBits returns the width of the digits of selectGeneratorMultiples.
func getSecretWindowBits() uint {
	switch {
	case isAVX512Enabled:
		return secretWindowBitsAVX512
	case isVectorEnabled:
		return secretWindowBitsAVX2
	}
	return scannedWindowBits
}

// selectGeneratorMultiples loads the whole row, and uses the magnitudes only as the
// indexes of register permutations and in bitwise operations.
func (b *backend) selectGeneratorMultiples(selected *[selectionGroupCount]addendLanes, groupCount int, rowIndex uint, magnitudes *selectionMagnitudes) {
	if !isVectorEnabled {
		b.scalarBackend.selectGeneratorMultiples(selected, groupCount, rowIndex, magnitudes)
		return
	}
	for group := range selected {
		for coordinate := range selected[group] {
			selected[group][coordinate].asVector().termCount = 1
		}
	}
	if isAVX512Enabled {
		selectMultiplesAVX512(selected, &getQuarterWordTable()[rowIndex], magnitudes)
		return
	}
	for group := range groupCount {
		selectMultiplesAVX2(&selected[group], &getHalfWordTable()[rowIndex], magnitudes[group], b.countHalves())
	}
}
