//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"
)

// wordTable is the table of G/8, transposed so that one word of all
// entries of a row fills four registers.
type wordTable struct {
	// rows is indexed by row, coordinate and word.
	rows [permutedRowCount][3][4]permutedWord
	// identity holds the words for magnitude 0, in all lanes.
	identity [3][4][laneCount]uint64
}

// permutedWord holds the word for magnitude m at index m − 1.
type permutedWord [4][laneCount]uint64

var getWordTable = sync.OnceValue(func() *wordTable {
	source, table := newWitnessTable(permutedWindowBits), new(wordTable)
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
			for lane := range laneCount {
				table.identity[coordinate][word][lane] = binary.LittleEndian.Uint64(value[8*word:])
			}
		}
	}
	return table
})

// magnitudeShifts moves byte i of a word to the low byte of lane i.
var magnitudeShifts = [laneCount]uint64{0, 8, 16, 24, 32, 40, 48, 56}

//go:noinline
func selectMultiplesAVX512(q *addendLanes, table *wordTable, rowIndex uint, magnitudes uint64) {
	row := &table.rows[rowIndex]
	spread := archsimd.BroadcastUint64x8(magnitudes).ShiftRight(loadVector(&magnitudeShifts)).And(archsimd.BroadcastUint64x8(0xff))
	indexes := spread.Sub(archsimd.BroadcastUint64x8(1))
	isZero := indexes.AsInt64x8().ShiftAllRight(63).AsUint64x8()
	isHigh := indexes.AsInt64x8().ShiftAllLeft(59).ShiftAllRight(63).AsUint64x8()
	for coordinate := range row {
		z := q[coordinate].asVector().asIntegers()
		for i := range row[coordinate] {
			word := &row[coordinate][i]
			low := loadVector(&word[0]).ConcatPermute(loadVector(&word[1]), indexes)
			high := loadVector(&word[2]).ConcatPermute(loadVector(&word[3]), indexes)
			z[i] = selectBitsAVX512(isZero, loadVector(&table.identity[coordinate][i]), selectBitsAVX512(isHigh, high, low)).AsInt64x8()
		}
	}
	for coordinate := range q {
		z := q[coordinate].asVector().asIntegers() // Its first four limbs hold the selected words.
		setWordsAVX512(z, z[0].AsUint64x8(), z[1].AsUint64x8(), z[2].AsUint64x8(), z[3].AsUint64x8())
	}
}
