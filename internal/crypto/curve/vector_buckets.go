//go:build goexperiment.simd && amd64 && !go1.28

package curve

import "slices"

// This file computes Σ scalars[i]·points[i] by Pippenger's bucket method, with one window
// of the scalars in each lane. A lane adds its terms in descending order of their digits'
// magnitudes, so its sum never leaves the lane. After the terms of each magnitude the
// lane saves that suffix sum. The sum of the suffix sums is Σ magnitude·bucket.
//
// Memory addresses depend on the scalars, which must be public.

const (
	// These are the numbers of terms at which the bucket method overtakes Straus's.
	minBucketTermCountAVX512, minBucketTermCountAVX2 = 16, 40
	// minWideTermCount is the number of terms at which widePasses overtake narrowPasses.
	minWideTermCount = 340
	halfScalarBits   = 128

	maxBucketWindowBits = 8
	maxBucketMagnitude  = 1 << (maxBucketWindowBits - 1)
)

// These hold the width of the eight windows of each pass over one half of a scalar, from its top.
var (
	narrowPasses = []uint{6, 5, 5}
	widePasses   = []uint{8, 8}
)

func selectPasses(termCount int) []uint {
	if termCount >= minWideTermCount {
		return widePasses
	}
	return narrowPasses
}

// A termLink is twice the index of a term, plus 1 for a negative digit.
type termLink uint16

type bucketTables struct {
	// digits holds each scalar plus the offset that makes its windows unsigned.
	digits [maxTermsPerSum][4]uint64
	// links holds the terms that each lane adds at each step of one pass.
	links [maxTermsPerSum + 1][laneCount]termLink
	// The suffix sums that are complete before a step are a linked list, which ends with 0. Its
	// elements are a magnitude times laneCount, plus a lane.
	firstSums [maxTermsPerSum + 1]uint16
	nextSums  [(maxBucketMagnitude + 1) * laneCount]uint16
}

// sumTerms returns Σ scalars[i]·terms[i]. It may reorder both.
func (w *workspace) sumTerms(scalars []Scalar, terms []term) Point {
	minTermCount := minBucketTermCountAVX2
	if isAVX512Enabled {
		minTermCount = minBucketTermCountAVX512
	}
	if !isVectorEnabled || len(terms) < minTermCount {
		return w.straus.sumTerms(scalars, terms)
	}
	// A weight of Batch has digits in only the lower half, so the upper passes omit it.
	longCount := 0
	for i, scalar := range scalars {
		if scalar.value.w3|scalar.value.w2|scalar.value.w1>>63 != 0 {
			if i != longCount {
				scalars[i], scalars[longCount], terms[i], terms[longCount] = scalars[longCount], scalar, terms[longCount], terms[i]
			}
			longCount++
		}
	}
	w.convertTerms(terms)
	passes := slices.Concat(selectPasses(longCount), selectPasses(len(terms)))
	w.buckets.setDigits(scalars, passes)
	sum, position := identityPoint, uint(2*halfScalarBits)
	for _, windowBits := range passes {
		termCount := len(terms)
		if position > halfScalarBits {
			termCount = longCount
		}
		position -= laneCount * windowBits
		w.computeSuffixSums(terms, w.buckets.sortTerms(termCount, position, windowBits))
		maxMagnitude := uint8(1 << (windowBits - 1))
		w.gatherPoints(&w.point, broadcastDigit(maxMagnitude))
		for magnitude := maxMagnitude - 1; magnitude > 0; magnitude-- {
			w.gatherPoints(&w.operand, broadcastDigit(magnitude))
			w.addLanes(&w.point, &w.operand, 0)
		}
		w.storePoints(w.points[:], &w.point)
		for lane := range slices.Backward(w.points[:]) {
			sum.doublePoint(windowBits)
			sum.addPoint(&w.points[lane])
		}
	}
	return sum
}

// convertTerms makes each term an affineAddend, followed by the negation of its last coordinate.
func (w *workspace) convertTerms(terms []term) {
	for start, end := range w.iterateGroups(len(terms)) {
		var x, y, negations laneAddresses
		for lane := range laneCount {
			t := getLaneValue(terms[start:end], lane)
			x[lane], y[lane], negations[lane] = &t[0], &t[1], &t[3]
		}
		w.loadElement(&w.point.x, &x)
		w.loadElement(&w.point.y, &y)
		w.setProduct(&w.point.t, &w.point.x, &w.point.y)
		w.storeAddends(func(lane int) *affineAddend { return (*affineAddend)(getLaneValue(terms[start:end], lane)[:]) })
		w.setDifference(&w.e, &w.zero, &w.addend[2])
		w.storeElement(&negations, &w.e)
	}
}

