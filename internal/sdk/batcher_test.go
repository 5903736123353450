package sdk

import (
	"testing"
	"time"
)

func TestEnvelopeGapFollowsConcurrencyAndBacklog(t *testing.T) {
	for _, test := range []struct {
		lastCallCount, inFlightCount int
		grantedGap, expected         time.Duration
	}{
		{0, 0, 0, 0},
		{1, 1, 0, gapPerCall},
		{170, 0, 0, busyGap},
		{170, 9, 0, busyGap},
		{170, 30, 0, 30 * gapPerEnvelope},
		{170, 1000, 0, maxGap},
		{170, 9, time.Second, time.Second + busyGap},
	} {
		b := batcher{lastCallCount: test.lastCallCount, inFlightCount: test.inFlightCount}
		if gap := b.computeGap(test.grantedGap); gap != test.expected {
			t.Errorf("gap is %s for %+v, expected %s", gap, test, test.expected)
		}
	}
}

func TestBatcherMergesCallsDuringTheGap(t *testing.T) {
	var b batcher
	now := time.Unix(1000, 0)
	addCalls := func(callCount int) {
		for range callCount {
			b.addCall(now, &call{load: load{requestCount: 1, byteCount: 1}, envelopes: [][]item{make([]item, 1)}})
		}
	}
	requireEnvelope := func(expectedSize int, expectedGap time.Duration) {
		t.Helper()
		if envelopes, gap := b.takeEnvelopes(now, 0); len(envelopes) != 1 || len(envelopes[0]) != expectedSize || max(gap, 0) != expectedGap {
			t.Fatalf("got %d envelopes and a gap of %s, expected one of %d items and %s", len(envelopes), gap, expectedSize, expectedGap)
		}
	}
	addCalls(1)
	requireEnvelope(1, 0)
	addCalls(targetEnvelopeLoad.requestCount + 2)
	requireEnvelope(targetEnvelopeLoad.requestCount, busyGap)
	now = now.Add(busyGap)
	requireEnvelope(2, 0)
}
