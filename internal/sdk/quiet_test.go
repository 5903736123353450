package sdk

import (
	"testing"
	"time"
)

func TestQuietClientsCauseNoRefusalAtTheStartOfALoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 160 * time.Millisecond} {
		for _, quietCount := range []int{1, 20} {
			for _, rate := range []int{6000, 9000, 11_000} {
				m := newSharedModel(1 + quietCount)
				m.roundTrip, m.baseLatency = roundTrip, 4*roundTrip+30*time.Millisecond
				for _, quiet := range m.clients[1:] {
					quiet.rate = 50
				}
				m.runLoad(3*time.Second, 45_000)
				m.clients[0].rate = rate
				m.runLoad(10*time.Second, 45_000)
				if results := m.takeResults(); results.refusalCount != 0 || results.p99 >= 2*time.Second {
					t.Errorf("%d/s beside %d quiet clients at a round trip of %v got %d refusals and a p99 of %v, expected none and under 2s",
						rate, quietCount, roundTrip, results.refusalCount, results.p99)
				}
			}
		}
	}
}

// Clients that start together, or whose quorum returns, are not yet in one another's reports.
func TestShareOfQuietClientsIsClaimedOnlyAfterANewReport(t *testing.T) {
	now, quiet := time.Unix(1000, 0), contention{20, load{20, 5000}, 80 * time.Millisecond}
	a := admission{maxWait: 7 * time.Second, window: window{others: quiet}}
	for range 400 {
		a.enqueueCall(now, &call{load: sharedCallLoad, arrivedAt: now})
	}
	equalShare := a.window.getCapacity(now)
	for step, isClaimExpected := range []bool{false, false, false, false, false, true} {
		a.hasQuorum = step >= 3
		a.decideCalls(now)
		if isClaimed := a.window.getCapacity(now) > equalShare; isClaimed != isClaimExpected {
			t.Fatalf("at step %d isClaimed is %t, expected %t", step, isClaimed, isClaimExpected)
		}
		now = now.Add(2 * quiet.roundTrip)
	}
}
