package durable

import (
	"bytes"
	"testing"
)

func FuzzCheckHeader(f *testing.F) {
	format := Format{Magic: "fuzzfile", Version: 1}
	f.Add(format.EncodeHeader(3), int64(3))
	f.Add(format.EncodeHeader(3), int64(4))
	f.Add(Format{Magic: format.Magic, Version: 2}.EncodeHeader(0), int64(0))
	f.Fuzz(func(t *testing.T, data []byte, fileNumber int64) {
		err := format.CheckHeader("file", data, fileNumber)
		if bytes.HasPrefix(data, format.EncodeHeader(fileNumber)) != (err == nil) {
			t.Fatalf("header %x of file %d: got error %v", data, fileNumber, err)
		}
	})
}
