package sdk

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	maxInFlightBytes = 128 << 20
	// minReadCredits lets about 50 small lookups be in flight, however small the grant is.
	minReadCredits = 80
	// Reads leave unused writeHeadroomFactor times the credits that the writes have in flight.
	writeHeadroomFactor = 2
	// Reads are moderate while those that arrive in a second cost at most moderateReadFraction of the grant. That fraction is then
	// reserved for them. Their rate is measured over about readDecayTime, so a flood takes little of it.
	moderateReadFraction = 1.0 / 8
	readDecayTime        = 200 * time.Millisecond

	// maxAnswerGap is the time without an answer after which the cluster is stalled.
	maxAnswerGap = 500 * time.Millisecond
	// A queue is overloaded once it has grown for overloadDuration. Its calls then wait for at most maxOverloadWait.
	overloadDuration = 1200 * time.Millisecond
	maxOverloadWait  = 100 * time.Millisecond
	overloadMemory   = 5 * time.Second
	// The demand is excessive if the writes that arrive without spare capacity in about arrivalDecayTime exceed excessiveFactor grants.
	excessiveFactor  = 4
	arrivalDecayTime = time.Second
)

// maxWaitingLoad bounds the memory of the waiters of one class.
var maxWaitingLoad = load{requestCount: 1 << 17, byteCount: 128 << 20}

// A callClass has its own queue, so that the calls of one class cause no refusal in another.
type callClass int

// The classes are admitted in this order.
const (
	// classWrite is a call that fits baseEnvelopeLoad. Only such calls share an envelope.
	classWrite callClass = iota
	classLargeWrite
	// classPrerequisite is a lookup that a write waits for. As classRead, it would fail that write in favor of the others.
	classPrerequisite
	classRead
	classCount
)

// A call is admitted while all calls in flight take less than the fraction total of the grant,
// or those of its class less than reserved.
var grantFractions = [classCount]struct{ total, reserved float64 }{
	classWrite:        {1, 1.0 / 2},
	classLargeWrite:   {1, 1.0 / 2},
	classPrerequisite: {1, 1.0 / 2},
	classRead:         {1.0 / 2, 1.0 / 128},
}

func (c *call) getClass() callClass {
	switch {
	case c.kind == protocol.KindLookups && c.onArchiveWait != nil:
		return classPrerequisite
	case c.kind == protocol.KindLookups || c.kind == protocol.KindAllowances:
		return classRead
	case c.load.exceedsLimit(baseEnvelopeLoad):
		return classLargeWrite
	default:
		return classWrite
	}
}

// isReadOnly reports whether the calls of the class log nothing, and may fetch logged messages.
func (c callClass) isReadOnly() bool { return c == classPrerequisite || c == classRead }

// A verdict ends a call's wait for admission.
type verdict int

const (
	verdictAdmitted verdict = iota + 1
	verdictOverloaded
	// verdictCutOff means that a large call has no time left to send its other items.
	verdictCutOff
	// verdictExpired means that the call has waited for admission.maxWait.
	verdictExpired
)

// waitQueue holds the calls of one class.
type waitQueue struct {
	waiters list.List // of *call, oldest first
	// load is that of the waiters, and inFlight that of the admitted calls.
	load, inFlight load
	// largeCalls holds the waiters that exceed baseEnvelopeLoad, so maxWaitingLoad allows about 500.
	largeCalls []*call
	// started holds the large calls of which only a part is admitted, in the order of their turns. They are no waiters.
	started []*call
	// excess is the cost by which arrivals have exceeded answers while there was no spare capacity. The
	// rest of the queue is the backlog of a stall, or waits for the grant to grow.
	excess float64
	// growthDuration is how long the queue has been growing without spare capacity.
	growthDuration time.Duration
	// overloadedAt is the time of the latest refusal for overload.
	overloadedAt time.Time
	// hasExpiredCall is set from the expiry of a call until the queue is empty.
	hasExpiredCall bool
}

