package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// errDamagedChild reports blocks that cannot be fetched yet, because only an intact child authenticates a block.
var errDamagedChild = errors.New("the next block must be repaired first")

// backfillBlocks fetches the blocks that a snapshot sync has skipped, newest first.
// It continues below them while the stored blocks are of another history.
func (s *Store) backfillBlocks() error {
	for begin, end := s.getMissingBlocks(); begin < end; begin, end = s.getMissingBlocks() {
		// The start has skipped an unreadable snapshot, and the replay has not reached its height yet.
		if err := checkHeight(end-1, s.GetHeight()); err != nil {
			return err
		}
		// Ranges are aligned with segments, so none has both archived and retained blocks.
		rangeBegin := max(begin, (end-1)/blocksPerRange*blocksPerRange)
		if err := s.restoreSegment(end - 1); err != nil {
			return err
		}
		parent, err := s.restoreBlocks(rangeBegin, end)
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errDamagedChild) {
			return err // A peer that was not asked, or has not answered, may hold the block.
		} else if err != nil {
			return fmt.Errorf("%w; if the other parties have archived the block, `custody store archive` passes over it", errors.Join(err, s.recordPeerArchivedHeight()))
		}
		if rangeBegin == begin && begin > 1 {
			below, err := readBlockHeader(s.blocks.table, begin-1)
			if err != nil || below.Block.ComputeDigest() != parent {
				begin = 1
			}
		}
		if err := s.checkWrite(s.progress.saveProgress(func(p *progress) { p.recordBackfill(begin, rangeBegin) })); err != nil {
			return err
		}
		if begin, end := s.getMissingBlocks(); begin == end {
			s.logger.Info("fetched all old blocks")
		}
	}
	return nil
}

func (s *Store) recordPeerArchivedHeight() error {
	height := max(s.peers.FetchArchivedHeight(s.ctx), s.progress.current.Load().HighestPeerArchivedHeight)
	if height <= s.progress.current.Load().PeerArchivedHeight {
		return nil
	}
	return s.checkWrite(s.progress.saveProgress(func(p *progress) { p.PeerArchivedHeight, p.HighestPeerArchivedHeight = height, height }))
}

// repairBlocks fetches the damaged blocks of [begin, end). It attempts each gap,
// whether or not the ones above it could be fetched. It returns errDamagedChild only without another failure.
func (s *Store) repairBlocks(begin, end uint64) (failures error) {
	if err := s.restoreSegment(begin); err != nil {
		return err
	}
	cursor := s.blocks.table.NewCursor()
	defer cursor.Close()
	missing := s.progress.current.Load()
	var childErr error
	for end > begin && s.ctx.Err() == nil {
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
		if _, err := s.restoreBlocks(gapBegin, end); errors.Is(err, errDamagedChild) {
			childErr = err
		} else {
			failures = errors.Join(failures, err)
		}
		end = gapBegin
	}
	return cmp.Or(errors.Join(failures, s.ctx.Err()), childErr)
}

// replaceForeignBlocks fetches those of the blocks [begin, end) that are not ancestors of the
// ones above them. It schedules the repair of the next lower range if that is foreign too.
func (s *Store) replaceForeignBlocks(begin, end uint64) error {
	if childHeight := s.findForeignEnd(begin, end); childHeight > begin {
		if _, err := s.restoreBlocks(begin, childHeight); err != nil {
			return err
		}
	}
	// An earlier process may have replaced this range, so the link is checked even if nothing was foreign.
	if begin < end && s.explainAbsence(begin-1) == nil && s.verifyBlocks(begin, begin+1, skipThrottling) == nil {
		s.CheckBlock(begin - 1)
	}
	return nil
}

// findForeignEnd returns the height above the highest of the blocks [begin, end) that is not
// the parent of its readable child, or at most begin.
func (s *Store) findForeignEnd(begin, end uint64) uint64 {
	cursor, missing := s.blocks.table.NewCursor(), s.progress.current.Load()
	defer cursor.Close()
	for end = min(end, s.GetHeight()); end > begin; end-- {
		if !missing.isMissing(end-1) && !missing.isMissing(end) && checkParentLink(cursor, end-1) != nil {
			break
		}
	}
	return end
}

// restoreSegment durably does the repairs of the segment of height that need no peer. It also
// syncs the blocks that an earlier process has written there.
func (s *Store) restoreSegment(height uint64) error {
	return s.checkWrite(errors.Join(s.blocks.table.RestoreSegment(height), s.blocks.table.Sync(), s.blocks.table.SyncRange(height, height+1)))
}

