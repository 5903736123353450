package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

// requireNoRefusal takes the results of the writes.
func requireNoRefusal(t *testing.T, m *queueModel, maxP99 time.Duration, parameters ...int) {
	t.Helper()
	if results := m.takeResults(); results.refusalCount != 0 || results.p99 > maxP99 || results.totalAnswerCount == 0 {
		t.Errorf("parameters %v gave %d answers, %d refusals and a p99 of %v, expected no refusal and at most %v",
			parameters, results.totalAnswerCount, results.refusalCount, results.p99, maxP99)
	}
}

// requireGoodput takes the results of the writes, and expects 90% of expectedCount answers.
func requireGoodput(t *testing.T, m *queueModel, expectedCount int, maxP99 time.Duration, parameters ...int) {
	t.Helper()
	if results := m.takeResults(); results.totalAnswerCount < expectedCount*9/10 || results.p99 > maxP99 {
		t.Errorf("parameters %v gave %d answers with a p99 of %v, expected 90%% of %d within %v",
			parameters, results.totalAnswerCount, results.p99, expectedCount, maxP99)
	}
}

func TestOverloadKeepsGoodputAndBoundsLatencyFromItsOnset(t *testing.T) {
	for _, capacity := range []int{10_000, 16_000, 100_000} {
		for _, factor := range []int{2, 5} {
			m := newQueueModel(1)
			m.runWrites(10*time.Second, factor*capacity, capacity)
			goodput := m.answerCount / 10
			m.runWrites(3*time.Second, 0, capacity) // The calls that still wait count towards the p99.
			if p99 := m.takeResults().p99; goodput < capacity*9/10 || p99 > time.Second {
				t.Errorf("%d times %d/s gave %d/s with a p99 of %v, expected 90%% of the capacity within 1s", factor, capacity, goodput, p99)
			}
		}
	}
}

func TestBacklogOfAStallIsNotRefused(t *testing.T) {
	m := newQueueModel(1)
	for range 3 {
		m.runWrites(2*time.Second, 12_000, 24_000)
		m.runLoad(time.Second, 0)
	}
	m.runLoad(2*time.Second, 24_000)
	requireNoRefusal(t, m, 2*time.Second-1)
}

func TestLongStallDelaysCallsOnlyByItsDuration(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		for _, capacity := range []int{16_000, 24_000, 45_000} {
			m := newQueueModel(1)
			m.runWrites(2*time.Second, 12_000, capacity)
			m.hasQuorum = hasQuorum
			m.runLoad(4*time.Second, 0)
			m.hasQuorum = true
			m.runLoad(15*time.Second, capacity)
			if results := m.takeResults(); results.refusalCount != 0 || results.longestLatency > 4300*time.Millisecond || m.countWaiting() > 0 {
				t.Errorf("at %d/s got %d refusals, a latency of %v and %d waiters, expected none, at most 4.3s and none",
					capacity, results.refusalCount, results.longestLatency, m.countWaiting())
			}
		}
	}
}

// In order, the backlog of this outage would take 20 s to drain. Its calls may neither delay
// a later call, nor be refused before their deadline, nor outlive it, nor leave capacity unused.
func TestBacklogOfAnOutageDelaysNoLaterCall(t *testing.T) {
	const capacity = 16_000
	m := newQueueModel(1)
	maxWait := m.clients[0].admission.maxWait
	m.runWrites(8*time.Second, 12_000, 0)
	m.countedFrom, m.clients[0].refusalCounts = m.now, [classCount]int{}
	m.runLoad(time.Second, capacity)
	m.longestLatency = 0 // The calls in flight have waited for the whole outage.
	m.runLoad(maxWait-time.Second, capacity)
	if results := m.getResults(classWrite); results.refusalCount != 0 || results.longestLatency > time.Second {
		t.Errorf("the calls after the outage got %d refusals and a latency of %v, expected none and at most 1s", results.refusalCount, results.longestLatency)
	}
	if m.overloadedCount != 0 || m.longestLatency > maxWait+time.Second || m.countWaiting() != 0 {
		t.Errorf("got %d refusals before maxWait, a latency of %v and %d waiters, expected none, at most maxWait + 1s and none",
			m.overloadedCount, m.longestLatency, m.countWaiting())
	}
	// The envelope that is being signed has no answers yet.
	if expected := int(maxWait.Seconds())*capacity - baseEnvelopeLoad.requestCount; m.answerCount < expected {
		t.Errorf("got %d answers, expected at least %d", m.answerCount, expected)
	}
}

