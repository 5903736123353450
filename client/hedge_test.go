package client

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestHedgeBudgetFollowsTheWorkInFlight(t *testing.T) {
	const attemptSize = 128
	for inFlightCount, expected := range map[int]int{0: minHedgeBudget, 32768: 32768 / hedgeBudgetDivisor} {
		var budget hedgeBudget
		reservedCount := 0
		for budget.reserveRequests(attemptSize, inFlightCount) {
			reservedCount += attemptSize
		}
		if reservedCount != expected {
			t.Errorf("%d requests in flight: reserved %d, expected %d", inFlightCount, reservedCount, expected)
		}
		if budget.releaseRequests(attemptSize); !budget.reserveRequests(attemptSize, inFlightCount) {
			t.Errorf("%d requests in flight: released budget is not available", inFlightCount)
		}
	}
}

func TestEmptyHedgeBudgetStillReplacesAStraggler(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.AllParties, staySilent)
	if err := c.client.pool.waitForQuorum(t.Context()); err != nil {
		t.Fatal(err)
	}
	budget := &c.client.hedgeBudget.reservedCount
	for _, current := range []struct {
		cause                          hedgeCause
		reservedCount                  int64
		expectedCount, expectedCharged int
	}{
		{causeStraggler, 0, hedgeWidth, 1}, {causeBackstop, 0, hedgeWidth, hedgeWidth},
		{causeStraggler, minHedgeBudget, 1, 0}, {causeBackstop, minHedgeBudget, 0, 0},
	} {
		budget.Store(current.reservedCount)
		e := newExchange(c.client, []Request{{RequestID: "a"}}, nil, nil)
		e.hedgeAttempts(time.Now(), current.cause)
		charged := int(budget.Load() - current.reservedCount)
		if e.outstanding.Count() != current.expectedCount || charged != current.expectedCharged || e.reservedCount != charged {
			t.Errorf("%+v: sent %d attempts, charged %d requests and recorded %d", current, e.outstanding.Count(), charged, e.reservedCount)
		}
	}
}
