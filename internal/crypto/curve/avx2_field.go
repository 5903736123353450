//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// The functions of the AVX2 backend handle one half of the lanes. A slice of addresses
// starts at the first lane of that half.

const halfLaneCount = laneCount / 2

// floatLimbs is Σ limbs[i] in each lane. Limb i is a signed multiple of 2^⌈42.5·i⌉.
type floatLimbs [6]archsimd.Float64x4

// transposeWords treats its arguments as the rows of a matrix, and returns the columns.
func transposeWords(r0, r1, r2, r3 archsimd.Uint64x4) (c0, c1, c2, c3 archsimd.Uint64x4) {
	low02, low13 := r0.SetHi(r2.GetLo()), r1.SetHi(r3.GetLo())
	high02, high13 := r2.SetLo(r0.GetHi()), r3.SetLo(r1.GetHi())
	return low02.InterleaveLoGrouped(low13), low02.InterleaveHiGrouped(low13), high02.InterleaveLoGrouped(high13), high02.InterleaveHiGrouped(high13)
}

// loadTransposedAVX2 reads one row for each lane, and returns a vector for each word.
func loadTransposedAVX2(sources []*fp.Elt, rowIndex int) (w0, w1, w2, w3 archsimd.Uint64x4) {
	return transposeWords(*locateRow(sources[0], rowIndex), *locateRow(sources[1], rowIndex), *locateRow(sources[2], rowIndex), *locateRow(sources[3], rowIndex))
}

// storeTransposedAVX2 is the inverse of loadTransposedAVX2.
func storeTransposedAVX2(destinations []*fp.Elt, rowIndex int, w0, w1, w2, w3 archsimd.Uint64x4) {
	r0, r1, r2, r3 := transposeWords(w0, w1, w2, w3)
	*locateRow(destinations[0], rowIndex), *locateRow(destinations[1], rowIndex) = r0, r1
	*locateRow(destinations[2], rowIndex), *locateRow(destinations[3], rowIndex) = r2, r3
}

//go:noinline
func loadLimbsAVX2(z *floatLimbs, sources []*fp.Elt) {
	w0, w1, w2, w3 := loadTransposedAVX2(sources, 0)
	setWordsAVX2(z, w0, w1, w2, w3)
}

//go:noinline
func broadcastLimbsAVX2(lowHalf, highHalf *floatLimbs, value *fp.Elt) {
	broadcastWord := func(offset int) archsimd.Uint64x4 {
		return archsimd.BroadcastUint64x4(binary.LittleEndian.Uint64(value[offset:]))
	}
	setWordsAVX2(lowHalf, broadcastWord(0), broadcastWord(8), broadcastWord(16), broadcastWord(24))
	// An assignment of the array would use SSE instructions.
	highHalf[0], highHalf[1], highHalf[2] = lowHalf[0], lowHalf[1], lowHalf[2]
	highHalf[3], highHalf[4], highHalf[5] = lowHalf[3], lowHalf[4], lowHalf[5]
}

//go:noinline
func storeLimbsAVX2(destinations []*fp.Elt, x *floatLimbs) {
	w0, w1, w2, w3 := canonicalizeLimbsAVX2(x)
	storeTransposedAVX2(destinations, 0, w0, w1, w2, w3)
}

// halfMaskShifts moves bit i of a laneMask to the sign bits of half-words 2i and 2i + 1.
var halfMaskShifts = [laneCount]uint32{31, 31, 30, 30, 29, 29, 28, 28}

// swapLimbsAVX2 exchanges x and y in the lanes that the low bits of mask select.
//
//go:noinline
func swapLimbsAVX2(x, y *floatLimbs, mask laneMask) {
	// AVX2 has a signed shift only for 32 bits, so both halves of a lane get its bit.
	shifted := archsimd.BroadcastUint32x8(uint32(mask)).ShiftLeft(*asHalfWords(&halfMaskShifts))
	selected := shifted.AsInt32x8().ShiftAllRight(31).AsUint64x4()
	for i := range x {
		first, second := x[i].AsUint64x4(), y[i].AsUint64x4()
		change := first.Xor(second).And(selected)
		x[i], y[i] = first.Xor(change).AsFloat64x4(), second.Xor(change).AsFloat64x4()
	}
}

// gatherLimbsAVX2 sets one half of the lanes of p to the records at sources.
//
//go:noinline
func gatherLimbsAVX2(p *pointLanes, half int, sources []*fp.Elt) {
	x, y, z, t := p.x.asVector().getHalf(half), p.y.asVector().getHalf(half), p.z.asVector().getHalf(half), p.t.asVector().getHalf(half)
	for i := range x {
		w0, w1, w2, w3 := loadTransposedAVX2(sources, i)
		x[i], y[i], z[i], t[i] = w0.AsFloat64x4(), w1.AsFloat64x4(), w2.AsFloat64x4(), w3.AsFloat64x4()
	}
}

// scatterLimbsAVX2 is the inverse of gatherLimbsAVX2.
//
//go:noinline
func scatterLimbsAVX2(p *pointLanes, half int, destinations []*fp.Elt) {
	x, y, z, t := p.x.asVector().getHalf(half), p.y.asVector().getHalf(half), p.z.asVector().getHalf(half), p.t.asVector().getHalf(half)
	for i := range x {
		storeTransposedAVX2(destinations, i, x[i].AsUint64x4(), y[i].AsUint64x4(), z[i].AsUint64x4(), t[i].AsUint64x4())
	}
}
