package sdk

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// queueModel is a cluster of fixed capacity behind an admission, on a simulated clock.
type queueModel struct {
	admission admission
	now       time.Time
	// baseLatency is the latency of a call that meets no queue.
	baseLatency time.Duration
	// extraReadCost is the capacity that a read takes besides that of a write, and owedCost what later steps lack for it.
	extraReadCost, owedCost int
	running                 []*call
	// The results leave out the calls that arrived before countedFrom.
	countedFrom   time.Time
	latencies     [priorityCount][]time.Duration
	refusalCounts [priorityCount]int
	// These results cover all calls.
	answerCount, overloadedCount int
	longestLatency               time.Duration
}

// callLoad is ten payouts.
var callLoad = load{10, 3400}

func newQueueModel() *queueModel {
	return &queueModel{admission: admission{hasQuorum: true, maxWait: 7 * time.Second}, now: time.Unix(1000, 0), baseLatency: 130 * time.Millisecond}
}

// runLoad takes rates and capacity in thousands of requests a second.
func (m *queueModel) runLoad(duration time.Duration, writeRate, readRate, capacity int) {
	const step = 10 * time.Millisecond
	for range duration / step {
		for range writeRate {
			m.admission.enqueueCall(m.now, &call{kind: protocol.KindRequests, load: callLoad, arrivedAt: m.now})
		}
		for range readRate {
			m.admission.enqueueCall(m.now, &call{kind: protocol.KindLookups, load: callLoad, arrivedAt: m.now})
		}
		paidCost := min(m.owedCost, capacity)
		m.owedCost -= paidCost
		for served := paidCost; served < capacity && len(m.running) > 0 && m.now.Sub(m.running[0].ticket.admittedAt) >= m.baseLatency; served++ {
			answered, rank := m.running[0], m.running[0].getPriority()
			m.running = m.running[1:]
			if rank == priorityRead {
				m.owedCost += m.extraReadCost
			}
			if !answered.arrivedAt.Before(m.countedFrom) {
				m.latencies[rank] = append(m.latencies[rank], m.now.Sub(answered.arrivedAt))
			}
			m.answerCount, m.longestLatency = m.answerCount+1, max(m.longestLatency, m.now.Sub(answered.arrivedAt))
			m.admission.releaseLoad(m.now, callLoad, &answered.ticket)
		}
		for _, decided := range m.admission.decideCalls(m.now) {
			if decided.verdict == verdictOverloaded {
				m.overloadedCount++
			}
			if decided.verdict == verdictAdmitted {
				m.running = append(m.running, decided)
			} else if !decided.arrivedAt.Before(m.countedFrom) {
				m.refusalCounts[decided.getPriority()]++
			}
		}
		m.now = m.now.Add(step)
	}
}

// isAdmittedAtOnce makes a call of callLoad.
func (m *queueModel) isAdmittedAtOnce(callLoad load) bool {
	arrived := &call{kind: protocol.KindRequests, load: callLoad, arrivedAt: m.now}
	m.admission.enqueueCall(m.now, arrived)
	return arrived.verdict == verdictAdmitted
}

func (m *queueModel) clearResults() {
	m.latencies, m.refusalCounts = [priorityCount][]time.Duration{}, [priorityCount]int{}
	m.answerCount, m.overloadedCount, m.longestLatency = 0, 0, 0
}

func (m *queueModel) getWriteP99() time.Duration {
	sorted := slices.Sorted(slices.Values(m.latencies[priorityWrite]))
	return sorted[len(sorted)*99/100]
}

func TestOverloadKeepsGoodputAndBoundsLatencyFromItsOnset(t *testing.T) {
	for _, capacity := range []int{10, 16, 100} {
		for _, factor := range []int{2, 5} {
			m := newQueueModel()
			m.runLoad(10*time.Second, factor*capacity, 0, capacity)
			goodput := len(m.latencies[priorityWrite])
			m.runLoad(3*time.Second, 0, 0, capacity) // The calls that still wait count towards the p99.
			if p99 := m.getWriteP99(); goodput < 900*capacity || p99 > time.Second {
				t.Errorf("%d times %d,000/s gave %d/s with a p99 of %v, expected 90%% of the capacity within 1s", factor, capacity, goodput, p99)
			}
		}
	}
}

