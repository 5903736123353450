package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// applyWithSnapshots is applyBlocks with a durable snapshot at each multiple of 10.
func (c *testChain) applyWithSnapshots(t *testing.T, store *Store, from, to uint64) {
	for height := from + 1; height <= to; height++ {
		assert.RequireNoError(t, c.applyBlocks(store, height-1, height))
		if height%10 != 0 {
			continue
		}
		store.SaveSnapshot(height, encodeTestState(height))
		waitUntil(t, func() error { return checkSnapshotIsListed(store, height) })
	}
}

func checkSnapshotIsListed(store *Store, height uint64) error {
	if !slices.ContainsFunc(store.ListSnapshots(), func(info SnapshotInfo) bool { return info.Height == height }) {
		return fmt.Errorf("snapshot %d is not written: %w", height, store.Err())
	}
	return nil
}

func (c *testChain) buildStoreWithSnapshots(t *testing.T) (directory string) {
	directory = t.TempDir()
	store := openTestStore(t, directory)
	c.applyWithSnapshots(t, store, 0, c.getHeight())
	assert.RequireNoError(t, store.Close())
	return directory
}

// waitForBackfill returns once the store has fetched all old blocks, and so replaced those of another history.
func waitForBackfill(t *testing.T, store *Store) {
	waitUntil(t, func() error {
		if count := store.GetStatus().MissingBlockCount; count > 0 {
			return fmt.Errorf("%d blocks are missing", count)
		}
		return nil
	})
}

func listFiles(t *testing.T, directory, suffix string) []string {
	return slices.Sorted(maps.Keys(listFileSizes(t, directory, suffix)))
}

// corruptRandomFiles prefers the newest file of each kind, on which a start depends most.
func corruptRandomFiles(t *testing.T, random *rand.Rand, directory string) {
	for _, suffix := range []string{".snapshot", ".snapshot", ".run", ".run", ".filter", ".segment", ""} {
		names := listFiles(t, directory, suffix)
		if len(names) == 0 || random.IntN(3) == 0 {
			continue
		}
		path := filepath.Join(directory, names[max(random.IntN(len(names)), (len(names)-1)*random.IntN(2))])
		size := assert.RequireValue(os.Stat(path)).Size()
		switch choice := random.IntN(8); {
		case choice == 0 || size == 0:
			assert.RequireNoError(t, os.Remove(path))
		case choice == 1:
			assert.RequireNoError(t, os.Truncate(path, random.Int64N(size)))
		default:
			// A segment starts with its slots, most of which are unused.
			flipBit(t, path, size-1-random.Int64N(min(size, 8<<10)))
		}
	}
}

// Each round cuts the power, may install a snapshot, corrupts several files and then
// replays. A third of the stores start with another history.
func TestIndexIsCompleteAfterCorruptionCrashesAndSnapshots(t *testing.T) {
	chain := newTestChain(20, 80)
	source := openTestStore(t, chain.buildStoreWithSnapshots(t))
	for seed := range suite.SelectCount(3, 18) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, disk := rand.New(rand.NewPCG(seed, 2)), durabletest.NewDisk(t, seed)
			directory := disk.Directory
			installSnapshot := func() {
				assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(50+10*random.Uint64N(3)))))
			}
			if seed%3 == 0 {
				assert.RequireNoError(t, os.CopyFS(directory, os.DirFS(newTestChain(21, 10+random.IntN(90)).buildStoreWithSnapshots(t))))
				corruptRandomFiles(t, random, directory)
				installSnapshot()
			}
			for range 4 {
				disk.SyncAll()
				store := openTestStoreWithPeers(t, directory, newTestPeers(t, source))
				snapshotHeight, _ := store.GetSnapshot()
				assert.RequireNoError(t, chain.resumeStore(t, store, snapshotHeight))
				waitForBackfill(t, store)
				// compareStore fails the test on a wrong answer. Its lookups start the
				// repairs, before the replay as well as after it.
				waitUntil(t, func() error { return chain.compareStore(t, store, snapshotHeight) })
				height := min(store.GetHeight()+random.Uint64N(15), chain.getHeight())
				chain.applyWithSnapshots(t, store, snapshotHeight, height)
				waitUntil(t, func() error { return chain.compareStore(t, store, height) })
				chain.writeUntilPowerLoss(t, random, store, disk)
				disk.Restart(durabletest.LoseRandomWrites)
				if store.GetHeight() < 50 && random.IntN(3) == 0 {
					installSnapshot()
				}
				corruptRandomFiles(t, random, directory)
			}
		})
	}
}

// The index is ahead of the log after the fallback, and a lookup during the replay finds its corruption.
func TestCorruptSnapshotAndRunLoseNoRequestID(t *testing.T) {
	chain := newTestChain(22, 30)
	directory := chain.buildStoreWithSnapshots(t)
	peers := newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	flipBit(t, getSnapshotPath(directory, 30), 40)
	for _, name := range listFiles(t, directory, ".run") {
		flipBit(t, filepath.Join(directory, name), 1030)
	}
	store := openTestStoreWithPeers(t, directory, peers)
	assert.RequireNoError(t, chain.compareStore(t, store, 20))
	assert.RequireNoError(t, chain.resumeStore(t, store, 30))
	assert.RequireNoError(t, chain.compareStore(t, store, 30))
}

