package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

var chainFormat = durable.Format{Magic: "CSTDCHAN", Version: 1}

const chainDirectory = "chain"

func readBlockHeader(reader recordReader, height uint64) (protocol.FinalizedBlock, error) {
	record, err := reader.Read(height)
	if err != nil {
		return protocol.FinalizedBlock{}, err
	}
	return parseBlockHeader((*cryptobyte.String)(&record), height)
}

// blockStore holds the finalized chain, with one record for each height.
type blockStore struct {
	table     *durable.Table
	clusterID protocol.Digest
	// isVersion5 is true from the first block of that version on. Like buffer, it belongs to appendBlock.
	isVersion5 bool
	// last is the highest block. It authenticates the others through the parent
	// digests. After a snapshot sync the table may lack it.
	last   atomic.Pointer[protocol.FinalizedBlock]
	recent blockCache
	// lastRead serves consecutive reads from one older block.
	lastRead atomic.Pointer[storedBlock]
	// indexedFrames serves repeated reads from older envelopes, by locator.computeCacheKey.
	indexedFrames slotCache[indexedFrame]
	// buffer is the scratch space of appendBlock. It keeps no unusually large record.
	buffer []byte
}

func newChainTable(directory string, segmentSize uint64) *durable.Table {
	return durable.NewTable(filepath.Join(directory, chainDirectory), chainFormat, segmentSize)
}

// openBlockStore finds the end of the chain: the last of the intact blocks that
// extend the opened snapshot. A block that does not is left over from a replaced history.
func openBlockStore(table *durable.Table, cacheBytes int, clusterID protocol.Digest, opened *snapshot) (*blockStore, error) {
	s, snapshotBlock := &blockStore{table: table, clusterID: clusterID, isVersion5: opened.version5Height != 0}, opened.block
	identifySegments(table, clusterID, TableBlocks, opened.version5Height, s.isVersion5)
	s.recent.byteLimit, s.indexedFrames = cacheBytes, make(slotCache[indexedFrame], indexedFrameSlots)
	s.last.Store(&protocol.FinalizedBlock{Block: snapshotBlock})
	if err := s.table.SyncExisting(snapshotBlock.Height); err != nil {
		return nil, err
	}
	cursor := s.table.NewCursor()
	defer cursor.Close()
	for height := snapshotBlock.Height; ; height++ {
		switch header, err := readBlockHeader(cursor, height); {
		case err == nil && isSameOrChild(header.Block, s.last.Load().Block):
			s.last.Store(&header)
			s.observeVersion(header.Block)
		case err != nil && !errors.Is(err, ErrCorrupt):
			return nil, err
		case height > snapshotBlock.Height:
			return s, nil
		}
	}
}

func isSameOrChild(block, last *protocol.Block) bool {
	if block.Height == last.Height {
		return block.ComputeDigest() == last.ComputeDigest()
	}
	return last.Height == 0 || block.Parent == last.ComputeDigest()
}

func (s *blockStore) getHeight() uint64 { return s.last.Load().Block.Height }

func (s *blockStore) appendBlock(header protocol.FinalizedBlock, frames [][]byte) error {
	if expected := s.getHeight() + 1; header.Block.Height != expected {
		return fmt.Errorf("block has height %d, expected %d", header.Block.Height, expected)
	}
	block := &storedBlock{FinalizedBlock: header, frames: append([][]byte{}, frames...)}
	record, err := block.appendRecord(s.buffer[:0])
	if err != nil {
		return err
	}
	if len(record) <= protocol.MaxEnvelopeSize {
		s.buffer = record
	}
	if err := s.table.Put(header.Block.Height, record); err != nil {
		return err
	}
	s.observeVersion(header.Block)
	s.recent.addBlock(block)
	s.last.Store(&header)
	return nil
}

func checkHeight(height, lastHeight uint64) error {
	if height == 0 || height > lastHeight {
		return fmt.Errorf("%w: block %d, expected 1 to %d", ErrOutOfRange, height, lastHeight)
	}
	return nil
}

func (s *blockStore) readHeader(height uint64) (protocol.FinalizedBlock, error) {
	last := s.last.Load()
	if err := checkHeight(height, last.Block.Height); err != nil {
		return protocol.FinalizedBlock{}, err
	}
	if height == last.Block.Height {
		return *last, nil
	}
	if block := s.recent.findBlock(height); block != nil {
		return block.FinalizedBlock, nil
	}
	return readBlockHeader(s.table, height)
}

// isCached reports whether readBlock returns the block at height to all its callers, who then share its decoded envelopes.
func (s *blockStore) isCached(height uint64) bool { return s.recent.findBlock(height) != nil }

func (s *blockStore) readBlock(height uint64) (*storedBlock, error) {
	if err := checkHeight(height, s.getHeight()); err != nil {
		return nil, err
	}
	if block := s.recent.findBlock(height); block != nil {
		return block, nil
	}
	if block := s.lastRead.Load(); block != nil && block.Block.Height == height {
		return block, nil
	}
	record, err := s.table.Read(height)
	if err != nil {
		return nil, err
	}
	block, err := parseBlockRecord(record, height)
	s.lastRead.Store(block)
	return block, err
}

// readDigest returns the digest of the block at height without reading that block.
func (s *blockStore) readDigest(height uint64) (protocol.Digest, error) {
	if last := s.last.Load().Block; height == last.Height {
		return last.ComputeDigest(), nil
	}
	child, err := s.readHeader(height + 1)
	if err != nil {
		return protocol.Digest{}, err
	}
	return child.Block.Parent, nil
}
