package transfer

import (
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// The bounds of GetRangeWindow. With minRangeWindow, two ranges are with honest peers
// while two faulty ones each hold one. MaxRangeWindow ranges of payouts fill 1 Gbit/s for 140 ms.
const (
	minRangeWindow = 2 * protocol.MaxFaulty
	MaxRangeWindow = 256
)

// hostDelayMargin is the part of a range's latency that busy hosts may add without shrinking the window.
// A smaller window does not shorten such delays, so the rate would fall with it while the link is idle.
const hostDelayMargin = 100 * time.Millisecond

// rangeCounter is the number of fetched ranges, in which each range's weight decays
// exponentially. By Little's law, that many ranges are open if each takes the time constant.
type rangeCounter struct {
	count     float64
	updatedAt time.Time
}

func (c *rangeCounter) getCount(now time.Time, timeConstant time.Duration) float64 {
	return c.count * math.Exp(-float64(now.Sub(c.updatedAt))/float64(timeConstant))
}

func (c *rangeCounter) addRange(now time.Time, timeConstant time.Duration) {
	c.count, c.updatedAt = c.getCount(now, timeConstant)+1, now
}

// GetRangeWindow returns the number of calls of FetchEnvelopes that should be open: minRangeWindow,
// and those that complete in one target latency at the recent rate. So the window grows exponentially
// while responses take less than that, and settles once the link or the caller delays them for as long.
func (s *Service) GetRangeWindow() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(minRangeWindow+int(s.fetchedRanges.getCount(time.Now(), s.getTargetLatency())), MaxRangeWindow)
}

// getTargetLatency leaves room for the retransmissions of a lossy path, each of which delays
// all later responses of its peer by a round trip.
func (s *Service) getTargetLatency() time.Duration {
	return s.getPathRoundTrip()*2 + hostDelayMargin
}

// getPathRoundTrip returns the third-lowest of the peers' least round trips, which two faulty peers
// cannot move outside the range of the honest ones. It is 0 until three peers have answered.
func (s *Service) getPathRoundTrip() time.Duration {
	roundTrips := make([]time.Duration, 0, len(s.peers))
	for i := range s.peers {
		if roundTrip := s.peers[i].leastRoundTrip; roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) < protocol.WeakQuorum {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[protocol.MaxFaulty]
}
