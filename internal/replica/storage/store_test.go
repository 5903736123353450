package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestReopenResumesFromSnapshot(t *testing.T) {
	chain := newTestChain(1, 80)
	store := openTestStore(t, chain.buildStore(t, 50))
	if height, _ := store.GetSnapshot(); height != 50 || store.GetHeight() != 80 {
		t.Fatalf("snapshot height is %d and block height %d, expected 50 and 80", height, store.GetHeight())
	}
	assert.RequireNoError(t, chain.resumeStore(t, store, 80))
	assert.RequireNoError(t, chain.compareStore(t, store, 80))
	envelope, err := store.ReadEnvelope(7, len(chain.blocks[7].envelopes))
	if !errors.Is(err, ErrOutOfRange) {
		t.Fatalf("envelope past the end of a block is %x with error %v", envelope, err)
	}
}

func TestSnapshotDuringReplay(t *testing.T) {
	chain := newTestChain(2, 40)
	directory := chain.buildStore(t, 10)
	store := openTestStore(t, directory)
	assert.RequireNoError(t, chain.resumeStore(t, store, 25))
	store.SaveSnapshot(25, encodeTestState(25))
	assert.RequireNoError(t, store.Close())
	store = openTestStore(t, directory)
	assert.RequireNoError(t, chain.resumeStore(t, store, 40))
	assert.RequireNoError(t, chain.compareStore(t, store, 40))
}

// The tree has two full branches of level 3, and is reopened on both sides of each kind of boundary.
func TestEveryNodeMatchesReference(t *testing.T) {
	directory, expectedNodes := t.TempDir(), make(map[compact.NodeID][32]byte)
	reference := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
	store := openTestStore(t, directory)
	for _, size := range []uint64{0, 1, 16, 17, 255, 256, 257, 65535, 65536, 65537, 140_000} {
		var entries []Entry
		for index := store.GetSize(); index < size; index++ {
			data := binary.BigEndian.AppendUint64([]byte{3}, index)
			entries = append(entries, Entry{Data: data})
			assert.RequireNoError(t, reference.Append(rfc6962.DefaultHasher.HashLeaf(data), func(id compact.NodeID, hash []byte) { expectedNodes[id] = [32]byte(hash) }))
		}
		assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
		store.SaveSnapshot(0, nil)
		assert.RequireNoError(t, store.Close())
		store = openTestStore(t, directory)
		expectedRoot, err := reference.GetRootHash(nil)
		assert.RequireNoError(t, err)
		if size == 0 {
			expectedRoot = rfc6962.DefaultHasher.EmptyRoot()
		}
		if actualSize, root := store.GetTreeHead(); actualSize != size || !bytes.Equal(root[:], expectedRoot) {
			t.Fatalf("tree has size %d and root %x, expected %d and %x", actualSize, root, size, expectedRoot)
		}
	}
	for level := range uint(18) {
		for index := range store.GetSize() >> level {
			hash, err := store.ReadSubtreeHash(index<<level, (index+1)<<level)
			if expected := expectedNodes[compact.NewNodeID(level, index)]; err != nil || hash != expected {
				t.Fatalf("node %d of level %d is %x with error %v, expected %x", index, level, hash, err, expected)
			}
		}
	}
}

func TestInvalidReadsDoNotStopStore(t *testing.T) {
	chain := newTestChain(3, 10)
	store := openTestStore(t, chain.buildStore(t, 10))
	size := store.GetSize()
	var readErrors []error
	for _, leaves := range [][2]uint64{{0, 0}, {5, 4}, {0, size + 1}, {1, 3}, {4, 9}, {1 << 63, 1<<64 - 1}} {
		_, err := store.ReadSubtreeHash(leaves[0], leaves[1])
		readErrors = append(readErrors, err)
	}
	_, entryErr := store.ReadEntry(size)
	_, recordsErr := store.ReadRecords([]uint64{0, 1<<64 - 1})
	_, headerErr := store.ReadHeader(0)
	_, _, blockErr := store.ReadBlock(11)
	_, envelopeErr := store.ReadEnvelope(1, -1)
	for i, err := range append(readErrors, entryErr, recordsErr, headerErr, blockErr, envelopeErr) {
		if !errors.Is(err, ErrOutOfRange) {
			t.Errorf("read %d returned %v, expected ErrOutOfRange", i, err)
		}
	}
	assert.RequireNoError(t, store.Err())
}

