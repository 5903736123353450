package idindex

import "math/bits"

// scaleFingerprint maps a fingerprint to [0, count), preserving order.
func scaleFingerprint(fingerprint, count uint64) uint64 {
	high, _ := bits.Mul64(fingerprint<<(64-FingerprintBits), count)
	return high
}

// memtable is a hash table of the latest pairs, with linear probing.
type memtable struct {
	// slots stores Index + 1, so that the zero Pair is an empty slot. At most
	// half of the slots are in use.
	slots []Pair
	count int
	// The table has the pairs of the log indexes [begin, end). Its first pair raises begin to its own index.
	begin, end uint64
}

// newMemtable reuses spareSlots, which is nil or from a table of the same capacity that nothing reads any more.
func newMemtable(capacity int, begin uint64, spareSlots []Pair) *memtable {
	slots := spareSlots
	if slots == nil {
		slots = make([]Pair, 2<<bits.Len(uint(capacity-1)))
	}
	// A fresh page that is read before it is written faults twice, and the second fault
	// interrupts the other cores. That was the largest cost of a restart's replay.
	clear(slots)
	return &memtable{slots: slots, begin: begin, end: begin}
}

func (m *memtable) insertPair(pair Pair) {
	if m.count == 0 {
		m.begin = pair.Index
	}
	mask := uint64(len(m.slots) - 1)
	slot := scaleFingerprint(pair.Fingerprint, mask+1)
	for m.slots[slot].Index != 0 {
		slot = (slot + 1) & mask
	}
	m.slots[slot] = Pair{Fingerprint: pair.Fingerprint, Index: pair.Index + 1}
	m.count++
	m.end = pair.Index + 1
}

func (m *memtable) appendCandidates(candidates []Candidate, fingerprints []uint64) []Candidate {
	mask := uint64(len(m.slots) - 1)
	for position, fingerprint := range fingerprints {
		for slot := scaleFingerprint(fingerprint, mask+1); m.slots[slot].Index != 0; slot = (slot + 1) & mask {
			if m.slots[slot].Fingerprint == fingerprint {
				candidates = append(candidates, Candidate{Position: position, Index: m.slots[slot].Index - 1})
			}
		}
	}
	return candidates
}

// listPairs returns the pairs in order of fingerprint. The slots have that order except within
// a cluster of collisions, so an insertion sort takes linear time.
func (m *memtable) listPairs() []Pair {
	pairs := make([]Pair, 0, m.count)
	for _, slot := range m.slots {
		if slot.Index == 0 {
			continue
		}
		position := len(pairs)
		for pairs = pairs[:position+1]; position > 0 && pairs[position-1].Fingerprint > slot.Fingerprint; position-- {
			pairs[position] = pairs[position-1]
		}
		pairs[position] = Pair{Fingerprint: slot.Fingerprint, Index: slot.Index - 1}
	}
	return pairs
}
