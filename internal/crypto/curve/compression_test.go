package curve

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"
)

func computeAffineEncodings(count int) []byte {
	encodings := make([]byte, count*AffineSize)
	secrets := make([]edwards25519.Scalar, count)
	for i := range secrets {
		secrets[i] = HashToScalar([]byte{byte(i)})
	}
	ComputeWitnesses(encodings, CopySecrets(secrets))
	return encodings
}

func TestExpandEncodingsReversesCompression(t *testing.T) {
	for _, count := range []int{0, 1, 8, 101} {
		affine := computeAffineEncodings(count)
		if expanded := ExpandEncodings(CompressEncodings(affine)); !bytes.Equal(expanded, affine) {
			t.Errorf("%d points expand to %x, expected %x", count, expanded, affine)
		}
	}
}

func FuzzExpandEncodings(f *testing.F) {
	f.Add(CompressEncodings(computeAffineEncodings(1)))
	for y := range byte(8) { // Some of these are no point.
		f.Add(append([]byte{y}, make([]byte, CompressedSize-1)...))
	}
	f.Add(bytes.Repeat([]byte{0xff}, CompressedSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) != CompressedSize {
			return
		}
		var decoded edwards25519.Point
		decodeErr := DecodeAffine(&decoded, (*Affine)(ExpandEncodings(data)))
		expected, err := new(edwards25519.Point).SetBytes(data)
		isCanonical := err == nil && bytes.Equal(expected.Bytes(), data)
		if decodeErr == nil && (err != nil || decoded.Equal(expected) != 1) || decodeErr != nil && isCanonical {
			t.Fatalf("%x expands with error %v, and the curve library decodes it with error %v", data, decodeErr, err)
		}
	})
}

func BenchmarkExpandEncodings(b *testing.B) {
	const count = 256
	compressed := CompressEncodings(computeAffineEncodings(count))
	for b.Loop() {
		ExpandEncodings(compressed)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/point")
}
