package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

// maxUncommittedBlocks bounds the applied blocks that wait for an fsync.
const maxUncommittedBlocks = 256

// treeHead is the log at the end of the block at height.
type treeHead struct {
	height, size uint64
	root         [32]byte
}

// storedBlock is a block that is in the store and not yet applied.
type storedBlock struct {
	block     *protocol.Block
	envelopes []*state.Prepared
}

// applier is the three-stage pipeline from a finalized block to its cosignature.
// A crash between the stages loses only blocks that this party has not
// cosigned; its vote log and spool, or its peers, still have them.
type applier struct {
	*replica
	// lastBlock is the last applied block.
	lastBlock atomic.Pointer[protocol.Block]
	// grown is closed and replaced after each block.
	grown atomic.Pointer[chan struct{}]
	// stored carries each block from storeBlocks to applyBlocks.
	stored chan storedBlock
	// heads carries each applied block's tree head from applyBlocks to commitBlocks.
	heads chan treeHead
}

func newApplier(r *replica, lastBlock *protocol.Block) *applier {
	a := &applier{replica: r, stored: make(chan storedBlock), heads: make(chan treeHead, maxUncommittedBlocks)}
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

// storeBlocks appends the finalized blocks to the store in order.
func (a *applier) storeBlocks(ctx context.Context) error {
	for {
		finalized, envelopes, ok := a.pool.NextFinalized(ctx)
		if !ok {
			return nil
		}
		encoded := make([][]byte, len(envelopes))
		for position, prepared := range envelopes {
			encoded[position] = prepared.Envelope.Bytes
		}
		if err := a.store.AppendBlock(finalized, encoded); err != nil {
			return err
		}
		select {
		case a.stored <- storedBlock{finalized.Block, envelopes}:
		case <-ctx.Done():
		}
	}
}

// applyBlocks applies the stored blocks in order.
func (a *applier) applyBlocks(ctx context.Context) error {
	schedule := snapshotSchedule{store: a.store, machine: a.machine}
	for {
		var next storedBlock
		select {
		case next = <-a.stored:
		case <-ctx.Done():
			return nil
		}
		if err := a.applyBlock(next.block, next.envelopes); err != nil {
			return fmt.Errorf("apply block %d: %w", next.block.Height, err)
		}
		select {
		case a.heads <- a.getTreeHead():
		case <-ctx.Done():
		}
		schedule.saveIfDue(next.block.Height)
	}
}

func (a *applier) applyBlock(block *protocol.Block, envelopes []*state.Prepared) error {
	defer observeSince(a.metrics.applySeconds, time.Now())
	outcomes, err := a.machine.Apply(block, envelopes)
	if err != nil {
		return err
	}
	a.pool.MarkApplied(block, outcomes)
	a.lastBlock.Store(block)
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
