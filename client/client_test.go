package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestRetryAndFetchReturnTheSameEntry(t *testing.T) {
	c := startCluster(t)
	request := newRequest("a/../b %2F")
	first := c.signRequest(request)
	for _, result := range []Result{first, c.signRequest(request), c.fetchReceipt(request.RequestID)} {
		c.requireReceipt(request, result)
		if !bytes.Equal(result.Receipt.Entry, first.Receipt.Entry) {
			t.Fatalf("got entry %x, expected %x", result.Receipt.Entry, first.Receipt.Entry)
		}
	}
}

func TestBatchErrorsConcernOneRequest(t *testing.T) {
	c := startCluster(t)
	message := []byte("payout")
	cases := []struct {
		request  Request
		expected Code
	}{
		{Request{"a", testKeyID, message}, ""},
		{Request{"", testKeyID, message}, CodeInvalidRequest},
		{Request{strings.Repeat("x", 129), testKeyID, message}, CodeInvalidRequest},
		{Request{" b", testKeyID, message}, CodeInvalidRequest},
		{Request{"b", "key 0", message}, CodeInvalidRequest},
		{Request{"b", testKeyID, nil}, CodeInvalidRequest},
		{Request{"b", testKeyID, make([]byte, MaxMessageSize+1)}, CodeTooLarge},
		{Request{"b", "absent", message}, CodeUnknownKey},
		{Request{"b", frozenKeyID, message}, CodeForbidden},
		{Request{"b", testKeyID, make([]byte, MaxMessageSize)}, ""},
		{Request{"a", testKeyID, []byte("other")}, CodeRequestIDConflict},
		{Request{"a", testKeyID, message}, ""},
	}
	var requests []Request
	for _, current := range cases {
		requests = append(requests, current.request)
	}
	results, err := c.client.SignBatch(t.Context(), requests)
	assert.RequireNoError(t, err)
	for position, current := range cases {
		if current.expected == "" {
			c.requireReceipt(current.request, results[position])
		} else {
			requireCode(t, results[position].Err, current.expected)
		}
	}
	if count := c.countEnvelopes(); count != 1 {
		t.Fatalf("got %d envelopes, expected 1", count)
	}
}

func TestBatchSizeLimits(t *testing.T) {
	c := startCluster(t)
	_, err := c.client.SignBatch(t.Context(), nil)
	requireCode(t, AsError(err), CodeInvalidRequest)
	_, err = c.client.SignBatch(t.Context(), make([]Request, MaxBatchSize+1))
	requireCode(t, AsError(err), CodeTooLarge)

	c.client.callTimeout = time.Minute // One process does the arithmetic of all parties.
	requests := make([]Request, MaxBatchSize)
	for i := range requests {
		requests[i] = newRequest(fmt.Sprint(i))
	}
	requests[MaxBatchSize-1] = Request{"0", testKeyID, []byte("conflicts with the first")}
	results, err := c.client.SignBatch(t.Context(), requests)
	assert.RequireNoError(t, err)
	requireCode(t, results[MaxBatchSize-1].Err, CodeRequestIDConflict)
	for position, result := range results[:MaxBatchSize-1] {
		if result.Err != nil || result.Receipt.RequestID != requests[position].RequestID {
			t.Fatalf("position %d has result %+v", position, result)
		}
		if position%97 == 0 {
			c.requireReceipt(requests[position], result)
		}
	}
	c.requireNoLoad()
}

func (c *fakeCluster) requireNoLoad() {
	waitUntil(c.t, "no load is in flight", func() bool {
		c.client.admission.mutex.Lock()
		defer c.client.admission.mutex.Unlock()
		return c.client.admission.inFlight == load{}
	})
}

func TestRepeatedIDIsOrderedAcrossEnvelopes(t *testing.T) {
	c := startCluster(t)
	const refusedCount = 300 // More than two envelopes of the largest messages.
	requests := make([]Request, 2*refusedCount)
	for i := range requests {
		requests[i] = Request{"same", testKeyID, bytes.Repeat([]byte{byte(i), byte(i >> 8)}, MaxMessageSize/2)}
		if i < refusedCount {
			requests[i].KeyID = "absent"
		}
	}
	results, err := c.client.SignBatch(t.Context(), requests)
	assert.RequireNoError(t, err)
	for position, result := range results {
		switch {
		case position < refusedCount:
			requireCode(t, result.Err, CodeUnknownKey)
		case position == refusedCount:
			c.requireReceipt(requests[position], result)
		default:
			requireCode(t, result.Err, CodeRequestIDConflict)
		}
	}
	c.requireNoLoad()
}

