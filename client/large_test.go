package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

// newLargeBatch returns requests that exceed the default grant. They are refused, and so need no arithmetic.
func newLargeBatch(requestCount int) []Request {
	requests, message := make([]Request, requestCount), make([]byte, 16<<10)
	for i := range requests {
		requests[i] = Request{RequestID: fmt.Sprint(i), KeyID: "absent", Message: message}
	}
	return requests
}

func (c *fakeCluster) countAppliedRequests() (requestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, applied := range c.applied {
		requestCount += len(applied.envelope.Requests)
	}
	return requestCount
}

func TestLargeBatchIsSentAsItsCreditsReturn(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	resume := c.holdOutcomes()
	defer resume()
	requests := newLargeBatch(900)
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "a part of the batch waits", func() bool {
		return c.readMetric("custody_client_in_flight_requests") > 0 && c.readMetric("custody_client_waiting_requests") > 0
	})
	resume()
	for _, result := range waitForResults() {
		requireCode(t, result.Err, CodeUnknownKey)
	}
	c.requireNoLoad()
}

func TestRequestThatWasNeverSentIsOverloaded(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	resume := c.holdOutcomes()
	defer resume()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for c.countEnvelopes() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	results := assert.RequireValue(c.client.SignBatch(ctx, newLargeBatch(900)))
	resume()
	c.requireNoLoad()
	unknownCount := 0
	for _, result := range results {
		if result.Err.Code == CodeUnavailable {
			unknownCount++
		} else {
			requireCode(t, result.Err, CodeOverloaded)
		}
	}
	if appliedCount := c.countAppliedRequests(); unknownCount != appliedCount || unknownCount == len(results) {
		t.Errorf("%d of %d results are unavailable, expected only the %d that the parties got", unknownCount, len(results), appliedCount)
	}
}

// The cluster answers nothing, so the call ends at its timeout, after its last part was due.
func TestCallThatIsCutOffKeepsItsUnsentRequestsOverloaded(t *testing.T) {
	c := startClusterWithTimeout(t, 4*time.Second)
	waitUntil(t, "the client has a grant", func() bool { return c.readMetric("custody_client_request_limit") > 0 })
	defer c.holdOutcomes()()
	results := assert.RequireValue(c.client.SignBatch(t.Context(), newLargeBatch(900)))
	requireCode(t, results[0].Err, CodeUnavailable)
	requireCode(t, results[len(results)-1].Err, CodeOverloaded)
}
