package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// errCorruptChild reports blocks that cannot be fetched yet, because only an intact child authenticates a block.
var errCorruptChild = errors.New("the next block must be repaired first")

// backfillBlocks fetches the blocks that a snapshot sync has skipped, newest first.
// It continues below them while the stored blocks are of another history.
func (c *chainStore) backfillBlocks() error {
	// The first step shows soon whether the peers have the blocks. Later ones are longer, because each empties the pipeline.
	stepSize := uint64(blocksPerRange)
	for begin, end := c.getMissingBlocks(); begin < end; begin, end = c.getMissingBlocks() {
		// The start has skipped an unreadable snapshot, and the replay has not reached its height yet.
		if err := checkHeight(end-1, c.GetHeight()); err != nil {
			return err
		}
		// Steps are aligned with segments, so none has both archived and retained blocks.
		stepBegin := max(begin, (end-1)/stepSize*stepSize)
		stepSize = c.limits.chainSegmentSize
		if err := c.restoreSegment(end - 1); err != nil {
			return err
		}
		storedBegin, parent, err := c.restoreBlocks(stepBegin, end)
		if storedBegin == begin && begin > 1 {
			below, err := readBlockHeader(c.blocks.table, begin-1)
			if err != nil || below.Block.ComputeDigest() != parent {
				begin = 1
			}
		}
		if storedBegin < end && c.Err() == nil {
			if err := c.checkWrite(c.progress.saveProgress(func(p *progress) { p.recordBackfill(begin, storedBegin) })); err != nil {
				return err
			}
		}
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errCorruptChild) {
			return err // A peer that was not asked, or has not answered, may hold the block.
		} else if err != nil {
			return fmt.Errorf("%w; if the other parties archived the block with an earlier release, one must configure that archive", errors.Join(err, c.recordPeerArchivedHeight()))
		}
		if begin, end := c.getMissingBlocks(); begin == end {
			c.logger.Info("fetched all old blocks")
		}
	}
	return nil
}

func (c *chainStore) recordPeerArchivedHeight() error {
	height := max(c.peers.FetchArchivedHeight(c.ctx), c.progress.current.Load().HighestPeerArchivedHeight)
	if height <= c.progress.current.Load().PeerArchivedHeight {
		return nil
	}
	return c.checkWrite(c.progress.saveProgress(func(p *progress) { p.PeerArchivedHeight, p.HighestPeerArchivedHeight = height, height }))
}

// repairBlocks fetches the corrupt blocks of [begin, end). It attempts each gap,
// whether or not the ones above it could be fetched. It returns errCorruptChild only without another failure.
func (c *chainStore) repairBlocks(begin, end uint64) (failures error) {
	if err := c.restoreSegment(begin); err != nil {
		return err
	}
	cursor := c.blocks.table.NewCursor()
	defer cursor.Close()
	missing := c.progress.current.Load()
	var childErr error
	for end > begin && c.ctx.Err() == nil {
		if missing.isMissing(end - 1) {
			end = missing.MissingBegin // The backfill fetches these.
			continue
		}
		gapBegin := findGapBegin(cursor, begin, end)
		if end > missing.MissingEnd && missing.MissingBegin < missing.MissingEnd {
			gapBegin = max(gapBegin, missing.MissingEnd)
		}
		if gapBegin == end {
			end--
			continue
		}
		if _, _, err := c.restoreBlocks(gapBegin, end); errors.Is(err, errCorruptChild) {
			childErr = err
		} else {
			failures = errors.Join(failures, err)
		}
		end = gapBegin
	}
	return cmp.Or(errors.Join(failures, c.ctx.Err()), childErr)
}

// replaceMismatchedBlocks fetches those of the blocks [begin, end) that are not ancestors of the
// ones above them. It schedules the repair of the next lower range if that is mismatched too.
func (c *chainStore) replaceMismatchedBlocks(begin, end uint64) error {
	if childHeight := c.findMismatchedEnd(begin, end); childHeight > begin {
		if _, _, err := c.restoreBlocks(begin, childHeight); err != nil {
			return err
		}
	}
	// An earlier process may have replaced this range, so the link is checked even if nothing was mismatched.
	if begin < end && c.explainAbsence(begin-1) == nil && c.verifyBlocks(begin, begin+1, skipThrottling) == nil {
		c.CheckBlock(begin - 1)
	}
	return nil
}

