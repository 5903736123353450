package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// The aged chain has one block a minute. Its first blocks fill two segments of chunks. At sealedHeight two segments of
// the chain are sealed, and all four have expired. At agedHeight the chunks have been leaving for long enough.
const (
	agedRequestBlockCount, agedRequestsPerBlock = 45, 200
	sealedHeight                                = 2*blocksPerRange + 100
	agedHeight                                  = sealedHeight + 80
	agedSegmentEntries                          = chunksPerIDList * fanOut
	testRetention                               = time.Hour
	// ceremonyIndex is the one entry after the rules that is no request.
	ceremonyIndex = 5000
)

func getArchiveLimits() limits {
	sizes := testLimits
	sizes.chainSegmentSize, sizes.logSegmentSize, sizes.retainedBlockCount = blocksPerRange, chunksPerIDList, 32
	sizes.archiveInterval, sizes.archiveScrubInterval = 5*time.Millisecond, time.Hour
	sizes.ids.MemtablePairs, sizes.ids.UnpartitionedRunPairs = 1<<14, 1<<20
	return sizes
}

// newAgedChain returns a chain whose requests have true commitments. Chains of two seeds have records of equal sizes.
// The entries at keptIndexes, like the one at ceremonyIndex, are no requests.
func newAgedChain(seed, rulesVersion byte, requestBlockCount int, keptIndexes ...int) *testChain {
	return newAgedChainWithRulesAt(0, seed, rulesVersion, requestBlockCount, keptIndexes)
}

// newAgedChainWithRulesAt is newAgedChain with the rules entry at rulesIndex, which is in the first block.
func newAgedChainWithRulesAt(rulesIndex int, seed, rulesVersion byte, requestBlockCount int, keptIndexes []int) *testChain {
	chain := &testChain{blocks: make([]testBlock, 1), reference: testonly.New(rfc6962.DefaultHasher)}
	for height := uint64(1); height <= agedHeight; height++ {
		block := &protocol.Block{Version: rulesVersion, Height: height, View: height + uint64(seed), TimestampMS: height * 60_000}
		if height > 1 {
			block.Parent = chain.blocks[height-1].block.Block.ComputeDigest()
		}
		next := testBlock{block: protocol.FinalizedBlock{Block: block}, envelopes: [][]byte{}}
		if height <= uint64(requestBlockCount) {
			chain.addAgedEnvelope(&next, rulesIndex, seed, rulesVersion, keptIndexes)
		}
		next.size = chain.reference.Size()
		chain.blocks = append(chain.blocks, next)
	}
	return chain
}

func (c *testChain) addAgedEnvelope(next *testBlock, rulesIndex int, seed, rulesVersion byte, keptIndexes []int) {
	const openingSize = 24
	var body []byte
	for i := range agedRequestsPerBlock {
		body = fmt.Appendf(body, "%016dm%07d", int(seed)<<20+len(c.records)+i, len(c.records)+i)
	}
	envelope := protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(0), body)
	entries := make([]Entry, agedRequestsPerBlock)
	for i := range entries {
		index, offset := len(c.records), bytes.Index(envelope, body[:openingSize])+i*openingSize
		opening := envelope[offset:][:openingSize]
		request := receipt.RequestEntry{
			TimestampMS: next.block.Block.TimestampMS, Commitment: receipt.ComputeCommitment(opening[:receipt.SaltSize], opening[receipt.SaltSize:]),
			KeyID: []byte("key"), RequestID: fmt.Appendf(nil, "%08x-0000-4000-8000-%012x", seed, index), SubmitterID: []byte("submitter"),
		}
		entries[i] = Entry{Data: request.Append(nil), RequestID: request.RequestID, Attachment: opening, AttachmentOffset: offset}
		switch {
		case index == rulesIndex:
			entries[i] = newRulesEntry(rulesVersion)
		case index == ceremonyIndex || slices.Contains(keptIndexes, index):
			entries[i].Data, entries[i].RequestID = append([]byte{receipt.TypeFirstCeremony}, entries[i].Data[1:]...), nil
		}
		c.records, c.ids = append(c.records, Record{entries[i].Data, entries[i].Attachment}), append(c.ids, entries[i].RequestID)
		c.reference.AppendData(entries[i].Data)
	}
	ref := newTestRef(len(envelope))
	ref.Digest = assert.RequireValue(protocol.ParseEnvelope(envelope)).Digest
	next.envelopes, next.entries, next.block.Block.Envelopes = [][]byte{envelope}, [][]Entry{entries}, []protocol.EnvelopeRef{ref}
}

