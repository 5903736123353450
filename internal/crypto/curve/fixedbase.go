package curve

import (
	"slices"

	"filippo.io/edwards25519"
)

// fixedBaseTable multiplies one point B without doublings: entry j of row i is
// j·2^(windowBits·i)·B, for each magnitude j of a signed digit.
type fixedBaseTable struct {
	windowBits, rowLength uint
	entries               []affineAddend
}

func newFixedBaseTable(base *Point, windowBits uint) *fixedBaseTable {
	rowCount, rowLength := int(countWindows(windowBits)), 1<<(windowBits-1)+1
	rowBases, rowBase := make([]Point, rowCount), *base
	for i := range rowBases {
		rowBases[i] = rowBase
		rowBase.doublePoint(windowBits)
	}
	multiples, column := make([]Point, rowCount*rowLength), slices.Repeat([]Point{identityPoint}, rowCount)
	for j := range rowLength {
		for i := range column {
			multiples[i*rowLength+j] = column[i]
		}
		AddPoints(column, rowBases)
	}
	table := &fixedBaseTable{windowBits, uint(rowLength), make([]affineAddend, len(multiples))}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.computeAddends(table.entries, multiples)
	return table
}

func (t *fixedBaseTable) getRow(index uint) []affineAddend {
	return t.entries[index*t.rowLength:][:t.rowLength]
}

// copyEntries copies the signed entries whose sum is scalar·B to w.addends, from
// offset on, and returns the next offset. scalar must be public. A table is rarely
// in the cache, and without arithmetic between the loads their misses overlap.
func (w *workspace) copyEntries(offset int, table *fixedBaseTable, scalar *edwards25519.Scalar) int {
	var bits scalarBits
	bits.setScalar(scalar)
	for i := range countWindows(table.windowBits) {
		magnitude, sign := recodeWindow(bits.getWindow(i*table.windowBits), table.windowBits)
		w.addends[offset], w.addendSigns[offset] = table.getRow(i)[magnitude], sign
		offset++
	}
	return offset
}

// addRuns splits the first entryCount of w.addends into runs of equal length, and
// adds one run to each point of group.
func (w *workspace) addRuns(group []Point, entryCount int) {
	runLength := entryCount / len(group)
	w.activeLaneCount = len(group)
	w.loadPoints(&w.point, group)
	var sources [len(affineAddend{})]laneAddresses
	// A vector backend reads every lane of a register that has an active one.
	loadedLaneCount := (len(group) + countParallelLanes() - 1) / countParallelLanes() * countParallelLanes()
	for i := range runLength {
		var signs laneMask
		for lane := range loadedLaneCount {
			index := min(lane, len(group)-1)*runLength + i
			entry := &w.addends[index]
			sources[0][lane], sources[1][lane], sources[2][lane] = &entry[0], &entry[1], &entry[2]
			signs |= w.addendSigns[index] << lane
		}
		for coordinate := range sources {
			w.loadElement(&w.addend[coordinate], &sources[coordinate])
		}
		w.addAddend(&w.point, signs)
	}
	w.storePoints(group, &w.point)
}

// sumEntries returns the sum of the first entryCount of w.addends, a multiple of laneCount.
func (w *workspace) sumEntries(entryCount int) Point {
	partialSums := w.points[:countParallelLanes()]
	for i := range partialSums {
		partialSums[i] = identityPoint
	}
	w.addRuns(partialSums, entryCount)
	for i := 1; i < len(partialSums); i++ {
		partialSums[0].addPoint(&partialSums[i])
	}
	return partialSums[0]
}
