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

func TestOvertakenAttemptIsHedgedInASlowCluster(t *testing.T) {
	const hedgeDelay = 360 * time.Millisecond
	p := newTestPool()
	for _, id := range firstThree.Members() {
		p.getParty(id).attempts[1] = &attempt{sentAt: testEpoch, isPrimary: true}
	}
	e := newExchange(&Client{pool: p}, nil, nil, nil)
	e.outstanding, e.lastSentAt, e.initialHedgeDelay = protocol.NewPartySet(1), testEpoch, hedgeDelay
	now := testEpoch.Add(hedgeDelay)
	for _, id := range (protocol.AllParties &^ firstThree).Members() {
		if cause := e.findHedgeCause(now, 3*hedgeDelay, 0); cause != causeNone {
			t.Fatalf("cause is %d before %s answers, expected none", cause, id)
		}
		p.observeReceipt(now, &attempt{party: id, sentAt: testEpoch.Add(2 * hedgeMargin), isPrimary: true}, "a")
	}
	if early, due := e.findHedgeCause(now.Add(-1), 3*hedgeDelay, 0), e.findHedgeCause(now, 3*hedgeDelay, 0); early != causeNone || due != causeOvertaken {
		t.Fatalf("causes are %d before and %d at the initial hedge delay, expected %d and %d", early, due, causeNone, causeOvertaken)
	}
}

func TestLoneHedgeAvoidsTheOtherSilentParty(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.AllParties, omitResponse)
	now := time.Now()
	for _, id := range (protocol.AllParties &^ firstTwo).Members() {
		c.client.pool.observeReceipt(now, &attempt{party: id, sentAt: now, isPrimary: true}, "a")
	}
	e := newExchange(c.client, []Request{{RequestID: "a"}}, nil, nil)
	e.outstanding = protocol.NewPartySet(1)
	if e.hedgeAttempts(now, causeOvertaken); (e.outstanding &^ firstTwo).Count() != 1 {
		t.Fatalf("outstanding parties are %q, expected party 1 and one outside %q", e.outstanding, firstTwo)
	}
}

func TestEmptyHedgeBudgetStillReplacesAStraggler(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.AllParties, omitResponse)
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
		{causeOvertaken, 0, 1, 1}, {causeOvertaken, minHedgeBudget, 0, 0},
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

func TestOverdueEnvelopeIsOrderedOnceByTwoOtherParties(t *testing.T) {
	c := startCluster(t)
	if err := c.client.pool.waitForQuorum(t.Context()); err != nil {
		t.Fatal(err)
	}
	e := newExchange(c.client, []Request{{RequestID: "a"}}, []byte("envelope"), nil)
	e.outstanding, e.lastSentAt, e.initialHedgeDelay = protocol.NewPartySet(1), time.Now(), time.Second
	if e.hedgeOrdering(e.lastSentAt.Add(time.Second - 1)); e.isOrderingHedged {
		t.Fatal("ordering was hedged before the hedge delay")
	}
	e.hedgeOrdering(e.lastSentAt.Add(time.Second))
	e.hedgeOrdering(e.lastSentAt.Add(2 * time.Second))
	listOrders := func() []receivedRequest {
		return c.listReceived(func(request receivedRequest) bool { return string(request.GetOrder()) == "envelope" })
	}
	waitUntil(t, "two parties have the envelope", func() bool { return len(listOrders()) >= hedgeWidth })
	if orders := listOrders(); len(orders) != hedgeWidth || orders[0].party == 1 || orders[1].party == 1 {
		t.Fatalf("received orders are %v, expected one at each of two parties other than party 1", orders)
	}
}
