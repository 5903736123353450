package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// FreeSpace deletes the expired segments of blocks of the closed store in directory, oldest first, and returns their number.
// It stores each in the archive as the archiver would, but writes to the store only after
// a deletion. So it works on a full disk. The party is incomplete until its archiver has verified the objects again. options has no Peers.
func FreeSpace(ctx context.Context, directory string, options Options) (deletedCount int, err error) {
	return freeSpace(ctx, directory, options, getDefaultLimits())
}

func freeSpace(ctx context.Context, directory string, options Options, sizes limits) (deletedCount int, err error) {
	if _, err := os.Stat(directory); err != nil {
		return 0, err
	}
	s, err := lockStore(ctx, directory, options, sizes)
	if err != nil {
		return 0, err
	}
	s.catalog.closeCatalog()
	defer func() { s.cancel(); err = errors.Join(err, s.lock.Close()) }()
	if err := s.openChain(options.Owner, options.HasClusterMismatch); err != nil {
		return 0, err
	}
	defer s.blocks.table.Close()
	if s.progress.current.Load().Owner != options.Owner {
		return 0, fmt.Errorf("%s is damaged or does not name %s of cluster %s", s.progress.path, options.Owner.Party, options.Owner.ClusterID)
	}
	a := s.archiver
	if _, err := a.identifyArchive(); err != nil {
		return 0, err
	}
	a.hasCompared = true // The catalogs are not used.
	children, err := a.listSegmentChildren()
	if err != nil {
		return 0, err
	}
	var walks []*objectWalk
	for _, child := range children {
		segment := child.Height/sizes.chainSegmentSize - 1
		if a.isSegmentRecent(segment) || !a.hasExpired(child.TimestampMS) {
			break
		}
		walks = append(walks, &objectWalk{archiver: a, id: objectID{TableBlocks, segment}, lastDigest: child.Parent})
	}
	for index, walk := range walks {
		if err := a.moveChainSegment(walk, walks[index+1:]); err != nil {
			return deletedCount, fmt.Errorf("segment %d of the chain: %w", walk.id.Segment, err)
		}
		deletedCount++
	}
	return deletedCount, nil
}

// listSegmentChildren returns the authenticated block after each full segment that the store has or should have, in ascending order.
func (a *archiver) listSegmentChildren() (children []*protocol.Block, err error) {
	size := a.limits.chainSegmentSize
	lowest, _, err := findLowestSegment(a.chain.blocks.table)
	if err != nil {
		return nil, err
	}
	// An interrupted call has deleted a segment without raising the archived height.
	lowest = min(lowest, (a.getSkippableHeight()+1)/size)
	err = a.chain.visitAncestors((lowest+1)*size, func(block *protocol.Block) {
		if block.Height%size == 0 {
			children = append(children, block)
		}
	})
	slices.Reverse(children)
	return children, err
}

// moveChainSegment raises the archived height last, because that needs free space. If a crash
// comes in between, the next call continues, and a replica fetches the blocks again.
func (a *archiver) moveChainSegment(walk *objectWalk, later []*objectWalk) error {
	segment := walk.id.Segment
	for {
		isDurable, err := a.verifyBeforeDeletion(walk)
		if isDurable {
			break
		}
		if err == nil {
			err = a.waitForWriteBack(walk, later)
		}
		if err != nil {
			return err
		}
	}
	if err := a.confirmArchive(); err != nil {
		return err
	}
	if err := a.removeSegment(a.chain.blocks.table, segment); err != nil {
		return err
	}
	return a.chain.raiseArchivedHeight((segment+1)*a.limits.chainSegmentSize - 1)
}

// waitForWriteBack stores the object of walk, and then the later ones until its write-back has ended, so that their delays overlap.
func (a *archiver) waitForWriteBack(walk *objectWalk, later []*objectWalk) error {
	storeOnce := func(next *objectWalk) error {
		if _, isStored := a.evidence.getStampTime(next.id); isStored {
			return nil
		}
		return a.storeObject(next)
	}
	if err := storeOnce(walk); err != nil {
		return err
	}
	end := a.getWriteBackEnd(walk.id)
	for _, next := range later {
		// A later segment's failure recurs in its own turn, and must not keep this segment on the disk.
		if !time.Now().Before(end) || storeOnce(next) != nil {
			break
		}
	}
	a.logger.Info("waiting for the archive's server to write an object to its disk", "object", walk.id.getName(), "remaining", max(time.Until(end), 0).Round(time.Second))
	return wait.SleepFor(a.ctx, time.Until(end))
}
