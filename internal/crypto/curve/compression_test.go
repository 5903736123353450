package curve

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"
)

func computeAffineEncodings(count int) []byte {
	encodings := make([]byte, count*AffineSize)
	ComputeWitnesses(encodings, func(group []edwards25519.Scalar, firstIndex int) {
		for i := range group {
			group[i] = HashToScalar([]byte{byte(firstIndex + i)})
		}
	})
	return encodings
}

func TestExpandEncodingsReversesCompression(t *testing.T) {
	for _, count := range []int{0, 1, 8, 101} {
		affine := computeAffineEncodings(count)
		if expanded, err := ExpandEncodings(CompressEncodings(affine)); err != nil || !bytes.Equal(expanded, affine) {
			t.Errorf("%d points expand to %x with error %v, expected %x", count, expanded, err, affine)
		}
	}
}

func BenchmarkExpandEncodings(b *testing.B) {
	const count = 256
	compressed := CompressEncodings(computeAffineEncodings(count))
	for b.Loop() {
		_, _ = ExpandEncodings(compressed)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/point")
}
