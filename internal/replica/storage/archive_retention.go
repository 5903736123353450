package storage

import (
	"errors"
	"io/fs"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// RetainedBlockCount is the number of blocks below its oldest snapshot that a
// party never deletes. A peer that is further behind takes a snapshot.
const RetainedBlockCount = 1 << 16

// getOldestSnapshot returns the snapshot to which a start can fall back.
func (a *archiver) getOldestSnapshot() SnapshotInfo {
	if snapshots := a.snapshots.ListSnapshots(); len(snapshots) > 0 {
		return snapshots[0]
	}
	return SnapshotInfo{}
}

// hasExpired compares block times, so no party's clock can cause a deletion.
func (a *archiver) hasExpired(timeMS uint64) bool {
	return a.LocalRetention > 0 && timeMS+uint64(a.LocalRetention.Milliseconds()) < a.chain.GetTimestampMS()
}

func findLowestSegment(table *durable.Table) (segment uint64, found bool, err error) {
	segments, err := table.ListSegments()
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(segments) == 0 {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	return segments[0], true, nil
}

// deleteBlocks deletes the lowest local segment of the chain, after it has read that from the archive once more.
func (a *archiver) deleteBlocks() (bool, error) {
	if a.LocalRetention == 0 {
		return false, nil
	}
	segment, found, err := findLowestSegment(a.chain.blocks.table)
	if !found || !a.canDeleteBlocks(segment) {
		return false, err
	}
	if isDurable, err := a.verifyBeforeDeletion(a.newListedWalk(objectID{TableBlocks, segment})); !isDurable {
		return false, err
	}
	if err := a.confirmArchive(); err != nil {
		return false, err
	}
	// The height rises first, so that no reader takes the blocks for lost.
	lastHeight := (segment+1)*a.limits.chainSegmentSize - 1
	if err := a.changeCatalog(func(c *catalog) { c.ArchivedHeight = max(c.ArchivedHeight, lastHeight) }); err != nil {
		return false, err
	}
	if err := a.chain.raiseArchivedHeight(lastHeight); err != nil {
		return false, err
	}
	return true, a.removeSegment(a.chain.blocks.table, segment)
}

// canDeleteBlocks requires that verified segments link segment to the store's own chain.
func (a *archiver) canDeleteBlocks(segment uint64) bool {
	current, size := a.catalog.current.Load(), a.limits.chainSegmentSize
	if a.isSegmentRecent(segment) {
		return false
	}
	unverifiedEnd := current.findUnverifiedEnd(a.getSealedEnd().Height / size)
	if unverifiedEnd > segment || !a.hasExpired(current.Chain[segment].LastTimeMS) {
		return false
	}
	return unverifiedEnd*size <= a.getSkippableHeight()+1
}

// isSegmentRecent reports whether a replay or a lagging peer can still need a segment of the chain.
func (a *archiver) isSegmentRecent(segment uint64) bool {
	return (segment+1)*a.limits.chainSegmentSize-1+a.limits.retainedBlockCount > a.getOldestSnapshot().Height
}

// getSkippableHeight returns the height up to which the archived height may pass blocks that
// the archive lacks, because this party or its peers have archived them with an earlier release.
func (a *archiver) getSkippableHeight() uint64 {
	return max(a.chain.getArchivedHeight(), a.chain.progress.current.Load().PeerArchivedHeight)
}

func (a *archiver) removeSegment(table *durable.Table, segment uint64) error {
	if err := a.checkWrite(table.RemoveSegment(segment)); err != nil {
		return err
	}
	a.archiveMetrics.deletedSegments.Inc()
	a.logger.Info("deleted the local copy of an archived segment", "path", table.GetSegmentPath(segment))
	return nil
}

// markChunks is the first step of the deletion of a segment of chunks. Once its tags and kept chunks are
// durable, the segment is leaving: from then on, whoever needs one of its chunks holds a copy.
func (a *archiver) markChunks() (bool, error) {
	current := a.catalog.current.Load()
	// The previous release, to which a party can return until the activation, needs every chunk.
	activation := a.index.canonicalKeysBegin.Load()
	if a.LocalRetention == 0 || activation == 0 || activation > a.getOldestSnapshot().TreeSize || a.index.isBackfilling() || current.LeavingCount == current.LevelCounts[0] {
		return false, nil
	}
	if hasExpired, err := a.haveChunksExpired(current.LeavingCount); !hasExpired {
		return false, err
	}
	if err := a.summarizeChunks(current.LeavingCount); err != nil {
		return false, err
	}
	return true, a.changeCatalog(func(c *catalog) { c.LeavingCount++ })
}

// haveChunksExpired goes by the time of the segment's last entry.
func (a *archiver) haveChunksExpired(segment uint64) (bool, error) {
	entry, err := a.log.newLogReader(a.ctx, ReachBackground).ReadEntry((segment+1)*a.limits.countSegmentEntries() - 1)
	if err != nil {
		return false, err
	}
	_, timeMS, err := receipt.ParseEntryHeader(entry)
	return err == nil && a.hasExpired(timeMS), err
}

// summarizeChunks makes the tags and the kept chunks of a segment intact and durable.
func (a *archiver) summarizeChunks(segment uint64) error {
	begin, end := segment*a.limits.countSegmentEntries(), (segment+1)*a.limits.countSegmentEntries()
	scan := logScan{ctx: a.ctx, log: a.log, reach: ReachBackground}
	if err := scan.scanLeavingEntries(begin, end); err != nil {
		return err
	}
	return errors.Join(a.checkWrite(a.log.syncLog()), a.log.syncEntries(begin, end))
}

// deleteChunks is the second step. It deletes the lowest local segment once every envelope that
// has found a chunk there has expired, and no replay or lagging peer can need it.
func (a *archiver) deleteChunks() (bool, error) {
	if err := a.advanceDeletable(); err != nil {
		return false, err
	}
	deletableCount := a.catalog.current.Load().Local.DeletableCount
	if a.LocalRetention == 0 || deletableCount == 0 || a.index.isBackfilling() {
		return false, nil
	}
	segment, found, err := findLowestSegment(a.log.tree.tables[0])
	if !found || segment >= deletableCount {
		return false, err
	}
	// The operator can have raised the retention since the segment was marked.
	if hasExpired, err := a.haveChunksExpired(segment); !hasExpired {
		return false, err
	}
	if isDurable, err := a.verifyBeforeDeletion(a.newListedWalk(objectID{TableChunks, segment}), a.newListedWalk(objectID{tableIDLists, segment})); !isDurable {
		return false, err
	}
	if err := a.summarizeChunks(segment); err != nil {
		return false, err
	}
	if err := a.confirmArchive(); err != nil {
		return false, err
	}
	return true, a.removeSegment(a.log.tree.tables[0], segment)
}

// advanceDeletable times one batch of leaving segments at a time, so that later ones cannot postpone it.
func (a *archiver) advanceDeletable() error {
	current := a.catalog.current.Load()
	if local := current.Local; local.DeletableCount < local.PendingCount {
		oldest := a.getOldestSnapshot()
		if oldest.Height < local.PendingHeight+a.limits.retainedBlockCount {
			return nil
		}
		header, err := a.chain.ReadHeader(oldest.Height)
		if errors.Is(err, ErrMessageUnavailable) {
			return nil // The backfill has yet to fetch the block of an installed snapshot.
		} else if err != nil || header.Block.TimestampMS <= local.PendingTimeMS+uint64(protocol.MaxEnvelopeLifetime/time.Millisecond) {
			return err
		}
	} else if local.PendingCount == current.LeavingCount {
		return nil
	}
	return a.changeLocalCatalog(func(local *localCatalog) {
		local.DeletableCount = local.PendingCount
		local.PendingCount, local.PendingHeight, local.PendingTimeMS = current.LeavingCount, a.chain.GetHeight(), a.chain.GetTimestampMS()
	})
}
