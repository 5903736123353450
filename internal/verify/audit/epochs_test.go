package audit

import (
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestResumedAuditQueriesPartiesOfSavedEpoch(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		moved := logtest.NewMemoryCluster(t)
		moved.Serve(protocol.AllParties, logtest.NewHangingHandler())
		log, parties := cluster.NewLog(), cluster.Genesis.Parties
		staleView := log.ExtendTo(100, "a").Publish()
		for i := range parties {
			parties[i].PublicURL = cluster.Policy.Witnesses[i].URL
		}
		parties[0].PublicURL = moved.Policy.Witnesses[0].URL
		log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(cluster.Genesis, &parties))...)
		proofHandler := logtest.NewProofHandler(log.AddEpochEntry(cluster.Genesis.NewSuccessor(&parties)))
		savedView := log.ExtendTo(200, "a").Publish()
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/1", proofHandler, savedView))
		assert.RequireValue(runAudit(t, cluster, stateDirectory))

		moved.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/1", proofHandler, log.ExtendTo(300, "a").Publish()))
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/checkpoint", staleView, savedView))
		if summary, err := runAudit(t, cluster, stateDirectory); err != nil || summary.Size != 300 {
			t.Fatalf("got %+v and error %v, expected size 300", summary, err)
		}
	})
}

func TestCheckpointOfUnprovenEpochIsNotSaved(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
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
	})
}
