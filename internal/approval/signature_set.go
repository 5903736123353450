package approval

import "math/bits"

// signatureSet is a bit set of the signatures of one section, by their numbers in it.
type signatureSet [MaxSectionSignatures / 64]uint64

func (s *signatureSet) addNumber(number int) { s[number/64] |= 1 << (number % 64) }

func (s signatureSet) containsNumber(number int) bool { return s[number/64]>>(number%64)&1 == 1 }

func (s signatureSet) uniteWith(other signatureSet) signatureSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func (s signatureSet) intersectWith(other signatureSet) signatureSet {
	for i := range s {
		s[i] &= other[i]
	}
	return s
}

func (s signatureSet) subtractSet(other signatureSet) signatureSet {
	for i := range s {
		s[i] &^= other[i]
	}
	return s
}

func (s signatureSet) findLowest() (number int, isFound bool) {
	for i, word := range s {
		if word != 0 {
			return 64*i + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}
