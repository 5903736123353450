package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// chainStore is the chain as its readers see it: each read tells a block that is archived
// or not fetched yet from a corrupt one, and reports the latter to the repairer.
type chainStore struct {
	*environment
	repairer *repairer
	blocks   *blockStore
	progress progressFile
	// archivedHeight is the content of its file.
	archivedHeight atomic.Uint64
}

// AppendBlock writes the next block and the frames of its envelopes, which it
// retains. The block is readable at once and durable after SyncBlocks. One goroutine calls
// it, which need not be the one that appends the entries of earlier blocks.
func (c *chainStore) AppendBlock(block protocol.FinalizedBlock, frames [][]byte) error {
	return c.runWrite(func() error {
		if err := c.blocks.appendBlock(block, frames); err != nil {
			return fmt.Errorf("append block %d: %w", block.Block.Height, err)
		}
		return nil
	})
}

// SyncBlocks makes the blocks appended so far durable and returns the height of
// the last one. It does not delay the writer.
func (c *chainStore) SyncBlocks() (durableHeight uint64, err error) {
	if err := c.checkWritable(); err != nil {
		return 0, err
	}
	start, height := time.Now(), c.GetHeight()
	if err := c.blocks.table.Sync(); err != nil {
		return 0, c.stopWrites(fmt.Errorf("sync blocks up to height %d: %w", height, err))
	}
	c.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return height, nil
}

// GetHeight returns the height of the last appended block, or 0.
func (c *chainStore) GetHeight() uint64 { return c.blocks.getHeight() }

// GetTimestampMS returns the time of the last appended block, or 0.
func (c *chainStore) GetTimestampMS() uint64 { return c.blocks.last.Load().Block.TimestampMS }

// ReadHeader returns a block and its certificate without decoding its envelopes.
func (c *chainStore) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	header, err := c.blocks.readHeader(height)
	return header, c.checkBlockRead(height, err)
}

// ReadFrames returns a block, its certificate and the frames of its envelopes.
func (c *chainStore) ReadFrames(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := c.blocks.readBlock(height)
	if err == nil && block.isVersion1 {
		block, err = block.packFrames()
	}
	if err != nil {
		return protocol.FinalizedBlock{}, nil, c.checkMessageRead(height, err)
	}
	return block.FinalizedBlock, block.frames, nil
}

// readBlockWithEnvelope returns the block at height if it has an envelope at position.
func (c *chainStore) readBlockWithEnvelope(height uint64, position int) (*storedBlock, error) {
	block, err := c.blocks.readBlock(height)
	if err != nil {
		return nil, c.checkMessageRead(height, err)
	}
	if position < 0 || position >= len(block.frames) {
		return nil, fmt.Errorf("%w: envelope %d of block %d, which has %d", ErrOutOfRange, position, height, len(block.frames))
	}
	return block, nil
}

// ReadEnvelope returns the bytes of one envelope of a block.
func (c *chainStore) ReadEnvelope(height uint64, position int) ([]byte, error) {
	block, err := c.readBlockWithEnvelope(height, position)
	if err != nil {
		return nil, err
	}
	envelope, err := block.decodeEnvelope(position)
	return envelope, c.checkMessageRead(height, err)
}

// ReadBlock returns a block, its certificate and the bytes of all its envelopes.
func (c *chainStore) ReadBlock(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	block, err := c.blocks.readBlock(height)
	if err != nil {
		return protocol.FinalizedBlock{}, nil, c.checkMessageRead(height, err)
	}
	envelopes := make([][]byte, len(block.frames))
	for position := range envelopes {
		if envelopes[position], err = block.decodeEnvelope(position); err != nil {
			return protocol.FinalizedBlock{}, nil, c.checkMessageRead(height, err)
		}
	}
	return block.FinalizedBlock, envelopes, nil
}

// readBlockRecords returns a non-empty prefix of the requested records from the local files.
func (c *chainStore) readBlockRecords(requested RecordRange, byteLimit int) ([][]byte, error) {
	cursor := c.blocks.table.NewCursor()
	defer cursor.Close()
	return collectRecords(requested.Count, byteLimit, func(offset uint64) ([]byte, error) {
		record, err := cursor.Read(requested.First - offset)
		return record, c.checkBlockRead(requested.First-offset, err)
	})
}

// checkMessageRead is checkBlockRead, and also retries a range that waits for its child, since this corruption may be new.
func (c *chainStore) checkMessageRead(height uint64, err error) error {
	if err = c.checkBlockRead(height, err); errors.Is(err, ErrCorrupt) {
		c.repairer.corruption.resumeRepair(dataRange{blockRange, height / blocksPerRange})
	}
	return err
}

func (c *chainStore) checkBlockRead(height uint64, err error) error {
	if errors.Is(err, ErrCorrupt) {
		if reason := c.explainAbsence(height); reason != nil {
			return reason
		}
	}
	return c.repairer.checkRead(dataRange{blockRange, height / blocksPerRange}, err)
}

// explainAbsence returns nil if the store should hold the block at height.
func (c *chainStore) explainAbsence(height uint64) error {
	if height <= c.getArchivedHeight() {
		return fmt.Errorf("%w: block %d is archived", ErrMessageUnavailable, height)
	}
	if c.progress.current.Load().isMissing(height) {
		return fmt.Errorf("%w: block %d is not fetched yet", ErrMessageUnavailable, height)
	}
	return nil
}
