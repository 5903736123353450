package storage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// copyModel changes a closed store and its archive as operators and faults do. It knows which copies exist from the files alone.
type copyModel struct {
	*archivedStore
	random *rand.Rand
	// archiveOptions stay while the configuration has no archive.
	archiveOptions *ArchiveOptions
	// damagedDigests has the digest of each file that the model has damaged.
	damagedDigests map[[32]byte]bool
	backup         string
	history        []string
}

// findLostSegment returns the name of a segment that has neither a local file nor an intact object in the configured archive.
func (m *copyModel) findLostSegment() (name string, found bool) {
	for _, name := range m.listDeletedObjects() {
		content, err := os.ReadFile(filepath.Join(m.bucket.directory, name))
		_, isUnreadable := m.bucket.unreadableNames.Load(name)
		if m.options.Archive == nil || err != nil || isUnreadable || m.damagedDigests[sha256.Sum256(content)] {
			return name, true
		}
	}
	return "", false
}

func (m *copyModel) checkCompleteness() {
	m.t.Helper()
	if name, isLost := m.findLostSegment(); isLost && m.GetStatus().IsComplete {
		m.t.Fatalf("the store is complete without %s after %q", name, m.history)
	}
}

// runReplica starts the store, and stops it after stepCount steps of the archiver.
func (m *copyModel) runReplica(stepCount int) {
	m.reopen(nil)
	m.checkCompleteness()
	for m.archiver != nil && stepCount > 0 {
		steps := m.archiver.listSteps()
		for i := range steps[:min(stepCount, len(steps))] {
			if _, isBlocked := m.archiver.attemptStep(&steps[i]); isBlocked {
				break
			}
			m.checkCompleteness()
		}
		stepCount -= len(steps)
	}
	assert.RequireNoError(m.t, m.Close())
}

