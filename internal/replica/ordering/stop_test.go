package ordering

import (
	"context"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// dispatchOutputs may discard an output once ctx has ended. A later output would then
// release messages and blocks that depend on vote log records that are never written.
func TestLoopHandlesNoEventAfterCancellation(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, id := range runningParties.ListMembers() {
		c.parties[id].stop()
	}
	host := c.parties[1].host.Load()
	// select chooses at random, so each attempt detects the defect with a probability of at least 1/3.
	for attempt := range 64 {
		ctx, cancel := context.WithCancel(t.Context())
		eventCount := 0
		host.stopped, host.events = make(chan struct{}), make(chan func(time.Time), maxEventsPerStep+1)
		for range cap(host.events) {
			host.events <- func(time.Time) {
				cancel()
				eventCount++
			}
		}
		host.runLoop(ctx)
		cancel()
		if eventCount > maxEventsPerStep {
			t.Fatalf("attempt %d handled %d events, expected at most the %d of the step that cancelled ctx", attempt, eventCount, maxEventsPerStep)
		}
	}
}

// The chain takes a block that does not extend the stored one for a forged history, and
// the replica would then refuse to start.
func TestStoppingLoopQueuesNoBlockAfterADiscardedOne(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t}
	c.parties[1].directory = t.TempDir()
	host := c.startParty(1)
	c.parties[1].stop()
	last := new(protocol.Block)
	finalizeNextBlock := func(now time.Time) {
		next := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: last.Height + 1, View: consensus.MakeView(1, last.Height+1), ParentView: last.View}
		if last.Height > 0 {
			next.Parent = last.ComputeDigest()
		}
		last = next
		host.loop.core.Receive(now, 2, signFinalization(next).Marshal())
		host.loop.core.Receive(now, 2, (&consensus.BackfillBlock{Block: next}).Marshal())
	}
	// Three selects choose at random, so each attempt detects the defect with a probability of at least 1/12.
	for range 120 {
		ctx, cancel := context.WithCancel(t.Context())
		expectedHeight := last.Height + 1
		host.stopped, host.events = make(chan struct{}), make(chan func(time.Time), maxEventsPerStep+1)
		host.events <- func(now time.Time) {
			cancel()
			finalizeNextBlock(now)
		}
		for range maxEventsPerStep - 1 {
			host.events <- func(time.Time) {}
		}
		host.events <- finalizeNextBlock
		host.runLoop(ctx)
		cancel()
		for range len(host.outputs) {
			<-host.outputs
		}
		for range len(host.blocks) {
			if height := (<-host.blocks).Block.Height; height != expectedHeight {
				t.Fatalf("the loop queued block %d, expected %d or none", height, expectedHeight)
			}
			expectedHeight++
		}
	}
}
