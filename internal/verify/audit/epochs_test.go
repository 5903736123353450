package audit

import (
	"net/http/httptest"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestResumedAuditQueriesPartiesOfSavedEpoch(t *testing.T) {
	cluster, stateDirectory := logtest.NewCluster(t), t.TempDir()
	movedServer := httptest.NewUnstartedServer(nil)
	defer movedServer.Close()
	log, parties := cluster.NewLog(), cluster.Genesis.Parties
	staleView := log.ExtendTo(100, "a").Publish()
	for i := range parties {
		parties[i].PublicURL = cluster.Policy.Witnesses[i].URL
	}
	parties[0].PublicURL = "http://" + movedServer.Listener.Addr().String()
	log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(cluster.Genesis, &parties))...)
	proofHandler := logtest.NewProofHandler(log.AddEpochEntry(cluster.Genesis.NewSuccessor(&parties)))
	savedView := log.ExtendTo(200, "a").Publish()
	cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/1", proofHandler, savedView))
	assert.RequireValue(runAudit(t, cluster, stateDirectory))

	movedServer.Config.Handler = logtest.RoutePrefix("/epochs/1", proofHandler, log.ExtendTo(300, "a").Publish())
	movedServer.Start()
	cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/checkpoint", staleView, savedView))
	if summary, err := runAudit(t, cluster, stateDirectory); err != nil || summary.Size != 300 {
		t.Fatalf("got %+v and error %v, expected size 300", summary, err)
	}
}

func TestCheckpointOfUnprovenEpochIsNotSaved(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := logtest.NewCluster(t), t.TempDir()
	log, parties := cluster.NewLog(), cluster.Genesis.Parties
	for i := range parties {
		parties[i].PublicURL = cluster.Policy.Witnesses[i].URL
	}
	parties[6].Address = "moved.example:1"
	log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(cluster.Genesis, &parties))...)
	proofHandler := logtest.NewProofHandler(log.AddEpochEntry(cluster.Genesis.NewSuccessor(&parties)))
	currentView := log.ExtendTo(200, "a").Publish()
	unverifiedView := log.ExtendTo(300, "a").Publish()
	cluster.Serve(protocol.AllParties, unverifiedView)
	checkFailure(t, cluster, stateDirectory, "/epochs/1")

	cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/1", proofHandler, logtest.RoutePrefix("/checkpoint", currentView, unverifiedView)))
	if summary, err := runAudit(t, cluster, stateDirectory); err != nil || summary.Size != 200 {
		t.Fatalf("got %+v and error %v, expected size 200", summary, err)
	}
}
