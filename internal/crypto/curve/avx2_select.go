//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// halfWordRow is one row of the witness table, by coordinate and half-word. 32 bits of all its
// entries fill four registers. AVX2 can permute only that width by a vector of indexes.
type halfWordRow [len(affineAddend{})][8][1 << (secretWindowBitsAVX2 - 1) / laneCount][laneCount]uint32

var getHalfWordTable = sync.OnceValue(func() []halfWordRow {
	source, table := getWitnessTable(), make([]halfWordRow, countWindows(secretWindowBitsAVX2))
	for rowIndex := range table {
		for magnitude, entry := range source.getRow(uint(rowIndex)) {
			for coordinate := range entry {
				for k := range table[rowIndex][coordinate] {
					table[rowIndex][coordinate][k][magnitude/laneCount][magnitude%laneCount] = binary.LittleEndian.Uint32(entry[coordinate][4*k:])
				}
			}
		}
	}
	return table
})

// These constants spread the bytes of a word over the lanes, in the order 0, 1, 4, 5, 2,
// 3, 6, 7. Interleaving two vectors of that order gives the words of lanes 0 to 3 and 4 to 7.
var (
	magnitudeHalfWords      = [laneCount]uint32{0, 0, 1, 1, 0, 0, 1, 1}
	magnitudeHalfWordShifts = [laneCount]uint32{0, 8, 0, 8, 16, 24, 16, 24}
)

func asHalfWords(values *[laneCount]uint32) *archsimd.Uint32x8 {
	return (*archsimd.Uint32x8)(unsafe.Pointer(values))
}

//go:noinline
func selectMultiplesAVX2(q *addendLanes, row *halfWordRow, magnitudes uint64, halfCount int) {
	one := archsimd.BroadcastUint32x8(1)
	spread := archsimd.BroadcastUint64x4(magnitudes).AsUint32x8().Permute(*asHalfWords(&magnitudeHalfWords))
	indexes := spread.ShiftRight(*asHalfWords(&magnitudeHalfWordShifts))
	// The mask of a register is all ones in the lanes whose entry it holds.
	firstIndexes := indexes.And(archsimd.BroadcastUint32x8(0xff &^ (laneCount - 1)))
	computeMask := func(register uint32) archsimd.Uint32x8 {
		return firstIndexes.Xor(archsimd.BroadcastUint32x8(register * laneCount)).Sub(one).AsInt32x8().ShiftAllRight(31).AsUint32x8()
	}
	mask0, mask1, mask2, mask3 := computeMask(0), computeMask(1), computeMask(2), computeMask(3)
	for coordinate := range row {
		selected := (*[8]archsimd.Uint32x8)(unsafe.Pointer(&q[coordinate])) // The element is its own scratch space.
		for k := range selected {
			registers := (*[4]archsimd.Uint32x8)(unsafe.Pointer(&row[coordinate][k]))
			low := registers[0].Permute(indexes).And(mask0).Xor(registers[1].Permute(indexes).And(mask1))
			high := registers[2].Permute(indexes).And(mask2).Xor(registers[3].Permute(indexes).And(mask3))
			selected[k] = low.Xor(high)
		}
	}
	for coordinate := range q {
		z, h := q[coordinate].asVector(), (*[8]archsimd.Uint32x8)(unsafe.Pointer(&q[coordinate]))
		low0, high0 := h[0].InterleaveLoGrouped(h[1]).AsUint64x4(), h[0].InterleaveHiGrouped(h[1]).AsUint64x4()
		low1, high1 := h[2].InterleaveLoGrouped(h[3]).AsUint64x4(), h[2].InterleaveHiGrouped(h[3]).AsUint64x4()
		low2, high2 := h[4].InterleaveLoGrouped(h[5]).AsUint64x4(), h[4].InterleaveHiGrouped(h[5]).AsUint64x4()
		low3, high3 := h[6].InterleaveLoGrouped(h[7]).AsUint64x4(), h[6].InterleaveHiGrouped(h[7]).AsUint64x4()
		setWordsAVX2(z.getHalf(0), low0, low1, low2, low3)
		if halfCount == 2 {
			setWordsAVX2(z.getHalf(1), high0, high1, high2, high3)
		}
	}
}
