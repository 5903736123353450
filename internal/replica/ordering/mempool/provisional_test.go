package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Party 7 is away, and envelopes that each take the pacer 100 ms arrive twice as fast.
func TestOverloadedPacerServesEnvelopesWhoseCallersStillWait(t *testing.T) {
	const interval, callerTimeout, roundCount = 50 * time.Millisecond, 8 * time.Second, 600
	c := newCluster(t)
	holders := protocol.AllParties.Without(7).ListMembers()
	c.mute = protocol.AllParties
	var envelopes []*protocol.Envelope
	timelyCount := 0
	for round := range roundCount {
		envelope := c.createEnvelope("a", 100)
		envelopes = append(envelopes, envelope)
		for _, id := range holders {
			_, _ = c.cores[id].Offer(envelope, Direct)
			requireEqual(t, "refusal", c.cores[id].AddVerified(envelope, Direct, Verification{Resolution: Resolution{OldChunkCount: 100}}), nil)
		}
		c.advanceTime(interval)
		if due := round - int(callerTimeout/interval); round >= roundCount/2 && c.listReady(envelopes[due]).Contains(1) {
			timelyCount++
		}
	}
	if expectedCount := roundCount / 4 * 9 / 10; timelyCount < expectedCount {
		t.Errorf("%d envelopes of the second half were ready in time, expected at least %d", timelyCount, expectedCount)
	}
}
