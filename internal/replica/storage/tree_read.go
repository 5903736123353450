package storage

import (
	"crypto/sha256"
	"fmt"
	"math/bits"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

func (h *treeHead) readLeaf(index uint64) (*leaf, error) {
	if index >= h.size {
		return nil, fmt.Errorf("%w: entry %d of a tree of size %d", ErrOutOfRange, index, h.size)
	}
	found, err := h.readChunk(index / fanOut)
	if err != nil {
		return nil, err
	}
	return &found.leaves[index%fanOut], nil
}

func (h *treeHead) readSubtreeHash(begin, end uint64) ([32]byte, error) {
	if begin >= end || end > h.size {
		return [32]byte{}, fmt.Errorf("%w: leaves [%d, %d) of a tree of size %d", ErrOutOfRange, begin, end, h.size)
	}
	if bits.TrailingZeros64(begin) < bits.Len64(end-begin-1) {
		return [32]byte{}, fmt.Errorf("%w: leaves [%d, %d) are not a node of any tree", ErrOutOfRange, begin, end)
	}
	if end-begin == h.size {
		return h.root, nil
	}
	return h.hashRange(begin, end)
}

// hashRange folds the perfect subtrees of an aligned range from right to left.
// It reads only records that contain the leaf end-1.
func (h *treeHead) hashRange(begin, end uint64) (hash [32]byte, err error) {
	for right := end; right > begin; {
		height := bits.TrailingZeros64(right - begin)
		node, err := h.readNode(height, right>>height-1)
		if err != nil {
			return hash, err
		}
		if right < end {
			node = receipt.HashChildren(node, hash)
		}
		hash, right = node, right-1<<height
	}
	return hash, nil
}

// readNode returns the hash of a complete node of the RFC 6962 tree.
func (h *treeHead) readNode(height int, index uint64) ([32]byte, error) {
	level, row := height/fanOutBits, height%fanOutBits
	if level == 0 {
		found, err := h.readChunk(index >> (fanOutBits - row))
		if err != nil {
			return [32]byte{}, err
		}
		return found.nodes.getNode(row, index), nil
	}
	found, err := h.readBranch(level, index>>(fanOutBits-row))
	if err != nil {
		return [32]byte{}, err
	}
	return found.nodes.getNode(row, index), nil
}

func (h *treeHead) readBranch(level int, number uint64) (*branch, error) {
	if number == countRecords(h.size, level) {
		return h.edgeBranches[level], nil
	}
	if found := h.branches[level].get(number); found != nil {
		return found, nil
	}
	data, err := h.readThrough(level, number)
	if err != nil {
		return nil, err
	}
	found := parseBranch(data)
	h.branches[level].put(number, found)
	return found, nil
}

func (h *treeHead) readChunk(number uint64) (*chunk, error) {
	if number == countRecords(h.size, 0) {
		return h.edgeChunk, nil
	}
	for _, cache := range []slotCache[chunk]{h.recentChunks, h.oldChunks} {
		if found := cache.get(number); found != nil {
			return found, nil
		}
	}
	data, err := h.readThrough(0, number)
	if err != nil {
		return nil, err
	}
	found, err := parseChunk(data, fanOut, &h.dictionary)
	if err == nil && len(data) <= maxCachedChunkSize {
		h.oldChunks.put(number, found)
	}
	return found, err
}

// recordReader is a table or a cursor.
type recordReader interface {
	Read(number uint64) ([]byte, error)
}

// readRecord returns the verified canonical encoding of a full record.
func (h *treeHead) readRecord(reader recordReader, level int, number uint64) ([]byte, error) {
	compressed, err := reader.Read(number)
	if err != nil {
		return nil, err
	}
	data := decompressRecord(compressed) // verifyRecord reports a failure.
	return data, h.verifyRecord(level, number, data)
}

// verifyRecord compares the encoding of a full record with the digest in its parent.
func (h *treeHead) verifyRecord(level int, number uint64, data []byte) error {
	parent, err := h.readBranch(level+1, number/fanOut)
	if err == nil && sha256.Sum256(data) != parent.digests[number%fanOut] {
		return durable.NewCorruptError("record %d of log level %d does not match its digest", number, level)
	}
	return err
}
