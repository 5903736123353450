package curve

import (
	"errors"
	"math/bits"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// The functions in this file apply one operation to each index of their slices,
// which have equal lengths. An output may be the same slice as an input.

var (
	errNonCanonical = errors.New("point has a non-canonical coordinate")
	errNotOnCurve   = errors.New("point is not on the curve")
)

// DecodePoints sets points[i] to the curve point, of any order, whose Affine
// encoding starts at data[i·stride]. On failure it returns the index of an invalid one.
func DecodePoints(points []Point, data []byte, stride int) (invalidIndex int, err error) {
	for i := range points {
		p, encoding := &points[i], (*Affine)(data[i*stride:])
		p.x, p.y, p.z = fp.Elt(encoding[:32]), fp.Elt(encoding[32:]), fp.Elt{1}
		if !isCanonical(&p.x) || !isCanonical(&p.y) {
			return i, errNonCanonical
		}
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(points)) {
		addresses := locatePoints(points[start:end])
		w.loadElement(&w.point.x, &addresses.x)
		w.loadElement(&w.point.y, &addresses.y)
		if invalidLanes := w.completeAffine(&w.point); invalidLanes != 0 {
			return start + bits.TrailingZeros8(uint8(invalidLanes)), errNotOnCurve
		}
		w.storeElement(&addresses.t, &w.point.t)
	}
	return 0, nil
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

// EncodePoints sets encodings[i] to the encoding of points[i].
func EncodePoints(encodings []Affine, points []Point) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(points, func(index int) *Affine { return &encodings[index] })
}

// FindSmallOrder returns the index of the first point P for which 8·P is the identity,
// or −1. Points of order 1, 2 and 4 have xy = 0, and points of order 8 have x² + y² = 0.
func FindSmallOrder(points []Point) int {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(points)) {
		w.loadPoints(&w.point, points[start:end])
		w.setSquare(&w.g, &w.point.x)
		w.setSquare(&w.h, &w.point.y)
		w.setSum(&w.h, &w.h, &w.g)
		w.setProduct(&w.h, &w.h, &w.point.t)
		if zeroLanes := w.findZeroLanes(&w.h); zeroLanes != 0 {
			return start + bits.TrailingZeros8(uint8(zeroLanes))
		}
	}
	return -1
}

// ClearCofactors sets elements[i] to 8·witnesses[i].
func ClearCofactors(elements, witnesses []Point) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(witnesses)) {
		w.loadPoints(&w.point, witnesses[start:end])
		w.doubleLanes(&w.point, 3)
		w.storePoints(elements[start:end], &w.point)
	}
}

// AddPoints adds operands[i] to points[i].
func AddPoints(points, operands []Point) { accumulatePoints(points, operands, 0) }

// SubtractPoints subtracts operands[i] from points[i].
func SubtractPoints(points, operands []Point) { accumulatePoints(points, operands, ^laneMask(0)) }

func accumulatePoints(points, operands []Point, signs laneMask) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(points)) {
		w.loadPoints(&w.point, points[start:end])
		w.loadPoints(&w.operand, operands[start:end])
		w.addLanes(&w.point, &w.operand, signs)
		w.storePoints(points[start:end], &w.point)
	}
}

// MultiplyPoints sets products[i] to scalars[i]·points[i], in variable time.
func MultiplyPoints(products []Point, scalars []edwards25519.Scalar, points []Point) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.multiplyPoints(products, scalars, points)
}
