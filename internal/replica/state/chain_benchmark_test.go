package state_test

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var benchmarkSpelling = flag.Int("spelling", -1, "position in receipt.ListUUIDSpellings of the request IDs of BenchmarkChain, or -1 for IDs that are no UUIDs")

// benchmarkRequestRate is the number of requests in a second of block time, which decides when snapshots are due.
const benchmarkRequestRate = 100_000

func formatBenchmarkID(blockNumber, position int) string {
	id := fmt.Sprintf("payout-%08d-%04d", blockNumber, position)
	if *benchmarkSpelling < 0 {
		return id
	}
	digest := sha256.Sum256([]byte(id))
	return receipt.ListUUIDSpellings(hex.EncodeToString(digest[:16]))[*benchmarkSpelling]
}

// BenchmarkChain measures all that a replica does from a received frame to a durable,
// applied block. Run it with -benchtime 1000000x, and with -cpu for the number of cores.
func BenchmarkChain(b *testing.B) {
	for _, requestsPerBlock := range []int{175, protocol.MaxEnvelopeRequests} {
		b.Run(fmt.Sprint(requestsPerBlock), func(b *testing.B) {
			n, keyIDs := newBenchmarkNode(b)
			frames := make([][]byte, b.N/requestsPerBlock+1)
			timestampsMS := make([]uint64, len(frames))
			for number := range frames {
				n.timestampMS += uint64(requestsPerBlock * 1000 / benchmarkRequestRate)
				timestampsMS[number] = n.timestampMS
				requests := make([]request, requestsPerBlock)
				for i := range requests {
					requests[i] = newPayout(formatBenchmarkID(number, i), keyIDs[(number+i)*7919%len(keyIDs)], "1250.00 EUR")
				}
				frames[number] = assert.RequireValue(protocol.ParseEnvelope(n.signRequests("backend", backendKey, requests...))).Frame
			}
			expectedSize := n.store.GetSize() + uint64(len(frames)*requestsPerBlock)
			b.ResetTimer()
			startCPUTime := measureCPUTime(b)
			longestStall := runChain(n, frames, timestampsMS)
			b.StopTimer()
			b.ReportMetric(float64(measureCPUTime(b)-startCPUTime)/float64(len(frames)*requestsPerBlock), "cpu-ns/request")
			b.ReportMetric(longestStall.Seconds()*1000, "stall-ms")
			if size := n.store.GetSize(); size != expectedSize {
				b.Fatalf("log has %d entries, expected %d", size, expectedSize)
			}
			b.ReportMetric(float64(len(frames)*requestsPerBlock)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	assert.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runChain applies one block for each frame. Once the last is durable, it returns the longest time between two.
func runChain(n *node, frames [][]byte, timestampsMS []uint64) (longestStall time.Duration) {
	lastAppliedAt := time.Now()
	parent := assert.RequireValue(n.store.ReadHeader(n.store.GetHeight())).Block
	lastHeight := parent.Height + uint64(len(frames))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	// The permits bound the blocks that are prepared and not applied.
	permits := make(chan struct{}, 8*runtime.GOMAXPROCS(0))
	discard := prometheus.ObserverFunc(func(float64) {})
	pipeline := chain.New(chain.Config{
		Store: n.store, Machine: n.Machine, Membership: identities.Genesis, ApplySeconds: discard, SyncSeconds: discard,
		OnApplied: func(chain.AppliedBlock) {
			longestStall, lastAppliedAt = max(longestStall, time.Since(lastAppliedAt)), time.Now()
			<-permits
		},
		OnDurable: func(block *protocol.Block) {
			if block.Height == lastHeight {
				cancel()
			}
		},
	}, parent)
	results := make(chan chan *state.Prepared, cap(permits))
	go func() {
		defer close(results)
		for _, frame := range frames {
			permits <- struct{}{}
			result := make(chan *state.Prepared, 1)
			results <- result
			go func() { result <- n.Prepare(assert.RequireValue(protocol.ParseFrame(frame))) }()
		}
	}()
	go func() {
		for result := range results {
			prepared := <-result
			parent = &protocol.Block{
				Version: parent.Version, Height: parent.Height + 1, Parent: parent.ComputeDigest(), TimestampMS: timestampsMS[0],
				Envelopes: []protocol.EnvelopeRef{{Digest: prepared.Envelope.Digest, Origin: 1, Size: uint32(len(prepared.Envelope.Bytes))}},
			}
			timestampsMS = timestampsMS[1:]
			pipeline.Append(protocol.FinalizedBlock{Block: parent}, []*state.Prepared{prepared})
		}
	}()
	assert.RequireNoError(n.t, pipeline.Run(ctx))
	return longestStall
}