func TestBacklogOfAnOutageDelaysNoCallAfterOneSecond(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(8*time.Second, 12_000, 0)
	m.runLoad(time.Second, 16_000)
	m.countedFrom = m.now
	m.takeResults()
	m.runLoad(5*time.Second, 16_000)
	m.runWrites(10*time.Second, 0, 16_000) // The calls that still wait count towards the p99.
	requireNoRefusal(t, m, time.Second)
}

func TestOutageLeavesNoBacklogOfCallersThatLeft(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].admission.maxWait = 2 * time.Second
	m.runWrites(10*time.Second, 12_000, 0)
	m.runLoad(3*time.Second, 24_000)
	m.takeResults()
	m.runLoad(5*time.Second, 24_000)
	requireNoRefusal(t, m, time.Second)
}

func TestOverloadAfterAStallIsStillBounded(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(3*time.Second, 32_000, 0)
	m.runLoad(2*time.Second, 16_000)
	m.takeResults()
	m.runLoad(5*time.Second, 16_000)
	requireGoodput(t, m, 5*16_000, time.Second)
}

func TestStallUnderOverloadCollectsNoBacklog(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(3*time.Second, 80_000, 16_000)
	m.runLoad(2*time.Second, 0)
	if count := m.countWaiting(); count > 20_000 {
		t.Errorf("%d requests wait, expected at most 20,000 of a load that the cluster cannot drain", count)
	}
}

func TestBurstDoesNotLeaveTheWindowTooLarge(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(2*time.Second, 60_000, 80_000)
	m.runWrites(5*time.Second, 14_000, 12_000)
	m.takeResults()
	m.runLoad(10*time.Second, 12_000)
	requireGoodput(t, m, 10*12_000, time.Second)
}

func TestWaitersAreBounded(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(time.Second, 100_000, 200_000)
	m.runLoad(6*time.Second, 0)
	if waiting, count := m.clients[0].admission.getWaiting(), m.takeResults().refusalCount; waiting.exceedsLimit(maxWaitingLoad) || count == 0 {
		t.Errorf("%+v waits after %d refusals, expected at most %+v", waiting, count, maxWaitingLoad)
	}
}

func TestInFlightBytesAreBoundedInALargeGrant(t *testing.T) {
	a := admission{grant: credit.Grant{Limit: 1e9}}
	isAdmitted := func(byteCount int) bool {
		size := load{requestCount: 1, byteCount: byteCount}
		arrived := &call{kind: protocol.KindRequests, load: size, items: []item{{load: size}}}
		a.enqueueCall(time.Time{}, arrived)
		a.decideCalls(time.Time{})
		return arrived.verdict == verdictAdmitted
	}
	if !isAdmitted(maxInFlightBytes-1) || !isAdmitted(1) || isAdmitted(1) {
		t.Errorf("%+v is in flight, expected admission to stop at %d bytes", a.getInFlight(), maxInFlightBytes)
	}
}

var baseLatencies = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond, time.Second, 1600 * time.Millisecond, 2 * time.Second}

func TestLoadBelowCapacityIsServedAtAnyBaseLatency(t *testing.T) {
	for _, latency := range baseLatencies {
		m := newQueueModel(1)
		m.baseLatency = latency
		m.runWrites(15*time.Second, 12_000, 100_000)
		m.takeResults()
		m.runLoad(10*time.Second, 100_000)
		requireNoRefusal(t, m, latency+100*time.Millisecond, int(latency.Milliseconds()))
	}
}

