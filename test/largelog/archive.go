package largelog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// archivableBlockCount is the height at which the oldest snapshot is far enough
// above the first segment for that to be archived.
const archivableBlockCount = storage.SegmentSize + storage.RetainedBlockCount + storage.RetainedSnapshotCount*storage.SnapshotBlockInterval

// ArchiveMessages makes parties of the stopped cluster in directory archive all
// messages that it has logged, which must be in its first segment of blocks. The
// other parties keep them. It first appends the empty blocks that this needs.
func ArchiveMessages(ctx context.Context, directory string, parties protocol.PartySet) error {
	options := Options{RequestsPerEnvelope: 1, EnvelopesPerBlock: 1, EmptyBlockCount: archivableBlockCount}
	if err := ExtendLog(ctx, directory, options); err != nil {
		return err
	}
	replicas, err := loadReplicas(directory)
	if err != nil {
		return err
	}
	var archivers errgroup.Group
	for _, id := range parties.ListMembers() {
		archivers.Go(func() error {
			archive := storage.ArchiveOptions{Destination: filepath.Join(directory, "archive-"+id.String()), Before: time.Now().Add(time.Hour)}
			summary, err := storage.ArchiveBlocks(ctx, storage.GetDirectory(replicas[id-1].DataDirectory), archive)
			if err == nil && summary.Height == 0 {
				return fmt.Errorf("%s archived nothing: %s", id, summary.StopReason)
			}
			return err
		})
	}
	return archivers.Wait()
}

// discardMessages archives all blocks that the store in directory permits, and deletes the archive.
func discardMessages(ctx context.Context, directory string) error {
	archive := storage.ArchiveOptions{Destination: directory + "-discarded", Before: time.Now().Add(time.Hour)}
	_, err := storage.ArchiveBlocks(ctx, directory, archive)
	return errors.Join(err, os.RemoveAll(archive.Destination))
}
