//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// integerLimbs is Σ limbs[i]·2^(51·i) in each lane. Limbs are signed.
type integerLimbs [5]archsimd.Int64x8

// The indexes of the last step of loadTransposedAVX512 and of the first of storeTransposedAVX512.
var (
	evenPairIndexes = [laneCount]uint64{0, 1, 4, 5, 8, 9, 12, 13}
	oddPairIndexes  = [laneCount]uint64{2, 3, 6, 7, 10, 11, 14, 15}
	lowPairIndexes  = [laneCount]uint64{0, 1, 8, 9, 2, 3, 10, 11}
	highPairIndexes = [laneCount]uint64{4, 5, 12, 13, 6, 7, 14, 15}
)

// loadVector replaces the function of archsimd, whose name differs between Go 1.26 and 1.27.
func loadVector(words *[laneCount]uint64) archsimd.Uint64x8 {
	return *(*archsimd.Uint64x8)(unsafe.Pointer(words))
}

func broadcastWord(data []byte) archsimd.Uint64x8 {
	return archsimd.BroadcastUint64x8(binary.LittleEndian.Uint64(data))
}

// loadTransposedAVX512 reads one row for each lane, and returns a vector for each word.
func loadTransposedAVX512(sources []*fp.Elt, rowIndex int) (w0, w1, w2, w3 archsimd.Uint64x8) {
	var zero archsimd.Uint64x8
	sources = sources[:laneCount]
	rows02 := zero.SetLo(*locateRow(sources[0], rowIndex)).SetHi(*locateRow(sources[2], rowIndex))
	rows13 := zero.SetLo(*locateRow(sources[1], rowIndex)).SetHi(*locateRow(sources[3], rowIndex))
	rows46 := zero.SetLo(*locateRow(sources[4], rowIndex)).SetHi(*locateRow(sources[6], rowIndex))
	rows57 := zero.SetLo(*locateRow(sources[5], rowIndex)).SetHi(*locateRow(sources[7], rowIndex))
	lowEven, lowOdd := rows02.InterleaveLoGrouped(rows13), rows02.InterleaveHiGrouped(rows13)
	highEven, highOdd := rows46.InterleaveLoGrouped(rows57), rows46.InterleaveHiGrouped(rows57)
	first, second := loadVector(&evenPairIndexes), loadVector(&oddPairIndexes)
	return lowEven.ConcatPermute(highEven, first), lowOdd.ConcatPermute(highOdd, first),
		lowEven.ConcatPermute(highEven, second), lowOdd.ConcatPermute(highOdd, second)
}

// storeTransposedAVX512 is the inverse of loadTransposedAVX512.
func storeTransposedAVX512(destinations *laneAddresses, rowIndex int, w0, w1, w2, w3 archsimd.Int64x8) {
	storeFourLanes := func(firstLane int, indexes archsimd.Uint64x8) {
		even, odd := w0.ConcatPermute(w2, indexes).AsUint64x8(), w1.ConcatPermute(w3, indexes).AsUint64x8()
		rows02, rows13 := even.InterleaveLoGrouped(odd), even.InterleaveHiGrouped(odd)
		*locateRow(destinations[firstLane], rowIndex) = rows02.GetLo()
		*locateRow(destinations[firstLane+1], rowIndex) = rows13.GetLo()
		*locateRow(destinations[firstLane+2], rowIndex) = rows02.GetHi()
		*locateRow(destinations[firstLane+3], rowIndex) = rows13.GetHi()
	}
	storeFourLanes(0, loadVector(&lowPairIndexes))
	storeFourLanes(4, loadVector(&highPairIndexes))
}

// limbShifts holds the position of limb i + 1 in word i. For a shift by a number, Go 1.26 uses an SSE instruction.
var limbShifts = [4][laneCount]uint64{
	{51, 51, 51, 51, 51, 51, 51, 51}, {38, 38, 38, 38, 38, 38, 38, 38}, {25, 25, 25, 25, 25, 25, 25, 25}, {12, 12, 12, 12, 12, 12, 12, 12},
}

