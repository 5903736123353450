//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"math"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// The lanes of a vector cannot skip different zero digits, as Straus's method with
// non-adjacent forms does. The method in this file uses fixed windows. Its memory
// addresses depend on the scalars, which must be public.

// pointRecord is one lane of a reduced pointLanes. Row i holds limb i of x, y, z and t.
type pointRecord [max(len(integerLimbs{}), len(floatLimbs{}))][4]uint64

var identityRecord = func() (record pointRecord) {
	one := math.Float64bits(1)
	if isAVX512Enabled {
		one = 1
	}
	record[0][1], record[0][2] = one, one
	return record
}()

// setLane sets r to one lane of p, which is reduced.
func (r *pointRecord) setLane(p *pointLanes, lane int) {
	x, y, z, t := p.x.asVector(), p.y.asVector(), p.z.asVector(), p.t.asVector()
	rows, index, stride := r[:len(integerLimbs{})], lane, laneCount
	if !isAVX512Enabled {
		rows, index, stride = r[:], lane/halfLaneCount*len(r)*halfLaneCount+lane%halfLaneCount, halfLaneCount
	}
	for i := range rows {
		row := &rows[i]
		row[0], row[1], row[2], row[3] = x.limbStorage[index], y.limbStorage[index], z.limbStorage[index], t.limbStorage[index]
		index += stride
	}
}

const productWindowBits = 5

// recordTable holds a point for each magnitude of a digit, for one more, and for each lane.
type recordTable [maxBucketMagnitude + 2][laneCount]pointRecord

func (t *recordTable) locateRecords(addresses *laneAddresses, digits laneDigits) {
	for lane := range addresses {
		addresses[lane] = (*fp.Elt)(unsafe.Pointer(&t[digits.getMagnitude(lane)][lane]))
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
	return laneDigits{magnitudes: uint64(magnitude) * lowBits}
}

// getDigits returns the digit at index of each scalar. It is recodeWindow on each byte
// of a word, so windowBits is at most 7.
func (s *scalarLanes) getDigits(index, windowBits uint) laneDigits {
	windows := s.gatherWindows(index * windowBits)
	windowBits %= 8
	signBits := windows >> windowBits & lowBits
	windows = (windows ^ signBits*0xff) & (lowBits<<windowBits - lowBits)
	return laneDigits{(windows + lowBits) >> 1 & (0x7f * lowBits), packSigns(signBits)}
}

// multiplyLanes multiplies each lane of p, which is reduced, by its scalar. Further active lanes
// repeat the last one. It overwrites w.operand.
func (w *workspace) multiplyLanes(p *pointLanes, scalars []Scalar) {
	if !isVectorEnabled || len(scalars) == 1 {
		w.multiplyEachLane(p, scalars)
		return
	}
	for lane := range laneCount {
		w.records[0][lane] = identityRecord
	}
	w.scalars[0].loadScalars(scalars)
	w.operand = *p
	w.scatterPoints(p, broadcastDigit(1))
	for magnitude := uint8(2); magnitude <= 1<<(productWindowBits-1); magnitude++ {
		w.addLanes(p, &w.operand, 0)
		w.scatterPoints(p, broadcastDigit(magnitude))
	}
	// The top digit is not negative.
	index := countWindows(productWindowBits) - 1
	w.gatherPoints(p, w.scalars[0].getDigits(index, productWindowBits))
	for ; index > 0; index-- {
		digits := w.scalars[0].getDigits(index-1, productWindowBits)
		w.gatherPoints(&w.operand, digits)
		w.doubleLanes(p, productWindowBits)
		w.addLanes(p, &w.operand, digits.signs)
	}
}
