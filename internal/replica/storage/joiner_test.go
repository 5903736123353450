package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func newVersion5Chain(seed byte, blockCount int) *testChain {
	return newTestChainWithEntries(seed, blockCount, map[int]Entry{5: newRulesEntry(protocol.BlockVersion5)})
}

// gatedPeers answers a request for several chunks, which only the backfill sends, once open is closed.
type gatedPeers struct {
	*testPeers
	open chan struct{}
}

func newGatedPeers(t *testing.T, source *Store) *gatedPeers {
	return &gatedPeers{newTestPeers(t, source), make(chan struct{})}
}

func (p *gatedPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.Table == TableChunks && requested.Count > 1 {
		select {
		case <-p.open:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

func getJoinerLimits() limits {
	sizes := testLimits
	sizes.minJoinerGap = 100
	return sizes
}

func openJoiner(t *testing.T, directory string, peers Peers) *Store {
	t.Helper()
	return openTestStoreWithLimits(t, directory, peers, getJoinerLimits())
}

// installTestSnapshot gives the closed store in directory the snapshot of the chain at height.
func (c *testChain) installTestSnapshot(t *testing.T, directory string, height uint64) {
	t.Helper()
	copyTestSnapshot(t, openTestStore(t, c.buildStore(t, height)), height, directory)
}

func copyTestSnapshot(t *testing.T, source *Store, height uint64, directory string) {
	t.Helper()
	assert.RequireNoError(t, durable.CreateDirectory(filepath.Join(directory, snapshotDirectory)))
	installSnapshotOf(t, source, height, directory)
}

// requireJoiner checks that the live index omits the entries up to prefixHeight, and has exactly the later ones.
func (c *testChain) requireJoiner(t *testing.T, store *Store, prefixHeight uint64) {
	t.Helper()
	prefixSize, root := store.GetUnindexedPrefix()
	if expected := c.blocks[prefixHeight].size; prefixSize != expected || !bytes.Equal(root[:], c.reference.HashAt(expected)) {
		t.Fatalf("the unindexed prefix has size %d and root %x, expected size %d", prefixSize, root, expected)
	}
	live := store.getLiveIndex()
	for index, id := range c.ids[:store.GetSize()] {
		candidates := assert.RequireValue(live.SearchSince([]uint64{live.ComputeFingerprint(id)}, 0))
		if isFound := slices.Contains(candidates, idindex.Candidate{Index: uint64(index)}); isFound != (id != nil && uint64(index) >= prefixSize) {
			t.Fatalf("entry %d of a joiner with a prefix of %d entries has isFound %t", index, prefixSize, isFound)
		}
	}
	if status := store.GetStatus(); status.IsComplete || status.CorruptRangeCount > 0 {
		t.Fatalf("the joiner has the status %+v, expected an incomplete store without damage", status)
	}
}

// waitForCompleteStore also checks every entry, ID and block up to height.
func (c *testChain) waitForCompleteStore(t *testing.T, store *Store, height uint64) {
	t.Helper()
	waitUntil(t, func() error {
		assert.RequireNoError(t, store.Err())
		if _, err := os.Stat(store.getRecentIndexPath()); !errors.Is(err, fs.ErrNotExist) || !store.GetStatus().IsComplete {
			return fmt.Errorf("the status is %+v, and the recent index exists: %t", store.GetStatus(), err == nil)
		}
		return nil
	})
	<-store.GetIndexCompleted()
	assert.RequireNoError(t, c.compareStore(t, store, height))
}

func TestJoinerAppendsBeforeItsIndexIsComplete(t *testing.T) {
	chain := newVersion5Chain(21, 100)
	source := openTestStore(t, chain.buildStore(t, 70))
	assert.RequireNoError(t, chain.resumeStore(t, source, 100))
	for name, buildDirectory := range map[string]func() string{
		"empty disk":      t.TempDir,
		"old disk":        func() string { return newVersion5Chain(21, 30).buildStore(t, 30) },
		"another history": func() string { return newVersion5Chain(22, 30).buildStore(t, 30) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, peers := buildDirectory(), newGatedPeers(t, source)
			copyTestSnapshot(t, source, 70, directory)
			store := openJoiner(t, directory, peers)
			assert.RequireNoError(t, chain.resumeStore(t, store, 80))
			chain.requireJoiner(t, store, 70)
			if _, err := store.ReadEntry(chain.blocks[50].size); !errors.Is(err, ErrUnavailable) {
				t.Fatalf("an unfetched entry has error %v, expected ErrUnavailable", err)
			}
			if _, _, err := store.FindRequest([]byte("unused")); err == nil {
				t.Fatal("a joiner has reported that an ID is unused")
			}

			// A restart keeps the recent index.
			store.SaveSnapshot(80, encodeTestState(80))
			assert.RequireNoError(t, store.Close())
			store = openJoiner(t, directory, peers)
			assert.RequireNoError(t, chain.resumeStore(t, store, 85))
			chain.requireJoiner(t, store, 70)

			close(peers.open)
			assert.RequireNoError(t, chain.applyBlocks(store, 85, 100))
			chain.waitForCompleteStore(t, store, 100)
			assert.RequireNoError(t, store.Close())
			store = openTestStore(t, directory)
			assert.RequireNoError(t, chain.resumeStore(t, store, 100))
			assert.RequireNoError(t, chain.compareStore(t, store, 100))
		})
	}
}

// The recent index must never have a gap, which would hide logged IDs.
// entryLackingPeers have lost the old entries, until hasEntries is set.
type entryLackingPeers struct {
	*testPeers
	hasEntries atomic.Bool
}

func (p *entryLackingPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.Table == TableChunks && requested.Count > 1 && !p.hasEntries.Load() {
		return nil, errors.New("no party has the data")
	}
	return p.testPeers.FetchRecords(ctx, requested, verify)
}

func TestJoinerFetchesBlocksWhileNoPartyHasItsEntries(t *testing.T) {
	t.Parallel()
	chain, directory := newVersion5Chain(21, 70), t.TempDir()
	source := openTestStore(t, chain.buildStore(t, 70))
	copyTestSnapshot(t, source, 70, directory)
	peers := &entryLackingPeers{testPeers: newTestPeers(t, source)}
	store := openJoiner(t, directory, peers)
	waitUntil(t, func() error {
		if status := store.GetStatus(); status.MissingBlockCount > 0 || !status.IsJoiner {
			return fmt.Errorf("the status is %+v, expected a joiner with all blocks", status)
		}
		return nil
	})
	peers.hasEntries.Store(true)
	chain.waitForCompleteStore(t, store, 70)
}

func TestRecentIndexRestartsAtTheSnapshot(t *testing.T) {
	chain := newVersion5Chain(23, 70)
	source := openTestStore(t, chain.buildStore(t, 70))
	for name, test := range map[string]struct {
		change       func(directory string)
		prefixHeight uint64
	}{
		"further snapshot": {func(directory string) { copyTestSnapshot(t, source, 70, directory) }, 70},
		"lost manifest":    {func(directory string) { flipBit(t, filepath.Join(directory, recentIndexDirectory, "manifest"), 30) }, 60},
		"lost run": {func(directory string) {
			runs := assert.RequireValue(filepath.Glob(filepath.Join(directory, recentIndexDirectory, "*.run")))
			assert.RequireNoError(t, os.Remove(runs[0]))
		}, 60},
	} {
		t.Run(name, func(t *testing.T) {
			directory, peers := t.TempDir(), newGatedPeers(t, source)
			chain.installTestSnapshot(t, directory, 40)
			store := openJoiner(t, directory, peers)
			assert.RequireNoError(t, chain.resumeStore(t, store, 60))
			store.SaveSnapshot(60, encodeTestState(60))
			assert.RequireNoError(t, store.Close())
			test.change(directory)
			store = openJoiner(t, directory, peers)
			assert.RequireNoError(t, chain.resumeStore(t, store, 70))
			chain.requireJoiner(t, store, test.prefixHeight)
			close(peers.open)
			chain.waitForCompleteStore(t, store, 70)
		})
	}
}

func TestStartWaitsForShortGapAndEarlierRules(t *testing.T) {
	for name, test := range map[string]struct {
		chain        *testChain
		minJoinerGap uint64
	}{
		"short gap": {newVersion5Chain(24, 20), 1 << 20},
		"version 4": {newTestChain(24, 20), 1},
	} {
		directory, sizes := t.TempDir(), testLimits
		sizes.minJoinerGap = test.minJoinerGap
		source := openTestStore(t, test.chain.buildStore(t, 20))
		copyTestSnapshot(t, source, 20, directory)
		store := openTestStoreWithLimits(t, directory, newTestPeers(t, source), sizes)
		if _, err := os.Stat(store.getRecentIndexPath()); err == nil || !store.isIndexCompleted() {
			t.Errorf("%s: the store has become a joiner", name)
		}
	}
}

func TestOfflineCommandDoesNotCallAJoinerCorrupt(t *testing.T) {
	chain := newVersion5Chain(21, 80)
	source, directory := openTestStore(t, chain.buildStore(t, 70)), t.TempDir()
	copyTestSnapshot(t, source, 70, directory)
	assert.RequireNoError(t, openJoiner(t, directory, newGatedPeers(t, source)).Close())
	if _, err := openOffline(directory, Options{Logger: slog.New(slog.DiscardHandler)}, getJoinerLimits()); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("opening a joiner's store offline has error %v, expected ErrUnavailable and no corruption", err)
	}
	chain.requireJoiner(t, openJoiner(t, directory, newGatedPeers(t, source)), 70)
}

func TestLostIndexIsRebuiltWithoutPeers(t *testing.T) {
	chain := newVersion5Chain(25, 50)
	directory, peers := chain.buildStore(t, 40), newTestPeers(t, nil)
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "ids")))
	store := openJoiner(t, directory, peers) // A request would dereference the nil source.
	assert.RequireNoError(t, chain.resumeStore(t, store, 50))
	chain.waitForCompleteStore(t, store, 50)
}

