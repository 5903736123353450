package status

// Storage describes a replica's store.
type Storage struct {
	// MissingBlockCount is the number of old blocks whose messages the party has
	// yet to fetch after a snapshot sync.
	MissingBlockCount uint64 `json:"missing_block_count"`
	// HighestMissingHeight is the height of the last of those blocks, or 0.
	HighestMissingHeight uint64 `json:"highest_missing_height,omitempty"`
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
	// Gap is zero unless it is all that keeps the store from being complete.
	Gap Gap `json:"gap,omitzero"`
	// IsComplete is true if no range is corrupt, and every record is on the disk or in an object that the
	// party has verified at its archive's present location. It is published as part of Report.Complete.
	IsComplete bool `json:"-"`
	// The sizes of the file system are only in the party's own metrics.
	FreeBytes     uint64 `json:"-"`
	CapacityBytes uint64 `json:"-"`
}

// SegmentSize is the number of records in a file of a store, and in an object of its archive.
const SegmentSize = 1 << 16

// Gap bounds the old data of which a party has no verified copy. The party holds all later data.
type Gap struct {
	// Height is that of the highest such block, or 0. For an archive it is the end of that block's segment.
	Height uint64 `json:"height"`
	// EntryCount is the end of the highest such segment of entries, or 0.
	EntryCount uint64 `json:"entry_count"`
}

// ArchiveState names no location and no cause, which only the party's own log has.
type ArchiveState string

// The states of an archive.
const (
	ArchiveNone    ArchiveState = ""
	ArchiveWorking ArchiveState = "working"
	// ArchiveVerifying lasts until each object is verified at the archive's present location, and while one is repaired.
	ArchiveVerifying ArchiveState = "verifying"
	// ArchiveFailing means that the last attempt of a task has failed.
	ArchiveFailing ArchiveState = "failing"
	// ArchiveUnconfigured means that the party has deleted or moved local data, but its configuration names no archive.
	ArchiveUnconfigured ArchiveState = "unconfigured"
)