func (m *copyModel) selectObject() (name string, found bool) {
	var names []string
	for name, size := range listFileSizes(m.t, m.bucket.directory, ".segment") {
		if size > 1000 {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return "", false
	}
	return names[m.random.IntN(len(names))], true
}

func (m *copyModel) damageObject() {
	name, found := m.selectObject()
	if !found {
		return
	}
	path := filepath.Join(m.bucket.directory, name)
	content := assert.RequireValue(os.ReadFile(path))
	switch m.random.IntN(3) {
	case 0:
		assert.RequireNoError(m.t, os.Remove(path))
		return
	case 1:
		content = content[:len(content)-100]
	default:
		content[len(content)-10]++
	}
	m.damagedDigests[sha256.Sum256(content)] = true
	assert.RequireNoError(m.t, os.WriteFile(path, content, 0o600))
}

func (m *copyModel) useDirectory(directory string) {
	m.bucket = newTestBucket(directory)
	m.archiveOptions.Bucket = m.bucket
}

// copyArchive can be interrupted, and can lead to the same URL on another machine.
func (m *copyModel) copyArchive() {
	m.useDirectory(copyDirectory(m.t, m.bucket.directory))
	if m.random.IntN(2) == 0 {
		m.archiveOptions.Location = m.bucket.directory
	}
	if m.random.IntN(3) > 0 {
		m.damageObject()
	}
}

// checkBadSector lets `store check` meet damage that changes no version.
func (m *copyModel) checkBadSector() {
	if m.options.Archive == nil {
		return
	}
	m.reopen(nil)
	if ids := slices.Collect(m.catalog.current.Load().listObjectsFrom(objectID{})); len(ids) > 0 {
		m.bucket.unreadableNames.Store(ids[m.random.IntN(len(ids))].getName(), true)
		if _, err := m.CheckArchive(m.t.Context()); !errors.Is(err, errInvalidObject) {
			m.t.Fatalf("the check has error %v after %q, expected the damage", err, m.history)
		}
	}
	assert.RequireNoError(m.t, m.Close())
	// A replica runs before the store, which alone knows the damage, can be lost.
	m.runReplica(30)
}

type modelOperation struct {
	name string
	run  func()
}

func (m *copyModel) listOperations() []modelOperation {
	removeFile := func(directory, name string) { assert.RequireNoError(m.t, os.RemoveAll(filepath.Join(directory, name))) }
	return []modelOperation{
		{"delete expired segments", func() {
			if m.options.Archive != nil {
				m.reopen(nil)
				assert.RequireNoError(m.t, errors.Join(m.runToDeletion(), m.Close()))
			}
		}},
		{"free space", func() {
			if m.options.Archive != nil {
				_, _ = m.freeSpace() // It refuses a store that lacks blocks.
			}
		}},
		{"archive as an earlier release", func() {
			if len(m.listDeletedObjects()) == 0 {
				archiveAsEarlierRelease(m.t, m.directory, m.bucket.directory, blocksPerRange)
			}
		}},
		{"copy the archive", m.copyArchive},
		{"damage an object", m.damageObject},
		{"check a bad sector", m.checkBadSector},
		{"replace the archive", func() {
			m.useDirectory(m.t.TempDir())
			assert.RequireValue(InitializeArchive(m.t.Context(), m.bucket, testOwner))
		}},
		{"remove the setting", func() { m.options.Archive = nil }},
		{"restore the setting", func() { m.options.Archive = m.archiveOptions }},
		{"toggle the failure of listings", func() { m.bucket.failsListings.Store(!m.bucket.failsListings.Load()) }},
		{"lose the store's catalog", func() { removeFile(m.directory, catalogName) }},
		{"lose the archive's catalog", func() { removeFile(m.bucket.directory, catalogName) }},
		{"lose the stamps", func() { removeFile(m.bucket.directory, stampsName) }},
		{"make a backup", func() { m.backup = copyDirectory(m.t, m.directory) }},
		{"restore the backup", func() {
			// No file of the backup can know of a bad sector that appeared later.
			m.bucket.unreadableNames.Clear()
			m.directory = copyDirectory(m.t, m.backup)
		}},
	}
}

func TestCompletenessMatchesModelOfCopies(t *testing.T) {
	t.Parallel()
	original, peers, seedCount := newSealedStore(t, getAgedChain()), newCompletePeers(t, getAgedChain()), uint64(12)
	if suite.IsFull() {
		seedCount = 45
	}
	assert.RequireNoError(t, original.Close())
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &copyModel{archivedStore: original.copyStore(t), random: rand.New(rand.NewPCG(seed, 1)), damagedDigests: map[[32]byte]bool{}, backup: original.directory}
			m.archiveOptions = m.options.Archive
			operations := m.listOperations()
			for i := range 9 {
				// Each sequence begins with one of the three ways in which a segment leaves the disk.
				operation := operations[seed%3]
				if i > 0 {
					operation = operations[m.random.IntN(len(operations))]
				}
				m.history = append(m.history, operation.name)
				operation.run()
				m.runReplica(m.random.IntN(60))
			}
			m.options.Archive = m.archiveOptions
			m.bucket.failsListings.Store(false)
			m.reopen(peers)
			waitUntil(t, func() error {
				if actual := m.GetStatus(); !actual.IsComplete {
					return fmt.Errorf("the status is %+v after %q, although the peers have all data", actual, m.history)
				}
				return nil
			})
			if name, isLost := m.findLostSegment(); isLost {
				t.Fatalf("the repaired store is complete without %s after %q", name, m.history)
			}
		})
	}
}

func (s *archivedStore) requireStatus(isComplete bool, state status.ArchiveState, gap status.Gap) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		if actual := s.GetStatus(); actual.IsComplete != isComplete || actual.Archive != state || actual.Gap != gap {
			return fmt.Errorf("the status is %+v, expected IsComplete %t, state %q and gap %+v", actual, isComplete, state, gap)
		}
		return nil
	})
}

func TestBlocksMovedOfflineCountOnlyInVerifiedArchive(t *testing.T) {
	t.Parallel()
	original := newSealedStore(t, getAgedChain())
	for name, moveBlocks := range map[string]func(s *archivedStore){
		"earlier release": func(s *archivedStore) { archiveAsEarlierRelease(t, s.directory, s.bucket.directory, blocksPerRange) },
		"free space":      func(s *archivedStore) { assert.RequireValue(s.freeSpace()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := original.copyStore(t)
			moveBlocks(s)
			options := s.options.Archive
			options.LocalRetention = 0
			// The setting is absent before and after the adoption.
			for _, configured := range []*ArchiveOptions{nil, options, nil} {
				s.options.Archive = configured
				if s.reopen(absentPeers{}); configured == nil {
					s.requireStatus(false, status.ArchiveUnconfigured, status.Gap{})
				} else {
					s.requireStatus(true, status.ArchiveWorking, status.Gap{})
				}
			}
		})
	}
}

