package epoch

import (
	"context"
	"fmt"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// proveNextEpoch ends the epoch once five parties have cosigned its last tree head.
func (e *Epoch) proveNextEpoch(ctx context.Context) error {
	select {
	case <-e.chain.GetEpochEnded():
	case <-ctx.Done():
		return nil
	}
	next, _ := e.config.Machine.GetMemberships()
	size := next.Switch.TreeSize
	cosigned, _ := e.collector.WaitForCheckpoint(ctx, size) // It fails only when ctx ends.
	if cosigned == nil {
		return nil
	}
	indexes := []uint64{size - 1}
	hashes, err := multiproof.Build(e.config.Store, indexes, size)
	if err != nil {
		return err
	}
	tree, err := multiproof.Verify(indexes, [][32]byte{receipt.HashLeaf(next.Entry)}, size, hashes, [32]byte(cosigned.Root))
	if err != nil {
		return fmt.Errorf("prove the entry of epoch %d: %w", next.Epoch, err)
	}
	proof := receipt.Proof{Index: size - 1, Hashes: tree.GetInclusionProof(0), Checkpoint: cosign.FormatNote(e.membership, nil, cosigned)}
	proven, err := epochs.ExtendMembership(e.membership, epochs.Proof{Entry: next.Entry, Proof: proof})
	if err == nil {
		e.clients.AnnounceEpoch(epochs.MarshalProof(proven, uint64(proven.Epoch)))
		// The connections write the last cosignature and the proof meanwhile. Whoever
		// misses them loses several round trips in asking for the proof.
		_ = wait.SleepFor(ctx, health.SchedulingMargin)
		e.config.Follower.EndEpoch(proven)
	}
	return err
}
