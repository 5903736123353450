package coordinator_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/delayproxy"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// startDistantCluster puts all parties but the coordinator's own at roundTrip,
// and waits for full pools.
func startDistantCluster(b *testing.B, roundTrip time.Duration) *cluster {
	c := startCluster(b, func(party protocol.PartyID, address string) string {
		if party == 1 {
			return address
		}
		proxy, err := delayproxy.Listen("127.0.0.1:0", address, delayproxy.Bottlenecks{})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(proxy.Close)
		proxy.SetRoundTrip(roundTrip)
		return proxy.GetAddress()
	})
	for _, party := range protocol.AllParties.Members() {
		c.waitForPoolDepth(party, wire.PoolCapacity)
	}
	return c
}

// runLoad signs rate requests a second, open loop, in one call every 10 ms. It
// returns the calls' latencies from their scheduled times.
func (c *cluster) runLoad(rate int, duration time.Duration, onStep func(elapsed time.Duration)) []time.Duration {
	const interval = 10 * time.Millisecond
	latencies := make([]time.Duration, duration/interval)
	var calls sync.WaitGroup
	start := time.Now()
	for i := range latencies {
		elapsed := time.Duration(i) * interval
		time.Sleep(elapsed - time.Since(start))
		onStep(elapsed)
		checkpoint, items := c.appendRequests(rate/int(time.Second/interval), 300)
		calls.Go(func() {
			if _, _, err := c.coordinator.Sign(c.t.Context(), checkpoint, items); err != nil {
				c.t.Error(err)
			}
			latencies[i] = time.Since(start) - elapsed
		})
	}
	calls.Wait()
	return latencies
}

func (c *cluster) reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
	b.ReportMetric(c.readMetric("sessions_total", "hedge")+c.readMetric("sessions_total", "retry"), "extra-sessions")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFaultOnset measures a 10-second window of one coordinator with a
// seventh of 12,000 requests/s. Two parties turn faulty after 2 seconds. Run it
// with -benchtime 1x.
func BenchmarkFaultOnset(b *testing.B) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond} {
		for _, fault := range []struct {
			name     string
			behavior behavior
		}{
			{"none", behaveHonestly}, {"silent", dropResponses}, {"slow", delayResponses(300 * time.Millisecond)},
			{"inside-hedge", delayResponses(roundTrip/2 + 10*time.Millisecond)}, {"refusing", refuseToSign}, {"invalid-share", corruptShares},
		} {
			b.Run(fmt.Sprintf("%s/%s", roundTrip, fault.name), func(b *testing.B) {
				c := startDistantCluster(b, roundTrip)
				c.reportLatencies(b, c.runLoad(1800, 10*time.Second, func(elapsed time.Duration) {
					if elapsed == 2*time.Second {
						c.setBehavior(fault.behavior, 3, 6)
					}
				}))
			})
		}
	}
}

// BenchmarkSustainedRate drives one coordinator for 5 seconds. Both cases keep
// 1,600 signatures in flight; the second tests the pools' depth with a fifth of
// the CPU. Run it with -benchtime 1x.
func BenchmarkSustainedRate(b *testing.B) {
	for _, load := range []struct {
		rate      int
		roundTrip time.Duration
	}{{20_000, 80 * time.Millisecond}, {4_000, 400 * time.Millisecond}} {
		b.Run(fmt.Sprintf("%d/%s", load.rate, load.roundTrip), func(b *testing.B) {
			c := startDistantCluster(b, load.roundTrip)
			c.reportLatencies(b, c.runLoad(load.rate, 5*time.Second, func(time.Duration) {}))
		})
	}
}
