package archive

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/s3server"
	"github.com/purlane/custody/test/suite"
)

// The rebuilt party has no archive, and its peers have the first segment of blocks only in theirs.
func TestBackfillFromArchivesOfPeersSurvivesKills(t *testing.T) {
	const rebuilt, requestCount = protocol.PartyID(7), 300_000
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	c := &s3Cluster{server: s3server.Start(t)}
	c.options = devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t), KeyCount: keyCount, EditParty: func(plan *devnet.PartyPlan) error {
		if plan.ID == rebuilt {
			return nil
		}
		return c.configureArchive(plan)
	}}
	cluster.CreateAged(t, c.options, 72*time.Hour)
	assert.RequireNoError(t, largelog.ExtendLog(t.Context(), c.options.Directory, largelog.Options{
		Workload: workload, RequestCount: requestCount, RequestsPerEnvelope: 100, EnvelopesPerBlock: 1, EmptyBlockCount: largelog.ArchivableBlockCount,
	}))
	c.Cluster = cluster.Start(t, c.options)
	peers := protocol.AllParties.Without(rebuilt)
	for _, id := range peers.ListMembers() {
		c.newStoreCommand(t, id, "init-archive").RequireSuccess(t)
	}
	time.Sleep(storage.S3WriteBackDelay)
	c.waitForReports(t, peers, "an archived segment of blocks", func(report *status.Report) bool { return report.Storage.ArchivedHeight >= storage.SegmentSize-1 })
	for _, id := range peers.ListMembers() {
		assert.RequireNoError(t, os.RemoveAll(c.getStorePath(id, "chain/00000000.segment")))
		assert.RequireNoError(t, c.GetParty(id).Replica.Restart())
	}
	c.server.SetDelay(50 * time.Millisecond)
	party := c.GetParty(rebuilt)
	party.Kill()
	assert.RequireNoError(t, os.RemoveAll(party.DataDirectory))
	assert.RequireNoError(t, party.Start())
	// The kills follow a third of the index, the start of the archived segment, and its first blocks.
	for _, maxMissingCount := range []uint64{math.MaxUint64, storage.SegmentSize - 1, storage.SegmentSize - 2} {
		c.waitForReports(t, protocol.NewPartySet(rebuilt), "progress of the backfill", func(report *status.Report) bool {
			return report.Storage.IndexedEntryCount >= requestCount/3 && report.Storage.MissingBlockCount <= maxMissingCount
		})
		assert.RequireNoError(t, party.Replica.Restart())
	}
	c.waitForReports(t, protocol.NewPartySet(rebuilt), "all blocks", func(report *status.Report) bool {
		return report.Complete && report.Storage.MissingBlockCount == 0
	})
	c.KillParties(protocol.NewPartySet(1, 2))
	c.requireRetryAndConflict(t, 0, requestCount-1)
	party.Kill()
	c.newStoreCommand(t, rebuilt, "check", "--policy", c.Manifest.PolicyFile).RequireSuccess(t)
}