// findMismatchedEnd returns the height above the highest of the blocks [begin, end) that is not
// the parent of its readable child, or at most begin.
func (c *chainStore) findMismatchedEnd(begin, end uint64) uint64 {
	cursor, missing := c.blocks.table.NewCursor(), c.progress.current.Load()
	defer cursor.Close()
	for end = min(end, c.GetHeight()); end > begin; end-- {
		if !missing.isMissing(end-1) && !missing.isMissing(end) && checkParentLink(cursor, end-1) != nil {
			break
		}
	}
	return end
}

// restoreSegment durably does the repairs of the segment of height that need no peer. It also
// syncs the blocks that an earlier process has written there.
func (c *chainStore) restoreSegment(height uint64) error {
	return c.checkWrite(errors.Join(c.blocks.table.RestoreSegment(height), c.blocks.table.Sync(), c.blocks.table.SyncRange(height, height+1)))
}

// restoreBlocks fetches those of the blocks [begin, end) that are not intact or not
// in the chain, and makes them durable. They are in one segment, and begin is at least 1. It returns the height from
// which they are restored and the digest of the block below that. The height is above begin only with an error.
func (c *chainStore) restoreBlocks(begin, end uint64) (storedBegin uint64, parent protocol.Digest, err error) {
	expected, err := c.blocks.readDigest(end - 1)
	if err = c.checkBlockRead(end, err); errors.Is(err, ErrCorrupt) {
		return end, parent, fmt.Errorf("fetch block %d: %w", end-1, errCorruptChild)
	} else if err != nil {
		return end, parent, err
	}
	// The next process must verify this range: the inventory sees neither a record that a power loss
	// has zeroed, nor a mismatched one below a restored link. The backfill has its own progress.
	if !c.progress.current.Load().isMissing(end - 1) {
		if err := c.checkWrite(c.repairer.saveCorruption()); err != nil {
			return end, parent, err
		}
	}
	cursor := c.blocks.table.NewCursor()
	defer cursor.Close()
	var fetchErr error
	for end > begin && fetchErr == nil && c.ctx.Err() == nil {
		header, err := readBlockHeader(cursor, end-1)
		if err == nil && header.Block.ComputeDigest() == expected {
			end, expected = end-1, header.Block.Parent
			continue
		}
		// Intact blocks end a gap, unless the block above them is of another history.
		gapBegin := begin
		if err != nil {
			gapBegin = findGapBegin(cursor, begin, end)
		}
		end, expected, fetchErr = c.fetchBlocks(gapBegin, end, expected)
		cursor.Close() // A repair may have replaced its file.
	}
	return end, expected, errors.Join(fetchErr, c.checkWrite(c.blocks.table.Sync()), c.ctx.Err())
}

// findGapBegin returns the lowest height from which all blocks below end are
// unreadable, or begin if that is higher.
func findGapBegin(reader recordReader, begin, end uint64) uint64 {
	for ; end > begin; end-- {
		if _, err := readBlockHeader(reader, end-1); err == nil {
			break
		}
	}
	return end
}

// isDigestProven reports whether the stored blocks link digest, as that of the block at height,
// to the next certificate, which must be valid, or to the last block. It reads at most blocksPerRange blocks.
func (c *chainStore) isDigestProven(height uint64, digest protocol.Digest) bool {
	for range blocksPerRange {
		if height == c.GetHeight() {
			return true
		}
		child, err := c.blocks.readHeader(height + 1)
		if err != nil || child.Block.Parent != digest {
			return false
		}
		if child.Certificate != nil {
			return c.peers.VerifyFinalization(child.Block, child.Certificate) == nil
		}
		height, digest = height+1, child.Block.ComputeDigest()
	}
	return false
}
