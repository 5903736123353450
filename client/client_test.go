package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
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
		{Request{RequestID: "a", KeyID: testKeyID, Message: message}, ""},
		{Request{RequestID: "", KeyID: testKeyID, Message: message}, CodeInvalidRequest},
		{Request{RequestID: strings.Repeat("x", 129), KeyID: testKeyID, Message: message}, CodeInvalidRequest},
		{Request{RequestID: " b", KeyID: testKeyID, Message: message}, CodeInvalidRequest},
		{Request{RequestID: "b", KeyID: "key 0", Message: message}, CodeInvalidRequest},
		{Request{RequestID: "b", KeyID: testKeyID, Message: nil}, CodeInvalidRequest},
		{Request{RequestID: "b", KeyID: testKeyID, Message: make([]byte, MaxMessageSize+1)}, CodeTooLarge},
		{Request{RequestID: "b", KeyID: "absent", Message: message}, CodeUnknownKey},
		{Request{RequestID: "b", KeyID: frozenKeyID, Message: message}, CodeForbidden},
		{Request{RequestID: "b", KeyID: testKeyID, Message: make([]byte, MaxMessageSize)}, ""},
		{Request{RequestID: "a", KeyID: testKeyID, Message: []byte("other")}, CodeRequestIDConflict},
		{Request{RequestID: "a", KeyID: testKeyID, Message: message}, ""},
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
	c := startClusterWithTimeout(t, time.Minute) // One process does the arithmetic of all parties.
	_, err := c.client.SignBatch(t.Context(), nil)
	requireCode(t, AsError(err), CodeInvalidRequest)
	_, err = c.client.SignBatch(t.Context(), make([]Request, MaxBatchSize+1))
	requireCode(t, AsError(err), CodeTooLarge)

	requests := make([]Request, MaxBatchSize)
	for i := range requests {
		requests[i] = newRequest(fmt.Sprint(i))
	}
	requests[MaxBatchSize-1] = Request{RequestID: "0", KeyID: testKeyID, Message: []byte("conflicts with the first")}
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

// requireNoLoad waits for a sample of the gauges that is later than the call.
func (c *fakeCluster) requireNoLoad() {
	time.Sleep(60 * time.Millisecond)
	waitUntil(c.t, "no load is in flight", func() bool {
		return c.readMetric("custody_client_in_flight_requests") == 0 && c.readMetric("custody_client_waiting_requests") == 0
	})
}

func TestRepeatedIDIsOrderedAcrossEnvelopes(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	const refusedCount = 300 // More than two envelopes of the largest messages.
	requests := make([]Request, 2*refusedCount)
	for i := range requests {
		requests[i] = Request{RequestID: "same", KeyID: testKeyID, Message: bytes.Repeat([]byte{byte(i), byte(i >> 8)}, MaxMessageSize/2)}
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

// holdOutcomes stalls the cluster until the result is called.
func (c *fakeCluster) holdOutcomes() (resume func()) {
	resumed := make(chan struct{})
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if response.GetOutcome() != nil {
			<-resumed
		}
		return true
	})
	return sync.OnceFunc(func() { close(resumed) })
}

// fillWindow adds to calls batches of refused requests, which need no arithmetic, and returns one.
// The batch fits one envelope, and so waits in the same queue as a single request.
func (c *fakeCluster) fillWindow(calls *sync.WaitGroup) []Request {
	requests := make([]Request, 512)
	for i := range requests {
		requests[i] = Request{RequestID: fmt.Sprint(i), KeyID: "absent", Message: []byte("payout")}
	}
	waitUntil(c.t, "the client has a grant", func() bool { return c.readMetric("custody_client_request_limit") > 0 })
	for sentCount := len(requests); ; sentCount += len(requests) {
		ctx, cancel := context.WithCancel(c.t.Context())
		calls.Go(func() {
			defer cancel()
			if _, err := c.client.SignBatch(ctx, requests); err != nil && ctx.Err() == nil {
				c.t.Errorf("a batch that fills the window: %v", err)
			}
		})
		isWaiting := func() bool { return c.readMetric("custody_client_waiting_requests") > 0 }
		waitUntil(c.t, "the batch is admitted or waits", func() bool {
			return isWaiting() || c.readMetric("custody_client_in_flight_requests") == float64(sentCount)
		})
		if isWaiting() {
			cancel()
			waitUntil(c.t, "the batch has left", func() bool { return !isWaiting() })
			return requests
		}
	}
}

func TestOverloadedCallSendsNothing(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	resume := c.holdOutcomes()
	defer resume()
	var calls, waitingCalls sync.WaitGroup
	requests := c.fillWindow(&calls)
	refused := make(chan Result, 1)
	calls.Go(func() { refused <- c.signRequest(newRequest("refused")) })
	waitUntil(t, "the call waits", func() bool { return c.readMetric("custody_client_waiting_requests") == 1 })

	// These batches exceed the bound of the queue, which then refuses its oldest call.
	ctx, cancel := context.WithCancel(t.Context())
	for range 257 {
		waitingCalls.Go(func() { _, _ = c.client.SignBatch(ctx, requests) })
	}
	result := <-refused
	cancel()
	waitingCalls.Wait()
	resume()
	calls.Wait()
	requireCode(t, result.Err, CodeOverloaded)
	c.requireNoLoad()
	requireCode(t, c.fetchReceipt("refused").Err, CodeNotFound)
}

