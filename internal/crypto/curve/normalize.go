package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// computeGroup sets x, y and z of the lanes of p to the points from start to end.
type computeGroup func(p *pointLanes, start, end int)

// normalizePoints computes count points, and calls storeGroup for each group of them, with its
// affine x, y and x·y in w.point.
func (w *workspace) normalizePoints(count int, compute computeGroup, storeGroup func(start, end int)) {
	for offset := 0; offset < count; offset += maxInversionSize {
		chunkSize := min(maxInversionSize, count-offset)
		for start, end := range w.iterateGroups(chunkSize) {
			compute(&w.groups[start/laneCount], offset+start, offset+end)
		}
		w.normalizeGroups(offset, chunkSize, storeGroup)
	}
}

// normalizeGroups is normalizePoints for the points in w.groups, of which the first has the index
// offset. They share one inversion (Montgomery's trick).
//
// It takes constant time. It checks the curve equation, so that an arithmetic or
// memory fault stops the process before the result is used.
func (w *workspace) normalizeGroups(offset, count int, storeGroup func(start, end int)) {
	groups, p := w.groups[:(count+laneCount-1)/laneCount], &w.point
	w.prefixes[0] = w.one
	for i := range groups {
		w.setProduct(&w.prefixes[i+1], &w.prefixes[i], &groups[i].z)
	}
	w.setInverse(&w.inverse, &w.prefixes[len(groups)])
	for i := len(groups) - 1; i >= 0; i-- {
		w.setProduct(&w.f, &w.inverse, &w.prefixes[i])
		w.setProduct(&w.inverse, &w.inverse, &groups[i].z)
		w.setProduct(&p.x, &groups[i].x, &w.f)
		w.setProduct(&p.y, &groups[i].y, &w.f)
		if w.completeAffine(p) != 0 {
			panic(faultMessage)
		}
		storeGroup(offset+i*laneCount, offset+min((i+1)*laneCount, count))
	}
}

// setInverse sets z to 1/x, with one inversion for all active lanes.
func (w *workspace) setInverse(z, x *element) {
	var values, prefixes [laneCount]fp.Elt
	addresses := locateElements(values[:w.activeLaneCount])
	w.storeElement(&addresses, x)
	product := fp.Elt{1}
	for lane := range w.activeLaneCount {
		prefixes[lane] = product
		fp.Mul(&product, &product, &values[lane])
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &product)
	for lane := w.activeLaneCount - 1; lane >= 0; lane-- {
		value := values[lane]
		fp.Mul(&values[lane], &inverse, &prefixes[lane])
		fp.Mul(&inverse, &inverse, &value)
	}
	w.loadElement(z, &addresses)
}

// newPointLoader returns the computeGroup that reads points.
func (w *workspace) newPointLoader(points []Point) computeGroup {
	return func(p *pointLanes, start, end int) { w.loadPoints(p, points[start:end]) }
}

// encodePoints computes count points, and writes the one at index i to locateResult(i).
func (w *workspace) encodePoints(count int, compute computeGroup, locateResult LocatePoint) {
	w.normalizePoints(count, compute, func(start, end int) { w.storeAffine(locateResult, start, end) })
}

// storeAffine writes x and y of w.point to the results from start to end.
func (w *workspace) storeAffine(locateResult LocatePoint, start, end int) {
	x, y := locateCoordinates(locateResult, start, end)
	w.storeElement(&x, &w.point.x)
	w.storeElement(&y, &w.point.y)
}
