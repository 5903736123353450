package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/storage"
)

// maxPendingOutputs bounds the outputs that wait for the vote log's fsync.
// Beyond it the core takes no more input.
const maxPendingOutputs = 1024

// pendingOutput is a core's output and the chain's height after it.
type pendingOutput struct {
	consensus.Output
	chainHeight uint64
}

// ordering hosts the consensus core. Inputs step it on the caller's goroutine,
// and run carries out its outputs in order, so that the core keeps verifying
// votes during an fsync.
type ordering struct {
	pool      *mempool.Pool
	mesh      *transport.Mesh
	voteLog   *storage.RecordLog
	logger    *slog.Logger
	outputs   chan pendingOutput
	stopped   chan struct{}
	chain     *chain.Chain
	status    atomic.Pointer[consensus.Status]
	needsSync atomic.Bool

	mutex    sync.Mutex // guards the fields below
	core     *consensus.Core
	timer    *time.Timer
	deadline time.Time
	// chainHeight is the height of the mempool's finalized chain. It is below
	// deliveredHeight if the mempool's queue was full when the core delivered.
	chainHeight, deliveredHeight uint64
}

func newOrdering(configuration *config.Replica, last protocol.FinalizedBlock, pool *mempool.Pool, blocks *chain.Chain, mesh *transport.Mesh, logger *slog.Logger) (*ordering, error) {
	o := &ordering{
		pool: pool, mesh: mesh, logger: logger, chainHeight: last.Block.Height,
		outputs: make(chan pendingOutput, maxPendingOutputs),
		stopped: make(chan struct{}),
		chain:   blocks,
	}
	var stored consensus.Stored
	var err error
	if o.voteLog, stored.Records, stored.VoteLogLost, err = openVoteLog(configuration.DataDirectory, logger); err != nil {
		return nil, err
	}
	if last.Block.Height > 0 {
		stored.Finalized = last
	}
	coreConfig := consensus.Config{Genesis: configuration.Genesis, Self: configuration.Party, PrivateKey: configuration.ReplicaKey, Payloads: pool}
	rand.Read(coreConfig.Challenge[:])
	if o.core, err = consensus.New(coreConfig, stored, time.Now()); err != nil {
		return nil, errors.Join(fmt.Errorf("restore consensus from %s: %w", configuration.DataDirectory, err), o.voteLog.Close())
	}
	o.status.Store(new(consensus.Status))
	o.timer = time.AfterFunc(time.Hour, o.handleTimer)
	return o, nil
}

func (o *ordering) getStatus() *consensus.Status { return o.status.Load() }

// stepCore gives the core one input and takes its output.
func (o *ordering) stepCore(input func(now time.Time)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	select {
	case <-o.stopped:
		return
	default:
	}
	now := time.Now()
	input(now)
	output := o.core.TakeOutput()
	if len(output.Finalized) > 0 {
		o.deliveredHeight = output.Finalized[len(output.Finalized)-1].Block.Height
		o.chainHeight = o.pool.AddFinalized(output.Finalized)
	}
	o.needsSync.Store(output.NeedsSync || o.deliveredHeight > o.chainHeight)
	if !output.Deadline.Equal(o.deadline) {
		o.deadline = output.Deadline
		o.timer.Reset(output.Deadline.Sub(now))
	}
	o.updateStatus()
	if len(output.Records) > 0 || output.ReplaceRecords || len(output.Messages) > 0 || len(output.Finalized) > 0 {
		o.enqueueOutput(output)
	}
}

func (o *ordering) enqueueOutput(output consensus.Output) {
	select {
	case o.outputs <- pendingOutput{output, o.chainHeight}:
	case <-o.stopped:
	}
}

func (o *ordering) updateStatus() {
	previous, current := o.getStatus(), o.core.GetStatus()
	if current == *previous {
		return
	}
	o.status.Store(&current)
	o.chain.SetCosigning(current.CaughtUp)
	if current.Phase != previous.Phase || current.Stale != previous.Stale || current.CaughtUp != previous.CaughtUp {
		o.logger.Info("recovery state changed", "phase", current.Phase, "stale", current.Stale, "caught_up", current.CaughtUp, "view", current.View)
	}
	if current.Term != previous.Term {
		o.logger.Info("term changed", "term", current.Term, "leader", current.Leader.String(), "leader_timeout", current.LeaderTimeout)
	}
}

// processOutputs persists each output's records, and only then sends its messages and
// releases its blocks.
func (o *ordering) processOutputs(ctx context.Context) error {
	defer close(o.stopped)
	go o.wakeCore()
	var batch []pendingOutput
	for {
		select {
		case <-ctx.Done():
			return nil
		case output := <-o.outputs:
			batch = append(batch[:0], output)
		}
		for range len(o.outputs) {
			batch = append(batch, <-o.outputs)
		}
		if err := o.persistOutputs(batch); err != nil {
			return fmt.Errorf("write the vote log: %w", err)
		}
		for _, output := range batch {
			for _, message := range output.Messages {
				o.mesh.Send(message.To, message.Data)
			}
		}
		o.pool.ReleaseFinalized(batch[len(batch)-1].chainHeight)
	}
}

func (o *ordering) persistOutputs(batch []pendingOutput) error {
	var records [][]byte
	isReplacement := false
	for _, output := range batch {
		if output.ReplaceRecords {
			records, isReplacement = nil, true
		}
		records = append(records, output.Records...)
	}
	if isReplacement {
		return o.voteLog.Replace(records)
	}
	if len(records) == 0 {
		return nil
	}
	if err := o.voteLog.Append(records...); err != nil {
		return err
	}
	return o.voteLog.Sync()
}

// deliverBlocks passes each finalized block to the chain once its envelopes are held.
func (o *ordering) deliverBlocks(ctx context.Context) {
	for {
		finalized, envelopes, ok := o.pool.NextFinalized(ctx)
		if !ok {
			return
		}
		o.chain.Append(finalized, envelopes)
	}
}

func (o *ordering) wakeCore() { o.stepCore(o.core.Wake) }

func (o *ordering) handleTimer() {
	o.stepCore(func(now time.Time) {
		o.deadline = time.Time{} // The timer has fired, so even the same deadline must be set again.
		o.core.Wake(now)
	})
}

func (o *ordering) notifyStored(height uint64) {
	o.stepCore(func(now time.Time) { o.core.NotifyStored(now, height) })
}

// HandleConnection implements transport.MeshHandler.
func (o *ordering) HandleConnection(peer protocol.PartyID, connected bool) {
	o.stepCore(func(now time.Time) { o.core.SetConnected(now, peer, connected) })
}

// HandleFrame implements transport.MeshHandler.
func (o *ordering) HandleFrame(peer protocol.PartyID, frame []byte) error {
	o.stepCore(func(now time.Time) { o.core.Receive(now, peer, frame) })
	return nil
}

// GetSyncHeight implements blocksync.Chain.
func (o *ordering) GetSyncHeight() (uint64, bool) {
	if !o.needsSync.Load() {
		return 0, false
	}
	height, queuedBlockCount := o.pool.GetChainStatus()
	return height + 1, queuedBlockCount < mempool.MaxQueuedBlocks/2
}

// AddSynced implements blocksync.Chain.
func (o *ordering) AddSynced(blocks []protocol.FinalizedBlock) {
	o.stepCore(func(now time.Time) {
		o.chainHeight = o.pool.AddFinalized(blocks)
		if last := blocks[len(blocks)-1]; last.Block.Height <= o.chainHeight {
			o.core.NotifySynced(now, last)
		}
		o.enqueueOutput(consensus.Output{})
	})
}
