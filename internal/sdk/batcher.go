package sdk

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
	// Each call in an envelope adds gapPerCall to the next gap, up to busyGap. A
	// caller without concurrency therefore does not wait.
	gapPerCall = 4 * time.Millisecond
	// The gap is at least gapPerEnvelope for each envelope in flight, up to maxGap, so a
	// slow cluster gets larger envelopes: sqrt(L × gapPerEnvelope) at a latency of L.
	gapPerEnvelope = 700 * time.Microsecond
	maxGap         = 40 * time.Millisecond
)

var (
	// targetEnvelopeLoad is small enough that the envelopes of a large call
	// overlap in the cluster's pipeline.
	targetEnvelopeLoad = load{512, 512 << 10}
	// maxEnvelopeLoad leaves room for the header, submitter ID and signature.
	maxEnvelopeLoad = load{protocol.MaxEnvelopeRequests, protocol.MaxEnvelopeSize - 256}
)

// batcher merges the items of concurrent calls into envelopes.
type batcher struct {
	// submit runs in a new goroutine for each envelope.
	submit func([]item)

	mutex            sync.Mutex // guards the fields below
	pending          []item
	pendingCallCount int
	pendingLoad      load
	inFlightCount    int
	// The last envelope had items of lastCallCount calls.
	lastSentAt    time.Time
	lastCallCount int
	timer         *time.Timer
}

func newBatcher(submit func([]item)) *batcher {
	b := &batcher{submit: submit}
	b.timer = time.AfterFunc(time.Hour, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.scheduleFlush()
	})
	b.timer.Stop()
	return b
}

// addItems sends items, which have the load total, in one envelope. If isMergeable,
// other calls may share it.
func (b *batcher) addItems(items []item, total load, isMergeable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isMergeable {
		b.startEnvelope(items, 1)
		return
	}
	if len(b.pending) > 0 && b.pendingLoad.addLoad(total).exceedsLimit(targetEnvelopeLoad) {
		b.flushPending()
	}
	b.pending, b.pendingLoad = append(b.pending, items...), b.pendingLoad.addLoad(total)
	b.pendingCallCount++
	if b.pendingCallCount == 1 {
		b.scheduleFlush()
	}
}

// scheduleFlush sends the pending items now or arms the timer. The caller holds mutex.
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
	return max(min(time.Duration(b.lastCallCount)*gapPerCall, busyGap), min(time.Duration(b.inFlightCount)*gapPerEnvelope, maxGap))
}

func (b *batcher) flushPending() {
	b.startEnvelope(b.pending, b.pendingCallCount)
	// The next envelope is likely to be as large as this one.
	b.pending, b.pendingLoad, b.pendingCallCount = make([]item, 0, len(b.pending)), load{}, 0
}

func (b *batcher) startEnvelope(items []item, callCount int) {
	b.inFlightCount++
	b.lastSentAt, b.lastCallCount = time.Now(), callCount
	go func() {
		b.submit(items)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.inFlightCount--
		b.scheduleFlush()
	}()
}
