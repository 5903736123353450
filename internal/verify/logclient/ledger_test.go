package logclient_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestTwoPartiesCannotHideProposal(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	honest, falsified := log.Publish(), log.Publish()
	falsified.HidesProposals = true
	cluster.Serve(protocol.AllParties, honest)
	cluster.Serve(protocol.NewPartySet(1, 2), falsified)
	ledger, err := cluster.NewClient(logclient.Options{}).FetchLedger(t.Context(), honest.Checkpoint)
	if err != nil || ledger.GetSubmitter(logtest.SubmitterID) == nil {
		t.Fatalf("the ledger lacks submitter %s; the error is %v", logtest.SubmitterID, err)
	}
}

func TestLedgerIsReadWhileAuditsUseUpTileBudget(t *testing.T) {
	cluster := logtest.NewCluster(t)
	view := cluster.NewLog().Publish()
	cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/tile/", logtest.NewStatusHandler(http.StatusTooManyRequests), view))
	ledger, err := cluster.NewClient(logclient.Options{RateLimitTimeout: time.Millisecond}).FetchLedger(t.Context(), view.Checkpoint)
	if err != nil || ledger.GetSubmitter(logtest.SubmitterID) == nil {
		t.Fatalf("the ledger lacks submitter %s; the error is %v", logtest.SubmitterID, err)
	}
}
