package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/storesync"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// announcementDelay lets the connections write the last cosignature and the proof. Whoever
// misses them loses several round trips in asking for the proof.
const announcementDelay = 10 * time.Millisecond

// saveEpochs makes the proofs of latest durable, and returns the configuration for it.
func saveEpochs(configuration *config.Replica, latest *protocol.Membership) (*config.Replica, error) {
	if latest == configuration.Membership {
		return configuration, nil
	}
	if err := errors.Join(durable.CreateDirectory(configuration.DataDirectory), config.SaveEpochs(configuration.DataDirectory, latest)); err != nil {
		return nil, fmt.Errorf("save the proof of epoch %d: %w", latest.Epoch, err)
	}
	return configuration.WithMembership(latest), nil
}

// proveNextEpoch ends the epoch once five parties have cosigned its last tree head.
func (r *replica) proveNextEpoch(ctx context.Context) error {
	select {
	case <-r.chain.GetEpochEnded():
	case <-ctx.Done():
		return nil
	}
	next, _ := r.machine.GetMemberships()
	size := next.Switch.TreeSize
	cosigned, _ := r.collector.WaitForCheckpoint(ctx, size) // It fails only when ctx ends.
	if cosigned == nil {
		return nil
	}
	indexes := []uint64{size - 1}
	hashes, err := multiproof.Build(r.store, indexes, size)
	if err != nil {
		return err
	}
	tree, err := multiproof.Verify(indexes, [][32]byte{receipt.HashLeaf(next.Entry)}, size, hashes, [32]byte(cosigned.Root))
	if err != nil {
		return fmt.Errorf("prove the entry of epoch %d: %w", next.Epoch, err)
	}
	proof := receipt.Proof{Index: size - 1, Hashes: tree.GetInclusionProof(0), Checkpoint: cosign.FormatNote(r.configuration.Membership, nil, cosigned)}
	proven, err := epochs.ExtendMembership(r.configuration.Membership, epochs.Proof{Entry: next.Entry, Proof: proof})
	if err == nil {
		r.clients.AnnounceEpoch(epochs.MarshalProof(proven, uint64(proven.Epoch)))
		_ = wait.SleepFor(ctx, announcementDelay)
		r.follower.EndEpoch(proven)
	}
	return err
}

// epochPeers implements storage.Peers with the client of the current epoch.
type epochPeers struct {
	atomic.Pointer[storesync.Client]
}

func (p *epochPeers) FetchRecords(ctx context.Context, requested storage.RecordRange, verify func([][]byte) error) ([][]byte, error) {
	return p.Load().FetchRecords(ctx, requested, verify)
}

func (p *epochPeers) VerifyFinalization(block *protocol.Block, certificate []byte) error {
	return p.Load().VerifyFinalization(block, certificate)
}
