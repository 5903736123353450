package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const segmentEnd, retainedBlockCount = 4 * blocksPerRange, 4 * blocksPerRange

// testLimits make a few thousand entries span many runs and evictions.
var testLimits = limits{
	chainSegmentSize: segmentEnd, retainedBlockCount: retainedBlockCount, snapshotScrubInterval: 10 * time.Second,
	filesPerInventoryStep: 100,
	logSegmentSize:        SegmentSize,
	blockCacheBytes:       16 << 10,
	cacheSlots:            2,
	held:                  heldLimits{segmentSize: 8, byteCount: 32 << 10},
	minJoinerGap:          maxTreeSize,
	ids:                   idindex.Limits{MemtablePairs: 256, UnpartitionedRunPairs: 600, FilterBytes: 1 << 20},
}

var testOwner = Owner{protocol.Digest{1}, 1}

func openTestStore(t testing.TB, directory string) *Store {
	t.Helper()
	return openTestStoreWithPeers(t, directory, nil)
}

func openTestStoreWithPeers(t testing.TB, directory string, peers Peers) *Store {
	t.Helper()
	return openTestStoreWithLimits(t, directory, peers, testLimits)
}

func openTestStoreWithLimits(t testing.TB, directory string, peers Peers, sizes limits) *Store {
	t.Helper()
	store, err := openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, sizes)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	assert.RequireNoError(t, store.Start())
	return store
}

func newTestChainTable(directory string) *durable.Table { return newChainTable(directory, segmentEnd) }

// setFingerprintKey gives the new store in directory a known key.
func setFingerprintKey(t testing.TB, directory string, key [16]byte) {
	assert.RequireNoError(t, durable.CreateDirectory(filepath.Join(directory, "ids")))
	assert.RequireNoError(t, durable.WriteDocument(filepath.Join(directory, "ids", "manifest"), durable.Format{Magic: "CSTDIMAN", Version: 2}, key[:]))
}

func newRequestEntry(id string) Entry {
	request := receipt.RequestEntry{KeyID: []byte("key"), RequestID: []byte(id), SubmitterID: []byte("submitter")}
	return Entry{Data: request.Append(nil), RequestID: request.RequestID, KeyNumber: 1}
}

type testBlock struct {
	block     protocol.FinalizedBlock
	envelopes [][]byte
	entries   [][]Entry
	// size is the tree size after the block.
	size uint64
}

// testChain is a chain of blocks and the log that it must produce.
type testChain struct {
	blocks    []testBlock // blocks[0] stands for height 0
	records   []Record
	ids       [][]byte
	reference *testonly.Tree
}

func newTestChain(seed byte, blockCount int) *testChain {
	return newTestChainWithEntries(seed, blockCount, nil)
}

// newTestChainWithEntries puts each element of fixed at its index in the log.
func newTestChainWithEntries(seed byte, blockCount int, fixed map[int]Entry) *testChain {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	generateBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data)
		return data
	}
	chain := &testChain{blocks: make([]testBlock, 1), reference: testonly.New(rfc6962.DefaultHasher)}
	for height := 1; height <= blockCount; height++ {
		next := testBlock{block: protocol.FinalizedBlock{Block: &protocol.Block{Version: protocol.BlockVersion2, Height: uint64(height), View: uint64(2 * height)}}, envelopes: [][]byte{}}
		if height > 1 {
			next.block.Block.Parent = chain.blocks[height-1].block.Block.ComputeDigest()
		}
		if height%3 != 0 {
			next.block.Certificate = generateBytes(350)
		}
		for range random.IntN(4) {
			envelope := protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(0), generateBytes(100+random.IntN(3000)))
			entries := make([]Entry, random.IntN(80))
			for i := range entries {
				entries[i] = newRequestEntry(fmt.Sprintf("id-%d-%d", seed, len(chain.records)))
				if random.IntN(10) == 0 {
					entries[i] = Entry{Data: append([]byte{32}, generateBytes(random.IntN(600))...)}
				}
				if len(chain.records) == 100 { // All later requests are stored without their public key.
					entries[i] = Entry{Data: (&receipt.ActivationEntry{KeyID: []byte("key")}).Append(nil)}
				}
				if entry, isFixed := fixed[len(chain.records)]; isFixed {
					entries[i] = entry
				}
				record := Record{Entry: entries[i].Data}
				if offset := random.IntN(len(envelope)); random.IntN(8) != 0 {
					record.Attachment = envelope[offset:min(offset+1+random.IntN(90), len(envelope))]
					entries[i].AttachmentOffset, entries[i].Attachment = offset, record.Attachment
				}
				chain.records, chain.ids = append(chain.records, record), append(chain.ids, entries[i].RequestID)
				chain.reference.AppendData(record.Entry)
			}
			ref := newTestRef(len(envelope))
			ref.Digest = assert.RequireValue(protocol.ParseEnvelope(envelope)).Digest
			next.envelopes, next.entries = append(next.envelopes, envelope), append(next.entries, entries)
			next.block.Block.Envelopes = append(next.block.Block.Envelopes, ref)
		}
		next.size = chain.reference.Size()
		chain.blocks = append(chain.blocks, next)
	}
	return chain
}

