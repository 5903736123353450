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

// damageUnsyncedData does to each segment what a power loss may do to the bytes
// beyond its synced size.
func damageUnsyncedData(t *testing.T, random *rand.Rand, directory string, syncedSizes map[string]int64) {
	sizes := listFileSizes(t, directory, ".segment")
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		path, offset := filepath.Join(directory, name), syncedSizes[name]+random.Int64N(sizes[name]-syncedSizes[name]+1)
		switch random.IntN(6) {
		case 0:
			assert.RequireNoError(t, os.Truncate(path, offset))
		case 1:
			if syncedSizes[name] == 0 {
				assert.RequireNoError(t, os.Remove(path))
			}
		case 2: // A hole before intact data.
			editFile(t, path, func(data []byte) []byte { clear(data[offset:min(offset+512, sizes[name])]); return data })
		case 3:
			editFile(t, path, func(data []byte) []byte {
				for data = data[:offset]; int64(len(data)) < min(offset+300, durable.HeaderSize+testLimits.segmentBytes); {
					data = append(data, byte(random.Uint32()))
				}
				return data
			})
		}
	}
}

func TestRepeatedPowerLoss(t *testing.T) {
	for seed := range byte(4) {
		chain, directory, random := newTestChain(seed, 120), t.TempDir(), rand.New(rand.NewPCG(uint64(seed), 1))
		syncedSizes := make(map[string]int64)
		var snapshotHeight, durableHeight uint64
		markSynced := func(prefix string) {
			for name, size := range listFileSizes(t, filepath.Join(directory, prefix), ".segment") {
				syncedSizes[filepath.Join(prefix, name)] = size
			}
		}
		for {
			store := openTestStore(t, directory)
			if height, _ := store.GetSnapshot(); height != snapshotHeight || store.GetHeight() < durableHeight {
				t.Fatalf("seed %d: recovered snapshot %d and height %d, expected %d and at least %d", seed, height, store.GetHeight(), snapshotHeight, durableHeight)
			}
			height := store.GetHeight()
			durableHeight = height
			markSynced("blocks")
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
					markSynced("blocks")
					for _, stream := range []string{"heights", "entries", "bundles"} {
						markSynced(filepath.Join(derivedDirectory, stream))
					}
				case 1:
					var err error
					durableHeight, err = store.SyncBlocks()
					assert.RequireNoError(t, err)
					markSynced("blocks")
				}
			}
			assert.RequireNoError(t, store.Close())
			damageUnsyncedData(t, random, directory, syncedSizes)
		}
	}
}

func TestEveryTruncationOfLastBlock(t *testing.T) {
	chain := newTestChain(6, 3)
	chain.blocks[3] = testBlock{block: chain.blocks[3].block, envelopes: [][]byte{[]byte("envelope")}}
	chain.blocks[3].block.Block.Envelopes = append(chain.blocks[3].block.Block.Envelopes[:0], newTestRef(8))
	directory := chain.buildStore(t, 2)
	path := getSegmentPath(directory, "blocks", 0)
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

// checkRepair requires that damage is never served, that it stops the store if
// Open misses it, and that the next Open and a replay repair it.
func checkRepair(t *testing.T, chain *testChain, directory string, isBlockDamage bool) {
	t.Helper()
	store := openTestStore(t, directory)
	if height, _ := store.GetSnapshot(); height > 0 {
		err := chain.compareStore(t, store, chain.getHeight())
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("reading the damaged store returned %v, expected ErrCorrupt", err)
		}
		requireStopped(t, store, ErrCorrupt)
		store = openTestStore(t, directory)
	}
	if height, _ := store.GetSnapshot(); height != 0 || isBlockDamage != (store.GetHeight() < chain.getHeight()) {
		t.Fatalf("repaired store has snapshot height %d and block height %d of %d", height, store.GetHeight(), chain.getHeight())
	}
	assert.RequireNoError(t, chain.resumeStore(t, store, chain.getHeight()))
	assert.RequireNoError(t, chain.compareStore(t, store, chain.getHeight()))
	assert.RequireNoError(t, store.Close())
}

