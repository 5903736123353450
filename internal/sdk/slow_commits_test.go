package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/credit"
)

// The tests of this file have clusters with spare capacity, whose commits take up to 2 s.

func TestClientsAdaptToAnyBaseLatency(t *testing.T) {
	for clientCount, capacity := range map[int]int{1: 100_000, 2: 45_000, 4: 45_000} {
		for _, latency := range baseLatencies {
			m := newQueueModel(clientCount)
			m.runWrites(3*time.Second, 12_000, capacity)
			m.baseLatency = latency
			m.runLoad(15*time.Second, capacity)
			m.takeResults()
			m.runLoad(10*time.Second, capacity)
			requireNoRefusal(t, m, latency+100*time.Millisecond, clientCount, int(latency.Milliseconds()))
			m.runLoad(20*time.Second, capacity)
			requireNoRefusal(t, m, latency+100*time.Millisecond, clientCount, int(latency.Milliseconds()))
		}
	}
}

func TestBusyClientAdaptsToTheBaseLatencyBesideAQuietOne(t *testing.T) {
	m := newQueueModel(2)
	m.baseLatency = 1600 * time.Millisecond
	m.clients[0].rates[classWrite], m.clients[1].rates[classWrite] = 12_000, 100
	m.runLoad(15*time.Second, 100_000)
	m.takeResults()
	m.runLoad(30*time.Second, 100_000)
	requireNoRefusal(t, m, m.baseLatency+100*time.Millisecond)
}

func TestReadsBesideSlowCommitsNeitherStarveNorDelayWrites(t *testing.T) {
	for _, readRate := range []int{1000, 30_000} {
		m := newQueueModel(1)
		m.baseLatency = 400 * time.Millisecond
		m.runWrites(5*time.Second, 12_000, 30_000)
		m.clients[0].rates[classRead] = readRate
		m.runLoad(10*time.Second, 30_000)
		if count := m.getResults(classRead).totalAnswerCount; count < 500 {
			t.Errorf("got %d reads in 10s at %d/s, expected at least 500", count, readRate)
		}
		requireNoRefusal(t, m, 600*time.Millisecond, readRate)
	}
}

// A paused host waits for processors at any load, so a smaller grant would shorten nothing.
func TestPausedHostsCauseNoRefusalOfASmallLoad(t *testing.T) {
	m := newQueueModel(1)
	m.envelopeCost = credit.EnvelopeCost
	m.runWrites(3*time.Second, 1500, 20_000)
	m.baseLatency, m.intakeDuration = 1300*time.Millisecond, 60*time.Millisecond
	m.runLoad(20*time.Second, 20_000)
	requireNoRefusal(t, m, 2*time.Second-1)
}

// Retransmissions delay the pings, the commits and the signing at any load, so a smaller grant would shorten none of them.
func TestPacketLossCausesNoRefusalOfASmallLoad(t *testing.T) {
	m := newQueueModel(4)
	m.envelopeCost = credit.EnvelopeCost
	m.runWrites(3*time.Second, 1500, 20_000)
	m.baseLatency, m.signingDelay, m.linkDelay = 600*time.Millisecond, 500*time.Millisecond, 150*time.Millisecond
	m.runLoad(20*time.Second, 20_000)
	requireNoRefusal(t, m, 2*time.Second-1)
}
