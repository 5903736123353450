package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"

	"github.com/transparency-dev/formats/log"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/tessera/api/layout"
	tesseraclient "github.com/transparency-dev/tessera/client"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/sync/errgroup"
)

const (
	maxRetainedHeights = 1 << 16
	tileFetchCount     = 64
)

// blockAuditor requires all validators to report the same block, transactions
// and indexes at each height.
type blockAuditor struct {
	digests map[int64]digest
}

func (a *blockAuditor) checkReply(message *reply) error {
	content := bytes.Clone(message.BlockHash)
	for _, result := range message.Batches {
		content = binary.BigEndian.AppendUint64(append(content, result.Digest[:]...), result.FirstIndex)
	}
	actual := sha256.Sum256(content)
	if expected, found := a.digests[message.Height]; found && actual != expected {
		return fmt.Errorf("block at height %d has digest %x, but another validator reported %x", message.Height, actual, expected)
	}
	a.digests[message.Height] = actual
	delete(a.digests, message.Height-maxRetainedHeights)
	return nil
}

func (*blockAuditor) checkResult(entries [][]byte, result *batchResult) ([]uint64, error) {
	indexes := make([]uint64, len(entries))
	for i := range indexes {
		indexes[i] = result.FirstIndex + uint64(i)
	}
	return indexes, nil
}

func (*blockAuditor) auditRun(context.Context) error { return nil }

// logAuditor verifies checkpoints as they arrive. After a run it rebuilds the
// Merkle tree from the tiles, and compares it with every checkpoint and entry.
type logAuditor struct {
	verifier note.Verifier
	readTile tesseraclient.TileFetcherFunc

	checkpoint     []byte
	checkpointSize uint64
	// rootHashes (by tree size) and leafHashes (by index) await auditRun.
	rootHashes map[uint64]digest
	leafHashes map[uint64]digest
}

func newLogAuditor(tileAddress address) (*logAuditor, error) {
	_, verifier, err := deriveTesseraKeys()
	if err != nil {
		return nil, err
	}
	fetcher, err := tesseraclient.NewHTTPFetcher(&url.URL{Scheme: "http", Host: tileAddress.String(), Path: "/"},
		&http.Client{Timeout: connectTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: tileFetchCount}})
	if err != nil {
		return nil, err
	}
	return &logAuditor{verifier: verifier, readTile: fetcher.ReadTile, rootHashes: map[uint64]digest{}, leafHashes: map[uint64]digest{}}, nil
}

func recordHash(hashes map[uint64]digest, name string, key uint64, hash []byte) error {
	if len(hash) != sha256.Size {
		return fmt.Errorf("%s %d has a hash of %d bytes, expected %d", name, key, len(hash), sha256.Size)
	}
	if previous, found := hashes[key]; found && previous != digest(hash) {
		return fmt.Errorf("%s %d has the hashes %x and %x", name, key, previous, hash)
	}
	hashes[key] = digest(hash)
	return nil
}

func (a *logAuditor) checkReply(message *reply) error {
	if bytes.Equal(message.Checkpoint, a.checkpoint) {
		return nil
	}
	a.checkpoint, a.checkpointSize = nil, 0
	if len(message.Checkpoint) == 0 {
		return nil // A refusal has no checkpoint, and covers no index.
	}
	checkpoint, _, _, err := log.ParseCheckpoint(message.Checkpoint, tesseraOrigin, a.verifier)
	if err != nil {
		return fmt.Errorf("invalid checkpoint: %w", err)
	}
	a.checkpoint, a.checkpointSize = message.Checkpoint, checkpoint.Size
	return recordHash(a.rootHashes, "tree size", checkpoint.Size, checkpoint.Hash)
}

func (a *logAuditor) checkResult(entries [][]byte, result *batchResult) ([]uint64, error) {
	if len(result.Indexes) != len(entries) {
		return nil, fmt.Errorf("result has %d indexes, expected %d", len(result.Indexes), len(entries))
	}
	for i, index := range result.Indexes {
		if index >= a.checkpointSize {
			return nil, fmt.Errorf("index %d is outside the checkpoint of size %d", index, a.checkpointSize)
		}
		if err := recordHash(a.leafHashes, "index", index, rfc6962.DefaultHasher.HashLeaf(entries[i])); err != nil {
			return nil, err
		}
	}
	return result.Indexes, nil
}

func (a *logAuditor) auditRun(ctx context.Context) error {
	var treeSize uint64
	for size := range a.rootHashes {
		treeSize = max(treeSize, size)
	}
	tiles, err := a.fetchLeafTiles(ctx, treeSize)
	if err != nil {
		return err
	}
	tree := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
	for index := range treeSize {
		leafHash := tiles[index/layout.TileWidth][index%layout.TileWidth*sha256.Size:][:sha256.Size:sha256.Size]
		if expected, found := a.leafHashes[index]; found && expected != digest(leafHash) {
			return fmt.Errorf("index %d has leaf hash %x, expected %x", index, leafHash, expected)
		}
		if err := tree.Append(leafHash, nil); err != nil {
			return err
		}
		if expected, found := a.rootHashes[index+1]; found {
			rootHash, err := tree.GetRootHash(nil)
			if err != nil {
				return err
			}
			if expected != digest(rootHash) {
				return fmt.Errorf("the tiles give root hash %x at size %d, but the checkpoint has %x", rootHash, index+1, expected)
			}
		}
	}
	a.checkpoint, a.checkpointSize = nil, 0
	clear(a.rootHashes)
	clear(a.leafHashes)
	return nil
}

func (a *logAuditor) fetchLeafTiles(ctx context.Context, treeSize uint64) ([][]byte, error) {
	tiles := make([][]byte, (treeSize+layout.TileWidth-1)/layout.TileWidth)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tileFetchCount)
	for index := range uint64(len(tiles)) {
		group.Go(func() (err error) {
			if tiles[index], err = a.readTile(ctx, 0, index, layout.PartialTileSize(0, index, treeSize)); err != nil {
				return fmt.Errorf("fetch tile %d: %w", index, err)
			}
			if expected := min(treeSize-index*layout.TileWidth, layout.TileWidth) * sha256.Size; uint64(len(tiles[index])) < expected {
				return fmt.Errorf("tile %d has %d bytes, expected at least %d", index, len(tiles[index]), expected)
			}
			return nil
		})
	}
	return tiles, group.Wait()
}