var getAgedChain = sync.OnceValue(func() *testChain { return newAgedChain(1, protocol.BlockVersion5, agedRequestBlockCount) })

// advanceTo applies the blocks up to height, and saves a snapshot after each of the last ones, which replace all older snapshots.
func (c *testChain) advanceTo(store *Store, height uint64) error {
	applied := uint64(0)
	if snapshots := store.ListSnapshots(); len(snapshots) > 0 {
		applied = snapshots[len(snapshots)-1].Height
	}
	for next := max(height-RetainedSnapshotCount, applied) + 1; next <= height; applied, next = next, next+1 {
		if err := c.applyBlocks(store, applied, next); err != nil {
			return err
		}
		store.SaveSnapshot(next, encodeTestState(next))
		for !slices.ContainsFunc(store.ListSnapshots(), func(info SnapshotInfo) bool { return info.Height == next }) {
			if err := store.Err(); err != nil {
				return err
			}
			time.Sleep(100 * time.Microsecond)
		}
	}
	return nil
}

// bucketFault is the behaviour of a testBucket.
type bucketFault int32

const (
	noFault bucketFault = iota
	// failsFault fails each call, and hangsFault answers none.
	failsFault
	hangsFault
	// emptyFault is a file system that is not mounted: it finds no object, and a write goes elsewhere.
	emptyFault
	// dropsFault confirms each write without making it.
	dropsFault
	// liesFault returns the segments of another history, whose checksums are valid.
	liesFault
	// truncatesFault returns only half of each range of a segment.
	truncatesFault
	// throttlesFault refuses the reads of segments for the moment, and serves the other objects.
	throttlesFault
)

// testBucket is a directory whose calls from the one with faultNumber on have fault.
type testBucket struct {
	bucket.Bucket
	directory  string
	mismatched bucket.Bucket

	fault                  atomic.Int32
	faultNumber, callCount atomic.Int64
	// chunkReadCount counts the ranged reads of chunks, and putCount the uploads of segments.
	chunkReadCount, putCount atomic.Int64
	// unreadableNames has the objects whose reads fail until they are replaced.
	unreadableNames sync.Map
	failsListings   atomic.Bool
}

func newTestBucket(directory string) *testBucket {
	return &testBucket{Bucket: bucket.NewDirectory(directory, 0), directory: directory}
}

func (b *testBucket) setFault(fault bucketFault) { b.fault.Store(int32(fault)) }

func (b *testBucket) startCall(ctx context.Context) (bucketFault, error) {
	fault := bucketFault(b.fault.Load())
	switch {
	case b.callCount.Add(1) <= b.faultNumber.Load():
		return noFault, nil
	case fault == failsFault:
		return fault, errors.New("connection refused")
	case fault == hangsFault:
		<-ctx.Done()
		return fault, ctx.Err()
	}
	return fault, nil
}

func (b *testBucket) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if fault, err := b.startCall(ctx); err != nil || fault == emptyFault || fault == dropsFault {
		return err
	}
	if strings.HasSuffix(name, ".segment") {
		b.putCount.Add(1)
	}
	b.unreadableNames.Delete(name)
	return b.Bucket.PutObject(ctx, name, content, size)
}

func (b *testBucket) ReadObject(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(name, "log/level-0/") {
		b.chunkReadCount.Add(1)
	}
	if _, isUnreadable := b.unreadableNames.Load(name); isUnreadable {
		return nil, syscall.EIO
	}
	fault, err := b.startCall(ctx)
	switch isSegment := strings.HasSuffix(name, ".segment"); {
	case err != nil:
		return nil, err
	case fault == emptyFault:
		return nil, fs.ErrNotExist
	case fault == liesFault && isSegment:
		return b.mismatched.ReadObject(ctx, name, offset, length)
	case fault == throttlesFault && isSegment:
		return nil, bucket.ErrInconclusive
	case fault == truncatesFault && isSegment:
		length /= 2
	}
	return b.Bucket.ReadObject(ctx, name, offset, length)
}