// requireStopped checks that every write fails with cause, and closes the store.
func requireStopped(t *testing.T, store *Store, cause error) {
	t.Helper()
	<-store.Failed()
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

func TestDamageInEachFile(t *testing.T) {
	chain := newTestChain(7, 30)
	intact := chain.buildStore(t, chain.getHeight())
	for name, size := range listFileSizes(t, intact, "") {
		for damage, apply := range map[string]func(path string){
			"header bit": func(path string) { flipBit(t, path, 9) },
			"middle bit": func(path string) { flipBit(t, path, size/2+durable.HeaderSize/2) },
			"last bit":   func(path string) { flipBit(t, path, size-1) },
			"truncation": func(path string) { assert.RequireNoError(t, os.Truncate(path, size-1)) },
			"removal":    func(path string) { assert.RequireNoError(t, os.Remove(path)) },
		} {
			t.Run(name+"/"+damage, func(t *testing.T) {
				directory := copyDirectory(t, intact)
				apply(filepath.Join(directory, name))
				checkRepair(t, chain, directory, strings.HasPrefix(name, "blocks"))
			})
		}
	}
}

func TestSnapshotAheadOfBlockStore(t *testing.T) {
	chain := newTestChain(8, 30)
	directory := chain.buildStore(t, 30)
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "blocks")))
	assert.RequireNoError(t, os.CopyFS(filepath.Join(directory, "blocks"), os.DirFS(filepath.Join(newTestChain(8, 20).buildStore(t, 0), "blocks"))))
	// The discarded snapshot must not return once the block store has caught up with it.
	for _, expectedHeight := range []uint64{20, 30} {
		store := openTestStore(t, directory)
		if height, _ := store.GetSnapshot(); height != 0 || store.GetHeight() != expectedHeight {
			t.Fatalf("snapshot height is %d and block height %d, expected 0 and %d", height, store.GetHeight(), expectedHeight)
		}
		assert.RequireNoError(t, chain.resumeStore(t, store, 30))
		assert.RequireNoError(t, chain.compareStore(t, store, 30))
		assert.RequireNoError(t, store.Close())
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
	assert.RequireNoError(t, os.Rename(getSegmentPath(directories[1], "derived/entries", 0), getSegmentPath(directories[0], "derived/entries", 0)))
	if entry, err := openTestStore(t, directories[0]).ReadEntry(0); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "stored hash") {
		t.Fatalf("entry is %x with error %v, expected a hash mismatch", entry, err)
	}
}

func TestFlippedBitInHashTile(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.AppendEntries(0, 0, slices.Repeat([]Entry{{Data: []byte{3}}}, TileWidth*TileWidth)))
	store.SaveSnapshot(0, nil)
	assert.RequireNoError(t, store.Close())
	flipBit(t, getSegmentPath(directory, "derived/tiles-1", 0), 4000)
	store = openTestStore(t, directory)
	if _, err := store.ReadSubtreeHash(0, TileWidth); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read returned %v, expected ErrCorrupt", err)
	}
	requireStopped(t, store, ErrCorrupt)
	if size := openTestStore(t, directory).GetSize(); size != 0 {
		t.Fatalf("repaired store has size %d, expected 0", size)
	}
}

// The damage occurs after the tile's checksum was verified and its top cached.
func TestFlippedBitUnderCachedSubtile(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.AppendEntries(0, 0, slices.Repeat([]Entry{{Data: []byte{3}}}, 2*TileWidth*TileWidth)))
	_, err := store.ReadSubtreeHash(0, TileWidth)
	assert.RequireNoError(t, err)
	flipBit(t, getSegmentPath(directory, "derived/tiles-1", 0), tileRecordSize-hashSize)
	if _, err := store.ReadSubtreeHash((TileWidth-1)*TileWidth, TileWidth*TileWidth); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read returned %v, expected ErrCorrupt", err)
	}
	requireStopped(t, store, ErrCorrupt)
}

func TestNewerFormatIsRefusedAndKept(t *testing.T) {
	directory := newTestChain(9, 5).buildStore(t, 5)
	path := getSegmentPath(directory, "blocks", 0)
	var expected []byte
	editFile(t, path, func(data []byte) []byte {
		copy(data, durable.Format{Magic: blocksFormat.Magic, Version: 2}.EncodeHeader(0))
		expected = data
		return data
	})
	if _, err := openWithLimits(directory, slog.New(slog.DiscardHandler), nil, testLimits); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatalf("Open returned %v, expected an error that names version 2", err)
	}
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("the segment changed, or has error %v", err)
	}
}

func TestFailedWriteStopsStore(t *testing.T) {
	chain := newTestChain(10, 60)
	for _, obstacle := range []string{"blocks/00000001.segment", "derived/entries/00000000.segment", "derived/ids/0000000000.run", "derived/snapshot.tmp"} {
		t.Run(obstacle, func(t *testing.T) {
			directory := t.TempDir()
			store := openTestStore(t, directory)
			assert.RequireNoError(t, os.Mkdir(filepath.Join(directory, obstacle), 0o700))
			if chain.applyBlocks(store, 0, 60) == nil {
				store.SaveSnapshot(60, encodeTestState(60))
			}
			<-store.Failed()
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
	assert.RequireNoError(t, os.Rename(filepath.Join(directory, "blocks"), filepath.Join(directory, "moved")))
	if height, err := store.SyncBlocks(); err == nil {
		t.Fatalf("SyncBlocks returned height %d without syncing the new segment's directory", height)
	}
	assert.RequireNoError(t, os.Rename(filepath.Join(directory, "moved"), filepath.Join(directory, "blocks")))
	requireStopped(t, store, syscall.ENOENT)
}

// A file size limit gives the same short write and error as a full disk. The
// limit applies to a whole process, so the writer runs in a child.
func TestFullDiskLosesNoSyncedBlock(t *testing.T) {
	const variable = "CUSTODY_TEST_FULL_DIRECTORY"
	chain := newTestChain(11, 40)
	if directory := os.Getenv(variable); directory != "" {
		store := openTestStore(t, directory)
		assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 50_000, Max: 50_000}))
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
