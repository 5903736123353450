// Package chain is the one-way pipeline from a finalized block to its cosignature.
// One stage stores and sequences a block, and the next hashes its entries, while a
// third makes it durable and then cosigns. A crash between the stages loses only
// blocks that this party has not cosigned; its vote log and spool, or its peers,
// still have them.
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
	// maxUnhashedBlocks bounds the sequenced blocks whose entries wait in memory.
	maxUnhashedBlocks = 16
	// maxUncommittedBlocks bounds the applied blocks that wait for an fsync.
	maxUncommittedBlocks = 256
	// maxUnrecordedBlocks bounds the applied blocks that wait for their resolution record.
	maxUnrecordedBlocks = 16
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
	// ApplyDelay is the time from Append until the block was applied. It is 0 for a block that a restart replays.
	ApplyDelay time.Duration
}

// hashEntries sets the root of b.Head.
func (b *AppliedBlock) hashEntries(store *storage.Store) (err error) {
	if b.Head.Root, err = store.WaitForRoot(b.Head.Size); err != nil {
		return fmt.Errorf("hash the entries of block %d: %w", b.Block.Height, err)
	}
	return nil
}

// saveResolutions writes the block's resolution record.
func (b *AppliedBlock) saveResolutions(machine *state.Machine, store *storage.Store) error {
	return store.SaveResolutions(b.Block, listProbes(machine, b.Envelopes))
}

// Config holds the dependencies of a Chain. Each callback is called in block
// order, by one goroutine, and delays the pipeline while it runs.
type Config struct {
	Store   *storage.Store
	Machine *state.Machine
	// Membership is the proven one of the replica's epoch. The chain stores no block
	// after that epoch's last one.
	Membership *protocol.Membership
	// OnApplied is called after each block is applied. The block may not be durable
	// yet, and Machine and Store may already include later ones.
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
	envelopes  []*state.Prepared
	appendedAt time.Time
}

// sequencedBlock has no root in its Head yet.
type sequencedBlock struct {
	AppliedBlock
	endsEpoch             bool
	appendedAt, startedAt time.Time
}

type uncommittedBlock struct {
	block    *protocol.Block
	treeSize uint64
}

// Chain is safe for concurrent use.
type Chain struct {
	config       Config
	lastBlock    atomic.Pointer[protocol.Block]
	isCosigning  atomic.Bool
	commitSignal chan struct{}
	epochEnded   chan struct{}
	// The channels are the inputs of sequenceBlocks, hashBlocks and commitBlocks.
	finalized chan completeBlock
	sequenced chan sequencedBlock
	applied   chan uncommittedBlock
}

// New returns a chain that continues after lastBlock, as returned by RestoreMachine.
func New(config Config, lastBlock *protocol.Block) *Chain {
	c := &Chain{
		config:       config,
		epochEnded:   make(chan struct{}),
		commitSignal: make(chan struct{}, 1),
		finalized:    make(chan completeBlock, MaxQueuedBlocks),
		sequenced:    make(chan sequencedBlock, maxUnhashedBlocks),
		applied:      make(chan uncommittedBlock, maxUncommittedBlocks),
	}
	c.lastBlock.Store(lastBlock)
	if lastBlock.Height > 0 {
		c.applied <- uncommittedBlock{lastBlock, config.Store.GetSize()}
		wait.SendSignal(c.commitSignal)
	}
	return c
}

// GetEpochEnded returns a channel that is closed once the last block of the epoch is applied.
func (c *Chain) GetEpochEnded() <-chan struct{} { return c.epochEnded }

// HasEpochEnded reports whether the channel of GetEpochEnded is closed.
func (c *Chain) HasEpochEnded() bool {
	select {
	case <-c.epochEnded:
		return true
	default:
		return false
	}
}

// checkEpochEnd reports whether the epoch's last block is sequenced. It first compares
// the applied switch with the proven one, because retired keys can certify forged
// blocks of their epoch, and the end of an epoch is cosigned even during catch-up.
func (c *Chain) checkEpochEnd() (hasEnded bool, err error) {
	applied, _ := c.config.Machine.GetMemberships()
	proven := c.config.Membership.GetEpoch(applied.Epoch)
	if actual := applied.GetEpoch(proven.Epoch).Switch; actual != proven.Switch {
		return false, fmt.Errorf("%w: epoch %d begins after block %s, but its proof names block %s", protocol.ErrForgedHistory, proven.Epoch, actual.BlockDigest, proven.Switch.BlockDigest)
	}
	return applied.Epoch > proven.Epoch, nil
}

