package storage

import (
	"fmt"
	"math/bits"

	"github.com/purlane/custody/internal/storage/durable"
	"github.com/purlane/custody/receipt"
)

func (t *tree) readLeaf(index uint64) (*leaf, error) {
	if size := t.head.Load().size; index >= size {
		return nil, fmt.Errorf("%w: entry %d of a tree of size %d", ErrOutOfRange, index, size)
	}
	found, err := t.readChunk(index / chunkWidth)
	if err != nil {
		return nil, err
	}
	return &found.leaves[index%chunkWidth], nil
}

func (t *tree) readSubtreeHash(begin, end uint64) ([32]byte, error) {
	if size := t.head.Load().size; begin >= end || end > size {
		return [32]byte{}, fmt.Errorf("%w: leaves [%d, %d) of a tree of size %d", ErrOutOfRange, begin, end, size)
	}
	if bits.TrailingZeros64(begin) < bits.Len64(end-begin-1) {
		return [32]byte{}, fmt.Errorf("%w: leaves [%d, %d) are not a node of any tree", ErrOutOfRange, begin, end)
	}
	return t.hashRange(begin, end)
}

// hashRange folds the perfect subtrees of an aligned range from right to left.
func (t *tree) hashRange(begin, end uint64) (hash [32]byte, err error) {
	for right := end; right > begin; {
		level := bits.TrailingZeros64(right - begin)
		node, err := t.readNode(level, right>>level-1)
		if err != nil {
			return hash, err
		}
		if right < end {
			node = receipt.HashChildren(node, hash)
		}
		hash, right = node, right-1<<level
	}
	return hash, nil
}

// readNode returns the hash of a complete node.
func (t *tree) readNode(level int, index uint64) ([32]byte, error) {
	switch {
	case level < chunkHeight:
		found, err := t.readChunk(index >> (chunkHeight - level))
		if err != nil {
			return [32]byte{}, err
		}
		return nodeTable(found.nodes[:]).getNode(level, index), nil
	case level < tileHeight:
		number := index >> (tileHeight - level)
		if recent := t.recent.get(number); recent != nil {
			return nodeTable(recent.nodes[:]).getNode(level-chunkHeight, index), nil
		}
		record, err := t.readBundleRecord(number)
		if err != nil {
			return [32]byte{}, err
		}
		return nodeTable(record.nodes[:]).getNode(level-chunkHeight, index), nil
	default:
		found, err := t.levels[level/tileHeight-1].readTile(index >> (tileHeight - level%tileHeight))
		if err != nil {
			return [32]byte{}, err
		}
		return nodeTable(found[:]).getNode(level%tileHeight, index), nil
	}
}

func (l *tileLevel) readTile(number uint64) (*tile, error) {
	if found := l.edge.get(number); found != nil {
		return found, nil
	}
	if found := l.cache.get(number); found != nil {
		return found, nil
	}
	hashes, err := l.stream.ReadChecked(int64(number)*tileRecordSize, tileRecordSize)
	if err != nil {
		return nil, err
	}
	found := parseTile(hashes)
	l.cache.put(number, found)
	return found, nil
}

func (t *tree) readBundleRecord(number uint64) (*bundleRecord, error) {
	if record := t.recordCache.get(number); record != nil {
		return record, nil
	}
	data, err := t.bundles.ReadChecked(int64(number)*bundleRecordSize, bundleRecordSize)
	if err != nil {
		return nil, err
	}
	record := parseBundleRecord(data)
	t.recordCache.put(number, record)
	return record, nil
}

func (t *tree) readChunk(number uint64) (*chunk, error) {
	position := number % chunksPerBundle
	if recent := t.recent.get(number / chunksPerBundle); recent != nil {
		return &recent.chunks[position], nil
	}
	if found := t.chunkCache.get(number); found != nil {
		return found, nil
	}
	record, err := t.readBundleRecord(number / chunksPerBundle)
	if err != nil {
		return nil, err
	}
	compressed, err := t.entries.ReadChecked(record.offsets[position], record.offsets[position+1]-record.offsets[position])
	if err != nil {
		return nil, err
	}
	found, size, err := parseChunk(compressed)
	if err != nil {
		return nil, durable.NewCorruptError("entries from index %d: %w", number*chunkWidth, err)
	}
	if found.nodes[1] != nodeTable(record.nodes[:]).getNode(0, number) {
		return nil, durable.NewCorruptError("entries from index %d do not match their stored hash", number*chunkWidth)
	}
	if size <= maxCachedChunkSize {
		t.chunkCache.put(number, found)
	}
	return found, nil
}
