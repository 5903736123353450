package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

// The log is stored as a tree of records with 16 children each. A record of
// level 0 is a chunk of entries, and one of a higher level is a branch. Each
// level stands for four levels of the RFC 6962 tree.
const (
	fanOutBits = 4
	fanOut     = 1 << fanOutBits
	// levelCount covers trees below 2^48 leaves.
	levelCount  = 12
	maxTreeSize = 1<<(fanOutBits*levelCount) - 1

	// TileWidth is the number of hashes in a full tile and of entries in a full bundle.
	TileWidth = 256
	// MaxEntrySize is the largest entry that an entry bundle can encode.
	MaxEntrySize = math.MaxUint16

	maxChunkSize = fanOut * (MaxEntrySize + 128)
	childSize    = 2 * sha256.Size
	// The public key of a request entry is at [publicKeyOffset, publicKeyEnd).
	publicKeyOffset = 1 + 8 + 8
	publicKeyEnd    = publicKeyOffset + 32
)

// nodeTable is a perfect RFC 6962 subtree in heap order: the root is at 1, and
// the bottom row fills the second half. Each node is written once, so readers of
// complete nodes need no lock against the writer.
type nodeTable [2 * fanOut][32]byte

// setHash sets one hash of the bottom row and the ancestors that it completes.
// It reports whether the table is full.
func (t *nodeTable) setHash(position uint64, hash [32]byte) bool {
	i := fanOut + position
	for t[i] = hash; i > 1 && i%2 == 1; i /= 2 {
		t[i/2] = receipt.HashChildren(t[i-1], t[i])
	}
	return i == 1
}

// getNode returns a node, given its height above the bottom row and its index
// in that row of the whole tree.
func (t *nodeTable) getNode(height int, index uint64) [32]byte {
	width := uint64(fanOut) >> height
	return t[width+index&(width-1)]
}

// branch has two values for each child record: its RFC 6962 hash, and the
// SHA-256 digest of its encoding, which also covers the private data.
type branch struct {
	nodes   nodeTable
	digests [fanOut][32]byte
}

// setChild reports whether the branch is full.
func (b *branch) setChild(position uint64, hash, digest [32]byte) bool {
	b.digests[position] = digest
	return b.nodes.setHash(position, hash)
}

func (b *branch) appendChildren(buffer []byte, count uint64) []byte {
	for i := range count {
		buffer = append(append(buffer, b.nodes[fanOut+i][:]...), b.digests[i][:]...)
	}
	return buffer
}

// parseBranch decodes up to fanOut children.
func parseBranch(data []byte) *branch {
	parsed := new(branch)
	for i := range uint64(min(len(data)/childSize, fanOut)) {
		parsed.setChild(i, [32]byte(data[i*childSize:]), [32]byte(data[i*childSize+sha256.Size:]))
	}
	return parsed
}

// locator addresses bytes of an envelope. It is the same at all parties.
type locator struct {
	height                   uint64
	position, offset, length uint32
}

// leaf is an entry with its private data.
type leaf struct {
	data []byte
	// secret is the salt of a request, or the digest of another entry's
	// attachment. It is empty without an attachment.
	secret []byte
	// opening locates the salt and message of a request.
	opening locator
	// keyNumber is that of a request's public key in the keyDictionary, or 0.
	keyNumber uint32
}

func (l *leaf) isRequest() bool { return l.data[0] == receipt.TypeRequest }

// hasSeparateAttachment reports whether the attachments table has a record for the entry.
func (l *leaf) hasSeparateAttachment() bool { return !l.isRequest() && len(l.secret) > 0 }

type chunk struct {
	leaves [fanOut]leaf
	nodes  nodeTable
}

// hashChunks hashes the leaves in [begin, end), and the nodes that they complete, with one batch for
// each height. Positions count from the first leaf of chunks[0].
func hashChunks(chunks []*chunk, begin, end int) {
	hashes := make([][32]byte, end-begin)
	treehash.HashLeaves(hashes, func(i int) []byte { return chunks[(begin+i)/fanOut].leaves[(begin+i)%fanOut].data })
	for widthBits := fanOutBits; ; widthBits-- {
		// locateNode takes a position in the row that has 2^widthBits nodes in each chunk.
		locateNode := func(position int) (*nodeTable, int) {
			return &chunks[position>>widthBits].nodes, 1<<widthBits + position&(1<<widthBits-1)
		}
		for i, hash := range hashes {
			nodes, slot := locateNode(begin + i)
			nodes[slot] = hash
		}
		if begin, end = begin/2, end/2; widthBits == 0 || begin == end {
			return
		}
		hashes = hashes[:end-begin]
		treehash.HashChildren(hashes, func(i int) (left, right *[32]byte) {
			nodes, slot := locateNode(2 * (begin + i))
			return &nodes[slot], &nodes[slot+1]
		})
	}
}