func (b *testBucket) SyncObject(ctx context.Context, name string) (bucket.ObjectInfo, error) {
	if bucketFault(b.fault.Load()) == throttlesFault {
		return bucket.ObjectInfo{}, bucket.ErrInconclusive
	}
	return b.Bucket.SyncObject(ctx, name)
}

func (b *testBucket) ListObjects(ctx context.Context, visit func(name string, info bucket.ObjectInfo)) error {
	if fault, err := b.startCall(ctx); err != nil || fault == emptyFault {
		return err
	}
	if b.failsListings.Load() {
		return syscall.EACCES
	}
	return b.Bucket.ListObjects(ctx, visit)
}

// archivedStore is a store with an archive. Without peers it has no background work, so a test runs the archiver itself.
type archivedStore struct {
	*Store
	t         *testing.T
	chain     *testChain
	directory string
	bucket    *testBucket
	options   Options
	sizes     limits
}

// newArchivedStore returns a closed store in directory, with a new archive in archiveDirectory.
func newArchivedStore(t *testing.T, chain *testChain, directory, archiveDirectory string) *archivedStore {
	s := &archivedStore{t: t, chain: chain, directory: directory, bucket: newTestBucket(archiveDirectory), sizes: getArchiveLimits()}
	s.options = Options{Owner: testOwner, Logger: slog.New(slog.DiscardHandler), Archive: &ArchiveOptions{Bucket: s.bucket, Secret: []byte("secret"), LocalRetention: testRetention}}
	assert.RequireValue(InitializeArchive(t.Context(), s.bucket.Bucket, testOwner))
	return s
}

// newSealedStore returns an open store at sealedHeight whose archiver has not run.
func newSealedStore(t *testing.T, chain *testChain) *archivedStore {
	s := newArchivedStore(t, chain, t.TempDir(), t.TempDir())
	s.reopen(nil)
	assert.RequireNoError(t, chain.advanceTo(s.Store, sealedHeight))
	assert.RequireNoError(t, s.progress.assignOwner(testOwner))
	return s
}

// newAgedStore returns an open store that has deleted two segments of blocks, and all sealed ones of chunks.
func newAgedStore(t *testing.T, chain *testChain) *archivedStore {
	s := newSealedStore(t, chain)
	assert.RequireNoError(t, s.runToDeletion())
	s.requireDeleted()
	return s
}

// copyStore returns a closed copy of the store, which it closes, and of its archive.
func (s *archivedStore) copyStore(t *testing.T) *archivedStore {
	assert.RequireNoError(t, s.Close())
	copied := newArchivedStore(t, s.chain, copyDirectory(t, s.directory), copyDirectory(t, s.bucket.directory))
	copied.bucket.mismatched = s.bucket.mismatched
	return copied
}

// reopen empties the caches. With peers, the background work runs.
func (s *archivedStore) reopen(peers Peers) {
	s.t.Helper()
	if s.Store != nil {
		_ = s.Close() // A power loss may have stopped it.
	}
	s.options.Peers = peers
	store, err := openWithLimits(s.t.Context(), s.directory, s.options, s.sizes)
	assert.RequireNoError(s.t, err)
	s.t.Cleanup(func() { _ = store.Close() })
	s.Store = store
	assert.RequireNoError(s.t, store.Start())
}

// runArchiver runs all steps, without their backoffs, until none progresses.
func (s *archivedStore) runArchiver() {
	for range 1000 {
		if !s.archiver.runSteps(s.archiver.listSteps()) {
			return
		}
	}
	s.t.Fatal("the archiver does not end")
}

func (s *archivedStore) runToDeletion() error {
	s.runArchiver()
	// The first segment of chunks begins its wait alone, and the others follow as a second batch.
	for _, height := range []uint64{(sealedHeight + agedHeight) / 2, agedHeight} {
		if err := s.chain.advanceTo(s.Store, height); err != nil {
			return err
		}
		s.runArchiver()
	}
	return s.Err()
}