func TestDisksThatSlowDownDelayNoAdmission(t *testing.T) {
	for _, clientCount := range []int{1, 2, 4} {
		for _, rate := range []int{12_000, 100_000} {
			for _, latency := range baseLatencies[:4] {
				m := newQueueModel(clientCount)
				m.runWrites(3*time.Second, rate, 2*rate)
				m.takeResults()
				m.baseLatency = latency
				m.runLoad(10*time.Second, 2*rate)
				requireNoRefusal(t, m, latency+100*time.Millisecond, clientCount, rate, int(latency.Milliseconds()))
			}
		}
	}
}

func TestLoadThatStartsOnSlowDisksIsNotRefused(t *testing.T) {
	for _, latency := range baseLatencies {
		m := newQueueModel(1)
		m.baseLatency = latency
		m.runWrites(10*time.Second, 12_000, 24_000)
		// The first commit may be a stall, so the calls beyond 700 ms wait for it.
		requireNoRefusal(t, m, max(latency, 2*latency-700*time.Millisecond)+100*time.Millisecond, int(latency.Milliseconds()))
	}
}

func TestOverloadKeepsGoodputAndLatencyAtAnyBaseLatency(t *testing.T) {
	for _, latency := range baseLatencies {
		m := newQueueModel(1)
		m.baseLatency = latency
		m.runWrites(20*time.Second, 16_000, 8000)
		m.takeResults()
		m.runLoad(60*time.Second, 8000)
		requireGoodput(t, m, 60*8000, min(latency+900*time.Millisecond, max(time.Second, 3*latency)), int(latency.Milliseconds()))
	}
}

func TestLoadBelowCapacityIsNotRefusedAtItsStart(t *testing.T) {
	for _, rate := range []int{24_000, 48_000, 64_000, 80_000, 120_000} {
		m := newQueueModel(1)
		m.runWrites(200*time.Millisecond, rate, 0) // The first answers wait for keys and nonces.
		m.runLoad(3*time.Second, rate*5/4)
		requireNoRefusal(t, m, 600*time.Millisecond, rate)
	}
}

func TestCallsOfAFileAreAdmittedTogether(t *testing.T) {
	m := newQueueModel(1)
	for i := range 15 {
		if !m.isAdmittedAtOnce(load{requestCount: 1000, byteCount: 300_000}) {
			t.Fatalf("call %d has to wait with %+v in flight", i, m.clients[0].admission.getInFlight())
		}
	}
}

func TestReadsDoNotDisplaceWrites(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].rates[classRead] = 30_000
	m.runWrites(10*time.Second, 12_000, 16_000)
	if count := m.getResults(classRead).totalAnswerCount; count < 30_000 {
		t.Errorf("got %d reads in 10s, expected most of the spare 40,000", count)
	}
	requireNoRefusal(t, m, 600*time.Millisecond)
}

func TestWritesThatFillTheGrantDoNotStarveReads(t *testing.T) {
	for _, readRate := range []int{1000, 30_000} {
		m := newQueueModel(1)
		m.runWrites(5*time.Second, 24_000, 12_000)
		m.takeResults()
		m.clients[0].rates[classRead] = readRate
		m.runLoad(10*time.Second, 12_000)
		if count := m.getResults(classRead).totalAnswerCount; count < 500 || count > 2000 {
			t.Errorf("got %d reads in 10s, expected 500 to 2,000", count)
		}
		requireGoodput(t, m, 10*12_000, time.Second, readRate)
	}
}

