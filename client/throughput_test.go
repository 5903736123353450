package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/test/assert"
)

// BenchmarkThroughput measures the highest rate of one Client, which verifies
// every receipt. The fake replicas in the same process replay signatures of one
// key under one checkpoint, so real traffic costs the client somewhat more.
func BenchmarkThroughput(b *testing.B) {
	const loggedCount, inFlightCount = 4000, 8000
	c := startCluster(b)
	requests := make([]Request, loggedCount)
	for i := range requests {
		requests[i] = Request{RequestID: fmt.Sprint(i), KeyID: testKeyID, Message: bytes.Repeat(fmt.Appendf(nil, "%06d", i%100), 50)}
	}
	_, err := c.client.SignBatch(b.Context(), requests)
	assert.RequireNoError(b, err)
	c.setBehavior(protocol.AllParties, c.newReplayBehavior())

	for _, batchSize := range []int{1, 1000} {
		b.Run(fmt.Sprint("batch_", batchSize), func(b *testing.B) {
			var sentCount atomic.Int64
			var callers sync.WaitGroup
			for range inFlightCount / batchSize {
				callers.Go(func() {
					for {
						offset := int(sentCount.Add(int64(batchSize))) - batchSize
						if offset >= b.N {
							return
						}
						results, err := c.client.SignBatch(b.Context(), requests[offset%loggedCount:][:batchSize])
						if err != nil || slices.ContainsFunc(results, func(result Result) bool { return result.Err != nil }) {
							b.Errorf("call at offset %d lacks a receipt; its error is %v", offset, err)
							return
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "receipts/s")
		})
	}
}

// newReplayBehavior answers envelopes of logged requests after 30 ms, without signing.
func (c *fakeCluster) newReplayBehavior() behavior {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	checkpoint := c.signCheckpoint(protocol.Quorum)
	return func(request *wire.ClientRequest, _ func() *wire.Results) *wire.ClientResponse {
		envelope, err := protocol.ParseEnvelope(request.GetSubmit().GetEnvelope())
		if err != nil || len(request.GetSubmit().Positions) > 0 {
			return failWith(wire.Failure_REASON_UNAVAILABLE)(request, nil)
		}
		time.Sleep(30 * time.Millisecond)
		results := &wire.Results{Checkpoint: checkpoint, Signatures: make([]byte, 0, len(envelope.Requests)*frost.SignatureSize)}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for position := range envelope.Requests {
			index := c.indexes[string(envelope.Requests[position].ID)]
			logged := &c.requests[index]
			results.Positions, results.Indexes = append(results.Positions, uint32(position)), append(results.Indexes, index)
			results.Entries, results.Salts = append(results.Entries, logged.entry), append(results.Salts, logged.salt...)
			results.Signatures = append(results.Signatures, c.signatures[string(logged.message)]...)
		}
		results.Proof, _ = multiproof.Build(c.fakeLog, slices.Compact(slices.Sorted(slices.Values(results.Indexes))), uint64(len(c.requests)))
		return answerWith(results)
	}
}
