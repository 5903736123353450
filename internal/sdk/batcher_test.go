package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

func TestEnvelopeGapFollowsConcurrencyAndBacklog(t *testing.T) {
	sentAt := time.Unix(1000, 0)
	for _, test := range []struct {
		lastCallCount, inFlightCount int
		// arrivalDuration is the time from the last envelope to the newest call.
		arrivalDuration, grantedGap, expected time.Duration
	}{
		{0, 0, 0, 0, 0},
		{1, 1, 0, 0, gapStep},
		{1, 0, busyGap, 0, gapStep},
		{170, 0, 0, 0, busyGap},
		{170, 3, busyGap - gapStep, 0, busyGap},
		{170, 3, busyGap, 0, busyGap + gapStep},
		{170, 3, maxGap, 0, maxGap},
		{1, 3, 0, 0, 3 * gapStep},
		{1, 1000, 0, 0, busyGap},
		{1, 1000, time.Second, 0, maxGap},
		{170, 3, 0, time.Second, time.Second + busyGap},
	} {
		b := batcher{lastCallCount: test.lastCallCount, inFlightCount: test.inFlightCount, lastSentAt: sentAt, lastAddedAt: sentAt.Add(test.arrivalDuration)}
		if gap := b.computeGap(credit.Grant{EnvelopeGap: test.grantedGap}); gap != test.expected {
			t.Errorf("gap is %s for %+v, expected %s", gap, test, test.expected)
		}
	}
}

func TestBatcherMergesCallsDuringTheGap(t *testing.T) {
	var b batcher
	now := time.Unix(1000, 0)
	addCalls := func(callCount int) {
		for range callCount {
			b.addCall(now, &call{load: load{requestCount: 1, byteCount: 1}, envelopes: [][]item{make([]item, 1)}}, credit.Grant{})
		}
	}
	requireEnvelope := func(expectedSize int, expectedGap time.Duration) {
		t.Helper()
		if envelopes, gap := b.takeEnvelopes(now, credit.Grant{}); len(envelopes) != 1 || len(envelopes[0]) != expectedSize || max(gap, 0) != expectedGap {
			t.Fatalf("got %d envelopes and a gap of %s, expected one of %d items and %s", len(envelopes), gap, expectedSize, expectedGap)
		}
	}
	addCalls(1)
	requireEnvelope(1, 0)
	addCalls(baseEnvelopeLoad.requestCount + 2)
	requireEnvelope(baseEnvelopeLoad.requestCount, busyGap)
	now = now.Add(busyGap)
	requireEnvelope(2, 0)
}

func TestSaturationEndsTheExtensionOfTheGap(t *testing.T) {
	sentAt := time.Unix(1000, 0)
	b := batcher{lastCallCount: 170, lastSentAt: sentAt, lastAddedAt: sentAt.Add(maxGap)}
	if gap := b.computeGap(credit.Grant{IsSaturated: true}); gap != busyGap {
		t.Errorf("gap is %s, expected %s", gap, busyGap)
	}
}

func TestEnvelopesTakeLittleOfASaturatedGrant(t *testing.T) {
	b := batcher{inFlightCount: 10}
	for limit, expected := range map[float64]time.Duration{500: maxSaturatedGap, 5000: busyGap} {
		if gap := b.computeGap(credit.Grant{Limit: limit, IsSaturated: true}); gap != expected {
			t.Errorf("a limit of %g gave a gap of %s, expected %s", limit, gap, expected)
		}
	}
}

func TestEnvelopesGrowWithTheGrant(t *testing.T) {
	for limit, expectedCount := range map[float64]int{0: 512, 8000: 512, 16_000: 1000, 1e6: 2048} {
		var b batcher
		for range 5000 {
			b.addCall(time.Time{}, &call{load: load{requestCount: 1, byteCount: 250}, envelopes: [][]item{make([]item, 1)}}, credit.Grant{Limit: limit})
		}
		if count := len(b.complete[0]); count != expectedCount {
			t.Errorf("a limit of %g gave an envelope of %d requests, expected %d", limit, count, expectedCount)
		}
	}
}

func TestLargeGrantKeepsTheByteLimitOfAnEnvelope(t *testing.T) {
	var b batcher
	for range 2000 {
		b.addCall(time.Time{}, &call{load: load{requestCount: 1, byteCount: 1024}, envelopes: [][]item{make([]item, 1)}}, credit.Grant{Limit: 1e6})
	}
	if size := 1024 * len(b.complete[0]); size != baseEnvelopeLoad.byteCount {
		t.Errorf("the envelope has %d bytes, expected %d", size, baseEnvelopeLoad.byteCount)
	}
}

// An envelope releases its whole load to the class of its first item.
func TestLookupsOfDifferentClassesShareNoEnvelope(t *testing.T) {
	read, prerequisite := call{kind: protocol.KindLookups}, call{kind: protocol.KindLookups, onArchiveWait: func() {}}
	if read.getBatcherKey() == prerequisite.getBatcherKey() {
		t.Errorf("both calls have the batcher key %v", read.getBatcherKey())
	}
}
