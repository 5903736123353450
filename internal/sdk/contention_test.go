package sdk

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"

	"github.com/purlane/custody/test/suite"
)

const sharedModelStep = 10 * time.Millisecond

// sharedCallLoad is 25 payouts. One call in each step is sharedCallRate requests a second.
var sharedCallLoad = load{25, 6250}

const sharedCallRate = 2500

type modelClient struct {
	admission admission
	// rate is in requests a second, and credit accumulates it until a call arrives.
	rate, credit int
	latencies    []time.Duration
	refusalCount int
}

type runningCall struct {
	*call
	owner *modelClient
}

// sharedModel is one FIFO queue behind the admissions of several clients, on a simulated clock.
type sharedModel struct {
	clients                []*modelClient
	now                    time.Time
	roundTrip, baseLatency time.Duration
	running                []runningCall
	// heldLoad is that of a further submitter, which keeps answered submissions open.
	heldLoad     load
	isRecovering bool
}

func newSharedModel(clientCount int) *sharedModel {
	m := &sharedModel{now: time.Unix(1000, 0), roundTrip: 30 * time.Millisecond, baseLatency: 130 * time.Millisecond}
	for range clientCount {
		m.clients = append(m.clients, &modelClient{admission: admission{hasQuorum: true, maxWait: 7 * time.Second}})
	}
	return m
}

func (m *sharedModel) setTotalRate(rate int) {
	for _, client := range m.clients {
		client.rate = rate / len(m.clients)
	}
}

// runLoad takes capacity in requests a second.
func (m *sharedModel) runLoad(duration time.Duration, capacity int) {
	for range duration / sharedModelStep {
		m.answerCalls(capacity / sharedCallRate)
		for _, client := range m.clients {
			m.stepClient(client)
		}
		m.now = m.now.Add(sharedModelStep)
	}
}

func (m *sharedModel) answerCalls(maxCount int) {
	for ; maxCount > 0 && len(m.running) > 0 && m.now.Sub(m.running[0].ticket.admittedAt) >= m.baseLatency; maxCount-- {
		answered := m.running[0]
		m.running = m.running[1:]
		answered.owner.latencies = append(answered.owner.latencies, m.now.Sub(answered.arrivedAt))
		answered.owner.admission.releaseLoad(m.now, sharedCallLoad, &answered.ticket)
	}
}

func (m *sharedModel) stepClient(client *modelClient) {
	others := contention{clientCount: min(m.heldLoad.requestCount, 1), load: m.heldLoad, roundTrip: m.roundTrip}
	for _, other := range m.clients {
		if other != client && other.admission.inFlight.requestCount > 0 {
			others.clientCount++
			others.load = others.addLoad(other.admission.inFlight)
		}
	}
	client.admission.window.others, client.admission.isRecovering = others, m.isRecovering
	for client.credit += client.rate; client.credit >= sharedCallRate; client.credit -= sharedCallRate {
		client.admission.enqueueCall(m.now, &call{kind: protocol.KindRequests, load: sharedCallLoad, arrivedAt: m.now})
	}
	for _, decided := range client.admission.decideCalls(m.now) {
		if decided.verdict == verdictAdmitted {
			m.running = append(m.running, runningCall{decided, client})
		} else {
			client.refusalCount++
		}
	}
}

// sharedResults has the clients' answered requests, and the highest of their p99 latencies.
type sharedResults struct {
	answerCounts                   []int
	totalAnswerCount, refusalCount int
	p99                            time.Duration
}

func (m *sharedModel) takeResults() (results sharedResults) {
	for _, client := range m.clients {
		answerCount := len(client.latencies) * sharedCallLoad.requestCount
		results.answerCounts = append(results.answerCounts, answerCount)
		results.totalAnswerCount += answerCount
		results.refusalCount += client.refusalCount
		if answerCount > 0 {
			slices.Sort(client.latencies)
			results.p99 = max(results.p99, client.latencies[len(client.latencies)*99/100])
		}
		client.latencies, client.refusalCount = nil, 0
	}
	return results
}

func TestOverloadBySeveralClientsKeepsGoodputAndBoundsLatencyFromItsOnset(t *testing.T) {
	const capacity, seconds = 45_000, 15
	for _, clientCount := range []int{2, 4, 30} {
		for _, factor := range []int{2, 5} {
			m := newSharedModel(clientCount)
			m.setTotalRate(factor * capacity)
			m.runLoad(seconds*time.Second, capacity)
			results := m.takeResults()
			if goodput := results.totalAnswerCount / seconds; goodput < capacity*9/10 || results.p99 > 1500*time.Millisecond {
				t.Errorf("%d clients at %d times the capacity got %d/s with a p99 of %v, expected 90%% of %d/s within 1.5s", clientCount, factor, goodput, results.p99, capacity)
			}
		}
	}
}

