package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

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
	for _, child := range children {
		segment := child.Height/sizes.chainSegmentSize - 1
		if a.isSegmentRecent(segment) || !a.hasExpired(child.TimestampMS) {
			break
		}
		if err := a.moveChainSegment(segment, child.Parent); err != nil {
			return deletedCount, fmt.Errorf("segment %d of the chain: %w", segment, err)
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
func (a *archiver) moveChainSegment(segment uint64, lastDigest protocol.Digest) error {
	if err := a.storeObject(&objectWalk{archiver: a, id: objectID{TableBlocks, segment}, lastDigest: lastDigest}); err != nil {
		return err
	}
	if err := a.confirmArchive(); err != nil {
		return err
	}
	if err := a.removeSegment(a.chain.blocks.table, segment); err != nil {
		return err
	}
	return a.chain.raiseArchivedHeight((segment+1)*a.limits.chainSegmentSize - 1)
}