func TestInvalidWritesStopStore(t *testing.T) {
	newBlock := func(height uint64, size uint32) protocol.FinalizedBlock {
		return protocol.FinalizedBlock{Block: &protocol.Block{Version: protocol.BlockVersion2, Height: height, Envelopes: []protocol.EnvelopeRef{{Origin: 1, Size: size}}}}
	}
	envelopes := [][]byte{[]byte("four")}
	for name, write := range map[string]func(*Store) error{
		"height gap":       func(s *Store) error { return s.AppendBlock(newBlock(3, 4), envelopes) },
		"repeated height":  func(s *Store) error { return s.AppendBlock(newBlock(1, 4), envelopes) },
		"envelope size":    func(s *Store) error { return s.AppendBlock(newBlock(2, 5), envelopes) },
		"missing envelope": func(s *Store) error { return s.AppendBlock(newBlock(2, 4), nil) },
		"empty entry":      func(s *Store) error { return s.AppendEntries(1, 0, []Entry{{}}) },
		"oversized entry":  func(s *Store) error { return s.AppendEntries(1, 0, []Entry{{Data: make([]byte, MaxEntrySize+1)}}) },
		"unindexed ID":     func(s *Store) error { return s.AppendEntries(1, 0, []Entry{{Data: newRequestEntry("a").Data}}) },
		"snapshot height":  func(s *Store) error { s.SaveSnapshot(2, nil); return s.Err() },
	} {
		store := openTestStore(t, t.TempDir())
		assert.RequireNoError(t, store.AppendBlock(newBlock(1, 4), envelopes))
		if err := write(store); err == nil || store.Err() == nil || store.GetHeight() != 1 || store.GetSize() != 0 {
			t.Errorf("%s: error is %v, height %d and size %d; expected a stop with no change", name, err, store.GetHeight(), store.GetSize())
		}
	}
}

func TestLargestEntriesSurviveReopen(t *testing.T) {
	directory, source := t.TempDir(), rand.NewChaCha8([32]byte{})
	store, err := Open(directory, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	assert.RequireNoError(t, err)
	entries := make([]Entry, TileWidth+fanOut+1)
	for i := range entries {
		entries[i].Data = make([]byte, MaxEntrySize)
		_, _ = source.Read(entries[i].Data[1:])
	}
	assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
	store.SaveSnapshot(0, nil)
	assert.RequireNoError(t, store.Close())
	store, err = Open(directory, slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	defer store.Close()
	for i := range entries {
		if data, err := store.ReadEntry(uint64(i)); err != nil || !bytes.Equal(data, entries[i].Data) {
			t.Fatalf("entry %d differs, or has error %v", i, err)
		}
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	if _, err := Open(directory, slog.New(slog.DiscardHandler), nil); err == nil {
		t.Fatal("a second Open succeeded")
	}
	assert.RequireNoError(t, store.Close())
	if err := store.AppendEntries(0, 0, []Entry{{Data: []byte{3}}}); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("write after Close returned %v, expected os.ErrClosed", err)
	}
	openTestStore(t, directory)
}

func TestCollidingIDsStayDistinct(t *testing.T) {
	// A birthday search found this collision for the zero key.
	const first, second = "payout-1404843", "payout-23250020"
	directory := t.TempDir()
	setFingerprintKey(t, directory, [16]byte{})
	store := openTestStore(t, directory)
	if store.ids.ComputeFingerprint([]byte(first)) == openTestStore(t, t.TempDir()).ids.ComputeFingerprint([]byte(first)) {
		t.Fatal("a new store has the zero fingerprint key")
	}
	if store.ids.ComputeFingerprint([]byte(first)) != store.ids.ComputeFingerprint([]byte(second)) {
		t.Fatal("the IDs do not collide")
	}
	checkMatches := func(expected ...Match) {
		t.Helper()
		// The first pass reads the memtable, and the second a run.
		for range 2 {
			matches, err := store.ResolveProbe(store.ProbeRequests([][]byte{[]byte(second), []byte(first)}))
			if err != nil || !areMatchesEqual(matches, expected) {
				t.Fatalf("matches are %v with error %v, expected %v", matches, err, expected)
			}
			store.SaveSnapshot(0, nil)
			assert.RequireNoError(t, store.Close())
			store = openTestStore(t, directory)
		}
	}
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry(first)}))
	checkMatches(Match{Position: 1, Index: 0})
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry(second)}))
	checkMatches(Match{Position: 0, Index: 1}, Match{Position: 1, Index: 0})
}

