package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/replica/storage/bucket"
)

// earlierChainRetryFactor times limits.archiveInterval, an hour, is the longest pause between two attempts at blocks that no source has.
const earlierChainRetryFactor = 360

// archiveLog stores the next sealed segment of the log. A segment of branches follows the segments below it.
func (a *archiver) archiveLog() (bool, error) {
	if a.index.isBackfilling() {
		return false, nil
	}
	counts := a.catalog.current.Load().LevelCounts
	for level := levelCount - 1; level > 0; level-- {
		if counts[level] < counts[level-1]/fanOut {
			if err := a.storeObject(a.newListedWalk(objectID{TableID(level), counts[level]})); err != nil {
				return false, err
			}
			return true, a.changeCatalog(func(c *catalog) { c.LevelCounts[level]++ })
		}
	}
	size := (counts[0] + 1) * a.limits.countSegmentEntries()
	if size > a.getSealedEnd().TreeSize {
		return false, nil
	}
	root, err := a.log.ReadSubtreeHash(0, size)
	if err != nil {
		return false, err
	}
	if err := a.storeChunks(counts[0]); err != nil {
		return false, err
	}
	return true, a.changeCatalog(func(c *catalog) { c.LevelCounts[0], c.Root = counts[0]+1, root })
}

// storeChunks is storeObject for a segment of chunks and for its ID lists.
func (a *archiver) storeChunks(segment uint64) error {
	if err := a.storeObject(a.newListedWalk(objectID{TableChunks, segment})); err != nil {
		return err
	}
	return a.storeObject(a.newListedWalk(objectID{tableIDLists, segment}))
}

// archiveChain stores the highest sealed segment of the chain that is not verified. It descends, because a
// child authenticates its parent. So it also reaches the segments that an earlier release has archived.
func (a *archiver) archiveChain() (bool, error) {
	current := a.catalog.current.Load()
	end := current.findUnverifiedEnd(a.getSealedEnd().Height / a.limits.chainSegmentSize)
	lastHeight := end*a.limits.chainSegmentSize - 1
	isEarlier := lastHeight <= a.chain.getArchivedHeight()
	if missingBegin, missingEnd := a.chain.getMissingBlocks(); end == 0 || missingBegin < missingEnd && missingEnd > lastHeight+1-a.limits.chainSegmentSize && !isEarlier {
		return false, nil
	}
	if isEarlier && time.Now().Before(a.earlierChainRetryTime) {
		return false, nil
	}
	err := a.storeChainSegment(end - 1)
	isLacking := isEarlier && errors.Is(err, ErrUnavailable) && !errors.Is(err, bucket.ErrInconclusive)
	if isEarlier {
		a.lacksEarlierBlocks.Store(isLacking)
	}
	if isLacking {
		// Operators may have discarded these blocks, so their absence is a gap and no failure of the archive.
		a.logger.Warn("no source has all blocks of a segment that is no longer on the disk", "last_height", lastHeight, "error", err)
		a.earlierChainBackoff.Min, a.earlierChainBackoff.Max = a.limits.archiveInterval, earlierChainRetryFactor*a.limits.archiveInterval
		a.earlierChainRetryTime = time.Now().Add(a.earlierChainBackoff.NextDelay())
		return false, nil
	} else if isEarlier && err == nil {
		a.earlierChainBackoff.Reset()
	}
	return err == nil, err
}

func (a *archiver) storeChainSegment(segment uint64) (err error) {
	walk := a.newListedWalk(objectID{TableBlocks, segment})
	if !a.catalog.current.Load().hasObject(objectID{TableBlocks, segment + 1}) {
		if walk.lastDigest, err = a.chain.authenticateBlock((segment+1)*a.limits.chainSegmentSize - 1); err != nil {
			return err
		}
	}
	if err := a.storeObject(walk); err != nil {
		return err
	}
	return a.changeCatalog(func(c *catalog) {
		c.Chain = append(slices.Clone(c.Chain), make([]chainSegment, max(int(segment)+1-len(c.Chain), 0))...)
		c.Chain[segment] = chainSegment{walk.lastDigest, walk.lastTimeMS, true}
		// Another digest means that the segment below is new to the catalog, or of another history.
		if segment > 0 && c.Chain[segment-1].LastDigest != walk.parentDigest {
			c.Chain[segment-1] = chainSegment{LastDigest: walk.parentDigest}
		}
	})
}
