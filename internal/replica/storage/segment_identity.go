package storage

import (
	"math"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// Each segment that begins after the activation of block version 5 has version 2, which names its
// cluster and table. An earlier one keeps version 1, which the previous release can open. The point
// of the activation is the same at all parties, so a segment's number says which version it must have.

// findClusterID takes the ID from the file `progress` for a store that a tool has opened without an owner.
func findClusterID(directory string, owner Owner) protocol.Digest {
	if stored, err := readProgress(directory); err == nil && owner == (Owner{}) {
		return stored.Owner.ClusterID
	}
	return owner.ClusterID
}

// identifySegments gives version 2 to the segments of table after the one with the record activationNumber, if isActive.
func identifySegments(table *durable.Table, clusterID protocol.Digest, id TableID, activationNumber uint64, isActive bool) {
	firstSegment := uint64(math.MaxUint64)
	if isActive {
		firstSegment = activationNumber/table.GetSegmentSize() + 1
	}
	table.IdentifySegments(durable.TableIdentity{ClusterID: clusterID, Table: uint32(id)}, firstSegment)
}

// identifyLogSegments takes the index after the rules entry, or 0. The writer calls it before it appends the next entry.
func (l *logStore) identifyLogSegments(version5Begin uint64) {
	for level, table := range l.tree.tables {
		identifySegments(table, l.clusterID, TableID(level), countRecords(version5Begin, level), version5Begin != 0)
	}
	identifySegments(l.attachments, l.clusterID, TableAttachments, version5Begin, version5Begin != 0)
}

// observeVersion must see each block before the next one is read or written. The chain is ahead
// of the log, so it cannot wait for the rules entry.
func (s *blockStore) observeVersion(block *protocol.Block) {
	if !s.isVersion5 && block.Version >= protocol.BlockVersion5 {
		s.isVersion5 = true
		identifySegments(s.table, s.clusterID, TableBlocks, block.Height, true)
	}
}
