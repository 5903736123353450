package storage

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/purlane/custody/internal/platform/durable"
)

var (
	entriesFormat = durable.Format{Magic: "CSTDENTS", Version: 1}
	bundlesFormat = durable.Format{Magic: "CSTDBNDL", Version: 1}
	tilesFormat   = durable.Format{Magic: "CSTDTILE", Version: 1}
)

const (
	// tileLevelCount covers the tile levels 1 to 5, and so trees below 2^48 leaves.
	tileLevelCount = 5
	maxTreeSize    = 1<<(tileHeight*(tileLevelCount+1)) - 1

	bundleOverhead = int(unsafe.Sizeof(bundle{}))
	// maxCachedChunkSize keeps chunks of unusually large entries out of the cache.
	maxCachedChunkSize = 8 << 10
	// These multiply limits.cacheSlots. With the default, the caches can hold every
	// node from level 12 up of a tree of 2^30 leaves.
	upperSubtileFactor = 32
	lowerSubtileFactor = 2
)

type treeHead struct {
	size uint64
	root [32]byte
}

// tileLevel is one level of hash tiles, from level 1 up.
type tileLevel struct {
	stream *durable.Stream
	// edge has two slots: the incomplete tile and the one before it.
	edge                   slotCache[tile]
	upperCache, lowerCache slotCache[subtile]
}

// tree is the RFC 6962 tree with its entries. Its files hold only full bundles
// and full tiles, each written once; the incomplete ones are in memory and in
// the snapshot. Readers take no lock: the writer publishes head last, and writes
// an object to its file before the object can leave memory.
type tree struct {
	head    atomic.Pointer[treeHead]
	entries *durable.Stream
	bundles *durable.Stream
	levels  [tileLevelCount]tileLevel

	// recent holds the incomplete bundle and the full ones before it.
	recent      slotCache[bundle]
	chunkCache  slotCache[chunk]
	recordCache slotCache[bundleRecord]

	// The writer owns the remaining fields.
	recentByteLimit int
	recentByteCount int
	oldestRecent    uint64
	encoder         bundleEncoder
}

// treeEdge is the part of a tree that is not in its files.
type treeEdge struct {
	treeHead
	// chunks has the encoded leaves of each started chunk of the incomplete bundle.
	chunks [][]byte
	// tiles has the concatenated hashes of each level's incomplete tile.
	tiles [tileLevelCount][]byte
}

var emptyTreeHead = treeHead{root: sha256.Sum256(nil)}

// locateEdge returns the number and the width of the incomplete tile in
// tree.levels[level].
func locateEdge(size uint64, level int) (number uint64, width int) {
	hashCount := size >> (tileHeight * (level + 1))
	return hashCount / TileWidth, int(hashCount % TileWidth)
}

// openFiles cuts the files back to the size of edge and restores the rest from it.
func (t *tree) openFiles(directory string, sizes limits, edge *treeEdge) (err error) {
	// The slots outnumber the bundles that the byte limit admits.
	t.recent, t.recentByteLimit = make(slotCache[bundle], sizes.bundleCacheBytes/bundleOverhead+2), sizes.bundleCacheBytes
	t.chunkCache, t.recordCache = make(slotCache[chunk], sizes.cacheSlots), make(slotCache[bundleRecord], sizes.cacheSlots)
	if t.entries, err = durable.OpenStream(filepath.Join(directory, "entries"), entriesFormat, sizes.segmentBytes); err != nil {
		return err
	}
	if t.bundles, err = durable.OpenStream(filepath.Join(directory, "bundles"), bundlesFormat, sizes.segmentBytes); err != nil {
		return err
	}
	for i := range t.levels {
		level := &t.levels[i]
		if level.stream, err = durable.OpenStream(filepath.Join(directory, fmt.Sprintf("tiles-%d", i+1)), tilesFormat, sizes.segmentBytes); err != nil {
			return err
		}
		number, width := locateEdge(edge.size, i)
		if err := level.stream.Truncate(int64(number) * tileRecordSize); err != nil {
			return err
		}
		if len(edge.tiles[i]) != width*hashSize {
			return durable.NewCorruptError("snapshot has %d bytes of tile level %d, expected %d", len(edge.tiles[i]), i+1, width*hashSize)
		}
		incomplete := new(tile)
		nodeTable(incomplete[:]).setHashes(edge.tiles[i])
		level.edge = make(slotCache[tile], 2)
		level.upperCache = make(slotCache[subtile], upperSubtileFactor*sizes.cacheSlots)
		level.lowerCache = make(slotCache[subtile], lowerSubtileFactor*sizes.cacheSlots)
		level.edge.put(number, incomplete)
	}
	if err := t.restoreBundles(edge); err != nil {
		return err
	}
	if err := t.publishHead(edge.size); err != nil {
		return err
	}
	if root := t.head.Load().root; root != edge.root {
		return durable.NewCorruptError("tree of size %d has root %x, but the snapshot has %x", edge.size, root, edge.root)
	}
	return nil
}

