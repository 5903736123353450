package client

import (
	"sync"
	"time"
)

const (
	// burstRequestLimit applies while there is no congestion. It holds three
	// seconds of 12,000 requests/s, so that a stall causes no refusal.
	burstRequestLimit = 36000
	minRequestLimit   = 512
	maxRequestLimit   = 400000
	byteLimit         = 128 << 20

	// maxQueueDelay is the latency at which sustained overload settles, unless
	// the network needs more: see roundTripsPerQueueDelay.
	maxQueueDelay           = 1500 * time.Millisecond
	minQueueDelay           = 200 * time.Millisecond
	roundTripsPerQueueDelay = 15

	controlPeriod = 250 * time.Millisecond
	// throughputPeriods is the number of periods over which throughput is averaged.
	throughputPeriods = 8
	// standingQueuePeriods is the number of consecutive periods without one
	// timely answer that distinguishes a standing queue from a stall's backlog.
	standingQueuePeriods = 4
	// congestionTimeout ends congestion after its last signal or refusal.
	congestionTimeout = 2 * time.Second
)

// load is an amount of work in flight.
type load struct{ requestCount, byteCount int }

// lookupLoad counts a lookup or cancellation as several requests, because it is signed alone.
var lookupLoad = load{8, MaxMessageSize}

func (l load) addLoad(other load) load {
	return load{l.requestCount + other.requestCount, l.byteCount + other.byteCount}
}

func (l load) exceedsLimit(limit load) bool {
	return l.requestCount > limit.requestCount || l.byteCount > limit.byteCount
}

// admission bounds the work in flight. By Little's law, a limit of throughput ×
// queueDelay keeps the cluster saturated at a latency of queueDelay. That limit
// applies only under congestion, because an uncongested client's throughput
// measures its demand and not the cluster's capacity.
type admission struct {
	metrics *metrics

	mutex        sync.Mutex // guards the fields below
	inFlight     load
	requestLimit int
	queueDelay   time.Duration
	networkDelay time.Duration
	// congestedUntil is in the past while there is no congestion.
	congestedUntil time.Time

	periodStart time.Time
	// answerCounts holds the current period first.
	answerCounts    [throughputPeriods]int
	hasTimelyAnswer bool
	isClusterBusy   bool
	latePeriodCount int
}

func newAdmission(now time.Time, metrics *metrics) *admission {
	return &admission{metrics: metrics, requestLimit: burstRequestLimit, queueDelay: maxQueueDelay, periodStart: now}
}

// acquireCapacity admits a whole call if the work already in flight is below the limits,
// so that a large batch is never refused for its own size.
func (a *admission) acquireCapacity(now time.Time, callLoad load) *Error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advancePeriods(now)
	if a.inFlight.exceedsLimit(load{a.requestLimit, byteLimit}) {
		if now.Before(a.congestedUntil) {
			a.congestedUntil = now.Add(congestionTimeout)
		}
		return Errorf(CodeOverloaded, "%d requests of %d bytes are in flight, the limits are %d and %d; this call sent nothing",
			a.inFlight.requestCount, a.inFlight.byteCount, a.requestLimit, byteLimit)
	}
	a.inFlight = a.inFlight.addLoad(callLoad)
	a.metrics.inFlightRequests.Set(float64(a.inFlight.requestCount))
	return nil
}

func (a *admission) releaseCapacity(done load) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inFlight = a.inFlight.addLoad(load{-done.requestCount, -done.byteCount})
	a.metrics.inFlightRequests.Set(float64(a.inFlight.requestCount))
}

func (a *admission) getInFlightCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.inFlight.requestCount
}

// observeAnswers records that an envelope got answerCount answers after latency.
func (a *admission) observeAnswers(now time.Time, answerCount int, latency, roundTrip time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advancePeriods(now)
	a.networkDelay = roundTripsPerQueueDelay * roundTrip
	a.answerCounts[0] += answerCount
	a.hasTimelyAnswer = a.hasTimelyAnswer || latency <= max(maxQueueDelay, a.networkDelay)
}

// observeBusyCluster records that at least one honest party has a full queue.
func (a *admission) observeBusyCluster(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advancePeriods(now)
	a.isClusterBusy = true
}

func (a *admission) advancePeriods(now time.Time) {
	for closedCount := 0; now.Sub(a.periodStart) >= controlPeriod; closedCount++ {
		a.periodStart = a.periodStart.Add(controlPeriod)
		if closedCount > 2*throughputPeriods {
			a.periodStart = now // All history has expired.
		}
		a.closePeriod(a.periodStart)
	}
}

func (a *admission) closePeriod(end time.Time) {
	switch {
	case a.hasTimelyAnswer, a.inFlight.requestCount == 0:
		a.latePeriodCount = 0
	case a.answerCounts[0] > 0:
		a.latePeriodCount++
	}
	if a.isClusterBusy || (a.latePeriodCount >= standingQueuePeriods && a.answerCounts[0] > 0) {
		a.congestedUntil = end.Add(congestionTimeout)
	}
	if a.isClusterBusy {
		a.queueDelay = max(a.queueDelay*4/5, minQueueDelay)
	} else {
		a.queueDelay = min(a.queueDelay*21/20, maxQueueDelay)
	}

	answerCount := 0
	for _, count := range a.answerCounts {
		answerCount += count
	}
	throughput := float64(answerCount) / (throughputPeriods * controlPeriod).Seconds()
	lowerBound := burstRequestLimit
	if end.Before(a.congestedUntil) {
		lowerBound = minRequestLimit
	}
	a.requestLimit = min(max(int(throughput*max(a.queueDelay, a.networkDelay).Seconds()), lowerBound), maxRequestLimit)
	a.metrics.requestLimit.Set(float64(a.requestLimit))

	copy(a.answerCounts[1:], a.answerCounts[:])
	a.answerCounts[0], a.hasTimelyAnswer, a.isClusterBusy = 0, false, false
}
