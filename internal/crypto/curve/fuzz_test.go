package curve

import (
	"testing"

	"filippo.io/edwards25519"
)

func FuzzDecodeCompressedWitness(f *testing.F) {
	f.Add(edwards25519.NewGeneratorPoint().Bytes())
	f.Add(edwards25519.NewIdentityPoint().Bytes())
	f.Add(make([]byte, CompressedSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		var element edwards25519.Point
		if DecodeCompressedWitness(&element, data) != nil {
			return
		}
		if _, err := DecodeElement(element.Bytes()); err != nil {
			t.Fatalf("witness %x yields no element of prime order: %v", data, err)
		}
	})
}
