package transfer

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// simulateLink keeps the window of ranges open for duration, on a link that carries one in each
// transferTime. It returns the link's utilization in the second half, and the last range's wait for the link.
func simulateLink(service *Service, roundTrip, transferTime, duration time.Duration) (utilization float64, queueDelay time.Duration) {
	var arrivals []time.Time
	var idleAt time.Time
	start, arrivedCount := time.Now(), 0
	for time.Since(start) < duration {
		for len(arrivals) < service.GetRangeWindow() {
			queueDelay = max(time.Until(idleAt), 0)
			idleAt = time.Now().Add(queueDelay + transferTime)
			arrivals = append(arrivals, idleAt.Add(roundTrip))
		}
		time.Sleep(time.Until(arrivals[0]))
		arrivals = arrivals[1:]
		service.recordEnvelopes([]*protocol.Envelope{{}})
		if time.Since(start) > duration/2 {
			arrivedCount++
		}
	}
	return float64(arrivedCount) * float64(transferTime) / float64(duration/2), queueDelay
}

// A range of payouts has about 70 kB.
func TestWindowFillsTheLinkWithABoundedQueue(t *testing.T) {
	for name, link := range map[string]struct{ roundTrip, transferTime, duration time.Duration }{
		"12 Mbit/s":            {30 * time.Millisecond, 47 * time.Millisecond, 10 * time.Second},
		"100 Mbit/s":           {30 * time.Millisecond, 5600 * time.Microsecond, 600 * time.Millisecond},
		"1 Gbit/s":             {30 * time.Millisecond, 560 * time.Microsecond, 600 * time.Millisecond},
		"100 Mbit/s at 350 ms": {350 * time.Millisecond, 5600 * time.Microsecond, 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := New(discardLogger, nil)
			receiveResponses(service, link.roundTrip)
			// Two faulty peers report a distance that would allow a long queue.
			service.peers[1].leastRoundTrip, service.peers[2].leastRoundTrip = maxSample, maxSample
			service.peers[1].hostDelay, service.peers[2].hostDelay = maxSample, maxSample
			utilization, queueDelay := simulateLink(service, link.roundTrip, link.transferTime, link.duration)
			maxQueueDelay := link.roundTrip + 20*time.Millisecond + minRangeWindow*link.transferTime
			if utilization < 0.95 || queueDelay > maxQueueDelay {
				t.Errorf("%s: the utilization is %.2f with a queue of %s, expected at least 0.95 with at most %s", name, utilization, queueDelay, maxQueueDelay)
			}
			time.Sleep(10 * time.Second)
			if actual := service.GetRangeWindow(); actual != minRangeWindow {
				t.Errorf("%s: the window is %d after 10 s without a range, expected %d", name, actual, minRangeWindow)
			}
		})
	}
}

// checkRateOnBusyHosts delays each range by 80 ms, whatever the window, and the probes before them by probeDelay.
func checkRateOnBusyHosts(t *testing.T, probeDelay time.Duration) (err error) {
	const roundTrip, hostDelay, transferTime = 30 * time.Millisecond, 80 * time.Millisecond, 560 * time.Microsecond
	synctest.Test(t, func(*testing.T) {
		service := New(discardLogger, nil)
		receiveResponses(service, roundTrip, roundTrip+probeDelay)
		if utilization, _ := simulateLink(service, roundTrip+hostDelay, transferTime, 4*time.Second); utilization < 0.95 {
			err = fmt.Errorf("the utilization of 1 Gbit/s is %.2f, expected at least 0.95", utilization)
		}
	})
	return err
}

func TestWindowKeepsTheRateOnBusyHosts(t *testing.T) {
	assert.RequireNoError(t, checkRateOnBusyHosts(t, 80*time.Millisecond))
}

func TestWindowKeepsTheRateOnHostsThatBecomeBusyAfterTheProbes(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "catch-up-window-on-busy-hosts"}, func() error { return checkRateOnBusyHosts(t, 0) })
}

// A probe that meets a pause must not allow a long queue for the whole catch-up.
func TestHostDelayWidensTheWindowByAtMost80Milliseconds(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		service := New(discardLogger, nil)
		receiveResponses(service, roundTrip, time.Second)
		if actual := service.getTargetLatency(); actual != 2*roundTrip+100*time.Millisecond {
			t.Errorf("the target latency is %s, expected two round trips and 100 ms", actual)
		}
	})
}

func TestFetchAfterAnIdleTimeProbesTheHostsDelay(t *testing.T) {
	const hostDelay = 80 * time.Millisecond
	var isBusy atomic.Bool
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 1, 1, 1)
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) {
		serveAltered(conn, chain, func(*wire.StoreResponse) bool {
			if isBusy.Load() {
				time.Sleep(hostDelay)
			}
			return true
		})
	})
	waitUntilAnswered(t, client)
	// Only the probes of the fetch may count, however busy this host was at the first ones.
	client.mutex.Lock()
	for i := range client.peers {
		client.peers[i].leastRoundTrip, client.peers[i].latency, client.peers[i].measuredAt = time.Microsecond, 0, time.Time{}
	}
	client.mutex.Unlock()
	isBusy.Store(true)
	assert.RequireValue(client.NewHeaderReader(identities.Genesis).FetchHeaders(t.Context(), 1))
	waitUntilAnswered(t, client)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if actual := client.getTargetLatency(); actual < hostDelay {
		t.Errorf("the target latency is %s, expected at least the hosts' delay of %s", actual, hostDelay)
	}
}

// waitUntilAnswered returns once client has no open request.
func waitUntilAnswered(t *testing.T, client *Service) {
	t.Helper()
	hasOpenRequest := func() bool {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return slices.ContainsFunc(client.peers[:], func(p peer) bool { return len(p.open) > 0 })
	}
	for start := time.Now(); hasOpenRequest(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("a request is unanswered after a minute")
		}
	}
}

func TestProbesBehindRangesDoNotWidenTheWindow(t *testing.T) {
	const roundTrip, transferTime = 30 * time.Millisecond, 5600 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		service := New(discardLogger, nil)
		receiveResponses(service, roundTrip)
		_, queueDelay := simulateLink(service, roundTrip, transferTime, time.Second)
		receiveResponses(service, roundTrip+queueDelay)
		if actual := service.getTargetLatency(); actual != 2*roundTrip+20*time.Millisecond {
			t.Errorf("the target latency is %s after probes that waited %s for the link, expected two round trips and 20 ms", actual, queueDelay)
		}
	})
}

func TestRangesThatWaitForACoreLeaveTheWindowOpen(t *testing.T) {
	const arrivedCount = 40
	synctest.Test(t, func(t *testing.T) {
		service := New(discardLogger, nil)
		released := make(chan struct{})
		for range arrivedCount {
			go service.RunRangeWork(func() { <-released })
		}
		synctest.Wait()
		busyWindow := service.GetRangeWindow()
		close(released)
		synctest.Wait()
		if idleWindow := service.GetRangeWindow(); busyWindow != minRangeWindow+arrivedCount || idleWindow != minRangeWindow {
			t.Errorf("the window is %d beside %d arrived ranges and then %d, expected %d and %d", busyWindow, arrivedCount, idleWindow, minRangeWindow+arrivedCount, minRangeWindow)
		}
	})
}
