package curve

import (
	"errors"
	"math/bits"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// The functions in this file apply one operation to each index below count. A result may have the
// address of an operand of the same index. Only those that return an error accept untrusted points.

var (
	errNonCanonical = errors.New("point has a non-canonical coordinate")
	errNotOnCurve   = errors.New("point is not on the curve")
)

// LocatePoint returns the address of the point at index.
type LocatePoint func(index int) *Affine

// LocateInBytes locates the points that start at each multiple of stride in data.
func LocateInBytes(data []byte, stride int) LocatePoint {
	return func(index int) *Affine { return (*Affine)(data[index*stride:]) }
}

// LocateInSlice locates the elements of points.
func LocateInSlice(points []Affine) LocatePoint {
	return func(index int) *Affine { return &points[index] }
}

// isCanonical reports whether coordinate is below the modulus 2²⁵⁵ − 19.
func isCanonical(coordinate *fp.Elt) bool {
	if coordinate[31] < 0x7f {
		return true
	}
	reduced := *coordinate
	fp.Modp(&reduced)
	return reduced == *coordinate
}

// loadUntrusted is loadExtended, and returns the index of a point that is not canonical or not on the curve.
func (w *workspace) loadUntrusted(p *pointLanes, locatePoint LocatePoint, start, end int) (invalidIndex int, err error) {
	for index := start; index < end; index++ {
		if point := locatePoint(index); !isCanonical(point.getX()) || !isCanonical(point.getY()) {
			return index, errNonCanonical
		}
	}
	w.loadAffine(p, locatePoint, start, end)
	if invalidLanes := w.completeAffine(p); invalidLanes != 0 {
		return start + bits.TrailingZeros8(uint8(invalidLanes)), errNotOnCurve
	}
	return 0, nil
}

// CheckWitnesses returns the index of a witness W that is not the canonical encoding of a curve point, or
// for which 8·W is the identity. Points of order 1, 2 and 4 have xy = 0, and points of order 8 have x² + y² = 0.
func CheckWitnesses(count int, locateWitness LocatePoint) (invalidIndex int, err error) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(count) {
		if index, err := w.loadUntrusted(&w.point, locateWitness, start, end); err != nil {
			return index, err
		}
		w.setSquare(&w.g, &w.point.x)
		w.setSquare(&w.h, &w.point.y)
		w.setSum(&w.h, &w.h, &w.g)
		w.setProduct(&w.h, &w.h, &w.point.t)
		if zeroLanes := w.findZeroLanes(&w.h); zeroLanes != 0 {
			return start + bits.TrailingZeros8(uint8(zeroLanes)), errSmallOrder
		}
	}
	return 0, nil
}

// ClearCofactors sets each result to 8 times its witness, which may have any order. If one is not the
// canonical encoding of a curve point, it returns the index of such a witness, and no result is valid.
func ClearCofactors(count int, locateResult, locateWitness LocatePoint) (invalidIndex int, err error) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(count, func(p *pointLanes, start, end int) {
		if err == nil {
			invalidIndex, err = w.loadUntrusted(p, locateWitness, start, end)
		}
		if err != nil {
			w.loadPoints(p, []Point{identityPoint})
			return
		}
		w.doubleLanes(p, 3)
	}, locateResult)
	return invalidIndex, err
}

// SumPoints sets each result to the sum of its terms, of which there is at least one.
func SumPoints(count int, locateResult LocatePoint, terms []LocatePoint) {
	combinePoints(count, locateResult, terms, 0)
}

// SubtractPoints sets each result to its minuend less its subtrahend.
func SubtractPoints(count int, locateResult, locateMinuend, locateSubtrahend LocatePoint) {
	combinePoints(count, locateResult, []LocatePoint{locateMinuend, locateSubtrahend}, ^laneMask(0))
}

// combinePoints applies signs to all terms but the first.
func combinePoints(count int, locateResult LocatePoint, terms []LocatePoint, signs laneMask) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(count, func(p *pointLanes, start, end int) {
		w.loadExtended(p, terms[0], start, end)
		for _, locateTerm := range terms[1:] {
			w.loadExtended(&w.operand, locateTerm, start, end)
			w.addLanes(p, &w.operand, signs)
		}
	}, locateResult)
}

// AddMultiples sets result i to addend i + scalars[i]·point i, in variable time.
func AddMultiples(scalars []Scalar, locateResult, locateAddend, locatePoint LocatePoint) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(len(scalars), func(p *pointLanes, start, end int) {
		w.loadExtended(p, locatePoint, start, end)
		w.multiplyLanes(p, scalars[start:end])
		w.loadExtended(&w.operand, locateAddend, start, end)
		w.addLanes(p, &w.operand, 0)
	}, locateResult)
}

// AddGeneratorMultiples sets result i to addend i + scalars[i]·G, in variable time.
func AddGeneratorMultiples(scalars []Scalar, locateResult, locateAddend LocatePoint) {
	table := getWideGeneratorTable()
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(len(scalars), func(p *pointLanes, start, end int) {
		entryCount := 0
		for _, scalar := range scalars[start:end] {
			entryCount = w.copyEntries(entryCount, table, scalar)
		}
		w.loadExtended(p, locateAddend, start, end)
		w.addRuns(p, end-start, entryCount)
	}, locateResult)
}
