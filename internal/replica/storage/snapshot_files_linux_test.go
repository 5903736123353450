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
	damageBlock(t, directory, 1)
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
