package admission

import (
	"context"
	"errors"
	"time"
)

const (
	// requestsPerPermit requests of a batch take about as much CPU time as one single call.
	requestsPerPermit = 2
	// A batch that is answered within quickBatchDuration has met no long queue for the gateway's processors.
	quickBatchDuration = OverloadWait
)

// AdmitBatch reports whether a call with requestCount requests may start within the wait limit,
// of which it has used waited for its first permit. It returns the whole wait.
//
// A batch starts at once and takes its further permits afterwards, while the next batch waits. So
// an idle gateway delays no batch, and single calls compete with only one of them for each permit.
func (l *Limiter) AdmitBatch(ctx context.Context, requestCount int, waited time.Duration) (_ time.Duration, isAdmitted bool) {
	if requestCount < requestsPerPermit {
		return waited, true
	}
	startedAt := time.Now().Add(-waited)
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(l.getWaitLimit()))
	defer cancel()
	if !l.batchTurn.TryAcquire(1) && l.batchTurn.Acquire(ctx, 1) != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			l.recordExpiry()
		}
		return time.Since(startedAt), false
	}
	l.batchDebts <- requestCount / requestsPerPermit
	return time.Since(startedAt), true
}

// countBonusPermits lets the number of running batches grow by a quarter while they are quick and a later one lacks permits.
// A gateway that shares its core wakes up to a long run queue at any load, and so gets few permits for spare CPU.
func (l *Limiter) countBonusPermits(requestCount int, latency time.Duration) int {
	if latency > quickBatchDuration || !l.hasBatchDebt.Load() {
		return 0
	}
	return requestCount / requestsPerPermit / 2
}

// collectBatchDebts takes the permits of each admitted batch, until ctx ends.
func (l *Limiter) collectBatchDebts(ctx context.Context) {
	for {
		select {
		case debt := <-l.batchDebts:
			l.hasBatchDebt.Store(true)
			for debt > 0 && ctx.Err() == nil {
				if l.takePermit() || l.awaitPermit(ctx) {
					debt--
				}
			}
			l.hasBatchDebt.Store(false)
			l.batchTurn.Release(1)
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
