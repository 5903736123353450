package storage

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// A stored record of the tree is an S2 block of its canonical encoding. S2 cannot
// shorten a random UUID, the most common request ID, so a record that contains any
// starts with uuidListMarker and a list of them. Each element is the distance from the
// previous one plus 1 (a varint) and its 16 bytes. A zero ends the list, and the S2
// block after it has the other bytes.
const (
	// uuidListMarker would start only an empty S2 block, and no record is empty.
	uuidListMarker = 0
	uuidTextSize   = 36
	uuidSize       = 16
)

// uuidGroupSizes are the numbers of bytes between the hyphens of a UUID.
var uuidGroupSizes = [...]int{4, 2, 2, 2, 6}

// recordCompressor keeps its scratch space between records.
type recordCompressor struct{ remainder []byte }

// appendCompressed appends the stored form of record to buffer.
func (c *recordCompressor) appendCompressed(buffer, record []byte) []byte {
	if offset := findUUID(record); offset >= 0 {
		buffer = append(buffer, uuidListMarker)
		c.remainder = c.remainder[:0]
		for ; offset >= 0; offset = findUUID(record) {
			buffer = appendUUIDBytes(binary.AppendUvarint(buffer, uint64(offset)+1), record[offset:])
			c.remainder = append(c.remainder, record[:offset]...)
			record = record[offset+uuidTextSize:]
		}
		buffer = append(buffer, 0)
		c.remainder = append(c.remainder, record...)
		record = c.remainder
	}
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(record)))
	block := s2.Encode(buffer[len(buffer):cap(buffer)], record)
	return buffer[:len(buffer)+len(block)]
}

// findUUID returns the offset of the first lowercase UUID in data, or -1.
func findUUID(data []byte) int {
	const firstHyphenOffset = 8
	for start := 0; start+uuidTextSize <= len(data); start++ {
		distance := bytes.IndexByte(data[start+firstHyphenOffset:], '-')
		start += distance
		if distance < 0 || start+uuidTextSize > len(data) {
			break
		}
		if len(textcode.TrimUUID(data[start:][:uuidTextSize])) == 0 {
			return start
		}
	}
	return -1
}

func appendUUIDBytes(buffer, text []byte) []byte {
	offset := 0
	for _, size := range uuidGroupSizes {
		buffer, _ = hex.AppendDecode(buffer, text[offset:][:2*size]) // findUUID has checked the digits.
		offset += 2*size + 1
	}
	return buffer
}

func appendUUIDText(buffer, uuid []byte) []byte {
	for _, size := range uuidGroupSizes {
		buffer = append(hex.AppendEncode(buffer, uuid[:size]), '-')
		uuid = uuid[size:]
	}
	return buffer[:len(buffer)-1]
}

// decompressRecord returns nil if stored is malformed.
func decompressRecord(stored cryptobyte.String) []byte {
	if stored.Empty() || stored[0] != uuidListMarker {
		return decodeS2Block(stored)
	}
	stored.Skip(1)
	type element struct {
		distance uint64
		uuid     []byte
	}
	var list []element
	for {
		var next element
		if !readVarints(&stored, &next.distance) || (next.distance > 0 && !stored.ReadBytes(&next.uuid, uuidSize)) {
			return nil
		}
		if next.distance == 0 {
			break
		}
		list = append(list, element{next.distance - 1, next.uuid})
	}
	remainder := decodeS2Block(stored)
	record := make([]byte, 0, len(remainder)+len(list)*uuidTextSize+1)
	for _, next := range list {
		if next.distance > uint64(len(remainder)) {
			return nil
		}
		record = appendUUIDText(append(record, remainder[:next.distance]...), next.uuid)
		remainder = remainder[next.distance:]
	}
	return append(record, remainder...)
}

func decodeS2Block(block []byte) []byte {
	if size, err := s2.DecodedLen(block); err != nil || size > maxChunkSize {
		return nil
	}
	data, _ := s2.Decode(nil, block) // It is nil after an error.
	return data
}
