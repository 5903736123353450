package curve

import (
	"math/bits"

	fp "github.com/cloudflare/circl/math/fp25519"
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

// sumTerms returns Σ scalars[i]·terms[i].
func (m *strausTables) sumTerms(scalars []Scalar, terms []term) Point {
	sum := identityPoint
	for i := range terms {
		point := Point{x: terms[i][0], y: terms[i][1], z: fp.Elt{1}}
		fp.Mul(&point.t, &point.x, &point.y)
		m.addTerm(scalars[i], &point)
		if m.termCount == maxTerms || i == len(terms)-1 {
			partial := m.takeSum()
			sum.addPoint(&partial)
		}
	}
	return sum
}

// multiplyEachLane is multiplyLanes, one lane at a time.
func (w *workspace) multiplyEachLane(p *pointLanes, scalars []Scalar) {
	w.storePoints(w.points[:], p)
	for lane, scalar := range scalars {
		w.straus.addTerm(scalar, &w.points[lane])
		w.points[lane] = w.straus.takeSum()
	}
	w.loadPoints(p, w.points[:len(scalars)])
}

func (m *strausTables) addTerm(scalar Scalar, point *Point) {
	var digits scalarBits
	digits.setScalar(scalar)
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
