package logclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

// maxEntrySize follows from the 16-bit length prefix in an entry bundle.
const maxEntrySize = math.MaxUint16

// TileWidth is the number of hashes in a full tile and of entries in a full
// bundle, as in c2sp.org/tlog-tiles.
const TileWidth = 1 << tileHeight

const (
	tileHeight     = 8
	upperCacheSize = 16
	// readAheadBundles is the number of entry bundles that a scan has in flight.
	readAheadBundles = 64
)

// Tree reads the tiles of one checkpoint. It verifies from the root downwards:
// the partial tiles against the root, each full tile against its parent, and
// each entry bundle against the root of its tile, whose hashes it does not download. So every response is checked by itself,
// and a bad one costs only one retry. It is safe for concurrent use.
type Tree struct {
	client  *Client
	size    uint64
	sources Sources
	// partialTiles holds the rightmost tile of each level, which may be empty.
	partialTiles [][][32]byte
	// upperPermit is a semaphore that makes concurrent readers share one download of an upper tile.
	upperPermit chan struct{}
	upperTiles  *lru.Cache[tileID, [][32]byte]
}

type tileID struct {
	level int
	index uint64
}

// OpenTree fetches and verifies the partial tiles of checkpoint.
func (c *Client) OpenTree(ctx context.Context, checkpoint receipt.Checkpoint, sources Sources) (*Tree, error) {
	upperTiles, err := lru.New[tileID, [][32]byte](upperCacheSize)
	if err != nil {
		return nil, err
	}
	partialTiles, err := fetchFromAny(ctx, c, sources, func(ctx context.Context, source *party) ([][][32]byte, error) {
		return c.fetchPartialTiles(ctx, source, checkpoint)
	})
	if err != nil {
		return nil, fmt.Errorf("partial tiles of size %d: %w", checkpoint.Size, err)
	}
	return &Tree{client: c, size: checkpoint.Size, sources: sources, partialTiles: partialTiles, upperPermit: make(chan struct{}, 1), upperTiles: upperTiles}, nil
}

func (c *Client) fetchPartialTiles(ctx context.Context, source *party, checkpoint receipt.Checkpoint) ([][][32]byte, error) {
	tiles := make([][][32]byte, (bits.Len64(checkpoint.Size)+tileHeight-1)/tileHeight)
	var subtrees [][32]byte
	for level := len(tiles) - 1; level >= 0; level-- {
		nodeCount := checkpoint.Size >> (level * tileHeight)
		if nodeCount%TileWidth == 0 {
			continue
		}
		tile, err := c.fetchTile(ctx, source, tileID{level, nodeCount / TileWidth}, int(nodeCount%TileWidth))
		if err != nil {
			return nil, err
		}
		for tiles[level] = tile; len(tile) > 0; {
			width := 1 << (bits.Len(uint(len(tile))) - 1)
			subtrees, tile = append(subtrees, receipt.HashTree(tile[:width])), tile[width:]
		}
	}
	if mergeSubtrees(subtrees) != checkpoint.Root {
		return nil, fmt.Errorf("%w: the partial tiles do not match the checkpoint's root", ErrInvalid)
	}
	return tiles, nil
}

// FetchBundle returns the entries from bundleIndex*TileWidth up to the next
// multiple of TileWidth or the end of the tree.
func (t *Tree) FetchBundle(ctx context.Context, bundleIndex uint64) ([][]byte, error) {
	if bundleIndex >= (t.size+TileWidth-1)/TileWidth {
		return nil, fmt.Errorf("bundle %d is outside the tree of size %d", bundleIndex, t.size)
	}
	entryCount := int(min(t.size-bundleIndex*TileWidth, TileWidth))
	expected, err := t.getBundleRoot(ctx, bundleIndex)
	if err != nil {
		return nil, err
	}
	path := formatTilePath("entries", bundleIndex, entryCount)
	return fetchFromAny(ctx, t.client, t.sources, func(ctx context.Context, source *party) ([][]byte, error) {
		body, err := t.client.fetchPath(ctx, source, path, entryCount*(2+maxEntrySize))
		if err != nil {
			return nil, err
		}
		entries, err := parseBundle(body, entryCount)
		if err != nil {
			return nil, markInvalid(fmt.Errorf("%s: %w", path, err))
		}
		leafHashes := make([][32]byte, entryCount)
		treehash.HashLeaves(leafHashes, func(i int) []byte { return entries[i] })
		if receipt.HashTree(leafHashes) != expected {
			return nil, fmt.Errorf("%w: the entries in %s do not match their subtree hash", ErrInvalid, path)
		}
		return entries, nil
	})
}

// FetchBundleAndCheckTile is FetchBundle, and also verifies the served tile of the bundle's leaf hashes.
// Only other clients of tlog-tiles need that tile. OpenTree has verified the partial one.
func (t *Tree) FetchBundleAndCheckTile(ctx context.Context, bundleIndex uint64) ([][]byte, error) {
	if bundleIndex < t.size/TileWidth {
		expected, err := t.getBundleRoot(ctx, bundleIndex)
		if err != nil {
			return nil, err
		}
		if _, err := t.fetchFullTile(ctx, tileID{0, bundleIndex}, expected); err != nil {
			return nil, err
		}
	}
	return t.FetchBundle(ctx, bundleIndex)
}

