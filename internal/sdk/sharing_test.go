package sdk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/test/suite"
)

func TestOverloadBySeveralClientsKeepsGoodputAndBoundsLatencyFromItsOnset(t *testing.T) {
	for capacity, maxP99 := range map[int]time.Duration{45_000: 1500 * time.Millisecond, 7500: 2*time.Second - 1} {
		for _, clientCount := range []int{1, 2, 4, 30} {
			for _, factor := range []int{2, 5} {
				m := newQueueModel(clientCount)
				m.runWrites(15*time.Second, factor*capacity, capacity)
				requireGoodput(t, m, 15*capacity, maxP99, capacity, clientCount, factor)
			}
		}
	}
}

func TestOverloadOfAVerySmallClusterKeepsPromisedLatency(t *testing.T) {
	const capacity = 2500
	for _, clientCount := range []int{1, 4, 30} {
		for _, factor := range []int{2, 5, 10} {
			m := newQueueModel(clientCount)
			m.runWrites(15*time.Second, factor*capacity, capacity)
			requireGoodput(t, m, 15*capacity, 2*time.Second-1, clientCount, factor)
		}
	}
}

// The commit time and the intake duration are those of fourteen servers on one core (see journal/credits.md).
func TestOverloadOfOneCoreKeepsPromisedLatencyFromItsOnset(t *testing.T) {
	const rate, capacity, promisedP99 = 24_000, 2500, 2 * time.Second
	m := newQueueModel(4)
	m.envelopeCost, m.baseLatency, m.intakeDuration = credit.EnvelopeCost, 1300*time.Millisecond, 60*time.Millisecond
	m.runWrites(12*time.Second, rate, capacity)
	if results := m.takeResults(); results.p99 >= promisedP99 || results.totalAnswerCount == 0 {
		t.Errorf("%d accepted calls have a p99 of %v, expected under %v", results.totalAnswerCount, results.p99, promisedP99)
	}
}

// The party measures its wait for processors only after the first envelopes have entered.
func TestOverloadThatEntersBeforeAnyWaitKeepsPromisedLatency(t *testing.T) {
	const rate, capacity, promisedP99 = 24_000, 2500, 2 * time.Second
	m := newQueueModel(4)
	m.envelopeCost, m.baseLatency = credit.EnvelopeCost, 1300*time.Millisecond
	m.runWrites(150*time.Millisecond, rate, capacity)
	m.intakeDuration = 60 * time.Millisecond
	m.runLoad(12*time.Second, capacity)
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-of-one-core"}, func() error {
		if p99 := m.takeResults().p99; p99 >= promisedP99 {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under %v", p99, promisedP99)
		}
		return nil
	})
}

// Each client may send an envelope and a call beyond its share, and further ones within the reserve of its class.
func TestOverloadOfOneCoreByManyClientsKeepsPromisedLatency(t *testing.T) {
	const rate, capacity, promisedP99 = 5000, 2500, 2 * time.Second
	m := newQueueModel(64)
	m.envelopeCost, m.baseLatency, m.intakeDuration = credit.EnvelopeCost, 800*time.Millisecond, 30*time.Millisecond
	m.runWrites(10*time.Second, rate, capacity)
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-of-one-core"}, func() error {
		if p99 := m.takeResults().p99; p99 >= promisedP99 {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under %v", p99, promisedP99)
		}
		return nil
	})
}

// A second onset would let the calls of another overloadDuration queue.
func TestOverloadIsDetectedAtOnceAfterABriefInterruption(t *testing.T) {
	const capacity = 45_000
	m := newQueueModel(1)
	m.runWrites(3*time.Second, 2*capacity, capacity)
	m.runWrites(time.Second, capacity/2, capacity)
	m.runWrites(time.Second, 2*capacity, capacity)
	if count := m.countWaiting(); count > capacity/4 {
		t.Errorf("%d requests wait, expected at most %d", count, capacity/4)
	}
}

