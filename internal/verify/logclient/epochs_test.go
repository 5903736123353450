package logclient_test

import (
	"net/http"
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
		"three are down":                {firstTwo.With(3), logtest.NewClosingHandler(), 1, "party-3: GET /checkpoint"},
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
