package logclient_test

import (
	"testing"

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