func TestLargeCallsCauseNoRefusalOfSmallOnes(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].rates[classLargeWrite] = 100_000
	m.runWrites(15*time.Second, 1000, 20_000)
	if large := m.getResults(classLargeWrite); large.refusalCount == 0 || m.answerCount < 15*20_000*9/10 {
		t.Errorf("got %d refusals of large calls and %d answers, expected an overload at 90%% of the capacity", large.refusalCount, m.answerCount)
	}
	requireNoRefusal(t, m, 2*time.Second-1)
}

// On a slow link, a lookup's message takes the time of several payouts.
func TestLookupsOnASlowLinkDisplaceNoPayout(t *testing.T) {
	m := newQueueModel(1)
	m.baseLatency, m.readCost = 350*time.Millisecond, 5
	m.clients[0].rates[classRead] = 3000
	m.runWrites(10*time.Second, 4000, 5000)
	requireNoRefusal(t, m, 2*time.Second-1)
}

// newModelAfterOverload still has 400 requests in flight, and its party reports saturation.
func newModelAfterOverload() *queueModel {
	m := newQueueModel(1)
	m.runWrites(10*time.Second, 5000, 1000)
	m.runWrites(2*time.Second, 0, 1000)
	m.takeResults()
	return m
}

func TestIdleClientAdmitsTheLargestBatchAfterOverload(t *testing.T) {
	m := newModelAfterOverload()
	m.runLoad(time.Second, 1000)
	if !m.isAdmittedAtOnce(load{requestCount: 15000, byteCount: 15000 * modelPayoutSize}) {
		t.Errorf("the batch has to wait with %+v in flight", m.clients[0].admission.getInFlight())
	}
}

// The batch exceeds the grant, so it is sent in parts. Up to the promised load, they must end no later than
// a batch that is sent whole. Above it, the grant needs a few rounds to grow from that of the overload.
func TestLargestBatchAtTheEndOfAnOverloadIsSignedAtCapacity(t *testing.T) {
	const requestCount, payoutBytes, largestBytes = 15000, 15000 * modelPayoutSize, 64 << 20
	for _, test := range []struct {
		byteCount, capacity int
		maxDelay            time.Duration
	}{
		{payoutBytes, 2000, 0},
		{payoutBytes, 5000, 0},
		{payoutBytes, 12_000, 0},
		{payoutBytes, 100_000, 200 * time.Millisecond},
		{largestBytes, 2500, 0},
		{largestBytes, 5000, 0},
		{largestBytes, 12_000, 100 * time.Millisecond},
		{largestBytes, 100_000, 400 * time.Millisecond},
	} {
		m := newModelAfterOverload()
		earlierCount := m.clients[0].admission.getInFlight().requestCount
		m.isAdmittedAtOnce(load{requestCount: requestCount, byteCount: test.byteCount})
		if m.clients[0].admission.getInFlight().requestCount == earlierCount {
			t.Errorf("%+v: no part of the batch is admitted at once", test)
		}
		m.runLoad(time.Duration(earlierCount+requestCount)*time.Second/time.Duration(test.capacity)+m.baseLatency+test.maxDelay, test.capacity)
		if count := m.getResults(classLargeWrite).totalAnswerCount; count != requestCount {
			t.Errorf("%+v: got %d answers, expected the whole batch", test, count)
		}
	}
}

func TestLargeCallInAStallIsNoOverload(t *testing.T) {
	for _, byteCount := range []int{30 << 20, 48 << 20} {
		m := newQueueModel(1)
		m.hasQuorum = false
		m.runWrites(200*time.Millisecond, 1000, 0)
		m.isAdmittedAtOnce(load{requestCount: 15000, byteCount: byteCount})
		m.runLoad(5*time.Second, 0)
		if m.overloadedCount != 0 {
			t.Errorf("a call of %d bytes caused %d refusals, expected none", byteCount, m.overloadedCount)
		}
	}
}

