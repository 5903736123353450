package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// RetainedBlockCount is the number of blocks below its oldest snapshot that a
// party never archives. A peer that is further behind takes a snapshot.
const RetainedBlockCount = 1 << 16

// ArchiveOptions are the arguments of ArchiveBlocks.
type ArchiveOptions struct {
	// Destination is the archive directory.
	Destination string
	// Before is the time that all archived blocks precede.
	Before time.Time
	// SkipsDamaged passes over the blocks that are damaged, or that peers may still supply.
	// Otherwise their segment stays.
	SkipsDamaged bool
	// VerifyFinalization, unless nil, checks that certificate finalizes block in this cluster.
	VerifyFinalization func(block *protocol.Block, certificate []byte) error
}

// ArchiveSummary is the result of ArchiveBlocks.
type ArchiveSummary struct {
	// Height is the last archived block, or 0.
	Height       uint64
	SegmentCount int
	// SkippedBlockCount is the number of blocks that the store did not hold. The
	// archive lacks them, and the replica no longer tries to fetch them.
	SkippedBlockCount uint64
	// IncompleteSegmentCount is the number of segments with such blocks whose files the
	// archive also holds unchanged.
	IncompleteSegmentCount int
	// StopReason says why the next segment stays. It is empty after an error.
	StopReason string
}

// DamagedBlockError reports blocks of one segment that ArchiveBlocks cannot read, although the store should hold them.
type DamagedBlockError struct {
	// Height is the first of them.
	Height     uint64
	blockCount int
	cause      error
}

func (e *DamagedBlockError) Error() string {
	return fmt.Sprintf("block %d cannot be archived until the replica has repaired it (damaged blocks in its segment: %d): %v", e.Height, e.blockCount, e.cause)
}

// archiver is one call of ArchiveBlocks.
type archiver struct {
	ArchiveOptions
	limits
	ctx                 context.Context
	directory           string
	source, destination *durable.Table
	progress            *progress
	// oldestSnapshotHeight is 0 if the store has no snapshot.
	oldestSnapshotHeight uint64
	// snapshotBlock is that of the newest snapshot.
	snapshotBlock *protocol.Block
	// verifiedFiles describes the file of each segment before verifyLinks read it. It is nil until then.
	verifiedFiles map[uint64]fs.FileInfo
	// laterBlock is the last result of findBlockFrom.
	laterBlock *protocol.Block
	summary    ArchiveSummary
	// fullDiskErr is why summary.Height is not saved yet, or nil.
	fullDiskErr error
}

// ArchiveBlocks moves full segments of old blocks out of the store in directory,
// which may be in use by another process. It passes over the blocks that a snapshot
// sync has skipped if the peers have archived them. A segment is deleted only after this call has
// read its copy back from the device, and a repeated call continues an interrupted one.
func ArchiveBlocks(ctx context.Context, directory string, options ArchiveOptions) (ArchiveSummary, error) {
	return archiveWithLimits(ctx, directory, options, getDefaultLimits())
}

func archiveWithLimits(ctx context.Context, directory string, options ArchiveOptions, sizes limits) (ArchiveSummary, error) {
	if err := checkOutsideStore(options.Destination, directory); err != nil {
		return ArchiveSummary{}, err
	}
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
	a := &archiver{ArchiveOptions: options, limits: sizes, ctx: ctx, directory: directory}
	a.source, a.destination = newChainTable(directory, a.chainSegmentSize), durable.NewTable(options.Destination, chainFormat, a.chainSegmentSize)
	defer a.destination.Close()
	err := a.loadState()
	for err == nil && a.summary.StopReason == "" {
		err = a.archiveNextSegment()
	}
	return a.summary, errors.Join(err, a.fullDiskErr)
}

// checkOutsideStore fails if destination is in the store, whose start deletes files that it does not know.
func checkOutsideStore(destination, directory string) error {
	store, err := os.Stat(directory)
	if err != nil {
		return err
	}
	path, err := filepath.Abs(destination)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if resolved, linkErr := filepath.EvalSymlinks(path); linkErr == nil {
			path = resolved
		}
		if info, statErr := os.Stat(path); statErr == nil && os.SameFile(info, store) {
			return fmt.Errorf("the archive directory %s is inside the store %s", destination, directory)
		}
	}
	return err
}

