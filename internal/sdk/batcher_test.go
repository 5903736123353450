package sdk

import (
	"testing"
	"time"
)

func TestEnvelopeGapFollowsConcurrencyAndBacklog(t *testing.T) {
	for _, test := range []struct {
		lastCallCount, inFlightCount int
		expected                     time.Duration
	}{
		{0, 0, 0},
		{1, 1, gapPerCall},
		{170, 0, busyGap},
		{170, 9, busyGap},
		{170, 30, 30 * gapPerEnvelope},
		{170, 1000, maxGap},
	} {
		b := batcher{lastCallCount: test.lastCallCount, inFlightCount: test.inFlightCount}
		if gap := b.computeGap(); gap != test.expected {
			t.Errorf("gap is %s after %d calls with %d envelopes in flight, expected %s", gap, test.lastCallCount, test.inFlightCount, test.expected)
		}
	}
}

func TestBatcherMergesCallsDuringTheGap(t *testing.T) {
	envelopeSizes := make(chan int, 2)
	b := newBatcher(func(items []item) { envelopeSizes <- len(items) })
	b.addItems(make([]item, 1), load{1, 1}, false)
	if size := <-envelopeSizes; size != 1 {
		t.Fatalf("separate envelope has %d items, expected 1", size)
	}
	b.mutex.Lock()
	b.lastSentAt = time.Now().Add(time.Hour)
	b.mutex.Unlock()
	for range targetEnvelopeLoad.requestCount + 1 {
		b.addItems(make([]item, 1), load{1, 1}, true)
	}
	if size := <-envelopeSizes; size != targetEnvelopeLoad.requestCount {
		t.Fatalf("merged envelope has %d items, expected %d", size, targetEnvelopeLoad.requestCount)
	}
}
