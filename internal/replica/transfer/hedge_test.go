package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// computeRangeDuration returns the time until four honest peers have answered in turn, if two faulty ones rank
// first. Each open request has just received a byte, so the first result of getHedgeDelay is that for a silent peer.
func computeRangeDuration(roundTrip time.Duration, isTrickling bool) time.Duration {
	service, now := New(discardLogger, nil), time.Now()
	for party := protocol.PartyID(1); party < protocol.PartyCount; party++ {
		service.peers[party] = peer{conn: new(transport.Conn), latency: roundTrip, leastRoundTrip: roundTrip, measuredAt: now}
	}
	f, duration := fetch{service: service}, (protocol.Quorum-1)*roundTrip
	for party := protocol.PartyID(1); party <= protocol.MaxFaulty; party++ {
		f.waiting, f.lastSentAt, service.peers[party].open = f.waiting.With(party), now, []openRequest{{sentAt: now}}
		for {
			delay := f.getHedgeDelay(now, &service.peers[party+1])
			f.lastSentAt, duration = f.lastSentAt.Add(-delay), duration+delay
			if !isTrickling || delay == 0 {
				break
			}
		}
	}
	return duration
}

// The mempool's TestRangeIsFetchedByDigestOnlyAfterItsReturn has the rest of the return bound's second.
func TestTwoFaultyPeersDelayARangeByAtMostSevenGracePeriods(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	checkDuration := func(isTrickling bool) error {
		if duration, limit := computeRangeDuration(roundTrip, isTrickling), 7*(roundTrip+health.SchedulingMargin); duration > limit {
			return fmt.Errorf("the range is returned after %s if isTrickling is %t, expected at most %s", duration, isTrickling, limit)
		}
		return nil
	}
	if err := checkDuration(false); err != nil {
		t.Error(err)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "trickling-peers-delay-return"}, func() error { return checkDuration(true) })
}