// admission bounds the work in flight to the parties' grant, and queues the other calls. A large call
// is admitted one envelope at a time, which large_calls.go describes.
//
// The oldest call goes first, and waits for as long as its caller does, unless the queue
// grows although the parties are saturated. Then the newest goes first, so that admitted calls have hardly
// waited, and if the growth persists, the others are refused. The newest also goes first after a
// stall in which calls have expired: draining that backlog in order would make all new calls late.
//
// It reads no clock, and is not safe for concurrent use.
type admission struct {
	maxWait time.Duration
	// grant.Limit is 0 unless five parties are ready. No call is admitted without them.
	grant credit.Grant
	// isRecovering is whether the quorum depends on a party that was absent a moment ago.
	isRecovering bool
	// envelopeCount envelopes are in flight.
	envelopeCount int
	// hasMessageBacklog is whether the messages of admitted lookups wait for the links. No call of classRead is admitted then.
	hasMessageBacklog bool
	// hasWriteMessageBacklog is the same without the messages of classRead, and stops classPrerequisite.
	hasWriteMessageBacklog bool

	// arrivalCost is the decaying sum of the costs of the small writes that had to wait for capacity.
	arrivalCost float64
	// readRate is the decaying mean of the cost of the reads that arrive in a second.
	readRate float64
	// answeredAt is the time of the latest answer, and decidedAt that of the latest call of decideCalls.
	answeredAt, decidedAt time.Time
	queues                [classCount]waitQueue
	// decided holds the calls whose verdicts decideCalls has not yet returned.
	decided []*call
}

func (a *admission) getInFlight() (total load) {
	for class := range classCount {
		total = total.addLoad(a.queues[class].inFlight)
	}
	return total
}

func (a *admission) getWaiting() (total load) {
	for class := range classCount {
		total = total.addLoad(a.queues[class].load)
	}
	for _, started := range a.queues[classLargeWrite].started {
		total = total.addLoad(started.getUnadmittedLoad())
	}
	return total
}

// getSpentCredits returns the cost of the work in flight.
func (a *admission) getSpentCredits() float64 {
	return a.getInFlight().getCost() + float64(a.envelopeCount*credit.EnvelopeCost)
}

func (a *admission) isBlockedByMessages(class callClass) bool {
	return class == classRead && a.hasMessageBacklog || class == classPrerequisite && a.hasWriteMessageBacklog
}

// hasRoom ignores the size of the next call, so that none is refused for its own size.
func (a *admission) hasRoom(now time.Time, class callClass) bool { return a.getRoom(now, class) > 0 }

// getRoom returns the credits that class may still take. They are negative after a call that exceeded them.
func (a *admission) getRoom(now time.Time, class callClass) float64 {
	if a.grant.Limit == 0 || a.getInFlight().byteCount >= maxInFlightBytes || a.isBlockedByMessages(class) {
		return 0
	}
	queue, fractions := &a.queues[class], grantFractions[class]
	totalLimit, reservedLimit := fractions.total*a.grant.Limit, fractions.reserved*a.grant.Limit
	if class == classRead {
		if a.areReadsModerate() {
			reservedLimit = moderateReadFraction * a.grant.Limit
		}
		reservedLimit = max(reservedLimit, minReadCredits)
	}
	if !a.lacksCapacity(now, class) && !a.isOverloaded(now, queue) {
		totalLimit = max(totalLimit, a.getSpareLimit(class))
	}
	return max(totalLimit-a.getSpentCredits(), reservedLimit-queue.inFlight.getCost())
}

// getSpareLimit returns the cost in flight up to which class is admitted while there is spare capacity.
// Reads may take most of the grant
// unless writes need it: the grant follows the client's throughput, and hardly grows while half of it is unused.
func (a *admission) getSpareLimit(class callClass) float64 {
	switch class {
	case classLargeWrite:
		return a.getBurstLimit()
	case classRead:
		return a.grant.Limit - writeHeadroomFactor*a.getInFlight().subtractLoad(a.queues[classRead].inFlight).getCost()
	default:
		return a.grant.Limit
	}
}

func (a *admission) areReadsModerate() bool { return a.readRate <= moderateReadFraction*a.grant.Limit }

// areReadsConfined reports whether the writes take so much of the grant that reads get no spare capacity.
func (a *admission) areReadsConfined() bool {
	return a.getSpareLimit(classRead) <= grantFractions[classRead].total*a.grant.Limit
}

// lacksCapacity reports whether the waiters of class wait for capacity, and not for the end of a stall or for a
// larger grant. Reads that wait for the links or for the writes' part of the grant do, because it does not grow for them.
func (a *admission) lacksCapacity(now time.Time, class callClass) bool {
	isConfined := a.isBlockedByMessages(class) || class == classRead && a.areReadsConfined()
	return !a.isRecovering && (a.grant.IsSaturated || isConfined && now.Sub(a.answeredAt) < maxAnswerGap)
}

// isAnswering reports whether the cluster has answered within the promised latency, so that calls wait only for earlier ones.
func (a *admission) isAnswering(now time.Time) bool {
	return a.grant.Limit > 0 && now.Sub(a.answeredAt) < health.ResponseTimeout
}