func TestLostArchiveIsReportedAsGap(t *testing.T) {
	t.Parallel()
	original := newAgedStore(t, getAgedChain())
	s := original.copyStore(t)
	s = newArchivedStore(t, s.chain, s.directory, t.TempDir())
	s.reopen(absentPeers{})
	s.requireStatus(false, status.ArchiveFailing, status.Gap{Height: 2*blocksPerRange - 1, EntryCount: 2 * agedSegmentEntries})

	s = newSealedStore(t, getAgedChain()).copyStore(t)
	archiveAsEarlierRelease(t, s.directory, t.TempDir(), blocksPerRange)
	s.reopen(absentPeers{})
	s.requireStatus(false, status.ArchiveWorking, status.Gap{Height: blocksPerRange - 1})
}

func TestCopyAtSameURLIsRead(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain()).copyStore(t)
	assert.RequireNoError(t, os.Truncate(getSegmentPath(s.bucket.directory, "", 1), 20_000))
	s.reopen(nil)
	s.runArchiver()
	s.requireStatus(false, status.ArchiveFailing, status.Gap{Height: 2*blocksPerRange - 1})
}

func TestFailedListingEndsCompleteness(t *testing.T) {
	t.Parallel()
	s := newAgedStore(t, getAgedChain())
	s.requireStatus(true, status.ArchiveWorking, status.Gap{})
	s.bucket.failsListings.Store(true)
	s.archiver.listedAt = s.archiver.listedAt.Add(-listingInterval)
	s.runArchiver()
	s.requireStatus(false, status.ArchiveFailing, status.Gap{})
}

// redatedBucket lists its objects with other change times.
type redatedBucket struct {
	bucket.Bucket
	ownerChangedAt, objectChangedAt time.Time
}

func (b redatedBucket) ListObjects(ctx context.Context, visit func(name string, info bucket.ObjectInfo)) error {
	return b.Bucket.ListObjects(ctx, func(name string, info bucket.ObjectInfo) {
		if info.ChangedAt = b.objectChangedAt; name == archiveOwnerName {
			info.ChangedAt = b.ownerChangedAt
		}
		visit(name, info)
	})
}

// The earlier release has written the catalog with the plain ID of the archive, and no stamps.
func TestVerificationsOfEarlierReleaseCountAtUnchangedLocation(t *testing.T) {
	t.Parallel()
	original := newAgedStore(t, getAgedChain())
	finishScrub := func(local *localCatalog) { local.NextScrubbed = objectID{tableIDLists, 2} }
	for name, test := range map[string]struct {
		// The ages are relative to ScrubStartMS, and negative for a later change.
		ownerAge, objectAge time.Duration
		edit                func(local *localCatalog)
		isRead              bool
	}{
		"scrubbed":                                       {2 * time.Hour, time.Hour, finishScrub, false},
		"uploaded or changed after the adoption":         {time.Second, -time.Hour, func(*localCatalog) {}, true},
		"scrubbed, and then changed":                     {2 * time.Hour, -time.Hour, finishScrub, true},
		"scrubbed, and then changed with a skewed clock": {2 * time.Hour, time.Minute, finishScrub, true},
		"another location":                               {2 * time.Hour, time.Hour, func(local *localCatalog) { finishScrub(local); local.ArchiveID[0]++ }, true},
		"scrub is due":                                   {2 * time.Hour, time.Hour, func(local *localCatalog) { finishScrub(local); local.ScrubStartMS = 0 }, true},
		"scrub is running":                               {2 * time.Hour, time.Hour, func(local *localCatalog) { local.IsScrubbing = true }, true},
		"adopted":                                        {2 * time.Hour, time.Hour, func(*localCatalog) {}, true},
		"adopted with a skewed clock":                    {time.Hour, -time.Minute, func(*localCatalog) {}, true},
		"copied to the same URL":                         {-time.Hour, -time.Hour, func(*localCatalog) {}, true},
		"scrubbed, and then owner copied here":           {-time.Hour, time.Hour, finishScrub, true},
		"scrubbed, and then copied here":                 {-time.Hour, -time.Hour, finishScrub, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, scrubStart := original.copyStore(t), time.Now()
			s.options.Archive.Bucket = redatedBucket{s.bucket, scrubStart.Add(-test.ownerAge), scrubStart.Add(-test.objectAge)}
			s.reopen(nil)
			assert.RequireNoError(t, errors.Join(os.Remove(filepath.Join(s.bucket.directory, stampsName)), s.archiver.changeLocalCatalog(func(local *localCatalog) {
				local.ArchiveID, local.ScrubStartMS = original.archiver.archiveID, uint64(scrubStart.UnixMilli())
				test.edit(local)
			})))
			for _, isRead := range []bool{test.isRead, false} {
				s.bucket.chunkReadCount.Store(0)
				s.reopen(nil)
				s.runArchiver()
				s.requireStatus(true, status.ArchiveWorking, status.Gap{})
				if count := s.bucket.chunkReadCount.Load(); count > 0 != isRead {
					t.Errorf("the start took %d reads of chunks, expected isRead %t", count, isRead)
				}
			}
		})
	}
}

