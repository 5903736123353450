package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// requestsPerPermit requests of a batch take about as much CPU time as one single call.
	requestsPerPermit = 2
	// A batch that is answered within quickBatchDuration has met no long queue for the gateway's processors.
	quickBatchDuration = OverloadWait
)

// batchQueue serializes the starts of batches.
type batchQueue struct {
	// turn is held from the start of a batch until its permits, whose number debts carries, have been taken.
	turn  *semaphore.Weighted
	debts chan int
	// hasDebt is set while those permits are being taken.
	hasDebt atomic.Bool
}

func newBatchQueue() *batchQueue {
	return &batchQueue{turn: semaphore.NewWeighted(1), debts: make(chan int, 1)}
}

// AdmitBatch reports whether a call with requestCount requests may start within the wait limit,
// of which it has used waited for its first permit. It returns the whole wait.
//
// A batch starts at once and takes its further permits afterwards, while the next batch waits. So
// an idle gateway delays no batch, and single calls compete with only one of them for each permit.
func (l *Limiter) AdmitBatch(ctx context.Context, requestCount int, waited time.Duration) (_ time.Duration, isAdmitted bool) {
	return l.admitToQueue(ctx, l.batches, requestCount, waited)
}

// AdmitLookupBatch is AdmitBatch for lookups. They wait only for each other, and their expiry does not lower the wait limit.
func (l *Limiter) AdmitLookupBatch(ctx context.Context, requestCount int, waited time.Duration) (_ time.Duration, isAdmitted bool) {
	return l.admitToQueue(ctx, l.lookupBatches, requestCount, waited)
}

func (l *Limiter) admitToQueue(ctx context.Context, queue *batchQueue, requestCount int, waited time.Duration) (_ time.Duration, isAdmitted bool) {
	if requestCount < requestsPerPermit {
		return waited, true
	}
	startedAt := time.Now().Add(-waited)
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(l.getWaitLimit()))
	defer cancel()
	if !queue.turn.TryAcquire(1) && queue.turn.Acquire(ctx, 1) != nil {
		if queue == l.batches && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			l.recordExpiry()
		}
		return time.Since(startedAt), false
	}
	queue.debts <- requestCount / requestsPerPermit
	return time.Since(startedAt), true
}

// countBonusPermits lets the number of running batches grow by a quarter while they are quick and a later one lacks permits.
// A gateway that shares its core wakes up to a long run queue at any load, and so gets few permits for spare CPU.
func (l *Limiter) countBonusPermits(requestCount int, latency time.Duration) int {
	if latency > quickBatchDuration || !l.batches.hasDebt.Load() {
		return 0
	}
	return requestCount / requestsPerPermit / 2
}

// collectBatchDebts takes the permits of each admitted batch of queue, until ctx ends.
func (l *Limiter) collectBatchDebts(ctx context.Context, queue *batchQueue) {
	for {
		select {
		case debt := <-queue.debts:
			queue.hasDebt.Store(true)
			for debt > 0 && ctx.Err() == nil {
				if l.takePermit() || l.awaitPermit(ctx) {
					debt--
				}
			}
			queue.hasDebt.Store(false)
			queue.turn.Release(1)
		case <-ctx.Done():
			return
		}
	}
}

// awaitPermit returns false if it has only asked for permits, or if ctx has ended.
func (l *Limiter) awaitPermit(ctx context.Context) bool {
	select {
	case <-l.permits:
		return true
	case l.demand <- struct{}{}:
	case <-ctx.Done():
	}
	return false
}