func (t *tree) restoreBundles(edge *treeEdge) error {
	fullCount, width := edge.size/TileWidth, int(edge.size%TileWidth)
	if err := t.bundles.Truncate(int64(fullCount) * bundleRecordSize); err != nil {
		return err
	}
	var entriesLength int64
	if fullCount > 0 {
		last, err := t.readBundleRecord(fullCount - 1)
		if err != nil {
			return err
		}
		entriesLength = last.offsets[chunksPerBundle]
	}
	if err := t.entries.Truncate(entriesLength); err != nil {
		return err
	}
	if expected := (width + chunkWidth - 1) / chunkWidth; len(edge.chunks) != expected {
		return durable.NewCorruptError("snapshot has %d chunks, expected %d", len(edge.chunks), expected)
	}
	incomplete := new(bundle)
	for i, encoded := range edge.chunks {
		leaves := make([]leaf, min(chunkWidth, width-i*chunkWidth))
		if err := parseLeaves(leaves, encoded); err != nil {
			return durable.NewCorruptError("snapshot chunk %d: %w", i, err)
		}
		for j, value := range leaves {
			incomplete.setLeaf(i*chunkWidth+j, value)
		}
	}
	t.oldestRecent = fullCount
	t.recent.put(fullCount, incomplete)
	return nil
}

// captureEdge copies what a snapshot needs. Only the writer may call it.
func (t *tree) captureEdge() treeEdge {
	edge := treeEdge{treeHead: *t.head.Load()}
	incomplete, width := t.recent.get(edge.size/TileWidth), int(edge.size%TileWidth)
	for start := 0; start < width; start += chunkWidth {
		edge.chunks = append(edge.chunks, appendLeaves(nil, incomplete.chunks[start/chunkWidth].leaves[:min(chunkWidth, width-start)]))
	}
	for i := range t.levels {
		number, width := locateEdge(edge.size, i)
		edge.tiles[i] = nodeTable(t.levels[i].edge.get(number)[:]).appendHashes(nil, width)
	}
	return edge
}

// appendLeaves extends the tree. It retains the leaves' data.
func (t *tree) appendLeaves(leaves []leaf) error {
	size := t.head.Load().size
	for _, value := range leaves {
		incomplete := t.recent.get(size / TileWidth)
		if incomplete.setLeaf(int(size%TileWidth), value) {
			if err := t.completeBundle(size/TileWidth, incomplete); err != nil {
				return err
			}
		}
		size++
	}
	return t.publishHead(size)
}

func (t *tree) completeBundle(number uint64, full *bundle) error {
	chunks, record := t.encoder.encodeBundle(full, t.entries.GetLength())
	if err := t.entries.Append(chunks); err != nil {
		return err
	}
	if err := t.bundles.AppendChecked(record); err != nil {
		return err
	}
	for t.recentByteCount += bundleOverhead + full.byteCount; t.recentByteCount > t.recentByteLimit; t.oldestRecent++ {
		t.recentByteCount -= bundleOverhead + t.recent.get(t.oldestRecent).byteCount
		t.recent.put(t.oldestRecent, nil)
	}
	t.recent.put(number+1, new(bundle))

	hash := full.nodes[1]
	for i := range t.levels {
		level, position := &t.levels[i], int(number%TileWidth)
		number /= TileWidth
		incomplete := level.edge.get(number)
		nodes := nodeTable(incomplete[:])
		if !nodes.setHash(position, hash) {
			break
		}
		if err := level.stream.AppendChecked(incomplete.marshalHashes()); err != nil {
			return err
		}
		level.edge.put(number+1, new(tile))
		hash = nodes[1]
	}
	return nil
}

// publishHead makes the first size leaves readable. The root needs only nodes
// of incomplete objects, so it reads no file.
func (t *tree) publishHead(size uint64) (err error) {
	head := emptyTreeHead
	if size > 0 {
		head.size = size
		if head.root, err = t.hashRange(0, size); err != nil {
			return err
		}
	}
	t.head.Store(&head)
	return nil
}

func (t *tree) listStreams() []*durable.Stream {
	streams := []*durable.Stream{t.entries, t.bundles}
	for i := range t.levels {
		streams = append(streams, t.levels[i].stream)
	}
	return streams
}
