package durable

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
)

const (
	slotSize = 8 + 4
	// Bounds of a slot's fields, beyond which the slot is corrupt.
	maxRecordOffset = 1 << 48
	maxRecordSize   = 64 << 20
	// identifiedVersion is the version of a segment that states its TableIdentity.
	identifiedVersion = 2
	identitySize      = sha256.Size + 4 + ChecksumSize
)

// errSegmentMismatch reports a segment with an intact header that this table would not write.
var errSegmentMismatch = errors.New("the segment is of another cluster, table or version")

// TableIdentity names one table of one cluster.
type TableIdentity struct {
	ClusterID [sha256.Size]byte
	Table     uint32
}

// identification is the argument of Table.IdentifySegments.
type identification struct {
	encoded      []byte
	checksumSeed int64
	firstSegment uint64
}

// IdentifySegments gives version 2 to the segments from firstSegment on. Such a segment has identity after
// its header, and in the seed of each checksum. A segment's number alone decides which version it must have,
// so a file of another cluster, table or version is ErrCorrupt, and the next write empties it.
// No segment whose version changes may be in use.
func (t *Table) IdentifySegments(identity TableIdentity, firstSegment uint64) {
	encoded := binary.BigEndian.AppendUint32(identity.ClusterID[:], identity.Table)
	digest := sha256.Sum256(encoded)
	t.identification.Store(&identification{encoded, int64(binary.BigEndian.Uint64(digest[:])), firstSegment})
}

// segmentLayout locates the slots of one segment, and seeds its checksums.
type segmentLayout struct {
	size         uint64
	slotsOffset  int64
	checksumSeed int64
}

func (t *Table) getLayout(segment uint64) segmentLayout {
	if identified := t.identification.Load(); identified != nil && segment >= identified.firstSegment {
		return segmentLayout{t.segmentSize, HeaderSize + identitySize, identified.checksumSeed}
	}
	return segmentLayout{size: t.segmentSize, slotsOffset: HeaderSize}
}

func (l segmentLayout) getSlotOffset(number uint64) int64 {
	return l.slotsOffset + int64(number%l.size)*slotSize
}

func (l segmentLayout) getDataOffset() int64 { return l.slotsOffset + int64(l.size)*slotSize }

func (l segmentLayout) parseSlot(slot []byte) (offset uint64, size uint32, isValid bool) {
	offset, size = binary.BigEndian.Uint64(slot), binary.BigEndian.Uint32(slot[8:])
	return offset, size, offset >= uint64(l.getDataOffset()) && offset <= maxRecordOffset && size <= maxRecordSize
}

// encodeHeader returns the bytes of a segment that precede its slots.
func (t *Table) encodeHeader(segment uint64) []byte {
	identified := t.identification.Load()
	if identified == nil || segment < identified.firstSegment {
		return t.format.EncodeHeader(int64(segment))
	}
	header := Format{t.format.Magic, identifiedVersion}.EncodeHeader(int64(segment))
	return AppendChecksum(slices.Concat(header, identified.encoded), HeaderSize, int64(segment))
}

// openSegment opens an existing segment and checks its header.
func (t *Table) openSegment(segment uint64, flag int) (*os.File, error) {
	path := t.GetSegmentPath(segment)
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	expected := t.encodeHeader(segment)
	header := make([]byte, len(expected))
	if err = ReadAt(file, header, 0); err == nil && !bytes.Equal(header, expected) {
		err = t.explainHeader(path, header, expected, segment)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// explainHeader returns the error for a header that differs from expected.
func (t *Table) explainHeader(path string, header, expected []byte, segment uint64) error {
	err := t.format.CheckHeader(path, header, int64(segment))
	isIdentified := Format{t.format.Magic, identifiedVersion}.CheckHeader(path, header, int64(segment)) == nil
	if t.identification.Load() == nil || err != nil && !isIdentified {
		return err
	}
	if _, isIntact := VerifyChecksum(header[HeaderSize:], int64(segment)); bytes.Equal(header[:HeaderSize], expected[:HeaderSize]) && !isIntact {
		return NewCorruptError("the identity in the header of %s fails its checksum", path)
	}
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, errSegmentMismatch)
}