// Three peers have reported an old ID as unused.
func TestRepeatedIDStopsTheJoiner(t *testing.T) {
	upper, lower := newRequestEntry(formatUpperUUID(1)), newRequestEntry(formatUUID(1))
	chain := newTestChainWithEntries(26, 60, map[int]Entry{5: newRulesEntry(protocol.BlockVersion5), 50: upper, 3000: lower})
	source := openTestStore(t, chain.buildStore(t, 30))
	directory, peers := t.TempDir(), newGatedPeers(t, source)
	copyTestSnapshot(t, source, 30, directory)
	store := openJoiner(t, directory, peers)
	assert.RequireNoError(t, chain.resumeStore(t, store, 60))
	close(peers.open)
	<-store.GetFailed()
	if !errors.Is(store.Err(), protocol.ErrForgedHistory) || store.isIndexCompleted() {
		t.Fatalf("the store has stopped with %v, expected ErrForgedHistory and an incomplete index", store.Err())
	}
	assert.CheckErrorText(t, store.Err(), "entry 3000 repeats the request ID")
}

// The power is cut at each sync in turn, from the first start of a joiner until its index is complete.
func TestJoinerSurvivesPowerLoss(t *testing.T) {
	chain := newVersion5Chain(27, 24)
	source := openTestStore(t, chain.buildStore(t, 12))
	hasFinished := false
	for syncCount := 0; !hasFinished; syncCount += int(suite.SelectCount(37, 1)) {
		disk := durabletest.NewDisk(t, uint64(syncCount))
		copyTestSnapshot(t, source, 12, disk.Directory)
		disk.CutPowerAfter(syncCount)
		peers := newGatedPeers(t, source)
		store, err := openWithLimits(t.Context(), disk.Directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, getJoinerLimits())
		if err == nil {
			hasFinished = chain.runJoinerUntilFailure(t, store, peers) && !disk.IsPowerLost()
			disk.CutPower()
			_ = store.Close()
		}
		disk.Restart([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[syncCount%2])
		store = openJoiner(t, disk.Directory, newTestPeers(t, source))
		assert.RequireNoError(t, chain.resumeStore(t, store, 24))
		chain.waitForCompleteStore(t, store, 24)
		assert.RequireNoError(t, store.Close())
	}
}

// runJoinerUntilFailure saves a snapshot before and after the backfill begins. It reports whether the recent index was removed.
func (c *testChain) runJoinerUntilFailure(t *testing.T, store *Store, peers *gatedPeers) (hasFinished bool) {
	if store.Start() != nil || c.applyBlocks(store, 12, 16) != nil {
		return false
	}
	store.SaveSnapshot(16, encodeTestState(16))
	close(peers.open)
	if c.applyBlocks(store, 16, 20) != nil {
		return false
	}
	store.SaveSnapshot(20, encodeTestState(20))
	waitUntil(t, func() error {
		if _, err := os.Stat(store.getRecentIndexPath()); err == nil && store.Err() == nil {
			return errors.New("the recent index exists")
		}
		return nil
	})
	return store.Err() == nil
}
