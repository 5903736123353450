package logclient_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestNothingHidesVoid(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log, start := cluster.NewLog(), time.Now()
	cached := log.PublishAs(protocol.AllParties, start.Add(-time.Minute))
	log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
	honest, lying := log.Publish(), log.Publish()
	lying.HidesProposals = true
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
		"two lying parties":          {protocol.NewPartySet(1, 2), lying, ""},
		"a cache before four":        {protocol.NewPartySet(1, 2, 3, 4), logtest.RoutePrefix("/checkpoint", cached, honest), ""},
		"a cache before all":         {protocol.AllParties, cached, "no party has a checkpoint"},
		"two recent cosignatures":    {protocol.AllParties, logtest.RewriteBodies(cached, "/checkpoint", func([]byte) []byte { return redatedNote }), "recent cosignatures only"},
		"a proxy that edits lists":   {protocol.AllParties, logtest.RewriteBodies(honest, "/proposals/", removeLastIndex), "lacks the party's signature"},
		"a proxy that replays lists": {protocol.AllParties, logtest.RoutePrefix("/proposals/", replayLists, honest), "lacks the party's signature"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.Serve(protocol.AllParties, honest)
			cluster.Serve(test.parties, test.handler)
			options := logclient.Options{}
			if test.expectedError != "" {
				options.Timeout = 300 * time.Millisecond
			}
			state, err := logclient.FetchCurrentState(t.Context(), cluster.Policy, start.Add(-logclient.ClockTolerance), options)
			if test.expectedError != "" {
				assert.CheckErrorText(t, err, test.expectedError)
			} else if err != nil || len(state.Voids) != 1 {
				t.Errorf("voids are %v and the error is %v, expected one void", state.Voids, err)
			}
		})
	}
}
