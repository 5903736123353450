package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// squareRootOfMinusOne is 2^((p−1)/4).
var squareRootOfMinusOne = fp.Elt([]byte("\xb0\xa0\x0e\x4a\x27\x1b\xee\xc4\x78\xe4\x2f\xad\x06\x18\x43\x2f\xa7\xd7\xfb\x3d\x99\x00\x4d\x2b\x0b\xdf\xc1\x4f\x80\x24\x83\x2b"))

// CompressEncodings converts concatenated Affine encodings to those of RFC 8032.
func CompressEncodings(affine []byte) []byte {
	compressed := make([]byte, 0, len(affine)/2)
	for ; len(affine) >= AffineSize; affine = affine[AffineSize:] {
		encoding := (*Affine)(affine).Compress()
		compressed = append(compressed, encoding[:]...)
	}
	return compressed
}

// ExpandEncodings reverses CompressEncodings, with one square root for each point. An
// encoding of no point yields coordinates that are not on the curve. It takes variable time.
func ExpandEncodings(compressed []byte) []byte {
	affine := make([]byte, 2*len(compressed))
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start, end := range w.iterateGroups(len(compressed) / CompressedSize) {
		var x, y laneAddresses
		for lane := range laneCount {
			i := min(start+lane, end-1)
			x[lane], y[lane] = (*fp.Elt)(affine[i*AffineSize:]), (*fp.Elt)(affine[i*AffineSize+32:])
			*y[lane] = fp.Elt(compressed[i*CompressedSize:])
			y[lane][31] &= 0x7f
		}
		w.loadElement(&w.point.y, &y)
		isRoot := w.recoverX(&w.point)
		w.storeElement(&x, &w.point.x)
		for lane := range end - start {
			if isRoot>>lane&1 == 0 {
				fp.Mul(x[lane], x[lane], &squareRootOfMinusOne)
				fp.Modp(x[lane])
			}
			if x[lane][0]&1 != compressed[(start+lane+1)*CompressedSize-1]>>7 {
				fp.Neg(x[lane], x[lane])
				fp.Modp(x[lane])
			}
		}
	}
	return affine
}

// recoverX sets p.x to u·(u·v)^((p−5)/8), for u = y² − 1 and v = d·y² + 1. It returns
// the lanes in which that is a square root of u/v.
func (w *workspace) recoverX(p *pointLanes) laneMask {
	u, v := &p.z, &p.t
	w.setSquare(u, &p.y)
	w.setProduct(v, u, &w.curveD)
	w.setDifference(u, u, &w.one)
	w.setSum(v, v, &w.one)
	w.setProduct(&w.h, u, v)
	w.raiseToRootExponent(&p.x, &w.h)
	w.setProduct(&p.x, &p.x, u)
	w.setSquare(&w.h, &p.x)
	w.setProduct(&w.h, &w.h, v)
	w.setDifference(&w.h, &w.h, u)
	return w.findZeroLanes(&w.h)
}

// raiseToRootExponent sets z to x^(2^252 − 3). It overwrites w.e, w.f and w.g.
func (w *workspace) raiseToRootExponent(z, x *element) {
	// setPower sets result to base^(2^squareCount) · factor.
	setPower := func(result, base *element, squareCount int, factor *element) {
		w.setSquare(&w.g, base)
		for range squareCount - 1 {
			w.setSquare(&w.g, &w.g)
		}
		w.setProduct(result, &w.g, factor)
	}
	// Each comment gives the n of the result, x^(2^n − 1).
	setPower(z, x, 1, x)        // 2
	setPower(z, z, 2, z)        // 4
	setPower(z, z, 1, x)        // 5
	setPower(&w.e, z, 5, z)     // 10
	setPower(z, &w.e, 10, &w.e) // 20
	setPower(z, z, 20, z)       // 40
	setPower(&w.f, z, 10, &w.e) // 50
	setPower(z, &w.f, 50, &w.f) // 100
	setPower(z, z, 100, z)      // 200
	setPower(z, z, 50, &w.f)    // 250
	setPower(z, z, 2, x)
}
