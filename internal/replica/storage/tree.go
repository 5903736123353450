package storage

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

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
	// maxRetainedBufferSize holds the records of about 10,000 requests.
	maxRetainedBufferSize = 1 << 20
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
	queue [][]leaf

	// hashMutex serializes hashQueuedLeaves, and guards the remaining fields.
	hashMutex sync.Mutex
	// unwritten has the records of each level that the running append has completed.
	unwritten [levelCount][][]byte
	buffer    []byte
	// compressed is the scratch space of the records in unwritten.
	compressed []byte
	compressor recordCompressor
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
	for level := range levelCount {
		t.tables[level] = durable.NewTable(filepath.Join(directory, fmt.Sprintf("level-%d", level)), logFormat, segmentSize)
		if err := t.tables[level].SyncExisting(countRecords(edge.size, level)); err != nil {
			return nil, err
		}
		if level > 0 {
			t.branches[level], head.edgeBranches[level] = make(slotCache[branch], cacheSlots), parseBranch(edge.records[level])
		}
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

// queueLeaves appends leaves, which it retains, without hashing them.
func (t *tree) queueLeaves(leaves []leaf) {
	t.queueMutex.Lock()
	defer t.queueMutex.Unlock()
	t.queue = append(t.queue, leaves)
	t.queuedSize.Add(uint64(len(leaves)))
}

// hashQueuedLeaves extends the head by all queued leaves, with one write for each level.
func (t *tree) hashQueuedLeaves() error {
	t.queueMutex.Lock()
	queue := t.queue
	t.queue = nil
	t.queueMutex.Unlock()
	if len(queue) == 0 {
		return nil
	}
	head := *t.head.Load()
	oldSize := head.size
	for _, leaves := range queue {
		head.addLeaves(leaves)
	}
	for level, records := range t.unwritten {
		if err := t.tables[level].Put(countRecords(oldSize, level), records...); err != nil {
			return fmt.Errorf("write level %d of the log: %w", level, err)
		}
		clear(records)
		t.unwritten[level] = records[:0]
	}
	t.compressed = t.compressed[:0]
	if cap(t.compressed) > maxRetainedBufferSize {
		t.compressed = nil
	}
	return head.publishHead()
}

// compressRecord returns a slice that is valid until the running append has written it.
func (t *tree) compressRecord(record []byte) []byte {
	start := len(t.compressed)
	t.compressed = t.compressor.appendCompressed(t.compressed, record)
	return t.compressed[start:]
}

func (h *treeHead) addLeaves(leaves []leaf) {
	chunks := fillChunks(h.edgeChunk, int(h.size%fanOut), leaves)
	for i := range leaves {
		if data := leaves[i].data; data[0] == receipt.TypeActivation {
			if activation, err := receipt.ParseActivationEntry(data); err == nil {
				h.dictionary.addKey(activation.PublicKey)
			}
		}
		if h.size%fanOut == fanOut-1 {
			h.completeChunk()
			h.edgeChunk, chunks = chunks[1], chunks[1:]
		}
		h.size++
	}
}

// completeChunk encodes the chunk that the leaf at index size has filled, and
// the branches that it fills in turn.
func (h *treeHead) completeChunk() {
	h.buffer = appendLeaves(h.buffer[:0], h.edgeChunk.leaves[:], &h.dictionary)
	if len(h.buffer) <= maxCachedChunkSize {
		h.recentChunks.put(countRecords(h.size, 0), h.edgeChunk)
	}
	hash := h.edgeChunk.nodes[1]
	for level := 1; ; level++ {
		h.unwritten[level-1] = append(h.unwritten[level-1], h.compressRecord(h.buffer))
		parent := h.edgeBranches[level]
		if !parent.setChild(countEdgeChildren(h.size, level), hash, sha256.Sum256(h.buffer)) {
			return
		}
		h.branches[level].put(countRecords(h.size, level), parent)
		h.buffer, hash, h.edgeBranches[level] = parent.appendChildren(h.buffer[:0], fanOut), parent.nodes[1], new(branch)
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
