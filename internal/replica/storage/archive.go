package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

var archivedFormat = durable.Format{Magic: "CSTDARCH", Version: 1}

// RetainedBlockCount is the number of blocks below its oldest snapshot that a
// party never archives. A peer that is further behind takes a snapshot.
const RetainedBlockCount = 1 << 16

func getArchivedPath(directory string) string { return filepath.Join(directory, "archived") }

// readArchivedHeight returns 0 for a missing or damaged file. The store then
// takes the archived blocks as lost, and fetches them again.
func readArchivedHeight(directory string) (uint64, error) {
	body, err := durable.ReadDocument(getArchivedPath(directory), archivedFormat)
	if errors.Is(err, ErrCorrupt) || err == nil && len(body) != 8 {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(body), nil
}

// getArchivedHeight reads the file each time, because another process writes it.
func (s *Store) getArchivedHeight() uint64 {
	if height, err := readArchivedHeight(s.directory); err == nil {
		s.archivedHeight.Store(height)
	}
	return s.archivedHeight.Load()
}

// ArchiveOptions are the arguments of ArchiveBlocks.
type ArchiveOptions struct {
	// Destination is the archive directory.
	Destination string
	// Before is the time that all archived blocks precede.
	Before time.Time
	// SkipsDamaged omits damaged blocks from the archive. Otherwise the first one is an error.
	SkipsDamaged bool
}

// ArchiveSummary is the result of ArchiveBlocks.
type ArchiveSummary struct {
	// Height is the last archived block, or 0.
	Height       uint64
	SegmentCount int
	// SkippedBlockCount is the number of blocks that the store did not hold. The
	// archive lacks them, and the replica no longer tries to fetch them.
	SkippedBlockCount uint64
	// StopReason says why the next segment stays. It is empty after an error.
	StopReason string
}

// DamagedBlockError reports a block that ArchiveBlocks cannot read, although the store should hold it.
type DamagedBlockError struct {
	Height uint64
	cause  error
}

func (e *DamagedBlockError) Error() string {
	return fmt.Sprintf("block %d cannot be archived until the replica has repaired it: %v", e.Height, e.cause)
}

// archiver is one call of ArchiveBlocks.
type archiver struct {
	ArchiveOptions
	ctx                 context.Context
	directory           string
	source, destination *durable.Table
	progress            *progress
	// oldestSnapshotHeight is 0 if the store has no snapshot.
	oldestSnapshotHeight uint64
	// laterBlock is the last result of findBlockFrom.
	laterBlock *protocol.Block
	summary    ArchiveSummary
}

// ArchiveBlocks moves full segments of old blocks out of the store in directory,
// which may be in use by another process. It passes over the blocks that a snapshot
// sync has skipped. A segment is deleted only after its copy has been read back
// from the device, and a repeated call continues an interrupted one.
func ArchiveBlocks(ctx context.Context, directory string, options ArchiveOptions) (ArchiveSummary, error) {
	if err := durable.CreateDirectory(options.Destination); err != nil {
		return ArchiveSummary{}, err
	}
	// The locks exclude another call, and a destination that is the source.
	for _, path := range []string{filepath.Join(directory, chainDirectory), options.Destination} {
		lock, err := durable.LockDirectory(path)
		if err != nil {
			return ArchiveSummary{}, err
		}
		defer lock.Close()
	}
	a := &archiver{ArchiveOptions: options, ctx: ctx, directory: directory}
	a.source, a.destination = newChainTable(directory), durable.NewTable(options.Destination, chainFormat)
	defer a.destination.Close()
	err := a.loadState()
	for err == nil && a.summary.StopReason == "" {
		err = a.archiveNextSegment()
	}
	return a.summary, err
}

func (a *archiver) loadState() error {
	_, snapshots, _, err := readSnapshots(a.directory)
	if err != nil {
		return err
	}
	if len(snapshots) > 0 {
		a.oldestSnapshotHeight = snapshots[0].Height
	}
	if a.progress, err = readProgress(a.directory); err != nil {
		return err
	}
	if a.summary.Height, err = readArchivedHeight(a.directory); err != nil {
		return err
	}
	return a.source.RemoveBelow(a.summary.Height + 1)
}

// archiveNextSegment either archives a segment or sets the StopReason.
func (a *archiver) archiveNextSegment() (err error) {
	begin := a.summary.Height + 1
	lastHeight := begin | (durable.SegmentRecordCount - 1)
	if a.summary.StopReason, err = a.explainRetention(lastHeight); err != nil || a.summary.StopReason != "" {
		return err
	}
	copiedCount, err := a.copyBlocks(begin, lastHeight+1)
	if err != nil {
		return err
	}
	if err := durable.WriteDocument(getArchivedPath(a.directory), archivedFormat, binary.BigEndian.AppendUint64(nil, lastHeight)); err != nil {
		return err
	}
	a.summary.Height = lastHeight
	a.summary.SkippedBlockCount += lastHeight + 1 - begin - copiedCount
	if copiedCount > 0 {
		a.summary.SegmentCount++
	}
	return a.source.RemoveBelow(lastHeight + 1)
}

// explainRetention returns why the segment that ends with lastHeight must stay, or "".
func (a *archiver) explainRetention(lastHeight uint64) (reason string, err error) {
	if required := lastHeight + RetainedBlockCount; a.oldestSnapshotHeight < required {
		return fmt.Sprintf("peers may still need the segment that ends with block %d. It stays until the oldest snapshot, now at block %d, is at block %d",
			lastHeight, a.oldestSnapshotHeight, required), nil
	}
	if a.laterBlock == nil || a.laterBlock.Height < lastHeight {
		if a.laterBlock, err = a.findBlockFrom(lastHeight); err != nil {
			return "", err
		}
	}
	if a.laterBlock == nil {
		return fmt.Sprintf("the time of block %d is unknown until the replica has fetched it or a later one", lastHeight), nil
	}
	blockTime := time.UnixMilli(int64(a.laterBlock.TimestampMS)).UTC()
	if blockTime.Before(a.Before) {
		return "", nil
	}
	if a.laterBlock.Height > lastHeight {
		return fmt.Sprintf("block %d is not stored, and the next one that is, block %d, is from %s", lastHeight, a.laterBlock.Height, blockTime.Format(time.RFC3339)), nil
	}
	return fmt.Sprintf("the next segment ends with block %d, which is from %s", lastHeight, blockTime.Format(time.RFC3339)), nil
}

// findBlockFrom returns the first readable block from height up to the oldest snapshot, or nil.
// Block times never decrease, so it bounds the time of the block at height.
func (a *archiver) findBlockFrom(height uint64) (*protocol.Block, error) {
	cursor := a.source.NewCursor()
	defer cursor.Close()
	for ; height <= a.oldestSnapshotHeight && a.ctx.Err() == nil; height++ {
		header, err := readBlockHeader(cursor, height)
		if !errors.Is(err, ErrCorrupt) {
			return header.Block, err
		}
		if errors.Is(err, fs.ErrNotExist) {
			height |= durable.SegmentRecordCount - 1
		}
	}
	return nil, a.ctx.Err()
}

// forEachRecord visits the stored blocks of [begin, end), which is within one segment.
func (a *archiver) forEachRecord(begin, end uint64, visit func(height uint64, record []byte) error) error {
	originals := a.source.NewCursor()
	defer originals.Close()
	for height := begin; height < end && a.ctx.Err() == nil; height++ {
		record, err := originals.Read(height)
		switch {
		case err == nil:
			err = visit(height, record)
		case !errors.Is(err, ErrCorrupt):
		case !a.SkipsDamaged && !a.progress.isMissing(height):
			err = &DamagedBlockError{height, err}
		case errors.Is(err, fs.ErrNotExist) && (a.SkipsDamaged || a.progress.isMissing(end-1)):
			return nil
		default:
			err = nil
		}
		if err != nil {
			return err
		}
	}
	return a.ctx.Err()
}

// copyBlocks copies the stored blocks of [begin, end), and compares the durable copy with the source.
func (a *archiver) copyBlocks(begin, end uint64) (copiedCount uint64, err error) {
	// The replica may fetch further blocks meanwhile.
	isCopied := make([]bool, end-begin)
	err = a.forEachRecord(begin, end, func(height uint64, record []byte) error {
		if copiedCount == 0 {
			if err := a.checkSameCluster(height); err != nil {
				return err
			}
		}
		isCopied[height-begin] = true
		copiedCount++
		return a.destination.Put(height, record)
	})
	if err != nil || copiedCount == 0 {
		return 0, err
	}
	if err := errors.Join(a.destination.Sync(), a.destination.SyncExisting(begin)); err != nil {
		return 0, err
	}
	copies := a.destination.NewCursor()
	defer copies.Close()
	return copiedCount, a.forEachRecord(begin, end, func(height uint64, record []byte) error {
		if !isCopied[height-begin] {
			return nil
		}
		copied, err := copies.Read(height)
		if err == nil && !bytes.Equal(copied, record) {
			return fmt.Errorf("the archived copy of block %d differs from the original", height)
		}
		return err
	})
}

// checkSameCluster fails if the archive has another block at height than the store.
func (a *archiver) checkSameCluster(height uint64) error {
	original, err := readBlockHeader(a.source, height)
	if err != nil {
		return err
	}
	existing, err := readBlockHeader(a.destination, height)
	if err == nil && existing.Block.ComputeDigest() != original.Block.ComputeDigest() {
		return fmt.Errorf("the archive has block %d of another cluster: %w", height, os.ErrExist)
	}
	return nil
}
