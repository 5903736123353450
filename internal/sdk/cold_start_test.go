package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
)

// measureColdStart returns the p99 of the first second of one client's load, at 80% of the capacity.
// The client states linkDelay for the first 300 ms.
func measureColdStart(t *testing.T, linkDelay time.Duration) time.Duration {
	t.Helper()
	const rate, capacity = 30_000, 37_500
	m := newQueueModel(1)
	m.linkDelay = linkDelay
	m.runWrites(300*time.Millisecond, rate, capacity)
	m.linkDelay = 0
	m.runLoad(700*time.Millisecond, capacity)
	m.runWrites(3*time.Second, 0, capacity)
	results := m.takeResults()
	if results.totalAnswerCount != rate {
		t.Fatalf("a link delay of %v gave %d answers and %d refusals, expected %d answers", linkDelay, results.totalAnswerCount, results.refusalCount, rate)
	}
	return results.p99
}

func TestColdStartWithDelayedPingsKeepsLatency(t *testing.T) {
	// The release 9c60989 measured 259 to 320 ms on real links of 100 Mbit/s.
	const maxP99, linkDelay = 350 * time.Millisecond, 50 * time.Millisecond
	if p99 := measureColdStart(t, 0); p99 > maxP99-linkDelay {
		t.Fatalf("the first second has a p99 of %v without a link delay, expected at most %v", p99, maxP99-linkDelay)
	}
	for _, delay := range []time.Duration{linkDelay, 3 * linkDelay} {
		if p99 := measureColdStart(t, delay); p99 > maxP99 {
			t.Errorf("the first second has a p99 of %v with a link delay of %v, expected at most %v", p99, delay, maxP99)
		}
	}
}

// newManyClientModel has 400 idle clients of 16 submitters. The delays are those of parties that are about half busy.
func newManyClientModel(capacity int) *queueModel {
	const clientCount, submitterCount = 400, 16
	m := newQueueModel(0)
	for i := range clientCount {
		m.addClient(fmt.Sprint("submitter-", i%submitterCount)).arrivals[classWrite] = float64(i % callLoad.requestCount)
	}
	m.envelopeCost, m.signingDelay, m.linkDelay, m.intakeDuration = credit.EnvelopeCost, 100*time.Millisecond, 20*time.Millisecond, 2*time.Millisecond
	m.runLoad(time.Second, capacity)
	return m
}

func TestManyClientsStartAtTheTargetRateWithoutRefusal(t *testing.T) {
	const rate, capacity = 100_000, 160_000
	m := newManyClientModel(capacity)
	m.runWrites(4*time.Second, rate, capacity)
	requireNoRefusal(t, m, 2*time.Second-1)
	m.runLoad(3*time.Second, capacity)
	requireNoRefusal(t, m, 850*time.Millisecond)
}

func TestGatewayStartsBesideManyClientsOfItsSubmitterWithoutRefusal(t *testing.T) {
	const clientRate, gatewayRate, capacity = 88_000, 3000, 160_000
	for _, startDelay := range []time.Duration{0, 5 * time.Second} {
		m := newManyClientModel(capacity)
		m.runWrites(startDelay, clientRate, capacity)
		m.addClient("submitter-0").rates[classWrite] = gatewayRate
		m.runLoad(5*time.Second, capacity)
		requireNoRefusal(t, m, 2*time.Second-1, int(startDelay.Seconds()))
	}
}

func TestGatewayStartsWithManyClientsNearCapacityWithoutRefusal(t *testing.T) {
	const clientRate, gatewayRate, capacity = 88_000, 3000, 125_000
	m := newManyClientModel(capacity)
	m.setWriteRate(clientRate)
	m.addClient("submitter-0").rates[classWrite] = gatewayRate
	m.runLoad(5*time.Second, capacity)
	requireNoRefusal(t, m, 2*time.Second-1)
}

// The rates and delays are those of a run on separate machines, in which the gateways refused about 10,000 calls.
func TestGatewaysStartWithManyClientsOnSlowPartiesWithoutRefusal(t *testing.T) {
	const clientRate, gatewayRate, gatewayCount, capacity = 60_000, 2500, 4, 125_000
	m := newManyClientModel(capacity)
	m.baseLatency, m.signingDelay = 300*time.Millisecond, 170*time.Millisecond
	m.setWriteRate(clientRate)
	for range gatewayCount {
		m.addClient("gateways").rates[classWrite] = gatewayRate
	}
	m.runLoad(8*time.Second, capacity)
	requireNoRefusal(t, m, 2200*time.Millisecond)
}
