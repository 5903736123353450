package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

func TestOverloadOfWritesNeitherRefusesNorDelaysModerateReads(t *testing.T) {
	for _, capacity := range []int{12_000, 45_000} {
		m := newQueueModel(1)
		m.readDelay, m.readCost = 2*m.roundTrip, 2
		m.runWrites(5*time.Second, 2*capacity, capacity)
		m.takeResults()
		readRate := capacity / 40
		m.clients[0].rates[classRead] = readRate
		m.runLoad(20*time.Second, capacity)
		if reads := m.getResults(classRead); reads.refusalCount != 0 || reads.totalAnswerCount < 19*readRate || reads.longestLatency > time.Second {
			t.Errorf("%d reads/s got %d answers in 20s, %d refusals and a latency of %v, expected all, none and at most 1s", readRate, reads.totalAnswerCount, reads.refusalCount, reads.longestLatency)
		}
		requireGoodput(t, m, 20*capacity, time.Second, capacity)
	}
}

func TestExcessReadsBesideAnOverloadOfWritesAreRefusedInTime(t *testing.T) {
	for _, readRate := range []int{600, 900, 1200, 3000} {
		m := newQueueModel(1)
		m.runWrites(5*time.Second, 24_000, 12_000)
		m.clients[0].rates[classRead] = readRate
		for range 100 {
			m.runLoad(100*time.Millisecond, 12_000)
			if waitDuration := m.clients[0].admission.queues[classRead].getLongestWait(m.now); waitDuration > 1500*time.Millisecond {
				t.Fatalf("at %d reads/s one has waited for %v, expected at most 1.5s", readRate, waitDuration)
			}
		}
		if latency := m.getResults(classRead).longestLatency; latency >= 2*time.Second {
			t.Errorf("%d reads/s had a latency of %v, expected under 2s", readRate, latency)
		}
	}
}

func TestModerateReadsAreServedAfterTheirOwnOverload(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].rates[classRead] = 30_000
	m.runWrites(5*time.Second, 24_000, 12_000)
	m.clients[0].rates[classRead] = 400
	m.runLoad(2*time.Second, 12_000)
	m.takeResults()
	m.runLoad(5*time.Second, 12_000)
	if reads := m.getResults(classRead); reads.refusalCount != 0 || reads.longestLatency > time.Second {
		t.Errorf("got %d refusals and a latency of %v, expected none and at most 1s", reads.refusalCount, reads.longestLatency)
	}
}

func TestStallCausesNoRefusalOfReads(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		for _, writeRate := range []int{0, 12_000} {
			m := newQueueModel(1)
			m.clients[0].rates[classRead] = 300
			m.runWrites(2*time.Second, writeRate, 24_000)
			m.hasQuorum = hasQuorum
			m.runLoad(4*time.Second, 0)
			m.hasQuorum = true
			m.runLoad(10*time.Second, 24_000)
			if reads := m.getResults(classRead); reads.refusalCount != 0 || reads.totalAnswerCount < 15*300 {
				t.Errorf("with hasQuorum %t and %d writes/s got %d refusals and %d reads, expected none and 4,500", hasQuorum, writeRate, reads.refusalCount, reads.totalAnswerCount)
			}
		}
	}
}

func TestShortStallCausesNoRefusalOfManyReads(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 2 * time.Second} {
		m := newQueueModel(1)
		m.readDelay, m.readCost, m.clients[0].rates[classRead] = 2*m.roundTrip, 2, 1200
		m.runWrites(3*time.Second, 10_000, 20_000)
		m.runLoad(stall, 0)
		m.runLoad(10*time.Second, 20_000)
		if reads := m.getResults(classRead); reads.refusalCount != 0 {
			t.Errorf("after a stall of %v, %d reads are refused, expected none", stall, reads.refusalCount)
		}
	}
}

// The writers keep a constant queue, which is no overload, and yet leave the reads no spare capacity.
func TestExcessReadsBesideClosedLoopWritersAreRefusedInTime(t *testing.T) {
	const capacity, waitingCount = 12_000, 2000
	m := newQueueModel(1)
	client := m.clients[0]
	var longestWait time.Duration
	for step := range 2000 {
		for client.admission.queues[classWrite].load.requestCount < waitingCount {
			m.addCall(client, protocol.KindRequests, callLoad)
		}
		if step == 1000 {
			client.rates[classRead] = 900
		}
		m.runLoad(10*time.Millisecond, capacity)
		longestWait = max(longestWait, client.admission.queues[classRead].getLongestWait(m.now))
	}
	suite.ExpectFailure(t, suite.KnownBug{Name: "lookups-wait-beside-steady-writes"}, func() error {
		if longestWait > 2100*time.Millisecond {
			return fmt.Errorf("a read has waited for %v, expected at most 2.1s", longestWait)
		}
		return nil
	})
}