func TestSnapshotReplacesForgedHistory(t *testing.T) {
	chain := newTestChain(16, 70)
	source := openTestStore(t, chain.buildStore(t, 60))
	for _, forgedHeight := range []int{30, 80} {
		directory := newTestChain(17, forgedHeight).buildStoreWithSnapshots(t)
		assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(60))))
		store := openTestStoreWithPeers(t, directory, newTestPeers(t, source))
		if snapshots := store.ListSnapshots(); store.GetHeight() != 60 || len(snapshots) != 1 {
			t.Fatalf("the store has height %d and snapshots %+v, expected only the installed one", store.GetHeight(), snapshots)
		}
		assert.RequireNoError(t, chain.resumeStore(t, store, 70))
		waitForBackfill(t, store)
		waitUntil(t, func() error { return chain.compareStore(t, store, 70) })
	}
}

func TestCorruptSnapshotsOfRunningStoreAreRepaired(t *testing.T) {
	t.Parallel()
	directory, sizes := newTestChain(23, 30).buildStoreWithSnapshots(t), testLimits
	sizes.snapshotScrubInterval = time.Second
	store := openTestStoreWithLimits(t, directory, newTestPeers(t, nil), sizes)
	snapshots := store.ListSnapshots()
	flipBit(t, getSnapshotPath(directory, 20), 40)
	flipBit(t, getSnapshotPath(directory, 30), 40)
	if err := store.scrubSnapshots(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("scrubbing returned %v, expected ErrCorrupt", err)
	}
	waitUntil(t, store.scrubSnapshots)
	if _, intact, others, err := readSnapshots(directory); err != nil || len(others) > 0 || !slices.Equal(intact, []SnapshotInfo{snapshots[0], snapshots[2]}) {
		t.Fatalf("the store has snapshots %+v, other files %+v and error %v, expected snapshots 10 and 30", intact, others, err)
	}
}

func TestCheckFilesReportsCorruptionThatOpenTolerates(t *testing.T) {
	intact := newTestChain(24, 25).buildStoreWithSnapshots(t)
	runName := listFiles(t, intact, ".run")[0]
	for name, test := range map[string]struct {
		path     string
		offset   int64
		expected string
	}{
		"old snapshot":              {getSnapshotPath("", 10), 40, "0010.snapshot"},
		"newest snapshot":           {getSnapshotPath("", 20), 40, "0020.snapshot"},
		"block above the snapshots": {getSegmentPath("", "chain", 0), 16 + 22*12 + 7, "the chain ends before block 22"},
		"manifest":                  {"ids/manifest", 40, "manifest"},
		"header of a run":           {runName, 9, runName},
		"page of a run":             {runName, 1030, runName},
	} {
		t.Run(name, func(t *testing.T) {
			directory := copyDirectory(t, intact)
			flipBit(t, filepath.Join(directory, test.path), test.offset)
			store := openTestStore(t, directory)
			assert.CheckErrorText(t, store.CheckFiles(t.Context()), test.expected)
		})
	}
	assert.RequireNoError(t, openTestStore(t, intact).CheckFiles(t.Context()))
}

// All blocks of this store are synced, so each of the zeroed ranges loses confirmed data.
func TestCheckFilesReportsZeroedBlockBelowAStoredOne(t *testing.T) {
	const lostHeight, slotOffset = 22, 16 + 22*12
	intact := newTestChain(24, 25).buildStoreWithSnapshots(t)
	segment := assert.RequireValue(os.ReadFile(getSegmentPath(intact, "chain", 0)))
	recordOffset := int(binary.BigEndian.Uint64(segment[slotOffset:]))
	recordEnd := recordOffset + int(binary.BigEndian.Uint32(segment[slotOffset+8:]))
	for name, zeroed := range map[string]struct{ begin, end int }{
		"slot":             {slotOffset, slotOffset + 12},
		"size in the slot": {slotOffset + 8, slotOffset + 12},
		"record":           {recordOffset, recordEnd},
		"last sector":      {max((recordEnd-1)/512*512, recordOffset), recordEnd},
	} {
		t.Run(name, func(t *testing.T) {
			directory, content := copyDirectory(t, intact), slices.Clone(segment)
			clear(content[zeroed.begin:zeroed.end])
			assert.RequireNoError(t, os.WriteFile(getSegmentPath(directory, "chain", 0), content, 0o600))
			assert.CheckErrorText(t, openTestStore(t, directory).CheckFiles(t.Context()), fmt.Sprint("the chain ends before block ", lostHeight))
		})
	}
}

