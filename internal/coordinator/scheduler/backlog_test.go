package scheduler

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestBacklogReplacesNoSessionThatIsOnlyLate(t *testing.T) {
	for _, isBacklogged := range []bool{false, true} {
		m := newModel(t)
		m.SetBacklogged(isBacklogged)
		// The slack settles at about 260 ms, so a delay of 650 ms is between two and three slacks.
		for id := range m.behaviors {
			m.behaviors[id].delay = 150 * time.Millisecond
		}
		m.runLoad(2 * time.Second)
		clear(m.sessionCounts)
		m.behaviors[1].delay = 650 * time.Millisecond
		m.runLoad(2 * time.Second)
		m.requireCompletion(650*time.Millisecond + oneWayDelay)
		if hasHedges := m.sessionCounts[CauseHedge] > 0; hasHedges == isBacklogged {
			t.Errorf("got sessions %v with isBacklogged=%t, expected hedges only without a backlog", m.sessionCounts, isBacklogged)
		}
	}
}

func TestBacklogDelaysAHedgeOnlyUntilItIsOverdue(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, never} {
		m := newModel(t)
		m.SetBacklogged(true)
		m.runLoad(300 * time.Millisecond)
		m.behaviors[1].delay, m.behaviors[2].delay = delay, delay
		m.runLoad(2 * time.Second)
		m.requireCompletion(214 * time.Millisecond)
	}
}

func TestBacklogDelaysNoReplacementOfAbsentPartiesInAStall(t *testing.T) {
	m := newModel(t)
	m.SetBacklogged(true)
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 5, NonceCount: 1}, time.Second)
	m.advanceClock(oneWayDelay)
	m.SetAvailable(protocol.AllParties.Without(1).Without(2))
	m.advanceClock(time.Second)
	m.requireCompletion(oneWayDelay)
}
