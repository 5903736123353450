package logclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestTwoPartiesCannotHideProposal(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		honest, falsified := log.Publish(), log.Publish()
		falsified.HidesProposals = true
		cluster.Serve(protocol.AllParties, honest)
		cluster.Serve(protocol.NewPartySet(1, 2), falsified)
		governanceState, err := cluster.NewClient(logclient.Options{}).ReplayGovernance(t.Context(), honest.Checkpoint)
		if err != nil || governanceState.GetSubmitter(logtest.SubmitterID) == nil {
			t.Fatalf("the governance state lacks submitter %s; the error is %v", logtest.SubmitterID, err)
		}
	})
}

func TestGovernanceStateIsReadWhileAuditsUseUpTileBudget(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/tile/", logtest.NewStatusHandler(http.StatusTooManyRequests), view))
		governanceState, err := cluster.NewClient(logclient.Options{RateLimitTimeout: time.Millisecond}).ReplayGovernance(t.Context(), view.Checkpoint)
		if err != nil || governanceState.GetSubmitter(logtest.SubmitterID) == nil {
			t.Fatalf("the governance state lacks submitter %s; the error is %v", logtest.SubmitterID, err)
		}
	})
}

// serveAndCount returns the number of requests to all parties so far.
func serveAndCount(cluster *logtest.Cluster, handler http.Handler) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		handler.ServeHTTP(writer, request)
	}))
	return requestCount
}

func TestSignedGovernanceStateEqualsTheReplayAndKnowsTheNamedProposal(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		log.AddEntries(cluster.ListNamespaceEntries(5)...)
		freeze := cluster.ApproveProposal(governance.FreezeKeys([]string{"key-1", "merchant-1"}), governance.SetPrefix(logtest.SubmitterID, "a"))
		log.AddEntries(freeze...)
		digest := assert.RequireValue(governance.ParseProposal(freeze[0][receipt.EntryHeaderSize:])).Digest
		view, hiding := log.Publish(), log.Publish()
		hiding.HidesProposals = true
		cluster.Serve(protocol.AllParties, view)
		client := cluster.NewClient(logclient.Options{})
		expected := assert.RequireValue(client.ReplayGovernance(t.Context(), view.Checkpoint)).GetPermissions().Compress()
		replaceQuery := func(query string) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("view") {
					request.URL.RawQuery = query
				}
				view.ServeHTTP(writer, request)
			})
		}
		for name, test := range map[string]struct {
			handler     http.Handler
			lyingPair   protocol.PartySet
			needsReplay bool
		}{
			"two parties lie":                     {view, protocol.NewPartySet(1, 2), false},
			"the parties ignore the view":         {replaceQuery(""), 0, true},
			"a proxy asks for another view":       {replaceQuery("view=state"), 0, true},
			"a proxy asks about another proposal": {replaceQuery("view=full&proposal=" + protocol.Digest{1}.String()), 0, true},
		} {
			requestCount := serveAndCount(cluster, test.handler)
			cluster.Serve(test.lyingPair, hiding)
			governanceState := assert.RequireValue(client.FetchGovernanceState(t.Context(), view.Checkpoint, digest))
			if !bytes.Equal(governanceState.GetPermissions().Compress(), expected) || !governanceState.IsApplied(digest) || (requestCount.Load() > protocol.PartyCount) != test.needsReplay {
				t.Errorf("%s: %d requests gave a governance state with the listing %v, in which IsApplied is %t", name, requestCount.Load(), governanceState.BuildListing(), governanceState.IsApplied(digest))
			}
		}
		cluster.Serve(protocol.AllParties, view)
		if assert.RequireValue(client.FetchGovernanceState(t.Context(), view.Checkpoint, protocol.Digest{1})).IsApplied(protocol.Digest{1}) {
			t.Error("an unknown proposal is applied")
		}
		cluster.Serve(protocol.AllParties, replaceQuery("view=full&proposal="+digest.String()))
		_, err := client.FetchSignedState(t.Context(), view.Size)
		assert.CheckErrorText(t, err, "lacks the party's signature")
	})
}

