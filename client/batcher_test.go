package client

import (
	"testing"
	"time"
)

func TestEnvelopeGapFollowsConcurrencyAndBacklog(t *testing.T) {
	for _, test := range []struct {
		lastChunkCount, inFlightCount int
		expected                      time.Duration
	}{
		{0, 0, 0},
		{1, 1, gapPerChunk},
		{170, 0, busyGap},
		{170, 9, busyGap},
		{170, 30, 30 * gapPerEnvelope},
		{170, 1000, maxGap},
	} {
		b := batcher{lastChunkCount: test.lastChunkCount, inFlightCount: test.inFlightCount}
		if gap := b.computeGap(); gap != test.expected {
			t.Errorf("gap is %s after %d chunks with %d envelopes in flight, expected %s", gap, test.lastChunkCount, test.inFlightCount, test.expected)
		}
	}
}
