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

// addAddend adds w.addend to p, or subtracts it in the lanes that signs selects.
// It overwrites w.addend. signs must be public.
func (w *workspace) addAddend(p *pointLanes, signs laneMask) {
	if signs != 0 {
		w.addSecretAddend(p, signs)
		return
	}
	w.beginAddition(p)
	w.finishAddition(p)
}

// addSecretAddend is addAddend in constant time.
func (w *workspace) addSecretAddend(p *pointLanes, signs laneMask) {
	w.swapLanes(&w.addend[0], &w.addend[1], signs)
	w.beginAddition(p)
	w.swapLanes(&p.z, &w.f, signs)
	w.finishAddition(p)
}

// beginAddition and finishAddition together add w.addend to p.
func (w *workspace) beginAddition(p *pointLanes) {
	sum, difference, t2d := &w.addend[0], &w.addend[1], &w.addend[2]
	e, f, g, h := &w.e, &w.f, &p.z, &w.h
	w.setProduct(f, &p.t, t2d)
	w.setSumAndDifference(&p.y, &p.x)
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
	w.addAddend(p, signs)
}

// doubleLanes multiplies p by 2^count, for a positive count.
func (w *workspace) doubleLanes(p *pointLanes, count int) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	for range count {
		w.setSquare(g, &p.x)
		w.setSquare(h, &p.y)
		w.setSum(e, &p.x, &p.y)
		w.setSquare(f, &p.z)
		w.setSquare(e, e)
		w.setSumAndDifference(h, g)
		w.setProduct(&p.y, g, h)
		w.setSum(f, f, f)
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
		if values[lane] == (fp.Elt{}) {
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
