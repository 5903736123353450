package storage

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

func (c *chainStore) countRanges() uint64 { return c.GetHeight()/blocksPerRange + 1 }

func (c *chainStore) verifyRange(number uint64, throttle throttleFunc) error {
	begin, end := c.getRetainedBlocks(number)
	return c.verifyBlocks(begin, end, throttle)
}

func (c *chainStore) repairRange(number uint64) error {
	begin, end := c.getRetainedBlocks(number)
	gapErr := c.repairBlocks(begin, end)
	// The range below can proceed even if another gap keeps this one corrupt.
	if _, err := c.blocks.readHeader(begin); err == nil && number > 0 {
		c.repairer.corruption.resumeRepair(dataRange{blockRange, number - 1})
	}
	if err := cmp.Or(c.replaceMismatchedBlocks(begin, end), gapErr); err != nil {
		return err
	}
	return c.verifyRange(number, skipThrottling)
}

// getRetainedBlocks returns the blocks [begin, end) of the range with number that exist and are not archived.
func (c *chainStore) getRetainedBlocks(number uint64) (begin, end uint64) {
	return max(number*blocksPerRange, c.getArchivedHeight()+1), min((number+1)*blocksPerRange, c.GetHeight()+1)
}

// blockMismatchError reports an intact block that is not the parent of the next one. One
// of them is from a file of another cluster or history.
type blockMismatchError struct{ height uint64 }

func (e *blockMismatchError) Error() string {
	return fmt.Sprintf("%v: block %d is not the parent of the next stored block", ErrCorrupt, e.height)
}

func (*blockMismatchError) Unwrap() error { return ErrCorrupt }

// checkParentLink passes over a block at height, or its child, that is unreadable.
func checkParentLink(reader recordReader, height uint64) error {
	parent, parentErr := readBlockHeader(reader, height)
	child, childErr := readBlockHeader(reader, height+1)
	if parentErr == nil && childErr == nil && parent.Block.ComputeDigest() != child.Block.Parent {
		return &blockMismatchError{height}
	}
	return nil
}

// CheckBlock schedules a repair if the block at height is corrupt, or is not the parent of the next one.
func (c *chainStore) CheckBlock(height uint64) {
	if checkHeight(height, c.GetHeight()) == nil {
		_ = c.checkBlockRead(height, c.verifyBlocks(height, height+1, skipThrottling))
	}
}

// verifyBlocks returns the first corruption of the blocks [begin, end) or else, since a child
// authenticates its parent, the highest blockMismatchError. It skips the missing blocks.
func (c *chainStore) verifyBlocks(begin, end uint64, throttle throttleFunc) (mismatchErr error) {
	cursor := c.blocks.table.NewCursor()
	defer cursor.Close()
	missing := c.progress.current.Load()
	var parent *protocol.Block // nil after a missing block
	for height := begin; height < end; height++ {
		if missing.isMissing(height) {
			parent = nil
			continue
		}
		record, err := cursor.Read(height)
		if err = errors.Join(err, throttle(len(record))); err != nil {
			return err
		}
		header, err := parseBlockHeader((*cryptobyte.String)(&record), height)
		if err != nil {
			return err
		}
		if parent != nil && parent.ComputeDigest() != header.Block.Parent {
			mismatchErr = &blockMismatchError{parent.Height}
		}
		parent = header.Block
	}
	if parent == nil || end > c.GetHeight() || missing.isMissing(end) {
		return mismatchErr
	}
	return cmp.Or(checkParentLink(cursor, end-1), mismatchErr)
}

// verifyBlockRecord checks a record against the digest of its block, and returns that with canonical frames.
func verifyBlockRecord(record []byte, height uint64, digest protocol.Digest) (*storedBlock, error) {
	block, err := parseBlockRecord(record, height)
	if err != nil {
		return nil, err
	}
	if actual := block.Block.ComputeDigest(); actual != digest {
		return nil, fmt.Errorf("block %d has digest %s, expected %s", height, actual, digest)
	}
	if limit := computeMaxRecordSize(block); len(record) > limit || len(block.Certificate) > maxCertificateSize {
		return nil, fmt.Errorf("block %d is padded: it has %d bytes and a certificate of %d, expected at most %d and %d", height, len(record), len(block.Certificate), limit, maxCertificateSize)
	}
	return block.packFrames()
}

// authenticateBlock returns the digest of the block at height, which is below the last one.
func (c *chainStore) authenticateBlock(height uint64) (digest protocol.Digest, err error) {
	err = c.visitAncestors(height+1, func(block *protocol.Block) { digest = block.Parent })
	return digest, err
}

// visitAncestors calls visit with the last block, and with each of its ancestors down to lowestHeight. It follows
// the parent digests, because the blocks of another cluster link to each other, so no shorter walk authenticates a block.
func (c *chainStore) visitAncestors(lowestHeight uint64, visit func(*protocol.Block)) error {
	cursor, child := c.blocks.table.NewCursor(), c.blocks.last.Load().Block
	defer cursor.Close()
	visit(child)
	for child.Height > lowestHeight && c.ctx.Err() == nil {
		header, err := readBlockHeader(cursor, child.Height-1)
		if err == nil && header.Block.ComputeDigest() != child.Parent {
			err = &blockMismatchError{child.Height - 1}
		}
		if err != nil {
			return c.checkBlockRead(child.Height-1, err)
		}
		child = header.Block
		visit(child)
	}
	return c.ctx.Err()
}