// getBundleRoot returns the verified hash of the subtree over the entries of a bundle.
func (t *Tree) getBundleRoot(ctx context.Context, bundleIndex uint64) ([32]byte, error) {
	if bundleIndex == t.size/TileWidth {
		return receipt.HashTree(t.partialTiles[0]), nil
	}
	t.upperPermit <- struct{}{}
	defer func() { <-t.upperPermit }()
	return t.getTileRoot(ctx, tileID{0, bundleIndex})
}

// ScanLog is ScanBundles on the tree of checkpoint.
func (c *Client) ScanLog(ctx context.Context, checkpoint receipt.Checkpoint, from, to uint64, visit func(firstIndex uint64, entries [][]byte) error) error {
	if from >= to {
		return nil
	}
	tree, err := c.OpenTree(ctx, checkpoint, Sources{})
	if err != nil {
		return err
	}
	return tree.ScanBundles(ctx, from, to, visit)
}

// ScanBundles calls visit with the entries from index from up to, but not including, index to, in order.
// It passes the index of the first entry with each part of a bundle.
func (t *Tree) ScanBundles(ctx context.Context, from, to uint64, visit func(firstIndex uint64, entries [][]byte) error) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []func() ([][]byte, error)
	for index := from; index < to; pending = pending[1:] {
		for next := index/TileWidth + uint64(len(pending)); len(pending) < readAheadBundles && next*TileWidth < to; next++ {
			pending = append(pending, startFetch(&readers, func() ([][]byte, error) { return t.FetchBundle(ctx, next) }))
		}
		entries, err := pending[0]()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		entries = entries[index%TileWidth:]
		entries = entries[:min(uint64(len(entries)), to-index)]
		if err := visit(index, entries); err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	return nil
}

// getTile returns a verified tile above level 0. The caller holds upperPermit.
func (t *Tree) getTile(ctx context.Context, id tileID) ([][32]byte, error) {
	if id.index == t.size>>(id.level*tileHeight)/TileWidth {
		return t.partialTiles[id.level], nil
	}
	if tile, found := t.upperTiles.Get(id); found {
		return tile, nil
	}
	expected, err := t.getTileRoot(ctx, id)
	if err != nil {
		return nil, err
	}
	tile, err := t.fetchFullTile(ctx, id, expected)
	if err == nil {
		t.upperTiles.Add(id, tile)
	}
	return tile, err
}

// fetchFullTile returns the tile id, verified against the hash that its parent tile holds for it.
func (t *Tree) fetchFullTile(ctx context.Context, id tileID, expected [32]byte) ([][32]byte, error) {
	return fetchFromAny(ctx, t.client, t.sources, func(ctx context.Context, source *party) ([][32]byte, error) {
		tile, err := t.client.fetchTile(ctx, source, id, TileWidth)
		if err == nil && receipt.HashTree(tile) != expected {
			err = fmt.Errorf("%w: tile %d of level %d does not match its parent tile", ErrInvalid, id.index, id.level)
		}
		return tile, err
	})
}

// getTileRoot returns the hash that the parent tile holds for the full tile id.
func (t *Tree) getTileRoot(ctx context.Context, id tileID) ([32]byte, error) {
	parent, err := t.getTile(ctx, tileID{id.level + 1, id.index / TileWidth})
	if err != nil {
		return [32]byte{}, err
	}
	return parent[id.index%TileWidth], nil
}

// fetchTile returns an unverified tile.
func (c *Client) fetchTile(ctx context.Context, source *party, id tileID, width int) ([][32]byte, error) {
	path := formatTilePath(strconv.Itoa(id.level), id.index, width)
	body, err := c.fetchPath(ctx, source, path, width*32)
	if err != nil {
		return nil, err
	}
	if len(body) != width*32 {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrInvalid, path, len(body), width*32)
	}
	tile := make([][32]byte, width)
	for i := range tile {
		tile[i] = [32]byte(body[i*32:])
	}
	return tile, nil
}

func formatTilePath(level string, index uint64, width int) string {
	path := fmt.Sprintf("%03d", index%1000)
	for index /= 1000; index > 0; index /= 1000 {
		path = fmt.Sprintf("x%03d/%s", index%1000, path)
	}
	if width < TileWidth {
		path += ".p/" + strconv.Itoa(width)
	}
	return "/tile/" + level + "/" + path
}

func parseBundle(input cryptobyte.String, entryCount int) ([][]byte, error) {
	entries := make([][]byte, entryCount)
	for i := range entries {
		if !input.ReadUint16LengthPrefixed((*cryptobyte.String)(&entries[i])) {
			return nil, fmt.Errorf("bundle is truncated after %d of %d entries", i, entryCount)
		}
	}
	if !input.Empty() {
		return nil, fmt.Errorf("bundle has %d bytes after its %d entries", len(input), entryCount)
	}
	return entries, nil
}