func TestOverloadOfAnIntermittentClusterIsNotTakenForAStall(t *testing.T) {
	m := newQueueModel(4)
	m.setWriteRate(20_000)
	for round := range 20 {
		if round == 5 {
			m.takeResults()
		}
		m.runLoad(300*time.Millisecond, 25_000)
		m.runLoad(700*time.Millisecond, 0)
	}
	requireGoodput(t, m, 15*7500, 2*time.Second-1)
}

func TestQuietClientsCauseNoRefusalInRepeatedStalls(t *testing.T) {
	m := newQueueModel(10)
	m.setWriteRate(1000)
	m.clients[0].rates[classWrite] = 11_100
	m.runLoad(2*time.Second, 25_000)
	for range 2 {
		m.runLoad(2500*time.Millisecond, 0)
		m.runLoad(200*time.Millisecond, 25_000)
	}
	m.runLoad(10*time.Second, 25_000)
	requireNoRefusal(t, m, 7*time.Second)
}

// The stalls last up to half of the time until the next one, so the mean capacity suffices.
func TestRandomStallsCauseNoRefusal(t *testing.T) {
	for _, clientCount := range []int{1, 2, 4, 30} {
		for seed := range 5 {
			m, random := newQueueModel(clientCount), rand.New(rand.NewPCG(uint64(seed), 0))
			m.setWriteRate(12_000)
			for range 20 {
				period := time.Duration(1000+random.IntN(3000)) * time.Millisecond
				stallDuration := time.Duration(random.Int64N(int64(period / 2)))
				m.runLoad(period-stallDuration, 25_000)
				m.runLoad(stallDuration, 0)
			}
			requireNoRefusal(t, m, 7*time.Second, clientCount, seed)
		}
	}
}

// By its timing, this is an overload. Only the parties' absences show that it will pass.
func TestIntermittentAnswersOfARecoveringQuorumCauseNoRefusal(t *testing.T) {
	for _, clientCount := range []int{1, 2, 4, 30} {
		m := newQueueModel(clientCount)
		m.runWrites(2*time.Second, 12_000, 25_000)
		m.isRecovering = true
		for range 8 {
			m.runLoad(700*time.Millisecond, 0)
			m.runLoad(300*time.Millisecond, 15_000)
		}
		m.isRecovering = false
		m.runLoad(10*time.Second, 25_000)
		requireNoRefusal(t, m, 7*time.Second, clientCount)
	}
}

func TestQuietClientsCauseNoRefusalInAStallAtTheStartOfALoad(t *testing.T) {
	m := newQueueModel(4)
	m.runWrites(9*time.Second, 20, 25_000)
	m.runLoad(time.Second, 0)
	m.clients[0].rates[classWrite] = 12_000
	m.runLoad(3*time.Second, 0)
	m.runLoad(10*time.Second, 25_000)
	requireNoRefusal(t, m, 7*time.Second)
}

func TestGrowthBeforeARecoveryCausesNoRefusalInIt(t *testing.T) {
	m := newQueueModel(1)
	m.runWrites(2*time.Second, 12_000, 25_000)
	m.runLoad(1500*time.Millisecond, 2500)
	m.isRecovering = true
	m.runLoad(2*time.Second, 0)
	m.runLoad(2*time.Second, 25_000)
	requireNoRefusal(t, m, 7*time.Second)
}

func TestQuietClientsCauseNoRefusalAtTheStartOfALoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 160 * time.Millisecond} {
		for _, quietCount := range []int{1, 20} {
			for _, rate := range []int{6000, 9000, 11_000} {
				m := newQueueModel(1 + quietCount)
				m.roundTrip, m.baseLatency = roundTrip, 4*roundTrip+30*time.Millisecond
				m.runWrites(3*time.Second, 50*(1+quietCount), 45_000)
				m.clients[0].rates[classWrite] = rate
				m.runLoad(10*time.Second, 45_000)
				requireNoRefusal(t, m, 2*time.Second-1, int(roundTrip.Milliseconds()), quietCount, rate)
			}
		}
	}
}

