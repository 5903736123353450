package largelog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// RetentionBlockCount further blocks put the oldest snapshot storage.RetainedBlockCount blocks above a given one.
	RetentionBlockCount = storage.RetainedBlockCount + storage.RetainedSnapshotCount*storage.SnapshotBlockInterval
	// ArchivableBlockCount is the height from which the first segment of the chain can be deleted.
	ArchivableBlockCount = storage.SegmentSize + RetentionBlockCount
)

// DiscardMessages makes parties of the stopped cluster in directory lose all
// messages that it has logged, which must be in its first segment of blocks. The
// other parties keep them. It first appends the empty blocks that this needs.
func DiscardMessages(ctx context.Context, directory string, parties protocol.PartySet) error {
	options := Options{RequestsPerEnvelope: 1, EnvelopesPerBlock: 1, EmptyBlockCount: ArchivableBlockCount}
	if err := ExtendLog(ctx, directory, options); err != nil {
		return err
	}
	replicas, err := loadReplicas(directory)
	if err != nil {
		return err
	}
	for _, id := range parties.ListMembers() {
		storeDirectory := storage.GetDirectory(replicas[id-1].DataDirectory)
		store, err := storage.Open(storeDirectory, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			return err
		}
		height, err := discardMessages(storeDirectory, store.ListSnapshots())
		if err := errors.Join(err, store.Close()); err != nil {
			return err
		}
		if height == 0 {
			return fmt.Errorf("%s has no segment that is old enough", id)
		}
	}
	return nil
}

// discardMessages leaves the store in directory as `store archive` of earlier releases did, with no archive
// configured: it raises the archived height as far as snapshots permit, and removes the segments up to there.
func discardMessages(directory string, snapshots []storage.SnapshotInfo) (archivedHeight uint64, err error) {
	if len(snapshots) == 0 || snapshots[0].Height < storage.RetainedBlockCount+storage.SegmentSize {
		return 0, nil
	}
	segmentCount := (snapshots[0].Height - storage.RetainedBlockCount + 1) / storage.SegmentSize
	archivedHeight = segmentCount*storage.SegmentSize - 1
	// Both files end with the store's owner.
	progress, err := durable.ReadDocument(filepath.Join(directory, "progress"), durable.Format{Magic: "CSTDPROG", Version: 2})
	if err != nil {
		return 0, err
	}
	body := append(binary.BigEndian.AppendUint64(nil, archivedHeight), progress[len(progress)-binary.Size(storage.Owner{}):]...)
	err = durable.WriteDocument(filepath.Join(directory, "archived"), durable.Format{Magic: "CSTDARCH", Version: 2}, body)
	chain := durable.NewTable(filepath.Join(directory, "chain"), durable.Format{}, storage.SegmentSize)
	for segment := uint64(0); segment < segmentCount && err == nil; segment++ {
		err = chain.RemoveSegment(segment)
	}
	return archivedHeight, err
}