// A bad sector changes no version, so only the catalog can carry the knowledge across the restart.
func TestDamageIsDurableWhenItIsFound(t *testing.T) {
	t.Parallel()
	for name, findDamage := range map[string]func(s *archivedStore){
		"scrubber": func(s *archivedStore) {
			s.limits.archiveScrubInterval = 0
			assert.RequireNoError(t, s.archiver.scrubArchive(skipThrottling))
		},
		"check": func(s *archivedStore) {
			_, err := s.CheckArchive(t.Context())
			assert.CheckErrorText(t, err, "00000000.segment")
		},
		"read": func(s *archivedStore) {
			_, err := s.NewReader(t.Context(), ReachIntake).ReadRecords([]uint64{100})
			assert.CheckErrorText(t, err, "00000000.segment")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAgedStore(t, getAgedChain())
			s.bucket.unreadableNames.Store("00000000.segment", true)
			findDamage(s)
			s.reopen(nil)
			s.runArchiver()
			s.requireStatus(false, status.ArchiveFailing, status.Gap{Height: blocksPerRange - 1})
		})
	}
}

func TestThrottledReadIsNoDamage(t *testing.T) {
	t.Parallel()
	s := newSealedStore(t, getAgedChain())
	s.archive.LocalRetention, s.limits.archiveScrubInterval = 0, 0
	s.runArchiver()
	s.archive.LocalRetention = testRetention
	s.bucket.setFault(throttlesFault)
	assert.RequireNoError(t, s.runToDeletion())
	if err := s.archiver.scrubArchive(skipThrottling); err == nil {
		t.Error("the scrubber has passed an object that it could not read")
	}
	requireIncomplete(t, s.Store)
	if corrupt, count := s.catalog.current.Load().Corrupt, s.bucket.putCount.Load(); len(corrupt) > 0 || count != 6 {
		t.Errorf("the objects %v are damaged after %d uploads, expected none after 6", corrupt, count)
	}
	s.bucket.setFault(noFault)
	s.runArchiver()
	s.requireStatus(true, status.ArchiveWorking, status.Gap{})
}

func TestDamageThatCheckFindsOutlivesTheDisk(t *testing.T) {
	t.Parallel()
	s, peers := newAgedStore(t, getAgedChain()), newCompletePeers(t, getAgedChain())
	s.reopen(nil)
	for _, name := range []string{"00000000.segment", "ids/00000000.segment"} {
		s.bucket.unreadableNames.Store(name, true)
	}
	_, err := s.CheckArchive(t.Context())
	assert.CheckErrorText(t, err, "00000000.segment")
	if count := len(assert.RequireValue(s.archiver.readPublishedStamps())); count != 4 {
		t.Errorf("the archive has %d stamps, expected those of the 4 intact objects", count)
	}
	s.rebuildStore(peers.source)
	s.reopen(peers)
	waitForCompleteness(t, s.Store, true)
	if _, isDamaged := s.bucket.unreadableNames.Load("00000000.segment"); isDamaged {
		t.Error("the rebuilt store is complete with the damaged object")
	}
}