func TestCallThatLeavesTheQueueSendsNothing(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	resume := c.holdOutcomes()
	defer resume()
	var calls sync.WaitGroup
	c.fillWindow(&calls)

	ctx, cancel := context.WithCancel(t.Context())
	var abandoned, delayed Result
	calls.Go(func() {
		_, err := c.client.Sign(ctx, newRequest("abandoned"))
		abandoned.Err = AsError(err)
	})
	calls.Go(func() { delayed = c.signRequest(newRequest("delayed")) })
	waitUntil(t, "both calls wait", func() bool { return c.readMetric("custody_client_waiting_requests") == 2 })
	cancel()
	waitUntil(t, "one call has left", func() bool { return c.readMetric("custody_client_waiting_requests") == 1 })
	resume()
	calls.Wait()
	requireCode(t, abandoned.Err, CodeUnavailable)
	if !strings.Contains(abandoned.Err.Detail, "sent nothing") {
		t.Errorf("detail %q does not say that the call sent nothing", abandoned.Err.Detail)
	}
	c.requireReceipt(newRequest("delayed"), delayed)
	requireCode(t, c.fetchReceipt("abandoned").Err, CodeNotFound)
	c.requireNoLoad()
}

func TestCallerThatLeftGetsNoFurtherSession(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		result.Refusal = "the task needs another session"
		cancel()
	}))
	_, err := c.client.Sign(ctx, newRequest("a"))
	requireCode(t, AsError(err), CodeUnavailable)
	leftAt := time.Now()
	c.requireNoLoad()
	if elapsed := time.Since(leftAt); elapsed > CallTimeout/2 {
		t.Errorf("the task ended %s after its caller left, expected well before the call's timeout", elapsed)
	}
}

func TestEachCallEndsAtItsOwnTimeout(t *testing.T) {
	const callTimeout = 3 * time.Second
	c := startClusterWithTimeout(t, callTimeout)
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool { return response.GetOutcome() == nil })
	var calls sync.WaitGroup
	for i := range 20 {
		calls.Go(func() {
			startedAt := time.Now()
			err := c.signRequest(newRequest(fmt.Sprint(i))).Err
			if elapsed := time.Since(startedAt); err == nil || !strings.Contains(err.Detail, "no verified answer within 3s") || elapsed < callTimeout {
				t.Errorf("got error %v after %s, expected a timeout after %s", err, elapsed, callTimeout)
			}
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	c.requireNoLoad()
}

func TestBurstSizeFetchesTheKeysThatHonestPartiesList(t *testing.T) {
	c := startCluster(t)
	var answerCount atomic.Int32
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		for _, key := range response.GetKeys().GetKeys() {
			switch key.KeyId {
			case frozenKeyID:
				t.Errorf("the client asked for a key that only two parties list")
			case testKeyID:
				answerCount.Add(1)
			}
		}
		return true
	})
	c.setBehavior(firstTwo, func(response *wire.ClientResponse) bool {
		if list := response.GetKeys(); len(list.GetGrantedKeyIds()) > 0 {
			list.GrantedKeyIds = []string{frozenKeyID, frozenKeyID}
		}
		return true
	})
	configuration := c.getConfig()
	configuration.BurstSize = 100
	defer assert.RequireValue(New(configuration)).Close()
	waitUntil(t, "three parties have sent the key", func() bool { return answerCount.Load() >= protocol.WeakQuorum })
}

func TestNewConnectionFillsItsPoolInSteps(t *testing.T) {
	c := startCluster(t)
	configuration := c.getConfig()
	configuration.BurstSize = 2500
	defer assert.RequireValue(New(configuration)).Close()
	// The fake party reports a depth that is far above what it has sent.
	waitUntil(t, "a pool has its full depth", func() bool { return c.maxPoolDepth.Load() == 2500*protocol.PayoutThreshold/protocol.Quorum })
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
		if err := c.signRequest(newRequest(requestID)).Err; err == nil || !errors.Is(err, sdk.ErrClosed) {
			t.Fatalf("call %q: got error %v, expected %v", requestID, err, sdk.ErrClosed)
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
		"accept any 5 parties": func(configuration *Config) {
			configuration.Policy = bytes.Replace(configuration.Policy, []byte("group custody 5"), []byte("group custody 6"), 1)
		},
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

func TestClientRequestsNoncesFromSignersWithManyPools(t *testing.T) {
	c := startCluster(t)
	c.isShortOfNonces.Store(true)
	second := assert.RequireValue(New(c.getConfig()))
	defer second.Close()
	_, err := second.Sign(t.Context(), newRequest("a"))
	assert.RequireNoError(t, err)
}