func TestConcurrentCallsGetTheirOwnResults(t *testing.T) {
	c := startCluster(t)
	results := make([]Result, 400)
	getRequest := func(i int) Request { return newRequest(fmt.Sprint(i / 2)) }
	var calls sync.WaitGroup
	for i := range results {
		calls.Go(func() { results[i] = c.signRequest(getRequest(i)) })
	}
	calls.Wait()
	for i, result := range results {
		c.requireReceipt(getRequest(i), result)
	}
	c.requireNoLoad()
}

func TestBatcherMergesChunksDuringTheGap(t *testing.T) {
	envelopeSizes := make(chan int, 2)
	b := newBatcher(func(chunks []*chunk, _ load) { envelopeSizes <- len(chunks) })
	b.addChunk(&chunk{load: load{1, 1}}, false)
	if size := <-envelopeSizes; size != 1 {
		t.Fatalf("separate envelope has %d chunks, expected 1", size)
	}
	b.mutex.Lock()
	b.lastSentAt = time.Now().Add(time.Hour)
	b.mutex.Unlock()
	for range targetEnvelopeLoad.requestCount + 1 {
		b.addChunk(&chunk{load: load{1, 1}}, true)
	}
	if size := <-envelopeSizes; size != targetEnvelopeLoad.requestCount {
		t.Fatalf("merged envelope has %d chunks, expected %d", size, targetEnvelopeLoad.requestCount)
	}
}

func TestCancelledCallIsUnavailableAndReleasesItsMessage(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan struct{})
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetOutcome() != nil {
			cancel()
			<-returned
		}
		return true
	})
	request := newRequest("a")
	_, err := c.client.Sign(ctx, request)
	clear(request.Message)
	close(returned)
	requireCode(t, AsError(err), CodeUnavailable)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v does not wrap context.Canceled", err)
	}
	c.requireNoLoad()
	c.requireReceipt(newRequest("a"), c.fetchReceipt("a"))
}

func TestOverloadedCallSendsNothing(t *testing.T) {
	c := startCluster(t)
	c.client.admission.mutex.Lock()
	c.client.admission.inFlight = load{0, maxInFlightBytes}
	c.client.admission.mutex.Unlock()
	requireCode(t, c.signRequest(newRequest("refused")).Err, CodeOverloaded)
	c.client.admission.releaseCapacity(time.Now(), load{0, maxInFlightBytes}, false)
	requireCode(t, c.fetchReceipt("refused").Err, CodeNotFound)
	if count := c.countEnvelopes(); count != 1 {
		t.Fatalf("got %d envelopes, expected only the lookup", count)
	}
}

func TestCloseEndsCallsInProgress(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetOutcome() != nil {
			c.client.Close()
		}
		return true
	})
	for _, requestID := range []string{"during", "after"} {
		if err := c.signRequest(newRequest(requestID)).Err; err == nil || !errors.Is(err, errClosed) {
			t.Fatalf("call %q: got error %v, expected %v", requestID, err, errClosed)
		}
	}
}

func TestNewRejectsInvalidConfiguration(t *testing.T) {
	c := startCluster(t)
	for expected, modify := range map[string]func(*Config){
		"parse genesis": func(configuration *Config) { configuration.Genesis = nil },
		"parse policy":  func(configuration *Config) { configuration.Policy = nil },
		"submitter_id":  func(configuration *Config) { configuration.SubmitterID = "a b" },
		"submitter key": func(configuration *Config) { configuration.SubmitterKey = nil },
		"party 8":       func(configuration *Config) { configuration.Addresses = map[int]string{8: ""} },
		"origin": func(configuration *Config) {
			configuration.Genesis = bytes.Replace(configuration.Genesis, []byte("test.example"), []byte("other.example"), 1)
		},
	} {
		configuration := c.getConfig()
		modify(&configuration)
		if _, err := New(configuration); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one that contains %q", err, expected)
		}
	}
}
