package scheduler

import (
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

// maxOutcomeLag exceeds the differences between the round trips and the scheduling delays of parties that keep up with the log.
const maxOutcomeLag = 100 * time.Millisecond

// OutcomeTimes holds when each party reported the outcome of one envelope, or zero if it has not.
type OutcomeTimes [protocol.PartyCount]time.Time

// RecordOutcomes takes the times of an envelope that ends at now. A party is behind from an outcome that
// lags the fifth by more than maxOutcomeLag until one that does not. An outcome that is missing but not yet that late changes nothing.
func (s *Scheduler) RecordOutcomes(now time.Time, times OutcomeTimes) {
	var delays [protocol.PartyCount]time.Duration // relative to now
	for i, reportedAt := range times {
		delays[i] = health.InfiniteLatency
		if !reportedAt.IsZero() {
			delays[i] = reportedAt.Sub(now)
		}
	}
	limit := health.SelectQuorumLatency(delays) + maxOutcomeLag
	for i, delay := range delays {
		if id := protocol.PartyID(i + 1); min(delay, 0) > limit {
			s.behind = s.behind.With(id)
		} else if !times[i].IsZero() {
			s.behind = s.behind.Without(id)
		}
	}
}
