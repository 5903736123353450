package node

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const wipedParty protocol.PartyID = 7

// proveEpoch returns an epoch 1 that the first five keys of epoch 0 have cosigned. Its entry has label.
func (c *testCluster) proveEpoch(label string) *protocol.Membership {
	parties := c.Genesis.Parties
	parties[0].PublicURL = "https://" + label + ".example.test"
	entry := c.Genesis.NewSuccessor(&parties).MarshalEpochEntry(1, protocol.Switch{Height: 1, TreeSize: 1})
	root := receipt.HashLeaf(entry)
	cosigned := &wire.Checkpoint{Size: 1, Root: root[:]}
	for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		cosigned.Cosignatures = append(cosigned.Cosignatures, cosign.Sign(c.Genesis, id, c.Secrets(id).CosignerKey, 1, root, 1))
	}
	proof := epochs.Proof{Entry: entry, Proof: receipt.Proof{Checkpoint: cosign.FormatNote(c.Genesis, nil, cosigned)}}
	return assert.RequireValue(epochs.ExtendMembership(c.Genesis, proof))
}

// startPeer serves the address of party id with its key, in the epoch of membership. It delays
// its proofs by delay, and passes connections of the store lane to serveStore.
func (c *testCluster) startPeer(id protocol.PartyID, membership *protocol.Membership, delay time.Duration, serveStore func(*transport.Conn)) {
	listener := assert.RequireValue(net.Listen("tcp", c.getAddress(id, listenOffset)))
	identity := assert.RequireValue(transport.NewIdentity(c.Secrets(id).ReplicaKey)).BindToEpoch(membership.Epoch, nil)
	authorize := func(lane transport.Lane, _ ed25519.PublicKey) bool {
		return lane == transport.LaneEpochs || lane == transport.LaneStore && serveStore != nil
	}
	var server sync.WaitGroup
	c.t.Cleanup(server.Wait)
	server.Go(func() {
		identity.Serve(c.t.Context(), listener, slog.New(slog.DiscardHandler), authorize, func(conn *transport.Conn) {
			if conn.GetLane() == transport.LaneStore {
				serveStore(conn)
			} else if wait.SleepFor(conn.Context(), delay) == nil {
				epochs.ServeProofs(conn, membership)
			}
		})
	})
}

// runWipedReplica runs a replica with the genesis file of epoch 0 and an empty data directory, until
// it stops or its report satisfies isDone. It returns whether it has saved an epoch.
func (c *testCluster) runWipedReplica(isDone func(*status.Report) bool) (hasSavedEpoch bool, err error) {
	configuration := c.buildConfiguration(wipedParty)
	ctx, cancel := context.WithTimeout(c.t.Context(), cluster.Timeout)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.SleepFor(ctx, 10*time.Millisecond) == nil {
			if report, err := clusterstatus.FetchReport(ctx, "http://"+configuration.PublicListenAddress, wipedParty); err == nil && isDone(report) {
				cancel()
			}
		}
	})
	err = Run(ctx, configuration, slog.New(slog.DiscardHandler))
	cancel()
	watcher.Wait()
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		c.t.Fatal("timeout before the replica stopped or reached the expected state")
	}
	_, statErr := os.Stat(filepath.Join(configuration.DataDirectory, "epochs.json"))
	return statErr == nil, err
}

func isInEpoch1(report *status.Report) bool { return report.Epoch == 1 }

func TestWipedReplicaRejectsForgedEpochThatArrivesFirst(t *testing.T) {
	c := newCluster(t)
	c.startPeer(1, c.proveEpoch("forged"), 0, nil)
	c.startPeer(6, c.proveEpoch("genuine"), 100*time.Millisecond, nil)
	hasSavedEpoch, err := c.runWipedReplica(isInEpoch1)
	assert.CheckErrorText(t, err, "party-6 and party-1 prove different memberships for epoch 1")
	if hasSavedEpoch || isRestartedBySystemd(err) {
		t.Errorf("hasSavedEpoch is %t and the error is %v, expected no epoch and no restart", hasSavedEpoch, err)
	}
}

func TestWipedReplicaTakesSnapshotOnlyBesideFivePartiesOfItsEpoch(t *testing.T) {
	c := newCluster(t)
	digest := sha256.Sum256([]byte("forged"))
	offer := &wire.SnapshotOffer{Height: 2 * storage.RetainedBlockCount, TreeSize: 1, ByteCount: 6, Digest: digest[:]}
	var connectionCount, pieceRequestCount atomic.Int32
	serveOffer := func(conn *transport.Conn) {
		connectionCount.Add(1)
		for request := new(wire.StoreRequest); conn.Receive(request) == nil; request = new(wire.StoreRequest) {
			if request.GetSnapshotPiece() != nil {
				pieceRequestCount.Add(1)
			}
			conn.Send(&wire.StoreResponse{Snapshots: []*wire.SnapshotOffer{offer}})
		}
	}
	for id := range protocol.PartyID(4) {
		c.startPeer(id+1, c.Genesis, 0, serveOffer)
	}
	var failure error
	startFifthPeer := sync.OnceFunc(func() {
		time.Sleep(300 * time.Millisecond) // A longer wait only makes the check stricter.
		if count := pieceRequestCount.Load(); count > 0 {
			failure = fmt.Errorf("the replica requested the snapshot %d times beside four parties, expected none", count)
		}
		c.startPeer(5, c.Genesis, 0, serveOffer)
	})
	_, err := c.runWipedReplica(func(report *status.Report) bool {
		if report.Phase != status.PhaseMember || connectionCount.Load() < 4 {
			return false
		}
		startFifthPeer()
		return pieceRequestCount.Load() > 0
	})
	assert.RequireNoError(t, errors.Join(err, failure))
}
