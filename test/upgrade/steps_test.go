package upgrade

import (
	"context"
	"os"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// installVersion stops the processes of party id as a supervisor does, and starts them as v.
func (r *run) installVersion(v version, id protocol.PartyID, processes ...*devnet.Process) {
	for _, process := range processes {
		r.logStep("installing the %s version as %s", v, process.Name)
		cluster.RequireNoError(r.t, process.Stop())
		process.Command[0] = r.getBinary(v)
	}
	r.restartIntactParties(protocol.NewPartySet(id))
}

// restartIntactParties requires that the parties accept their own files.
func (r *run) restartIntactParties(parties protocol.PartySet) {
	logs := r.FollowLogs(r.t, parties)
	r.StartParties(r.t, parties)
	r.waitUntilComplete(parties)
	for _, err := range []error{logs.CheckNoMatch(staleLine), logs.CheckNoMatch(snapshotLine), logs.CheckNoMatch(damageLine)} {
		cluster.RequireNoError(r.t, err)
	}
}

// upgradeParty upgrades the replica and the signer separately. In between, two other parties fail,
// so that every checkpoint needs the replica beside the signer of the other version.
func (r *run) upgradeParty(id protocol.PartyID, startsWithReplica bool) {
	first, second := r.GetParty(id).Replica, r.GetParty(id).Signers[0]
	if !startsWithReplica {
		first, second = second, first
	}
	r.installVersion(current, id, first)
	r.failPair(id)
	r.installVersion(current, id, second)
}

// downgradeParty kills the party first, so that the release must read a vote log
// and a spool that were in use.
func (r *run) downgradeParty(id protocol.PartyID) {
	r.GetParty(id).Kill()
	r.installVersion(release, id, r.GetParty(id).ListProcesses()...)
}

// selectPair returns two parties other than needed, and among them the leader if it can.
func (r *run) selectPair(needed protocol.PartyID) protocol.PartySet {
	candidates := r.shuffleParties(protocol.AllParties.Without(needed))
	leader := r.fetchReport(needed).Leader
	if leader == needed || leader == candidates[0] {
		leader = candidates[1]
	}
	return protocol.NewPartySet(leader, candidates[0])
}

// failPair kills or pauses two parties other than needed, requires that the
// other five sign, and waits until the two have returned.
func (r *run) failPair(needed protocol.PartyID) {
	pair := r.selectPair(needed)
	if r.random.IntN(2) == 0 {
		r.logStep("killing %s", pair)
		r.KillParties(pair)
	} else {
		r.logStep("pausing %s", pair)
		for _, id := range pair.ListMembers() {
			cluster.RequireNoError(r.t, r.GetParty(id).Pause())
		}
	}
	time.Sleep(r.profile.faultDuration)
	index := r.requireService(pair)
	for _, id := range pair.ListMembers() {
		if r.GetParty(id).Replica.IsRunning() {
			cluster.RequireNoError(r.t, r.GetParty(id).Resume())
		}
	}
	r.restartIntactParties(pair)
	for _, id := range pair.ListMembers() {
		r.GetCheckpoint(r.t, id, index+1)
	}
}

// signRequest returns the verified receipt of request from the release's gateway.
func (r *run) signRequest(request client.Request) *receipt.Receipt {
	signed, refusal := cluster.CallUntilDefinitive(r.t, func(ctx context.Context) (*receipt.Receipt, error) { return r.releaseGateway.Sign(ctx, request) })
	if refusal != nil {
		r.t.Fatalf("sign request %q: %v", request.RequestID, refusal)
	}
	r.CheckReceipt(r.t, request, signed)
	return signed
}

// requireService returns the index of a fresh request that was signed without the absent parties.
func (r *run) requireService(absent protocol.PartySet) uint64 {
	signed := r.signRequest(cluster.NewRequest(0))
	checkpoint, err := r.Verifier.VerifyCheckpoint(signed.Proof.Checkpoint)
	cluster.RequireNoError(r.t, err)
	for _, id := range absent.ListMembers() {
		if checkpoint.Cosigners.Contains(int(id) - 1) {
			r.t.Errorf("%s cosigned entry %d, expected it to be absent", id, signed.Proof.Index)
		}
	}
	return signed.Proof.Index
}

// syncFromSnapshot wipes party id, and requires that it installs a snapshot of the
// others and then counts as one of five.
func (r *run) syncFromSnapshot(id protocol.PartyID) {
	r.logStep("wiping %s", id)
	party, parties := r.GetParty(id), protocol.NewPartySet(id)
	party.Kill()
	cluster.RequireNoError(r.t, os.RemoveAll(party.DataDirectory))
	logs := r.FollowLogs(r.t, parties)
	r.StartParties(r.t, parties)
	r.waitUntilComplete(parties)
	cluster.RequireNoError(r.t, logs.CheckMatch(snapshotLine))
	r.failPair(id)
}

// upgradeAtOnce stops all of parties together, which saves time in a test without load.
func (r *run) upgradeAtOnce(parties protocol.PartySet) {
	r.logStep("upgrading %s", parties)
	for _, id := range parties.ListMembers() {
		for _, process := range r.GetParty(id).ListProcesses() {
			cluster.RequireNoError(r.t, process.Stop())
			process.Command[0] = r.getBinary(current)
		}
	}
	r.restartIntactParties(parties)
}
