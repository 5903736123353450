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

func TestLookupsWaitWhileLargeMessagesAreBeingSigned(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	request := Request{"large", testKeyID, make([]byte, MaxMessageSize)}
	c.requireReceipt(request, c.signRequest(request))
	// Without their nonces, the signing tasks stay open and the reads go on.
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool { return response.GetCommitments() == nil })
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	const maxLookupCount = 4000 // The window alone would admit more.
	lookupCount := 0
	waitUntil(t, "a lookup waits", func() bool {
		if c.readMetric("custody_client_waiting_requests") > 0 {
			return true
		}
		batchSize := 1
		if lookupCount == 0 {
			batchSize = 1000
		}
		for range min(batchSize, maxLookupCount-lookupCount) {
			lookupCount++
			calls.Go(func() { _, _ = c.client.GetReceipt(ctx, request.RequestID) })
		}
		time.Sleep(20 * time.Millisecond)
		return false
	})
}

func TestSecondClientOfARegistryIsAnError(t *testing.T) {
	c := startCluster(t)
	configuration := c.getConfig()
	configuration.Metrics = c.metrics
	_, err := New(configuration)
	assert.CheckErrorText(t, err, "WrapRegistererWith")
}
