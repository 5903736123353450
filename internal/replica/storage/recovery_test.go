package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// writeUntilPowerLoss applies blocks with random syncs and snapshots. It returns
// the heights of the last block and the last snapshot that were reported as durable.
func (c *testChain) writeUntilPowerLoss(t *testing.T, random *rand.Rand, store *Store, disk *durabletest.Disk) (durableHeight, snapshotHeight uint64) {
	durableHeight = store.GetHeight()
	disk.CutPowerAfter(random.IntN(40))
	var err error
	for height := durableHeight + 1; height <= c.getHeight() && err == nil; height++ {
		if err = c.applyBlocks(store, height-1, height); err != nil {
			break
		}
		switch random.IntN(8) {
		case 0:
			store.SaveSnapshot(height, encodeTestState(height))
			waitUntil(t, func() error {
				select {
				case <-store.GetFailed():
					return nil
				default:
					return checkSnapshotIsListed(store, height)
				}
			})
		case 1:
			var syncedHeight uint64
			syncedHeight, err = store.SyncBlocks()
			durableHeight = max(durableHeight, syncedHeight)
		}
	}
	disk.CutPower()
	if err := errors.Join(err, store.Close()); err != nil && !errors.Is(err, durabletest.ErrPowerLost) {
		t.Fatal(err)
	}
	for _, info := range store.ListSnapshots() {
		snapshotHeight = info.Height
	}
	return durableHeight, snapshotHeight
}

// The store has no peers, so it cannot repair what it fails to sync.
func TestRepeatedPowerLoss(t *testing.T) {
	for seed := range suite.SelectCount(2, 6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			chain, disk, random := newTestChain(byte(seed), 80), durabletest.NewDisk(t, seed), rand.New(rand.NewPCG(seed, 1))
			for durableHeight, snapshotHeight := uint64(0), uint64(0); ; {
				store := openTestStore(t, disk.Directory)
				if height, _ := store.GetSnapshot(); height < snapshotHeight || store.GetHeight() < durableHeight {
					t.Fatalf("recovered snapshot %d and height %d, expected at least %d and %d", height, store.GetHeight(), snapshotHeight, durableHeight)
				}
				height := store.GetHeight()
				assert.RequireNoError(t, chain.resumeStore(t, store, height))
				assert.RequireNoError(t, chain.compareStore(t, store, height))
				if height == chain.getHeight() {
					return
				}
				durableHeight, snapshotHeight = chain.writeUntilPowerLoss(t, random, store, disk)
				disk.Restart([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[random.IntN(2)])
			}
		})
	}
}

func TestReplayDoesNotGrowFiles(t *testing.T) {
	chain := newTestChain(12, 40)
	directory := chain.buildStore(t, 10)
	expected := listFileSizes(t, directory, ".segment")
	store := openTestStore(t, directory)
	assert.RequireNoError(t, chain.resumeStore(t, store, 40))
	if actual := listFileSizes(t, directory, ".segment"); !maps.Equal(actual, expected) {
		t.Fatalf("segments have sizes %v, expected %v", actual, expected)
	}
}

func TestCorruptSnapshotFallsBackToPrevious(t *testing.T) {
	chain := newTestChain(8, 30)
	directory := chain.buildStore(t, 10)
	store := openTestStore(t, directory)
	assert.RequireNoError(t, chain.resumeStore(t, store, 30))
	store.SaveSnapshot(30, encodeTestState(30))
	assert.RequireNoError(t, store.Close())
	for _, heights := range [][2]uint64{{30, 10}, {10, 0}} {
		flipBit(t, getSnapshotPath(directory, heights[0]), 40)
		store = openTestStore(t, directory)
		if height, _ := store.GetSnapshot(); height != heights[1] || store.GetHeight() != 30 {
			t.Fatalf("snapshot height is %d and block height %d, expected %d and 30", height, store.GetHeight(), heights[1])
		}
		assert.RequireNoError(t, chain.resumeStore(t, store, 30))
		assert.RequireNoError(t, chain.compareStore(t, store, 30))
		assert.RequireNoError(t, store.Close())
	}
}