// A second onset would let the calls of two more window durations queue.
func TestOverloadIsDetectedAtOnceAfterABriefInterruption(t *testing.T) {
	const capacity = 45_000
	m := newSharedModel(1)
	m.setTotalRate(2 * capacity)
	m.runLoad(3*time.Second, capacity)
	m.setTotalRate(capacity / 2)
	m.runLoad(time.Second, capacity)
	m.takeResults()
	m.setTotalRate(2 * capacity)
	m.runLoad(time.Second, capacity)
	if count := m.clients[0].admission.countWaiting(); count > capacity/4 {
		t.Errorf("%d requests wait, expected at most %d", count, capacity/4)
	}
}

// If each client expected most of nominalCapacity after the stall, calls would wait until they expire.
func TestOverloadOfAnIntermittentClusterIsNotTakenForAStall(t *testing.T) {
	m := newSharedModel(4)
	m.setTotalRate(20_000)
	for round := range 20 {
		if round == 5 {
			m.takeResults()
		}
		m.runLoad(300*time.Millisecond, 25_000)
		m.runLoad(700*time.Millisecond, 0)
	}
	if p99 := m.takeResults().p99; p99 >= 2*time.Second {
		t.Errorf("got a p99 of %v, expected under 2s", p99)
	}
}

func TestQuietClientsCauseNoRefusalInRepeatedStalls(t *testing.T) {
	m := newSharedModel(10)
	m.setTotalRate(1000)
	m.clients[0].rate = 11_100
	m.runLoad(2*time.Second, 25_000)
	for range 2 {
		m.runLoad(2500*time.Millisecond, 0)
		m.runLoad(200*time.Millisecond, 25_000)
	}
	m.runLoad(10*time.Second, 25_000)
	if count := m.takeResults().refusalCount; count != 0 {
		t.Errorf("got %d refusals, expected none", count)
	}
}

// The stalls last up to half of the time until the next one, so the mean capacity suffices.
func TestRandomStallsCauseNoRefusal(t *testing.T) {
	for _, clientCount := range []int{1, 2, 4, 30} {
		for seed := range uint64(5) {
			m, random := newSharedModel(clientCount), rand.New(rand.NewPCG(seed, 0))
			m.setTotalRate(12_000)
			for range 20 {
				period := time.Duration(1000+random.IntN(3000)) * time.Millisecond
				stallDuration := time.Duration(random.Int64N(int64(period / 2)))
				m.runLoad(period-stallDuration, 25_000)
				m.runLoad(stallDuration, 0)
			}
			if count := m.takeResults().refusalCount; count != 0 {
				t.Errorf("%d clients got %d refusals with seed %d, expected none", clientCount, count, seed)
			}
		}
	}
}

// By its timing, this is an overload. Only the parties' absences show that it will pass.
func TestIntermittentAnswersOfARecoveringQuorumCauseNoRefusal(t *testing.T) {
	for _, clientCount := range []int{1, 2, 4, 30} {
		m := newSharedModel(clientCount)
		m.setTotalRate(12_000)
		m.runLoad(2*time.Second, 25_000)
		m.isRecovering = true
		for range 8 {
			m.runLoad(700*time.Millisecond, 0)
			m.runLoad(300*time.Millisecond, 15_000)
		}
		m.isRecovering = false
		m.runLoad(10*time.Second, 25_000)
		if count := m.takeResults().refusalCount; count != 0 {
			t.Errorf("%d clients got %d refusals, expected none", clientCount, count)
		}
	}
}

func TestQuietClientsCauseNoRefusalInAStallAtTheStartOfALoad(t *testing.T) {
	m := newSharedModel(4)
	m.setTotalRate(20)
	m.runLoad(9*time.Second, 25_000)
	m.runLoad(time.Second, 0)
	m.clients[0].rate = 12_000
	m.runLoad(3*time.Second, 0)
	m.runLoad(10*time.Second, 25_000)
	if count := m.takeResults().refusalCount; count != 0 {
		t.Errorf("got %d refusals, expected none", count)
	}
}

