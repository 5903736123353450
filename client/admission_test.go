package client

import (
	"testing"
	"time"
)

// queueModel is a cluster with a fixed capacity and base latency, in virtual time.
type queueModel struct {
	admission *admission
	now       time.Time
	// queue holds the admission time of each group of modelGroupSize requests.
	queue  []time.Time
	credit float64
}

const (
	modelStep      = 5 * time.Millisecond
	modelGroupSize = 5
	modelLatency   = 500 * time.Millisecond
)

type modelResult struct {
	answeredRate float64
	refusedCount int
	maxLatency   time.Duration
}

func newQueueModel() *queueModel {
	now := time.Unix(1e9, 0)
	return &queueModel{admission: newAdmission(now, newMetrics(nil)), now: now}
}

func (m *queueModel) runPhase(duration time.Duration, offeredRate, capacity float64) (result modelResult) {
	group := load{modelGroupSize, modelGroupSize * 330}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelStep) {
		for range int(offeredRate * modelStep.Seconds() / modelGroupSize) {
			if m.admission.acquireCapacity(m.now, group) == nil {
				m.queue = append(m.queue, m.now)
			} else {
				result.refusedCount += modelGroupSize
			}
		}
		m.credit = min(m.credit, 1) + capacity*modelStep.Seconds()/modelGroupSize
		for ; m.credit >= 1 && len(m.queue) > 0 && m.now.Sub(m.queue[0]) >= modelLatency; m.credit-- {
			latency := m.now.Sub(m.queue[0])
			m.queue = m.queue[1:]
			m.admission.releaseCapacity(group)
			m.admission.observeAnswers(m.now, modelGroupSize, latency, 0)
			result.answeredRate += modelGroupSize / duration.Seconds()
			result.maxLatency = max(result.maxLatency, latency)
		}
	}
	return result
}

func TestSustainedOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, capacity := range []float64{2000, 15000, 120000} {
		m := newQueueModel()
		onset := m.runPhase(15*time.Second, 2*capacity, capacity)
		steady := m.runPhase(20*time.Second, 2*capacity, capacity)
		t.Logf("capacity %.0f/s: onset %+v, steady %+v", capacity, onset, steady)
		if onset.maxLatency >= CallTimeout || steady.answeredRate < 0.99*capacity || steady.maxLatency > 2*time.Second {
			t.Errorf("capacity %.0f/s: got onset %+v and steady state %+v", capacity, onset, steady)
		}
		m.runPhase(5*time.Second, capacity/2, capacity)
		if recovered := m.runPhase(5*time.Second, capacity/2, capacity); recovered.refusedCount > 0 || m.admission.requestLimit < burstRequestLimit {
			t.Errorf("capacity %.0f/s: got %+v and limit %d after the overload", capacity, recovered, m.admission.requestLimit)
		}
	}
}

func TestBacklogOfAStallIsNotRefused(t *testing.T) {
	for _, current := range []struct {
		stall    time.Duration
		capacity float64
	}{{time.Second, 14000}, {time.Second, 60000}, {2 * time.Second, 60000}} {
		m := newQueueModel()
		refusedCount := m.runPhase(5*time.Second, 12000, current.capacity).refusedCount
		refusedCount += m.runPhase(current.stall, 12000, 0).refusedCount
		refusedCount += m.runPhase(10*time.Second, 12000, current.capacity).refusedCount
		if refusedCount > 0 {
			t.Errorf("%+v: %d requests were refused", current, refusedCount)
		}
	}
}

func TestIdleClientAdmitsTheLargestBatchAfterOverload(t *testing.T) {
	m := newQueueModel()
	m.runPhase(20*time.Second, 4000, 2000)
	m.runPhase(1600*time.Millisecond, 0, 2000)
	if err := m.admission.acquireCapacity(m.now, load{MaxBatchSize, MaxBatchSize * MaxMessageSize}); err != nil {
		t.Fatal(err)
	}
	requireCode(t, m.admission.acquireCapacity(m.now, load{1, 1}), CodeOverloaded)
}

func TestBusyClusterLowersTheLimit(t *testing.T) {
	m := newQueueModel()
	m.runPhase(3*time.Second, 12000, 60000)
	for range 8 {
		m.admission.observeBusyCluster(m.now)
		m.runPhase(controlPeriod, 12000, 60000)
	}
	if inFlight := int(12000 * modelLatency.Seconds()); m.admission.requestLimit >= inFlight {
		t.Fatalf("limit is %d, expected less than the %d requests at which the cluster was busy", m.admission.requestLimit, inFlight)
	}
}
