package client

import (
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// The cluster's cost for an envelope and its block hardly depends on their size, so
// a busy client spends most of the latency budget on the gap between envelopes.
const (
	// busyGap exceeds the leader's block interval, so a request waits only here.
	busyGap = 14 * time.Millisecond
	// Each chunk of an envelope adds gapPerChunk to the next gap, up to busyGap. A
	// caller without concurrency therefore does not wait.
	gapPerChunk = 4 * time.Millisecond
	// The gap is at least gapPerEnvelope for each envelope in flight, up to maxGap, so a
	// slow cluster gets larger batches: sqrt(L × gapPerEnvelope) at a latency of L.
	gapPerEnvelope = 700 * time.Microsecond
	maxGap         = 40 * time.Millisecond
)

var (
	// targetEnvelopeLoad is small enough that the envelopes of a large batch
	// overlap in the cluster's pipeline.
	targetEnvelopeLoad = load{512, 512 << 10}
	// maxEnvelopeLoad leaves room for the header, submitter ID and signature.
	maxEnvelopeLoad = load{protocol.MaxEnvelopeRequests, protocol.MaxEnvelopeSize - 256}
)

// batcher merges the chunks of concurrent calls into envelopes.
type batcher struct {
	// submit runs in a new goroutine for each envelope.
	submit func([]*chunk, load)

	mutex         sync.Mutex // guards the fields below
	pending       []*chunk
	pendingLoad   load
	inFlightCount int
	// The last envelope had lastChunkCount chunks.
	lastSentAt     time.Time
	lastChunkCount int
	timer          *time.Timer
}

func newBatcher(submit func([]*chunk, load)) *batcher {
	b := &batcher{submit: submit}
	b.timer = time.AfterFunc(time.Hour, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.scheduleFlush()
	})
	b.timer.Stop()
	return b
}

// addChunk sends part in its own envelope, or with other chunks if isMergeable.
func (b *batcher) addChunk(part *chunk, isMergeable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isMergeable {
		b.startEnvelope([]*chunk{part}, part.load)
		return
	}
	if len(b.pending) > 0 && b.pendingLoad.addLoad(part.load).exceedsLimit(targetEnvelopeLoad) {
		b.flushPending()
	}
	b.pending, b.pendingLoad = append(b.pending, part), b.pendingLoad.addLoad(part.load)
	if len(b.pending) == 1 {
		b.scheduleFlush()
	}
}

// scheduleFlush sends the pending chunks now or arms the timer. The caller holds mutex.
func (b *batcher) scheduleFlush() {
	if len(b.pending) == 0 {
		return
	}
	if remaining := b.computeGap() - time.Since(b.lastSentAt); remaining > 0 {
		b.timer.Reset(remaining)
		return
	}
	b.flushPending()
}

// computeGap returns the least time from the last envelope to the next one that is not full.
func (b *batcher) computeGap() time.Duration {
	return max(min(time.Duration(b.lastChunkCount)*gapPerChunk, busyGap), min(time.Duration(b.inFlightCount)*gapPerEnvelope, maxGap))
}

func (b *batcher) flushPending() {
	b.startEnvelope(b.pending, b.pendingLoad)
	b.pending, b.pendingLoad = nil, load{}
}

func (b *batcher) startEnvelope(chunks []*chunk, total load) {
	b.inFlightCount++
	b.lastSentAt, b.lastChunkCount = time.Now(), len(chunks)
	go func() {
		b.submit(chunks, total)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.inFlightCount--
		b.scheduleFlush()
	}()
}
