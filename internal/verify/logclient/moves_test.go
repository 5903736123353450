package logclient_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// The URLs of cluster.Policy are the user's own, and the official ones refuse the user.
func TestOwnURLStaysUntilItsPartyMoves(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		firewallURL := logtest.ServeInMemory(t, logtest.NewStatusHandler(http.StatusForbidden))
		genesis := *cluster.Genesis
		for i := range genesis.Parties {
			genesis.Parties[i].PublicURL = fmt.Sprint(firewallURL, "/party-", i+1)
		}
		first := genesis.NewSuccessor(&genesis.Parties)
		first.GetParty(2).PublicURL = firewallURL + "/moved-2"
		second := first.NewSuccessor(&first.Parties)
		second.GetParty(3).PublicURL, second.GetParty(4).Address = firewallURL+"/moved-3", "party-4.example:7440"
		abandoned := genesis.Parties
		abandoned[4].PublicURL = firewallURL + "/abandoned"

		log := cluster.NewLog()
		log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(&genesis, &abandoned))...)
		abandonedIndex := log.GetSize() - 1
		log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(&genesis, &first.Parties))...)
		proofs := []epochs.Proof{log.AddEpochEntry(first), log.AddEpochEntry(second)}
		honest := logtest.RoutePrefix("/epochs/1", logtest.NewProofHandler(proofs[0]),
			logtest.RoutePrefix("/epochs/2", logtest.NewProofHandler(proofs[1]), log.ExtendTo(100, "a").Publish()))

		listURLs := func(policy *receipt.Policy) []string {
			urls := []string{policy.LogURL}
			for _, witness := range policy.Witnesses {
				urls = append(urls, witness.URL)
			}
			return urls
		}
		expected := listURLs(cluster.Policy)
		expected[2], expected[3] = second.GetParty(2).PublicURL, second.GetParty(3).PublicURL
		checkURLs := func(policy *receipt.Policy, err error) {
			t.Helper()
			assert.RequireNoError(t, err)
			if actual := listURLs(policy); policy.Epoch != 2 || !slices.Equal(actual, expected) {
				t.Errorf("epoch is %d and URLs are %v, expected 2 and %v", policy.Epoch, actual, expected)
			}
		}
		checkURLs(epochs.AlignPolicy(cluster.Policy, assert.RequireValue(epochs.ExtendMembership(&genesis, proofs...))))

		// All parties but one list only the abandoned proposal.
		cluster.Serve(protocol.AllParties, logtest.RewriteBodies(honest, "/proposals/", func([]byte) []byte { return fmt.Appendf(nil, `{"indexes":[%d]}`, abandonedIndex) }))
		cluster.Serve(protocol.NewPartySet(7), honest)
		checkURLs(logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{}))

		// Without the log, the client neither keeps nor replaces a URL.
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/", honest, logtest.NewStatusHandler(http.StatusServiceUnavailable)))
		_, err := logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{Timeout: time.Second})
		assert.CheckErrorText(t, err, "who moved")
		currentURL := logtest.ServeInMemory(t, honest)
		checkURLs(logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{EpochURLs: []string{currentURL}}))
	})
}
