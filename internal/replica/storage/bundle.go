package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// The tree is stored in strata. A chunk is 16 entries, from which levels 0 to 3
// are recomputed. A bundle is 16 chunks, and its index record has the hashes of
// level 4. A tile of level L ≥ 1 has 256 hashes of level 8L.
const (
	chunkHeight = 4
	chunkWidth  = 1 << chunkHeight
	tileHeight  = 8
	// TileWidth is the number of hashes in a full tile and of entries in a full bundle.
	TileWidth = 1 << tileHeight
	// MaxEntrySize is the largest entry that an entry bundle can encode.
	MaxEntrySize = math.MaxUint16

	chunksPerBundle  = TileWidth / chunkWidth
	hashSize         = 32
	bundleRecordSize = 8 + chunksPerBundle*(4+hashSize) + durable.ChecksumSize
	tileRecordSize   = (2*TileWidth-1)*hashSize + durable.ChecksumSize
	maxChunkSize     = chunkWidth * (MaxEntrySize + 32)
)

// nodeTable is a perfect subtree in heap order: the root is at 1, and the
// bottom row fills the second half. Each node is written once, so readers of
// complete nodes need no lock against the writer.
type nodeTable [][32]byte

// setHash sets one hash of the bottom row and the ancestors that it completes.
// It reports whether the table is full.
func (t nodeTable) setHash(position int, hash [32]byte) bool {
	i := len(t)/2 + position
	for t[i] = hash; i > 1 && i%2 == 1; i /= 2 {
		t[i/2] = receipt.HashChildren(t[i-1], t[i])
	}
	return i == 1
}

// getNode returns a node, given its level above the bottom row and its index
// in that level of the whole tree.
func (t nodeTable) getNode(level int, index uint64) [32]byte {
	width := uint64(len(t)/2) >> level
	return t[width+index&(width-1)]
}

// appendHashes appends the first count hashes of the bottom row.
func (t nodeTable) appendHashes(buffer []byte, count int) []byte {
	for i := range count {
		buffer = append(buffer, t[len(t)/2+i][:]...)
	}
	return buffer
}

// setHashes fills the start of the bottom row from concatenated hashes.
func (t nodeTable) setHashes(hashes []byte) {
	for i := range len(hashes) / hashSize {
		t.setHash(i, [32]byte(hashes[i*hashSize:]))
	}
}

// tile is stored with its interior nodes, in heap order, so that loading it for
// one proof does not cost 255 hashes.
type tile [2 * TileWidth][32]byte

// subtile is the unit in which full tiles are cached. A tile consists of an
// upper subtile and, under each hash of its bottom row, a lower one.
type subtile [2 * subtileWidth][32]byte

const (
	subtileHeight = tileHeight / 2
	subtileWidth  = 1 << subtileHeight
)

func (t *tile) marshalHashes() []byte {
	data := make([]byte, 0, tileRecordSize)
	for i := 1; i < len(t); i++ {
		data = append(data, t[i][:]...)
	}
	return data
}

// parseUpperSubtile decodes the top of a tile's record.
func parseUpperSubtile(data []byte) *subtile {
	parsed := new(subtile)
	for i := 1; i < len(parsed); i++ {
		parsed[i] = [32]byte(data[(i-1)*hashSize:])
	}
	return parsed
}

// leaf is an entry and the location of its attachment, if any.
type leaf struct {
	data       []byte
	attachment locator
}

type chunk struct {
	leaves [chunkWidth]leaf
	nodes  [2 * chunkWidth][32]byte
}

// setLeaf stores and hashes one leaf. It reports whether the chunk is full.
func (c *chunk) setLeaf(position int, value leaf) bool {
	c.leaves[position] = value
	return nodeTable(c.nodes[:]).setHash(position, receipt.HashLeaf(value.data))
}

// bundle is a recent or incomplete bundle, entirely in memory.
type bundle struct {
	chunks [chunksPerBundle]chunk
	nodes  [2 * chunksPerBundle][32]byte
	// byteCount is the total size of the entries. Only the writer uses it.
	byteCount int
}

// setLeaf stores and hashes one leaf. It reports whether the bundle is full.
func (b *bundle) setLeaf(position int, value leaf) bool {
	b.byteCount += len(value.data)
	target := &b.chunks[position/chunkWidth]
	return target.setLeaf(position%chunkWidth, value) && nodeTable(b.nodes[:]).setHash(position/chunkWidth, target.nodes[1])
}

