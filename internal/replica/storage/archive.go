package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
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

// ArchiveSummary is the result of ArchiveBlocks.
type ArchiveSummary struct {
	// Height is the last archived block, or 0.
	Height       uint64
	SegmentCount int
}

// ArchiveBlocks moves the full segments of blocks that are all older than before
// from the store in directory to archiveDirectory. The store may be in use by
// another process. A segment is deleted only after its copy has been read back
// from the device, and a repeated call continues an interrupted one.
func ArchiveBlocks(ctx context.Context, directory, archiveDirectory string, before time.Time) (summary ArchiveSummary, err error) {
	// The locks exclude another call, and an archiveDirectory that is the source.
	if err := durable.CreateDirectory(archiveDirectory); err != nil {
		return summary, err
	}
	for _, path := range []string{filepath.Join(directory, chainDirectory), archiveDirectory} {
		lock, err := durable.LockDirectory(path)
		if err != nil {
			return summary, err
		}
		defer lock.Close()
	}
	_, snapshots, _, err := readSnapshots(directory)
	if err != nil || len(snapshots) == 0 {
		return summary, err
	}
	if summary.Height, err = readArchivedHeight(directory); err != nil {
		return summary, err
	}
	source, destination := newChainTable(directory), durable.NewTable(archiveDirectory, chainFormat)
	defer destination.Close()
	for {
		if err := source.RemoveBelow(summary.Height + 1); err != nil {
			return summary, err
		}
		lastHeight := (summary.Height + 1) | (durable.SegmentRecordCount - 1)
		if lastHeight+RetainedBlockCount > snapshots[0].Height {
			return summary, nil
		}
		last, err := readBlockHeader(source, lastHeight)
		if err != nil {
			return summary, &AbsentBlockError{lastHeight, err}
		}
		if !time.UnixMilli(int64(last.Block.TimestampMS)).Before(before) {
			return summary, nil
		}
		if err := copyBlocks(ctx, source, destination, summary.Height+1, lastHeight+1); err != nil {
			return summary, err
		}
		if err := durable.WriteDocument(getArchivedPath(directory), archivedFormat, binary.BigEndian.AppendUint64(nil, lastHeight)); err != nil {
			return summary, err
		}
		summary = ArchiveSummary{lastHeight, summary.SegmentCount + 1}
	}
}

// AbsentBlockError reports a block that ArchiveBlocks cannot read.
type AbsentBlockError struct {
	Height uint64
	cause  error
}

func (e *AbsentBlockError) Error() string {
	return fmt.Sprintf("block %d cannot be archived until the replica has fetched or repaired it: %v", e.Height, e.cause)
}

// copyBlocks copies the blocks [begin, end), and compares the durable copy with the source.
func copyBlocks(ctx context.Context, source, destination *durable.Table, begin, end uint64) error {
	originals, copies := source.NewCursor(), destination.NewCursor()
	defer originals.Close()
	defer copies.Close()
	forEachRecord := func(visit func(height uint64, record []byte) error) error {
		for height := begin; height < end; height++ {
			record, err := originals.Read(height)
			if err != nil {
				return &AbsentBlockError{height, err}
			}
			if err := errors.Join(visit(height, record), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	}
	if existing, err := readBlockHeader(copies, begin); err == nil {
		if original, err := readBlockHeader(originals, begin); err == nil && original.Block.ComputeDigest() != existing.Block.ComputeDigest() {
			return fmt.Errorf("the archive has block %d of another cluster: %w", begin, os.ErrExist)
		}
	}
	if err := forEachRecord(func(height uint64, record []byte) error { return destination.Put(height, record) }); err != nil {
		return err
	}
	if err := errors.Join(destination.Sync(), destination.SyncExisting(begin)); err != nil {
		return err
	}
	return forEachRecord(func(height uint64, record []byte) error {
		copied, err := copies.Read(height)
		if err == nil && !bytes.Equal(copied, record) {
			return fmt.Errorf("the archived copy of block %d differs from the original", height)
		}
		return err
	})
}
