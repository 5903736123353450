package ordering

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/test/assert"
)

// BenchmarkSmallEnvelopes submits envelopes of one request to five hosts at a fixed rate, with a round trip
// of 30 ms. It reports one host's CPU time for each envelope, and the median time until party 1 has applied one.
// It also counts the refused copies: at 5,000 a second, a stall of 0.8 s fills the submitter's quota of envelopes.
func BenchmarkSmallEnvelopes(b *testing.B) {
	for _, rate := range []int{1000, 5000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			c := startCluster(b)
			c.linkDelay.Store(int64(15 * time.Millisecond))
			envelopes, firstNotAfter := make([]*protocol.Envelope, b.N), getNotAfter()
			for i := range envelopes {
				// The lifetime starts at the due time, since a run can last longer than one lifetime.
				notAfter := firstNotAfter.Add(time.Duration(i) * time.Second / time.Duration(rate))
				builder := protocol.NewEnvelopeBuilder("backend")
				builder.AddRequest("0", "k", fmt.Append(nil, i))
				envelopes[i] = assert.RequireValue(protocol.ParseEnvelope(builder.Sign(identities.Genesis.ClusterID(), notAfter, submitterKey)))
			}
			const sampleInterval = 50
			latencies := make([]time.Duration, (b.N+sampleInterval-1)/sampleInterval)
			var running sync.WaitGroup
			var refusalCount atomic.Int64
			startedAt, startCPUTime := time.Now(), readCPUTime(b)
			b.ResetTimer()
			for i, envelope := range envelopes {
				dueAt := startedAt.Add(time.Duration(i) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(dueAt))
				for id := 1; id <= protocol.Quorum; id++ {
					running.Go(func() {
						if err := c.parties[id].host.Load().Submit(envelope); errors.Is(err, mempool.ErrFull) {
							refusalCount.Add(1)
						} else {
							c.checkNoError(err)
						}
					})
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
			b.ReportMetric(float64(refusalCount.Load()), "refusals")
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
