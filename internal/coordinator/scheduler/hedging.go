package scheduler

import (
	"math"
	"time"
)

const (
	// Hedges may take hedgeRate nonces a second. The rate is fixed so that it
	// never delays a hedge at the load for which latency is promised.
	hedgeRate  = 12000
	hedgeBurst = 8192
	// overdueSlackFactor times the slack is the age at which a session is replaced
	// beyond hedgeRate. It bounds the delay from a party that trickles results.
	overdueSlackFactor = 3

	// Above heavyRate requests a second, a quorum lacks capacity if its lags have scattered by more than
	// maxIdleJitter within scatterMemory. demandDecayTime is long enough that the backlog of a stall is no such rate.
	heavyRate       = 2 * hedgeRate
	maxIdleJitter   = minSlack / 3
	scatterMemory   = 500 * time.Millisecond
	demandDecayTime = 4 * time.Second
)

// Load decides how many hedges the parties can afford.
type Load struct {
	// IsBacklogged means that work waits for the parties' capacity.
	IsBacklogged bool
	// OthersRatio is the work of all other coordinators divided by this one's. They
	// share hedgeRate in that proportion.
	OthersRatio float64
}

// SetLoad replaces the zero Load of a new scheduler.
func (s *Scheduler) SetLoad(load Load) { s.load = load }

func (s *Scheduler) recordDemand(now time.Time, nonceCount int) {
	decay := math.Exp(-float64(now.Sub(s.demandedAt)) / float64(demandDecayTime))
	s.demandRate, s.demandedAt = decay*s.demandRate+float64(nonceCount)/demandDecayTime.Seconds(), now
}

// lacksCapacity reports whether jobs wait for processors or links. Each party is then late or silent in
// turn, and a hedge takes the capacity that it lacks. Two faulty parties cannot raise the quorum's jitter.
func (s *Scheduler) lacksCapacity() bool {
	isHeavy := s.demandRate*(1+s.load.OthersRatio) > heavyRate
	return s.load.IsBacklogged || isHeavy && s.inspectedAt.Sub(s.scatteredAt) < scatterMemory
}

// chargeHedge reports whether the spare capacity and hedgeRate allow a hedge of task.
func (s *Scheduler) chargeHedge(now time.Time, task *Task) bool {
	cost := min(float64(task.getCost())*(1+s.load.OthersRatio), hedgeBurst)
	return !s.lacksCapacity() && s.hedgeLimiter.AllowN(now, int(cost))
}

// needsReplacement reports whether each session of task is overdue, or waits for a party that is excluded
// or silent. Without spare capacity a pause in a party's responses is usual, so its session must also be late.
func (s *Scheduler) needsReplacement(now time.Time, task *Task) bool {
	for _, session := range task.sessions {
		age, failed := session.getAge(now), s.assessment.absent
		if s.lacksCapacity() && age <= s.assessment.slack {
			failed &= s.available
		}
		if session.pendingSigners&failed == 0 && age <= overdueSlackFactor*s.assessment.slack {
			return false
		}
	}
	return true
}
