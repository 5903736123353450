package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/suite"
)

// Each party has moved its first segment away with `store archive` of release 9c60989.
func TestArchiveOfLastRelease(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	const archivedHeight, owner, rebuilt = storage.SegmentSize - 1, protocol.PartyID(1), protocol.PartyID(7)
	release, archives := cluster.GetProgramOfCommit(t, cluster.Version4ReleaseCommit, "./cmd/custody"), t.TempDir()
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t), KeyCount: keyCount, Executable: release, KeepsRules: true}
	c := archivingCluster{cluster.Start(t, options)}
	assert.RequireNoError(t, c.Stop())
	assert.RequireNoError(t, largelog.ExtendLog(t.Context(), options.Directory, largelog.Options{
		Workload: workload, RequestCount: 1000, RequestsPerEnvelope: 100, EnvelopesPerBlock: 1, EmptyBlockCount: largelog.ArchivableBlockCount,
	}))
	tomorrow := time.Now().UTC().AddDate(0, 0, 1).Format(time.DateOnly)
	for _, id := range protocol.AllParties.ListMembers() {
		command := c.newStoreCommand(t, id, "archive", "--before", tomorrow, "--to", filepath.Join(archives, id.String()))
		command.Arguments[0] = release
		command.RequireSuccess(t)
	}
	segmentPath := filepath.Join(archives, owner.String(), "00000000.segment")
	segment := assert.RequireValue(os.ReadFile(segmentPath))

	// Without an [archive] table the upgraded parties sign, but are incomplete. The rebuilt party's signer needs no block.
	assert.RequireNoError(t, os.RemoveAll(c.GetParty(rebuilt).DataDirectory))
	options.Executable = ""
	c = archivingCluster{cluster.Start(t, options)}
	c.waitForReports(t, protocol.AllParties, "readiness without the archived blocks", func(report *status.Report) bool {
		return report.Ready && report.Recovery == status.RecoveryRejoined && !report.Complete && report.Storage.ArchivedHeight+report.Storage.MissingBlockCount == archivedHeight
	})
	c.requireRetryAndConflict(t, 5, 6)
	if _, refusal := c.fetchReceipt(t, 500); refusal == nil || refusal.Code != client.CodeArchived {
		t.Fatalf("the lookup has error %v, expected the code archived", refusal)
	}
	c.newStoreCommand(t, owner, "init-archive").RequireFailure(t, "has no [archive] table")
	assert.RequireNoError(t, c.Stop())

	options.EditParty = func(plan *devnet.PartyPlan) error {
		if plan.ID <= owner+1 {
			plan.Replica.Archive = &config.ArchiveFile{URL: filepath.Join(archives, owner.String()), LocalRetention: "48h", MaxMbit: 1000}
		}
		return nil
	}
	c = archivingCluster{cluster.Start(t, options)}
	c.newStoreCommand(t, owner, "init-archive").RequireSuccess(t)
	c.newStoreCommand(t, owner+1, "init-archive").RequireFailure(t, "the archive belongs to party-1")
	c.waitForReports(t, protocol.NewPartySet(owner), "a working archive", func(report *status.Report) bool {
		return report.Complete && report.Storage.Archive == status.ArchiveWorking
	})
	c.waitForReports(t, protocol.NewPartySet(owner+1), "a failing archive", func(report *status.Report) bool {
		return !report.Complete && report.Storage.Archive == status.ArchiveFailing
	})
	c.requireLookup(t, 500)
	c.waitForReports(t, protocol.NewPartySet(rebuilt), "the blocks from a peer's archive", func(report *status.Report) bool {
		return report.Complete && report.Storage.MissingBlockCount == 0
	})
	if !slices.Equal(assert.RequireValue(os.ReadFile(segmentPath)), segment) {
		t.Error("the replica has replaced the release's file, although that is intact")
	}

	c.KillParties(protocol.NewPartySet(owner, 3))
	for id, isExpected := range map[protocol.PartyID]bool{owner: false, 3: true} {
		result := c.newStoreCommand(t, id, "check", "--policy", c.Manifest.PolicyFile).Run(t)
		if strings.Contains(result.Stdout+result.Stderr, "blocks were not checked") != isExpected {
			t.Errorf("store check of %s has result %+v, expected a warning about blocks only without an archive", id, result)
		}
		if output := result.Stdout + result.Stderr; result.ExitCode != 0 || strings.Contains(output, "1000 messages were not checked") != isExpected {
			t.Errorf("store check of %s has result %+v, expected a warning about messages only without an archive", id, result)
		}
	}
	c.newStoreCommand(t, 3, "open", "--index", "777").RequireFailure(t, "is archived")

	// Before the activation, the party can go back although it has archived.
	options.Executable, options.EditParty = release, nil
	assert.RequireNoError(t, c.Stop())
	c = archivingCluster{cluster.Start(t, options)}
	c.waitForReports(t, protocol.NewPartySet(owner), "completeness under the last release", func(report *status.Report) bool { return report.Complete })
}
