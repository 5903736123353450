package durable

import (
	"bytes"
	"os"
	"testing"

	"github.com/purlane/custody/test/assert"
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

func FuzzReadRemoteRecords(f *testing.F) {
	const size = 4
	table := NewTable(f.TempDir(), Format{Magic: "fuzzfile", Version: 1}, size)
	assert.RequireNoError(f, table.Put(0, []byte("a"), []byte("bb"), nil, []byte("dddd")))
	assert.RequireNoError(f, table.Close())
	segment := assert.RequireValue(os.ReadFile(table.GetSegmentPath(0)))
	f.Add(segment, uint8(0), false, uint8(100))
	f.Add(segment, uint8(3), true, uint8(12))
	f.Add(segment[:50], uint8(3), true, uint8(100))
	f.Fuzz(func(t *testing.T, data []byte, first uint8, isDescending bool, byteLimit uint8) {
		span := RecordSpan{First: uint64(first % size), Count: size - uint64(first%size), IsDescending: isDescending, ByteLimit: uint64(byteLimit)}
		if isDescending {
			span.Count = span.First + 1
		}
		records, err := ReadRemoteRecords(func(offset, length int64) ([]byte, error) {
			rest := data[min(offset, int64(len(data))):]
			return rest[:min(length, int64(len(rest)))], nil
		}, size, span)
		if (err == nil) != (len(records) > 0) || uint64(len(records)) > span.Count || len(records) > 1 && len(bytes.Join(records, nil)) > int(byteLimit) {
			t.Fatalf("span %+v has the records %q and error %v", span, records, err)
		}
		if bytes.Equal(data, segment) && !bytes.Equal(records[0], assert.RequireValue(table.Read(span.First))) {
			t.Fatalf("span %+v of the intact segment has the records %q", span, records)
		}
	})
}
