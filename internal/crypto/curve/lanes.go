package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// This file applies the formulas of formulas.go to one point in each lane, on
// any backend. The temporaries e, f, g and h are named as in the paper.

// pointLanes holds one Point in each lane.
type pointLanes struct{ x, y, z, t element }

// affineAddend is the point (x, y) as (y + x)/2, (y − x)/2 and d·x·y. That is a
// cachedPoint scaled to z2 = 1, which saves a multiplication in each addition.
type affineAddend [3]fp.Elt

// addendLanes holds one affineAddend in each lane.
type addendLanes [len(affineAddend{})]element

// pointAddresses locates the coordinates of a group of points.
type pointAddresses struct{ x, y, z, t laneAddresses }

func locatePoints(group []Point) (a pointAddresses) {
	for lane := range laneCount {
		p := getLaneValue(group, lane)
		a.x[lane], a.y[lane], a.z[lane], a.t[lane] = &p.x, &p.y, &p.z, &p.t
	}
	return a
}

func (w *workspace) loadPoints(p *pointLanes, group []Point) {
	sources := locatePoints(group)
	w.loadElement(&p.x, &sources.x)
	w.loadElement(&p.y, &sources.y)
	w.loadElement(&p.z, &sources.z)
	w.loadElement(&p.t, &sources.t)
}

func (w *workspace) storePoints(group []Point, p *pointLanes) {
	destinations := locatePoints(group)
	w.storeElement(&destinations.x, &p.x)
	w.storeElement(&destinations.y, &p.y)
	w.storeElement(&destinations.z, &p.z)
	w.storeElement(&destinations.t, &p.t)
}

// loadAffine sets p.x and p.y to the points from start to end, and p.z to 1. It does not set p.t.
func (w *workspace) loadAffine(p *pointLanes, locatePoint LocatePoint, start, end int) {
	x, y := locateCoordinates(locatePoint, start, end)
	w.loadElement(&p.x, &x)
	w.loadElement(&p.y, &y)
	p.z = w.one
}

// loadExtended is loadAffine, and also sets p.t.
func (w *workspace) loadExtended(p *pointLanes, locatePoint LocatePoint, start, end int) {
	w.loadAffine(p, locatePoint, start, end)
	w.setProduct(&p.t, &p.x, &p.y)
}

func locateCoordinates(locatePoint LocatePoint, start, end int) (x, y laneAddresses) {
	for lane := range laneCount {
		encoding := locatePoint(min(start+lane, end-1))
		x[lane], y[lane] = encoding.getX(), encoding.getY()
	}
	return x, y
}

// storeAddends writes the affine points of w.point, in which t is x·y.
func (w *workspace) storeAddends(locateAddend func(lane int) *affineAddend) {
	w.setProduct(&w.addend[0], &w.point.y, &w.half)
	w.setProduct(&w.addend[1], &w.point.x, &w.half)
	w.setProduct(&w.addend[2], &w.point.t, &w.curveD)
	w.setSumAndDifference(&w.addend[0], &w.addend[1])
	var destinations [len(affineAddend{})]laneAddresses
	for lane := range laneCount {
		addend := locateAddend(lane)
		destinations[0][lane], destinations[1][lane], destinations[2][lane] = &addend[0], &addend[1], &addend[2]
	}
	for coordinate := range destinations {
		w.storeElement(&destinations[coordinate], &w.addend[coordinate])
	}
}

// addAddend adds q to p, or subtracts it in the lanes that signs selects.
// It overwrites q. signs must be public.
func (w *workspace) addAddend(p *pointLanes, q *addendLanes, signs laneMask) {
	if signs != 0 {
		w.addSecretAddend(p, q, signs)
		return
	}
	w.beginAddition(p, q)
	w.finishAddition(p)
}

// addSecretAddend is addAddend in constant time.
func (w *workspace) addSecretAddend(p *pointLanes, q *addendLanes, signs laneMask) {
	w.swapLanes(&q[0], &q[1], signs)
	w.beginAddition(p, q)
	w.swapLanes(&p.z, &w.f, signs)
	w.finishAddition(p)
}

