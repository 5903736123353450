package curve

import (
	"math/bits"

	"filippo.io/edwards25519"
)

const (
	// maxTerms keeps the tables, 1,024 bytes a term, in the second-level cache.
	maxTerms = 256
	// nafWidth is the width of the non-adjacent form, whose digits are odd and
	// below 2^(nafWidth−1) in magnitude.
	nafWidth         = 5
	oddMultipleCount = 1 << (nafWidth - 2)
	// positionCount covers a 253-bit scalar and the carry of its last digit.
	positionCount = 254
)

// strausTables computes Σ aᵢ·Pᵢ by Straus's method, in which all terms share the
// doublings. It runs in variable time, so the aᵢ and Pᵢ must be public.
type strausTables struct {
	// oddMultiples holds P, 3P, 5P, … of each term.
	oddMultiples [maxTerms * oddMultipleCount]cachedPoint
	termCount    int
	// additions lists the nonzero digits of each bit position: an index of
	// oddMultiples, then a sign bit. The padding spreads rows over cache sets.
	additions      [positionCount][maxTerms + 32]uint16
	additionCounts [positionCount]uint16
}

// sumTerms returns Σ scalars[i]·points[i].
func (m *strausTables) sumTerms(scalars []scalarBits, points []Point) Point {
	sum := identityPoint
	for i := range points {
		m.addTerm(&scalars[i], &points[i])
		if m.termCount == maxTerms || i == len(points)-1 {
			partial := m.takeSum()
			sum.addPoint(&partial)
		}
	}
	return sum
}

// multiplyPoints sets products[i] to scalars[i]·points[i].
func (m *strausTables) multiplyPoints(products []Point, scalars []edwards25519.Scalar, points []Point) {
	var digits scalarBits
	for i := range points {
		digits.setScalar(&scalars[i])
		m.addTerm(&digits, &points[i])
		products[i] = m.takeSum()
	}
}

func (m *strausTables) addTerm(digits *scalarBits, point *Point) {
	firstIndex := m.termCount * oddMultipleCount
	m.termCount++
	computeOddMultiples(m.oddMultiples[firstIndex:][:oddMultipleCount], point)

	// After a negative digit the carry is 1, and turns a run of ones into zeros.
	for position, carry := uint(0), uint64(0); position < positionCount; {
		window := digits.getWindow(position + 1)
		if zeroCount := uint(bits.TrailingZeros64((window ^ -carry) | 1<<readBitCount)); zeroCount <= readBitCount-nafWidth {
			position, window = position+zeroCount, window>>zeroCount|1
		} else {
			position += zeroCount
			continue
		}
		carry = window >> (nafWidth - 1) & 1
		index := uint64(firstIndex) + (window^-carry)>>1%oddMultipleCount
		m.additions[position][m.additionCounts[position]] = uint16(index<<1 | carry)
		m.additionCounts[position]++
		position += nafWidth
	}
}

func computeOddMultiples(multiples []cachedPoint, point *Point) {
	var double Point
	var completed completedPoint
	var step cachedPoint
	multiple := *point
	multiples[0].setExtended(&multiple)
	completed.setDouble(&multiple)
	double.setCompleted(&completed)
	step.setExtended(&double)
	for i := 1; i < len(multiples); i++ {
		completed.setSum(&multiple, &step, 0)
		multiple.setCompleted(&completed)
		multiples[i].setExtended(&multiple)
	}
}

// takeSum returns the sum of the terms, and removes them.
func (m *strausTables) takeSum() Point {
	position := positionCount - 1
	for position > 0 && m.additionCounts[position] == 0 {
		position--
	}
	completed := completedIdentity
	var partial Point
	for ; position >= 0; position-- {
		partial.setProjective(&completed)
		completed.setDouble(&partial)
		for _, addition := range m.additions[position][:m.additionCounts[position]] {
			partial.setCompleted(&completed)
			completed.setSum(&partial, &m.oddMultiples[addition>>1], addition)
		}
		m.additionCounts[position] = 0
	}
	partial.setCompleted(&completed)
	m.termCount = 0
	return partial
}
