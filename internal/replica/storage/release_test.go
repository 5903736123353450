package storage

import (
	"archive/zip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// extractReleasedStore returns a store that commit 97c0637 wrote, its chain, and the
// index of another such store of that chain.
func extractReleasedStore(t *testing.T) (directory string, chain *testChain, otherIndexDirectory string) {
	archive := assert.RequireValue(zip.OpenReader(filepath.Join("testdata", "97c0637.zip")))
	defer archive.Close()
	root := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(root, archive))
	return filepath.Join(root, "store"), newTestChain(30, 12), filepath.Join(root, "other-ids")
}

func openReleasedStore(t *testing.T, directory string, peers Peers) *Store {
	sizes := testLimits
	sizes.chainSegmentSize = SegmentSize
	return openTestStoreWithLimits(t, directory, peers, sizes)
}

func TestReleasedStoreOpensWhole(t *testing.T) {
	t.Parallel()
	directory, chain, _ := extractReleasedStore(t)
	for range 2 {
		store := openReleasedStore(t, directory, nil)
		if ranges := store.ids.ListUnsaltedRanges(); len(ranges) != 2 {
			t.Fatalf("the index has kept the runs %v, expected both", ranges)
		}
		assert.RequireNoError(t, chain.compareStore(t, store, 12))
		assert.RequireNoError(t, store.CheckFiles(t.Context()))
		assert.RequireNoError(t, store.Close())
	}
}

func TestMismatchedFileInReleasedIndexHidesNoRequestID(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"manifest", "0000000000.run", "0000000001.run"} {
		directory, chain, otherIndexDirectory := extractReleasedStore(t)
		assert.RequireNoError(t, os.Rename(filepath.Join(otherIndexDirectory, name), filepath.Join(directory, "ids", name)))
		store := openReleasedStore(t, directory, nil)
		assert.RequireNoError(t, chain.compareStore(t, store, 12))
		assert.CheckErrorText(t, store.CheckFiles(t.Context()), "the request ID index lacked IDs")
	}
}

func TestManifestOfVersion2IsComparedWithLog(t *testing.T) {
	t.Parallel()
	directory, chain, otherIndexDirectory := extractReleasedStore(t)
	const keySize, runsSize = 16, 2 * 57
	body := assert.RequireValue(durable.ReadDocument(filepath.Join(otherIndexDirectory, "manifest"), durable.Format{Magic: "CSTDIMAN", Version: 3}))
	body = slices.Concat(body[:keySize], body[len(body)-runsSize:])
	assert.RequireNoError(t, durable.WriteDocument(filepath.Join(directory, "ids", "manifest"), durable.Format{Magic: "CSTDIMAN", Version: 2}, body))
	assert.RequireNoError(t, chain.compareStore(t, openReleasedStore(t, directory, nil), 12))
}

func TestReleasedRunOverwrittenUnderOpenStoreHidesNoRequestID(t *testing.T) {
	t.Parallel()
	directory, chain, otherIndexDirectory := extractReleasedStore(t)
	path := filepath.Join(directory, "ids", "0000000000.run")
	assert.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))) // An earlier process wrote the run.
	store := openReleasedStore(t, directory, newTestPeers(t, nil))
	mismatched := assert.RequireValue(os.ReadFile(filepath.Join(otherIndexDirectory, "0000000000.run")))
	editFile(t, path, func([]byte) []byte { return mismatched })
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}

func TestRecentReleasedRunOverwrittenUnderOpenStoreHidesNoRequestID(t *testing.T) {
	directory, chain, otherIndexDirectory := extractReleasedStore(t)
	store := openReleasedStore(t, directory, nil)
	expected := assert.RequireValue(store.ResolveProbe(store.ProbeRequests(chain.ids)))
	mismatched := assert.RequireValue(os.ReadFile(filepath.Join(otherIndexDirectory, "0000000000.run")))
	editFile(t, filepath.Join(directory, "ids", "0000000000.run"), func([]byte) []byte { return mismatched })
	if matches, err := store.ResolveProbe(store.ProbeRequests(chain.ids)); err == nil && len(matches) < len(expected) {
		t.Errorf("the index finds %d of %d IDs without an error", len(matches), len(expected))
	}
}