func TestGrowthBeforeARecoveryCausesNoRefusalInIt(t *testing.T) {
	m := newSharedModel(1)
	m.setTotalRate(12_000)
	m.runLoad(2*time.Second, 25_000)
	m.runLoad(1500*time.Millisecond, 2500)
	m.isRecovering = true
	m.runLoad(2*time.Second, 0)
	m.runLoad(2*time.Second, 25_000)
	if count := m.takeResults().refusalCount; count != 0 {
		t.Errorf("got %d refusals, expected none", count)
	}
}

func TestOverloadOfASmallClusterIsBoundedFromItsOnset(t *testing.T) {
	const capacity, seconds = 7500, 15
	for _, clientCount := range []int{1, 2, 4, 30} {
		for _, factor := range []int{2, 5} {
			m := newSharedModel(clientCount)
			m.setTotalRate(factor * capacity)
			m.runLoad(seconds*time.Second, capacity)
			results := m.takeResults()
			if goodput := results.totalAnswerCount / seconds; goodput < capacity*9/10 || results.p99 >= 2*time.Second {
				t.Errorf("%d clients at %d times the capacity got %d/s with a p99 of %v, expected 90%% of %d/s under 2s", clientCount, factor, goodput, results.p99, capacity)
			}
		}
	}
}

func TestOverloadOfAVerySmallClusterKeepsPromisedLatency(t *testing.T) {
	const capacity = 2500
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-latency"}, func() error {
		m := newSharedModel(4)
		m.setTotalRate(5 * capacity)
		m.runLoad(15*time.Second, capacity)
		if p99 := m.takeResults().p99; p99 >= 2*time.Second {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under 2s", p99)
		}
		return nil
	})
}

func TestSeveralClientsAdaptToAnyBaseLatency(t *testing.T) {
	for _, clientCount := range []int{2, 4} {
		for _, latency := range baseLatencies {
			m := newSharedModel(clientCount)
			m.setTotalRate(12_000)
			m.runLoad(3*time.Second, 45_000)
			m.baseLatency = latency
			m.runLoad(15*time.Second, 45_000)
			m.takeResults()
			m.runLoad(30*time.Second, 45_000)
			if results := m.takeResults(); results.refusalCount != 0 || results.p99 > latency+100*time.Millisecond {
				t.Errorf("%d clients at a base latency of %v got %d refusals and a p99 of %v, expected none and no wait", clientCount, latency, results.refusalCount, results.p99)
			}
		}
	}
}

func TestClientThatJoinsAnOverloadGetsItsShare(t *testing.T) {
	const capacity = 45_000
	for _, clientCount := range []int{2, 4} {
		m := newSharedModel(clientCount)
		m.setTotalRate(3 * capacity)
		m.clients[0].rate = 0
		m.runLoad(5*time.Second, capacity)
		m.setTotalRate(3 * capacity)
		m.runLoad(3*time.Second, capacity)
		m.takeResults()
		m.runLoad(5*time.Second, capacity)
		results := m.takeResults()
		if slices.Min(results.answerCounts) < results.totalAnswerCount/clientCount*3/4 || results.p99 > time.Second {
			t.Errorf("got %v answers with a p99 of %v, expected 75%% of an equal share each within 1s", results.answerCounts, results.p99)
		}
	}
}

func TestClientBelowItsShareIsNotRefusedDuringAnOverload(t *testing.T) {
	for _, rate := range []int{100, 12_000} {
		m := newSharedModel(2)
		quiet := m.clients[0]
		quiet.rate, m.clients[1].rate = rate, 90_000
		m.runLoad(15*time.Second, 45_000)
		refusalCount := quiet.refusalCount
		if p99 := m.takeResults().p99; refusalCount != 0 || p99 > time.Second {
			t.Errorf("%d/s got %d refusals beside a p99 of %v, expected none and at most 1s", rate, refusalCount, p99)
		}
	}
}

func TestStallDelaysTheCallsOfSeveralClientsOnlyByItsDuration(t *testing.T) {
	for _, clientCount := range []int{2, 4, 30} {
		for _, capacity := range []int{17_500, 25_000, 45_000} {
			m := newSharedModel(clientCount)
			m.setTotalRate(12_000)
			m.runLoad(2*time.Second, capacity)
			m.runLoad(4*time.Second, 0)
			m.runLoad(12*time.Second, capacity)
			if results := m.takeResults(); results.refusalCount != 0 || results.p99 > 4300*time.Millisecond {
				t.Errorf("%d clients at a capacity of %d/s got %d refusals and a p99 of %v, expected none and at most 4.3s", clientCount, capacity, results.refusalCount, results.p99)
			}
		}
	}
}

