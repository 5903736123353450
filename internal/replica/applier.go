package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/state"
)

// maxUncommittedBlocks bounds the applied blocks that wait for an fsync.
const maxUncommittedBlocks = 256

// treeHead is the log at the end of the block at height.
type treeHead struct {
	height, size uint64
	root         [32]byte
}

// applier is the two-stage pipeline from a finalized block to its cosignature.
// A crash between the stages loses only blocks that this party has not
// cosigned; its vote log and spool, or its peers, still have them.
type applier struct {
	*replica
	// lastBlock is the last applied block.
	lastBlock atomic.Pointer[protocol.Block]
	// grown is closed and replaced after each block.
	grown atomic.Pointer[chan struct{}]
	// heads carries each applied block's tree head from applyBlocks to commitBlocks.
	heads chan treeHead
}

func newApplier(r *replica, lastBlock *protocol.Block) *applier {
	a := &applier{replica: r, heads: make(chan treeHead, maxUncommittedBlocks)}
	a.lastBlock.Store(lastBlock)
	a.grown.Store(new(make(chan struct{})))
	if lastBlock.Height > 0 {
		a.heads <- a.getTreeHead()
	}
	return a
}

func (a *applier) getTreeHead() treeHead {
	size, root := a.store.GetTreeHead()
	return treeHead{a.lastBlock.Load().Height, size, root}
}

// applyBlocks appends and applies the finalized blocks in order.
func (a *applier) applyBlocks(ctx context.Context) error {
	schedule := snapshotSchedule{store: a.store, machine: a.machine}
	for {
		finalized, envelopes, ok := a.pool.NextFinalized(ctx)
		if !ok {
			return nil
		}
		if err := a.applyBlock(finalized, envelopes); err != nil {
			return fmt.Errorf("apply block %d: %w", finalized.Block.Height, err)
		}
		select {
		case a.heads <- a.getTreeHead():
		case <-ctx.Done():
		}
		schedule.saveIfDue(finalized.Block.Height)
	}
}

func (a *applier) applyBlock(finalized protocol.FinalizedBlock, envelopes []*state.Prepared) error {
	defer observeSince(a.metrics.applySeconds, time.Now())
	encoded := make([][]byte, len(envelopes))
	for position, prepared := range envelopes {
		encoded[position] = prepared.Envelope.Bytes
	}
	if err := a.store.AppendBlock(finalized, encoded); err != nil {
		return err
	}
	outcomes, err := a.machine.Apply(finalized.Block, envelopes)
	if err != nil {
		return err
	}
	a.pool.MarkApplied(finalized.Block, outcomes)
	a.lastBlock.Store(finalized.Block)
	close(*a.grown.Swap(new(make(chan struct{}))))
	return nil
}

// commitBlocks makes applied blocks durable, with one fsync for all that are
// waiting, and then cosigns each of their tree heads.
func (a *applier) commitBlocks(ctx context.Context) error {
	var heads []treeHead
	for {
		// Without a new block, the last head is kept for a replica that has just caught up.
		heads = heads[max(0, len(heads)-1):]
		select {
		case <-ctx.Done():
			return nil
		case <-a.ordering.caughtUpSignal:
		case head := <-a.heads:
			heads = append(heads[:0], head)
			for range len(a.heads) {
				heads = append(heads, <-a.heads)
			}
			start := time.Now()
			if _, err := a.store.SyncBlocks(); err != nil {
				return err
			}
			observeSince(a.metrics.syncSeconds, start)
		}
		if len(heads) == 0 {
			continue
		}
		if a.isCaughtUp() {
			for _, head := range heads {
				a.collector.Cosign(head.size, head.root)
			}
		}
		durableHeight := heads[len(heads)-1].height
		a.pool.MarkDurable(durableHeight)
		a.ordering.notifyStored(durableHeight)
	}
}

// waitForSize returns once the local tree has at least size entries.
func (a *applier) waitForSize(ctx context.Context, size uint64) error {
	for {
		grown := *a.grown.Load()
		if a.store.GetSize() >= size {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-grown:
		}
	}
}
