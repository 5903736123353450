package storage

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/bucket"
)

// The catalog says which objects the archive must have. Only a stamp shows that it has one: the party computes it when it has read
// and verified the whole object. A stamp covers the location and the object's version, so it holds for no copy and no later content.
//
// The stamps are in the archive's object `verified`, so they outlive the party's disk. They are HMAC tags under the catalog's key,
// and need no other protection. If that object is lost, the party reads the archive again.
var stampsFormat = durable.Format{Magic: "CSTDVRFD", Version: 1}

const (
	stampsName  = "verified"
	stampDomain = "custody/archive-stamp/v1"
	stampSize   = 8
	// stampPublicationFactor times limits.archiveInterval, ten minutes, passes between two writes of `verified` while objects are unverified.
	stampPublicationFactor = 60
)

type objectStamp [stampSize]byte

// archiveEvidence is what the party knows of the objects at the present location.
type archiveEvidence struct {
	mutex sync.Mutex
	// isListed is false from a start, a failed listing or a failed read of `owner` until the next listing.
	isListed bool
	stamps   map[objectID]objectStamp
	// stampTimes has the time at which this process has first verified an object's present version.
	stampTimes map[objectID]time.Time
	// unverified has the objects of the catalog that have no stamp, other than the corrupt ones.
	unverified []objectID
	// changeCount counts the changes of stamps.
	changeCount uint64
}

func (e *archiveEvidence) getState() (isListed bool, unverifiedCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isListed, len(e.unverified)
}

func (e *archiveEvidence) hasListing() bool {
	isListed, _ := e.getState()
	return isListed
}

func (e *archiveEvidence) discardListing() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isListed = false
}

func (e *archiveEvidence) setListing(stamps map[objectID]objectStamp, unverified []objectID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isListed, e.stamps, e.unverified = true, stamps, unverified
}

func (e *archiveEvidence) addStamp(id objectID, stamp objectStamp) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.stamps[id] != stamp {
		e.stamps[id], e.stampTimes[id] = stamp, time.Now()
		e.changeCount++
	}
}

func (e *archiveEvidence) getStampTime(id objectID) (stampedAt time.Time, found bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	stampedAt, found = e.stampTimes[id]
	return stampedAt, found
}

// removeStamp also schedules the object for verifyNextObject if isUnverified is true.
func (e *archiveEvidence) removeStamp(id objectID, isUnverified bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, found := e.stamps[id]; !found {
		return
	}
	delete(e.stamps, id)
	e.changeCount++
	if isUnverified {
		e.unverified = append(e.unverified, id)
	}
}

func (e *archiveEvidence) listStamps() (stamps []objectStamp, changeCount uint64) {
	e.mutex.Lock()
	stamps, changeCount = slices.Collect(maps.Values(e.stamps)), e.changeCount
	e.mutex.Unlock()
	return stamps, changeCount
}

func (e *archiveEvidence) getChangeCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.changeCount
}

func (e *archiveEvidence) getNextUnverified() (id objectID, found bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.unverified) == 0 {
		return id, false
	}
	return e.unverified[0], true
}

// finishNextUnverified removes the first unverified object. One that remains unverified becomes the last, so it delays no other.
func (e *archiveEvidence) finishNextUnverified(isDecided bool) (remainingCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The scrubber may have removed the new stamp already, and has then appended the object itself.
	if !isDecided {
		e.unverified = append(e.unverified, e.unverified[0])
	}
	e.unverified = e.unverified[1:]
	return len(e.unverified)
}

func (a *archiver) computeStamp(id objectID, version string) objectStamp {
	mac := hmac.New(sha256.New, a.catalog.current.Load().ListKey[:])
	mac.Write(slices.Concat([]byte(stampDomain), a.archiveID[:], []byte(id.getName()), []byte{0}, []byte(version)))
	return objectStamp(mac.Sum(nil))
}

