package client

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// The schedule of BenchmarkFaultOnset: one call of 12 requests each millisecond.
const (
	onsetCallSize    = 12
	onsetWarmupCalls = 3000
	onsetWindowCalls = 10000
)

// BenchmarkFaultOnset measures the SDK's part of the tail latency at 12,000
// requests/s. The fake cluster answers after a fixed latency ±10%. At the onset,
// ordering stalls for one such latency and two coordinators turn faulty.
func BenchmarkFaultOnset(b *testing.B) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		for _, faultName := range []string{"none", "paused", "silent", "slow", "false_receipt"} {
			b.Run(fmt.Sprint(latency, "/", faultName), func(b *testing.B) {
				for b.Loop() {
					measureOnset(b, latency, faultName)
				}
			})
		}
	}
}

func measureOnset(b *testing.B, latency time.Duration, faultName string) {
	c := startCluster(b)
	startedAt := time.Now()
	onset := startedAt.Add(onsetWarmupCalls * time.Millisecond)
	delayAnswer := func(factor float64, behave behavior) behavior {
		return func(request *wire.ClientRequest, answerHonestly func() *wire.Results) *wire.ClientResponse {
			half := time.Duration(float64(latency) / 2 * factor * (0.9 + 0.2*rand.Float64()))
			time.Sleep(half)
			if time.Now().After(onset) {
				time.Sleep(time.Until(onset.Add(latency)))
			}
			time.Sleep(half)
			return behave(request, answerHonestly)
		}
	}
	c.setBehavior(protocol.AllParties, delayAnswer(1, behaveHonestly))
	time.AfterFunc(time.Until(onset), func() {
		switch faultName {
		case "paused":
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.paused = firstTwo
		case "silent":
			c.setBehavior(firstTwo, omitResponse)
		case "slow":
			c.setBehavior(firstTwo, delayAnswer(1.6, behaveHonestly))
		case "false_receipt":
			c.setBehavior(firstTwo, delayAnswer(1, modifyResults(func(results *wire.Results) { results.Salts[0] ^= 1 })))
		}
	})

	latencies := make([]float64, onsetWarmupCalls+2*onsetWindowCalls)
	var calls sync.WaitGroup
	for call := range latencies {
		scheduledAt := startedAt.Add(time.Duration(call) * time.Millisecond)
		time.Sleep(time.Until(scheduledAt))
		calls.Go(func() {
			requests := make([]Request, onsetCallSize)
			for i := range requests {
				requests[i] = newRequest(fmt.Sprint(call, "-", i))
			}
			results, err := c.client.SignBatch(b.Context(), requests)
			latencies[call] = time.Since(scheduledAt).Seconds() * 1000
			if err != nil || results[0].Err != nil {
				latencies[call] = math.Inf(1)
			}
		})
	}
	calls.Wait()
	getP99 := func(firstCall int) float64 {
		return slices.Sorted(slices.Values(latencies[firstCall:][:onsetWindowCalls]))[onsetWindowCalls*99/100]
	}
	envelopeCount := c.countEnvelopes()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(getP99(onsetWarmupCalls-1000), "onset-p99-ms")
	b.ReportMetric(getP99(onsetWarmupCalls+onsetWindowCalls), "later-p99-ms")
	b.ReportMetric(float64(len(c.listSubmits())-envelopeCount), "resends")
	b.ReportMetric(float64(envelopeCount)/time.Since(startedAt).Seconds(), "envelopes/s")
}
