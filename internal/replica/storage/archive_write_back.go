package storage

import (
	"slices"
	"time"
)

// S3WriteBackDelay is the least time from an upload to the verification that permits the deletion of the local copy. A server
// such as SeaweedFS confirms an upload before its fsync, and Linux by default writes such data back within 40 s.
const S3WriteBackDelay = time.Minute

// getWriteBackEnd returns the time from which a power loss of the bucket's server no longer affects the object.
func (a *archiver) getWriteBackEnd(id objectID) time.Time {
	if a.WriteBackDelay == 0 {
		return time.Time{}
	}
	stampedAt, found := a.evidence.getStampTime(id)
	if !found {
		// An earlier process can have uploaded the object just before it stopped.
		stampedAt = a.createdAt
	}
	return stampedAt.Add(a.WriteBackDelay)
}

// verifyBeforeDeletion is storeObject for each walk. isDurable is true if the objects were
// written back before it began to read them. It reads nothing while that is known to be false.
func (a *archiver) verifyBeforeDeletion(walks ...*objectWalk) (isDurable bool, err error) {
	startTime := time.Now()
	areWrittenBack := func() bool {
		return !slices.ContainsFunc(walks, func(walk *objectWalk) bool { return startTime.Before(a.getWriteBackEnd(walk.id)) })
	}
	if !areWrittenBack() {
		return false, nil
	}
	for _, walk := range walks {
		if err := a.storeObject(walk); err != nil {
			return false, err
		}
	}
	return areWrittenBack(), nil
}
