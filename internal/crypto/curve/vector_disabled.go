//go:build !goexperiment.simd || !amd64 || go1.28

package curve

import "filippo.io/edwards25519"

const (
	isVectorEnabled = false
	isAVX512Enabled = false
	elementPadding  = 0
	scalarReason    = "the vector backends need an amd64 build by Go 1.26 or 1.27 with GOEXPERIMENT=simd"
)

type backend struct{ scalarBackend }

func releaseVectorRegisters() {}

func (w *workspace) sumTerms(scalars []scalarBits, points []Point) Point {
	return w.straus.sumTerms(scalars, points)
}

func (w *workspace) multiplyPoints(products []Point, scalars []edwards25519.Scalar, points []Point) {
	w.straus.multiplyPoints(products, scalars, points)
}
