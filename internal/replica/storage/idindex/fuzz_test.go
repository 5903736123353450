package idindex

import (
	"bytes"
	"testing"
)

func FuzzDecodePair(f *testing.F) {
	f.Add([]byte("abcdefghijkl"))
	f.Add(bytes.Repeat([]byte{0xff}, pairSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual [pairSize]byte
		copy(expected[:], data)
		if encodePair(actual[:], decodePair(expected[:])); actual != expected {
			t.Fatalf("pair %x was encoded again as %x", expected, actual)
		}
	})
}
