package curve

import "filippo.io/edwards25519"

// AddGeneratorMultiples adds scalars[i]·G to points[i], in variable time.
func AddGeneratorMultiples(points []Point, scalars []edwards25519.Scalar) {
	table := getWideGeneratorTable()
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(points)) {
		entryCount := 0
		for i := start; i < end; i++ {
			entryCount = w.copyEntries(entryCount, table, &scalars[i])
		}
		w.addRuns(points[start:end], entryCount)
	}
}
