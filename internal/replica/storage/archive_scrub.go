package storage

import (
	"errors"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// scrubArchiveRepeatedly verifies every object at the rate of the store's scrubber. A pass starts at most
// once in limits.archiveScrubInterval, because providers charge for each byte.
func (a *archiver) scrubArchiveRepeatedly() {
	throttle := newThrottle(a.ctx, scrubBytesPerSecond)
	for wait.SleepFor(a.ctx, a.limits.archiveInterval) == nil {
		if !a.isConfirmed.Load() {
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
		if err := a.newListedWalk(id).verifyObject(throttle); errors.Is(err, errInvalidObject) {
			select {
			case a.suspects <- id:
			case <-a.ctx.Done():
				return a.ctx.Err()
			}
		} else if err != nil {
			return err
		}
		if err := a.changeLocalCatalog(func(local *localCatalog) { local.NextScrubbed = objectID{id.Table, id.Segment + 1} }); err != nil {
			return err
		}
	}
	// An operator who has moved the archive waits for this message, and then for completeness.
	for len(a.suspects) > 0 {
		if err := wait.SleepFor(a.ctx, a.limits.archiveInterval); err != nil {
			return err
		}
	}
	a.logger.Info("finished reading the whole archive")
	return a.changeLocalCatalog(func(local *localCatalog) { local.IsScrubbing = false })
}
