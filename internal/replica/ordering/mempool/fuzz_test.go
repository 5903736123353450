package mempool

import (
	"bytes"
	"testing"
)

func FuzzParseDigests(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3}, digestSize))
	f.Add(make([]byte, digestSize+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		digests, err := parseDigests(data)
		var encoded []byte
		for _, digest := range digests {
			encoded = append(encoded, digest[:]...)
		}
		if bytes.Equal(encoded, data) != (err == nil) {
			t.Fatalf("%x was parsed as %x with error %v", data, encoded, err)
		}
	})
}
