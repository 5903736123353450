package logclient_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestPausedPartyHasOneOpenRequestAndReturns(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.AllParties, view)
		poller := cluster.NewClient(logclient.Options{Timeout: 20 * time.Second}).NewPoller()
		pollParties := func() (answered protocol.PartySet) {
			for witness, answer := range poller.PollParties(t.Context()) {
				if answer.Err == nil {
					answered = answered.With(protocol.PartyID(witness + 1))
				}
			}
			return answered
		}
		if answered := pollParties(); answered != protocol.AllParties {
			t.Fatalf("%s answered, expected all parties", answered)
		}

		var requestCount, cancelledCount atomic.Int32
		resumed := make(chan struct{})
		cluster.Serve(firstTwo, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			select {
			case <-resumed:
				view.ServeHTTP(writer, request)
			case <-request.Context().Done():
				cancelledCount.Add(1)
			}
		}))
		for range 5 {
			if answered, expected := pollParties(), protocol.AllParties&^firstTwo; answered != expected {
				t.Fatalf("%s answered, expected %s", answered, expected)
			}
		}
		if requestCount.Load() != 2 || cancelledCount.Load() != 0 {
			t.Errorf("the paused parties got %d requests, of which %d were cancelled; expected 2 and 0", requestCount.Load(), cancelledCount.Load())
		}
		close(resumed)
		for pollCount := 0; pollParties() != protocol.AllParties; pollCount++ {
			if pollCount == 1000 {
				t.Fatal("the resumed parties never answer")
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// A demoted party would rank behind those that have not answered at all.
func TestEarlyHedgeKeepsPartyPreferred(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		older := log.ExtendTo(100, "a").Publish()
		newer := log.ExtendTo(200, "a").Publish()
		var requestCount atomic.Int32
		cluster.Serve(protocol.AllParties, newer)
		cluster.Serve(protocol.NewPartySet(1), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				<-request.Context().Done()
			}
			newer.ServeHTTP(writer, request)
		}))
		client := cluster.NewClient(logclient.Options{})
		for _, hedgeDelay := range []time.Duration{200 * time.Millisecond, time.Minute} {
			_, err := client.FetchPrefix(t.Context(), older.Checkpoint, newer.Checkpoint, logclient.Sources{Preferred: 1, HedgeDelay: hedgeDelay})
			assert.RequireNoError(t, err)
		}
		if actual := requestCount.Load(); actual != 2 {
			t.Errorf("the preferred party got %d requests, expected 2", actual)
		}
	})
}

func TestFailedRequestOfEarlierPollIsRepeated(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.AllParties, view)
		poller := cluster.NewClient(logclient.Options{Timeout: 20 * time.Second}).NewPoller()
		poller.PollParties(t.Context())
		secondPollStarted := make(chan struct{})
		cluster.Serve(firstTwo, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			<-secondPollStarted
			writer.WriteHeader(http.StatusGatewayTimeout)
		}))
		poller.PollParties(t.Context())

		// The first two parties are back, and the quorum needs them.
		cluster.Serve(firstTwo, view)
		var once sync.Once
		cluster.Serve(protocol.NewPartySet(3, 4), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			once.Do(func() { close(secondPollStarted) })
			writer.WriteHeader(http.StatusBadGateway)
		}))
		for witness, answer := range poller.PollParties(t.Context())[:2] {
			if answer.Err != nil {
				t.Errorf("witness %d has the error %v, expected its checkpoint", witness, answer.Err)
			}
		}
	})
}

// checkpointTransport answers each request with note, except those to pausedURL.
type checkpointTransport struct {
	note      []byte
	pausedURL string
}

func (c *checkpointTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.String() == c.pausedURL {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(c.note))}, nil
}

func TestPausedPartyDelaysOnlyOnePoll(t *testing.T) {
	const timeout = 5 * time.Second
	cluster := logtest.NewMemoryCluster(t)
	transport := &checkpointTransport{note: cluster.NewLog().Publish().Note}
	client := cluster.NewClient(logclient.Options{Timeout: timeout, Transport: transport})
	synctest.Test(t, func(t *testing.T) {
		poller := client.NewPoller()
		requirePollTime := func(expected time.Duration) {
			t.Helper()
			start := time.Now()
			poller.PollParties(t.Context())
			if actual := time.Since(start); actual != expected {
				t.Fatalf("the poll took %s, expected %s", actual, expected)
			}
		}
		requirePollTime(0)
		transport.pausedURL = cluster.Policy.Witnesses[0].URL + "/checkpoint"
		requirePollTime(timeout / 20)
		for range 20 {
			time.Sleep(timeout / 4)
			synctest.Wait()
			requirePollTime(0)
		}

		// Without a response time, the party could also be a distant one.
		poller = client.NewPoller()
		requirePollTime(timeout / 5)
	})
}
