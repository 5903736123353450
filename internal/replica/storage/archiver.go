package storage

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// ownerTimeout is shorter than the bucket's, because readers skip an archive that has missed it.
	ownerTimeout = 10 * time.Second
	// catalogTimeout is how long a backfill waits to learn what it need not fetch.
	catalogTimeout = 10 * time.Second
)

// archiver uploads sealed segments, reads them back, and deletes the old local copies.
//
// Each step does a bounded piece of work, and can be repeated after a crash at any point. A step that fails
// has its own backoff, and deletes nothing. No step runs unless the archive's object `owner` names this party.
type archiver struct {
	*archiveSource
	owner     Owner
	chain     *chainStore
	log       *logStore
	index     *requestIndex
	snapshots *snapshotSet
	createdAt time.Time
	// endCatalogWait closes catalogChecked.
	endCatalogWait func()

	// isFailing is true while the last attempt of any step has failed.
	isFailing atomic.Bool
	// lacksEarlierBlocks is true if no source had the highest segment of the chain that neither the disk nor the catalog has.
	lacksEarlierBlocks atomic.Bool

	// The remaining fields belong to archiveRepeatedly.
	cipher      cipher.AEAD
	throttle    throttleFunc
	hasCompared bool
	listedAt    time.Time
	archiveID   [16]byte
	// publishedSequence is that of the archive's catalog, or 0 if it has no valid one.
	publishedSequence uint64
	// If hasPublishedStamps is true, the object `verified` has the stamps as of publishedChangeCount.
	hasPublishedStamps   bool
	publishedChangeCount uint64
	stampsPublishedAt    time.Time
	// earlierChainRetryTime ends the pause after a failure of archiveChain below the archived height.
	earlierChainRetryTime time.Time
	earlierChainBackoff   wait.Backoff
	// hasFailedRepair has the corrupt objects that this process has attempted to repair.
	hasFailedRepair map[objectID]bool
}

func newArchiver(s *Store, owner Owner) *archiver {
	return &archiver{
		archiveSource: s.archive, owner: owner, chain: s.chainStore, log: s.logStore, index: s.requestIndex, snapshots: s.snapshotSet, createdAt: time.Now(),
		throttle: newThrottle(s.ctx, s.archive.BytesPerSecond), endCatalogWait: sync.OnceFunc(func() { close(s.catalogChecked) }),
		hasFailedRepair: map[objectID]bool{},
	}
}

// archiveStep is one task of the archiver. run reports whether it has done anything.
type archiveStep struct {
	description string
	run         func() (hasProgressed bool, err error)
	// isPrerequisite steps must succeed before the later ones run.
	isPrerequisite bool

	hasFailed bool
	backoff   wait.Backoff
	retryTime time.Time
}

// errTooEarly ends a pass without counting as a failure.
var errTooEarly = errors.New("the store is behind the archive's catalog")

func (a *archiver) listSteps() []archiveStep {
	return []archiveStep{
		{description: "identify the archive", run: a.identifyArchive, isPrerequisite: true},
		{description: "read the archive's catalog", run: a.compareCatalogs, isPrerequisite: true},
		{description: "list the archive", run: a.listArchive},
		{description: "repair the archive", run: a.repairObject},
		{description: "verify a copied or changed object", run: a.verifyNextObject},
		{description: "archive blocks", run: a.archiveChain},
		{description: "archive entries", run: a.archiveLog},
		{description: "delete archived blocks", run: a.deleteBlocks},
		{description: "mark archived entries for deletion", run: a.markChunks},
		{description: "delete archived entries", run: a.deleteChunks},
		{description: "write the archive's catalog", run: a.publishCatalog},
		{description: "write the archive's list of verified objects", run: a.publishStamps},
	}
}

// archiveRepeatedly runs until the store stops.
func (a *archiver) archiveRepeatedly() {
	defer a.endCatalogWait()
	_ = os.RemoveAll(filepath.Join(a.directory, "upload")) // An earlier release has staged its uploads there.
	steps := a.listSteps()
	for delay := time.Duration(0); wait.SleepFor(a.ctx, delay) == nil; {
		if delay = 0; !a.runSteps(steps) {
			delay = a.limits.archiveInterval
		}
	}
}

// runSteps attempts each step once, and reports whether any has progressed.
func (a *archiver) runSteps(steps []archiveStep) (hasProgressed bool) {
	defer a.endCatalogWait()
	for i := range steps {
		if !steps[i].isPrerequisite {
			a.endCatalogWait()
		}
		hasStepProgressed, isBlocked := a.attemptStep(&steps[i])
		a.isFailing.Store(slices.ContainsFunc(steps, func(step archiveStep) bool { return step.hasFailed }))
		// A step that has found another archive leaves hasCompared false.
		if isBlocked || !steps[i].isPrerequisite && !a.hasCompared {
			return false
		}
		hasProgressed = hasProgressed || hasStepProgressed
	}
	return hasProgressed
}

func (a *archiver) attemptStep(step *archiveStep) (hasProgressed, isBlocked bool) {
	startTime := time.Now()
	if startTime.Before(step.retryTime) {
		return false, step.isPrerequisite
	}
	hasProgressed, err := step.run()
	if errors.Is(err, errTooEarly) || a.ctx.Err() != nil {
		return false, true
	}
	if step.hasFailed = err != nil; !step.hasFailed {
		step.backoff.Reset()
		return hasProgressed, false
	}
	a.logger.Warn("cannot "+step.description+" yet", "error", err)
	step.backoff.Min, step.backoff.Max = a.limits.archiveInterval/2, 3*a.limits.archiveInterval
	// A step that fails after a long transfer takes at most half of the time.
	step.retryTime = time.Now().Add(max(step.backoff.NextDelay(), time.Since(startTime)))
	return false, step.isPrerequisite
}