func TestClientThatJoinsAnOverloadGetsItsShare(t *testing.T) {
	const capacity = 45_000
	for _, clientCount := range []int{2, 4} {
		m := newQueueModel(clientCount)
		m.setWriteRate(3 * capacity)
		m.clients[0].rates[classWrite] = 0
		m.runLoad(5*time.Second, capacity)
		m.runWrites(3*time.Second, 3*capacity, capacity)
		m.takeResults()
		m.runLoad(5*time.Second, capacity)
		results := m.takeResults()
		if slices.Min(results.answerCounts) < results.totalAnswerCount/clientCount*3/4 || results.p99 > time.Second {
			t.Errorf("got %v answers with a p99 of %v, expected 75%% of an equal share each within 1s", results.answerCounts, results.p99)
		}
	}
}

func TestSubmitterGainsNothingFromMoreClients(t *testing.T) {
	const capacity = 45_000
	m := newQueueModel(1)
	for range 8 {
		m.addClient("many")
	}
	m.runWrites(5*time.Second, 9*capacity, capacity)
	m.takeResults()
	m.runLoad(5*time.Second, capacity)
	if results := m.takeResults(); results.answerCounts[0] < results.totalAnswerCount*4/10 {
		t.Errorf("got %v answers, expected at least 40%% for the submitter with one client", results.answerCounts)
	}
}

func TestSubmitterGainsNothingFromAnOverstatedRoundTrip(t *testing.T) {
	const honestRate, capacity = 8000, 20_000
	for _, connectionCount := range []int{1, 32} {
		m := newQueueModel(1)
		m.clients[0].rates[classWrite] = honestRate
		for range connectionCount {
			faulty := m.addClient("faulty")
			faulty.rates[classWrite], faulty.roundTripError = 3*capacity/connectionCount, time.Second-m.roundTrip
		}
		m.runLoad(10*time.Second, capacity)
		m.takeResults()
		m.runLoad(10*time.Second, capacity)
		if results := m.takeResults(); results.answerCounts[0] < 10*honestRate*9/10 || results.p99 > time.Second {
			t.Errorf("beside %d connections the honest client got %d answers, and the p99 is %v, expected 90%% of %d within 1s",
				connectionCount, results.answerCounts[0], results.p99, 10*honestRate)
		}
	}
}

// runBesideSaturatedClient runs an honest load beside a client that states a round trip of 1 ms and releases no submission.
func runBesideSaturatedClient(roundTrip time.Duration) *queueModel {
	m := newQueueModel(2)
	m.roundTrip, m.baseLatency = roundTrip, roundTrip+100*time.Millisecond
	faulty := m.clients[1]
	faulty.holdsSubmissions, faulty.roundTripError = true, time.Millisecond-roundTrip
	m.clients[0].rates[classWrite], faulty.rates[classWrite] = 12_000, 100
	m.runLoad(20*time.Second, 45_000)
	return m
}

func TestSaturatedClientWithAnUnderstatedRoundTripCausesNoRefusal(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 250 * time.Millisecond} {
		m := runBesideSaturatedClient(roundTrip)
		requireNoRefusal(t, m, m.baseLatency+100*time.Millisecond, int(roundTrip.Milliseconds()))
	}
}

func TestDistantClientIsNotRefusedBesideASaturatedNearOne(t *testing.T) {
	requireNoRefusal(t, runBesideSaturatedClient(400*time.Millisecond), time.Second)
}

func TestDistantClientIsNotRefusedBesideAnOverloadWithAnUnderstatedRoundTrip(t *testing.T) {
	m := newQueueModel(2)
	m.roundTrip, m.baseLatency = 400*time.Millisecond, 500*time.Millisecond
	distant, faulty := m.clients[0], m.clients[1]
	distant.rates[classWrite], faulty.rates[classWrite], faulty.roundTripError = 12_000, 90_000, time.Millisecond-m.roundTrip
	m.runLoad(20*time.Second, 45_000)
	if count, answerCount := distant.refusalCounts[classWrite], m.takeResults().answerCounts[0]; count != 0 || answerCount < 19*12_000 {
		t.Errorf("the distant client got %d refusals and %d answers, expected none and all", count, answerCount)
	}
}