// The load is 5,000 payouts a second, of which 30% are replacements with two lookups each.
func TestLookupsOfReplacementsAreNotRefusedBesideTheirWrites(t *testing.T) {
	for _, stall := range []time.Duration{0, 2 * time.Second} {
		m := newQueueModel(1)
		m.roundTrip, m.baseLatency, m.readDelay, m.readCost = 80*time.Millisecond, 300*time.Millisecond, 160*time.Millisecond, 2
		m.clients[0].rates[classPrerequisite] = 3000
		m.runWrites(10*time.Second, 5000, 14_000)
		m.runLoad(stall, 0)
		m.runLoad(20*time.Second, 14_000)
		for _, class := range []callClass{classWrite, classPrerequisite} {
			if results, maxLatency := m.getResults(class), stall+time.Second; results.refusalCount != 0 || results.totalAnswerCount < 29*m.clients[0].rates[class] || results.p99 > maxLatency {
				t.Errorf("with a stall of %v, class %d got %d refusals, %d answers and a p99 of %v, expected none, all and at most %v", stall, class, results.refusalCount, results.totalAnswerCount, results.p99, maxLatency)
			}
		}
	}
}

func TestExcessReadsBesideAnOverloadOfLookupsOfReplacementsAreRefusedInTime(t *testing.T) {
	m := newQueueModel(1)
	m.clients[0].rates[classPrerequisite] = 24_000
	m.runLoad(5*time.Second, 12_000)
	m.clients[0].rates[classRead] = 900
	for range 100 {
		m.runLoad(100*time.Millisecond, 12_000)
		if waitDuration := m.clients[0].admission.queues[classRead].getLongestWait(m.now); waitDuration > 1500*time.Millisecond {
			t.Fatalf("a read has waited for %v, expected at most 1.5s", waitDuration)
		}
	}
}

func TestOverloadOfLookupsOfReplacementsRefusesNoWrite(t *testing.T) {
	m := newQueueModel(1)
	m.readDelay, m.readCost, m.clients[0].rates[classPrerequisite] = 2*m.roundTrip, 2, 30_000
	m.runWrites(20*time.Second, 4000, 12_000)
	if lookups := m.getResults(classPrerequisite); lookups.refusalCount == 0 || lookups.p99 >= 2*time.Second {
		t.Errorf("the lookups got %d refusals and a p99 of %v, expected some and under 2s", lookups.refusalCount, lookups.p99)
	}
	requireNoRefusal(t, m, 2*time.Second)
}

func TestLargeBatchCausesNoRefusalOfManyReads(t *testing.T) {
	for _, capacity := range []int{16_000, 20_000} {
		m := newQueueModel(1)
		m.readDelay, m.readCost, m.clients[0].rates[classRead] = 2*m.roundTrip, 2, 1200
		m.runWrites(10*time.Second, 10_000, capacity)
		m.addCall(m.clients[0], protocol.KindRequests, load{requestCount: 15_000, byteCount: 15_000 * modelPayoutSize})
		m.runLoad(20*time.Second, capacity)
		if reads := m.getResults(classRead); reads.refusalCount != 0 || reads.totalAnswerCount < 29*1200 {
			t.Errorf("a capacity of %d gave %d refusals and %d reads, expected none and all", capacity, reads.refusalCount, reads.totalAnswerCount)
		}
	}
}

// The writes and reads together take 89% of the capacity.
func TestStallNearCapacityCausesNoRefusalOfManyReads(t *testing.T) {
	const capacity = 14_000
	m := newQueueModel(1)
	m.readDelay, m.readCost, m.clients[0].rates[classRead] = 2*m.roundTrip, 2, 1200
	m.runWrites(3*time.Second, 10_000, capacity)
	if count := m.getResults(classRead).refusalCount; count != 0 {
		t.Fatalf("%d reads are refused before the stall, expected none", count)
	}
	m.runLoad(2*time.Second, 0)
	m.runLoad(30*time.Second, capacity)
	refusalCount := m.getResults(classRead).refusalCount
	requireNoRefusal(t, m, 3*time.Second)
	suite.ExpectFailure(t, suite.KnownBug{Name: "stall-near-capacity-refuses-lookups"}, func() error {
		if refusalCount != 0 {
			return fmt.Errorf("%d calls of reads are refused after the stall, expected none", refusalCount)
		}
		return nil
	})
}