// stampObject reads the whole object, which must be durable and separate from the store's file, and records that.
// Only errInvalidObject is about its content.
func (a *archiver) stampObject(walk *objectWalk) error {
	// The version precedes the read, so a change during the read voids the stamp.
	info, syncErr := a.Bucket.SyncObject(a.ctx, walk.id.getName())
	if err := a.checkSeparateFile(walk.id, info.File); err != nil {
		return err
	}
	if syncErr != nil {
		return a.classifyFailure(a.ctx, walk.id, syncErr)
	}
	if err := walk.verifyObject(a.throttle); err != nil {
		return err
	}
	a.evidence.addStamp(walk.id, a.computeStamp(walk.id, info.Version))
	return nil
}

// verifyNextObject reads one object that has been copied, moved or changed since its verification.
func (a *archiver) verifyNextObject() (bool, error) {
	id, found := a.evidence.getNextUnverified()
	if !found || !a.evidence.hasListing() {
		return false, nil
	}
	var err error
	// The catalog can have dropped a segment of the chain since the listing.
	if a.catalog.current.Load().hasObject(id) {
		if err = a.stampObject(a.newListedWalk(id)); errors.Is(err, errInvalidObject) {
			err = a.addCorruptObjects([]objectID{id})
		}
	}
	if a.evidence.finishNextUnverified(err == nil) == 0 {
		a.logger.Info(archiveReadMessage)
	}
	return err == nil, err
}

// readPublishedStamps returns no stamp if the object `verified` is absent or damaged.
func (a *archiver) readPublishedStamps() (stamps map[objectStamp]bool, err error) {
	object, err := a.Bucket.ReadObject(a.ctx, stampsName, 0, maxCatalogBytes)
	if errors.Is(err, bucket.ErrInconclusive) {
		return nil, err
	}
	var body []byte
	if err == nil {
		body, err = durable.DecodeDocument(stampsName, stampsFormat, object)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.logger.Warn("ignoring the archive's list of verified objects", "cause", err)
	}
	stamps = make(map[objectStamp]bool, len(body)/stampSize)
	for ; len(body) >= stampSize; body = body[stampSize:] {
		stamps[objectStamp(body)] = true
	}
	return stamps, nil
}

// publishStamps writes the object `verified` if the stamps have changed.
func (a *archiver) publishStamps() (bool, error) {
	isListed, unverifiedCount := a.evidence.getState()
	isPostponed := unverifiedCount > 0 && time.Since(a.stampsPublishedAt) < stampPublicationFactor*a.limits.archiveInterval
	if !isListed || isPostponed || a.hasPublishedStamps && a.evidence.getChangeCount() == a.publishedChangeCount {
		return false, nil
	}
	if err := a.confirmArchive(); err != nil {
		return false, err
	}
	stamps, changeCount := a.evidence.listStamps()
	if err := a.writeStamps(stamps); err != nil {
		return false, err
	}
	a.hasPublishedStamps, a.publishedChangeCount, a.stampsPublishedAt = true, changeCount, time.Now()
	return false, nil
}

// writeStamps sorts stamps, and replaces the object `verified` with them.
func (a *archiver) writeStamps(stamps []objectStamp) error {
	slices.SortFunc(stamps, func(a, b objectStamp) int { return bytes.Compare(a[:], b[:]) })
	body := make([]byte, 0, len(stamps)*stampSize)
	for _, stamp := range stamps {
		body = append(body, stamp[:]...)
	}
	return putBytes(a.ctx, a.Bucket, stampsName, durable.EncodeDocument(stampsFormat, body))
}

// unpublishCorruptStamps removes the stamps of the corrupt objects from `verified`. An offline store cannot write the archive's
// catalog, so only this keeps the damage known after the loss of the disk. Even from an old backup it only causes another read.
func (a *archiver) unpublishCorruptStamps() error {
	if _, err := a.identifyArchive(); err != nil {
		return err
	}
	published, err := a.readPublishedStamps()
	if err != nil {
		return err
	}
	publishedCount, isCorrupt := len(published), makeSet(a.catalog.current.Load().Corrupt)
	err = a.Bucket.ListObjects(a.ctx, func(name string, info bucket.ObjectInfo) {
		if id, isValid := parseObjectName(name); isValid && isCorrupt[id] {
			delete(published, a.computeStamp(id, info.Version))
		}
	})
	if err != nil || len(published) == publishedCount {
		return err
	}
	return a.writeStamps(slices.Collect(maps.Keys(published)))
}