// The party's memory bounds the grants before any queue is long.
func TestOverloadOfALargeClusterByManyClientsKeepsPromisedLatency(t *testing.T) {
	const capacity = 160_000
	m := newQueueModel(400)
	m.baseLatency, m.intakeDuration = 800*time.Millisecond, 8*time.Millisecond
	m.runWrites(8*time.Second, 2*capacity, capacity)
	m.takeResults()
	m.runLoad(4*time.Second, capacity)
	requireGoodput(t, m, 4*capacity/2, 2*time.Second-1)
}

func TestClientBelowItsShareIsNotRefusedDuringAnOverload(t *testing.T) {
	for _, rate := range []int{100, 12_000} {
		m := newQueueModel(2)
		quiet := m.clients[0]
		quiet.rates[classWrite], m.clients[1].rates[classWrite] = rate, 90_000
		m.runLoad(15*time.Second, 45_000)
		refusalCount := quiet.refusalCounts[classWrite]
		if p99 := m.takeResults().p99; refusalCount != 0 || p99 > time.Second {
			t.Errorf("%d/s got %d refusals beside a p99 of %v, expected none and at most 1s", rate, refusalCount, p99)
		}
	}
}

func TestStallDelaysTheCallsOfSeveralClientsOnlyByItsDuration(t *testing.T) {
	for _, clientCount := range []int{2, 4, 30} {
		for _, capacity := range []int{17_500, 25_000, 45_000} {
			m := newQueueModel(clientCount)
			m.runWrites(2*time.Second, 12_000, capacity)
			m.runLoad(4*time.Second, 0)
			m.runLoad(12*time.Second, capacity)
			requireNoRefusal(t, m, 4300*time.Millisecond, clientCount, capacity)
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
			m := newQueueModel(clientCount)
			m.roundTrip, m.baseLatency = test.roundTrip, test.baseLatency
			m.runWrites(30*time.Second, 12_000, 100_000)
			// The gap delays the envelope, the ping that states the first demand, and the one that gets the larger grant.
			requireNoRefusal(t, m, test.baseLatency+100*time.Millisecond+3*m.clients[0].grant.EnvelopeGap, clientCount, int(test.baseLatency.Milliseconds()))
			m.runLoad(10*time.Second, 100_000)
			requireNoRefusal(t, m, test.baseLatency+100*time.Millisecond, clientCount, int(test.baseLatency.Milliseconds()))
		}
	}
}

func TestSeveralClientsAdaptToSlowDisksAndToTheirRecovery(t *testing.T) {
	const capacity = 45_000
	for _, clientCount := range []int{2, 4} {
		for _, slowLatency := range []time.Duration{time.Second, 1500 * time.Millisecond} {
			m := newQueueModel(clientCount)
			healthyLatency := m.baseLatency
			m.runWrites(5*time.Second, 12_000, capacity)
			m.baseLatency = slowLatency
			m.runLoad(10*time.Second, capacity)
			requireNoRefusal(t, m, 2*time.Second-1, clientCount)
			m.runWrites(30*time.Second, 2*capacity, capacity)
			requireGoodput(t, m, 30*capacity*5/6, 7*time.Second, clientCount)
			m.baseLatency = healthyLatency
			m.runLoad(5*time.Second, capacity)
			m.takeResults()
			m.runLoad(10*time.Second, capacity)
			requireGoodput(t, m, 10*capacity, time.Second, clientCount)
		}
	}
}

func TestSubmitterThatKeepsSubmissionsOpenCausesNoRefusal(t *testing.T) {
	for _, baseLatency := range []time.Duration{130 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond, time.Second} {
		m := newQueueModel(2)
		m.baseLatency, m.clients[1].holdsSubmissions = baseLatency, true
		m.clients[0].rates[classWrite], m.clients[1].rates[classWrite] = 12_000, 40_000
		m.runLoad(60*time.Second, 45_000)
		m.clients[1].refusalCounts = [classCount]int{}
		requireNoRefusal(t, m, 7*time.Second, int(baseLatency.Milliseconds()))
	}
}