// appendLeaves returns the canonical encoding of leaves. Each has the varints
// key number, entry length and secret length; the entry; the secret; and for a
// request, the varints of its locator, relative to the previous one. If the
// key number is not 0, it replaces the request's public key.
func appendLeaves(buffer []byte, leaves []leaf, dictionary *keyDictionary) []byte {
	// In a loop of their own, the dictionary's cache misses overlap.
	var isAbbreviated [fanOut]bool
	for i := range leaves {
		isAbbreviated[i] = dictionary.canAbbreviate(&leaves[i])
	}
	var previous locator
	for i := range leaves {
		value := &leaves[i]
		prefix, suffix, keyNumber := value.data, []byte(nil), uint64(0)
		if isAbbreviated[i] {
			prefix, suffix, keyNumber = value.data[:publicKeyOffset], value.data[publicKeyEnd:], uint64(value.keyNumber)
		}
		buffer = appendVarints(buffer, keyNumber, uint64(len(prefix)+len(suffix)), uint64(len(value.secret)))
		buffer = append(append(append(buffer, prefix...), suffix...), value.secret...)
		if opening := value.opening; value.isRequest() {
			// The distance wraps around at the start of another envelope.
			distance := opening.offset - previous.offset - previous.length
			buffer, previous = appendVarints(buffer, opening.height-previous.height, uint64(opening.position), uint64(distance), uint64(opening.length)), opening
		}
	}
	return buffer
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readVarints(input *cryptobyte.String, values ...*uint64) bool {
	for _, value := range values {
		var size int
		if *value, size = binary.Uvarint(*input); size <= 0 {
			return false
		}
		input.Skip(size)
	}
	return true
}

var errMalformedChunk = errors.New("chunk is malformed")

// parseLeaves fills leaves from input, which they do not alias.
func parseLeaves(leaves []leaf, input cryptobyte.String, dictionary *keyDictionary) error {
	buffer := make([]byte, 0, len(input)+32*len(leaves))
	var previous locator
	for i := range leaves {
		var keyNumber, entryLength, secretLength uint64
		if !readVarints(&input, &keyNumber, &entryLength, &secretLength) || keyNumber > uint64(dictionary.count) {
			return errMalformedChunk
		}
		var data, secret []byte
		if !input.ReadBytes(&data, int(entryLength)) || !input.ReadBytes(&secret, int(secretLength)) || len(data) == 0 || keyNumber > 0 && len(data) < publicKeyOffset {
			return errMalformedChunk
		}
		if keyNumber > 0 {
			buffer, data = append(append(buffer, data[:publicKeyOffset]...), dictionary.getKey(uint32(keyNumber))[:]...), data[publicKeyOffset:]
		}
		buffer = append(append(buffer, data...), secret...)
		entryEnd, end := len(buffer)-len(secret), len(buffer)
		leaves[i], buffer = leaf{data: buffer[:entryEnd:entryEnd], secret: buffer[entryEnd:end:end], keyNumber: uint32(keyNumber)}, buffer[end:]
		if leaves[i].isRequest() {
			var heightDistance, position, distance, length uint64
			if !readVarints(&input, &heightDistance, &position, &distance, &length) {
				return errMalformedChunk
			}
			previous = locator{previous.height + heightDistance, uint32(position), previous.offset + previous.length + uint32(distance), uint32(length)}
			leaves[i].opening = previous
		}
	}
	if !input.Empty() {
		return errMalformedChunk
	}
	return nil
}

// parseChunk decodes and hashes the first leafCount leaves of a chunk.
func parseChunk(data []byte, leafCount uint64, dictionary *keyDictionary) (*chunk, error) {
	parsed := new(chunk)
	if err := parseLeaves(parsed.leaves[:leafCount], data, dictionary); err != nil {
		return nil, err
	}
	hashChunks([]*chunk{parsed}, 0, int(leafCount))
	return parsed, nil
}
