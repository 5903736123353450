package storage

import (
	"fmt"
	"math/bits"

	"github.com/purlane/custody/internal/platform/durable"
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
		return t.levels[level/tileHeight-1].readNode(level%tileHeight, index)
	}
}

// readNode returns a node, given its level above the bottom row of the tiles.
func (l *tileLevel) readNode(level int, index uint64) ([32]byte, error) {
	number := index >> (tileHeight - level)
	if found := l.edge.get(number); found != nil {
		return nodeTable(found[:]).getNode(level, index), nil
	}
	var found *subtile
	var err error
	if level < subtileHeight {
		found, err = l.readLowerSubtile(index >> (subtileHeight - level))
	} else {
		found, err = l.readUpperSubtile(number)
	}
	if err != nil {
		return [32]byte{}, err
	}
	return nodeTable(found[:]).getNode(level%subtileHeight, index), nil
}

// readUpperSubtile reads a whole tile, for its checksum, unless the result is cached.
func (l *tileLevel) readUpperSubtile(tileNumber uint64) (*subtile, error) {
	if upper := l.upperCache.get(tileNumber); upper != nil {
		return upper, nil
	}
	hashes, err := l.stream.ReadChecked(int64(tileNumber)*tileRecordSize, tileRecordSize)
	if err != nil {
		return nil, err
	}
	upper := parseUpperSubtile(hashes)
	l.upperCache.put(tileNumber, upper)
	return upper, nil
}

// readLowerSubtile reads 16 hashes of a tile's bottom row. The tile's checksum
// cannot cover that, so they are checked against the upper subtile.
func (l *tileLevel) readLowerSubtile(number uint64) (*subtile, error) {
	if lower := l.lowerCache.get(number); lower != nil {
		return lower, nil
	}
	upper, err := l.readUpperSubtile(number / subtileWidth)
	if err != nil {
		return nil, err
	}
	const size, bottomRowOffset = subtileWidth * hashSize, (TileWidth - 1) * hashSize
	hashes, err := l.stream.Read(int64(number/subtileWidth*tileRecordSize+bottomRowOffset+number%subtileWidth*size), size)
	if err != nil {
		return nil, err
	}
	lower := new(subtile)
	nodeTable(lower[:]).setHashes(hashes)
	if lower[1] != nodeTable(upper[:]).getNode(0, number) {
		return nil, durable.NewCorruptError("tile hashes from index %d do not match their ancestor", number*subtileWidth)
	}
	l.lowerCache.put(number, lower)
	return lower, nil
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