// waitForCatalog gives the archiver time to adopt the archive's catalog, which says what a backfill need not fetch.
func (e *environment) waitForCatalog() {
	if e.archive == nil || e.peers == nil {
		return
	}
	select {
	case <-e.catalogChecked:
	case <-time.After(catalogTimeout):
	}
}

// changeCatalog saves a change that the archive's copy must get too. A failure stops the store.
func (a *archiver) changeCatalog(change func(*catalog)) error {
	return a.checkWrite(a.catalog.saveCatalog(func(c *catalog) {
		change(c)
		c.Sequence++
	}))
}

func (a *archiver) changeLocalCatalog(change func(*localCatalog)) error {
	return a.checkWrite(a.catalog.saveCatalog(func(c *catalog) { change(&c.Local) }))
}

// identifyArchive starts the comparison and the listing again if the location has become another archive.
func (a *archiver) identifyArchive() (bool, error) {
	ctx, cancel := context.WithTimeout(a.ctx, ownerTimeout)
	defer cancel()
	id, err := readArchiveID(ctx, a.Bucket, a.owner)
	a.isUnreachable.Store(err != nil)
	// A copy at another location has the ID of its original, and can be incomplete.
	digest := sha256.Sum256(append(id[:], a.Location...))
	id = [16]byte(digest[:])
	if err != nil || id != a.archiveID {
		a.archiveID, a.hasCompared = id, false
		a.evidence.discardListing()
	}
	return false, err
}

// confirmArchive precedes each upload and deletion, since the verification before it can take long.
func (a *archiver) confirmArchive() error {
	if _, err := a.identifyArchive(); err != nil || a.hasCompared {
		return err
	}
	return errors.New("the archive was replaced by another one")
}

// compareCatalogs adopts the archive's catalog if that is ahead, as it is after the loss of the disk.
// Without a valid one the objects are only a source, and each is verified before the catalog lists it.
func (a *archiver) compareCatalogs() (hasProgressed bool, err error) {
	if a.hasCompared {
		return false, nil
	}
	if a.cipher, err = newCatalogCipher(a.Secret, a.owner); err != nil {
		return false, err
	}
	object, err := a.Bucket.ReadObject(a.ctx, catalogName, 0, maxCatalogBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	a.publishedSequence = 0
	if err == nil {
		if err := a.considerCatalog(object); err != nil {
			return false, err
		}
	}
	if a.catalog.current.Load().ListKey == [32]byte{} {
		err := a.changeCatalog(func(c *catalog) {
			rand.Read(c.ListKey[:])
			c.Local.ScrubStartMS = uint64(time.Now().UnixMilli())
		})
		if err != nil {
			return false, err
		}
	}
	a.hasCompared = true
	return false, a.chain.raiseArchivedHeight(a.catalog.current.Load().ArchivedHeight)
}

func (a *archiver) considerCatalog(object []byte) error {
	published, err := decryptCatalog(a.cipher, object)
	if err != nil || published.Owner != a.owner {
		a.logger.Warn("ignoring the archive's catalog", "cause", err)
		return nil
	}
	if published.Sequence <= a.catalog.current.Load().Sequence {
		a.publishedSequence = published.Sequence
		return nil
	}
	sealed, size := a.getSealedEnd(), published.LevelCounts[0]*a.limits.countSegmentEntries()
	if size > sealed.TreeSize || published.countSegments(TableBlocks) > sealed.Height/a.limits.chainSegmentSize {
		return errTooEarly
	}
	if size > 0 {
		root, err := a.log.newLogReader(a.ctx, ReachBackground).ReadSubtreeHash(0, size)
		if err != nil {
			return err
		}
		if root != published.Root {
			a.logger.Error("ignoring the archive's catalog, which is of another history", "tree_size", size)
			return nil
		}
	}
	// The archiver verifies the last segment against the store's own chain, and deletes no block before that.
	if count := len(published.Chain); count > 0 {
		published.Chain[count-1].IsVerified = false
	}
	published.Local.ScrubStartMS = uint64(time.Now().UnixMilli())
	a.logger.Info("adopting the archive's catalog", "tree_size", size, "archived_height", published.ArchivedHeight)
	return a.changeCatalog(func(c *catalog) {
		// `store check` records damage only in the store's copy.
		isKnown := makeSet(published.Corrupt)
		published.Corrupt = append(published.Corrupt, slices.DeleteFunc(slices.Clone(c.Corrupt), func(id objectID) bool { return isKnown[id] })...)
		*c = *published
	})
}

func (a *archiver) publishCatalog() (bool, error) {
	current := a.catalog.current.Load()
	if current.Sequence == a.publishedSequence {
		return false, nil
	}
	if err := a.confirmArchive(); err != nil {
		return false, err
	}
	object := encryptCatalog(a.cipher, *current)
	if err := putBytes(a.ctx, a.Bucket, catalogName, object); err != nil {
		return false, err
	}
	if stored, err := a.Bucket.ReadObject(a.ctx, catalogName, 0, int64(len(object))); err != nil {
		return false, err
	} else if !bytes.Equal(stored, object) {
		return false, errors.New("the bucket has returned another catalog than the one that was just written")
	}
	a.publishedSequence = current.Sequence
	return false, nil
}

// getSealedEnd returns the newest durable snapshot. The full segments below it are sealed.
func (a *archiver) getSealedEnd() SnapshotInfo {
	if snapshots := a.snapshots.ListSnapshots(); len(snapshots) > 0 {
		return snapshots[len(snapshots)-1]
	}
	return SnapshotInfo{}
}
