// Package chain is the one-way pipeline from a finalized block to its
// cosignature: store, apply, fsync, cosign. A crash between the stages loses
// only blocks that this party has not cosigned; its vote log and spool, or its
// peers, still have them.
package chain

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// MaxQueuedBlocks is the number of unapplied blocks that Append takes without blocking.
	MaxQueuedBlocks = 4096
	// maxUncommittedBlocks bounds the applied blocks that wait for an fsync.
	maxUncommittedBlocks = 256
)

// TreeHead is the log at the end of the block at Height.
type TreeHead struct {
	Height, Size uint64
	Root         [32]byte
}

// AppliedBlock is a block with the outcome of each of its envelopes.
type AppliedBlock struct {
	Block     *protocol.Block
	Envelopes []*state.Prepared
	Outcomes  []*state.Outcome
	Head      TreeHead
}

// Config holds the dependencies of a Chain. Each callback is called in block
// order, by one goroutine, and delays the pipeline while it runs.
type Config struct {
	Store   *storage.Store
	Machine *state.Machine
	// OnApplied is called after each block is applied. The block may not be durable yet.
	OnApplied func(AppliedBlock)
	// OnDurable is called when the blocks up to height are applied and durable.
	OnDurable func(height uint64)
	// Cosign is called with the tree head of each durable block while cosigning is enabled.
	Cosign func(size uint64, root [32]byte)
	// ApplySeconds and SyncSeconds record the duration of those stages.
	ApplySeconds, SyncSeconds prometheus.Observer
}

type completeBlock struct {
	protocol.FinalizedBlock
	envelopes []*state.Prepared
}

// Chain is safe for concurrent use.
type Chain struct {
	config    Config
	lastBlock atomic.Pointer[protocol.Block]
	// grown is closed and replaced after each applied block.
	grown           atomic.Pointer[chan struct{}]
	isCosigning     atomic.Bool
	cosigningSignal chan struct{}
	// The channels are the inputs of storeBlocks, applyBlocks and commitBlocks.
	finalized, stored chan completeBlock
	heads             chan TreeHead
}

// New returns a chain that continues after lastBlock, as returned by RestoreMachine.
func New(config Config, lastBlock *protocol.Block) *Chain {
	c := &Chain{
		config:          config,
		cosigningSignal: make(chan struct{}, 1),
		finalized:       make(chan completeBlock, MaxQueuedBlocks),
		stored:          make(chan completeBlock),
		heads:           make(chan TreeHead, maxUncommittedBlocks),
	}
	c.lastBlock.Store(lastBlock)
	c.grown.Store(new(make(chan struct{})))
	if lastBlock.Height > 0 {
		c.heads <- c.getTreeHead(lastBlock)
	}
	return c
}

// Run processes the appended blocks until ctx ends or a write fails.
func (c *Chain) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.storeBlocks(ctx) })
	group.Go(func() error { return c.applyBlocks(ctx) })
	group.Go(func() error { return c.commitBlocks(ctx) })
	return group.Wait()
}

// Append queues the next finalized block with its envelopes, in block order.
func (c *Chain) Append(block protocol.FinalizedBlock, envelopes []*state.Prepared) {
	c.finalized <- completeBlock{block, envelopes}
}

// SetCosigning enables or disables cosigning, which is disabled at first.
// Enabling it cosigns the last durable tree head.
func (c *Chain) SetCosigning(isEnabled bool) {
	if wasEnabled := c.isCosigning.Swap(isEnabled); isEnabled && !wasEnabled {
		wait.SendSignal(c.cosigningSignal)
	}
}

// GetLastBlock returns the last applied block, or the zero Block.
func (c *Chain) GetLastBlock() *protocol.Block { return c.lastBlock.Load() }

// WaitForSize returns once the local tree has at least size entries.
func (c *Chain) WaitForSize(ctx context.Context, size uint64) error {
	for {
		grown := *c.grown.Load()
		if c.config.Store.GetSize() >= size {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-grown:
		}
	}
}

func (c *Chain) getTreeHead(lastBlock *protocol.Block) TreeHead {
	size, root := c.config.Store.GetTreeHead()
	return TreeHead{lastBlock.Height, size, root}
}

func (c *Chain) storeBlocks(ctx context.Context) error {
	for {
		var next completeBlock
		select {
		case next = <-c.finalized:
		case <-ctx.Done():
			return nil
		}
		encoded := make([][]byte, len(next.envelopes))
		for position, prepared := range next.envelopes {
			encoded[position] = prepared.Envelope.Bytes
		}
		if err := c.config.Store.AppendBlock(next.FinalizedBlock, encoded); err != nil {
			return err
		}
		select {
		case c.stored <- next:
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *Chain) applyBlocks(ctx context.Context) error {
	for {
		var next completeBlock
		select {
		case next = <-c.stored:
		case <-ctx.Done():
			return nil
		}
		head, err := c.applyBlock(next.Block, next.envelopes)
		if err != nil {
			return fmt.Errorf("apply block %d: %w", next.Block.Height, err)
		}
		select {
		case c.heads <- head:
		case <-ctx.Done():
			return nil
		}
		c.config.Store.SaveSnapshotIfDue(next.Block.Height, c.config.Machine.MarshalSnapshot)
	}
}

func (c *Chain) applyBlock(block *protocol.Block, envelopes []*state.Prepared) (TreeHead, error) {
	defer prometheus.NewTimer(c.config.ApplySeconds).ObserveDuration()
	outcomes, err := c.config.Machine.Apply(block, envelopes)
	if err != nil {
		return TreeHead{}, err
	}
	head := c.getTreeHead(block)
	c.lastBlock.Store(block)
	c.config.OnApplied(AppliedBlock{block, envelopes, outcomes, head})
	close(*c.grown.Swap(new(make(chan struct{}))))
	return head, nil
}

// commitBlocks makes applied blocks durable, with one fsync for all that are
// waiting, and then cosigns each of their tree heads.
func (c *Chain) commitBlocks(ctx context.Context) error {
	var heads []TreeHead
	for {
		// Without a new block, the last head is kept for when cosigning is enabled.
		heads = heads[max(0, len(heads)-1):]
		select {
		case <-ctx.Done():
			return nil
		case <-c.cosigningSignal:
		case head := <-c.heads:
			heads = append(heads[:0], head)
			for range len(c.heads) {
				heads = append(heads, <-c.heads)
			}
			start := time.Now()
			if _, err := c.config.Store.SyncBlocks(); err != nil {
				return err
			}
			c.config.SyncSeconds.Observe(time.Since(start).Seconds())
		}
		if len(heads) == 0 {
			continue
		}
		if c.isCosigning.Load() {
			for _, head := range heads {
				c.config.Cosign(head.Size, head.Root)
			}
		}
		c.config.OnDurable(heads[len(heads)-1].Height)
	}
}
