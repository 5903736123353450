//go:build !goexperiment.simd || !amd64 || go1.28

package curve

const (
	isVectorEnabled = false
	isAVX512Enabled = false
	elementPadding  = 0
	scalarReason    = "the vector backends need an amd64 build by Go 1.26 or 1.27 with GOEXPERIMENT=simd"
)

type backend struct{ scalarBackend }

func releaseVectorRegisters() {}

func getSecretWindowBits() uint { return scannedWindowBits }

func (w *workspace) sumTerms(scalars []Scalar, terms []term) Point {
	return w.straus.sumTerms(scalars, terms)
}

func (w *workspace) multiplyLanes(p *pointLanes, scalars []Scalar) { w.multiplyEachLane(p, scalars) }
