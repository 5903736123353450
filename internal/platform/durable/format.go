package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrCorrupt reports stored data that is missing, unreadable or fails its checksum.
var ErrCorrupt = errors.New("stored data is damaged")

// ErrUnsupportedVersion reports an intact file of another version of its format.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// Encoded sizes.
const (
	ChecksumSize = 4
	HeaderSize   = magicSize + 4 + ChecksumSize
	magicSize    = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// NewCorruptError returns an error that wraps ErrCorrupt.
func NewCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// ComputeChecksum returns the CRC-32C of data, seeded with the position at
// which it is stored, so that valid bytes at another position do not verify.
func ComputeChecksum(position int64, data []byte) uint32 {
	return crc32.Update(uint32(position)^uint32(position>>32), castagnoliTable, data)
}

// AppendChecksum appends the checksum of buffer[start:] to buffer.
func AppendChecksum(buffer []byte, start int, position int64) []byte {
	return binary.BigEndian.AppendUint32(buffer, ComputeChecksum(position, buffer[start:]))
}

// VerifyChecksum checks the checksum that ends data and returns the bytes before it.
func VerifyChecksum(data []byte, position int64) (content []byte, ok bool) {
	if len(data) < ChecksumSize {
		return nil, false
	}
	content = data[:len(data)-ChecksumSize]
	return content, binary.BigEndian.Uint32(data[len(content):]) == ComputeChecksum(position, content)
}

// Format identifies a kind of file and the version of its layout.
type Format struct {
	// Magic has exactly 8 bytes.
	Magic   string
	Version uint32
}

// EncodeHeader returns the first HeaderSize bytes of the file with the given number.
func (f Format) EncodeHeader(fileNumber int64) []byte {
	return AppendChecksum(binary.BigEndian.AppendUint32([]byte(f.Magic), f.Version), 0, fileNumber)
}

// CheckHeader verifies the header at the start of data. An intact header of
// another version is not ErrCorrupt, so that no repair discards such a file.
func (f Format) CheckHeader(path string, data []byte, fileNumber int64) error {
	content, ok := VerifyChecksum(data[:min(len(data), HeaderSize)], fileNumber)
	if !ok || len(data) < HeaderSize || string(content[:magicSize]) != f.Magic {
		return NewCorruptError("%s has no valid %s header", path, f.Magic)
	}
	if version := binary.BigEndian.Uint32(content[magicSize:]); version != f.Version {
		return fmt.Errorf("%w: %s has format version %d, but this program supports only version %d", ErrUnsupportedVersion, path, version, f.Version)
	}
	return nil
}
