package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// normalizePoints calls storeGroup for each group points[start:end], with its affine
// x, y and x·y in w.point. Many points share one inversion (Montgomery's trick).
//
// It takes constant time. It checks the curve equation, so that an arithmetic or
// memory fault stops the process before the result is used.
func (w *workspace) normalizePoints(points []Point, storeGroup func(start, end int)) {
	for offset := 0; offset < len(points); offset += maxInversionSize {
		chunk := points[offset:min(offset+maxInversionSize, len(points))]
		groupCount := (len(chunk) + laneCount - 1) / laneCount
		p := &w.point
		w.activeLaneCount = min(laneCount, len(chunk))
		w.prefixes[0] = w.one
		for i := range groupCount {
			sources := locatePoints(chunk[i*laneCount:])
			w.loadElement(&p.z, &sources.z)
			w.setProduct(&w.prefixes[i+1], &w.prefixes[i], &p.z)
		}
		w.setInverse(&w.inverse, &w.prefixes[groupCount])
		for i := groupCount - 1; i >= 0; i-- {
			sources := locatePoints(chunk[i*laneCount:])
			w.setProduct(&w.f, &w.inverse, &w.prefixes[i])
			w.loadElement(&p.x, &sources.x)
			w.loadElement(&p.y, &sources.y)
			w.loadElement(&p.z, &sources.z)
			w.setProduct(&p.x, &p.x, &w.f)
			w.setProduct(&p.y, &p.y, &w.f)
			w.setProduct(&w.inverse, &w.inverse, &p.z)
			if w.completeAffine(p) != 0 {
				panic(faultMessage)
			}
			storeGroup(offset+i*laneCount, offset+min((i+1)*laneCount, len(chunk)))
		}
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

// encodePoints writes the encoding of points[i] to locateEncoding(i).
func (w *workspace) encodePoints(points []Point, locateEncoding func(index int) *Affine) {
	w.normalizePoints(points, func(start, end int) {
		var x, y laneAddresses
		for lane := range laneCount {
			encoding := locateEncoding(min(start+lane, end-1))
			x[lane], y[lane] = (*fp.Elt)(encoding[:32]), (*fp.Elt)(encoding[32:])
		}
		w.storeElement(&x, &w.point.x)
		w.storeElement(&y, &w.point.y)
	})
}

// computeAddends sets addends[i] to points[i].
func (w *workspace) computeAddends(addends []affineAddend, points []Point) {
	w.normalizePoints(points, func(start, end int) {
		w.setProduct(&w.addend[0], &w.point.y, &w.half)
		w.setProduct(&w.addend[1], &w.point.x, &w.half)
		w.setProduct(&w.addend[2], &w.point.t, &w.curveD)
		w.setSumAndDifference(&w.addend[0], &w.addend[1])
		for coordinate := range w.addend {
			var destinations laneAddresses
			for lane := range destinations {
				destinations[lane] = &getLaneValue(addends[start:end], lane)[coordinate]
			}
			w.storeElement(&destinations, &w.addend[coordinate])
		}
	})
}