func TestBacklogOfAStallIsNotRefused(t *testing.T) {
	m := newQueueModel()
	for range 3 {
		m.runLoad(2*time.Second, 12, 0, 24)
		m.runLoad(time.Second, 12, 0, 0)
	}
	m.runLoad(2*time.Second, 12, 0, 24)
	if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 >= 2*time.Second {
		t.Errorf("got %d refusals and a p99 of %v, expected none and under 2s", count, p99)
	}
}

func TestLongStallDelaysCallsOnlyByItsDuration(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		for _, capacity := range []int{16, 24, 45} {
			m := newQueueModel()
			m.runLoad(2*time.Second, 12, 0, capacity)
			m.admission.hasQuorum = hasQuorum
			m.runLoad(4*time.Second, 12, 0, 0)
			m.admission.hasQuorum = true
			m.runLoad(15*time.Second, 12, 0, capacity)
			if count, longest := m.refusalCounts[priorityWrite], slices.Max(m.latencies[priorityWrite]); count != 0 || longest > 4300*time.Millisecond || m.admission.countWaiting() > 0 {
				t.Errorf("at %d,000/s got %d refusals, a latency of %v and %d waiters, expected none, at most 4.3s and none", capacity, count, longest, m.admission.countWaiting())
			}
		}
	}
}

// In order, the backlog of this outage would take 20 s to drain. Its calls may neither delay
// a later call, nor be refused before their deadline, nor outlive it, nor leave capacity unused.
func TestBacklogOfAnOutageDelaysNoLaterCall(t *testing.T) {
	const capacity = 16
	m := newQueueModel()
	m.runLoad(8*time.Second, 12, 0, 0)
	m.countedFrom, m.refusalCounts = m.now, [priorityCount]int{}
	m.runLoad(time.Second, 12, 0, capacity)
	m.longestLatency = 0 // The calls in flight have waited for the whole outage.
	m.runLoad(m.admission.maxWait-time.Second, 12, 0, capacity)
	if count, longest := m.refusalCounts[priorityWrite], slices.Max(m.latencies[priorityWrite]); count != 0 || longest > time.Second {
		t.Errorf("the calls after the outage got %d refusals and a latency of %v, expected none and at most 1s", count, longest)
	}
	if m.overloadedCount != 0 || m.longestLatency > m.admission.maxWait+time.Second || m.admission.countWaiting() != 0 {
		t.Errorf("got %d refusals before maxWait, a latency of %v and %d waiters, expected none, at most maxWait + 1s and none",
			m.overloadedCount, m.longestLatency, m.admission.countWaiting())
	}
	if expected := int(m.admission.maxWait.Seconds()) * capacity * 1000 / callLoad.requestCount; m.answerCount != expected {
		t.Errorf("got %d answers, expected %d", m.answerCount, expected)
	}
}

func TestOutageLeavesNoBacklogOfCallersThatLeft(t *testing.T) {
	m := newQueueModel()
	m.admission.maxWait = 2 * time.Second
	m.runLoad(10*time.Second, 12, 0, 0)
	m.runLoad(3*time.Second, 12, 0, 24)
	m.clearResults()
	m.runLoad(5*time.Second, 12, 0, 24)
	if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > time.Second {
		t.Errorf("got %d refusals and a p99 of %v, expected none and at most 1s", count, p99)
	}
}

func TestOverloadAfterAStallIsStillBounded(t *testing.T) {
	m := newQueueModel()
	m.runLoad(3*time.Second, 32, 0, 0)
	m.runLoad(2*time.Second, 32, 0, 16)
	m.clearResults()
	m.runLoad(5*time.Second, 32, 0, 16)
	if goodput, p99 := len(m.latencies[priorityWrite]), m.getWriteP99(); goodput < 450*16 || p99 > time.Second {
		t.Errorf("got %d/s with a p99 of %v, expected 90%% of the capacity within 1s", 2*goodput, p99)
	}
}

func TestStallUnderOverloadCollectsNoBacklog(t *testing.T) {
	m := newQueueModel()
	m.runLoad(3*time.Second, 80, 0, 16)
	m.runLoad(2*time.Second, 80, 0, 0)
	if count := m.admission.countWaiting(); count > 20_000 {
		t.Errorf("%d requests wait, expected at most 20,000 of a load that the cluster cannot drain", count)
	}
}