// isExcessive returns the field of credit.Demand.
func (a *admission) isExcessive() bool {
	return a.grant.Limit > 0 && a.arrivalCost > excessiveFactor*a.grant.Limit
}

func (a *admission) admitCall(admitted *call) {
	queue := &a.queues[admitted.getClass()]
	queue.inFlight = queue.inFlight.addLoad(admitted.load)
	admitted.envelopes, admitted.items = [][]item{admitted.items}, nil
	a.recordVerdict(admitted, verdictAdmitted)
}

func (a *admission) recordVerdict(decided *call, given verdict) {
	a.withdrawCall(decided)
	decided.verdict = given
	a.decided = append(a.decided, decided)
}

// enqueueCall gives arrived its verdict at this or a later call of decideCalls. The
// load of an admitted call must be released.
func (a *admission) enqueueCall(now time.Time, arrived *call) {
	class := arrived.getClass()
	queue := &a.queues[class]
	if class == classRead {
		a.readRate += arrived.load.getCost() / readDecayTime.Seconds()
	}
	if class != classLargeWrite && queue.waiters.Len() == 0 && a.hasRoom(now, class) {
		a.admitCall(arrived)
		return
	}
	arrived.element = queue.waiters.PushBack(arrived)
	queue.load = queue.load.addLoad(arrived.load)
	if a.lacksCapacity(now, class) {
		queue.excess += arrived.load.getCost()
		if class == classWrite {
			a.arrivalCost += arrived.load.getCost()
		}
	}
	if class == classLargeWrite {
		queue.largeCalls = append(queue.largeCalls, arrived)
	}
}

// withdrawCall removes a call from its queue, if it waits or is started.
func (a *admission) withdrawCall(removed *call) {
	queue := &a.queues[removed.getClass()]
	if removed.element == nil {
		queue.started = slices.DeleteFunc(queue.started, func(started *call) bool { return started == removed })
		return
	}
	queue.waiters.Remove(removed.element)
	removed.element = nil
	if removed.getClass() == classLargeWrite {
		queue.largeCalls = slices.DeleteFunc(queue.largeCalls, func(large *call) bool { return large == removed })
	}
	queue.load = queue.load.subtractLoad(removed.load)
	queue.excess = min(queue.excess, queue.load.getCost())
	if queue.waiters.Len() == 0 {
		queue.hasExpiredCall = false
	}
}

// releaseLoad ends admitted work. isAnswered means that the cluster has answered it.
func (a *admission) releaseLoad(now time.Time, class callClass, done load, isAnswered bool) {
	queue := &a.queues[class]
	queue.inFlight = queue.inFlight.subtractLoad(done)
	if isAnswered {
		queue.excess, a.answeredAt = max(queue.excess-done.getCost(), 0), now
	}
}

func (a *admission) measureGrowth(now time.Time, class callClass) {
	if queue := &a.queues[class]; !a.isGrowing(queue) {
		queue.growthDuration = 0
	} else if a.lacksCapacity(now, class) {
		queue.growthDuration += now.Sub(a.decidedAt)
	}
}

// endOverloadsInStall lets the calls wait again once the parties neither answer nor are saturated. Without
// answers every call would exceed maxOverloadWait, and each refusal would prolong the overload.
func (a *admission) endOverloadsInStall(now time.Time) {
	if a.grant.IsSaturated || now.Sub(a.answeredAt) < health.ResponseTimeout {
		return
	}
	for class := range classCount {
		if queue := &a.queues[class]; !queue.overloadedAt.IsZero() {
			queue.overloadedAt, queue.growthDuration, queue.excess = time.Time{}, 0, 0
		}
	}
}

// detectReadOverload begins an overload of a flood of reads that an overload of writes confines to their reserve. That is so
// small a part of the grant that their queue would reach maxWait before it has grown by a grant.
// Writes that are not overloaded may be the backlog of a stall or a batch, which confines the reads only until it has drained.
func (a *admission) detectReadOverload(now time.Time) {
	queue := &a.queues[classRead]
	isStalled := a.isRecovering || now.Sub(a.answeredAt) >= maxAnswerGap || queue.excess < queue.load.getCost()/2
	areWritesOverloaded := a.isOverloaded(now, &a.queues[classWrite]) || a.isOverloaded(now, &a.queues[classLargeWrite]) || a.isOverloaded(now, &a.queues[classPrerequisite])
	if isStalled || !areWritesOverloaded || a.areReadsModerate() || !a.areReadsConfined() {
		return
	}
	maxReadWait := health.ResponseTimeout
	if a.grant.IsSaturated {
		maxReadWait = overloadDuration
	}
	if queue.getLongestWait(now) > maxReadWait {
		queue.overloadedAt = now
	}
}

