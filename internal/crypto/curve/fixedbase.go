package curve

// fixedBaseTable multiplies one point B without doublings: entry j of row i is
// 2^(windowBits·i)·(F + j·B), for each magnitude j of a signed digit. F is the first entry.
type fixedBaseTable struct {
	windowBits, rowLength uint
	entries               []affineAddend
}

// newFixedBaseTable returns the table for the digits of recodeWindow.
func newFixedBaseTable(base *Point, windowBits uint) *fixedBaseTable {
	return buildTable(identityPoint, *base, windowBits, 1<<(windowBits-1)+1)
}

func buildTable(firstEntry, base Point, windowBits, rowLength uint) *fixedBaseTable {
	rowCount := countWindows(windowBits)
	table := &fixedBaseTable{windowBits, rowLength, make([]affineAddend, rowCount*rowLength)}
	firstEntries, rowBases := make([]Point, rowCount), make([]Point, rowCount)
	for i := range rowBases {
		firstEntries[i], rowBases[i] = firstEntry, base
		firstEntry.doublePoint(windowBits)
		base.doublePoint(windowBits)
	}
	multiples := make([]Point, len(table.entries))
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(rowBases)) {
		w.loadPoints(&w.point, firstEntries[start:end])
		w.loadPoints(&w.operand, rowBases[start:end])
		for j := range rowLength {
			w.storePoints(w.points[:], &w.point)
			for lane, multiple := range w.points[:end-start] {
				multiples[uint(start+lane)*rowLength+j] = multiple
			}
			w.addLanes(&w.point, &w.operand, 0)
		}
	}
	w.normalizePoints(len(multiples), w.newPointLoader(multiples), func(start, end int) {
		w.storeAddends(func(lane int) *affineAddend { return getLaneValue(table.entries[start:end], lane) })
	})
	return table
}

func (t *fixedBaseTable) getRow(index uint) []affineAddend {
	return t.entries[index*t.rowLength:][:t.rowLength]
}

// copyEntries copies the signed entries whose sum is scalar·B to w.addends, from
// offset on, and returns the next offset. scalar must be public. A table is rarely
// in the cache, and without arithmetic between the loads their misses overlap.
func (w *workspace) copyEntries(offset int, table *fixedBaseTable, scalar Scalar) int {
	var bits scalarBits
	bits.setScalar(scalar)
	for i := range countWindows(table.windowBits) {
		magnitude, sign := recodeWindow(bits.getWindow(i*table.windowBits), table.windowBits)
		w.addends[offset], w.addendSigns[offset] = table.getRow(i)[magnitude], sign
		offset++
	}
	return offset
}

// addRuns splits the first entryCount of w.addends into runCount runs of equal length, and
// adds one run to each lane of p. Further active lanes repeat the last run.
func (w *workspace) addRuns(p *pointLanes, runCount, entryCount int) {
	runLength := entryCount / runCount
	var sources [len(affineAddend{})]laneAddresses
	// A vector backend reads every lane of a register that has an active one.
	loadedLaneCount := (w.activeLaneCount + countParallelLanes() - 1) / countParallelLanes() * countParallelLanes()
	for i := range runLength {
		var signs laneMask
		for lane := range loadedLaneCount {
			index := min(lane, runCount-1)*runLength + i
			entry := &w.addends[index]
			sources[0][lane], sources[1][lane], sources[2][lane] = &entry[0], &entry[1], &entry[2]
			signs |= w.addendSigns[index] << lane
		}
		for coordinate := range sources {
			w.loadElement(&w.addend[coordinate], &sources[coordinate])
		}
		w.addAddend(p, &w.addend, signs)
	}
}

// sumEntries returns the sum of the first entryCount of w.addends, a multiple of laneCount.
func (w *workspace) sumEntries(entryCount int) Point {
	partialSums := w.points[:countParallelLanes()]
	w.activeLaneCount = len(partialSums)
	w.loadPoints(&w.point, []Point{identityPoint})
	w.addRuns(&w.point, len(partialSums), entryCount)
	w.storePoints(partialSums, &w.point)
	for i := 1; i < len(partialSums); i++ {
		partialSums[0].addPoint(&partialSums[i])
	}
	return partialSums[0]
}