func TestPairsAreReadCompletelyOrNotAtAll(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	// No read has hashed these entries yet.
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry("a"), newRequestEntry("b")}))
	if pairs, err := store.readPairs(t.Context(), store.ids, ReachBackground, 0, 2); err != nil || len(pairs) != 2 {
		t.Errorf("got pairs %v and error %v, expected 2", pairs, err)
	}
	if pairs, err := store.readPairs(t.Context(), store.ids, ReachBackground, 0, 3); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("a range beyond the log has pairs %v and error %v, expected ErrOutOfRange", pairs, err)
	}
}

const mismatchedBegin, mismatchedEnd = 500, 2*blocksPerRange + 100

// buildStoreWithMismatchedBlocks returns a closed store whose blocks [mismatchedBegin, mismatchedEnd) are of
// another history. They are intact, link to each other and span three ranges.
func buildStoreWithMismatchedBlocks(t *testing.T) (string, *testPeers) {
	buildChain := func(timestampMS uint64) (directory string) {
		directory = t.TempDir()
		store := openTestStore(t, directory)
		for height := uint64(1); height <= mismatchedEnd; height++ {
			block := newEmptyBlock(height)
			block.Block.TimestampMS = timestampMS
			if height > 1 {
				block.Block.Parent = store.blocks.last.Load().Block.ComputeDigest()
			}
			assert.RequireNoError(t, store.AppendBlock(block, nil))
		}
		store.SaveSnapshot(mismatchedEnd, nil)
		assert.RequireNoError(t, store.Close())
		return directory
	}
	directory := buildChain(1)
	peers := newTestPeers(t, openTestStore(t, copyDirectory(t, directory)))
	table, mismatched := newTestChainTable(directory), newTestChainTable(buildChain(2))
	for height := uint64(mismatchedBegin); height < mismatchedEnd; height++ {
		assert.RequireNoError(t, table.Put(height, assert.RequireValue(mismatched.Read(height))))
	}
	assert.RequireNoError(t, table.Close())
	return directory, peers
}

func waitForReplacedBlocks(t *testing.T, store *Store) {
	t.Helper()
	waitUntil(t, func() error {
		for height := uint64(1); height < mismatchedEnd; height++ {
			if header, err := store.ReadHeader(height); err != nil || header.Block.TimestampMS != 1 {
				return fmt.Errorf("block %d is %+v with error %w", height, header.Block, err)
			}
		}
		return nil
	})
	waitForRepairs(t, store)
}

func TestMismatchedBlocksAreReplaced(t *testing.T) {
	t.Parallel()
	directory, peers := buildStoreWithMismatchedBlocks(t)
	waitForReplacedBlocks(t, openTestStoreWithPeers(t, directory, peers))
}

func TestCorruptMismatchedBlockIsReplaced(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{blocksPerRange + 500, blocksPerRange, blocksPerRange - 1} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			t.Parallel()
			directory, peers := buildStoreWithMismatchedBlocks(t)
			skipScrubPass(t, directory)
			table := newTestChainTable(directory)
			assert.RequireNoError(t, errors.Join(table.Put(height, []byte("damaged")), table.Close()))
			store := openTestStoreWithPeers(t, directory, peers)
			store.CheckBlock(mismatchedEnd - 1)
			waitForRepairs(t, store)
			assert.RequireNoError(t, store.verifyBlocks(1, mismatchedEnd, skipThrottling))
		})
	}
}

func TestRestartResumesReplacementOfMismatchedBlocks(t *testing.T) {
	t.Parallel()
	directory, peers := buildStoreWithMismatchedBlocks(t)
	skipScrubPass(t, directory)
	// Without its background tasks, the store leaves the files of one that was killed after one repair.
	store, highest := openTestStore(t, directory), dataRange{blockRange, mismatchedEnd / blocksPerRange}
	store.peers = peers
	store.repairer.corruption.addRange(highest)
	assert.RequireNoError(t, errors.Join(store.chainStore.repairRange(highest.number), store.Close()))
	waitForReplacedBlocks(t, openTestStoreWithPeers(t, directory, peers))
}

func TestDirectoriesDeletedUnderRunningStoreAreRestored(t *testing.T) {
	t.Parallel()
	chain := newTestChain(29, 4)
	for _, name := range []string{snapshotDirectory, "ids", chainDirectory} {
		directory := chain.buildStore(t, 3)
		store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, copyDirectory(t, directory))))
		assert.RequireNoError(t, chain.resumeStore(t, store, 4))
		assert.RequireNoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(t.TempDir(), name)))
		assert.RequireNoError(t, store.repairSnapshots())
		store.SaveSnapshot(4, encodeTestState(4))
		waitUntil(t, func() error { return checkSnapshotIsListed(store, 4) })
		assert.RequireNoError(t, store.scrubber.scrubRanges(skipThrottling))
		waitForRepairs(t, store)
		assert.RequireNoError(t, store.Close())
		assert.RequireNoError(t, chain.compareStore(t, openTestStore(t, directory), 4))
	}
}
