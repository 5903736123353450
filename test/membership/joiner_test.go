package membership

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/suite"
)

// restartReplica starts the replica of s again, with the given addresses of its peers.
func (f *fixture) restartReplica(s seat, addresses config.PartyAddresses) {
	s.replica.Kill()
	path := filepath.Join(s.directory, "replica.toml")
	file := assert.RequireValue(config.LoadFile(path, config.ParseTOML[config.ReplicaFile]))
	file.PartyAddresses = addresses
	cluster.RequireNoError(f.t, os.WriteFile(path, config.MarshalTOML(file), 0o600))
	cluster.RequireNoError(f.t, s.replica.Start())
}

func (f *fixture) waitForReport(s seat, goal string, isReached func(*status.Report) bool) (report *status.Report) {
	cluster.WaitUntil(f.t, goal, func() (err error) {
		report, err = clusterstatus.FetchReport(f.t.Context(), s.publicURL, s.id)
		if err == nil && !isReached(report) {
			return fmt.Errorf("%s reports %+v", s.id, report)
		}
		return err
	})
	return report
}

func TestSwitchWaitsUntilJoinerHasLog(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	// The log has enough blocks for a new replica to take a snapshot, and enough entries to fetch them in the background.
	options := devnet.Options{KeyCount: 1, Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	short := cluster.Start(t, options)
	firstRequest := cluster.NewRequest(0)
	firstReceipt := short.Sign(t, firstRequest)
	cluster.RequireNoError(t, short.Stop())
	extension := largelog.Options{
		Workload: largelog.Workload{KeyCount: 1}, RequestCount: 300_000, RequestsPerEnvelope: 500, EnvelopesPerBlock: 1,
		EmptyBlockCount: storage.RetainedBlockCount + storage.SnapshotBlockInterval,
	}
	cluster.RequireNoError(t, largelog.ExtendLog(t.Context(), options.Directory, extension))
	f := startFixtureWithOptions(t, options)

	// The joiner reaches only party 1 and the old party 7. That would do for its signer,
	// but a snapshot takes three parties. The other addresses are reserved and unused.
	next, operation := f.prepareRefresh(7)
	joiner, other := next[6], next[0]
	unreachable := make(config.PartyAddresses)
	for _, id := range protocol.NewPartySet(2, 3, 4, 5, 6).ListMembers() {
		unreachable[id.String()] = fmt.Sprint("127.0.0.1:", f.nextPort)
	}
	f.restartReplica(joiner, unreachable)
	f.runCommand(f.approveOperation(operation...)...)
	waitsFor := func(id protocol.PartyID) func(*status.Report) bool {
		return func(report *status.Report) bool {
			return len(report.Ceremonies) == 1 && report.Ceremonies[0].Phase == "acknowledging" && slices.Equal(report.Ceremonies[0].WaitingFor, []string{id.String()})
		}
	}
	f.waitForReport(other, "a refresh that waits for the joiner", waitsFor(joiner.id))
	time.Sleep(5 * time.Second)
	if report := assert.RequireValue(clusterstatus.FetchReport(t.Context(), other.publicURL, other.id)); report.Epoch != 0 || report.PendingEpoch != 1 || !waitsFor(joiner.id)(report) {
		t.Fatalf("the epoch is %d and the pending one %d, with the ceremonies %+v; expected epoch 1 to wait for the joiner", report.Epoch, report.PendingEpoch, report.Ceremonies)
	}

	// Another new signer now holds back the switch, so the joiner's progress precedes it.
	other.signer.Kill()
	f.restartReplica(joiner, nil)
	f.waitForReport(joiner, "the log at the joiner", func(report *status.Report) bool {
		return report.Phase == status.PhaseStandby && report.Height >= storage.RetainedBlockCount &&
			report.TreeSize > firstReceipt.Proof.Index && report.Storage.IndexedEntryCount == report.TreeSize
	})
	f.waitForReport(other, "the joiner's acknowledgement", waitsFor(other.id))
	cluster.RequireNoError(t, other.signer.Start())
	previous := f.seats
	f.waitForNextEpoch(next)
	f.waitForSeats(protocol.AllParties)
	f.requireSignersRetired(previous[:])

	// With five parties, the log key needs the joiner.
	f.seats[4].replica.Kill()
	f.seats[5].replica.Kill()
	if repeated := f.Sign(t, firstRequest); repeated.Proof.Index != firstReceipt.Proof.Index {
		t.Errorf("the first request has index %d, expected %d", repeated.Proof.Index, firstReceipt.Proof.Index)
	}
}

func TestStoreIsServedOnlyWhileKeyIsPending(t *testing.T) {
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	next, operation := f.prepareRefresh(7)
	next[6].replica.Kill() // The test takes its key, and the refresh stays pending.
	joiner := assert.RequireValue(config.LoadReplica(filepath.Join(next[6].directory, "replica.toml")))
	identity := assert.RequireValue(transport.NewIdentity(joiner.ReplicaKey))
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	var conn *transport.Conn
	listSnapshots := func() (err error) {
		if conn, err = identity.Dial(ctx, joiner.Endpoints[0], transport.LaneStore); err != nil {
			return err
		}
		conn.Send(&wire.StoreRequest{Body: &wire.StoreRequest_ListSnapshots{ListSnapshots: true}})
		return conn.Receive(new(wire.StoreResponse))
	}
	if listSnapshots() == nil {
		t.Fatal("the store is served to a key that no proposal lists")
	}
	f.runCommand(f.approveOperation(operation...)...)
	cluster.WaitUntil(t, "an answer to the pending key", listSnapshots)
	f.runCommand(f.approveOperation("cancel-change")...)
	<-conn.Context().Done()
	if ctx.Err() != nil || listSnapshots() == nil {
		t.Fatal("the store is served to the key of a cancelled change")
	}
	f.requireSignersRetired(next[:6]) // The seventh has no replica to learn of the cancellation from.
}

func TestFeedOfAnotherPartysSignerEndsWithItsChange(t *testing.T) {
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	next, operation := f.prepareRefresh()
	next[6].signer.Kill() // The test takes its key, and the refresh stays pending.
	identity := assert.RequireValue(transport.NewIdentity(assert.RequireValue(config.LoadSigner(filepath.Join(next[6].signerDirectory, "signer.toml"))).SignerKey))
	endpoint := assert.RequireValue(config.LoadReplica(filepath.Join(next[6].directory, "replica.toml"))).Endpoints[0]
	f.runCommand(f.approveOperation(operation...)...)
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	var conn *transport.Conn
	cluster.WaitUntil(t, "a feed for the pending key", func() (err error) {
		if conn, err = identity.Dial(ctx, endpoint, transport.LaneSigner); err != nil {
			return err
		}
		conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{Request: new(wire.CeremonyFeedRequest)}})
		return conn.Receive(new(wire.CeremonyFeed))
	})
	ended := make(chan error, 1)
	go func() { ended <- conn.Receive(new(wire.CeremonyFeed)) }()
	f.runCommand(f.approveOperation("cancel-change")...)
	if err := <-ended; err == nil || ctx.Err() != nil {
		t.Fatalf("the connection's error is %v and the context's %v, expected the replica to close the connection", err, ctx.Err())
	}
}
