package durable

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Inspection describes a file as OpenRecordLog found it.
type Inspection struct {
	// DroppedByteCount is the size of the tail that held no valid record.
	DroppedByteCount int
	// IsUncertain is true if the log may lack records that were synced: the file is a copy,
	// or no lost write explains its tail. It is true again at each open until a Replace.
	IsUncertain bool
}

// GetInspection returns what OpenRecordLog found.
func (l *RecordLog) GetInspection() Inspection { return l.inspection }

// bindMarkerPrefix returns the prefix that starts with tagAndNonce in the file with identity.
func bindMarkerPrefix(tagAndNonce, identity []byte) []byte {
	digest := sha256.Sum256(slices.Concat(tagAndNonce, identity))
	return slices.Concat(tagAndNonce, digest[:markerPrefixSize-markerNonceEnd])
}

// isTailCorrupt reports whether the invalid bytes from offset on were written completely, so
// that they may be synced records whose marker a power loss has erased. An interrupted write
// leaves a file that ends within a record, or a sector of zeros.
func isTailCorrupt(data []byte, offset int) bool {
	const sectorSize, minRecordSize = 512, 4 + ChecksumSize
	if len(data)-offset < minRecordSize {
		return false
	}
	for start, end := offset, 0; start < len(data); start = end {
		end = min(start-start%sectorSize+sectorSize, len(data))
		if len(bytes.TrimLeft(data[start:end], "\x00")) == 0 {
			return false
		}
	}
	for start := offset; start <= len(data)-minRecordSize; start++ {
		length := uint32(len(data) - start - minRecordSize)
		hasLength := binary.BigEndian.Uint32(data[start:]) == length
		if !hasLength && start > offset {
			continue
		}
		// The record at offset is corrupt in its length or elsewhere. A later one is intact.
		_, hasChecksum := VerifyChecksum(append(binary.BigEndian.AppendUint32(nil, length), data[start+4:]...), int64(start))
		if hasChecksum || hasLength && start == offset {
			return true
		}
	}
	return false
}
