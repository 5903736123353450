package logclient_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// failingTimeout shortens a fetch that must fail.
const failingTimeout = 1500 * time.Millisecond

// ignoreQuery makes handler answer as a party that serves no summary.
func ignoreQuery(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = ""
		handler.ServeHTTP(writer, request)
	})
}

func TestCurrentStateReadsNoProposal(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const proposalCount = 40
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		for number := range proposalCount {
			log.AddEntries(cluster.ApproveProposal(governance.CreateKeys([]string{fmt.Sprint("new-", number)}))...)
		}
		log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
		view := log.Publish()
		var requestCount atomic.Int64
		cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			view.ServeHTTP(writer, request)
		}))
		// Each party gets one request each for the next epoch, its size, its checkpoint and its summary.
		state, err := logclient.FetchCurrentState(t.Context(), cluster.Policy, time.Time{}, logclient.Options{})
		if err != nil || len(state.Voids) != 1 || requestCount.Load() > proposalCount {
			t.Errorf("voids are %v and the error is %v after %d requests, expected one void after at most %d", state.Voids, err, requestCount.Load(), proposalCount)
		}
	})
}

func TestNothingHidesVoid(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, start := cluster.NewLog(), time.Now()
		cached := log.PublishAs(protocol.AllParties, start.Add(-time.Minute))
		log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
		honest, lying := log.Publish(), log.Publish()
		lying.HidesProposals = true
		forging, newer := log.Publish(), log.Publish()
		forging.EditSummary = func(summary *governance.Summary) {
			summary.Voids = append(summary.Voids, governance.Void{SubmitterID: "other"})
		}
		newer.EditSummary = func(summary *governance.Summary) { summary.RulesVersion = protocol.MaxBlockVersion + 1 }
		laterEpoch := log.Publish()
		laterEpoch.EditSummary = func(summary *governance.Summary) { summary.Epoch++ }
		removeVoids := func(body []byte) []byte {
			var summary governance.Summary
			assert.RequireNoError(t, json.Unmarshal(body, &summary))
			summary.Voids = governance.Voids{}
			return assert.RequireValue(json.Marshal(summary))
		}
		removeLastIndex := func(body []byte) []byte {
			var list cosign.ProposalList
			assert.RequireNoError(t, json.Unmarshal(body, &list))
			list.Indexes = list.Indexes[:len(list.Indexes)-1]
			return assert.RequireValue(json.Marshal(list))
		}
		// Two parties cosign the tree before the void again, with the current time.
		redatedNote := cluster.SignCheckpoint(cached.Size, cached.Root, protocol.NewPartySet(1, 2), start)
		redatedNote = append(redatedNote, bytes.SplitN(cluster.SignCheckpoint(cached.Size, cached.Root, protocol.NewPartySet(3, 4, 5, 6, 7), start.Add(-time.Minute)), []byte("\n\n"), 2)[1]...)
		assert.RequireValue(cluster.Policy.VerifyCheckpoint(redatedNote))
		replayLists := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = fmt.Sprint("/proposals/", cached.Size)
			honest.ServeHTTP(writer, request)
		})

		for name, test := range map[string]struct {
			parties       protocol.PartySet
			handler       http.Handler
			expectedError string
		}{
			"two lying parties":               {protocol.NewPartySet(1, 2), lying, ""},
			"a cache before four":             {protocol.NewPartySet(1, 2, 3, 4), logtest.RoutePrefix("/checkpoint", cached, honest), ""},
			"a cache before all":              {protocol.AllParties, cached, "no party has a checkpoint"},
			"two recent cosignatures":         {protocol.AllParties, logtest.RewriteBodies(cached, "/checkpoint", func([]byte) []byte { return redatedNote }), "recent cosignatures only"},
			"a proxy that edits lists":        {protocol.AllParties, ignoreQuery(logtest.RewriteBodies(honest, "/proposals/", removeLastIndex)), "lacks the party's signature"},
			"a proxy that edits summaries":    {protocol.AllParties, logtest.RewriteBodies(honest, "/proposals/", removeVoids), "lacks the party's signature"},
			"a proxy that replays summaries":  {protocol.AllParties, logtest.RoutePrefix("/proposals/", replayLists, honest), "lacks the party's signature"},
			"two parties that forge a void":   {protocol.NewPartySet(1, 2), forging, ""},
			"five parties without summaries":  {protocol.NewPartySet(1, 2, 3, 4, 5), ignoreQuery(honest), ""},
			"an epoch without a proof":        {protocol.AllParties, laterEpoch, "proven only epoch 0"},
			"two parties that forge an epoch": {protocol.NewPartySet(1, 2), laterEpoch, ""},
			"newer rules":                     {protocol.AllParties, newer, "upgrade"},
			"a proxy that replays lists":      {protocol.AllParties, ignoreQuery(logtest.RoutePrefix("/proposals/", replayLists, honest)), "lacks the party's signature"},
		} {
			t.Log(name)
			cluster := logtest.NewMemoryCluster(t) // It has the same keys, and its own servers.
			cluster.Serve(protocol.AllParties, honest)
			cluster.Serve(test.parties, test.handler)
			options := logclient.Options{}
			if test.expectedError != "" {
				options.Timeout = failingTimeout
			}
			state, err := logclient.FetchCurrentState(t.Context(), cluster.Policy, start.Add(-logclient.ClockTolerance), options)
			if test.expectedError != "" {
				assert.CheckErrorText(t, err, test.expectedError)
			} else if err != nil || len(state.Voids) != 1 {
				t.Errorf("voids are %v and the error is %v, expected one void", state.Voids, err)
			}
		}
	})
}

