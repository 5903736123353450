package storage

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
)

func FuzzParseBundleRecord(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte{0xff, 1, 2}, bundleRecordSize/3))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		data := make([]byte, bundleRecordSize-durable.ChecksumSize)
		copy(data, prefix)
		record := parseBundleRecord(data)
		encoded := binary.BigEndian.AppendUint64(nil, uint64(record.offsets[0]))
		for i := range chunksPerBundle {
			encoded = binary.BigEndian.AppendUint32(encoded, uint32(record.offsets[i+1]-record.offsets[i]))
		}
		for _, hash := range record.nodes[chunksPerBundle:] {
			encoded = append(encoded, hash[:]...)
		}
		if !bytes.Equal(encoded, data) {
			t.Fatalf("record %x was encoded again as %x", data, encoded)
		}
	})
}
