package curve

import (
	"math/bits"
	"sync"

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

// Multiplier computes Σ aᵢ·Pᵢ by Straus's method, in which all terms share the
// doublings. It runs in variable time, so the aᵢ and Pᵢ must be public.
type Multiplier struct {
	// oddMultiples holds P, 3P, 5P, … of each term.
	oddMultiples [maxTerms * oddMultipleCount]cachedPoint
	termCount    int
	// additions lists the nonzero digits of each bit position: an index of
	// oddMultiples, then a sign bit. The padding spreads rows over cache sets.
	additions      [positionCount][maxTerms + 32]uint16
	additionCounts [positionCount]uint16
	// sum covers the terms that no longer fit the tables.
	sum    edwards25519.Point
	hasSum bool
}

// maxIdleMultipliers bounds idleMultipliers to about 13 MiB.
const maxIdleMultipliers = 32

// idleMultipliers is a stack. A sync.Pool would keep one for each processor and
// drop them at collections, which made them half of a signer's allocation.
var idleMultipliers struct {
	sync.Mutex
	stack []*Multiplier
}

// AcquireMultiplier returns a Multiplier without terms.
func AcquireMultiplier() *Multiplier {
	idle := &idleMultipliers
	idle.Lock()
	defer idle.Unlock()
	if len(idle.stack) == 0 {
		return new(Multiplier)
	}
	m := idle.stack[len(idle.stack)-1]
	idle.stack = idle.stack[:len(idle.stack)-1]
	return m
}

// Release lets AcquireMultiplier reuse the memory of m, which must not be used again.
func (m *Multiplier) Release() {
	m.termCount, m.additionCounts, m.hasSum = 0, [positionCount]uint16{}, false
	idle := &idleMultipliers
	idle.Lock()
	defer idle.Unlock()
	if len(idle.stack) < maxIdleMultipliers {
		idle.stack = append(idle.stack, m)
	}
}

// AddTerm adds scalar·point to the sum.
func (m *Multiplier) AddTerm(scalar *edwards25519.Scalar, point *edwards25519.Point) {
	if m.termCount == maxTerms {
		m.TakeSum(&m.sum)
		m.hasSum = true
	}
	firstIndex := m.termCount * oddMultipleCount
	m.termCount++
	computeOddMultiples(m.oddMultiples[firstIndex:][:oddMultipleCount], point)

	var digits scalarBits
	digits.setScalar(scalar)
	// After a negative digit the carry is 1, and turns a run of ones into zeros.
	for position, carry := uint(0), uint64(0); position < positionCount; {
		window := digits.getBits(position)
		if zeroCount := uint(bits.TrailingZeros64(window ^ -carry)); zeroCount <= 64-nafWidth {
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

func computeOddMultiples(multiples []cachedPoint, point *edwards25519.Point) {
	var multiple, double extendedPoint
	var completed completedPoint
	var step cachedPoint
	multiple.setPoint(point)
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

// TakeSum sets sum to the sum of the terms, and removes them.
func (m *Multiplier) TakeSum(sum *edwards25519.Point) {
	position := positionCount - 1
	for position > 0 && m.additionCounts[position] == 0 {
		position--
	}
	completed := completedIdentity
	var partial extendedPoint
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
	var result edwards25519.Point
	partial.storePoint(&result)
	if m.hasSum {
		result.Add(&result, &m.sum)
	}
	*sum, m.termCount, m.hasSum = result, 0, false
}
