//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

// A permutation of 16-bit values looks up 64 entries for 32 lanes, and one of 64-bit values only
// 16 entries for 8 lanes. So the table holds quarters of limbs, and one lookup serves four groups.

const (
	quarterLaneCount = selectionGroupCount * laneCount
	// A limb of an entry has three whole quarters, and limbTopBits above them.
	limbTopBits = 51 - 3*16
)

// permutedQuarter holds 16 bits of each entry of a row.
type permutedQuarter [1 << (secretWindowBitsAVX512 - 1) / quarterLaneCount][quarterLaneCount]uint16

// quarterWordRow is one row of the witness table, by coordinate.
type quarterWordRow [len(affineAddend{})]struct {
	// topBits holds those of all limbs, the lowest limb first.
	topBits permutedQuarter
	limbs   [len(integerLimbs{})][3]permutedQuarter
}

var getQuarterWordTable = sync.OnceValue(func() []quarterWordRow {
	source, table := getWitnessTable(), make([]quarterWordRow, countWindows(secretWindowBitsAVX512))
	var bits scalarBits
	for rowIndex := range table {
		for magnitude, entry := range source.getRow(uint(rowIndex)) {
			register, lane := magnitude/quarterLaneCount, magnitude%quarterLaneCount
			for coordinate := range entry {
				copy(bits[1:], entry[coordinate][:])
				quarters := &table[rowIndex][coordinate]
				for i := range quarters.limbs {
					limb := bits.getWindow(uint(51*i+1)) & (1<<51 - 1)
					for k := range quarters.limbs[i] {
						quarters.limbs[i][k][register][lane] = uint16(limb >> (16 * k))
					}
					quarters.topBits[register][lane] |= uint16(limb>>48) << (limbTopBits * i)
				}
			}
		}
	}
	return table
})

// These constants move the magnitude of lane 2k + j of group g to quarter 8k + 2g + j. Two rounds
// of interleaving then leave each group's words in one register, in the order of its lanes.
var (
	magnitudeQuarters      = [quarterLaneCount]uint16{0, 0, 4, 4, 8, 8, 12, 12, 1, 1, 5, 5, 9, 9, 13, 13, 2, 2, 6, 6, 10, 10, 14, 14, 3, 3, 7, 7, 11, 11, 15, 15}
	magnitudeQuarterShifts = [quarterLaneCount]uint16{0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8, 0, 8}
)

func loadQuarters(values *[quarterLaneCount]uint16) archsimd.Uint16x32 {
	return *(*archsimd.Uint16x32)(unsafe.Pointer(values))
}

// selectBits returns the bits of ifSet where mask is 1, and those of ifClear elsewhere. The
// compiler makes that one instruction only for signed vectors. Go 1.26 miscompiles a call whose
// ifClear is itself a signed bitwise expression.
func selectBits(mask, ifSet, ifClear archsimd.Int64x8) archsimd.Int64x8 {
	return ifSet.Xor(ifClear).And(mask).Xor(ifClear)
}

//go:noinline
func selectMultiplesAVX512(selected *[selectionGroupCount]addendLanes, row *quarterWordRow, magnitudes *selectionMagnitudes) {
	packed := archsimd.Uint16x32{}.SetLo(*(*archsimd.Uint16x16)(unsafe.Pointer(magnitudes)))
	// A permutation reads only the low six bits of an index.
	indexes := packed.Permute(loadQuarters(&magnitudeQuarters)).ShiftRight(loadQuarters(&magnitudeQuarterShifts))
	hasBit6 := indexes.AsInt16x32().ShiftAllLeft(9).ShiftAllRight(15).AsInt64x8()
	topMask, topShift := archsimd.BroadcastUint16x32(1<<limbTopBits-1), archsimd.BroadcastUint16x32(limbTopBits)
	selectQuarter := func(quarter *permutedQuarter) archsimd.Uint16x32 {
		registers := (*[len(quarter)]archsimd.Uint16x32)(unsafe.Pointer(quarter))
		low, high := registers[0].ConcatPermute(registers[1], indexes), registers[2].ConcatPermute(registers[3], indexes)
		return selectBits(hasBit6, high.AsInt64x8(), low.AsInt64x8()).AsUint16x32()
	}
	for coordinate := range row {
		z0, z1 := selected[0][coordinate].asVector().asIntegers(), selected[1][coordinate].asVector().asIntegers()
		z2, z3 := selected[2][coordinate].asVector().asIntegers(), selected[3][coordinate].asVector().asIntegers()
		topBits := selectQuarter(&row[coordinate].topBits)
		for i := range z0 {
			limb := &row[coordinate].limbs[i]
			q0, q1, q2, q3 := selectQuarter(&limb[0]), selectQuarter(&limb[1]), selectQuarter(&limb[2]), topBits.And(topMask)
			topBits = topBits.ShiftRight(topShift)
			low01, high01 := q0.InterleaveLoGrouped(q1).AsUint32x16(), q2.InterleaveLoGrouped(q3).AsUint32x16()
			low23, high23 := q0.InterleaveHiGrouped(q1).AsUint32x16(), q2.InterleaveHiGrouped(q3).AsUint32x16()
			z0[i], z1[i] = low01.InterleaveLoGrouped(high01).AsInt64x8(), low01.InterleaveHiGrouped(high01).AsInt64x8()
			z2[i], z3[i] = low23.InterleaveLoGrouped(high23).AsInt64x8(), low23.InterleaveHiGrouped(high23).AsInt64x8()
		}
	}
}
