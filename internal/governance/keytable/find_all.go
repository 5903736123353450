package keytable

// FindAll returns the Number that Find returns for each of count IDs. A search reads four dependent
// cache lines, so it takes each step for a group of IDs, whose misses then overlap.
func (t *Table) FindAll(count int, getID func(i int) []byte) []Number {
	const groupSize = 64
	numbers := make([]Number, count)
	var hashes [groupSize]uint32
	var ids [groupSize][]byte
	for offset := 0; offset < count; offset += groupSize {
		group := numbers[offset:min(offset+groupSize, count)]
		for i := range group {
			hashes[i] = t.index.hashID(getID(offset + i))
		}
		for i := range group {
			group[i] = Absent
			for group[i] = range t.index.iterateCandidates(hashes[i]) {
				break
			}
		}
		for i, number := range group {
			if number != Absent {
				ids[i] = parseID(t.readKey(number))
			}
		}
		for i, number := range group {
			if id := getID(offset + i); number != Absent && string(ids[i]) != string(id) {
				group[i], _ = t.Find(id) // Another ID has the same hash.
			}
		}
	}
	return numbers
}