func TestBacklogOfMessagesRefusesOnlyReads(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].admission.hasMessageBacklog, m.clients[0].rates[classRead] = true, 3000
	m.runWrites(5*time.Second, 1000, 16_000)
	if count := m.getResults(classRead).totalAnswerCount; count != 0 || m.overloadedCount == 0 {
		t.Errorf("got %d answered reads and %d refusals, expected the reads to be refused", count, m.overloadedCount)
	}
	requireNoRefusal(t, m, m.baseLatency+busyGap)
}

func TestTrickleOfReadsIsServedBesideWritesThatFillASmallGrant(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(5*time.Second, 3000, 2000)
	m.clients[0].rates[classRead] = 30
	m.runLoad(20*time.Second, 2000)
	if reads := m.getResults(classRead); reads.refusalCount != 0 || reads.totalAnswerCount < 500 || reads.longestLatency >= 2*time.Second {
		t.Errorf("got %d reads, %d refusals and a latency of %v, expected 500, none and under 2s", reads.totalAnswerCount, reads.refusalCount, reads.longestLatency)
	}
}

func TestColdStartAtTheTargetRateIsNotRefused(t *testing.T) {
	for clientCount, maxP99 := range map[int]time.Duration{1: 360 * time.Millisecond, 4: 430 * time.Millisecond} {
		m := newQueueModel(clientCount)
		m.runWrites(5*time.Second, 100_000, 115_000)
		requireNoRefusal(t, m, maxP99, clientCount)
	}
}

func TestLookupsBelowCapacityAreNotDelayedAtTheirStart(t *testing.T) {
	for _, latency := range []time.Duration{130 * time.Millisecond, 400 * time.Millisecond} {
		for _, writeRate := range []int{0, 1200} {
			m := newQueueModel(1)
			m.baseLatency, m.readDelay, m.readCost = latency, 2*m.roundTrip, 2
			m.clients[0].rates[classRead] = 10_800
			m.runWrites(10*time.Second, writeRate, 48_000)
			if reads, maxP99 := m.getResults(classRead), 2*(latency+m.readDelay); reads.refusalCount != 0 || reads.totalAnswerCount < 95_000 || reads.p99 > maxP99 {
				t.Errorf("a base latency of %v and %d writes/s gave %d reads, %d refusals and a p99 of %v, expected 95,000, none and at most %v",
					latency, writeRate, reads.totalAnswerCount, reads.refusalCount, reads.p99, maxP99)
			}
		}
	}
}

func TestStallEndsAnOverload(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		m := newQueueModel(1)
		m.runWrites(5*time.Second, 32_000, 16_000)
		m.hasQuorum = hasQuorum
		m.runLoad(time.Second, 0)
		m.runWrites(1100*time.Millisecond, 500, 0)
		m.countedFrom = m.now
		m.takeResults()
		m.runLoad(4*time.Second, 0)
		m.hasQuorum = true
		m.runLoad(3*time.Second, 16_000)
		if results := m.takeResults(); results.refusalCount != 0 || results.totalAnswerCount < 6*500 {
			t.Errorf("with hasQuorum %t got %d refusals and %d answers, expected none and at least 3,000", hasQuorum, results.refusalCount, results.totalAnswerCount)
		}
	}
}

func TestRefusalsBeginAndEndSoonAfterAnOverloadDoes(t *testing.T) {
	const capacity = 16_000
	m := newQueueModel(1)
	m.runWrites(3*time.Second, capacity/2, capacity)
	m.runWrites(1200*time.Millisecond, 3*capacity, capacity)
	if m.overloadedCount != 0 {
		t.Errorf("got %d refusals in the first 1.2s, expected none", m.overloadedCount)
	}
	m.runLoad(800*time.Millisecond, capacity)
	if m.overloadedCount == 0 {
		t.Error("got no refusal in the first 2s, expected some")
	}
	m.runWrites(1500*time.Millisecond, capacity/2, capacity)
	m.takeResults()
	m.runLoad(time.Second, 0)
	m.runLoad(2*time.Second, capacity)
	requireNoRefusal(t, m, 2*time.Second-1)
}