func TestBurstDoesNotLeaveTheWindowTooLarge(t *testing.T) {
	m := newQueueModel()
	m.runLoad(2*time.Second, 60, 0, 80)
	m.runLoad(5*time.Second, 14, 0, 12)
	m.clearResults()
	m.runLoad(10*time.Second, 14, 0, 12)
	if p99 := m.getWriteP99(); p99 > time.Second {
		t.Errorf("got a p99 of %v, expected at most 1s", p99)
	}
}

func TestWaitersAreBounded(t *testing.T) {
	m := newQueueModel()
	m.runLoad(time.Second, 100, 0, 200)
	m.runLoad(3*time.Second, 100, 0, 0)
	if waiting := m.admission.queues[priorityWrite].load; waiting.exceedsLimit(maxWaitingLoad) || m.refusalCounts[priorityWrite] == 0 {
		t.Errorf("%+v waits after %d refusals, expected at most %+v", waiting, m.refusalCounts[priorityWrite], maxWaitingLoad)
	}
}

var baseLatencies = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond, time.Second, 1600 * time.Millisecond, 2 * time.Second}

func TestLoadBelowCapacityIsServedAtAnyBaseLatency(t *testing.T) {
	for _, latency := range baseLatencies {
		for _, initialLatency := range []time.Duration{latency, baseLatencies[0]} {
			m := newQueueModel()
			m.baseLatency = initialLatency
			m.runLoad(3*time.Second, 12, 0, 100)
			m.baseLatency = latency
			m.runLoad(15*time.Second, 12, 0, 100)
			m.clearResults()
			m.runLoad(10*time.Second, 12, 0, 100)
			if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > latency+100*time.Millisecond {
				t.Errorf("a base latency of %v after %v gave %d refusals and a p99 of %v, expected none and no wait", latency, initialLatency, count, p99)
			}
		}
	}
}

func TestOverloadKeepsGoodputAndLatencyAtAnyBaseLatency(t *testing.T) {
	for _, latency := range baseLatencies {
		m := newQueueModel()
		m.baseLatency = latency
		m.runLoad(20*time.Second, 16, 0, 8)
		m.clearResults()
		m.runLoad(60*time.Second, 16, 0, 8)
		if goodput, p99 := len(m.latencies[priorityWrite])/6, m.getWriteP99(); goodput < 7200 || p99 > max(time.Second, 3*latency) {
			t.Errorf("a base latency of %v gave %d/s with a p99 of %v, expected 7,200/s within 1s or three times that", latency, goodput, p99)
		}
	}
}

func TestLoadBelowCapacityIsNotRefusedAtItsStart(t *testing.T) {
	for _, rate := range []int{24, 48, 64, 80, 120} {
		m := newQueueModel()
		m.runLoad(200*time.Millisecond, rate, 0, 0) // The first answers wait for keys and nonces.
		m.runLoad(3*time.Second, rate, 0, rate*5/4)
		if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > minWindowDuration {
			t.Errorf("%d,000/s gave %d refusals and a p99 of %v, expected none and at most %v", rate, count, p99, minWindowDuration)
		}
	}
}

func TestCallsOfAFileAreAdmittedTogether(t *testing.T) {
	m := newQueueModel()
	for i := range 15 {
		if !m.isAdmittedAtOnce(load{1000, 300_000}) {
			t.Fatalf("call %d has to wait with %+v in flight", i, m.admission.inFlight)
		}
	}
}

func TestReadsDoNotDisplaceWrites(t *testing.T) {
	m := newQueueModel()
	m.runLoad(10*time.Second, 12, 30, 16)
	if m.refusalCounts[priorityWrite] != 0 || m.getWriteP99() > minWindowDuration || len(m.latencies[priorityRead]) < 3000 {
		t.Errorf("got %d refused writes, a p99 of %v and %d reads a second, expected the reads to get only the spare 4,000",
			m.refusalCounts[priorityWrite], m.getWriteP99(), len(m.latencies[priorityRead]))
	}
}

func TestWritesThatFillHalfOfTheWindowDoNotStarveReads(t *testing.T) {
	for _, readRate := range []int{1, 30} {
		m := newQueueModel()
		m.baseLatency = 400 * time.Millisecond
		m.runLoad(5*time.Second, 12, 0, 30)
		m.runLoad(10*time.Second, 12, readRate, 30)
		if m.refusalCounts[priorityWrite] != 0 || m.getWriteP99() > minWindowDuration || len(m.latencies[priorityRead]) < 50 || len(m.latencies[priorityRead]) > 200 {
			t.Errorf("got %d refused writes, a p99 of %v and %d reads a second, expected none, at most %v and 50 to 200",
				m.refusalCounts[priorityWrite], m.getWriteP99(), len(m.latencies[priorityRead]), minWindowDuration)
		}
	}
}