func (c *testChain) getHeight() uint64 { return uint64(len(c.blocks) - 1) }

// applyBlocks appends the entries of the blocks above from, up to and including
// to, and those of the blocks that the store lacks.
func (c *testChain) applyBlocks(store *Store, from, to uint64) error {
	for height := from + 1; height <= to; height++ {
		next := c.blocks[height]
		if height > store.GetHeight() {
			if err := store.AppendBlock(next.block, next.envelopes); err != nil {
				return err
			}
		}
		for position, entries := range next.entries {
			if err := store.AppendEntries(height, position, entries); err != nil {
				return err
			}
		}
		if next.size > 0 { // Reading the root writes the tree, as in package chain.
			if _, err := store.ReadSubtreeHash(0, next.size); err != nil {
				return err
			}
		}
	}
	return nil
}

func encodeTestState(height uint64) *paged.Snapshot {
	return &paged.Snapshot{Root: fmt.Appendf(nil, "state at %d", height)}
}

// buildStore writes the whole chain, with a snapshot at snapshotHeight, and closes the store.
func (c *testChain) buildStore(t testing.TB, snapshotHeight uint64) (directory string) {
	directory = t.TempDir()
	store := openTestStore(t, directory)
	assert.RequireNoError(t, c.applyBlocks(store, 0, snapshotHeight))
	store.SaveSnapshot(snapshotHeight, encodeTestState(snapshotHeight))
	assert.RequireNoError(t, c.applyBlocks(store, snapshotHeight, c.getHeight()))
	assert.RequireNoError(t, store.Close())
	return directory
}

// resumeStore checks the snapshot of a store just opened, and brings it to the given height.
func (c *testChain) resumeStore(t testing.TB, store *Store, to uint64) error {
	t.Helper()
	height, state := store.GetSnapshot()
	if height > 0 && !state.Equal(encodeTestState(height)) || height > store.GetHeight() || store.GetSize() != c.blocks[height].size {
		t.Fatalf("snapshot has height %d and state %v, but the store has height %d and size %d", height, state, store.GetHeight(), store.GetSize())
	}
	return c.applyBlocks(store, height, to)
}

