package audit

import (
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestReadersRequireTheApprovalsOfNewRules(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		cluster.RulesVersion = protocol.BlockVersion4
		log, activation := cluster.NewLog(), cluster.ListActivationEntries(protocol.MaxBlockVersion)
		readLog := func() (auditErr, stateErr error) {
			view := log.Publish()
			cluster.Serve(protocol.AllParties, view)
			_, auditErr = runAudit(t, cluster, stateDirectory)
			_, stateErr = cluster.NewClient(logclient.Options{}).ReplayGovernance(t.Context(), view.Checkpoint)
			return auditErr, stateErr
		}
		requireErrors := func(expected string) {
			t.Helper()
			auditErr, stateErr := readLog()
			assert.CheckErrorText(t, auditErr, expected)
			assert.CheckErrorText(t, stateErr, expected)
		}
		requireSuccess := func() {
			t.Helper()
			if auditErr, stateErr := readLog(); auditErr != nil || stateErr != nil {
				t.Fatalf("the audit has error %v and the governance state %v", auditErr, stateErr)
			}
		}
		requireSuccess()
		log.AddEntries(activation[0])
		requireErrors("ends with the rules entry of block version 6, expected its activation with 5 approvals")
		log.AddEntries(activation[1:]...)
		log.AddRequest("key-0", "new")
		requireSuccess()
		log.AddEntries(governance.MarshalRulesEntry(logtest.TimestampMS, protocol.MaxBlockVersion+1))
		requireErrors("upgrade it")
		// A monitor reads the proposals without a governance state.
		visit := func(*logclient.LoggedProposal) error { return nil }
		assert.CheckErrorText(t, cluster.NewClient(logclient.Options{}).VisitProposals(t.Context(), log.Publish().Checkpoint, 0, visit), "upgrade it")
	})
}
