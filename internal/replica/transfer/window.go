package transfer

import (
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

// The bounds of GetRangeWindow. With minRangeWindow, two ranges are with honest peers
// while two faulty ones each hold one. MaxRangeWindow ranges of payouts fill 1 Gbit/s for 140 ms.
const (
	minRangeWindow = 2 * protocol.MaxFaulty
	MaxRangeWindow = 256
)

// maxHostDelay bounds the part of a range's latency that busy hosts may add without shrinking the window.
// A smaller window does not shorten such delays, so the rate would fall with it while the link is idle.
const maxHostDelay = 80 * time.Millisecond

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

// GetRangeWindow returns the number of ranges that should be open: minRangeWindow, those that arrive in one target
// latency at the recent rate, and those that have arrived and are in RunRangeWork. So the window grows exponentially
// while responses take less than that latency, and settles once the link delays them for as long.
func (s *Service) GetRangeWindow() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(minRangeWindow+int(s.countRecentRanges(time.Now()))+int(s.rangeWorkCount.Load()), MaxRangeWindow)
}

func (s *Service) countRecentRanges(now time.Time) float64 {
	return s.fetchedRanges.getCount(now, s.getTargetLatency())
}

// getTargetLatency leaves room for the retransmissions of a lossy path, each of which delays
// all later responses of its peer by a round trip.
func (s *Service) getTargetLatency() time.Duration {
	hostDelay := s.getThirdLowest(func(p *peer) time.Duration { return p.hostDelay })
	return s.getPathRoundTrip()*2 + health.SchedulingMargin + min(hostDelay, maxHostDelay)
}

func (s *Service) getPathRoundTrip() time.Duration {
	return s.getThirdLowest(func(p *peer) time.Duration { return p.leastRoundTrip })
}

// getThirdLowest returns a value of the peers that two faulty ones cannot move outside the range
// of the honest ones. It is 0 until three peers have answered.
func (s *Service) getThirdLowest(getValue func(*peer) time.Duration) time.Duration {
	values := make([]time.Duration, 0, len(s.peers))
	for i := range s.peers {
		if p := &s.peers[i]; p.leastRoundTrip > 0 {
			values = append(values, getValue(p))
		}
	}
	if len(values) < protocol.WeakQuorum {
		return 0
	}
	slices.Sort(values)
	return values[protocol.MaxFaulty]
}