// getZeroWindow returns the window that stands for the digit 0. The digits are in (−2^(windowBits−1), 2^(windowBits−1)].
func getZeroWindow(windowBits uint) int { return 1<<(windowBits-1) - 1 }

// setDigits adds getZeroWindow to each window of each scalar. A 127-bit weight carries nothing into the upper half.
func (t *bucketTables) setDigits(scalars []Scalar, passes []uint) {
	var offset uint256
	for _, windowBits := range passes {
		for range laneCount {
			low, high := offset.multiplyWord(1<<windowBits, uint256{w0: uint64(getZeroWindow(windowBits))})
			offset = uint256{low, high.w0, high.w1, high.w2}
		}
	}
	for i, scalar := range scalars {
		sum := scalar.value.addWords(offset)
		t.digits[i] = [4]uint64{sum.w0, sum.w1, sum.w2, sum.w3}
	}
}

// getWindows returns 64 bits of a scalar, from position on. Those above its top are arbitrary.
func getWindows(digits *[4]uint64, position uint) uint64 {
	return digits[position/64%4]>>(position%64) | digits[(position/64+1)%4]<<1<<(63-position%64)
}

// sortTerms orders the first termCount terms by each of their eight digits from bit position
// on, with a counting sort. It returns the number of steps after which all suffix sums are complete.
func (t *bucketTables) sortTerms(termCount int, position, windowBits uint) (stepCount int) {
	// steps holds the number of terms of each window, and then the step of its next term.
	var steps [laneCount][1 << maxBucketWindowBits]uint16
	mask, zeroWindow := uint8(1<<windowBits-1), getZeroWindow(windowBits)
	for i := range termCount {
		windows := getWindows(&t.digits[i], position)
		for lane := range steps {
			steps[lane][uint8(windows)&mask]++
			windows >>= windowBits % 64
		}
	}
	clear(t.firstSums[:termCount+1])
	for lane := range steps {
		step := uint16(0)
		for magnitude := zeroWindow + 1; magnitude > 0; magnitude-- {
			step, steps[lane][zeroWindow+magnitude] = step+steps[lane][zeroWindow+magnitude], step
			if magnitude <= zeroWindow {
				step, steps[lane][zeroWindow-magnitude] = step+steps[lane][zeroWindow-magnitude], step
			}
			element := magnitude*laneCount + lane
			t.firstSums[step], t.nextSums[element] = uint16(element), t.firstSums[step]
		}
		// A lane that has finished adds its terms of the digit 0, and its sum is not read again.
		steps[lane][zeroWindow], stepCount = step, max(stepCount, int(step))
	}
	for i := range termCount {
		windows := getWindows(&t.digits[i], position)
		for lane := range steps {
			window := uint8(windows) & mask
			step := steps[lane][window]
			steps[lane][window], t.links[step][lane] = step+1, termLink(2*i)+termLink(uint(int(window)-zeroWindow)>>63)
			windows >>= windowBits % 64
		}
	}
	t.links[termCount] = [laneCount]termLink{}
	return stepCount
}

// computeSuffixSums sets w.records[m] to the sum of the sorted terms of magnitude m and above.
func (w *workspace) computeSuffixSums(terms []term, stepCount int) {
	t, sum := &w.buckets, &w.point
	w.loadPoints(sum, []Point{identityPoint})
	w.loadTerms(&w.selected[0], terms, &t.links[0])
	for step := 0; ; step++ {
		for element := t.firstSums[step]; element != 0; element = t.nextSums[element] {
			w.records[element/laneCount][element%laneCount].setLane(sum, int(element%laneCount))
		}
		if step == stepCount {
			return
		}
		// The cache misses of the next step overlap the arithmetic of this one.
		w.loadTerms(&w.selected[(step+1)%2], terms, &t.links[step+1])
		w.addAddend(sum, &w.selected[step%2], 0)
	}
}

func (w *workspace) loadTerms(q *addendLanes, terms []term, links *[laneCount]termLink) {
	var sources [len(affineAddend{})]laneAddresses
	for lane, link := range links {
		t, sign := &terms[link/2], link%2
		sources[0][lane], sources[1][lane], sources[2][lane] = &t[sign], &t[1-sign], &t[2+sign]
	}
	for coordinate := range sources {
		w.loadElement(&q[coordinate], &sources[coordinate])
	}
}