// restoreBlocks fetches those of the blocks [begin, end) that are not intact or not
// in the chain, and makes them durable. begin is at least 1. It returns the
// digest of the block below begin.
func (s *Store) restoreBlocks(begin, end uint64) (parent protocol.Digest, err error) {
	expected, err := s.blocks.readDigest(end - 1)
	if err = s.checkBlockRead(end, err); errors.Is(err, ErrCorrupt) {
		return parent, fmt.Errorf("fetch block %d: %w", end-1, errDamagedChild)
	} else if err != nil {
		return parent, err
	}
	// The next process must verify this range: the inventory sees neither a record that a power loss
	// has zeroed, nor a foreign one below a restored link. The backfill has its own progress.
	if !s.progress.current.Load().isMissing(end - 1) {
		if err := s.checkWrite(s.saveDamage()); err != nil {
			return parent, err
		}
	}
	cursor := s.blocks.table.NewCursor()
	defer cursor.Close()
	for end > begin && s.ctx.Err() == nil {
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
		for end > gapBegin {
			count := min(end-gapBegin, (end-1)%blocksPerRange+1)
			count, expected, err = s.fetchBlocks(RecordRange{TableBlocks, end - 1, count}, expected)
			if err != nil {
				return parent, fmt.Errorf("fetch block %d: %w", end-1, err)
			}
			end -= count
		}
		cursor.Close() // A repair may have replaced its file.
	}
	return expected, errors.Join(s.checkWrite(s.blocks.table.Sync()), s.ctx.Err())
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

// fetchBlocks stores a prefix of requested, whose first block has the digest
// expected. It returns their number and the digest of the next lower block.
func (s *Store) fetchBlocks(requested RecordRange, expected protocol.Digest) (count uint64, parent protocol.Digest, err error) {
	var ascending [][]byte
	_, err = s.peers.FetchRecords(s.ctx, requested, func(records [][]byte) error {
		if s.isUnprovenMismatch(records[0], requested.First, expected) {
			return ErrUnprovenRequest
		}
		ascending, parent = make([][]byte, len(records)), expected
		for i, record := range records {
			block, err := s.verifyBlock(record, requested.First-uint64(i), parent)
			if err != nil {
				return err
			}
			// A peer's own encoding could be padded.
			if ascending[len(records)-1-i], err = block.marshalRecord(); err != nil {
				return err
			}
			parent = block.Block.Parent
		}
		return nil
	})
	if err != nil {
		return 0, parent, err
	}
	count = uint64(len(ascending))
	return count, parent, s.checkWrite(s.blocks.table.Repair(requested.First+1-count, ascending...))
}

// isUnprovenMismatch reports whether record has a block whose digest is not expected,
// although it can be the true one: the stored child, which names expected, may be foreign.
func (s *Store) isUnprovenMismatch(record cryptobyte.String, height uint64, expected protocol.Digest) bool {
	received, err := parseBlockHeader(&record, height)
	if err != nil || received.Block.ComputeDigest() == expected {
		return false
	}
	if own, err := s.blocks.readHeader(height); err == nil && own.Block.ComputeDigest() == received.Block.ComputeDigest() {
		return true
	}
	return !s.isDigestProven(height, expected)
}

// isDigestProven reports whether the stored blocks link digest, as that of the block at height,
// to the next certificate, which must be valid, or to the last block. It reads at most blocksPerRange blocks.
func (s *Store) isDigestProven(height uint64, digest protocol.Digest) bool {
	for range blocksPerRange {
		if height == s.GetHeight() {
			return true
		}
		child, err := s.blocks.readHeader(height + 1)
		if err != nil || child.Block.Parent != digest {
			return false
		}
		if child.Certificate != nil {
			return s.peers.VerifyFinalization(child.Block, child.Certificate) == nil
		}
		height, digest = height+1, child.Block.ComputeDigest()
	}
	return false
}

// verifyBlock checks a peer's record. It drops an invalid certificate, since the
// digest alone proves the block.
func (s *Store) verifyBlock(record []byte, height uint64, digest protocol.Digest) (*storedBlock, error) {
	block, err := parseBlockRecord(record, height)
	if err != nil {
		return nil, err
	}
	if actual := block.Block.ComputeDigest(); actual != digest {
		return nil, fmt.Errorf("block %d has digest %s, expected %s", height, actual, digest)
	}
	if block, err = block.packFrames(); err != nil {
		return nil, err
	}
	if block.Certificate != nil && s.peers.VerifyFinalization(block.Block, block.Certificate) != nil {
		block.Certificate = nil
	}
	return block, nil
}
