package largelog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// A crash leaves a joiner's last block without its resolution record. When the joiner returns, its
// peers have deleted that block. It must replay the block, and then take a second snapshot.
func TestJoinerReturnsAfterPeersDeletedItsBlocks(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := &joinerHistory{oldest: cluster.NewRequest(0), cancelled: cluster.NewRequest(0)}
	h.Workload, h.oldest.RequestID = Workload{KeyCount: cluster.KeyCount}, "ABCDEF00-0000-4000-8000-000000000001"
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	h.Cluster = cluster.Start(t, options)
	h.receipts = append(h.receipts, h.Sign(t, h.oldest))
	h.requireCancellation(t, h.cancelled, true)
	assert.RequireNoError(t, h.Stop())
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{
		Workload: h.Workload, RequestCount: joinerRequestCount, RequestsPerEnvelope: 250, EnvelopesPerBlock: 2,
		EmptyBlockCount: storage.RetainedBlockCount + 2*storage.SnapshotBlockInterval,
	}))
	h.forger.delayingParties = protocol.AllParties.Without(syncingParty)
	h.forger.delaysBackfill.Store(true)
	options.EditParty = func(plan *devnet.PartyPlan) error { h.forger.insertProxies(t, plan); return nil }
	h.Cluster = cluster.Start(t, options)
	joiner := h.GetParty(syncingParty)
	wipeParty(t, joiner)
	assert.RequireNoError(t, joiner.Start())
	h.WaitForParties(t, protocol.NewPartySet(syncingParty))
	h.checkOldIDs(t, 0)
	h.CheckLogged(t, protocol.NewPartySet(syncingParty), h.receipts)
	joiner.Kill()
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(storage.GetDirectory(joiner.DataDirectory), "resolutions")))
	assert.RequireNoError(t, h.Stop())

	// ExtendLog replaces the data of all parties.
	savedDirectory := joiner.DataDirectory + "-saved"
	assert.RequireNoError(t, os.Rename(joiner.DataDirectory, savedDirectory))
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{RequestsPerEnvelope: 1, EnvelopesPerBlock: 1, DiscardsMessages: true}))
	assert.RequireNoError(t, os.RemoveAll(joiner.DataDirectory))
	assert.RequireNoError(t, os.Rename(savedDirectory, joiner.DataDirectory))

	h.Cluster = cluster.Start(t, options)
	h.KillParties(protocol.NewPartySet(3, 4))
	if retried := h.Sign(t, h.oldest); retried.Proof.Index != h.receipts[0].Proof.Index {
		t.Fatalf("the retry of the oldest request has index %d, expected %d", retried.Proof.Index, h.receipts[0].Proof.Index)
	}
	h.requireRetryAndConflict(t, joinerRequestCount-1)
	h.CheckLogged(t, protocol.NewPartySet(syncingParty), h.receipts)
	if report := fetchReport(t, h.GetParty(syncingParty)); !report.Storage.IsJoiner {
		t.Errorf("the party has the status %+v, expected that it is still a joiner", report.Storage)
	}
}
