package sdk

import (
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxReadingBytes can all come from one party, whose link of 100 Mbit/s carries them in 80 ms.
	maxReadingBytes = 1 << 20
	// minReadSize is charged for an entry with its proof and a small message.
	minReadSize = 1 << 10
	// maxSigningBytes are each sent to four signers, which takes 0.1 s on seven such links.
	maxSigningBytes = 2 << 20
)

// messageBudget bounds the logged messages that lookups and cancellations read and send to
// the signers. Admission charges only their expected size, because the real one is unknown until they are read.
type messageBudget struct {
	reading, signing byteBudget
	// meanSize is that of the messages that were read last. expectedSize is the same, but starts
	// at the largest size. Lookups of unused IDs read nothing, and must not be charged for that.
	meanSize, expectedSize atomic.Int64
	// resultSize is the mean size for one request of the signing results that were received last. It is
	// small for a new payout, and includes an entry and a longer proof for a retry.
	resultSize atomic.Int64
}

func newMessageBudget() *messageBudget {
	b := new(messageBudget)
	b.reading.limit, b.reading.available = maxReadingBytes, semaphore.NewWeighted(maxReadingBytes)
	b.signing.limit, b.signing.available = maxSigningBytes, semaphore.NewWeighted(maxSigningBytes)
	b.expectedSize.Store(protocol.MaxMessageSize)
	return b
}

func (e *Engine) getMessageBudget(class callClass) *messageBudget {
	if class == classRead {
		return e.readMessages
	}
	return e.messages
}

func (v *envelope) getMessageBudget() *messageBudget {
	return v.engine.getMessageBudget(v.items[0].call.getClass())
}

// reserveReads returns nil if ctx ends.
func (b *messageBudget) reserveReads(ctx context.Context, readCount int) (release func()) {
	return b.reading.reserveBytes(ctx, int64(readCount)*max(b.expectedSize.Load(), minReadSize))
}

func (b *messageBudget) recordMessages(messages [][]byte) {
	byteCount := 0
	for _, message := range messages {
		byteCount += len(message)
	}
	size := int64(byteCount / max(len(messages), 1))
	b.meanSize.Store(size)
	b.expectedSize.Store(size)
}

// recordResults takes the smallest of a session's results, so that a faulty party cannot raise the cost.
func (b *messageBudget) recordResults(results []*wire.JobResult, requestCount int) {
	byteCount := math.MaxInt
	for _, result := range results {
		byteCount = min(byteCount, proto.Size(result))
	}
	b.resultSize.Store(int64(byteCount / requestCount))
}

// estimateResponseSize returns the bytes that a request of kind is charged for its response. A logged
// message counts twice, since it is read and then sent to the signers.
func (b *messageBudget) estimateResponseSize(kind protocol.EnvelopeKind) int {
	switch kind {
	case protocol.KindRequests:
		return int(b.resultSize.Load())
	case protocol.KindAllowances:
		return 0
	case protocol.KindKeys:
		return keyResultSize
	default:
		return minReadSize + 2*int(b.meanSize.Load())
	}
}

// hasBacklog reports whether further lookups would only wait.
func (b *messageBudget) hasBacklog() bool { return b.reading.hasBacklog() || b.signing.hasBacklog() }

type byteBudget struct {
	limit     int64
	available *semaphore.Weighted
	// pendingBytes also counts the reservations that wait.
	pendingBytes atomic.Int64
}

// reserveBytes returns nil if ctx ends. A reservation above the limit takes the whole budget.
func (b *byteBudget) reserveBytes(ctx context.Context, byteCount int64) (release func()) {
	b.pendingBytes.Add(byteCount)
	if b.available.Acquire(ctx, min(byteCount, b.limit)) != nil {
		b.pendingBytes.Add(-byteCount)
		return nil
	}
	return func() {
		b.available.Release(min(byteCount, b.limit))
		b.pendingBytes.Add(-byteCount)
	}
}

func (b *byteBudget) hasBacklog() bool { return b.pendingBytes.Load() > b.limit }
