package ordering

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// BenchmarkSmallEnvelopes submits envelopes of one request to five hosts at a fixed rate, with a round trip
// of 30 ms. It reports one host's CPU time for each envelope, and the median time until party 1 has applied one.
func BenchmarkSmallEnvelopes(b *testing.B) {
	for _, rate := range []int{1000, 5000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			c := startCluster(b)
			c.linkDelay.Store(int64(15 * time.Millisecond))
			envelopes := make([]*protocol.Envelope, b.N)
			for i := range envelopes {
				envelopes[i] = assert.RequireValue(protocol.ParseEnvelope(signRequests(submitterKey, 1, fmt.Sprint(i))))
			}
			const sampleInterval = 50
			latencies := make([]time.Duration, (b.N+sampleInterval-1)/sampleInterval)
			var running sync.WaitGroup
			startedAt, startCPUTime := time.Now(), readCPUTime(b)
			b.ResetTimer()
			for i, envelope := range envelopes {
				dueAt := startedAt.Add(time.Duration(i) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(dueAt))
				for id := 1; id <= protocol.Quorum; id++ {
					running.Go(func() { c.checkNoError(c.parties[id].host.Load().Submit(envelope)) })
				}
				if i%sampleInterval == 0 {
					running.Go(func() {
						for !c.parties[1].host.Load().config.Machine.WasApplied(envelope.Digest) && time.Since(dueAt) < protocol.DefaultEnvelopeLifetime {
							time.Sleep(2 * time.Millisecond)
						}
						latencies[i/sampleInterval] = time.Since(dueAt)
					})
				}
			}
			running.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N*protocol.Quorum), "cpu-µs/envelope")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
