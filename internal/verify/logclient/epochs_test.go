package logclient_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestLatestPolicyNeedsAnswersOfFiveParties(t *testing.T) {
	cluster := logtest.NewCluster(t)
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
		t.Run(name, func(t *testing.T) {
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
		})
	}
}

func TestProxyThatHidesEpochProofsConfirmsNothing(t *testing.T) {
	cluster := logtest.NewCluster(t)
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
}

func TestRateLimitedEpochURLDoesNotDelayTheOthers(t *testing.T) {
	cluster := logtest.NewCluster(t)
	_, addProof := cluster.NewLog().ReplaceCosigner(1)
	limited, current := httptest.NewServer(logtest.NewStatusHandler(http.StatusTooManyRequests)), httptest.NewServer(addProof(http.NotFoundHandler()))
	defer limited.Close()
	defer current.Close()
	client := cluster.NewClient(logclient.Options{Timeout: 2 * time.Second, RateLimitTimeout: time.Hour, EpochURLs: []string{limited.URL, current.URL}})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if policy, err := client.FetchNextPolicy(ctx); policy == nil || ctx.Err() != nil {
		t.Errorf("got error %v and context error %v, expected the next policy before the context ends", err, ctx.Err())
	}
}
