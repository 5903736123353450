package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// syncedFiles holds the content of each segment at its last fsync.
type syncedFiles map[string][]byte

func (f syncedFiles) recordSync(t *testing.T, directory string, tables ...string) {
	for name := range listFileSizes(t, directory, ".segment") {
		if slices.ContainsFunc(tables, func(table string) bool { return strings.HasPrefix(name, table) }) {
			f[name] = assert.RequireValue(os.ReadFile(filepath.Join(directory, name)))
		}
	}
}

// damageUnsyncedData does to each segment what a power loss may do: any written
// sector, and the size, can keep its last synced value.
func (f syncedFiles) damageUnsyncedData(t *testing.T, random *rand.Rand, directory string) {
	const sectorSize = 512
	for _, name := range slices.Sorted(maps.Keys(listFileSizes(t, directory, ".segment"))) {
		if f[name] == nil && random.IntN(4) == 0 {
			assert.RequireNoError(t, os.Remove(filepath.Join(directory, name)))
			continue
		}
		editFile(t, filepath.Join(directory, name), func(data []byte) []byte {
			synced, lossPercent := append(bytes.Clone(f[name]), make([]byte, len(data)-len(f[name]))...), random.IntN(30)
			for offset := 0; offset < len(data); offset += sectorSize {
				if random.IntN(100) < lossPercent {
					copy(data[offset:min(offset+sectorSize, len(data))], synced[offset:])
				}
			}
			return data[:len(data)-random.IntN(2)*random.IntN(len(data)-len(f[name])+1)]
		})
	}
}

func TestRepeatedPowerLoss(t *testing.T) {
	for seed := range byte(4) {
		chain, directory, random, synced := newTestChain(seed, 120), t.TempDir(), rand.New(rand.NewPCG(uint64(seed), 1)), syncedFiles{}
		var snapshotHeight, durableHeight uint64
		for {
			store := openTestStore(t, directory)
			if height, _ := store.GetSnapshot(); height != snapshotHeight || store.GetHeight() < durableHeight {
				t.Fatalf("seed %d: recovered snapshot %d and height %d, expected %d and at least %d", seed, height, store.GetHeight(), snapshotHeight, durableHeight)
			}
			height := store.GetHeight()
			durableHeight = height
			synced.recordSync(t, directory, "chain")
			assert.RequireNoError(t, chain.resumeStore(t, store, height))
			assert.RequireNoError(t, chain.compareStore(t, store, height))
			if height == chain.getHeight() {
				break
			}
			for end := min(height+1+random.Uint64N(30), chain.getHeight()); height < end; height++ {
				assert.RequireNoError(t, chain.applyBlocks(store, height, height+1))
				switch random.IntN(12) {
				case 0:
					store.SaveSnapshot(height+1, encodeTestState(height+1))
					snapshotHeight, durableHeight = height+1, height+1
					synced.recordSync(t, directory, "chain", "log", "attachments")
				case 1:
					durableHeight = assert.RequireValue(store.SyncBlocks())
					synced.recordSync(t, directory, "chain")
				}
			}
			assert.RequireNoError(t, store.Close())
			synced.damageUnsyncedData(t, random, directory)
		}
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

func TestDamagedSnapshotFallsBackToPrevious(t *testing.T) {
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
	store.SaveSnapshot(height, []byte("after the failure"))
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
		copy(data, durable.Format{Magic: chainFormat.Magic, Version: 2}.EncodeHeader(0))
		expected = data
		return data
	})
	if _, err := openWithLimits(t.Context(), directory, nil, slog.New(slog.DiscardHandler), nil, testLimits); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatalf("Open returned %v, expected an error that names version 2", err)
	}
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("the segment changed, or has error %v", err)
	}
}

func TestFailedWriteStopsStore(t *testing.T) {
	chain := newTestChain(10, 60)
	for _, obstacle := range []string{"chain/00000000.segment", "log/level-0/00000000.segment", "attachments/00000000.segment", "ids/0000000000.run", "snapshots/0000000000000060.snapshot.tmp"} {
		t.Run(obstacle, func(t *testing.T) {
			directory := t.TempDir()
			store := openTestStore(t, directory)
			assert.RequireNoError(t, os.MkdirAll(filepath.Join(directory, obstacle), 0o700))
			if chain.applyBlocks(store, 0, 60) == nil {
				store.SaveSnapshot(60, encodeTestState(60))
			}
			<-store.GetFailed()
			var cause syscall.Errno
			if !errors.As(store.Err(), &cause) || !strings.Contains(store.Err().Error(), obstacle) {
				t.Fatalf("error is %q, expected it to name %s and the system error", store.Err(), obstacle)
			}
			// Writes must not resume when the cause is gone.
			assert.RequireNoError(t, os.Remove(filepath.Join(directory, obstacle)))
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
	assert.RequireNoError(t, os.Rename(filepath.Join(directory, "chain"), filepath.Join(directory, "moved")))
	if height, err := store.SyncBlocks(); err == nil {
		t.Fatalf("SyncBlocks returned height %d without syncing the new segment's directory", height)
	}
	assert.RequireNoError(t, os.Rename(filepath.Join(directory, "moved"), filepath.Join(directory, "chain")))
	requireStopped(t, store, syscall.ENOENT)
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