func (a *archiver) loadState() error {
	newest, snapshots, _, err := readSnapshots(a.directory)
	if err != nil {
		return err
	}
	a.snapshotBlock = newest.block
	if len(snapshots) > 0 {
		a.oldestSnapshotHeight = snapshots[0].Height
	}
	a.progress, err = readProgress(a.directory)
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w; start the replica, which repairs its store, and repeat this command", err)
	} else if err != nil {
		return err
	}
	height, err := readArchivedHeight(a.directory, a.progress.Owner)
	a.summary.Height = max(height, a.progress.ArchivedHeight)
	return err
}

// archiveNextSegment either archives a segment or sets the StopReason. A segment below
// the archived height comes first: it was copied back, or a call was interrupted.
func (a *archiver) archiveNextSegment() error {
	stored, err := a.source.ListSegments()
	if err != nil {
		return err
	}
	number := slices.Min(append(stored, (a.summary.Height+1)/a.chainSegmentSize))
	lastHeight := (number+1)*a.chainSegmentSize - 1
	if a.summary.StopReason, err = a.explainRetention(lastHeight); err != nil || a.summary.StopReason != "" {
		return err
	}
	if a.verifiedFiles == nil {
		if err := a.verifyLinks(stored); err != nil {
			return err
		}
	}
	copied := &segmentCopy{archiver: a, number: number, original: a.verifiedFiles[number]}
	if err := copied.copySegment(); err != nil {
		return err
	}
	if lastHeight > a.summary.Height && !a.SkipsDamaged {
		if a.summary.StopReason, err = a.checkAbsentBlocks(copied); err != nil || a.summary.StopReason != "" {
			return err
		}
	}
	if err := copied.verifyCopy(); err != nil {
		return err
	}
	if err := a.removeSegment(number, max(lastHeight, a.summary.Height)); err != nil {
		return err
	}
	a.summary.SkippedBlockCount += uint64(len(copied.absentHeights))
	if copied.original != nil {
		a.summary.SegmentCount++
	}
	if copied.isIncomplete() {
		a.summary.IncompleteSegmentCount++
	}
	return nil
}

// checkAbsentBlocks returns an error or a reason if the replica can still repair or fetch
// a block of the segment. Once that is archived, it no longer tries.
func (a *archiver) checkAbsentBlocks(copied *segmentCopy) (stopReason string, err error) {
	damaged := slices.DeleteFunc(slices.Clone(copied.absentHeights), a.progress.isMissing)
	if len(damaged) > 0 {
		_, cause := a.source.Read(damaged[0])
		return "", &DamagedBlockError{damaged[0], len(damaged), cause}
	}
	if count := len(copied.absentHeights); count > 0 && copied.absentHeights[count-1] > a.progress.PeerArchivedHeight {
		return fmt.Sprintf("the replica has yet to fetch block %d, and has not found that its peers archived it", copied.absentHeights[count-1]), nil
	}
	return "", nil
}

// removeSegment raises the archived height first, so that the replica does not take the blocks
// for lost. On a full disk that is possible only afterwards. The next call finds the blocks
// in the archive if this one is interrupted in between.
func (a *archiver) removeSegment(number, archivedHeight uint64) error {
	if err := a.saveHeight(archivedHeight); err != nil {
		return err
	}
	if err := a.source.RemoveSegment(number); err != nil || a.fullDiskErr == nil {
		return err
	}
	return a.saveHeight(archivedHeight)
}

// saveHeight reports a full disk in fullDiskErr instead of its result.
func (a *archiver) saveHeight(height uint64) error {
	err := writeFixedDocument(getArchivedPath(a.directory), archivedFormat, &archivedRecord{height, a.progress.Owner})
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	a.summary.Height, a.fullDiskErr = height, err
	// The first start of a replica may have assigned an owner during this call.
	if current, err := readProgress(a.directory); err == nil && a.progress.Owner == (Owner{}) && current.Owner != (Owner{}) {
		a.progress.Owner = current.Owner
		return a.saveHeight(height)
	}
	return nil
}

// explainRetention returns why the segment that ends with lastHeight must stay, or "".
func (a *archiver) explainRetention(lastHeight uint64) (reason string, err error) {
	if required := lastHeight + a.retainedBlockCount; a.oldestSnapshotHeight < required {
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
	cursor := a.source.NewSalvageCursor()
	defer cursor.Close()
	for ; height <= a.oldestSnapshotHeight && a.ctx.Err() == nil; height++ {
		header, err := readBlockHeader(cursor, height)
		if !errors.Is(err, ErrCorrupt) {
			return header.Block, err
		}
		if errors.Is(err, fs.ErrNotExist) {
			height |= a.chainSegmentSize - 1
		}
	}
	return nil, a.ctx.Err()
}
