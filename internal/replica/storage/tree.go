package storage

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
)

var logFormat = durable.Format{Magic: "CSTDTREE", Version: 1}

const (
	// maxCachedChunkSize keeps chunks of unusually large entries out of the cache.
	maxCachedChunkSize = 8 << 10
	// oldChunkDivisor divides limits.cacheSlots for the chunks that were read from disk.
	oldChunkDivisor = 4
	// maxSpareLeaves take 2.5 MiB.
	maxSpareLeaves = 1 << 15
)

// tree is the log: its entries, their private data and the RFC 6962 hashes. Its
// tables hold only full records. The incomplete ones are in the head and in each
// snapshot, and authenticate all others through the digests of the branches.
type tree struct {
	head   atomic.Pointer[treeHead]
	tables [levelCount]*durable.Table

	recentChunks, oldChunks slotCache[chunk]
	branches                [levelCount]slotCache[branch]

	// queuedSize is the size of the head once the queued leaves are hashed.
	queuedSize atomic.Uint64
	queueMutex sync.Mutex // guards queue
	// queue holds the leaves after the head. The caller of AppendEntries bounds it
	// by reading the root after each few blocks, and a snapshot empties it.
	queue []leaf

	// hashMutex serializes hashQueuedLeaves, and guards the remaining fields.
	hashMutex sync.Mutex
	// spareQueue is empty. It is the next queue, so that the writer allocates none.
	spareQueue []leaf
	// unwritten has the records of each level that the running append has completed.
	unwritten [levelCount][][]byte
}

// treeHead is a version of the tree. Its full records are in the tables, and a
// later version only adds to its incomplete ones, so readers take no lock.
type treeHead struct {
	*tree
	size       uint64
	root       [32]byte
	dictionary keyDictionary
	edgeChunk  *chunk
	// edgeBranches is indexed by level, from 1.
	edgeBranches [levelCount]*branch
	// reader, unless nil, supplies the records that the tables lack.
	reader *logReader
}

// treeEdge is the encoding of a head.
type treeEdge struct {
	size uint64
	// keyPages has the keyCount keys of the dictionary.
	keyCount uint32
	keyPages []*paged.Page
	// records has the incomplete record of each level.
	records [levelCount][]byte
}

// countRecords returns the number of full records in a level of a tree of size
// leaves, which is also the number of the record that contains leaf size.
func countRecords(size uint64, level int) uint64 { return size >> (fanOutBits * (level + 1)) }

// countEdgeChildren returns the number of children of a level's incomplete record.
func countEdgeChildren(size uint64, level int) uint64 { return countRecords(size, level-1) % fanOut }

func openTree(directory string, segmentSize uint64, cacheSlots int, edge *treeEdge) (*tree, error) {
	t := &tree{recentChunks: make(slotCache[chunk], cacheSlots), oldChunks: make(slotCache[chunk], cacheSlots/oldChunkDivisor+1)}
	head := &treeHead{tree: t, size: edge.size}
	t.queuedSize.Store(edge.size)
	keys, ok := paged.NewPublicKeys(int(edge.keyCount), edge.keyPages)
	if !ok {
		return nil, durable.NewCorruptError("the snapshot's pages do not have %d public keys", edge.keyCount)
	}
	head.dictionary = keyDictionary{keys, edge.keyCount}
	var err error
	if head.edgeChunk, err = parseChunk(edge.records[0], countEdgeChildren(edge.size, 0), &head.dictionary); err != nil {
		return nil, err
	}
	var syncs errgroup.Group
	for level := range levelCount {
		t.tables[level] = durable.NewTable(filepath.Join(directory, fmt.Sprintf("level-%d", level)), logFormat, segmentSize)
		syncs.Go(func() error { return t.tables[level].SyncExisting(countRecords(edge.size, level)) })
		if level > 0 {
			t.branches[level], head.edgeBranches[level] = make(slotCache[branch], cacheSlots), parseBranch(edge.records[level])
		}
	}
	if err := syncs.Wait(); err != nil {
		return nil, err
	}
	return t, head.publishHead()
}

// captureEdge encodes the current head. Only the writer may call it, with no leaf queued.
func (t *tree) captureEdge() treeEdge {
	head := t.head.Load()
	edge := treeEdge{size: head.size, keyCount: head.dictionary.count, keyPages: head.dictionary.keys.ListPages()}
	edge.records[0] = appendLeaves(nil, head.edgeChunk.leaves[:countEdgeChildren(head.size, 0)], &head.dictionary)
	for level := 1; level < levelCount; level++ {
		edge.records[level] = head.edgeBranches[level].appendChildren(nil, countEdgeChildren(head.size, level))
	}
	return edge
}