func TestEveryTruncationOfLastBlock(t *testing.T) {
	chain := newTestChain(6, 3)
	chain.blocks[3] = testBlock{block: chain.blocks[3].block, envelopes: [][]byte{[]byte("envelope")}}
	chain.blocks[3].block.Block.Envelopes = append(chain.blocks[3].block.Block.Envelopes[:0], newTestRef(8))
	directory := chain.buildStore(t, 2)
	path := getSegmentPath(directory, "chain", 0)
	intact, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	for missingCount := 1; missingCount < 8+50; missingCount++ {
		assert.RequireNoError(t, os.WriteFile(path, intact[:len(intact)-missingCount], 0o600))
		store := openTestStore(t, directory)
		if height, _ := store.GetSnapshot(); height != 2 || store.GetHeight() != 2 {
			t.Fatalf("without %d bytes, snapshot height is %d and block height %d, expected 2", missingCount, height, store.GetHeight())
		}
		assert.RequireNoError(t, store.Close())
	}
}

// requireStopped checks that every write fails with cause, and closes the store.
func requireStopped(t *testing.T, store *Store, cause error) {
	t.Helper()
	<-store.GetFailed()
	size, height := store.GetSize(), store.GetHeight()
	store.SaveSnapshot(height, &paged.Snapshot{Root: []byte("after the failure")})
	_, syncErr := store.SyncBlocks()
	for i, err := range []error{syncErr, store.AppendBlock(newEmptyBlock(height+1), nil), store.AppendEntries(0, 0, []Entry{{Data: []byte{3}}}), store.Err(), store.Close()} {
		if !errors.Is(err, cause) {
			t.Errorf("call %d on a stopped store returned %v, expected %v", i, err, cause)
		}
	}
	if store.GetSize() != size || store.GetHeight() != height {
		t.Error("a stopped store grew")
	}
}

// Files of another log have valid checksums, so only hashes can tell them apart.
func TestEntriesMustMatchTheirHashes(t *testing.T) {
	var directories [2]string
	for i := range directories {
		directories[i] = t.TempDir()
		store := openTestStore(t, directories[i])
		entries := make([]Entry, TileWidth)
		for j := range entries {
			entries[j].Data = []byte{byte(3 + i), byte(j)}
		}
		assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
		store.SaveSnapshot(0, nil)
		assert.RequireNoError(t, store.Close())
	}
	assert.RequireNoError(t, os.Rename(getSegmentPath(directories[1], "log/level-0", 0), getSegmentPath(directories[0], "log/level-0", 0)))
	if entry, err := openTestStore(t, directories[0]).ReadEntry(0); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "match its digest") {
		t.Fatalf("entry is %x with error %v, expected a hash mismatch", entry, err)
	}
}

func TestNewerFormatIsRefusedAndKept(t *testing.T) {
	directory := newTestChain(9, 5).buildStore(t, 5)
	path := getSegmentPath(directory, "chain", 0)
	var expected []byte
	editFile(t, path, func(data []byte) []byte {
		copy(data, durable.Format{Magic: chainFormat.Magic, Version: 3}.EncodeHeader(0))
		expected = data
		return data
	})
	if _, err := openWithLimits(t.Context(), directory, Options{Owner: testOwner, Logger: slog.New(slog.DiscardHandler)}, testLimits); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("Open returned %v, expected an error that names version 3", err)
	}
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("the segment changed, or has error %v", err)
	}
}

