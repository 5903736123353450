package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestAllowanceQueriesShareABoundedNumberOfEnvelopes(t *testing.T) {
	const slotCount, callCount = 32, 1000
	c := startClusterWithTimeout(t, time.Minute)
	resume := c.holdOutcomes()
	defer resume()
	var calls, started sync.WaitGroup
	queryKey := func(keyID string, expected Code) {
		started.Add(1)
		calls.Go(func() {
			started.Done()
			if _, err := c.client.GetAllowances(t.Context(), keyID); AsError(err).Code != expected {
				t.Errorf("key %s has error %v, expected %s", keyID, err, expected)
			}
		})
	}
	for i := range slotCount {
		queryKey(fmt.Sprint("absent-", i), CodeUnknownKey)
	}
	waitUntil(t, "all slots are taken", func() bool { return c.readMetric("custody_client_in_flight_requests") == slotCount })
	for range callCount / 2 {
		queryKey("absent-0", CodeUnknownKey)
		queryKey(frozenKeyID, CodeForbidden)
	}
	started.Wait()
	resume()
	calls.Wait()
	// The later calls for absent-0 must not take the answer of the query that was already sent.
	if count := c.countEnvelopes(); count < slotCount+2 || count > callCount/4 {
		t.Errorf("%d queries took %d envelopes, expected %d or a few more", slotCount+callCount, count, slotCount+2)
	}
}

// checkLookupBound drops the results that isWithheld selects, so that their tasks stay open. At most maxCount
// lookups may then get a job of kind, and further ones must wait for admission.
func (c *fakeCluster) checkLookupBound(isWithheld func(*wire.JobResult) bool, kind wire.Job_Kind, maxCount int) {
	const lookupCount = 500 // The window alone would admit thousands.
	request := Request{RequestID: "large", KeyID: testKeyID, Message: make([]byte, MaxMessageSize)}
	c.requireReceipt(request, c.signRequest(request))
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool { return !isWithheld(response.GetResult()) })
	ctx, cancel := context.WithCancel(c.t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	startLookup := func() { calls.Go(func() { _, _ = c.client.GetReceipt(ctx, request.RequestID) }) }
	for range lookupCount {
		startLookup()
	}
	waitUntil(c.t, "the budget is in use and a lookup waits", func() bool {
		startLookup()
		time.Sleep(20 * time.Millisecond)
		return c.countLookups(kind) > maxCount || c.countLookups(kind) > 0 && c.readMetric("custody_client_waiting_requests") > 0
	})
	time.Sleep(300 * time.Millisecond) // Lets tasks start that the budget should hold back.
	if count := c.countLookups(kind); count > maxCount {
		c.t.Errorf("%d lookups have a job, expected at most %d", count, maxCount)
	}
}

// countLookups returns the number of lookups for which a party has got a job of kind.
func (c *fakeCluster) countLookups(kind wire.Job_Kind) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := 0
	for item := range c.lookupItems {
		if item.kind == kind {
			count++
		}
	}
	return count
}

func TestLookupsWaitWhileLargeMessagesAreBeingSigned(t *testing.T) {
	isSigning := func(result *wire.JobResult) bool { return result.GetEntries() != nil && len(result.Shares) > 0 }
	startClusterWithTimeout(t, time.Minute).checkLookupBound(isSigning, wire.Job_KIND_PAYOUTS, max(2<<20/MaxMessageSize, wire.BaseJobMessages))
}

func TestLookupsWaitWhileLargeMessagesAreBeingRead(t *testing.T) {
	isReading := func(result *wire.JobResult) bool { return len(result.GetMessages()) > 0 }
	startClusterWithTimeout(t, time.Minute).checkLookupBound(isReading, wire.Job_KIND_READ, max(1<<20/MaxMessageSize, wire.MaxReadItems))
}

func TestAllowanceQueriesAreLimitedTo160ASecond(t *testing.T) {
	const slotCount = 32
	c := startClusterWithTimeout(t, time.Minute)
	startedAt := time.Now()
	var calls sync.WaitGroup
	for i := range slotCount + 160 {
		calls.Go(func() { _, _ = c.client.GetAllowances(t.Context(), fmt.Sprint("absent-", i)) })
	}
	calls.Wait()
	if elapsed, count := time.Since(startedAt), c.countEnvelopes(); elapsed < time.Second || count != slotCount+160 {
		t.Errorf("%d queries took %s, expected %d in at least 1s", count, elapsed, slotCount+160)
	}
}

func TestSecondClientOfARegistryIsAnError(t *testing.T) {
	c := startCluster(t)
	configuration := c.getConfig()
	configuration.Metrics = c.metrics
	_, err := New(configuration)
	assert.CheckErrorText(t, err, "WrapRegistererWith")
}
