package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/purlane/custody/internal/replica/storage/bucket"
)

// errInvalidObject reports an object that is absent, corrupt or false, and not a bucket that is slow or fails to answer.
var errInvalidObject = errors.New("the archive's object is missing or invalid")

// isObjectFault reports whether a failure of the bucket can be due to the object: the bucket has answered, and still serves `owner`.
// So an absent object, a bad sector or a cold storage class causes a repair, and an outage, throttling or an unmounted file system does not.
func (a *archiveSource) isObjectFault(ctx context.Context, failure error) bool {
	if errors.Is(failure, bucket.ErrInconclusive) || ctx.Err() != nil || a.isUnreachable.Load() {
		return false
	}
	_, err := readArchiveID(ctx, a.Bucket, a.catalog.current.Load().Owner)
	return err == nil
}

// classifyFailure returns errInvalidObject if isObjectFault holds, and otherwise failure.
func (a *archiveSource) classifyFailure(ctx context.Context, id objectID, failure error) error {
	if a.isObjectFault(ctx, failure) {
		return newInvalidObjectError(id, failure)
	}
	return failure
}

// newInvalidObjectError does not wrap cause, because ErrCorrupt is only about the local files.
func newInvalidObjectError(id objectID, cause error) error {
	return fmt.Errorf("%w: %s: %s", errInvalidObject, id.getName(), cause.Error())
}

// addCorruptObjects makes the damage durable before it returns, on any goroutine and also in an offline store.
// It passes over the objects that the catalog does not list.
func (a *archiveSource) addCorruptObjects(ids []objectID) error {
	selectNewObjects := func(current *catalog) []objectID {
		isKnown := makeSet(current.Corrupt)
		return slices.DeleteFunc(slices.Clone(ids), func(id objectID) bool { return isKnown[id] || !current.hasObject(id) })
	}
	added := selectNewObjects(a.catalog.current.Load())
	if len(added) == 0 {
		return nil
	}
	a.logger.Error("found missing or damaged objects in the archive", "object_count", len(added), "first_object", added[0].getName())
	err := a.catalog.saveCatalog(func(c *catalog) {
		c.Corrupt = slices.Concat(c.Corrupt, selectNewObjects(c))
		// An offline store can be an old backup, which must not overtake the archive's catalog.
		if a.peers != nil {
			c.Sequence++
		}
	})
	if errors.Is(err, os.ErrClosed) {
		return nil // A read that has lost its race can outlast the store, and FreeSpace repairs the object at once.
	}
	for _, id := range added {
		a.evidence.removeStamp(id, false)
	}
	return a.checkWrite(err)
}

// repairObject attempts one corrupt object, which becomes the last after a failure. Each object gets its first attempt
// before any gets a second. Only a repeated or inconclusive failure pauses the step, so lost objects delay no other.
func (a *archiver) repairObject() (bool, error) {
	current := a.catalog.current.Load()
	if len(current.Corrupt) == 0 {
		return false, nil
	}
	position := max(slices.IndexFunc(current.Corrupt, func(id objectID) bool { return !a.hasFailedRepair[id] }), 0)
	id := current.Corrupt[position]
	var failure error
	if current.hasObject(id) {
		failure = a.storeObject(a.newListedWalk(id))
	}
	isRepaired := failure == nil
	switch {
	case isRepaired:
		a.logger.Info("repaired an object of the archive", "object", id.getName())
		delete(a.hasFailedRepair, id)
	case len(current.Corrupt) == 1:
		return false, fmt.Errorf("object %s: %w", id.getName(), failure)
	case a.hasFailedRepair[id] || errors.Is(failure, bucket.ErrInconclusive):
		a.hasFailedRepair[id], failure = true, fmt.Errorf("object %s: %w", id.getName(), failure)
	default:
		a.logger.Warn("cannot repair the archive yet", "object", id.getName(), "error", failure)
		a.hasFailedRepair[id], failure = true, nil
	}
	// Others only append to the list.
	return true, errors.Join(failure, a.changeCatalog(func(c *catalog) {
		c.Corrupt = slices.Delete(slices.Clone(c.Corrupt), position, position+1)
		if !isRepaired {
			c.Corrupt = append(c.Corrupt, id)
		}
	}))
}

// CheckArchive reads each object of the catalog, and schedules the repair of the invalid ones.
// It returns the first damage, and the number of objects that the bucket has not supplied for another cause.
func (s *Store) CheckArchive(ctx context.Context) (uncheckedCount int, firstDamage error) {
	for id := range s.catalog.current.Load().listObjectsFrom(objectID{}) {
		if s.archiver == nil || uncheckedCount > 0 && s.archive.isUnreachable.Load() {
			uncheckedCount++
			continue
		}
		err := s.archiver.newListedWalk(id).verifyObject(func(int) error { return ctx.Err() })
		switch {
		case ctx.Err() != nil:
			return uncheckedCount, ctx.Err()
		case errors.Is(err, errInvalidObject):
			saveErr := s.archive.addCorruptObjects([]objectID{id})
			// The check of a large archive is often interrupted, so the first damage is published at once.
			if firstDamage == nil {
				firstDamage = errors.Join(err, saveErr, s.archiver.unpublishCorruptStamps())
			}
		case err != nil:
			uncheckedCount++
			s.logger.Warn("cannot check an object of the archive", "object", id.getName(), "error", err)
			_, _ = s.archiver.identifyArchive() // It sets isUnreachable.
		}
	}
	if firstDamage != nil {
		firstDamage = errors.Join(firstDamage, s.archiver.unpublishCorruptStamps())
	}
	return uncheckedCount, firstDamage
}

// IsBlockInArchive reports whether CheckArchive reads the block at height.
func (s *Store) IsBlockInArchive(height uint64) bool {
	return s.archiver != nil && s.catalog.current.Load().hasObject(objectID{TableBlocks, height / s.limits.chainSegmentSize})
}
