package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// Five parties start with clocks that are 50 s ahead, and are restarted with correct ones.
func TestServiceResumesAfterFiveClocksWereAhead(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	for _, offset := range []time.Duration{50 * time.Second, 0} {
		for _, h := range s.hosts[:protocol.Quorum] {
			h.clockOffset = offset
		}
		restartHosts(s.hosts[:protocol.Quorum]...)
		waitForPhase(t, s, PhaseRejoined, s.hosts[:protocol.Quorum]...)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "core-future-block-time-halts"}, func() error {
		envelope := s.submitPayouts(time.Millisecond)
		if !s.runUntil(10*time.Second, func() bool { return s.envelopes[envelope].signedAt != 0 }) {
			return errors.New("no envelope is signed, because each has expired by the time of the last block")
		}
		return nil
	})
}

func TestSlowClockNotarizesNoEarlierTime(t *testing.T) {
	f := newFixture(t)
	parent := f.makeBlock(MakeView(1, 1), nil)
	f.receiveProposal(parent)
	f.expectVote(makeSubject(Notarize, parent), true)
	f.now = f.now.Add(-time.Hour)
	backdated := f.makeBlock(MakeView(1, 2), parent)
	f.receiveProposal(backdated)
	f.expectVote(makeSubject(Notarize, backdated), false)
}
