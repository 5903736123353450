package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// injectReadError makes reads of path fail with EIO. clearError ends that, and does not
// create path again if it was deleted.
func injectReadError(t *testing.T, path string) (clearError func()) {
	directory := t.TempDir()
	contentPath, targetPath := filepath.Join(directory, "content"), filepath.Join(directory, "target")
	// Address 0 of the test's own process is not mapped.
	assert.RequireNoError(t, errors.Join(os.Rename(path, contentPath), os.Symlink("/proc/self/mem", targetPath), os.Symlink(targetPath, path)))
	if _, err := os.ReadFile(path); !errors.Is(err, syscall.EIO) {
		t.Fatalf("reading %s returned %v, expected EIO", path, err)
	}
	return func() { assert.RequireNoError(t, os.Rename(contentPath, targetPath)) }
}

func requireSnapshotFiles(t *testing.T, directory string, heights ...uint64) {
	t.Helper()
	var expected []string
	for _, height := range heights {
		expected = append(expected, getSnapshotPath("", height))
	}
	if actual := listFiles(t, directory, snapshotExtension); !slices.Equal(actual, expected) {
		t.Fatalf("the snapshot files are %q, expected %q", actual, expected)
	}
}

// Without its first block, as after archiving, no replay can restore the state.
func TestLastSnapshotSurvivesTransientReadError(t *testing.T) {
	t.Parallel()
	chain := newTestChain(30, 25)
	directory := chain.buildStore(t, 20)
	source := openTestStore(t, copyDirectory(t, directory))
	corruptBlock(t, directory, 1)
	clearError := injectReadError(t, getSnapshotPath(directory, 20))
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
	assert.RequireNoError(t, errors.Join(store.scrubProgress(), store.Close()))

	clearError()
	peers := newTestPeers(t, source)
	store = openTestStoreWithPeers(t, directory, peers)
	if height, _ := store.GetSnapshot(); height != 20 || store.GetHeight() != 25 {
		t.Fatalf("the store has snapshot %d and height %d, expected 20 and 25", height, store.GetHeight())
	}
	assert.RequireNoError(t, chain.resumeStore(t, store, 25))
	waitUntil(t, func() error { return chain.compareStore(t, store, 25) })
	if count := peers.chunkCount.Load(); count > 0 {
		t.Errorf("%d chunks of the log were fetched, expected none", count)
	}
}

func TestUnreadableSnapshotIsRemovedOnceItIsSuperseded(t *testing.T) {
	t.Parallel()
	chain := newTestChain(31, 40)
	directory := chain.buildStoreWithSnapshots(t)
	source := openTestStore(t, copyDirectory(t, directory))
	for _, height := range []uint64{10, 30, 40} {
		injectReadError(t, getSnapshotPath(directory, height))
	}
	store := openTestStoreWithPeers(t, directory, newTestPeers(t, source))
	requireSnapshotFiles(t, directory, 20, 30, 40)
	chain.applyWithSnapshots(t, store, 20, 40)
	assert.RequireNoError(t, errors.Join(store.scrubSnapshots(), store.Close()))

	// An unreadable snapshot may be of the forged history that the installed one replaces.
	for _, height := range []uint64{30, 40} {
		injectReadError(t, getSnapshotPath(directory, height))
	}
	assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(30))))
	requireSnapshotFiles(t, directory, 30)
	assert.RequireNoError(t, chain.compareStore(t, openTestStoreWithPeers(t, directory, newTestPeers(t, source)), 30))
}

// buildSyncedStore returns a closed store that has installed snapshot 20 of source and fetched no block.
func buildSyncedStore(t *testing.T, source *Store) (directory string) {
	directory = t.TempDir()
	assert.RequireNoError(t, openTestStore(t, directory).Close())
	assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(20))))
	assert.RequireNoError(t, openStoreWithoutBlockPeers(t, directory, source).Close())
	return directory
}

// openStoreWithoutBlockPeers opens a store whose peers supply the log of source, but no block.
func openStoreWithoutBlockPeers(t *testing.T, directory string, source *Store) *Store {
	peers := newTestPeers(t, source)
	peers.withholdsBlocks.Store(true)
	return openTestStoreWithPeers(t, directory, peers)
}

func TestMissingBlocksSurviveUnreadableSnapshot(t *testing.T) {
	t.Parallel()
	source := openTestStore(t, newTestChain(32, 40).buildStoreWithSnapshots(t))
	runStore := func(t *testing.T, directory string) {
		store := openStoreWithoutBlockPeers(t, directory, source)
		assert.RequireNoError(t, errors.Join(store.scrubProgress(), store.Close()))
	}
	runWithCorruptFile := func(name string) func(*testing.T, string) {
		return func(t *testing.T, directory string) {
			assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, 64), 0o600))
			runStore(t, directory)
		}
	}
	for name, test := range map[string]struct {
		runDuringError func(t *testing.T, directory string)
		// finalHeight is that of the snapshot that is installed after the error, unless it is 20.
		finalHeight uint64
	}{
		"restart":             {runStore, 20},
		"snapshot sync":       {runStore, 30},
		"corrupt progress":    {runWithCorruptFile("progress"), 20},
		"corrupt damage list": {runWithCorruptFile("damaged"), 20},
		"owner assignment": {func(t *testing.T, directory string) {
			assert.RequireNoError(t, AssignOwner(directory, testOwner))
		}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			directory := buildSyncedStore(t, source)
			if name == "corrupt damage list" { // Only the loss of the list may mark the blocks as missing.
				assert.RequireNoError(t, writeFixedDocument(getProgressPath(directory), progressFormat, &progress{Owner: testOwner}))
			}
			clearError := injectReadError(t, getSnapshotPath(directory, 20))
			test.runDuringError(t, directory)
			clearError()
			if test.finalHeight != 20 {
				assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(test.finalHeight))))
			}
			if begin, end := openStoreWithoutBlockPeers(t, directory, source).getMissingBlocks(); begin != 1 || end != test.finalHeight+1 {
				t.Fatalf("blocks [%d, %d) are missing, expected [1, %d)", begin, end, test.finalHeight+1)
			}
		})
	}
}

func TestReplayClearsMissingBlocksOfUnreadableSnapshot(t *testing.T) {
	t.Parallel()
	chain := newTestChain(33, 40)
	source := openTestStore(t, chain.buildStoreWithSnapshots(t))
	directory := buildSyncedStore(t, source)
	injectReadError(t, getSnapshotPath(directory, 20))
	store := openStoreWithoutBlockPeers(t, directory, source)
	if err := store.backfillBlocks(); !errors.Is(err, ErrOutOfRange) {
		t.Fatalf("the backfill above the store's height returned %v, expected ErrOutOfRange", err)
	}
	chain.applyWithSnapshots(t, store, 0, 40)
	waitForCompleteness(t, store, true)
	if count := store.GetCounters().MissingBlockCount; count > 0 {
		t.Errorf("%d blocks are missing, expected none", count)
	}
	assert.RequireNoError(t, chain.compareStore(t, store, 40))
}
