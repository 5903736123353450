//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"simd/archsimd"
	"sync"
)

// limbTable is the table of G/8, transposed so that one limb of all entries of a row fills
// eight registers.
type limbTable struct {
	// rows is indexed by row, coordinate and limb.
	rows [(scalarBitCount + secretWindowBitsAVX512) / secretWindowBitsAVX512][3][len(integerLimbs{})]permutedLimb
	// identity holds the limbs for magnitude 0, in all lanes.
	identity [3]integerLimbs
}

// permutedLimb holds the limb for magnitude m, less that of the identity, in lane m − 1.
type permutedLimb [1 << (secretWindowBitsAVX512 - 1) / laneCount]archsimd.Int64x8

var getLimbTable = sync.OnceValue(func() *limbTable {
	source, table := newWitnessTable(secretWindowBitsAVX512), new(limbTable)
	var limbs integerLimbs
	for coordinate := range table.identity {
		broadcastLimbsAVX512(&table.identity[coordinate], &source.getRow(0)[0][coordinate])
		for rowIndex := range table.rows {
			for register := range len(permutedLimb{}) {
				var sources laneAddresses
				for lane := range sources {
					sources[lane] = &source.getRow(uint(rowIndex))[1+register*laneCount+lane][coordinate]
				}
				loadLimbsAVX512(&limbs, &sources)
				for i := range limbs {
					table.rows[rowIndex][coordinate][i][register] = limbs[i].Sub(table.identity[coordinate][i])
				}
			}
		}
	}
	return table
})

// magnitudeShifts moves byte i of a word to the low byte of lane i.
var magnitudeShifts = [laneCount]uint64{0, 8, 16, 24, 32, 40, 48, 56}

// selectBits returns the bits of ifSet where mask is 1, and those of ifClear elsewhere. The
// compiler makes that one instruction only for signed vectors. Go 1.26 miscompiles a call whose
// ifClear is itself a signed bitwise expression.
func selectBits(mask, ifSet, ifClear archsimd.Int64x8) archsimd.Int64x8 {
	return ifSet.Xor(ifClear).And(mask).Xor(ifClear)
}

//go:noinline
func selectMultiplesAVX512(q *addendLanes, table *limbTable, rowIndex uint, magnitudes uint64) {
	row := &table.rows[rowIndex]
	spread := archsimd.BroadcastUint64x8(magnitudes).ShiftRight(loadVector(&magnitudeShifts)).And(archsimd.BroadcastUint64x8(0xff))
	indexes := spread.Sub(archsimd.BroadcastUint64x8(1))
	hasBit4 := indexes.AsInt64x8().ShiftAllLeft(59).ShiftAllRight(63)
	// These select the magnitudes from 33 to 64, and from 1 to 32.
	isHigh := archsimd.BroadcastInt64x8(32).Sub(spread.AsInt64x8()).ShiftAllRight(63).AsUint64x8()
	isLow := archsimd.Int64x8{}.Sub(spread.AsInt64x8()).ShiftAllRight(63).AsUint64x8().Xor(isHigh)
	for coordinate := range row {
		z, identity := q[coordinate].asVector().asIntegers(), &table.identity[coordinate]
		for i := range z {
			limb := &row[coordinate][i]
			low := selectBits(hasBit4, limb[2].ConcatPermute(limb[3], indexes), limb[0].ConcatPermute(limb[1], indexes))
			high := selectBits(hasBit4, limb[6].ConcatPermute(limb[7], indexes), limb[4].ConcatPermute(limb[5], indexes))
			z[i] = low.AsUint64x8().And(isLow).Or(high.AsUint64x8().And(isHigh)).AsInt64x8().Add(identity[i])
		}
	}
}
