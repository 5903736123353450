package chain

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

// RestoreMachine loads the last snapshot and replays the blocks above it, each of
// which it passes to onApplied. It returns the last block, which is the zero Block
// if the store has none.
func RestoreMachine(genesis *protocol.Membership, store *storage.Store, onApplied func(AppliedBlock)) (*state.Machine, protocol.FinalizedBlock, error) {
	snapshotHeight, snapshot := store.GetSnapshot()
	machine, err := state.New(genesis, store, snapshot)
	if err != nil {
		return nil, protocol.FinalizedBlock{}, fmt.Errorf("load the snapshot of height %d: %w", snapshotHeight, err)
	}
	last, err := ReplayBlocks(machine, store, snapshotHeight, onApplied)
	return machine, last, err
}

// ReplayBlocks applies the stored blocks above appliedHeight, as RestoreMachine does.
func ReplayBlocks(machine *state.Machine, store *storage.Store, appliedHeight uint64, onApplied func(AppliedBlock)) (protocol.FinalizedBlock, error) {
	last := protocol.FinalizedBlock{Block: new(protocol.Block)}
	// Blocks that survived a crash in the page cache must be durable before they are cosigned.
	lastHeight, err := store.SyncBlocks()
	if err != nil || lastHeight == 0 {
		return last, err
	}
	for height := appliedHeight + 1; height <= lastHeight; height++ {
		if err := replayBlock(machine, store, height, onApplied); err != nil {
			return last, fmt.Errorf("replay block %d: %w", height, err)
		}
		store.SaveSnapshotIfDue(height, machine.MarshalSnapshot)
	}
	return store.ReadHeader(lastHeight)
}

func replayBlock(machine *state.Machine, store *storage.Store, height uint64, onApplied func(AppliedBlock)) error {
	finalized, encoded, err := store.ReadBlock(height)
	if err != nil {
		return err
	}
	envelopes := make([]*state.Prepared, len(encoded))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, data := range encoded {
		group.Go(func() error {
			envelope, err := protocol.ParseEnvelope(data)
			if err == nil {
				envelopes[position] = machine.Prepare(envelope)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	outcomes, err := machine.Apply(finalized.Block, envelopes)
	if err != nil {
		return err
	}
	size, root := store.GetTreeHead()
	onApplied(AppliedBlock{finalized.Block, envelopes, outcomes, TreeHead{height, size, root}})
	return nil
}
