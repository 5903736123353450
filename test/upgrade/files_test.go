package upgrade

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// fillerBatchSize is the number of requests in each call of waitForSnapshot.
const fillerBatchSize = 500

func (r *run) getSnapshotDirectory(id protocol.PartyID) string {
	return filepath.Join(storage.GetDirectory(r.GetParty(id).DataDirectory), "snapshots")
}

// findLastSnapshot returns the name of the party's highest snapshot file, or "".
func (r *run) findLastSnapshot(id protocol.PartyID) (name string) {
	for _, path := range assert.RequireValue(filepath.Glob(filepath.Join(r.getSnapshotDirectory(id), "*.snapshot"))) {
		name = max(name, filepath.Base(path))
	}
	return name
}

// waitForSnapshot signs batches until party id has written another snapshot, and returns its file name.
func (r *run) waitForSnapshot(id protocol.PartyID) string {
	r.logStep("waiting for a snapshot of %s", id)
	previous := r.findLastSnapshot(id)
	for r.findLastSnapshot(id) == previous {
		batch := make([]client.Request, fillerBatchSize)
		for index := range batch {
			batch[index] = cluster.NewRequest(index % r.countLoadKeys())
		}
		cluster.WaitUntil(r.t, "the receipts of a batch", func() error {
			results, err := r.releaseGateway.SignBatch(r.t.Context(), batch)
			if index := slices.IndexFunc(results, func(result client.Result) bool { return result.Err != nil }); index >= 0 {
				return results[index].Err
			}
			return err
		})
	}
	return r.findLastSnapshot(id)
}

// compareSnapshots requires that all parties write the next snapshot of party id with its bytes.
func (r *run) compareSnapshots(id protocol.PartyID) {
	name := r.waitForSnapshot(id)
	expected := assert.RequireValue(os.ReadFile(filepath.Join(r.getSnapshotDirectory(id), name)))
	for _, other := range protocol.AllParties.Without(id).ListMembers() {
		var actual []byte
		cluster.WaitUntil(r.t, "snapshot "+name+" of "+other.String(), func() (err error) {
			actual, err = os.ReadFile(filepath.Join(r.getSnapshotDirectory(other), name))
			return err
		})
		if !bytes.Equal(actual, expected) {
			r.t.Errorf("snapshot %s of %s has %d bytes that differ from the %d of %s", name, other, len(actual), len(expected), id)
		}
	}
}

// compareStores kills a party of each version. The release's `store check` must derive the published
// log from the store of currentParty, and both must have stored the same blocks of the release's version.
func (r *run) compareStores(releaseParty, currentParty protocol.PartyID) {
	r.logStep("comparing the stores of %s and %s", releaseParty, currentParty)
	pair := protocol.NewPartySet(releaseParty, currentParty)
	r.KillParties(pair)
	r.requireService(pair)
	r.newCommand(release, "store", "check", "--policy", "policy.txt", "--config", currentParty.String()+"/replica.toml").RequireSuccess(r.t)
	expected, actual := r.readBlocks(releaseParty), r.readBlocks(currentParty)
	commonCount := min(len(expected), len(actual))
	if commonCount == 0 {
		r.t.Errorf("the stores have %d and %d new blocks, expected some in both", len(expected), len(actual))
	}
	for index := range commonCount {
		if !bytes.Equal(actual[index], expected[index]) {
			r.t.Fatalf("block %d of %s is %.200x, expected %.200x as at %s", r.firstHeight+uint64(index), currentParty, actual[index], expected[index], releaseParty)
		}
	}
	r.restartIntactParties(pair)
}

// readBlocks returns each block from firstHeight with its frames. It omits the
// certificate, whose five signers may differ between parties.
func (r *run) readBlocks(id protocol.PartyID) (encodings [][]byte) {
	store, err := storage.Open(storage.GetDirectory(r.GetParty(id).DataDirectory), slog.New(slog.DiscardHandler), nil)
	cluster.RequireNoError(r.t, err)
	defer store.Close()
	for height := r.firstHeight; height <= store.GetHeight(); height++ {
		finalized, frames, err := store.ReadFrames(height)
		cluster.RequireNoError(r.t, err)
		if finalized.Block.Version != r.profile.release.rulesVersion {
			r.t.Fatalf("block %d of %s has version %d, expected %d", height, id, finalized.Block.Version, r.profile.release.rulesVersion)
		}
		encodings = append(encodings, slices.Concat(finalized.Block.Marshal(), slices.Concat(frames...)))
	}
	return encodings
}
