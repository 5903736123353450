package client

import (
	"slices"
	"testing"
	"time"
)

const baseLatency = 130 * time.Millisecond

type modelCall struct {
	*waiter
	rank       priority
	admittedAt time.Time
}

// queueModel is a cluster of fixed capacity behind an admission, on a simulated clock.
type queueModel struct {
	admission        admission
	now              time.Time
	waiting, running []modelCall
	latencies        [priorityCount][]time.Duration
	refusalCounts    [priorityCount]int
}

// callLoad is ten payouts.
var callLoad = load{10, 3400}

func newQueueModel() *queueModel {
	return &queueModel{admission: admission{metrics: newMetrics(nil)}, now: time.Unix(1000, 0)}
}

// runLoad takes rates and capacity in thousands of requests a second.
func (m *queueModel) runLoad(duration time.Duration, writeRate, readRate, capacity int) {
	const step = 10 * time.Millisecond
	for range duration / step {
		for rank, callCount := range [priorityCount]int{writeRate, readRate} {
			for range callCount {
				if queued := m.admission.enqueueCall(m.now, callLoad, priority(rank)); queued != nil {
					m.waiting = append(m.waiting, modelCall{waiter: queued, rank: priority(rank)})
				} else {
					m.running = append(m.running, modelCall{&waiter{arrivedAt: m.now}, priority(rank), m.now})
				}
			}
		}
		for served := 0; served < capacity && len(m.running) > 0 && m.now.Sub(m.running[0].admittedAt) >= baseLatency; served++ {
			call := m.running[0]
			m.running, m.latencies[call.rank] = m.running[1:], append(m.latencies[call.rank], m.now.Sub(call.arrivedAt))
			m.admission.releaseCapacity(m.now, callLoad, true)
		}
		m.admission.expireWaiters(m.now)
		m.waiting = slices.DeleteFunc(m.waiting, func(call modelCall) bool {
			if len(call.verdict) == 0 {
				return false
			}
			if call.admittedAt = m.now; <-call.verdict {
				m.running = append(m.running, call)
			} else {
				m.refusalCounts[call.rank]++
			}
			return true
		})
		m.now = m.now.Add(step)
	}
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
			if goodput, p99 := len(m.latencies[priorityWrite]), m.getWriteP99(); goodput < 900*capacity || p99 > time.Second {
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

func TestOutageLeavesNoBacklog(t *testing.T) {
	m := newQueueModel()
	m.runLoad(8*time.Second, 12, 0, 0)
	m.runLoad(time.Second, 12, 0, 16)
	m.latencies, m.refusalCounts = [priorityCount][]time.Duration{}, [priorityCount]int{}
	m.runLoad(5*time.Second, 12, 0, 16)
	if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > time.Second {
		t.Errorf("got %d refusals and a p99 of %v, expected none and at most 1s", count, p99)
	}
}

func TestReadsDoNotDisplaceWrites(t *testing.T) {
	m := newQueueModel()
	m.runLoad(10*time.Second, 12, 30, 16)
	if m.refusalCounts[priorityWrite] != 0 || m.getWriteP99() > windowDuration || len(m.latencies[priorityRead]) < 3000 {
		t.Errorf("got %d refused writes, a p99 of %v and %d reads a second, expected the reads to get only the spare 4,000",
			m.refusalCounts[priorityWrite], m.getWriteP99(), len(m.latencies[priorityRead]))
	}
}

func TestIdleClientAdmitsTheLargestBatchAfterOverload(t *testing.T) {
	m := newQueueModel()
	m.runLoad(10*time.Second, 5, 0, 1)
	m.runLoad(2*time.Second, 0, 0, 1)
	if m.admission.enqueueCall(m.now, load{MaxBatchSize, 64 << 20}, priorityWrite) != nil {
		t.Errorf("the batch has to wait with %+v in flight", m.admission.inFlight)
	}
}
