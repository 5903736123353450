package sdk

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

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
// the signers. Admission cannot charge them, because their size is unknown until they are read.
type messageBudget struct {
	reading, signing byteBudget
	// expectedSize is the mean size of the messages that were read last.
	expectedSize atomic.Int64
}

func newMessageBudget() *messageBudget {
	b := new(messageBudget)
	b.reading.limit, b.reading.available = maxReadingBytes, semaphore.NewWeighted(maxReadingBytes)
	b.signing.limit, b.signing.available = maxSigningBytes, semaphore.NewWeighted(maxSigningBytes)
	b.expectedSize.Store(protocol.MaxMessageSize)
	return b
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
	b.expectedSize.Store(int64(byteCount / max(len(messages), 1)))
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