// Run processes the appended blocks until ctx ends, a write fails or the history is forged.
// If ctx ends while a block waits for a repair, it returns storage.ErrRepairInterrupted,
// and the caller must open the store and restore the machine again.
func (c *Chain) Run(ctx context.Context) error {
	hasEnded, err := c.checkEpochEnd()
	if err != nil {
		return err
	}
	if hasEnded {
		close(c.epochEnded)
		return c.commitBlocks(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	unbind := c.config.Store.BindRepairWaits(ctx)
	defer unbind()
	hashingEnded, unrecorded := make(chan struct{}), make(chan AppliedBlock, maxUnrecordedBlocks)
	input := c.newBacklog()
	group.Go(func() error {
		defer close(input.lookups)
		return c.sequenceBlocks(ctx, input, hashingEnded)
	})
	group.Go(func() error { input.advanceLookups(); return nil })
	group.Go(func() error {
		defer close(hashingEnded)
		defer close(unrecorded)
		return c.hashBlocks(ctx, unrecorded)
	})
	group.Go(func() error { return c.recordBlocks(unrecorded) })
	group.Go(func() error { return c.commitBlocks(ctx) })
	return group.Wait()
}

// Append queues the next finalized block with its envelopes, in block order. A
// governance envelope needs only the Envelope field.
func (c *Chain) Append(block protocol.FinalizedBlock, envelopes []*state.Prepared) {
	if !c.HasEpochEnded() {
		c.finalized <- completeBlock{FinalizedBlock: block, envelopes: envelopes, appendedAt: time.Now()}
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

// sequenceBlocks is the serial stage. It returns after the epoch's last block.
func (c *Chain) sequenceBlocks(ctx context.Context, input *backlog, hashingEnded <-chan struct{}) error {
	defer close(c.sequenced)
	parent := c.GetLastBlock()
	for {
		next, ok := input.takeBlock(ctx)
		if !ok {
			return nil
		}
		// A certificate does not imply this link if retired keys certified parent.
		if parent.Height > 0 && next.Block.Parent != parent.ComputeDigest() {
			return fmt.Errorf("%w: block %d does not extend the stored block %d", protocol.ErrForgedHistory, next.Block.Height, parent.Height)
		}
		parent = next.Block
		sequenced, err := c.sequenceBlock(next)
		if err != nil {
			return err
		}
		select {
		case c.sequenced <- sequenced:
		case <-hashingEnded:
			return nil
		}
		c.config.Store.SaveSnapshotIfDue(next.Block.Height, c.config.Machine)
		if sequenced.endsEpoch {
			return nil
		}
	}
}

func (c *Chain) sequenceBlock(next completeBlock) (sequencedBlock, error) {
	startedAt := time.Now()
	frames := make([][]byte, len(next.envelopes))
	for position, prepared := range next.envelopes {
		frames[position] = prepared.Envelope.Frame
		if prepared.Envelope.Kind == protocol.KindGovernance {
			next.envelopes[position] = c.config.Machine.Prepare(prepared.Envelope)
		}
	}
	if err := c.config.Store.AppendBlock(next.FinalizedBlock, frames); err != nil {
		return sequencedBlock{}, err
	}
	wait.SendSignal(c.commitSignal)
	outcomes, err := c.config.Machine.Apply(next.Block, next.envelopes)
	if err != nil {
		return sequencedBlock{}, fmt.Errorf("apply block %d: %w", next.Block.Height, err)
	}
	endsEpoch, err := c.checkEpochEnd()
	head := TreeHead{Height: next.Block.Height, Size: c.config.Store.GetSize()}
	return sequencedBlock{AppliedBlock{Block: next.Block, Envelopes: next.envelopes, Outcomes: outcomes, Head: head}, endsEpoch, next.appendedAt, startedAt}, err
}

// hashBlocks completes every sequenced block, even after ctx has ended, because the
// next epoch's chain continues from the machine's state.
func (c *Chain) hashBlocks(ctx context.Context, unrecorded chan<- AppliedBlock) error {
	for next := range c.sequenced {
		if err := next.hashEntries(c.config.Store); err != nil {
			return err
		}
		c.lastBlock.Store(next.Block)
		next.ApplyDelay = time.Since(next.appendedAt)
		c.config.OnApplied(next.AppliedBlock)
		c.config.ApplySeconds.Observe(time.Since(next.startedAt).Seconds())
		if next.endsEpoch {
			close(c.epochEnded)
		}
		select {
		case c.applied <- uncommittedBlock{next.Block, next.Head.Size}:
		case <-ctx.Done():
		}
		if len(next.Envelopes) > 0 {
			unrecorded <- next.AppliedBlock
		}
	}
	return nil
}

// recordBlocks writes the resolution records, for which no receipt waits. It drains unrecorded even after a failure.
func (c *Chain) recordBlocks(unrecorded <-chan AppliedBlock) (err error) {
	for next := range unrecorded {
		if err == nil {
			err = next.saveResolutions(c.config.Machine, c.config.Store)
		}
	}
	return err
}

// commitBlocks makes the stored blocks durable, with one fsync for all that are
// waiting and while they are being applied, and then cosigns.
func (c *Chain) commitBlocks(ctx context.Context) error {
	last := uncommittedBlock{block: new(protocol.Block)}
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
		for last.block.Height < durableHeight {
			select {
			case <-ctx.Done():
				return nil
			case last = <-c.applied:
			}
		}
		// hashBlocks may discard a block once ctx has ended, so last may be above durableHeight.
		select {
		case <-ctx.Done():
			return nil
		default:
		}
		if last.block.Height == 0 {
			continue
		}
		if c.isCosigning.Load() || c.HasEpochEnded() {
			c.config.Cosign(last.treeSize)
		}
		c.config.OnDurable(last.block)
	}
}