// The cached checkpoint passes the time check, as it does for a caller whose clock is slow.
func TestSlowClockAndCacheCannotHideVoid(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, start := cluster.NewLog(), time.Now()
		slowClock := start.Add(-time.Minute)
		stale := log.PublishAs(protocol.AllParties, slowClock)
		log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
		honest := log.Publish()
		oversized := log.ExtendTo(honest.Size+5, "unpublished").Publish()
		cache := logtest.RoutePrefix("/checkpoint", stale, honest)
		replayAnswer := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = fmt.Sprintf("/size/%064x", 1)
			stale.ServeHTTP(writer, request)
		})
		lowerSize := func(body []byte) []byte {
			return bytes.Replace(body, fmt.Appendf(nil, `"size":%d`, honest.Size), fmt.Appendf(nil, `"size":%d`, stale.Size), 1)
		}

		for name, test := range map[string]struct {
			// parties are served by handler, and the others by otherHandler.
			parties               protocol.PartySet
			handler, otherHandler http.Handler
			expectedError         string
		}{
			"a cache before all":                {0, nil, cache, "no larger"},
			"two lying and two lagging parties": {protocol.NewPartySet(1, 2, 6, 7), stale, cache, "no larger"},
			"the other three are cut off":       {protocol.NewPartySet(1, 2, 6, 7), stale, logtest.NewClosingHandler(), "only 4 parties answered"},
			"a proxy that replays answers":      {0, nil, logtest.RoutePrefix("/size/", replayAnswer, stale), "lacks the party's signature"},
			"a proxy that edits answers":        {0, nil, logtest.RewriteBodies(cache, "/size/", lowerSize), "lacks the party's signature"},
			"two parties overstate the size":    {protocol.NewPartySet(1, 2), logtest.RoutePrefix("/size/", oversized, honest), honest, ""},
			"two parties are down":              {protocol.NewPartySet(1, 2), logtest.NewClosingHandler(), honest, ""},
		} {
			t.Log(name)
			cluster := logtest.NewMemoryCluster(t) // It has the same keys, and its own servers.
			cluster.Serve(protocol.AllParties, test.otherHandler)
			cluster.Serve(test.parties, test.handler)
			options := logclient.Options{}
			if test.expectedError != "" {
				options.Timeout = failingTimeout
			}
			state, err := logclient.FetchCurrentState(t.Context(), cluster.Policy, slowClock.Add(-logclient.ClockTolerance), options)
			if test.expectedError != "" {
				assert.CheckErrorText(t, err, test.expectedError)
			} else if err != nil || len(state.Voids) != 1 || state.PartyTime.UnixMilli() < start.UnixMilli() {
				t.Errorf("voids are %v, PartyTime is %v and the error is %v, expected one void and a time after %v", state.Voids, state.PartyTime, err, start)
			}
		}
	})
}

// Two lying parties need a third summary without the void, which a party that lags must not sign.
func TestLaggingPartyDoesNotConfirmTwoLyingOnes(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		lagging := log.Publish()
		log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
		honest, lying := log.Publish(), log.Publish()
		lying.HidesProposals = true
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/proposals/", logtest.NewStatusHandler(http.StatusServiceUnavailable), honest))
		cluster.Serve(protocol.NewPartySet(1, 2), lying)
		cluster.Serve(protocol.NewPartySet(3), lagging)
		_, err := logclient.FetchCurrentState(t.Context(), cluster.Policy, time.Time{}, logclient.Options{Timeout: failingTimeout})
		assert.CheckErrorText(t, err, "2 parties gave the same void list")
	})
}
