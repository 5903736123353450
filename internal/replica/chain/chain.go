// Package chain is the one-way pipeline from a finalized block to its
// cosignature: store, apply and fsync, cosign. A crash between the stages loses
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
	// Membership is the proven one of the replica's epoch. The chain stores no block
	// after that epoch's last one.
	Membership *protocol.Membership
	// OnApplied is called after each block is applied. The block may not be durable yet.
	OnApplied func(AppliedBlock)
	// OnDurable is called when the blocks up to block are applied and durable.
	OnDurable func(block *protocol.Block)
	// Cosign precedes OnDurable while cosigning is enabled, with the tree size after that block.
	Cosign func(durableSize uint64)
	// ApplySeconds and SyncSeconds record the duration of those stages.
	ApplySeconds, SyncSeconds prometheus.Observer
}

type completeBlock struct {
	protocol.FinalizedBlock
	envelopes []*state.Prepared
	// canEndEpoch makes the next block wait until this one is applied.
	canEndEpoch bool
}

type uncommittedBlock struct {
	TreeHead
	block *protocol.Block
}

// Chain is safe for concurrent use.
type Chain struct {
	config       Config
	lastBlock    atomic.Pointer[protocol.Block]
	isCosigning  atomic.Bool
	commitSignal chan struct{}
	// appliedSignal follows each block that could have ended the epoch.
	appliedSignal, epochEnded chan struct{}
	// The channels are the inputs of storeBlocks, applyBlocks and commitBlocks.
	finalized, stored chan completeBlock
	applied           chan uncommittedBlock
}

// New returns a chain that continues after lastBlock, as returned by RestoreMachine.
func New(config Config, lastBlock *protocol.Block) *Chain {
	c := &Chain{
		config:        config,
		appliedSignal: make(chan struct{}, 1),
		epochEnded:    make(chan struct{}),
		commitSignal:  make(chan struct{}, 1),
		finalized:     make(chan completeBlock, MaxQueuedBlocks),
		stored:        make(chan completeBlock),
		applied:       make(chan uncommittedBlock, maxUncommittedBlocks),
	}
	c.lastBlock.Store(lastBlock)
	if lastBlock.Height > 0 {
		c.applied <- uncommittedBlock{c.getTreeHead(lastBlock), lastBlock}
		wait.SendSignal(c.commitSignal)
	}
	return c
}

// GetEpochEnded returns a channel that is closed once the last block of the epoch is applied.
func (c *Chain) GetEpochEnded() <-chan struct{} { return c.epochEnded }

// HasEpochEnded reports whether EpochEnded is closed.
func (c *Chain) HasEpochEnded() bool {
	select {
	case <-c.epochEnded:
		return true
	default:
		return false
	}
}

// checkEpochEnd closes epochEnded if the epoch's last block is applied. It first compares
// the applied switch with the proven one, because retired keys can certify forged
// blocks of their epoch, and the end of an epoch is cosigned even during catch-up.
func (c *Chain) checkEpochEnd() error {
	applied, _ := c.config.Machine.GetMemberships()
	proven := c.config.Membership.GetEpoch(applied.Epoch)
	if actual := applied.GetEpoch(proven.Epoch).Switch; actual != proven.Switch {
		return fmt.Errorf("%w: epoch %d begins after block %s, but its proof names block %s", protocol.ErrForgedHistory, proven.Epoch, actual.BlockDigest, proven.Switch.BlockDigest)
	}
	if applied.Epoch > proven.Epoch {
		close(c.epochEnded)
	}
	return nil
}

// Run processes the appended blocks until ctx ends, a write fails or the history is forged.
func (c *Chain) Run(ctx context.Context) error {
	if err := c.checkEpochEnd(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.storeBlocks(ctx) })
	group.Go(func() error { return c.applyBlocks(ctx) })
	group.Go(func() error { return c.commitBlocks(ctx) })
	return group.Wait()
}

// Append queues the next finalized block with its envelopes, in block order. A
// governance envelope needs only the Envelope field.
func (c *Chain) Append(block protocol.FinalizedBlock, envelopes []*state.Prepared) {
	if !c.HasEpochEnded() {
		c.finalized <- completeBlock{FinalizedBlock: block, envelopes: envelopes}
	}
}

// SetCosigning enables or disables cosigning, which is disabled at first.
// Enabling it cosigns the last durable tree head.
func (c *Chain) SetCosigning(isEnabled bool) {
	if wasEnabled := c.isCosigning.Swap(isEnabled); isEnabled && !wasEnabled {
		wait.SendSignal(c.commitSignal)
	}
}

// GetLastBlock returns the last applied block, or the zero Block.
func (c *Chain) GetLastBlock() *protocol.Block { return c.lastBlock.Load() }

func (c *Chain) getTreeHead(lastBlock *protocol.Block) TreeHead {
	size, root := c.config.Store.GetTreeHead()
	return TreeHead{lastBlock.Height, size, root}
}

func (c *Chain) storeBlocks(ctx context.Context) error {
	parent := c.GetLastBlock()
	for !c.HasEpochEnded() {
		var next completeBlock
		select {
		case next = <-c.finalized:
		case <-ctx.Done():
			return nil
		}
		// A certificate does not imply this link if retired keys certified parent.
		if parent.Height > 0 && next.Block.Parent != parent.ComputeDigest() {
			return fmt.Errorf("%w: block %d does not extend the stored block %d", protocol.ErrForgedHistory, next.Block.Height, parent.Height)
		}
		parent = next.Block
		_, pending := c.config.Machine.GetMemberships()
		next.canEndEpoch = pending != nil
		frames := make([][]byte, len(next.envelopes))
		for position, prepared := range next.envelopes {
			frames[position] = prepared.Envelope.Frame
			if prepared.Envelope.Kind == protocol.KindGovernance {
				next.envelopes[position], next.canEndEpoch = c.config.Machine.Prepare(prepared.Envelope), true
			}
		}
		if err := c.config.Store.AppendBlock(next.FinalizedBlock, frames); err != nil {
			return err
		}
		wait.SendSignal(c.commitSignal)
		select {
		case c.stored <- next:
		case <-ctx.Done():
			return nil
		}
		if next.canEndEpoch {
			select {
			case <-c.appliedSignal:
			case <-ctx.Done():
				return nil
			}
		}
	}
	return nil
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
		if next.canEndEpoch {
			if err := c.checkEpochEnd(); err != nil {
				return err
			}
			wait.SendSignal(c.appliedSignal)
		}
		select {
		case c.applied <- uncommittedBlock{head, next.Block}:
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
	return head, nil
}

// commitBlocks makes the stored blocks durable, with one fsync for all that are
// waiting and while they are being applied, and then cosigns.
func (c *Chain) commitBlocks(ctx context.Context) error {
	var last uncommittedBlock
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.commitSignal:
		}
		start := time.Now()
		durableHeight, err := c.config.Store.SyncBlocks()
		if err != nil {
			return err
		}
		c.config.SyncSeconds.Observe(time.Since(start).Seconds())
		for last.Height < durableHeight {
			select {
			case <-ctx.Done():
				return nil
			case last = <-c.applied:
			}
		}
		if last.Height == 0 {
			continue
		}
		if c.isCosigning.Load() || c.HasEpochEnded() {
			c.config.Cosign(last.Size)
		}
		c.config.OnDurable(last.block)
	}
}
