// Package storesync transfers stored data between parties: snapshots, and the
// records that a store lacks or finds damaged. It also lets an operator read an
// opening from the own running replica.
package storesync

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/network/transport"
)

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(uint64(transport.LaneStore.GetMaxFrameSize())))
		return decoder
	})
)

// EncodeRecords returns the value of StoreResponse.records.
func EncodeRecords(records [][]byte) []byte {
	byteCount := 0
	for _, record := range records {
		byteCount += 4 + len(record)
	}
	plain := make([]byte, 0, byteCount)
	for _, record := range records {
		plain = append(binary.BigEndian.AppendUint32(plain, uint32(len(record))), record...)
	}
	return getCompressor().EncodeAll(plain, make([]byte, 0, byteCount))
}

// DecodeRecords reverses EncodeRecords, for at most maxCount records.
func DecodeRecords(encoded []byte, maxCount uint64) (records [][]byte, err error) {
	var input cryptobyte.String
	if input, err = getDecompressor().DecodeAll(encoded, nil); err != nil {
		return nil, fmt.Errorf("decompress records: %w", err)
	}
	for !input.Empty() {
		var length uint32
		var record []byte
		if uint64(len(records)) == maxCount || !input.ReadUint32(&length) || !input.ReadBytes(&record, int(length)) {
			return nil, fmt.Errorf("record %d is truncated or exceeds the %d requested", len(records), maxCount)
		}
		records = append(records, record)
	}
	return records, nil
}