// On a slow link, a lookup's message takes the time of several payouts.
func TestLookupsOnASlowLinkDisplaceNoPayout(t *testing.T) {
	runLoad := func(readRate int) error {
		m := newQueueModel()
		m.baseLatency, m.extraReadCost = 350*time.Millisecond, 4
		m.runLoad(10*time.Second, 4, readRate, 5)
		if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 >= 2*time.Second {
			return fmt.Errorf("got %d refused writes and a p99 of %v, expected none and under 2s", count, p99)
		}
		return nil
	}
	if err := runLoad(0); err != nil {
		t.Fatalf("without lookups: %v", err)
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "lookups-displace-payouts-on-slow-links"}, func() error { return runLoad(3) })
}

func TestIdleClientAdmitsTheLargestBatchAfterOverload(t *testing.T) {
	m := newQueueModel()
	m.runLoad(10*time.Second, 5, 0, 1)
	m.runLoad(2*time.Second, 0, 0, 1)
	if !m.isAdmittedAtOnce(load{15000, 64 << 20}) {
		t.Errorf("the batch has to wait with %+v in flight", m.admission.inFlight)
	}
}

// The queue is this client's alone, so its latency does not follow the load of the others.
func TestChangingLoadOfOtherClientsIsNoEvidenceOfABaseLatency(t *testing.T) {
	m := newQueueModel()
	for i := range 20 {
		m.admission.window.others = contention{clientCount: 100, load: load{requestCount: 20_000 * (i % 2)}}
		m.runLoad(time.Second, 20, 0, 10)
		if duration := m.admission.window.getDuration(); duration != minWindowDuration {
			t.Fatalf("got a duration of %v after %d s, expected %v", duration, i+1, minWindowDuration)
		}
	}
}

func TestLargeCallInAStallIsNoOverload(t *testing.T) {
	for _, large := range []load{{15000, 30 << 20}, {15000, 48 << 20}} {
		m := newQueueModel()
		m.admission.hasQuorum = false
		m.runLoad(200*time.Millisecond, 1, 0, 0)
		m.isAdmittedAtOnce(large)
		m.runLoad(5*time.Second, 1, 0, 0)
		if m.overloadedCount != 0 {
			t.Errorf("a call of %+v caused %d refusals, expected none", large, m.overloadedCount)
		}
	}
}

func TestBacklogOfMessagesRefusesOnlyReads(t *testing.T) {
	m := newQueueModel()
	m.admission.hasMessageBacklog = true
	m.runLoad(5*time.Second, 1, 3, 16)
	if m.refusalCounts[priorityWrite] != 0 || m.getWriteP99() > m.baseLatency || len(m.latencies[priorityRead]) != 0 || m.overloadedCount == 0 {
		t.Errorf("got refusals %v, a p99 of %v and %d answered reads, expected only reads to be refused", m.refusalCounts, m.getWriteP99(), len(m.latencies[priorityRead]))
	}
}

// The calls of the outage count here too. They wait for up to maxWait instead of being refused at its end.
func TestOutageLeavesNoBacklog(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "outage-backlog"}, func() error {
		m := newQueueModel()
		m.runLoad(8*time.Second, 12, 0, 0)
		m.runLoad(time.Second, 12, 0, 16)
		m.clearResults()
		m.runLoad(5*time.Second, 12, 0, 16)
		if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > time.Second {
			return fmt.Errorf("got %d refusals and a p99 of %v, expected none and at most 1s", count, p99)
		}
		return nil
	})
}

func TestBacklogOfAnOutageDelaysNoCallAfterOneSecond(t *testing.T) {
	m := newQueueModel()
	m.runLoad(8*time.Second, 12, 0, 0)
	m.runLoad(time.Second, 12, 0, 16)
	m.countedFrom = m.now
	m.clearResults()
	m.runLoad(5*time.Second, 12, 0, 16)
	m.runLoad(10*time.Second, 0, 0, 16) // The calls that still wait count towards the p99.
	if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > time.Second {
		t.Errorf("got %d refusals and a p99 of %v, expected none and at most 1s", count, p99)
	}
}
