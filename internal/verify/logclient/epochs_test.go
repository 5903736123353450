package logclient_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestLatestPolicyNeedsAnswersOfFiveParties(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		_, addProof := log.ReplaceCosigner(1)
		honest := addProof(log.ExtendTo(100, "a").PublishAs(protocol.AllParties, time.Now()))
		for name, test := range map[string]struct {
			parties       protocol.PartySet
			handler       http.Handler
			expectedEpoch uint32
			expectedError string
		}{
			"two are down":                  {firstTwo, logtest.NewClosingHandler(), 1, ""},
			"three are down":                {firstTwo.With(3), logtest.NewClosingHandler(), 1, "party-3: GET /size/"},
			"all are down":                  {protocol.AllParties, logtest.NewClosingHandler(), 0, "no party of epoch 0 answered"},
			"another server has their URLs": {protocol.AllParties, http.NotFoundHandler(), 0, "0 parties have confirmed"},
		} {
			t.Log(name)
			cluster.Serve(protocol.AllParties, honest)
			cluster.Serve(test.parties, test.handler)
			options := logclient.Options{}
			if test.expectedError != "" {
				options.Timeout = time.Second
			}
			policy, err := logclient.ConfirmLatestPolicy(t.Context(), cluster.Policy, options)
			if test.expectedError != "" {
				assert.CheckErrorText(t, err, test.expectedError)
			} else {
				assert.RequireNoError(t, err)
			}
			if policy.Epoch != test.expectedEpoch {
				t.Errorf("epoch is %d, expected %d", policy.Epoch, test.expectedEpoch)
			}
		}
	})
}

func TestProxyThatHidesEpochProofsConfirmsNothing(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		_, addProof := log.ReplaceCosigner(1)
		view := log.PublishAs(protocol.AllParties, time.Now())
		view.Epoch = 1
		lowerEpoch := func(body []byte) []byte { return bytes.Replace(body, []byte(`"epoch":1`), []byte(`"epoch":0`), 1) }
		hidden := logtest.RoutePrefix("/epochs/", http.NotFoundHandler(), addProof(view))
		for expected, proxy := range map[string]http.Handler{"is in epoch 1": hidden, "lacks the party's signature": logtest.RewriteBodies(hidden, "/size/", lowerEpoch)} {
			cluster.Serve(protocol.AllParties, proxy)
			_, err := logclient.ConfirmLatestPolicy(t.Context(), cluster.Policy, logclient.Options{Timeout: time.Second})
			assert.CheckErrorText(t, err, expected)
		}
	})
}

func TestRateLimitedEpochURLDoesNotDelayTheOthers(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		_, addProof := cluster.NewLog().ReplaceCosigner(1)
		limitedURL := logtest.ServeInMemory(t, logtest.NewStatusHandler(http.StatusTooManyRequests))
		currentURL := logtest.ServeInMemory(t, addProof(http.NotFoundHandler()))
		client := cluster.NewClient(logclient.Options{Timeout: 2 * time.Second, RateLimitTimeout: time.Hour, EpochURLs: []string{limitedURL, currentURL}})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if policy, err := client.FetchNextPolicy(ctx); policy == nil || ctx.Err() != nil {
			t.Errorf("got error %v and context error %v, expected the next policy before the context ends", err, ctx.Err())
		}
	})
}

// serveEpochs serves the proofs of epochCount epochs, which change nothing.
func serveEpochs(cluster *logtest.Cluster, epochCount int) http.Handler {
	log, membership, handler := cluster.NewLog(), cluster.Genesis, http.NotFoundHandler()
	for range epochCount {
		membership = membership.NewSuccessor(&membership.Parties)
		handler = logtest.RoutePrefix(fmt.Sprint("/epochs/", membership.Epoch), logtest.NewProofHandler(log.AddEpochEntry(membership)), handler)
	}
	cluster.Serve(protocol.AllParties, handler)
	return handler
}

// pausedTransport answers no request to pausedURL, and records the time that each could take.
type pausedTransport struct {
	pausedURL string
	others    http.RoundTripper
	mutex     sync.Mutex // guards timeouts
	timeouts  map[string][]time.Duration
}

func (p *pausedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.String() != p.pausedURL+request.URL.Path {
		return p.others.RoundTrip(request)
	}
	deadline, _ := request.Context().Deadline()
	p.mutex.Lock()
	p.timeouts[request.URL.Path] = append(p.timeouts[request.URL.Path], time.Until(deadline))
	p.mutex.Unlock()
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestPausedPartyGetsAShortTimeoutInLaterEpochs(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		cluster := logtest.NewMemoryCluster(t)
		serveEpochs(cluster, 4)
		transport := &pausedTransport{pausedURL: cluster.Policy.Witnesses[0].URL, others: http.DefaultTransport.(*http.Transport).Clone(), timeouts: map[string][]time.Duration{}}
		policy, err := logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{Timeout: timeout, Transport: transport})
		if err != nil || policy.Epoch != 4 {
			t.Fatalf("epoch is %d and error is %v, expected epoch 4", policy.Epoch, err)
		}
		transport.mutex.Lock()
		defer transport.mutex.Unlock()
		for _, path := range []string{"/epochs/2", "/epochs/3", "/epochs/4"} {
			if timeouts := transport.timeouts[path]; slices.ContainsFunc(timeouts, func(actual time.Duration) bool { return actual > timeout/20 }) {
				t.Errorf("the requests for %s had the timeouts %v, expected at most %s", path, timeouts, timeout/20)
			}
		}
	})
}

// The URL is silent about epoch 1, and is then the only one with the proof of epoch 2, which it serves slowly.
func TestShortTimeoutHidesNoEpoch(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		cluster := logtest.NewMemoryCluster(t)
		current := serveEpochs(cluster, 2)
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/2", http.NotFoundHandler(), current))
		slowURL := logtest.ServeInMemory(t, logtest.RoutePrefix("/epochs/1", logtest.NewHangingHandler(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(timeout / 10)
			current.ServeHTTP(writer, request)
		})))
		policy, err := logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{Timeout: timeout, EpochURLs: []string{slowURL}})
		if err != nil || policy.Epoch != 2 {
			t.Fatalf("epoch is %d and error is %v, expected epoch 2", policy.Epoch, err)
		}
	})
}

func TestTwoPartiesCannotOutdateAPolicy(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		liar := logtest.RoutePrefix("/epochs/", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("{}")) }), view)
		cluster.Serve(protocol.AllParties, view)
		cluster.Serve(protocol.NewPartySet(1, 2), liar)
		options := logclient.Options{EpochURLs: []string{cluster.Policy.Witnesses[0].URL}}
		assert.RequireValue(logclient.FetchLatestPolicy(t.Context(), cluster.Policy, options))
		assert.RequireValue(logclient.FetchMembershipHistory(t.Context(), cluster.Policy, logclient.Options{}))

		cluster.Serve(protocol.NewPartySet(3), liar)
		_, err := logclient.FetchLatestPolicy(t.Context(), cluster.Policy, options)
		assert.CheckErrorText(t, err, "[party-1 party-2 party-3] report epoch 1")
	})
}
