//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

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

// signedAddend is an affineAddend, and then the negation of its last coordinate.
type signedAddend [4]fp.Elt

// A termLink is twice the number of a term, plus 1 for a negative digit. The terms are numbered from 1.
type termLink uint16

type bucketTables struct {
	terms [1 + maxAddendCount]signedAddend
	// These hold a linked list of terms for each lane and magnitude, which ends with 0.
	firstLinks [laneCount][maxBucketMagnitude + 1]termLink
	nextLinks  [1 + maxAddendCount][laneCount]termLink
}

func (w *workspace) sumTerms(scalars []scalarBits, points []Point) Point {
	minTermCount := minBucketTermCountAVX2
	if isAVX512Enabled {
		minTermCount = minBucketTermCountAVX512
	}
	if !isVectorEnabled || len(points) < minTermCount {
		return w.straus.sumTerms(scalars, points)
	}
	w.computeAddends(w.addends[:len(points)], points)
	for i := range points {
		term := &w.buckets.terms[1+i]
		*(*affineAddend)(term[:]) = w.addends[i]
		fp.Neg(&term[3], &term[2])
	}
	w.activeLaneCount = laneCount
	// A weight of Batch has digits in only the lower half.
	longCount := 0
	for i := range scalars {
		if scalars[i].getWindow(halfScalarBits) != 0 {
			longCount++
		}
	}
	sum, position := identityPoint, uint(2*halfScalarBits)
	for _, windowBits := range slices.Concat(selectPasses(longCount), selectPasses(len(scalars))) {
		position -= laneCount * windowBits
		maxMagnitude := uint8(1 << (windowBits - 1))
		w.buckets.linkTerms(scalars, position, windowBits)
		w.computeSuffixSums(int(maxMagnitude))
		w.gatherPoints(&w.point, broadcastDigit(maxMagnitude))
		for magnitude := maxMagnitude - 1; magnitude > 0; magnitude-- {
			w.gatherPoints(&w.operand, broadcastDigit(magnitude))
			w.addLanes(&w.point, &w.operand, 0)
		}
		var windowSums [laneCount]Point
		w.storePoints(windowSums[:], &w.point)
		for lane := range slices.Backward(windowSums[:]) {
			sum.doublePoint(windowBits)
			sum.addPoint(&windowSums[lane])
		}
	}
	return sum
}

// linkTerms lists the terms by each of their eight digits from bit position on.
func (t *bucketTables) linkTerms(scalars []scalarBits, position, windowBits uint) {
	const halfCount = laneCount / 2
	clear(t.firstLinks[:])
	for i := range scalars {
		nextLinks := &t.nextLinks[1+i]
		for firstLane := uint(0); firstLane < laneCount; firstLane += halfCount {
			windows := scalars[i].getWindow(position+firstLane*windowBits) & (2<<(halfCount*windowBits%64) - 1)
			if windows == 0 {
				continue
			}
			for lane := firstLane; lane < firstLane+halfCount; lane++ {
				magnitude, sign := recodeWindow(windows, windowBits)
				first := &t.firstLinks[lane][magnitude]
				nextLinks[lane], *first = *first, termLink(2*(1+i))+termLink(sign)
				windows >>= windowBits % 64
			}
		}
	}
	for lane := range t.firstLinks {
		t.firstLinks[lane][0] = 0
	}
}

// computeSuffixSums sets w.records[m] to the sum of the linked terms of magnitude m and above.
func (w *workspace) computeSuffixSums(maxMagnitude int) {
	t, sum := &w.buckets, &w.point
	var links [laneCount]termLink
	var magnitudes [laneCount]int
	for lane := range magnitudes {
		magnitudes[lane] = maxMagnitude + 1
	}
	w.loadPoints(sum, []Point{identityPoint})
	var sources [len(affineAddend{})]laneAddresses
	for {
		var linkUnion termLink
		for lane, link := range links {
			for link == 0 && magnitudes[lane] > 0 {
				w.records[magnitudes[lane]][lane].setLane(sum, lane)
				magnitudes[lane]--
				link = t.firstLinks[lane][magnitudes[lane]]
			}
			// A lane that has finished adds the unused term 0, and its sum is not read again.
			term, sign := &t.terms[link/2], link%2
			sources[0][lane], sources[1][lane], sources[2][lane] = &term[sign], &term[1-sign], &term[2+sign]
			links[lane] = t.nextLinks[link/2][lane]
			linkUnion |= link
		}
		if linkUnion == 0 {
			return
		}
		for coordinate := range sources {
			w.loadElement(&w.addend[coordinate], &sources[coordinate])
		}
		w.addAddend(sum, 0)
	}
}
