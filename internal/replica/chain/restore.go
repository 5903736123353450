package chain

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// maxLoadingBlocks is the number of blocks that a replay prepares ahead, so that the
	// disk reads of their request IDs overlap.
	maxLoadingBlocks = 8
	// maxResolvingEnvelopes of each such block may wait for peers, which take 64 requests at a time.
	maxResolvingEnvelopes = 6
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
	// As in a Chain, one block is hashed while the next is sequenced.
	sequenced := make(chan AppliedBlock, maxUnhashedBlocks)
	var sequencer errgroup.Group
	sequencer.Go(func() error {
		defer close(sequenced)
		return sequenceStoredBlocks(machine, store, appliedHeight+1, lastHeight, sequenced)
	})
	for next := range sequenced {
		if err != nil {
			continue // The sequencer must not block.
		}
		if err = next.hashEntries(store); err == nil {
			onApplied(next)
			err = next.saveResolutions(machine, store)
		}
	}
	if err := errors.Join(err, sequencer.Wait()); err != nil {
		return last, err
	}
	return store.ReadHeader(lastHeight)
}

func sequenceStoredBlocks(machine *state.Machine, store *storage.Store, firstHeight, lastHeight uint64, sequenced chan<- AppliedBlock) error {
	var loaders sync.WaitGroup
	defer loaders.Wait()
	var loading []chan loadedBlock
	for height := firstHeight; height <= lastHeight; height++ {
		for next := height + uint64(len(loading)); next <= lastHeight && len(loading) < maxLoadingBlocks; next++ {
			result := make(chan loadedBlock, 1)
			loading = append(loading, result)
			loaders.Go(func() { result <- loadBlock(machine, store, next) })
		}
		applied, err := replayBlock(machine, store, <-loading[0])
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		sequenced <- applied
		loading = loading[1:]
		store.SaveSnapshotIfDue(height, machine)
	}
	return nil
}

// loadedBlock is a stored block with its envelopes, or an error. As in Chain.Append, a
// governance envelope has only the Envelope field.
type loadedBlock struct {
	block     *protocol.Block
	envelopes []*state.Prepared
	err       error
}

func loadBlock(machine *state.Machine, store *storage.Store, height uint64) loadedBlock {
	finalized, encoded, err := store.ReadBlock(height)
	if err != nil {
		return loadedBlock{err: err}
	}
	envelopes := make([]*state.Prepared, len(encoded))
	resolutions := store.ReadResolutions(finalized.Block)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, data := range encoded {
		group.Go(func() error {
			envelope, err := protocol.ParseEnvelopeWithoutFrame(data)
			if err != nil {
				return err
			}
			if envelope.Kind == protocol.KindGovernance {
				envelopes[position] = &state.Prepared{Envelope: envelope}
			} else {
				envelopes[position] = machine.PrepareWith(envelope, store.NewRecordedProber(resolutions[envelope.Digest]))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return loadedBlock{err: err}
	}
	return loadedBlock{finalized.Block, envelopes, resolveEnvelopes(machine, store, height, envelopes)}
}

// resolveEnvelopes waits for the peers or the archive if this party's disk lacks what the envelopes of a stored block need.
func resolveEnvelopes(machine *state.Machine, store *storage.Store, height uint64, envelopes []*state.Prepared) error {
	var group errgroup.Group
	group.SetLimit(maxResolvingEnvelopes)
	for _, prepared := range envelopes {
		if probe := machine.GetProbe(prepared); probe != nil {
			group.Go(func() error { return store.ResolveStored(probe, prepared.Envelope, height) })
		}
	}
	return group.Wait()
}

// replayBlock returns a block without the root in its Head.
func replayBlock(machine *state.Machine, store *storage.Store, loaded loadedBlock) (AppliedBlock, error) {
	if loaded.err != nil {
		return AppliedBlock{}, loaded.err
	}
	envelopes := loaded.envelopes
	for position, prepared := range envelopes {
		if prepared.Envelope.Kind == protocol.KindGovernance {
			envelopes[position] = machine.Prepare(prepared.Envelope)
		}
	}
	outcomes, err := machine.Apply(loaded.block, envelopes)
	return AppliedBlock{Block: loaded.block, Envelopes: envelopes, Outcomes: outcomes, Head: TreeHead{Height: loaded.block.Height, Size: store.GetSize()}}, err
}
