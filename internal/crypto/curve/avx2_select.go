//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// halfWordTable is the table of G/8, transposed so that 32 bits of all entries of
// a row fill four registers. AVX2 can permute only that width by a vector of indexes.
type halfWordTable struct {
	// rows is indexed by row, coordinate and half-word. Each value is XORed with that of identity.
	rows [(scalarBitCount + secretWindowBitsAVX2) / secretWindowBitsAVX2][3][8]permutedHalfWord
	// identity holds the half-words for magnitude 0, in all lanes.
	identity [3][8][laneCount]uint32
}

// permutedHalfWord holds the half-word for magnitude m at index m − 1.
type permutedHalfWord [4][laneCount]uint32

var getHalfWordTable = sync.OnceValue(func() *halfWordTable {
	source, table := newWitnessTable(secretWindowBitsAVX2), new(halfWordTable)
	for coordinate := range table.identity {
		for k := range table.identity[coordinate] {
			identity := binary.LittleEndian.Uint32(source.getRow(0)[0][coordinate][4*k:])
			for lane := range laneCount {
				table.identity[coordinate][k][lane] = identity
			}
			for rowIndex := range table.rows {
				for i, entry := range source.getRow(uint(rowIndex))[1:] {
					table.rows[rowIndex][coordinate][k][i/laneCount][i%laneCount] = binary.LittleEndian.Uint32(entry[coordinate][4*k:]) ^ identity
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
func selectMultiplesAVX2(q *addendLanes, table *halfWordTable, rowIndex uint, magnitudes uint64, halfCount int) {
	one := archsimd.BroadcastUint32x8(1)
	spread := archsimd.BroadcastUint64x4(magnitudes).AsUint32x8().Permute(*asHalfWords(&magnitudeHalfWords))
	indexes := spread.ShiftRight(*asHalfWords(&magnitudeHalfWordShifts)).And(archsimd.BroadcastUint32x8(0xff)).Sub(one)
	// The mask of a register is all ones in the lanes whose entry it holds. None holds magnitude 0.
	firstIndexes := indexes.And(archsimd.BroadcastUint32x8(0xff &^ (laneCount - 1)))
	computeMask := func(register uint32) archsimd.Uint32x8 {
		return firstIndexes.Xor(archsimd.BroadcastUint32x8(register * laneCount)).Sub(one).AsInt32x8().ShiftAllRight(31).AsUint32x8()
	}
	mask0, mask1, mask2, mask3 := computeMask(0), computeMask(1), computeMask(2), computeMask(3)
	row := &table.rows[rowIndex]
	for coordinate := range row {
		selected := (*[8]archsimd.Uint32x8)(unsafe.Pointer(&q[coordinate])) // The element is its own scratch space.
		for k := range selected {
			registers := (*[4]archsimd.Uint32x8)(unsafe.Pointer(&row[coordinate][k]))
			low := registers[0].Permute(indexes).And(mask0).Xor(registers[1].Permute(indexes).And(mask1))
			high := registers[2].Permute(indexes).And(mask2).Xor(registers[3].Permute(indexes).And(mask3))
			selected[k] = low.Xor(high).Xor(*asHalfWords(&table.identity[coordinate][k]))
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
