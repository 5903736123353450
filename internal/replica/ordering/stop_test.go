package ordering

import (
	"context"
	"testing"
	"time"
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
