package sdk

import (
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

// The cluster's cost for an envelope and its block hardly depends on their size, so
// a busy client spends most of the latency budget on the gap between envelopes.
const (
	// Each call in the last envelope, or else each envelope in flight, adds gapStep to the gap. A caller without
	// concurrency therefore does not wait, and a latency of L gives a gap of about sqrt(L × gapStep).
	gapStep = 4 * time.Millisecond
	// busyGap exceeds the leader's block interval, so a request waits only here.
	busyGap = 20 * time.Millisecond
	// The gap grows from busyGap to maxGap only while calls keep arriving. A fixed number
	// of callers that all wait would only lose throughput.
	maxGap = 36 * time.Millisecond
	// maxGapJitter spreads the envelopes of all clients over the whole granted gap within four rounds.
	maxGapJitter = 0.25
)

// An envelope may take 1/grantDivisor of the client's grant, which lasts for about half a second. So its
// work takes about as long as maxGap, and the envelopes in flight overlap in the cluster's pipeline.
const grantDivisor = 16

// At saturated parties, an envelope that is not full waits for up to maxSaturatedGap while the
// own cost of the envelopes in flight takes more than 1/envelopeCostDivisor of the grant.
const (
	envelopeCostDivisor = 5
	maxSaturatedGap     = 250 * time.Millisecond
)

var (
	// baseEnvelopeLoad fits an envelope with any grant. Its byteCount holds for larger ones too,
	// and bounds the time for which an envelope occupies a party's link.
	baseEnvelopeLoad = load{requestCount: 512, byteCount: 512 << 10}
	// maxEnvelopeLoad leaves room for the header, submitter ID and signature.
	maxEnvelopeLoad = load{requestCount: protocol.MaxEnvelopeRequests, byteCount: protocol.MaxEnvelopeSize - 256}
)

// computeTargetLoad returns the load at which an envelope is full.
func computeTargetLoad(grant credit.Grant) load {
	target := baseEnvelopeLoad
	target.requestCount = min(max(int(grant.Limit/grantDivisor), target.requestCount), maxEnvelopeLoad.requestCount)
	return target
}

// batcher merges the calls of one kind into envelopes. It reads no clock.
type batcher struct {
	// pending holds the items of pendingCallCount calls.
	pending          []item
	pendingLoad      load
	pendingCallCount int
	// lastAddedAt is when the newest of those calls was added.
	lastAddedAt time.Time
	// complete holds the envelopes that need not wait for the gap.
	complete      [][]item
	inFlightCount int
	// The last envelope had the items of lastCallCount calls.
	lastSentAt    time.Time
	lastCallCount int
	// jitter is a random fraction of maxGapJitter, by which this client shortens the granted gap. Clients that
	// start together would otherwise keep sending together, and each round of their envelopes would form a queue.
	jitter float64
}

// addCall takes the admitted items of added. It lets a call that fits one envelope share it with other calls.
func (b *batcher) addCall(now time.Time, added *call, grant credit.Grant) {
	envelopes := added.envelopes
	added.envelopes = nil
	if added.getClass() == classLargeWrite || added.kind == protocol.KindAllowances {
		for _, items := range envelopes {
			b.completeEnvelope(now, items, 1)
		}
		return
	}
	if len(b.pending) > 0 && b.pendingLoad.addLoad(added.load).exceedsLimit(computeTargetLoad(grant)) {
		b.completePending(now)
	}
	b.pending, b.pendingLoad = append(b.pending, envelopes[0]...), b.pendingLoad.addLoad(added.load)
	b.pendingCallCount, b.lastAddedAt = b.pendingCallCount+1, now
}

// takeEnvelopes returns those to send now. remainingGap is positive if items still wait.
func (b *batcher) takeEnvelopes(now time.Time, grant credit.Grant) (envelopes [][]item, remainingGap time.Duration) {
	if len(b.pending) > 0 {
		remainingGap = b.computeGap(grant) - now.Sub(b.lastSentAt)
		if remainingGap <= 0 {
			b.completePending(now)
		}
	}
	envelopes, b.complete = b.complete, nil
	return envelopes, remainingGap
}

// computeGap returns the least time from the last envelope to the next one that is not full.
func (b *batcher) computeGap(grant credit.Grant) time.Duration {
	gap := time.Duration(max(b.lastCallCount, b.inFlightCount)) * gapStep
	baseGap := min(gap, busyGap) + time.Duration((1-b.jitter*maxGapJitter)*float64(grant.EnvelopeGap))
	if grant.IsSaturated {
		// Credits are scarce and return in small amounts, so a short gap would spend them on envelopes instead of requests.
		if float64((b.inFlightCount-1)*credit.EnvelopeCost) > grant.Limit/envelopeCostDivisor {
			return max(baseGap, maxSaturatedGap)
		}
		return baseGap
	}
	arrivalGap := b.lastAddedAt.Sub(b.lastSentAt) + gapStep
	return max(baseGap, min(gap, arrivalGap, maxGap))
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
