package ordering

import (
	"context"
	"errors"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
)

// maxEventsPerStep bounds the waiting events that share one output.
const maxEventsPerStep = 16

var errStopped = errors.New("the replica is stopping")

// loopState belongs to the goroutine in runLoop.
type loopState struct {
	core *consensus.Core
	pool *mempool.Core
	// deadline is that of the loop's timer, or zero.
	deadline time.Time
	// prepared has the envelopes that pool holds.
	prepared map[protocol.Digest]*state.Prepared
	tasks    resolutionTasks
	// deliveredHeight is above the height of pool's chain if pool's queue was
	// full when core delivered. Fetched headers then close the gap.
	deliveredHeight uint64
	durableTimeMS   uint64
	isSpoolBusy     bool
	load            loadMonitor
	// hasHeaderBacklog asks for more headers although core, which waits for the store, does not.
	isFetchingHeaders, hasHeaderBacklog bool
	// laneCounts is the number of connected lanes, of control and envelopes, by peer.
	laneCounts [protocol.PartyCount + 1]int
}

// postEvent returns once the loop has taken event, or false if it has stopped.
func (h *Host) postEvent(event func(now time.Time)) bool {
	select {
	case h.events <- event:
		return true
	case <-h.stopped:
		return false
	}
}

// callLoop runs event on the loop and returns its result.
func (h *Host) callLoop(event func() error) error {
	result := make(chan error, 1)
	if !h.postEvent(func(time.Time) { result <- event() }) {
		return errStopped
	}
	return <-result
}

func (h *Host) runLoop(ctx context.Context) {
	defer close(h.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	// dispatchOutputs may discard an output once ctx has ended, so no later one may follow.
	for ctx.Err() == nil {
		var now time.Time
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			now = h.handleEvents(h.loop.core.Wake)
			h.loop.deadline = time.Time{}
		case event := <-h.events:
			now = h.handleEvents(event)
		case <-h.durableSignal:
			now = h.handleEvents(h.takeChainProgress)
		case <-h.syncSignal:
			now = h.handleEvents(func(now time.Time) { h.loop.core.NotifyDurable(now, h.durableSequence.Load()) })
		}
		if next := h.dispatchOutputs(ctx, now); !next.Equal(h.loop.deadline) {
			h.loop.deadline = next
			timer.Reset(next.Sub(now))
		}
	}
}

// handleEvents runs event and those that are waiting, and returns the time of the last.
func (h *Host) handleEvents(event func(time.Time)) (now time.Time) {
	for eventCount := 1; event != nil; eventCount++ {
		now = time.Now()
		h.loop.pool.SetTime(now)
		if !h.loop.deadline.IsZero() {
			h.loop.pool.RecordWakeDelay(now.Sub(h.loop.deadline))
		}
		event(now)
		event = nil
		if eventCount < maxEventsPerStep {
			select {
			case event = <-h.events:
			default:
			}
		}
	}
	if h.loop.pool.TakePayloadChange() {
		h.loop.core.Wake(now)
	}
	return now
}

// takeChainProgress passes what MarkApplied and MarkDurable have recorded to the cores.
func (h *Host) takeChainProgress(now time.Time) {
	// The block is read first, so that appliedCount includes it.
	block := h.durableBlock.Load()
	for range h.appliedCount.Swap(0) {
		for _, digest := range h.loop.pool.MarkApplied() {
			delete(h.loop.prepared, digest)
			h.loop.tasks.removeTask(digest)
		}
	}
	h.loop.durableTimeMS = block.TimestampMS
	h.loop.core.NotifyStored(now, block.Height)
}

// dispatchOutputs hands on the work of both cores and returns their earlier deadline.
func (h *Host) dispatchOutputs(ctx context.Context, now time.Time) time.Time {
	l := &h.loop
	output := l.core.TakeOutput()
	h.sendConsensus(output.ImmediateMessages)
	if len(output.Finalized) > 0 {
		l.deliveredHeight = output.Finalized[len(output.Finalized)-1].Block.Height
		l.pool.AddFinalized(output.Finalized)
	}
	h.publishStatus(now)
	h.dispatchCatchUp(output.NeedsSync || output.MayNeedSync)

	poolOutput := l.pool.TakeOutput()
	h.dispatchResolution(ctx, poolOutput.Supplies)
	for _, finalized := range poolOutput.Blocks {
		envelopes := make([]*state.Prepared, len(finalized.Block.Envelopes))
		for position, ref := range finalized.Block.Envelopes {
			envelopes[position] = l.prepared[ref.Digest]
		}
		h.blocks <- completeBlock{finalized, envelopes, output.RequiredSequence}
	}
	if len(output.Records) > 0 || len(output.Messages) > 0 {
		select {
		case h.outputs <- output:
		case <-ctx.Done():
		}
	}
	if !l.isSpoolBusy {
		if envelopes := l.pool.TakeUnspooled(); len(envelopes) > 0 {
			l.isSpoolBusy = true
			h.spoolBatches <- spoolBatch{envelopes, l.durableTimeMS}
		}
	}
	for _, message := range poolOutput.Messages {
		h.sendControl(message)
	}
	h.metrics.heldBytes.Set(float64(l.pool.GetHeldBytes()))
	if !poolOutput.Deadline.IsZero() && poolOutput.Deadline.Before(output.Deadline) {
		return poolOutput.Deadline
	}
	return output.Deadline
}

func (h *Host) publishStatus(now time.Time) {
	previous, current := h.GetStatus(), h.loop.core.GetStatus()
	h.loop.load.recordLogSize(h.config.Store.GetSize(), h.config.Store.GetTimestampMS())
	load := h.loop.load.classifyLoad(now, &current)
	h.config.Transfer.SetLoad(load)
	h.loop.pool.SetNetwork(mempool.Network{
		RoundTrip: current.VoteRoundTrip, Reachable: current.Reachable &^ current.SkippedLeaders,
		IsBehind: !current.CaughtUp, IsNeeded: !h.config.IsQuorumAhead(), IsLeader: current.Leader == h.config.Replica.Party,
		Joiners: h.config.GetJoiners(), IsCongested: load.IsCongested,
	})
	if current == *previous {
		return
	}
	h.status.Store(new(current))
	h.config.Chain.SetCosigning(current.CaughtUp)
	if current.Phase != previous.Phase || current.Stale != previous.Stale || current.CaughtUp != previous.CaughtUp {
		h.config.Logger.Info("recovery state changed", "phase", current.Phase, "stale", current.Stale, "caught_up", current.CaughtUp, "view", current.View)
	}
	if current.Term != previous.Term {
		h.config.Logger.Info("term changed", "term", current.Term, "leader", current.Leader.String(), "leader_timeout", current.LeaderTimeout)
	}
}
