package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

const modelPayoutSize = 340

func (m *queueModel) addPayouts(client *modelClient, payoutCount int) *call {
	return m.addCall(client, protocol.KindRequests, load{requestCount: payoutCount, byteCount: payoutCount * modelPayoutSize})
}

// Each client sends its unsent payouts again a second after its call has ended. The first client sends ten small calls a second.
func TestBurstOfLargeCallsIsSignedAtCapacityAndDelaysNoQuietClient(t *testing.T) {
	const clientCount, payoutCount = 40, 15_000
	for capacity, maxQuietLatency := range map[int]time.Duration{50_000: time.Second, 20_000: 2 * time.Second} {
		m := newQueueModel(1 + clientCount)
		m.envelopeCost, m.clients[0].rates[classWrite] = credit.EnvelopeCost, 100
		busy, startedAt := m.clients[1:], m.now
		calls := make([]*call, clientCount)
		for i, client := range busy {
			calls[i] = m.addPayouts(client, payoutCount)
		}
		// Envelopes of 500 payouts would take this long at the full capacity.
		minDuration := time.Duration(clientCount*payoutCount/500*(500+credit.EnvelopeCost)) * time.Second / time.Duration(capacity)
		for m.getResults(classLargeWrite).totalAnswerCount+m.getResults(classWrite).totalAnswerCount-len(m.clients[0].latencies[classWrite])*callLoad.requestCount < clientCount*payoutCount {
			if m.now.Sub(startedAt) > minDuration*3/2 {
				t.Fatalf("at %d/s, %d payouts are answered after %v, expected all", capacity, m.answerCount, m.now.Sub(startedAt))
			}
			m.runLoad(500*time.Millisecond, capacity)
			for i, ended := range calls {
				if ended.verdict == verdictCutOff && m.now.Sub(ended.sendDeadline) > 2*time.Second {
					calls[i] = m.addPayouts(busy[i], ended.getUnadmittedLoad().requestCount)
				}
			}
		}
		if quiet := m.getResults(classWrite); m.clients[0].refusalCounts[classWrite] > 0 || m.longestLatency > 9*time.Second || quiet.longestLatency > maxQuietLatency {
			t.Errorf("at %d/s, the quiet client got %d refusals and a latency of %v, and a sent payout took %v, expected none, at most %v and at most 9s",
				capacity, m.clients[0].refusalCounts[classWrite], quiet.longestLatency, m.longestLatency, maxQuietLatency)
		}
	}
}

func TestSoleClientSendsTheLargestBatchOfPayoutsAtOnce(t *testing.T) {
	if m := newQueueModel(1); !m.isAdmittedAtOnce(load{requestCount: 15_000, byteCount: 15_000 * modelPayoutSize}) {
		t.Errorf("the batch has to wait with %+v in flight", m.clients[0].admission.getInFlight())
	}
}

func TestBatchOfLargeMessagesDoesNotFillTheLinks(t *testing.T) {
	m := newQueueModel(1)
	m.isAdmittedAtOnce(load{requestCount: 15_000, byteCount: 45_000_000})
	if byteCount := m.clients[0].admission.getInFlight().byteCount; byteCount == 0 || byteCount > 7<<20 {
		t.Errorf("%d bytes are in flight, expected 1 to 7 MiB", byteCount)
	}
}

func TestSmallerLargeCallTakesTurnsWithAStartedOne(t *testing.T) {
	const capacity = 4000
	m := newQueueModel(1)
	size := load{requestCount: 15_000, byteCount: 45_000_000}
	first, second := m.addCall(m.clients[0], protocol.KindRequests, size), m.addCall(m.clients[0], protocol.KindRequests, size)
	m.runLoad(500*time.Millisecond, capacity)
	smaller := m.addPayouts(m.clients[0], 1000)
	m.runLoad(time.Second, capacity)
	if len(smaller.items) > 0 || len(first.items) == 0 || second.admittedLoad.requestCount > 0 {
		t.Errorf("the calls have %d, %d and %d requests admitted, expected a part of the first, none of the second and all of the smaller one",
			first.admittedLoad.requestCount, second.admittedLoad.requestCount, smaller.admittedLoad.requestCount)
	}
}

func TestCallThatExpiresBehindAnotherIsOverloadedUnlessTheClusterStalls(t *testing.T) {
	for _, capacity := range []int{0, 1000} {
		m := newQueueModel(1)
		size := load{requestCount: 15_000, byteCount: 45_000_000}
		first, second := m.addCall(m.clients[0], protocol.KindRequests, size), m.addCall(m.clients[0], protocol.KindRequests, size)
		m.runLoad(7100*time.Millisecond, capacity)
		if first.verdict != verdictCutOff || second.verdict != verdictExpired || m.countWaiting() != 0 {
			t.Errorf("at %d/s the verdicts are %d and %d, and %d requests wait, expected %d, %d and none", capacity, first.verdict, second.verdict, m.countWaiting(), verdictCutOff, verdictExpired)
		}
		if isAnswering := m.clients[0].admission.isAnswering(m.now); isAnswering != (capacity > 0) {
			t.Errorf("at %d/s the cluster counts as answering: %t", capacity, isAnswering)
		}
	}
}
