package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

// Every party is busy, as in an overload, and the slack settles at about 260 ms. One party's delay then lies between two and three slacks.
// The scheduler is not told of an overload, so a fix that adds such a signal must also set it here.
func TestBusyPartyKeepsSessionsThatAreNotOverdue(t *testing.T) {
	m := newModel(t)
	for id := range m.behaviors {
		m.behaviors[id].delay = 150 * time.Millisecond
	}
	m.runLoad(2 * time.Second)
	clear(m.sessionCounts)
	m.behaviors[1].delay = 650 * time.Millisecond
	m.runLoad(2 * time.Second)
	m.requireCompletion(650*time.Millisecond + oneWayDelay)
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-signs-payouts-twice"}, func() error {
		if m.sessionCounts[CauseHedge] > 0 {
			return fmt.Errorf("got the sessions %v, expected no hedge", m.sessionCounts)
		}
		return nil
	})
}
