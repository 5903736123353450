package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// newPagedChain starts block version 5 at its first entry.
func newPagedChain(seed byte, blockCount int) *testChain {
	return newTestChainWithEntries(seed, blockCount, map[int]Entry{0: newRulesEntry(protocol.BlockVersion5)})
}

func newTestPage(format string, arguments ...any) *paged.Page {
	return &paged.Page{Data: fmt.Appendf(nil, format, arguments...)}
}

func getOwnPage(height uint64) *paged.Page { return newTestPage("page of height %d", height) }

var sharedPage = newTestPage("page of all heights")

func encodePagedState(height uint64) *paged.Snapshot {
	state := encodeTestState(height)
	state.Pages = []*paged.Page{sharedPage, newTestPage("page of heights from %d", height/20*20), getOwnPage(height), sharedPage}
	return state
}

// applyWithPages saves a snapshot at each multiple of 10, until the store fails.
func (c *testChain) applyWithPages(t *testing.T, store *Store, from, to uint64) {
	for height := from + 10; height <= to && c.applyBlocks(store, height-10, height) == nil; height += 10 {
		store.SaveSnapshot(height, encodePagedState(height))
		waitUntil(t, func() error {
			if store.Err() != nil {
				return nil //nolint:nilerr // The caller checks the failure.
			}
			return checkSnapshotIsListed(store, height)
		})
	}
}

func (c *testChain) buildPagedStore(t *testing.T) (directory string) {
	directory = t.TempDir()
	store := openTestStore(t, directory)
	c.applyWithPages(t, store, 0, c.getHeight())
	assert.RequireNoError(t, store.Close())
	return directory
}

func (c *testChain) requirePagedSnapshot(t *testing.T, store *Store, expectedHeight uint64) {
	t.Helper()
	height, state := store.GetSnapshot()
	if height != expectedHeight || height > 0 && !state.Equal(encodePagedState(height)) {
		t.Fatalf("the snapshot has height %d or another state, expected height %d", height, expectedHeight)
	}
	firstHeight := slices.IndexFunc(c.blocks, func(block testBlock) bool { return block.size > 0 })
	if actual := store.version5Height.Load(); height > 0 && actual != uint64(firstHeight) {
		t.Fatalf("version5Height is %d, expected %d", actual, firstHeight)
	}
	assert.RequireNoError(t, c.compareStore(t, store, height))
}

func TestOnlyNewPagesAreWrittenAndUnusedOnesAreRemoved(t *testing.T) {
	t.Parallel()
	chain, directory := newPagedChain(40, 90), t.TempDir()
	store := openTestStore(t, directory)
	chain.applyWithPages(t, store, 0, 10)
	sharedPath := getPagePath(directory, sharedPage.GetDigest())
	before := assert.RequireValue(os.Stat(sharedPath))
	assert.RequireNoError(t, os.WriteFile(sharedPath+".tmp", nil, 0o600))
	chain.applyWithPages(t, store, 10, 90)
	assert.RequireNoError(t, store.Close())
	// The pages of height 50 stay until the removal of its snapshot is durable.
	const dictionaryCount, sharedCount, groupCount, ownCount = 1, 1, 3, 5
	names := assert.RequireValue(listPageNames(directory))
	if len(names) != dictionaryCount+sharedCount+groupCount+ownCount || !os.SameFile(before, assert.RequireValue(os.Stat(sharedPath))) {
		t.Errorf("the store has %d page files, or has written the shared one again", len(names))
	}
	store = openTestStore(t, directory)
	chain.requirePagedSnapshot(t, store, 90)
	assert.RequireNoError(t, store.CheckFiles(t.Context()))
}

