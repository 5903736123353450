package sdk

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// The cluster's cost for an envelope and its block hardly depends on their size, so
// a busy client spends most of the latency budget on the gap between envelopes.
const (
	// busyGap exceeds the leader's block interval, so a request waits only here.
	busyGap = 20 * time.Millisecond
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
	targetEnvelopeLoad = load{requestCount: 512, byteCount: 512 << 10}
	// maxEnvelopeLoad leaves room for the header, submitter ID and signature.
	maxEnvelopeLoad = load{requestCount: protocol.MaxEnvelopeRequests, byteCount: protocol.MaxEnvelopeSize - 256}
)

// batcher merges the calls of one kind into envelopes. It reads no clock.
type batcher struct {
	// pending holds the items of pendingCallCount calls.
	pending          []item
	pendingLoad      load
	pendingCallCount int
	// complete holds the envelopes that need not wait for the gap.
	complete      [][]item
	inFlightCount int
	// The last envelope had the items of lastCallCount calls.
	lastSentAt    time.Time
	lastCallCount int
}

// addCall lets a call that fits one envelope share it with other calls.
func (b *batcher) addCall(now time.Time, added *call) {
	if added.getClass() == classLargeWrite || added.kind == protocol.KindAllowances {
		for _, items := range added.envelopes {
			b.completeEnvelope(now, items, 1)
		}
		return
	}
	if len(b.pending) > 0 && b.pendingLoad.addLoad(added.load).exceedsLimit(targetEnvelopeLoad) {
		b.completePending(now)
	}
	b.pending, b.pendingLoad = append(b.pending, added.envelopes[0]...), b.pendingLoad.addLoad(added.load)
	b.pendingCallCount++
}

// takeEnvelopes returns those to send now. remainingGap is positive if items still wait.
func (b *batcher) takeEnvelopes(now time.Time, grantedGap time.Duration) (envelopes [][]item, remainingGap time.Duration) {
	if len(b.pending) > 0 {
		remainingGap = b.computeGap(grantedGap) - now.Sub(b.lastSentAt)
		if remainingGap <= 0 {
			b.completePending(now)
		}
	}
	envelopes, b.complete = b.complete, nil
	return envelopes, remainingGap
}

// computeGap returns the least time from the last envelope to the next one that is not full.
// grantedGap is the time that the parties add for their other clients.
func (b *batcher) computeGap(grantedGap time.Duration) time.Duration {
	concurrencyGap := min(time.Duration(b.lastCallCount)*gapPerCall, busyGap)
	backlogGap := min(time.Duration(b.inFlightCount)*gapPerEnvelope, maxGap)
	return max(concurrencyGap, backlogGap) + grantedGap
}

func (b *batcher) completePending(now time.Time) {
	b.completeEnvelope(now, b.pending, b.pendingCallCount)
	// The next envelope is likely to be about as large as this one.
	b.pending, b.pendingLoad, b.pendingCallCount = make([]item, 0, len(b.pending)*5/4), load{}, 0
}

func (b *batcher) completeEnvelope(now time.Time, items []item, callCount int) {
	b.complete = append(b.complete, items)
	b.inFlightCount++
	b.lastSentAt, b.lastCallCount = now, callCount
}
