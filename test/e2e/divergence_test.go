package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func loadReplicaConfig(running *cluster.Cluster, id protocol.PartyID) *config.Replica {
	command := running.GetParty(id).Replica.Command
	return assert.RequireValue(config.LoadReplica(command[slices.Index(command, "--config")+1]))
}

// editStore stops the replica of party id, and passes its restored store to edit.
func editStore(t *testing.T, running *cluster.Cluster, id protocol.PartyID, edit func(*storage.Store, *state.Machine, protocol.FinalizedBlock)) {
	cluster.RequireNoError(t, running.GetParty(id).Replica.Stop())
	configuration := loadReplicaConfig(running, id)
	store := assert.RequireValue(storage.Open(storage.GetDirectory(configuration.DataDirectory), slog.New(slog.DiscardHandler), nil))
	machine, last, err := chain.RestoreMachine(configuration.Membership, store, func(chain.AppliedBlock) {})
	cluster.RequireNoError(t, err)
	edit(store, machine, last)
	cluster.RequireNoError(t, store.Close())
}

// requireDurableStop requires that the replica of party id stops for cause, that it
// does so again without any peer's help, and that the runbook's remedy restores it.
func requireDurableStop(t *testing.T, running *cluster.Cluster, id protocol.PartyID, cause string) {
	process := running.GetParty(id).Replica
	cluster.RequireNoError(t, process.Start())
	cluster.WaitUntil(t, "the stop of "+process.Name, func() error {
		if process.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	restart := cluster.NewCommand(t, process.Command[1:]...).Run(t)
	if restart.ExitCode == 0 || !strings.Contains(restart.Stderr, "records an earlier stop") {
		t.Fatalf("the restart has exit code %d and output %q, expected a refusal", restart.ExitCode, restart.Stderr)
	}
	cluster.RequireNoRestart(t, "custody-replica", process.GetExitCode())
	cluster.RequireNoRestart(t, "custody-replica", restart.ExitCode)
	for _, output := range []string{process.ReadLogTail(), restart.Stderr} {
		if !strings.Contains(output, cause) || !strings.Contains(output, "A diverged replica") {
			t.Fatalf("output is %q, expected %q and the runbook's section", output, cause)
		}
	}
	cluster.RequireNoError(t, os.RemoveAll(running.GetParty(id).DataDirectory))
	cluster.RequireNoError(t, process.Start())
	running.WaitForParties(t, protocol.AllParties)
	running.CheckLogged(t, protocol.AllParties, running.SignWithEveryKey(t))
}

// connectAsPeer returns a coordinator with the signing lane connections of party 7.
func connectAsPeer(t *testing.T, configuration *config.Replica) *coordinator.Coordinator {
	logger := slog.New(slog.DiscardHandler)
	sessions := coordinator.New(coordinator.Config{Logger: logger})
	identity := assert.RequireValue(transport.NewIdentity(configuration.ReplicaKey)).BindToEpoch(0, nil)
	go sessions.Run(t.Context())
	for _, id := range protocol.AllParties.Without(7).ListMembers() {
		go identity.Maintain(t.Context(), configuration.Endpoints[id-1], transport.LaneSigning, logger, func(conn *transport.Conn) {
			sessions.ServeConnection(id, conn)
		})
	}
	return sessions
}

func TestOneHistory(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1})
	running.SignWithEveryKey(t)

	t.Run("a replica with a further entry stops", func(t *testing.T) {
		editStore(t, running, 5, func(store *storage.Store, machine *state.Machine, last protocol.FinalizedBlock) {
			cluster.RequireNoError(t, store.AppendEntries(last.Block.Height, 0, []storage.Entry{{Data: []byte{0xff}}}))
			store.SaveSnapshot(last.Block.Height, machine.MarshalSnapshot())
		})
		requireDurableStop(t, running, 5, "the log has diverged")
	})

	t.Run("a replica with a block that was not finalized stops", func(t *testing.T) {
		editStore(t, running, 6, func(store *storage.Store, _ *state.Machine, last protocol.FinalizedBlock) {
			parent := last.Block
			forged := &protocol.Block{
				Version: parent.Version, Height: parent.Height + 1, View: parent.View + 1, ParentView: parent.View,
				Parent: parent.ComputeDigest(), TimestampMS: parent.TimestampMS + 1,
			}
			cluster.RequireNoError(t, store.AppendBlock(protocol.FinalizedBlock{Block: forged}, nil))
			assert.RequireValue(store.SyncBlocks())
		})
		requireDurableStop(t, running, 6, "forged history")
	})

	t.Run("five cosigning keys get no log signature on another tree", func(t *testing.T) {
		var ownTree receipt.Checkpoint
		var restored *state.Machine
		editStore(t, running, 7, func(store *storage.Store, machine *state.Machine, _ protocol.FinalizedBlock) {
			ownTree.Size, ownTree.Root = store.GetTreeHead()
			restored = machine
		})
		logKey, _ := restored.GetLogKey()
		configuration := loadReplicaConfig(running, 7)
		sessions := connectAsPeer(t, configuration)
		signTree := func(size uint64, root [32]byte, timeout time.Duration) error {
			checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
			for _, id := range protocol.NewPartySet(1, 2, 3, 4, 5).ListMembers() {
				cosignature := cosign.Sign(configuration.Membership, id, loadReplicaConfig(running, id).CosignerKey, size, root, uint64(time.Now().Unix()))
				checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosignature)
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			head := receipt.Checkpoint{Origin: configuration.Membership.Origin, Size: size, Root: root}
			if _, err := sessions.SignCheckpoint(ctx, logKey, head.Body(), checkpoint); err != nil {
				return fmt.Errorf("sign size %d: %w", size, err)
			}
			return nil
		}
		for _, size := range []uint64{ownTree.Size, ownTree.Size + 1000} {
			cluster.RequireNoError(t, signTree(ownTree.Size, ownTree.Root, cluster.Timeout))
			if signTree(size, [32]byte{1}, 3*time.Second) == nil {
				t.Errorf("the log key signed another root at size %d; the log has size %d", size, ownTree.Size)
			}
		}
		// The foreign checkpoints have stopped no replica.
		running.CheckLogged(t, protocol.AllParties.Without(7), running.SignWithEveryKey(t))
	})
}
