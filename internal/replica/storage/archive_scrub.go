package storage

import (
	"errors"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// archiveReadMessage follows a pass of the scrubber, and the verification of a moved archive.
const archiveReadMessage = "finished reading the whole archive"

// scrubArchiveRepeatedly verifies every object at the rate of the store's scrubber. A pass starts at most
// once in limits.archiveScrubInterval, because providers charge for each byte.
func (a *archiver) scrubArchiveRepeatedly() {
	throttle := newThrottle(a.ctx, scrubBytesPerSecond)
	for wait.SleepFor(a.ctx, a.limits.archiveInterval) == nil {
		// The archiver is reading the unverified objects itself.
		if isListed, unverifiedCount := a.evidence.getState(); !isListed || unverifiedCount > 0 {
			continue
		}
		if err := a.scrubArchive(throttle); err != nil && a.ctx.Err() == nil {
			a.logger.Warn("cannot verify the archive yet", "error", err)
		}
	}
}

// scrubArchive completes the running pass, or one that is due.
func (a *archiver) scrubArchive(throttle throttleFunc) error {
	current := a.catalog.current.Load()
	if !current.Local.IsScrubbing {
		if time.Since(time.UnixMilli(int64(current.Local.ScrubStartMS))).Abs() < a.limits.archiveScrubInterval {
			return nil
		}
		err := a.changeLocalCatalog(func(local *localCatalog) {
			local.ScrubStartMS, local.IsScrubbing, local.NextScrubbed = uint64(time.Now().UnixMilli()), true, objectID{}
		})
		if err != nil {
			return err
		}
	}
	for id := range current.listObjectsFrom(a.catalog.current.Load().Local.NextScrubbed) {
		err := a.newListedWalk(id).verifyObject(throttle)
		if errors.Is(err, errInvalidObject) {
			err = a.addCorruptObjects([]objectID{id})
		} else if err != nil && a.ctx.Err() == nil {
			// The state of the object is unknown until a read succeeds.
			a.evidence.removeStamp(id, true)
		}
		if err != nil {
			return err
		}
		if err := a.changeLocalCatalog(func(local *localCatalog) { local.NextScrubbed = objectID{id.Table, id.Segment + 1} }); err != nil {
			return err
		}
	}
	a.logger.Info(archiveReadMessage)
	return a.changeLocalCatalog(func(local *localCatalog) { local.IsScrubbing = false })
}
