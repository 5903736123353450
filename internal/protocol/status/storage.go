package status

// Storage describes a replica's store.
type Storage struct {
	// MissingBlockCount is the number of old blocks whose messages the party has
	// yet to fetch after a snapshot sync.
	MissingBlockCount uint64 `json:"missing_block_count"`
	// Archive is absent for a party that has no archive.
	Archive ArchiveState `json:"archive,omitempty"`
	// ArchivedHeight is the last block that the party no longer keeps on its disk, or 0.
	ArchivedHeight uint64 `json:"archived_height"`
	// ArchivedEntryCount is the number of entries, from the first, that it no longer keeps there.
	ArchivedEntryCount uint64 `json:"archived_entry_count"`
	// CorruptRangeCount is the number of corrupt ranges that are not repaired yet.
	CorruptRangeCount int `json:"damaged_range_count"`
	// IndexedEntryCount is the number of entries that the store has verified and
	// indexed. After a snapshot it rises to the tree size, during PhaseRestoring or while IsJoiner.
	IndexedEntryCount uint64 `json:"indexed_entry_count"`
	// IsJoiner is true while the party asks its peers about old request IDs.
	IsJoiner bool `json:"joiner,omitempty"`
	// IsComplete is true if no range is corrupt, and every missing block is in the archives of
	// other parties. It is published as part of Report.Complete.
	IsComplete bool `json:"-"`
	// The sizes of the file system are only in the party's own metrics.
	FreeBytes     uint64 `json:"-"`
	CapacityBytes uint64 `json:"-"`
}

// ArchiveState names no location and no cause, which only the party's own log has.
type ArchiveState string

// The states of an archive.
const (
	ArchiveNone    ArchiveState = ""
	ArchiveWorking ArchiveState = "working"
	// ArchiveVerifying lasts until the archive has been identified and listed, and while an object is repaired.
	ArchiveVerifying ArchiveState = "verifying"
	// ArchiveFailing means that the last attempt of a task has failed.
	ArchiveFailing ArchiveState = "failing"
	// ArchiveUnconfigured means that the party has deleted local data, but its configuration names no archive.
	ArchiveUnconfigured ArchiveState = "unconfigured"
)