// runManyClients runs 12,000 payouts a second, and returns the envelopes a second.
func runManyClients(m *queueModel) int {
	m.envelopeCost = credit.EnvelopeCost
	for i, client := range m.clients {
		client.arrivals[classWrite] = float64(i % callLoad.requestCount) // The calls do not arrive in lockstep.
	}
	m.runWrites(10*time.Second, 12_000, 45_000)
	return m.envelopeCount / 10
}

func TestManyClientsSendFewEnvelopesToBusyProcessors(t *testing.T) {
	for _, clientCount := range []int{120, 400} {
		m := newQueueModel(clientCount)
		m.intakeDuration = 8 * time.Millisecond
		if rate := runManyClients(m); rate > 1100 {
			t.Errorf("%d clients sent %d envelopes a second, expected at most 1,100", clientCount, rate)
		}
		requireNoRefusal(t, m, time.Second, clientCount)
	}
}

// The calls arrive 12,000 times a second, and the documented gap of 400 clients is 50 ms.
func TestManyClientsKeepTheirGapAtIdleProcessors(t *testing.T) {
	m := newQueueModel(400)
	m.baseLatency = 60 * time.Millisecond // A slower commit would lengthen the gap.
	m.runWrites(2*time.Second, 120_000, 400_000)
	if rate := m.envelopeCount / 2; rate > 8000 {
		t.Errorf("400 clients sent %d envelopes a second, expected at most 8,000", rate)
	}
	requireNoRefusal(t, m, time.Second)
}

func TestManyClientsHardlyWaitForIdleProcessors(t *testing.T) {
	for _, clientCount := range []int{120, 400} {
		m := newQueueModel(clientCount)
		runManyClients(m)
		m.takeResults()
		m.runLoad(5*time.Second, 45_000)
		requireNoRefusal(t, m, m.baseLatency+120*time.Millisecond, clientCount)
	}
}

// The stall is shorter than a round, and no call becomes late.
func TestBriefStallsOfDistantClientsCauseNoRefusal(t *testing.T) {
	const rate, capacity = 10_000, 12_500
	m := newQueueModel(2)
	m.roundTrip, m.baseLatency = 300*time.Millisecond, 900*time.Millisecond
	m.runWrites(20*time.Second, rate, capacity)
	m.takeResults()
	for range 3 {
		m.runLoad(400*time.Millisecond, 0)
		m.runLoad(time.Second, capacity/2)
		m.runLoad(15*time.Second, capacity)
	}
	requireNoRefusal(t, m, 2*time.Second-1)
}

func TestBurstsBesideSlowDisksCauseNoRefusal(t *testing.T) {
	const capacity = 12_500
	m := newQueueModel(1)
	m.baseLatency, m.linkDelay = 600*time.Millisecond, 50*time.Millisecond
	for range 4 {
		m.runWrites(200*time.Millisecond, 60_000, capacity)
		m.runWrites(7*time.Second, 20, capacity)
	}
	requireNoRefusal(t, m, 3*time.Second)
}

// The link carries fewer payouts in 2 s than the least window has credits.
func TestLastingOverloadOfASlowLinkKeepsPromisedLatency(t *testing.T) {
	const capacity, promisedP99 = 800, 2 * time.Second
	m := newQueueModel(1)
	m.linkDelay = 500 * time.Millisecond
	m.runWrites(15*time.Second, 12_000, capacity)
	m.takeResults()
	m.runLoad(20*time.Second, capacity)
	suite.ExpectFailure(t, suite.KnownBug{Name: "overload-of-a-slow-link"}, func() error {
		if p99 := m.takeResults().p99; p99 >= promisedP99 {
			return fmt.Errorf("the accepted calls have a p99 of %v, expected under %v", p99, promisedP99)
		}
		return nil
	})
}