// setWordsAVX512 sets z to the little-endian 256-bit integers (w0, w1, w2, w3), reduced.
func setWordsAVX512(z *integerLimbs, w0, w1, w2, w3 archsimd.Uint64x8) {
	mask := archsimd.BroadcastUint64x8(1<<51 - 1)
	wrapped := w3.AsInt64x8().ShiftAllRight(63).And(archsimd.BroadcastInt64x8(19))
	z[0] = w0.And(mask).AsInt64x8().Add(wrapped)
	z[1] = w0.ShiftRight(loadVector(&limbShifts[0])).Or(w1.ShiftAllLeft(13)).And(mask).AsInt64x8()
	z[2] = w1.ShiftRight(loadVector(&limbShifts[1])).Or(w2.ShiftAllLeft(26)).And(mask).AsInt64x8()
	z[3] = w2.ShiftRight(loadVector(&limbShifts[2])).Or(w3.ShiftAllLeft(39)).And(mask).AsInt64x8()
	z[4] = w3.ShiftRight(loadVector(&limbShifts[3])).And(mask).AsInt64x8()
}

//go:noinline
func loadLimbsAVX512(z *integerLimbs, sources *laneAddresses) {
	w0, w1, w2, w3 := loadTransposedAVX512(sources[:], 0)
	setWordsAVX512(z, w0, w1, w2, w3)
}

//go:noinline
func broadcastLimbsAVX512(z *integerLimbs, value *fp.Elt) {
	setWordsAVX512(z, broadcastWord(value[0:]), broadcastWord(value[8:]), broadcastWord(value[16:]), broadcastWord(value[24:]))
}

//go:noinline
func storeLimbsAVX512(destinations *laneAddresses, x *integerLimbs) {
	w0, w1, w2, w3 := canonicalizeLimbsAVX512(x)
	storeTransposedAVX512(destinations, 0, w0, w1, w2, w3)
}

// laneMaskShifts moves bit i of a laneMask to the sign bit of lane i.
var laneMaskShifts = [laneCount]uint64{63, 62, 61, 60, 59, 58, 57, 56}

// swapLimbsAVX512 uses no mask register: the compiler could fuse one with a load or a
// store, whose memory access would then depend on mask.
//
//go:noinline
func swapLimbsAVX512(x, y *integerLimbs, mask laneMask) {
	selected := archsimd.BroadcastUint64x8(uint64(mask)).ShiftLeft(loadVector(&laneMaskShifts)).AsInt64x8().ShiftAllRight(63)
	swapLimb := func(x, y *archsimd.Int64x8) {
		first, second := *x, *y
		*x, *y = selectBits(selected, second, first), selectBits(selected, first, second)
	}
	swapLimb(&x[0], &y[0])
	swapLimb(&x[1], &y[1])
	swapLimb(&x[2], &y[2])
	swapLimb(&x[3], &y[3])
	swapLimb(&x[4], &y[4])
}

// gatherLimbsAVX512 sets the lanes of p to the records at sources.
//
//go:noinline
func gatherLimbsAVX512(p *pointLanes, sources *laneAddresses) {
	x, y, z, t := p.x.asVector().asIntegers(), p.y.asVector().asIntegers(), p.z.asVector().asIntegers(), p.t.asVector().asIntegers()
	for i := range x {
		w0, w1, w2, w3 := loadTransposedAVX512(sources[:], i)
		x[i], y[i], z[i], t[i] = w0.AsInt64x8(), w1.AsInt64x8(), w2.AsInt64x8(), w3.AsInt64x8()
	}
}

// scatterLimbsAVX512 is the inverse of gatherLimbsAVX512.
//
//go:noinline
func scatterLimbsAVX512(p *pointLanes, destinations *laneAddresses) {
	x, y, z, t := p.x.asVector().asIntegers(), p.y.asVector().asIntegers(), p.z.asVector().asIntegers(), p.t.asVector().asIntegers()
	for i := range x {
		storeTransposedAVX512(destinations, i, x[i], y[i], z[i], t[i])
	}
}
