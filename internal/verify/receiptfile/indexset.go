package receiptfile

// IndexSet is a set of log indexes. Neighbouring indexes take under one byte each.
type IndexSet map[uint64]uint64

// Contains reports whether index is in the set.
func (s IndexSet) Contains(index uint64) bool { return s[index/64]>>(index%64)&1 == 1 }

// AddIndex adds index, and reports whether it was absent.
func (s IndexSet) AddIndex(index uint64) bool {
	wasAbsent := !s.Contains(index)
	s[index/64] |= 1 << (index % 64)
	return wasAbsent
}