func TestProbeOfAnyAgeIsExact(t *testing.T) {
	chain := newTestChain(4, 80)
	// The index has pairs of the blocks above the snapshot before they are replayed.
	store := openTestStore(t, chain.buildStore(t, 5))
	var probes []*Probe
	for height := uint64(5); height < 80; height += 5 {
		probes = append(probes, store.ProbeRequests(chain.ids))
		assert.RequireNoError(t, chain.applyBlocks(store, height, height+5))
		var expected []Match
		for index := range store.GetSize() {
			if chain.ids[index] != nil {
				expected = append(expected, Match{Position: int(index), Index: index})
			}
		}
		for _, probe := range []*Probe{probes[0], probes[len(probes)/2], probes[len(probes)-1]} {
			if matches, err := store.ResolveProbe(probe); err != nil || !areMatchesEqual(matches, expected) {
				t.Fatalf("at height %d a probe has %d matches and error %v, expected %d", height+5, len(matches), err, len(expected))
			}
		}
	}
}

func TestReadsAndSyncsDuringAppends(t *testing.T) {
	chain, store := newTestChain(5, 200), openTestStore(t, t.TempDir())
	done := make(chan struct{})
	var readers sync.WaitGroup
	runUntilDone := func(step func() error) {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	runUntilDone(func() error { _, err := store.SyncBlocks(); return err })
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		runUntilDone(func() error {
			size := store.GetSize()
			if size == 0 {
				return nil
			}
			index := size - 1 - random.Uint64N(size)>>random.IntN(12)
			records, recordsErr := store.ReadRecords([]uint64{index})
			root, hashErr := store.ReadSubtreeHash(0, index+1)
			foundIndex, found, findErr := store.FindRequest(chain.ids[index])
			if err := errors.Join(recordsErr, hashErr, findErr); err != nil {
				return err
			}
			if !reflect.DeepEqual(records[0], chain.records[index]) || !bytes.Equal(root[:], chain.reference.HashAt(index+1)) ||
				found != (chain.ids[index] != nil) || found && foundIndex != index {
				return errors.New("a concurrent read gave a wrong answer")
			}
			return nil
		})
	}
	for height := uint64(0); height < 200; height += 20 {
		if err := chain.applyBlocks(store, height, height+20); err != nil {
			t.Error(err)
		}
		store.SaveSnapshot(height+20, encodeTestState(height+20))
	}
	close(done)
	readers.Wait()
	assert.RequireNoError(t, chain.compareStore(t, store, 200))
	if byteCount := store.blocks.recent.byteCount; byteCount > testLimits.blockCacheBytes {
		t.Errorf("the block cache holds %d bytes, expected at most %d", byteCount, testLimits.blockCacheBytes)
	}
}
