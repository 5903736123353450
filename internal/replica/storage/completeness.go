package storage

import (
	"github.com/purlane/custody/internal/protocol/status"
)

// A party is complete only if each record is on its disk, or in an object that it has verified at the archive's present
// location. Nothing else counts: neither a peer's claim, nor the record that a file was once moved away.

// GetStatus describes the store for operators. It examines up to limits.filesPerInventoryStep files.
func (s *Store) GetStatus() status.Storage {
	hasAllRecords, _ := s.inventory.advanceInventory()
	result := s.GetCounters()
	if gap, isKnown := s.findGap(); isKnown && hasAllRecords && result.CorruptRangeCount == 0 {
		result.Gap, result.IsComplete = gap, gap == status.Gap{}
	}
	return result
}

// findGap returns the extent of the records that the inventory passes over, and that no verified object has either.
// isKnown is false while the party has yet to configure or examine its archive, or to repair an object from its own disk.
func (s *Store) findGap() (gap status.Gap, isKnown bool) {
	// The evidence precedes the catalog, because a damaged object enters the catalog before it leaves the unverified ones.
	isArchiveExamined := s.archiver == nil || s.archiver.isExamined()
	archivedHeight, unservedHeight := s.getArchivedHeight(), s.getUnservedHeight()
	current := s.catalog.current.Load()
	gap.Height = unservedHeight
	if begin, end := s.getMissingBlocks(); begin < end {
		gap.Height = end - 1
	}
	if s.archiver == nil {
		return gap, s.getArchiveState() == status.ArchiveNone
	}
	for _, id := range current.Corrupt {
		switch lastHeight := (id.Segment+1)*s.limits.chainSegmentSize - 1; {
		case id.Table == TableBlocks && lastHeight <= archivedHeight:
			gap.Height = max(gap.Height, lastHeight)
		case (id.Table == TableChunks || id.Table == tableIDLists) && id.Segment < current.LeavingCount:
			gap.EntryCount = max(gap.EntryCount, (id.Segment+1)*s.limits.countSegmentEntries())
		default:
			return gap, false
		}
	}
	return gap, isArchiveExamined && (unservedHeight == 0 || s.archiver.lacksEarlierBlocks.Load())
}

// isExamined reports whether each object of the catalog is either verified at the present location, or known to be corrupt.
func (a *archiver) isExamined() bool {
	isListed, unverifiedCount := a.evidence.getState()
	// The last segment of an adopted catalog links the others to the store's own chain.
	chain := a.catalog.current.Load().Chain
	return isListed && unverifiedCount == 0 && (len(chain) == 0 || chain[len(chain)-1].IsVerified)
}

func (s *Store) getArchiveState() status.ArchiveState {
	current := s.catalog.current.Load()
	switch a := s.archiver; {
	case a == nil && (current.LeavingCount > 0 || max(current.ArchivedHeight, s.getArchivedHeight()) > 0):
		return status.ArchiveUnconfigured
	case a == nil:
		return status.ArchiveNone
	case a.isFailing.Load():
		return status.ArchiveFailing
	case !a.isExamined() || len(current.Corrupt) > 0 || s.getUnservedHeight() > 0 && !a.lacksEarlierBlocks.Load():
		return status.ArchiveVerifying
	default:
		return status.ArchiveWorking
	}
}
