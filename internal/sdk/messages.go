package sdk

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// maxSigningMessageBytes exceeds the messages of one job. Each is sent to four signers, which
// takes 0.2 s on seven links of 100 Mbit/s.
const maxSigningMessageBytes = 4 << 20

// messageBudget bounds the logged messages that lookups and cancellations send to the signers.
// Admission cannot charge them, because their size is unknown until they are read.
type messageBudget struct {
	signingBytes *semaphore.Weighted
	// pendingBytes also counts the messages that wait for signingBytes.
	pendingBytes atomic.Int64
}

// reserveBytes returns nil if ctx ends.
func (b *messageBudget) reserveBytes(ctx context.Context, byteCount int64) (release func()) {
	b.pendingBytes.Add(byteCount)
	if b.signingBytes.Acquire(ctx, byteCount) != nil {
		b.pendingBytes.Add(-byteCount)
		return nil
	}
	return func() {
		b.signingBytes.Release(byteCount)
		b.pendingBytes.Add(-byteCount)
	}
}

// hasBacklog reports whether further lookups would only wait.
func (b *messageBudget) hasBacklog() bool { return b.pendingBytes.Load() > maxSigningMessageBytes }