// setSecretAddend is addSecretAddend for a p that is the identity.
func (w *workspace) setSecretAddend(p *pointLanes, q *addendLanes, signs laneMask) {
	w.swapLanes(&q[0], &q[1], signs)
	w.setDifference(&p.x, &q[0], &q[1])
	w.setSum(&p.y, &q[0], &q[1])
	p.z = w.one
	w.setProduct(&p.t, &p.x, &p.y)
}

// beginAddition and finishAddition together add q to p.
func (w *workspace) beginAddition(p *pointLanes, q *addendLanes) {
	sum, difference, t2d := &q[0], &q[1], &q[2]
	e, f, g, h := &w.e, &w.f, &p.z, &w.h
	w.setSumAndDifference(&p.y, &p.x)
	w.setProduct(f, &p.t, t2d)
	w.setProduct(h, &p.y, sum)
	w.setProduct(e, &p.x, difference)
	w.setSumAndDifference(g, f)
}

func (w *workspace) finishAddition(p *pointLanes) {
	e, f, g, h := &w.e, &w.f, &p.z, &w.h
	w.setSumAndDifference(h, e)
	w.setProduct(&p.t, e, h)
	w.setProduct(&p.x, e, f)
	w.setProduct(&p.y, g, h)
	w.setProduct(&p.z, g, f)
}

// addLanes adds q to p, or subtracts it in the lanes that signs selects.
func (w *workspace) addLanes(p, q *pointLanes, signs laneMask) {
	w.setProduct(&w.addend[2], &q.t, &w.curveD2)
	w.setProduct(&p.z, &p.z, &q.z)
	w.setSum(&w.addend[0], &q.y, &q.x)
	w.setDifference(&w.addend[1], &q.y, &q.x)
	w.setSum(&p.z, &p.z, &p.z)
	w.addAddend(p, &w.addend, signs)
}

// doubleLanes multiplies p by 2^count, for a positive count.
func (w *workspace) doubleLanes(p *pointLanes, count int) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	for range count {
		// The order keeps each operation away from the one whose result it needs.
		w.setSquare(h, &p.y)
		w.setSum(e, &p.x, &p.y)
		w.setSquare(g, &p.x)
		w.setSquare(f, &p.z)
		w.setSquare(e, e)
		w.setSumAndDifference(h, g)
		w.setSum(f, f, f)
		w.setProduct(&p.y, g, h)
		w.setDifference(f, f, g)
		w.setDifference(e, e, h)
		w.setProduct(&p.x, e, f)
		w.setProduct(&p.z, g, f)
	}
	w.setProduct(&p.t, e, h)
}

// findZeroLanes returns the active lanes in which x is zero. That result is public.
func (w *workspace) findZeroLanes(x *element) (mask laneMask) {
	var values [laneCount]fp.Elt
	destinations := locateElements(values[:])
	w.storeElement(&destinations, x)
	for lane := range w.activeLaneCount {
		if loadUint256((*[fp.Size]byte)(&values[lane])) == (uint256{}) {
			mask |= 1 << lane
		}
	}
	return mask
}

func locateElements(group []fp.Elt) (addresses laneAddresses) {
	for lane := range addresses {
		addresses[lane] = getLaneValue(group, lane)
	}
	return addresses
}

// completeAffine sets p.t to x·y, and returns the active lanes that violate the
// curve equation y² − x² = 1 + d·x²·y². It ignores p.z.
func (w *workspace) completeAffine(p *pointLanes) (invalidLanes laneMask) {
	w.setProduct(&p.t, &p.x, &p.y)
	w.setSquare(&w.g, &p.x)
	w.setSquare(&w.e, &p.t)
	w.setSquare(&w.h, &p.y)
	w.setProduct(&w.e, &w.e, &w.curveD)
	w.setDifference(&w.h, &w.h, &w.g)
	w.setDifference(&w.h, &w.h, &w.one)
	w.setDifference(&w.h, &w.h, &w.e)
	return w.findZeroLanes(&w.h) ^ (1<<w.activeLaneCount - 1)
}