// bundleRecord is the index record of a full bundle: its offset in the entries
// stream (8), each chunk's stored size (4) and each chunk's hash (32).
type bundleRecord struct {
	offsets [chunksPerBundle + 1]int64
	nodes   [2 * chunksPerBundle][32]byte
}

// parseBundleRecord decodes a record of the fixed size, without its checksum.
func parseBundleRecord(data []byte) *bundleRecord {
	record := new(bundleRecord)
	record.offsets[0] = int64(binary.BigEndian.Uint64(data))
	for i := range chunksPerBundle {
		record.offsets[i+1] = record.offsets[i] + int64(binary.BigEndian.Uint32(data[8+4*i:]))
	}
	nodeTable(record.nodes[:]).setHashes(data[8+4*chunksPerBundle:])
	return record
}

// bundleEncoder holds the buffers that encoding a bundle reuses.
type bundleEncoder struct {
	plain, compressed, chunks, record []byte
}

// encodeBundle returns the bytes for the entries stream, which has length
// offset, and the index record. They are valid until the next call.
func (e *bundleEncoder) encodeBundle(full *bundle, offset int64) (chunks, record []byte) {
	e.chunks, e.record = e.chunks[:0], binary.BigEndian.AppendUint64(e.record[:0], uint64(offset))
	for i := range full.chunks {
		start := len(e.chunks)
		e.plain = appendLeaves(e.plain[:0], full.chunks[i].leaves[:])
		e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], e.plain)
		e.chunks = durable.AppendChecksum(append(e.chunks, e.compressed...), start, offset+int64(start))
		e.record = binary.BigEndian.AppendUint32(e.record, uint32(len(e.chunks)-start))
	}
	e.record = nodeTable(full.nodes[:]).appendHashes(e.record, chunksPerBundle)
	return e.chunks, e.record
}

// appendLeaves encodes each leaf as the varint lengths of its entry and its
// attachment; for an attachment, its varint distance from the end of the
// previous one and its checksum (4); and the entry.
func appendLeaves(buffer []byte, leaves []leaf) []byte {
	var previousEnd int64
	for _, value := range leaves {
		buffer = binary.AppendUvarint(buffer, uint64(len(value.data)))
		buffer = binary.AppendUvarint(buffer, uint64(value.attachment.length))
		if value.attachment.length > 0 {
			buffer = binary.AppendVarint(buffer, value.attachment.offset-previousEnd)
			buffer = binary.BigEndian.AppendUint32(buffer, value.attachment.checksum)
			previousEnd = value.attachment.offset + int64(value.attachment.length)
		}
		buffer = append(buffer, value.data...)
	}
	return buffer
}

var errTruncatedLeaf = errors.New("leaf is truncated or has an invalid length")

// parseLeaves fills leaves from data, which they alias.
func parseLeaves(leaves []leaf, data []byte) error {
	var previousEnd int64
	for i := range leaves {
		var lengths [2]uint64
		for j := range lengths {
			var size int
			if lengths[j], size = binary.Uvarint(data); size <= 0 || lengths[j] > math.MaxUint32 {
				return errTruncatedLeaf
			}
			data = data[size:]
		}
		if lengths[1] > 0 {
			distance, size := binary.Varint(data)
			if size <= 0 || len(data) < size+durable.ChecksumSize {
				return errTruncatedLeaf
			}
			leaves[i].attachment = locator{offset: previousEnd + distance, length: uint32(lengths[1]), checksum: binary.BigEndian.Uint32(data[size:])}
			previousEnd, data = previousEnd+distance+int64(lengths[1]), data[size+durable.ChecksumSize:]
		}
		if lengths[0] > uint64(len(data)) {
			return errTruncatedLeaf
		}
		leaves[i].data, data = data[:lengths[0]:lengths[0]], data[lengths[0]:]
	}
	if len(data) > 0 {
		return fmt.Errorf("%d bytes follow the last leaf", len(data))
	}
	return nil
}

// parseChunk decompresses and hashes a stored chunk. It also returns the
// decompressed size.
func parseChunk(compressed []byte) (*chunk, int, error) {
	if size, err := s2.DecodedLen(compressed); err != nil || size > maxChunkSize {
		return nil, 0, fmt.Errorf("chunk has invalid decompressed size %d", size)
	}
	plain, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, 0, err
	}
	parsed := new(chunk)
	if err := parseLeaves(parsed.leaves[:], plain); err != nil {
		return nil, 0, err
	}
	for position, value := range parsed.leaves {
		parsed.setLeaf(position, value)
	}
	return parsed, len(plain), nil
}
