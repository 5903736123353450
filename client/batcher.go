package client

import (
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// gapPerEnvelope is how much each envelope in flight lengthens the minimum gap
// between envelopes. An idle client therefore sends at once. A busy one with
// latency L settles at a gap of sqrt(L × gapPerEnvelope): 4 ms at 50 ms and 8 ms
// at 200 ms. Unlike a window, this never blocks on a stalled envelope.
const gapPerEnvelope = 300 * time.Microsecond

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
	lastSentAt    time.Time
	timer         *time.Timer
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
	if remaining := time.Duration(b.inFlightCount)*gapPerEnvelope - time.Since(b.lastSentAt); remaining > 0 {
		b.timer.Reset(remaining)
		return
	}
	b.flushPending()
}

func (b *batcher) flushPending() {
	b.startEnvelope(b.pending, b.pendingLoad)
	b.pending, b.pendingLoad = nil, load{}
}

func (b *batcher) startEnvelope(chunks []*chunk, total load) {
	b.inFlightCount++
	b.lastSentAt = time.Now()
	go func() {
		b.submit(chunks, total)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.inFlightCount--
		b.scheduleFlush()
	}()
}