func TestLoadOfSeveralClientsBelowCapacityIsServedOnASlowCluster(t *testing.T) {
	for _, test := range []struct{ roundTrip, baseLatency time.Duration }{
		{30 * time.Millisecond, 130 * time.Millisecond},
		{30 * time.Millisecond, 700 * time.Millisecond},
		{250 * time.Millisecond, time.Second},
		{400 * time.Millisecond, 2 * time.Second},
	} {
		for _, clientCount := range []int{2, 4, 30} {
			m := newSharedModel(clientCount)
			m.roundTrip, m.baseLatency = test.roundTrip, test.baseLatency
			m.setTotalRate(12_000)
			m.runLoad(30*time.Second, 100_000)
			if results := m.takeResults(); results.refusalCount != 0 || results.p99 > test.baseLatency+100*time.Millisecond {
				t.Errorf("%d clients at a base latency of %v got %d refusals and a p99 of %v, expected none and no wait", clientCount, test.baseLatency, results.refusalCount, results.p99)
			}
		}
	}
}

func TestSeveralClientsAdaptToSlowDisksAndToTheirRecovery(t *testing.T) {
	const capacity = 45_000
	for _, clientCount := range []int{2, 4} {
		for _, slowLatency := range []time.Duration{time.Second, 1500 * time.Millisecond} {
			m := newSharedModel(clientCount)
			healthyLatency := m.baseLatency
			m.setTotalRate(12_000)
			m.runLoad(5*time.Second, capacity)
			m.baseLatency = slowLatency
			m.runLoad(30*time.Second, capacity)
			m.takeResults()
			m.runLoad(30*time.Second, capacity)
			if count := m.takeResults().refusalCount; count != 0 {
				t.Errorf("%d clients at a base latency of %v got %d refusals, expected none", clientCount, slowLatency, count)
			}
			m.setTotalRate(2 * capacity)
			m.runLoad(60*time.Second, capacity)
			if goodput := m.takeResults().totalAnswerCount / 60; goodput < capacity*3/4 {
				t.Errorf("%d clients at a base latency of %v got %d/s, expected 75%% of %d/s", clientCount, slowLatency, goodput, capacity)
			}
			m.baseLatency = healthyLatency
			m.runLoad(30*time.Second, capacity)
			m.takeResults()
			m.runLoad(15*time.Second, capacity)
			if p99 := m.takeResults().p99; p99 > time.Second {
				t.Errorf("%d clients got a p99 of %v after a base latency of %v had ended, expected at most 1s", clientCount, p99, slowLatency)
			}
		}
	}
}

func TestBusyClientMeasuresTheBaseLatencyBesideAQuietOne(t *testing.T) {
	m := newSharedModel(2)
	m.baseLatency = 1600 * time.Millisecond
	m.clients[0].rate, m.clients[1].rate = 12_000, 100
	m.runLoad(15*time.Second, 100_000)
	m.takeResults()
	m.runLoad(30*time.Second, 100_000)
	if count := m.takeResults().refusalCount; count != 0 {
		t.Errorf("got %d refusals, expected none", count)
	}
}

func TestSubmitterThatKeepsSubmissionsOpenCausesNoRefusal(t *testing.T) {
	for _, baseLatency := range []time.Duration{130 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond, time.Second} {
		m := newSharedModel(1)
		m.baseLatency, m.heldLoad = baseLatency, load{160_000, 40_000_000}
		m.setTotalRate(12_000)
		m.runLoad(60*time.Second, 45_000)
		if count := m.takeResults().refusalCount; count != 0 {
			t.Errorf("got %d refusals at a base latency of %v, expected none", count, baseLatency)
		}
	}
}

func TestTwoPartiesCannotFalsifyTheContention(t *testing.T) {
	honest := contention{3, load{9000, 1 << 20}, 30 * time.Millisecond}
	for _, falsified := range []contention{{}, {math.MaxInt32, load{math.MaxInt32, math.MaxInt32}, time.Hour}} {
		c := connections{ready: protocol.NewPartySet(1, 2, 3, 4, 5)}
		for i, reported := range []contention{falsified, honest, falsified, honest, honest} {
			c.parties[i].others = reported
		}
		if median := *c.computeMedianContention(); median != honest {
			t.Errorf("got %+v, expected %+v", median, honest)
		}
	}
}
