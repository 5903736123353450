package sdk

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/credit"
)

// A large call is admitted in parts, as its credits return. Each part is one envelope of the call's next items.
// The call stops at its sendDeadline, and the items that are left then were never sent.
//
// Calls are started one after another, so that an overload refuses whole calls and the others finish. Only a
// call that is much smaller than the rest of every started one is started beside them, and they then take turns.

const (
	// minPartCost keeps an envelope's own cost at a fifth of a part's, however small the grant is.
	minPartCost = 4 * credit.EnvelopeCost
	// burstBytesPerCredit exceeds the size of a payout. It limits a whole burst to half a second of a link of 100 Mbit/s.
	burstBytesPerCredit = 400
	// A waiter is started beside other calls if each has overtakingFactor times its cost left. So at most nine are started.
	overtakingFactor = 2
)

func (c *call) getUnadmittedLoad() load { return c.load.subtractLoad(c.admittedLoad) }

// getBurstLimit returns Grant.BurstLimit, or 0 if the large calls have used its bytes.
func (a *admission) getBurstLimit() float64 {
	if float64(a.queues[classLargeWrite].inFlight.byteCount) >= burstBytesPerCredit*a.grant.BurstLimit {
		return 0
	}
	return a.grant.BurstLimit
}

// admitLargeCalls admits as many parts as the grant allows.
func (a *admission) admitLargeCalls(now time.Time) {
	queue := &a.queues[classLargeWrite]
	for _, started := range slices.Clone(queue.started) {
		if now.After(started.sendDeadline) {
			a.recordVerdict(started, verdictCutOff)
		}
	}
	target := computeTargetLoad(a.grant)
	// Credits return in small amounts, and a part for each would spend them on envelopes.
	minRoom := min(a.grant.Limit/2, load{requestCount: target.requestCount}.getCost())
	for queue.waiters.Len()+len(queue.started) > 0 {
		room := a.getRoom(now, classLargeWrite)
		if room <= 0 || room < minRoom {
			return
		}
		next := a.selectLargeCall(now)
		part, partLoad := cutPart(next.items, target, max(room, minPartCost))
		queue.inFlight, next.admittedLoad = queue.inFlight.addLoad(partLoad), next.admittedLoad.addLoad(partLoad)
		if len(next.envelopes) == 0 {
			a.recordVerdict(next, verdictAdmitted)
		} else {
			a.withdrawCall(next)
		}
		next.envelopes, next.items = append(next.envelopes, part), next.items[len(part):]
		if len(next.items) > 0 {
			queue.started = append(queue.started, next)
		}
	}
}

// selectLargeCall returns the waiter or the started call that gets the next part.
func (a *admission) selectLargeCall(now time.Time) *call {
	queue := &a.queues[classLargeWrite]
	if len(queue.started) == 0 {
		return a.selectWaiter(now, queue)
	}
	for _, waiter := range queue.largeCalls {
		isComparable := func(started *call) bool {
			return started.getUnadmittedLoad().getCost() < overtakingFactor*waiter.load.getCost()
		}
		if !slices.ContainsFunc(queue.started, isComparable) {
			return waiter
		}
	}
	return queue.started[0]
}

// cutPart returns the first groups of items that fit target and maxCost, and at least one.
func cutPart(items []item, target load, maxCost float64) (part []item, partLoad load) {
	var extended load
	for i := range items {
		extended = extended.addLoad(items[i].load)
		if len(part) > 0 && (extended.exceedsLimit(target) || extended.getCost() > maxCost) {
			break
		}
		if i+1 == len(items) || !items[i+1].continuesGroup {
			part, partLoad = slices.Clip(items[:i+1]), extended
		}
	}
	return part, partLoad
}
