//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"
)

const permutedWindowBits = 6

// permutedTable is the generator's table, transposed so that one word of all
// entries of a row fills four registers.
type permutedTable struct {
	// rows is indexed by row, coordinate and word.
	rows [(scalarBitCount + permutedWindowBits) / permutedWindowBits][3][4]permutedWord
	// identity holds the words for magnitude 0, in all lanes.
	identity [3][4]archsimd.Uint64x8
}

// permutedWord holds the word for magnitude m at index m − 1.
type permutedWord [4][laneCount]uint64

var getPermutedTable = sync.OnceValue(func() *permutedTable {
	source, table := newFixedBaseTable(&generatorPoint, permutedWindowBits), new(permutedTable)
	for rowIndex := range table.rows {
		for i, entry := range source.getRow(uint(rowIndex))[1:] {
			for coordinate := range entry {
				for word := range 4 {
					table.rows[rowIndex][coordinate][word][i/laneCount][i%laneCount] = binary.LittleEndian.Uint64(entry[coordinate][8*word:])
				}
			}
		}
	}
	for coordinate, value := range source.getRow(0)[0] {
		for word := range 4 {
			table.identity[coordinate][word] = broadcastWord(value[8*word:])
		}
	}
	return table
})

func (b *backend) getSecretWindowBits() uint {
	if !isVectorEnabled {
		return b.scalarBackend.getSecretWindowBits()
	}
	return permutedWindowBits
}

// magnitudeShifts moves byte i of a word to the low byte of lane i.
var magnitudeShifts = [laneCount]uint64{0, 8, 16, 24, 32, 40, 48, 56}

// selectBits returns the bits of ifSet where mask is 1, and those of ifClear elsewhere.
func selectBits(mask, ifSet, ifClear archsimd.Uint64x8) archsimd.Uint64x8 {
	return ifSet.Xor(ifClear).And(mask).Xor(ifClear)
}

func broadcastWord(data []byte) archsimd.Uint64x8 {
	return archsimd.BroadcastUint64x8(binary.LittleEndian.Uint64(data))
}

// selectGeneratorMultiples loads the whole row, and uses the digits only as the
// indexes of register permutations and in bitwise operations.
func (b *backend) selectGeneratorMultiples(q *addendLanes, rowIndex uint, digits laneDigits) {
	if !isVectorEnabled {
		b.scalarBackend.selectGeneratorMultiples(q, rowIndex, digits)
		return
	}
	table := getPermutedTable()
	row := &table.rows[rowIndex]
	magnitudes := archsimd.BroadcastUint64x8(digits.magnitudes).ShiftRight(loadVector(&magnitudeShifts)).And(archsimd.BroadcastUint64x8(0xff))
	indexes := magnitudes.Sub(archsimd.BroadcastUint64x8(1))
	isZero := indexes.AsInt64x8().ShiftAllRight(63).AsUint64x8()
	isHigh := indexes.AsInt64x8().ShiftAllLeft(59).ShiftAllRight(63).AsUint64x8()
	for coordinate := range row {
		z := q[coordinate].asVector()
		for i := range row[coordinate] {
			word := &row[coordinate][i]
			low := loadVector(&word[0]).ConcatPermute(loadVector(&word[1]), indexes)
			high := loadVector(&word[2]).ConcatPermute(loadVector(&word[3]), indexes)
			z.limbs[i] = selectBits(isZero, table.identity[coordinate][i], selectBits(isHigh, high, low)).AsInt64x8()
		}
	}
	for coordinate := range q {
		z := q[coordinate].asVector() // Its first four limbs hold the selected words.
		z.setWords(z.limbs[0].AsUint64x8(), z.limbs[1].AsUint64x8(), z.limbs[2].AsUint64x8(), z.limbs[3].AsUint64x8())
	}
}
