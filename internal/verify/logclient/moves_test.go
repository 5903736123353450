package logclient_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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
	cluster := logtest.NewCluster(t)
	firewall := httptest.NewServer(logtest.NewStatusHandler(http.StatusForbidden))
	defer firewall.Close()
	genesis := *cluster.Genesis
	for i := range genesis.Parties {
		genesis.Parties[i].PublicURL = fmt.Sprint(firewall.URL, "/party-", i+1)
	}
	first := genesis.NewSuccessor(&genesis.Parties)
	first.GetParty(2).PublicURL = firewall.URL + "/moved-2"
	second := first.NewSuccessor(&first.Parties)
	second.GetParty(3).PublicURL, second.GetParty(4).Address = firewall.URL+"/moved-3", "party-4.example:7440"
	abandoned := genesis.Parties
	abandoned[4].PublicURL = firewall.URL + "/abandoned"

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
	current := httptest.NewServer(honest)
	defer current.Close()
	checkURLs(logclient.FetchLatestPolicy(t.Context(), cluster.Policy, logclient.Options{EpochURLs: []string{current.URL}}))
}
