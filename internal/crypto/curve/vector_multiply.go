//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"encoding/binary"
	"math"
	"slices"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// The lanes of a vector cannot skip different zero digits, as Straus's method with
// non-adjacent forms does. The methods in this file use fixed windows. Their memory
// addresses depend on the scalars, which must be public.

// pointRecord is one lane of a reduced pointLanes. Row i holds limb i of x, y, z and t.
type pointRecord [max(len(integerLimbs{}), len(floatLimbs{}))]fp.Elt

var identityRecord = func() (record pointRecord) {
	one := math.Float64bits(1)
	if isAVX512Enabled {
		one = 1
	}
	binary.LittleEndian.PutUint64(record[0][8:], one)
	binary.LittleEndian.PutUint64(record[0][16:], one)
	return record
}()

const maxRecordWindowBits = 6

// recordTable holds a point for each magnitude of a digit and for each lane.
type recordTable [1<<(maxRecordWindowBits-1) + 1][laneCount]pointRecord

// resetRecords sets the records up to and including maxMagnitude to the identity.
func (t *recordTable) resetRecords(maxMagnitude uint8) {
	for lane := range laneCount {
		t[0][lane] = identityRecord
	}
	for magnitude := range maxMagnitude {
		t[magnitude+1] = t[0]
	}
}

func (t *recordTable) locateRecords(addresses *laneAddresses, digits laneDigits) {
	for lane := range addresses {
		addresses[lane] = &t[digits.getMagnitude(lane)][lane][0]
	}
}

// gatherPoints sets each lane of p to its record for the magnitude of its digit.
func (b *backend) gatherPoints(p *pointLanes, digits laneDigits) {
	var addresses laneAddresses
	b.records.locateRecords(&addresses, digits)
	p.x.asVector().termCount, p.y.asVector().termCount, p.z.asVector().termCount, p.t.asVector().termCount = 1, 1, 1, 1
	if isAVX512Enabled {
		gatherLimbsAVX512(p, &addresses)
		return
	}
	for half := range b.countHalves() {
		gatherLimbsAVX2(p, half, addresses[half*halfLaneCount:])
	}
}

// scatterPoints is the inverse of gatherPoints.
func (b *backend) scatterPoints(p *pointLanes, digits laneDigits) {
	var addresses laneAddresses
	b.records.locateRecords(&addresses, digits)
	if p.x.asVector().termCount|p.y.asVector().termCount|p.z.asVector().termCount|p.t.asVector().termCount != 1 {
		panic("curve: scatterPoints got an unreduced coordinate")
	}
	if isAVX512Enabled {
		scatterLimbsAVX512(p, &addresses)
		return
	}
	for half := range b.countHalves() {
		scatterLimbsAVX2(p, half, addresses[half*halfLaneCount:])
	}
}

// broadcastDigit returns the same positive digit in all lanes.
func broadcastDigit(magnitude uint8) laneDigits {
	return laneDigits{magnitudes: uint64(magnitude) * 0x0101010101010101}
}

// multiplyPoints computes one product in each lane.
func (w *workspace) multiplyPoints(products []Point, scalars []edwards25519.Scalar, points []Point) {
	if !isVectorEnabled || len(points) == 1 {
		w.straus.multiplyPoints(products, scalars, points)
		return
	}
	const windowBits = 5
	w.records.resetRecords(0)
	for start, end := range w.iterateGroups(len(points)) {
		w.loadScalars(scalars[start:end])
		w.loadPoints(&w.operand, points[start:end])
		w.gatherPoints(&w.point, broadcastDigit(0))
		for magnitude := range uint8(1 << (windowBits - 1)) {
			w.addLanes(&w.point, &w.operand, 0)
			w.scatterPoints(&w.point, broadcastDigit(magnitude+1))
		}
		w.gatherPoints(&w.point, broadcastDigit(0))
		for index := countWindows(windowBits); index > 0; index-- {
			digits := w.getDigits(index-1, windowBits)
			w.gatherPoints(&w.operand, digits)
			w.addLanes(&w.point, &w.operand, digits.signs)
			if index > 1 {
				w.doubleLanes(&w.point, windowBits)
			}
		}
		w.storePoints(products[start:end], &w.point)
	}
}

// These are the numbers of terms at which the bucket method overtakes Straus's.
const minBucketTermCountAVX512, minBucketTermCountAVX2 = 16, 40

// bucketWindowBits holds the width of the eight windows of each pass, from the top
// of a 256-bit scalar. A weight of Batch has digits in only the last three passes.
var bucketWindowBits = [...]uint{maxRecordWindowBits, 5, 5, 5, 5, maxRecordWindowBits}

// sumTerms returns Σ scalars[i]·points[i] by Pippenger's bucket method. Each lane
// handles another window of the same term, so no two lanes share a bucket.
func (w *workspace) sumTerms(scalars []scalarBits, points []Point) Point {
	minTermCount := minBucketTermCountAVX2
	if isAVX512Enabled {
		minTermCount = minBucketTermCountAVX512
	}
	if !isVectorEnabled || len(points) < minTermCount {
		return w.straus.sumTerms(scalars, points)
	}
	addends := w.addends[:len(points)]
	w.computeAddends(addends, points)
	w.activeLaneCount = laneCount
	sum, position := identityPoint, uint(256)
	for _, windowBits := range bucketWindowBits {
		position -= laneCount * windowBits
		w.fillBuckets(scalars, addends, position, windowBits)
		var windowSums [laneCount]Point
		w.sumBuckets(&windowSums, 1<<(windowBits-1))
		for lane := range slices.Backward(windowSums[:]) {
			sum.doublePoint(windowBits)
			sum.addPoint(&windowSums[lane])
		}
	}
	return sum
}

// fillBuckets adds each addend to the buckets of its eight digits from bit position on.
func (w *workspace) fillBuckets(scalars []scalarBits, addends []affineAddend, position, windowBits uint) {
	w.records.resetRecords(1 << (windowBits - 1))
	for i := range addends {
		windows := scalars[i].getWindow(position) & (2<<(laneCount*windowBits) - 1)
		if windows == 0 {
			continue
		}
		var digits laneDigits
		for range laneCount {
			digits = digits.appendDigit(recodeWindow(windows, windowBits))
			windows >>= windowBits % 64
		}
		for coordinate := range w.addend {
			w.broadcastElement(&w.addend[coordinate], &addends[i][coordinate])
		}
		w.gatherPoints(&w.point, digits)
		w.addAddend(&w.point, digits.signs)
		w.scatterPoints(&w.point, digits)
	}
}

// sumBuckets sets each lane's sum to Σ magnitude·bucket, as a sum of suffix sums.
func (w *workspace) sumBuckets(sums *[laneCount]Point, maxMagnitude uint8) {
	w.gatherPoints(&w.suffixSum, broadcastDigit(maxMagnitude))
	w.gatherPoints(&w.point, broadcastDigit(maxMagnitude))
	for magnitude := maxMagnitude - 1; magnitude > 0; magnitude-- {
		w.gatherPoints(&w.operand, broadcastDigit(magnitude))
		w.addLanes(&w.suffixSum, &w.operand, 0)
		w.addLanes(&w.point, &w.suffixSum, 0)
	}
	w.storePoints(sums[:], &w.point)
}
