package clientapi

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
)

func TestReleasedSubmissionStillSubmitsItsEnvelope(t *testing.T) {
	const submissionCount = 2 * maxConcurrentSubmits
	f := startFixture(t)
	// A full channel blocks Submit, so that half of the submissions are released while they wait.
	for range cap(f.submitted) {
		f.submitted <- nil
	}
	c := f.dialAs("backend")
	for submissionID := range uint64(submissionCount) {
		c.sendSubmit(submissionID, f.buildRequests("backend", 1).Bytes)
		c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: submissionID}})
	}
	c.exchangePing()
	for submittedCount := 0; submittedCount < submissionCount; {
		select {
		case envelope := <-f.submitted:
			if envelope != nil {
				submittedCount++
			}
		case <-time.After(health.JobTimeout):
			t.Fatalf("%d envelopes were submitted, expected %d", submittedCount, submissionCount)
		}
	}
}
