package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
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
	for _, isTrickling := range []bool{false, true} {
		if err := checkDuration(isTrickling); err != nil {
			t.Error(err)
		}
	}
}

// Each peer that is asked sends bytes and never completes its response. The others answer in roundTrip.
func TestHedgesAllowOneTransferTimeForTwoFaultyPeers(t *testing.T) {
	const (
		roundTrip       = 30 * time.Millisecond
		responseTimeout = health.SchedulingMargin + maxAgeFactor*roundTrip
		maxAge          = maxAgeFactor * defaultLatency
	)
	for transferTime, expectedAges := range map[time.Duration][]time.Duration{
		0:                      {responseTimeout, responseTimeout, 3 * maxAge},
		175 * time.Millisecond: {responseTimeout + 175*time.Millisecond, responseTimeout, 3 * maxAge},
		3 * time.Second:        {maxAge, 2 * maxAge, 3 * maxAge},
	} {
		service, now := New(discardLogger, nil), time.Now()
		for party := protocol.PartyID(1); party < protocol.PartyCount; party++ {
			service.peers[party] = peer{conn: new(transport.Conn), latency: roundTrip, leastRoundTrip: roundTrip, measuredAt: now}
		}
		f := fetch{service: service, transferTime: transferTime}
		for i, expectedAge := range expectedAges {
			f.waiting = f.waiting.With(protocol.PartyID(i + 1))
			// At this age, the remaining delay is below the silence timeout.
			f.lastSentAt = now.Add(time.Millisecond - expectedAge)
			if delay := f.getHedgeDelay(now, &service.peers[i+2]); delay != time.Millisecond {
				t.Errorf("with transferTime %s, hedge %d is due in %s, expected 1ms and so an age of %s", transferTime, i+1, delay, expectedAge)
			}
			f.lastSentAt = now.Add(-expectedAge)
			f.consumeTransferTime(now)
		}
	}
}

func TestCongestedLinkKeepsTheLongerSecondHedgeDelay(t *testing.T) {
	const latency = 150 * time.Millisecond
	service, now := New(discardLogger, nil), time.Now()
	for party := protocol.PartyID(1); party < protocol.PartyCount; party++ {
		service.peers[party] = peer{conn: new(transport.Conn), latency: latency, leastRoundTrip: 30 * time.Millisecond, measuredAt: now}
	}
	f := fetch{service: service, waiting: protocol.PartySet(0).With(1).With(2), lastSentAt: now.Add(time.Millisecond - 2*maxAgeFactor*latency)}
	if delay := f.getHedgeDelay(now, &service.peers[3]); delay != time.Millisecond {
		t.Errorf("the second hedge is due in %s, expected 1ms", delay)
	}
}
