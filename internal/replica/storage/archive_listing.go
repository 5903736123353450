package storage

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/replica/storage/bucket"
)

const (
	listingInterval = 24 * time.Hour
	// maxBucketClockSkew is the difference of clocks beyond which S3 refuses a request.
	maxBucketClockSkew = 15 * time.Minute
)

// listArchive compares each object of the catalog with its stamp, after each start and then daily.
func (a *archiver) listArchive() (bool, error) {
	current, startTime := a.catalog.current.Load(), time.Now()
	if a.evidence.hasListing() && startTime.Sub(a.listedAt).Abs() < listingInterval {
		return false, nil
	}
	ends, err := a.compareListing(current)
	if err != nil {
		a.evidence.discardListing()
		return false, err
	}
	a.listedAt = startTime
	listedID := a.getStampedArchiveID()
	if current.Local.ArchiveID == a.archiveID {
		// Until the stamps are durable, only this ID shows that an earlier release has verified the objects here.
		if _, err = a.publishStamps(); !a.hasPublishedStamps {
			a.evidence.discardListing()
			return false, errors.Join(err, errors.New("the verifications of the earlier release are not recorded in the archive"))
		}
	}
	return false, a.changeLocalCatalog(func(local *localCatalog) {
		local.ArchiveID, local.ListedAtMS, local.ListedEnds = listedID, uint64(startTime.UnixMilli()), ends
	})
}

// getStampedArchiveID differs from archiveID, which the releases without stamps have recorded in the catalog.
func (a *archiver) getStampedArchiveID() [16]byte {
	digest := sha256.Sum256(append([]byte(stampDomain), a.archiveID[:]...))
	return [16]byte(digest[:])
}

// isVerifiedWithoutStamp reports whether an earlier release has read the object's present version at the present location. Such a release recorded
// only the start and the position of its last pass, and it did not notice a copy at the same URL. So the archive and the object must be older than
// that start, and the pass must have read the object. A later upload does not count, because it cannot be told from a modification.
func (a *archiver) isVerifiedWithoutStamp(local *localCatalog, id objectID, ownerChangedAt, changedAt time.Time) bool {
	scrubStart := time.UnixMilli(int64(local.ScrubStartMS))
	if local.ArchiveID != a.archiveID || ownerChangedAt.IsZero() || ownerChangedAt.After(scrubStart) {
		return false
	}
	isScrubbed := id.Table < local.NextScrubbed.Table || id.Table == local.NextScrubbed.Table && id.Segment < local.NextScrubbed.Segment
	return isScrubbed && changedAt.Add(maxBucketClockSkew).Before(scrubStart)
}

// compareListing takes each object of current as verified, unverified or, if it is absent, corrupt.
// It returns the number above the highest listed segment of each table.
func (a *archiver) compareListing(current *catalog) (ends [tableIDLists + 1]uint64, err error) {
	published, err := a.readPublishedStamps()
	if err != nil {
		return ends, err
	}
	listed, changeTimes, hasCatalog := map[objectID]objectStamp{}, map[objectID]time.Time{}, false
	var ownerChangedAt time.Time
	err = a.Bucket.ListObjects(a.ctx, func(name string, info bucket.ObjectInfo) {
		hasCatalog = hasCatalog || name == catalogName
		if name == archiveOwnerName {
			ownerChangedAt = info.ChangedAt
		}
		if id, isValid := parseObjectName(name); isValid {
			ends[id.Table] = max(ends[id.Table], id.Segment+1)
			if current.hasObject(id) {
				listed[id], changeTimes[id] = a.computeStamp(id, info.Version), info.ChangedAt
			}
		}
	})
	if err != nil {
		return ends, err
	}
	if !hasCatalog {
		a.publishedSequence = 0
	}
	absent := slices.DeleteFunc(slices.Collect(current.listObjectsFrom(objectID{})), func(id objectID) bool {
		_, isListed := listed[id]
		return isListed
	})
	if err := a.addCorruptObjects(absent); err != nil {
		return ends, err
	}
	ownStamps, _ := a.evidence.listStamps()
	isOwn, isCorrupt := makeSet(ownStamps), makeSet(a.catalog.current.Load().Corrupt)
	var unverified []objectID
	isPublished := true
	for id := range current.listObjectsFrom(objectID{}) {
		switch stamp := listed[id]; {
		case isCorrupt[id]:
			delete(listed, id)
		case published[stamp]:
		case isOwn[stamp] || a.isVerifiedWithoutStamp(&current.Local, id, ownerChangedAt, changeTimes[id]):
			isPublished = false
		default:
			delete(listed, id)
			unverified = append(unverified, id)
		}
	}
	if len(unverified) > 0 {
		a.logger.Info("reading the objects that are not verified at the archive's present location", "object_count", len(unverified))
	}
	a.evidence.setListing(listed, unverified)
	a.hasPublishedStamps, a.publishedChangeCount, a.stampsPublishedAt = isPublished && len(listed) == len(published), a.evidence.getChangeCount(), time.Time{}
	return ends, nil
}

func makeSet[T comparable](values []T) map[T]bool {
	set := make(map[T]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}
