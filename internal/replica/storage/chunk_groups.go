package storage

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A group of chunksPerGroup chunks fills the 16 vector lanes at each height, and takes about 0.2 ms.
	chunksPerGroup = 16
	// An append has one helper for each coresPerHelper cores. Two helpers make it faster than the stage that sequences.
	coresPerHelper = 3
	// maxRetainedBufferSize keeps the buffers of unusually large entries out of the pool.
	maxRetainedBufferSize = 128 << 10
)

// pendingChunk is a chunk that an append extends. The other fields are set only if it is full.
type pendingChunk struct {
	*chunk
	// dictionary has the keys up to the chunk's last leaf.
	dictionary keyDictionary
	// record is the stored form. digest and encodedSize are those of the canonical encoding.
	record      []byte
	digest      [sha256.Size]byte
	encodedSize int
}

// recordEncoder holds the stored form of some records until they are written.
type recordEncoder struct {
	// canonical is the input of storeRecord.
	canonical, stored []byte
	compressor        recordCompressor
}

var recordEncoders = sync.Pool{New: func() any { return new(recordEncoder) }}

func acquireEncoder() *recordEncoder { return recordEncoders.Get().(*recordEncoder) }

func releaseEncoders(encoders []*recordEncoder) {
	for _, encoder := range encoders {
		if max(cap(encoder.canonical), cap(encoder.stored)) <= maxRetainedBufferSize {
			encoder.stored = encoder.stored[:0]
			recordEncoders.Put(encoder)
		}
	}
}

// storeRecord returns the stored form of e.canonical, which is valid until e is released, and its digest.
func (e *recordEncoder) storeRecord() (record []byte, digest [sha256.Size]byte) {
	start := len(e.stored)
	e.stored = e.compressor.appendCompressed(e.stored, e.canonical)
	return e.stored[start:], sha256.Sum256(e.canonical)
}

// hashChunkGroups hashes the leaves in [begin, end), which count from the first leaf of chunks[0], and encodes the full
// chunks. The caller takes groups too, so it never waits for a helper that has found no free core.
func hashChunkGroups(chunks []pendingChunk, begin, end int) []*recordEncoder {
	const groupSize = chunksPerGroup * fanOut
	encoders := make([]*recordEncoder, (end+groupSize-1)/groupSize)
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(encoders))
	takeGroups := func() {
		for number := int(takenCount.Add(1) - 1); number < len(encoders); number = int(takenCount.Add(1) - 1) {
			offset := number * groupSize
			encoders[number] = hashChunkGroup(chunks[offset/fanOut:], max(begin-offset, 0), min(end-offset, groupSize))
			unfinished.Done()
		}
	}
	for range min(len(encoders)-1, runtime.GOMAXPROCS(0)/coresPerHelper) {
		go takeGroups()
	}
	takeGroups()
	unfinished.Wait()
	return encoders
}

func hashChunkGroup(chunks []pendingChunk, begin, end int) *recordEncoder {
	var group [chunksPerGroup]*chunk
	for i := range min(len(chunks), chunksPerGroup) {
		group[i] = chunks[i].chunk
	}
	hashChunks(group[:], begin, end)
	encoder := acquireEncoder()
	for i := range end / fanOut {
		full := &chunks[i]
		encoder.canonical = appendLeaves(encoder.canonical[:0], full.leaves[:], &full.dictionary)
		full.record, full.digest = encoder.storeRecord()
		full.encodedSize = len(encoder.canonical)
	}
	return encoder
}