// The store has no peers, so it cannot repair what it fails to sync. Only the full suite tries every sync.
func TestPagesSurvivePowerLossAtEachSync(t *testing.T) {
	t.Parallel()
	chain := newPagedChain(41, 60)
	sizes := testLimits
	sizes.ids.MemtablePairs, sizes.ids.UnpartitionedRunPairs, sizes.cacheSlots = 1<<12, 1<<14, 256 // The index would cause most syncs.
	source := t.TempDir()
	builder := openTestStoreWithLimits(t, source, nil, sizes)
	chain.applyWithPages(t, builder, 0, 40)
	assert.RequireNoError(t, builder.Close())
	for syncCount, hasFailed := 0, true; hasFailed; syncCount += int(suite.SelectCount(5, 1)) {
		disk := durabletest.NewDisk(t, uint64(syncCount))
		assert.RequireNoError(t, os.CopyFS(disk.Directory, os.DirFS(source)))
		disk.SyncAll()
		store := openTestStoreWithLimits(t, disk.Directory, nil, sizes)
		disk.CutPowerAfter(syncCount)
		chain.applyWithPages(t, store, 40, 60)
		_ = store.Close() // It reports the loss of power.
		snapshots := store.ListSnapshots()
		hasFailed = disk.IsPowerLost()
		disk.CutPower()
		disk.Restart([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[syncCount%2])
		store = openTestStoreWithLimits(t, disk.Directory, nil, sizes)
		height, _ := store.GetSnapshot()
		chain.requirePagedSnapshot(t, store, max(height, snapshots[len(snapshots)-1].Height))
		assert.RequireNoError(t, errors.Join(store.discardedFiles, store.scrubPages(100), store.Close()))
	}
}

func TestStartWithCorruptPage(t *testing.T) {
	t.Parallel()
	chain := newPagedChain(42, 40)
	original := chain.buildPagedStore(t)
	source, empty := openTestStore(t, copyDirectory(t, original)), openTestStore(t, t.TempDir())
	for name, test := range map[string]struct {
		corrupt        *paged.Page
		source         *Store
		expectedHeight uint64
	}{
		"own page, so the previous snapshot serves": {getOwnPage(40), empty, 30},
		"shared page, which a peer has":             {sharedPage, source, 40},
		"shared page, which no peer has":            {sharedPage, empty, 0},
		"page of an old snapshot":                   {getOwnPage(10), empty, 40},
	} {
		t.Run(name, func(t *testing.T) {
			directory := copyDirectory(t, original)
			flipBit(t, getPagePath(directory, test.corrupt.GetDigest()), 20)
			offline := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Logger: slog.New(slog.DiscardHandler)}, testLimits))
			if err := offline.CheckFiles(t.Context()); !errors.Is(err, ErrCorrupt) {
				t.Errorf("the offline check returns %v, expected ErrCorrupt", err)
			}
			assert.RequireNoError(t, offline.Close())

			store := openTestStoreWithPeers(t, directory, newTestPeers(t, test.source))
			chain.requirePagedSnapshot(t, store, test.expectedHeight)
			chain.applyWithPages(t, store, test.expectedHeight, 40)
			if test.corrupt.GetDigest() == getOwnPage(10).GetDigest() {
				assert.CheckErrorText(t, store.scrubPages(100), "checksum")
				assert.RequireNoError(t, store.repairSnapshots())
			}
			assert.RequireNoError(t, errors.Join(store.scrubPages(100), store.Close()))
			chain.requirePagedSnapshot(t, openTestStore(t, directory), 40)
		})
	}
}

func TestRunningStoreRepairsItsPages(t *testing.T) {
	t.Parallel()
	chain := newPagedChain(43, 40)
	directory := chain.buildPagedStore(t)
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
	waitForCompleteness(t, store, true)

	// A valid file of another page has the right checksum.
	sharedPath := getPagePath(directory, sharedPage.GetDigest())
	assert.RequireNoError(t, os.WriteFile(sharedPath, assert.RequireValue(os.ReadFile(getPagePath(directory, getOwnPage(40).GetDigest()))), 0o600))
	var err error
	for range assert.RequireValue(listPageNames(directory)) {
		err = errors.Join(err, store.scrubPages(1))
	}
	assert.CheckErrorText(t, err, "does not match its digest")
	assert.RequireNoError(t, store.repairSnapshots())
	assert.RequireValue(readPage(directory, sharedPage.GetDigest()))

	assert.RequireNoError(t, os.Rename(filepath.Join(directory, pageDirectory), filepath.Join(t.TempDir(), pageDirectory)))
	waitUntil(t, func() error {
		if !store.GetStatus().IsComplete || len(store.ListSnapshots()) != 1 {
			return errors.New("the snapshots without pages are still listed")
		}
		return nil
	})
	assert.RequireNoError(t, store.Close())
	chain.requirePagedSnapshot(t, openTestStore(t, directory), 40)
}

func installSnapshotOf(t testing.TB, source *Store, height uint64, directory string) {
	encoded := assert.RequireValue(source.ReadSnapshot(height))
	var pages []*paged.Page
	for _, digest := range assert.RequireValue(ListPageDigests(encoded)) {
		pages = append(pages, assert.RequireValue(FetchPage(t.Context(), newTestPeers(t, source), digest)))
	}
	assert.RequireNoError(t, InstallSnapshot(directory, encoded, pages...))
}

func TestInstallSnapshotWithPages(t *testing.T) {
	t.Parallel()
	chain := newPagedChain(44, 40)
	source := openTestStore(t, chain.buildPagedStore(t))
	directory := (&testChain{blocks: chain.blocks[:11]}).buildPagedStore(t)
	flipBit(t, getPagePath(directory, sharedPage.GetDigest()), 20)
	assert.CheckErrorText(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(40)), sharedPage), "is not among")
	installSnapshotOf(t, source, 40, directory)
	assert.RequireValue(readPage(directory, sharedPage.GetDigest()))
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, source))
	waitForCompleteness(t, store, true)
	chain.requirePagedSnapshot(t, store, 40)
}