func TestProposalsAreReadInLists(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const proposalCount = 120
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		firstIndex := log.GetSize()
		var expected []uint64
		for number := range proposalCount {
			// A long proposal has several fragments, and a few of those fill a list.
			keyIDs := []string{"key-1"}
			for number%20 == 0 && len(keyIDs) < 2500 {
				keyIDs = append(keyIDs, fmt.Sprintf("%059dk", len(keyIDs)))
			}
			log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys(keyIDs))...)
			expected = append(expected, log.GetSize()-1)
			log.AddRequest("key-0", fmt.Sprint("id-", number))
		}
		view := log.Publish()
		const maxListRequests = 60
		for name, test := range map[string]struct {
			handler, faultyPair http.Handler
			maxRequestCount     int64
		}{
			"honest parties":            {view, view, maxListRequests},
			"two parties alter lists":   {view, logtest.RewriteBodies(view, "/entries/", logtest.FlipLastBit), maxListRequests},
			"two parties alter entries": {view, logtest.RewriteBodies(view, "/entries/", func(body []byte) []byte { body[20] ^= 1; return body }), maxListRequests},
			"no party has the route":    {logtest.RoutePrefix("/entries/", http.NotFoundHandler(), view), http.NotFoundHandler(), 20 * proposalCount},
		} {
			requestCount := serveAndCount(cluster, test.handler)
			cluster.Serve(protocol.NewPartySet(1, 2), logtest.RoutePrefix("/entries/", test.faultyPair, view))
			var actual []uint64
			// The timeout is so long that no request is hedged.
			err := cluster.NewClient(logclient.Options{Timeout: time.Hour}).VisitProposals(t.Context(), view.Checkpoint, firstIndex, func(proposal *logclient.LoggedProposal) error {
				actual = append(actual, proposal.Index)
				return nil
			})
			if err != nil || !slices.Equal(actual, expected) || requestCount.Load() > test.maxRequestCount {
				t.Errorf("%s: %d requests gave the proposals %v and error %v, expected %v", name, requestCount.Load(), actual, err, expected)
			}
		}
	})
}

// A signed state that the reader cannot decode would only make it replay the proposals.
func TestSignedStateWithPendingRefreshAndVoidNeedsNoReplay(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for _, rulesVersion := range []uint8{protocol.BlockVersion4, protocol.BlockVersion5} {
			cluster := logtest.NewMemoryCluster(t)
			cluster.RulesVersion = rulesVersion
			log := cluster.NewLog()
			var parties protocol.Parties
			for _, id := range protocol.AllParties.ListMembers() {
				parties[id-1] = *cluster.Genesis.GetParty(id)
				parties[id-1].SignerKey = protocoltest.GetPublicKey(protocoltest.DeriveKey("next signer of " + id.String()))
				parties[id-1].EncryptionKey = protocoltest.GetPublicKey(protocoltest.DeriveKey("next encryption of " + id.String()))
			}
			log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(logtest.TimestampMS)))...)
			log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(cluster.Genesis, &parties))...)
			view, client := log.Publish(), cluster.NewClient(logclient.Options{})
			cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/entr", http.NotFoundHandler(), view))
			signed := assert.RequireValue(client.FetchGovernanceState(t.Context(), view.Checkpoint, protocol.Digest{}))
			cluster.Serve(protocol.AllParties, view)
			replayed := assert.RequireValue(client.ReplayGovernance(t.Context(), view.Checkpoint))
			if !bytes.Equal(signed.GetPermissions().Compress(), replayed.GetPermissions().Compress()) {
				t.Errorf("rules version %d: got the listing %v, expected %v", rulesVersion, signed.BuildListing(), replayed.BuildListing())
			}
		}
	})
}