// listDeletedObjects returns the names of the sealed segments that have no local file.
func (s *archivedStore) listDeletedObjects() (names []string) {
	for table, segmentCount := range map[TableID]uint64{TableBlocks: 2, TableChunks: s.chain.reference.Size() / agedSegmentEntries} {
		for segment := range segmentCount {
			name := objectID{table, segment}.getName()
			path := filepath.Join(s.directory, name)
			if table == TableBlocks {
				path = getSegmentPath(s.directory, chainDirectory, int(segment))
			}
			if _, err := os.Stat(path); err != nil {
				names = append(names, name)
			}
		}
	}
	return names
}

func (s *archivedStore) requireDeleted() {
	s.t.Helper()
	if names, expected := s.listDeletedObjects(), 2+int(s.chain.reference.Size()/agedSegmentEntries); len(names) != expected {
		s.t.Fatalf("the store has deleted %q, expected %d segments", names, expected)
	}
}

func (s *archivedStore) requireNothingDeleted() {
	s.t.Helper()
	if names := s.listDeletedObjects(); len(names) > 0 {
		s.t.Fatalf("the store has deleted %q, expected nothing", names)
	}
}

// compareReads reads every stride-th entry with its message, its root and its ID. It fails the test on a wrong answer, and returns the errors.
func (c *testChain) compareReads(t *testing.T, reader *Reader, stride uint64) (failures error) {
	t.Helper()
	for index := uint64(0); index < c.reference.Size(); index += stride {
		records, recordErr := reader.ReadRecords([]uint64{index})
		if expected := c.records[index]; recordErr == nil && (!bytes.Equal(records[0].Entry, expected.Entry) || !bytes.Equal(records[0].Attachment, expected.Attachment)) {
			t.Fatalf("record %d is %x, expected %x", index, records[0], expected)
		}
		root, rootErr := reader.ReadSubtreeHash(0, index+1)
		if rootErr == nil && !bytes.Equal(root[:], c.reference.HashAt(index+1)) {
			t.Fatalf("the root of size %d is %x, expected %x", index+1, root, c.reference.HashAt(index+1))
		}
		foundIndex, isFound, findErr := reader.FindRequest(c.ids[index])
		if findErr == nil && c.ids[index] != nil && (!isFound || foundIndex != index) {
			t.Fatalf("the ID of entry %d has index %d and isFound %t", index, foundIndex, isFound)
		}
		failures = errors.Join(failures, recordErr, rootErr, findErr)
	}
	return failures
}

// requireAllReadable reads a sample that includes each block with messages and each sixteenth chunk.
func (s *archivedStore) requireAllReadable() {
	s.t.Helper()
	assert.RequireNoError(s.t, s.chain.compareReads(s.t, s.NewReader(s.t.Context(), ReachIntake), 125))
}

// absentPeers supply nothing.
type absentPeers struct{ *testPeers }

func (absentPeers) FetchRecords(context.Context, RecordRange, func([][]byte) error) ([][]byte, error) {
	return nil, errors.New("no party has the data")
}

func (absentPeers) FetchArchivedHeight(context.Context) uint64 { return 0 }

// completePeers have the whole aged chain on their disks.
type completePeers struct{ *testPeers }

func newCompletePeers(t *testing.T, chain *testChain) completePeers {
	source := newSealedStore(t, chain)
	assert.RequireNoError(t, chain.advanceTo(source.Store, agedHeight))
	return completePeers{newTestPeers(t, source.Store)}
}

// FetchRecords forges every message of a single block, because its reader verifies only the one that it needs.
func (p completePeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	if requested.Table != TableBlocks || requested.Count > 1 || requested.First > agedRequestBlockCount {
		return p.testPeers.FetchRecords(ctx, requested, verify)
	}
	records := p.source.ExportRecords(requested, 1)
	block := assert.RequireValue(parseBlockRecord(bytes.Clone(records[0]), requested.First))
	block.frames[0] = bytes.ReplaceAll(block.frames[0], []byte("m0"), []byte("m9"))
	if verify([][]byte{assert.RequireValue(block.marshalRecord())}) == nil {
		p.t.Errorf("the store accepted a false message of block %d", requested.First)
	}
	return records, verify(records)
}