// queueLeaves appends copies of leaves, without hashing them.
func (t *tree) queueLeaves(leaves []leaf) {
	t.queueMutex.Lock()
	defer t.queueMutex.Unlock()
	t.queue = append(t.queue, leaves...)
	t.queuedSize.Add(uint64(len(leaves)))
}

// hashQueuedLeaves extends the head by all queued leaves, with one write for each level.
func (t *tree) hashQueuedLeaves() error {
	t.queueMutex.Lock()
	queue := t.queue
	t.queue, t.spareQueue = t.spareQueue, nil
	t.queueMutex.Unlock()
	defer t.keepSpareQueue(queue)
	if len(queue) == 0 {
		return nil
	}
	head := *t.head.Load()
	oldSize := head.size
	encoders := head.addLeaves(queue)
	defer releaseEncoders(encoders)
	for level, records := range t.unwritten {
		if err := t.tables[level].Put(countRecords(oldSize, level), records...); err != nil {
			return fmt.Errorf("write level %d of the log: %w", level, err)
		}
		clear(records)
		t.unwritten[level] = records[:0]
	}
	return head.publishHead()
}

func (t *tree) keepSpareQueue(hashed []leaf) {
	if cap(hashed) <= maxSpareLeaves {
		clear(hashed)
		t.spareQueue = hashed[:0]
	}
}

// addLeaves hashes and encodes the chunks on several cores, and then links them in order.
// The records in unwritten are valid until the caller releases the result.
func (h *treeHead) addLeaves(leaves []leaf) []*recordEncoder {
	begin := int(h.size % fanOut)
	chunks, end := h.fillChunks(leaves)
	encoders, branchEncoder := hashChunkGroups(chunks, begin, end), acquireEncoder()
	h.size -= uint64(begin)
	for _, full := range chunks[:len(chunks)-1] {
		h.linkChunk(full, branchEncoder)
		h.size += fanOut
	}
	h.edgeChunk = chunks[len(chunks)-1].chunk
	h.size += uint64(end % fanOut)
	return append(encoders, branchEncoder)
}

// fillChunks stores the leaves from the edge chunk on, and adds the activated keys to the dictionary. All chunks
// but the last are full. end is the position after the last leaf, which counts from the first of the edge chunk.
func (h *treeHead) fillChunks(leaves []leaf) (chunks []pendingChunk, end int) {
	chunks, end = []pendingChunk{{chunk: h.edgeChunk}}, int(h.size%fanOut)
	for i := range leaves {
		if data := leaves[i].data; data[0] == receipt.TypeActivation {
			if activation, err := receipt.ParseActivationEntry(data); err == nil {
				h.dictionary.addKey(activation.PublicKey)
			}
		}
		last := &chunks[len(chunks)-1]
		last.leaves[end%fanOut] = leaves[i]
		if end++; end%fanOut == 0 {
			last.dictionary = h.dictionary
			chunks = append(chunks, pendingChunk{chunk: new(chunk)})
		}
	}
	return chunks, end
}

// linkChunk adds the full chunk that starts at index size to its parent, and encodes the branches that it fills in turn.
func (h *treeHead) linkChunk(full pendingChunk, encoder *recordEncoder) {
	if full.encodedSize <= maxCachedChunkSize {
		h.recentChunks.put(countRecords(h.size, 0), full.chunk)
	}
	hash, digest, record := full.nodes[1], full.digest, full.record
	for level := 1; ; level++ {
		h.unwritten[level-1] = append(h.unwritten[level-1], record)
		parent := h.edgeBranches[level]
		if !parent.setChild(countEdgeChildren(h.size, level), hash, digest) {
			return
		}
		h.branches[level].put(countRecords(h.size, level), parent)
		encoder.canonical = parent.appendChildren(encoder.canonical[:0], fanOut)
		record, digest = encoder.storeRecord()
		hash, h.edgeBranches[level] = parent.nodes[1], new(branch)
	}
}

// publishHead makes the head readable. The root needs only nodes of incomplete
// records, so it reads no file.
func (h *treeHead) publishHead() (err error) {
	if h.size == 0 {
		h.root = sha256.Sum256(nil)
	} else if h.root, err = h.hashRange(0, h.size); err != nil {
		return err
	}
	h.head.Store(h)
	return nil
}