// isGrowing allows for the gaps between bursts of answers. They are longer while the backlog of a stall drains, whose
// oldest calls must not be overtaken for so little.
func (a *admission) isGrowing(queue *waitQueue) bool {
	return queue.getGrowth() > max(a.grant.Limit/4, (queue.load.getCost()-queue.excess)/12)
}

// isOverloaded reports whether queue has grown for overloadDuration and by a whole grant, or has refused a call for overload
// within that time. A smaller growth delays its calls by less than one latency. Within overloadMemory, any growth continues the overload.
func (a *admission) isOverloaded(now time.Time, queue *waitQueue) bool {
	sinceOverload := now.Sub(queue.overloadedAt)
	hasGrown := queue.growthDuration > overloadDuration && queue.getGrowth() > a.grant.Limit
	return sinceOverload < overloadDuration || a.isGrowing(queue) && (hasGrown || sinceOverload < overloadMemory)
}

// decideCalls returns the calls that have a new verdict. It must be called after the
// other methods, and periodically while calls wait.
func (a *admission) decideCalls(now time.Time) (decided []*call) {
	a.endOverloadsInStall(now)
	a.detectReadOverload(now)
	for class := range classCount {
		a.measureGrowth(now, class)
		if class == classLargeWrite {
			a.admitLargeCalls(now)
		} else {
			a.admitWaiters(now, class)
		}
		a.refuseWaiters(now, &a.queues[class])
	}
	a.arrivalCost *= math.Exp(-now.Sub(a.decidedAt).Seconds() / arrivalDecayTime.Seconds())
	a.readRate *= math.Exp(-now.Sub(a.decidedAt).Seconds() / readDecayTime.Seconds())
	decided, a.decided, a.decidedAt = a.decided, nil, now
	return decided
}

func (a *admission) listWaiting() (calls []*call) {
	for class := range classCount {
		for element := a.queues[class].waiters.Front(); element != nil; element = element.Next() {
			calls = append(calls, element.Value.(*call))
		}
		calls = append(calls, a.queues[class].started...)
	}
	return calls
}

// admitWaiters reports the calls that it admits together in the order of their arrival, so the oldest gets the first envelope.
func (a *admission) admitWaiters(now time.Time, class callClass) {
	queue, firstIndex := &a.queues[class], len(a.decided)
	for queue.waiters.Len() > 0 && a.hasRoom(now, class) {
		a.admitCall(a.selectWaiter(now, queue))
	}
	slices.SortStableFunc(a.decided[firstIndex:], func(x, y *call) int { return x.arrivedAt.Compare(y.arrivedAt) })
}

// selectWaiter returns the next call to admit from a queue that has waiters.
func (a *admission) selectWaiter(now time.Time, queue *waitQueue) *call {
	if a.isGrowing(queue) || a.isOverloaded(now, queue) || queue.hasExpiredCall {
		return queue.waiters.Back().Value.(*call)
	}
	return queue.waiters.Front().Value.(*call)
}

// refuseWaiters enforces maxOverloadWait, maxWait and maxWaitingLoad.
func (a *admission) refuseWaiters(now time.Time, queue *waitQueue) {
	isOverloaded := a.isOverloaded(now, queue)
	for queue.waiters.Len() > 0 {
		oldest := queue.waiters.Front().Value.(*call)
		switch age := now.Sub(oldest.arrivedAt); {
		case isOverloaded && age > maxOverloadWait:
			queue.overloadedAt = now
			a.recordVerdict(oldest, verdictOverloaded)
		case age > a.maxWait:
			queue.hasExpiredCall = true
			a.recordVerdict(oldest, verdictExpired)
		case queue.waiters.Len() > 1 && queue.load.exceedsLimit(maxWaitingLoad):
			a.recordVerdict(oldest, verdictOverloaded)
		default:
			return
		}
	}
}

// getLongestWait returns 0 without waiters.
func (q *waitQueue) getLongestWait(now time.Time) time.Duration {
	if q.waiters.Len() == 0 {
		return 0
	}
	return now.Sub(q.waiters.Front().Value.(*call).arrivedAt)
}

// getGrowth returns the excess besides the largest call, which is no overload by itself.
func (q *waitQueue) getGrowth() float64 {
	largestCost := 0.0
	for _, large := range q.largeCalls {
		largestCost = max(largestCost, large.load.getCost())
	}
	return q.excess - largestCost
}