// compareStore reads everything up to height. It fails the test on a wrong
// answer, and returns the first error.
func (c *testChain) compareStore(t testing.TB, store *Store, height uint64) error {
	t.Helper()
	size := c.blocks[height].size
	if actualSize, root := store.GetTreeHead(); actualSize != size || !bytes.Equal(root[:], c.reference.HashAt(size)) {
		t.Fatalf("tree has size %d and root %x, expected %d and %x", actualSize, root, size, c.reference.HashAt(size))
	}
	for _, expected := range c.blocks[1 : height+1] {
		block, envelopes, err := store.ReadBlock(expected.block.Block.Height)
		if err != nil {
			return err
		}
		if !reflect.DeepEqual(block, expected.block) || !reflect.DeepEqual(envelopes, expected.envelopes) {
			t.Fatalf("block %d differs from the appended one", expected.block.Block.Height)
		}
	}
	var indexes []uint64
	var expectedMatches []Match
	for index := range size {
		indexes = append(indexes, index)
		if c.ids[index] != nil {
			expectedMatches = append(expectedMatches, Match{Position: int(index), Index: index})
		}
	}
	records, err := store.ReadRecords(indexes)
	if err != nil {
		return err
	}
	for index, record := range records {
		if !bytes.Equal(record.Entry, c.records[index].Entry) || !bytes.Equal(record.Attachment, c.records[index].Attachment) {
			t.Fatalf("record %d is %x, expected %x", index, record, c.records[index])
		}
	}
	openings, err := store.ReadOpenings(indexes)
	if err != nil {
		return err
	}
	for index, opening := range openings {
		if record := c.records[index]; (&leaf{data: record.Entry}).isRequest() && !bytes.Equal(opening, record.Attachment) {
			t.Fatalf("opening %d is %x, expected %x", index, opening, record.Attachment)
		}
	}
	// The IDs above size must not match, although the index may have their pairs.
	matches, err := store.ResolveProbe(store.ProbeRequests(c.ids))
	if err != nil {
		return err
	}
	if !areMatchesEqual(matches, expectedMatches) {
		t.Fatalf("got %d matches, which differ from the %d expected", len(matches), len(expectedMatches))
	}
	for _, match := range matches {
		if expected := c.records[match.Index]; !bytes.Equal(match.Entry, expected.Entry) || !bytes.Equal(match.Salt, expected.Attachment[:min(len(expected.Attachment), receipt.SaltSize)]) {
			t.Fatalf("match of entry %d has salt %x, expected that of %x", match.Index, match.Salt, expected)
		}
	}
	for end := uint64(1); end <= size; end += 13 {
		root, err := store.ReadSubtreeHash(0, end)
		if err != nil {
			return err
		}
		if !bytes.Equal(root[:], c.reference.HashAt(end)) {
			t.Fatalf("root of size %d is %x, expected %x", end, root, c.reference.HashAt(end))
		}
	}
	return nil
}

func areMatchesEqual(actual, expected []Match) bool {
	return slices.EqualFunc(actual, expected, func(a, b Match) bool { return a.Position == b.Position && a.Index == b.Index })
}

// listFileSizes returns the size of each file whose path, relative to directory, has the given suffix.
func listFileSizes(t testing.TB, directory, suffix string) map[string]int64 {
	sizes := make(map[string]int64)
	assert.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() || !strings.HasSuffix(path, suffix) {
			return err
		}
		info, err := file.Info()
		if err == nil {
			sizes[path] = info.Size()
		}
		return err
	}))
	return sizes
}

func copyDirectory(t testing.TB, source string) string {
	destination := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func editFile(t testing.TB, path string, edit func(data []byte) []byte) {
	data, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, os.WriteFile(path, edit(data), 0o600))
}

func flipBit(t testing.TB, path string, offset int64) {
	// A running store must not see a truncated file, as it could with editFile.
	file := assert.RequireValue(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	var value [1]byte
	assert.RequireValue(file.ReadAt(value[:], offset))
	value[0] ^= 1 << (offset % 8)
	_, err := file.WriteAt(value[:], offset)
	assert.RequireNoError(t, err)
}

// corruptBlock flips a bit of the offset in the block's slot.
func corruptBlock(t testing.TB, directory string, height uint64) {
	const slotSize = 12
	path := getSegmentPath(directory, chainDirectory, int(height/segmentEnd))
	flipBit(t, path, durable.HeaderSize+int64(height%segmentEnd)*slotSize+7)
}

func getSegmentPath(directory, table string, number int) string {
	return filepath.Join(directory, table, fmt.Sprintf("%08d.segment", number))
}

func newEmptyBlock(height uint64) protocol.FinalizedBlock {
	return protocol.FinalizedBlock{Block: &protocol.Block{Version: protocol.BlockVersion2, Height: height}}
}

func newTestRef(size int) protocol.EnvelopeRef {
	return protocol.EnvelopeRef{Origin: 1, Size: uint32(size)}
}