func TestFailedWriteStopsStore(t *testing.T) {
	chain := newTestChain(10, 60)
	for _, blockingPath := range []string{"chain/00000000.segment", "log/level-0/00000000.segment", "attachments/00000000.segment", "ids/0000000000.run", "snapshots/0000000000000060.snapshot.tmp"} {
		t.Run(blockingPath, func(t *testing.T) {
			directory := t.TempDir()
			store := openTestStore(t, directory)
			assert.RequireNoError(t, os.MkdirAll(filepath.Join(directory, blockingPath), 0o700))
			if chain.applyBlocks(store, 0, 60) == nil {
				store.SaveSnapshot(60, encodeTestState(60))
			}
			<-store.GetFailed()
			var cause syscall.Errno
			if !errors.As(store.Err(), &cause) || !strings.Contains(store.Err().Error(), blockingPath) {
				t.Fatalf("error is %q, expected it to name %s and the system error", store.Err(), blockingPath)
			}
			// Writes must not resume when the cause is gone.
			assert.RequireNoError(t, os.Remove(filepath.Join(directory, blockingPath)))
			requireStopped(t, store, cause)
			store = openTestStore(t, directory)
			assert.RequireNoError(t, chain.resumeStore(t, store, 60))
			assert.RequireNoError(t, chain.compareStore(t, store, 60))
		})
	}
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(1), nil))
	var hasFailed atomic.Bool
	durabletest.SetSyncHook(t, directory, func(file *os.File) error {
		if file.Name() == filepath.Join(directory, "chain") && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	if height, err := store.SyncBlocks(); err == nil {
		t.Fatalf("SyncBlocks returned height %d without syncing the new segment's directory", height)
	}
	requireStopped(t, store, syscall.EIO)
}

// A file size limit gives the same short write and error as a full disk. The
// limit applies to a whole process, so the writer runs in a child.
func TestFullDiskLosesNoSyncedBlock(t *testing.T) {
	const variable = "CUSTODY_TEST_FULL_DIRECTORY"
	chain := newTestChain(11, 40)
	if directory := os.Getenv(variable); directory != "" {
		store := openTestStore(t, directory)
		assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 840_000, Max: 840_000}))
		var durableHeight uint64
		for chain.applyBlocks(store, durableHeight, durableHeight+1) == nil {
			var err error
			durableHeight, err = store.SyncBlocks()
			assert.RequireNoError(t, err)
		}
		requireStopped(t, store, syscall.EFBIG)
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "acknowledged"), binary.BigEndian.AppendUint64(nil, durableHeight), 0o600))
		return
	}
	directory := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+directory)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("writer failed: %v\n%s", err, output)
	}
	acknowledged, err := os.ReadFile(filepath.Join(directory, "acknowledged"))
	assert.RequireNoError(t, err)
	store := openTestStore(t, directory)
	if expected := binary.BigEndian.Uint64(acknowledged); expected == 0 || store.GetHeight() < expected {
		t.Fatalf("store has height %d, expected at least %d and above 0", store.GetHeight(), expected)
	}
	assert.RequireNoError(t, chain.resumeStore(t, store, 40))
	assert.RequireNoError(t, chain.compareStore(t, store, 40))
}

// The store finds every record in the page cache, where its earlier process left them, so it fetches none.
func TestSnapshotSyncMakesExistingRecordsDurable(t *testing.T) {
	t.Parallel()
	chain, disk := newTestChain(4, 12), durabletest.NewDisk(t, 1)
	source := openTestStore(t, chain.buildStore(t, 12))
	store := openTestStore(t, disk.Directory)
	assert.RequireNoError(t, errors.Join(chain.applyBlocks(store, 0, 12), store.Close()))
	assert.RequireNoError(t, InstallSnapshot(disk.Directory, assert.RequireValue(source.ReadSnapshot(12))))
	store = openTestStoreWithPeers(t, disk.Directory, newTestPeers(t, source))
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, store.Close())
	disk.CutPower()
	disk.Restart(durabletest.LoseAllWrites)
	assert.RequireNoError(t, chain.compareStore(t, openTestStore(t, disk.Directory), 12))
}

func TestOpenWaitsForFourSyncsInSeries(t *testing.T) {
	t.Parallel()
	directory := newTestChain(1, 60).buildStore(t, 50)
	count := durabletest.CountSerialSyncs(t, directory, func(t *testing.T, stopCounting func()) {
		openTestStore(t, directory)
		stopCounting()
	})
	if count != 4 {
		t.Errorf("the store waited for %d syncs in series, expected 1 for the chain, 1 for the log and 2 for the index's manifest", count)
	}
}
