package clientapi

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

func TestReleasedCallStillSubmitsItsEnvelope(t *testing.T) {
	const callCount = 2 * maxConcurrentSubmits
	f := startFixture(t)
	// A full channel blocks Submit, so that half of the calls are released while they wait.
	for range cap(f.submitted) {
		f.submitted <- nil
	}
	c := f.dialAs("backend")
	for callID := range uint64(callCount) {
		c.sendSubmit(callID, f.buildRequests("backend", 1).Bytes)
		c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: callID}})
	}
	c.exchangePing()
	for submittedCount := 0; submittedCount < callCount; {
		select {
		case envelope := <-f.submitted:
			if envelope != nil {
				submittedCount++
			}
		case <-time.After(callTimeout):
			t.Fatalf("%d envelopes were submitted, expected %d", submittedCount, callCount)
		}
	}
}
