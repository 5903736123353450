package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// Hedges may cost 1/hedgeShare of the first sessions, and the sessions that guard against a second faulty party
	// 1/guardShare. On saturated machines each party is late in turn. The hedges then use up their share, which stops the others.
	hedgeShare = 16
	guardShare = 24
	// Each kind may run ahead of its share by a burst: minBurst and the cost of the first sessions within burstDecayTime.
	minBurst       = 6 * sessionOverhead
	burstDecayTime = 300 * time.Millisecond
	// Beyond the burst, a session is replaced only at overdueSlackFactor times the slack for each burst of debt. That bounds
	// the delay from a party that trickles results. maxDebtFactor bounds the time to repay the debt.
	overdueSlackFactor = 3
	maxDebtFactor      = 4
	// No debt extends the age of an overdue session beyond maxDebtAge. A party that is unavailable for that long is not just busy.
	maxDebtAge = 250 * time.Millisecond
)

// hedgeBudget bounds the extra sessions by the coordinator's own first ones, so it needs no estimate of the
// parties' capacity or of the other coordinators. All costs are in nonces.
type hedgeBudget struct {
	// hedgeDebt and guardDebt are the costs by which each kind exceeds its share.
	hedgeDebt, guardDebt float64
	// recentCost and recentCount are the decaying sums of the first sessions' costs and number, as of updatedAt.
	recentCost, recentCount float64
	updatedAt               time.Time
}

func (b *hedgeBudget) getBurst() float64 { return minBurst + b.recentCost }

func (b *hedgeBudget) recordFirstSession(now time.Time, task *Task) {
	cost := float64(task.getCost())
	decay := math.Exp(-now.Sub(b.updatedAt).Seconds() / burstDecayTime.Seconds())
	b.recentCost, b.recentCount, b.updatedAt = b.recentCost*decay+cost, b.recentCount*decay+1, now
	b.hedgeDebt = min(max(b.hedgeDebt-cost/hedgeShare, 0), maxDebtFactor*b.getBurst())
	b.guardDebt = min(max(b.guardDebt-cost/guardShare, 0), maxDebtFactor*b.getBurst())
}

// computeCharge returns at least the mean cost of a first session, so that the shares also bound the number of extra sessions.
func (b *hedgeBudget) computeCharge(task *Task) float64 {
	return max(float64(task.getCost()), b.recentCost/b.recentCount)
}

// chargeGuard reports whether the budget allows another session of task against a second faulty party.
func (b *hedgeBudget) chargeGuard(task *Task) bool {
	if max(b.guardDebt, b.hedgeDebt) >= b.getBurst() {
		return false
	}
	b.guardDebt += b.computeCharge(task)
	return true
}

// chargeHedge reports whether task, whose sessions all wait for a late party, gets another now.
func (s *Scheduler) chargeHedge(now time.Time, task *Task) bool {
	debtFactor := min(s.budget.hedgeDebt/s.budget.getBurst(), maxDebtFactor)
	minOverdueAge := overdueSlackFactor * s.assessment.slack
	overdueAge := max(minOverdueAge, min(time.Duration(debtFactor*float64(minOverdueAge)), maxDebtAge))
	mayFinish := func(session *Session) bool {
		return session.pendingSigners&s.assessment.failed == 0 && session.getAge(now) <= overdueAge
	}
	if debtFactor >= 1 && slices.ContainsFunc(task.sessions, mayFinish) {
		return false
	}
	s.budget.hedgeDebt += s.budget.computeCharge(task)
	return true
}
