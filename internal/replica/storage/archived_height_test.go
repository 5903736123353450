package storage

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func writeArchivedVersion1(directory string) error {
	return durable.WriteDocument(getArchivedPath(directory), durable.Format{Magic: "CSTDARCH", Version: 1}, binary.BigEndian.AppendUint64(nil, segmentEnd-1))
}

func TestWrongArchivedHeightHidesNoMissingSegment(t *testing.T) {
	t.Parallel()
	otherParty, otherCluster := Owner{testOwner.ClusterID, 2}, Owner{protocol.Digest{2}, testOwner.Party}
	writeArchived := func(directory string, owner Owner) error {
		return (&archiver{directory: directory, progress: &progress{Owner: owner}}).saveHeight(segmentEnd - 1)
	}
	for name, writeForeignFiles := range map[string]func(directory string) error{
		"other party":   func(directory string) error { return writeArchived(directory, otherParty) },
		"other cluster": func(directory string) error { return writeArchived(directory, otherCluster) },
		"version 1":     writeArchivedVersion1,
		"both files": func(directory string) error {
			return errors.Join(writeArchived(directory, otherParty), AssignOwner(directory, otherParty))
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain, directory, peers := buildUnscrubbedStore(t)
			assert.RequireNoError(t, openTestStoreWithPeers(t, directory, peers).Close())
			assert.RequireNoError(t, errors.Join(writeForeignFiles(directory), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
			store := openTestStoreWithPeers(t, directory, peers)
			requireIncomplete(t, store)
			peers.withholdsBlocks.Store(false)
			waitForCompleteness(t, store, true)
			assert.RequireNoError(t, chain.compareStore(t, store, 12))
		})
	}
}

func TestOwnArchivedHeightSurvivesLossOfEitherFile(t *testing.T) {
	t.Parallel()
	for _, getPath := range []func(directory string) string{getArchivedPath, getProgressPath} {
		directory, options := newArchivableStore(t)
		assert.RequireNoError(t, AssignOwner(directory, testOwner))
		requireFirstSegmentArchived(t, directory, options)
		store := openTestStore(t, directory)
		assert.RequireNoError(t, errors.Join(store.scrubProgress(), store.Close(), os.Remove(getPath(directory))))
		store = openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, t.TempDir())))
		if height := store.GetStatus().ArchivedHeight; height != segmentEnd-1 {
			t.Errorf("the archived height is %d without %s, expected %d", height, getPath(directory), segmentEnd-1)
		}
	}
}

func TestReleasedStoreKeepsItsArchivedHeight(t *testing.T) {
	t.Parallel()
	directory, _, _ := extractReleasedStore(t)
	assert.RequireNoError(t, errors.Join(writeArchivedVersion1(directory), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
	for range 2 {
		store := openTestStoreWithPeers(t, directory, newTestPeers(t, nil))
		waitForCompleteness(t, store, true)
		if height := store.GetStatus().ArchivedHeight; height != segmentEnd-1 {
			t.Errorf("the archived height is %d, expected %d", height, segmentEnd-1)
		}
		assert.RequireNoError(t, store.Close())
	}
}

func TestWrongArchivedHeightCanBeUndone(t *testing.T) {
	t.Parallel()
	chain, directory, peers := buildUnscrubbedStore(t)
	assert.RequireNoError(t, errors.Join(writeArchivedVersion1(directory), AssignOwner(directory, testOwner), os.Remove(getSegmentPath(directory, chainDirectory, 0))))
	assert.RequireNoError(t, errors.Join(os.Remove(getArchivedPath(directory)), os.Remove(getProgressPath(directory))))
	peers.withholdsBlocks.Store(false)
	store := openTestStoreWithPeers(t, directory, peers)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, chain.compareStore(t, store, 12))
}

func TestChainOfAnotherClusterIsNotReplayed(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 12).buildStore(t, 12)
	assert.RequireNoError(t, errors.Join(AssignOwner(directory, Owner{protocol.Digest{2}, 1}), os.Remove(getSnapshotPath(directory, 12))))
	for range 2 {
		store, err := openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: newTestPeers(t, nil), Logger: slog.New(slog.DiscardHandler)}, testLimits)
		if err == nil {
			assert.RequireNoError(t, store.Close())
		}
		assert.CheckErrorText(t, err, "belongs to cluster")
	}
}

func TestArchivingSurvivesFirstStartOfReplica(t *testing.T) {
	t.Parallel()
	directory, options := newArchivableStore(t)
	assignOwner := sync.OnceValue(func() error { return AssignOwner(directory, testOwner) })
	durabletest.SetSyncHook(t, options.Destination, func(*os.File) error { return assignOwner() })
	requireFirstSegmentArchived(t, directory, options)
}
