package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const testUUID = "550e8400-e29b-41d4-a716-446655440000"

func FuzzCompressRecord(f *testing.F) {
	for _, record := range []string{"-", testUUID, testUUID[1:], "a-b" + testUUID + testUUID + "-" + testUUID + "-", "00000000-" + testUUID, "\x00\x01"} {
		f.Add([]byte(record))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		decompressRecord(record) // It must not panic on any input.
		if len(record) == 0 || len(record) > maxChunkSize {
			return
		}
		if decoded := decompressRecord(new(recordCompressor).appendCompressed(nil, record)); !bytes.Equal(decoded, record) {
			t.Fatalf("record %q decompresses as %q", record, decoded)
		}
	})
}

func TestUUIDListFormatIsUnchanged(t *testing.T) {
	const stored = "\x00\x02\x55\x0e\x84\x00\xe2\x9b\x41\xd4\xa7\x16\x44\x66\x55\x44\x00\x00\x00\x02\x04ab"
	if record := decompressRecord([]byte(stored)); string(record) != "a"+testUUID+"b" {
		t.Errorf("the stored record decompresses as %q", record)
	}
}

func TestUUIDsAreStoredAsBytes(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	store := openTestStore(t, directory)
	entries := make([]Entry, 2*TileWidth)
	for i := range entries {
		digits := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
		entries[i] = newRequestEntry(digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:])
	}
	assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
	for index, expected := range entries { // Nearly all are read from the table.
		if entry, err := store.ReadEntry(uint64(index)); err != nil || !bytes.Equal(entry, expected.Data) {
			t.Fatalf("entry %d is %q with error %v, expected %q", index, entry, err, expected.Data)
		}
	}
	if size := len(assert.RequireValue(store.tree.tables[0].Read(0))); size > fanOut*(uuidSize+8) {
		t.Errorf("a chunk whose entries differ only in their UUIDs takes %d bytes", size)
	}
}
