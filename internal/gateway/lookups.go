package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentLookups bounds the goroutines of one call. The SDK merges their lookups.
	maxConcurrentLookups = 2048
	// lookupSize estimates a goroutine that waits for a lookup.
	lookupSize = 6 << 10
	// lookupStallTimeout bounds how long lookups that make no progress, because they wait for an archive, delay
	// the other payouts of their call. It leaves those time for their receipts within 2 s.
	lookupStallTimeout = 1500 * time.Millisecond
	// archiveCheckInterval separates the checks for a wait for an archive after lookupStallTimeout.
	archiveCheckInterval = 50 * time.Millisecond
	// minSendTime is the end of a call's time that its lookups leave for sending the payouts whose lookups have ended.
	minSendTime = 2 * time.Second
	// minLookupWait lets the lookups finish after a stall of the cluster, which has delayed the other payouts too.
	minLookupWait = 250 * time.Millisecond
)

// estimateLookupSize counts the goroutines of lookupCount lookups, and the receipt that each may return.
func estimateLookupSize(lookupCount int) int64 {
	return int64(lookupCount*resultSize + min(lookupCount, maxConcurrentLookups)*lookupSize)
}

// lookupGroup runs the lookups of a call. A nil group has none.
type lookupGroup struct {
	cancel    context.CancelFunc
	startedAt time.Time
	// maxDuration ends minSendTime before the call does, but is at least half of its remaining time.
	maxDuration time.Duration
	// archiveWaitCount is that of the call's lookupCache.
	archiveWaitCount *atomic.Int64
	// progress is the time from startedAt to the end of the latest lookup.
	progress atomic.Int64
	// firstEnded is closed when one lookup has ended, and allEnded when all have.
	firstEnded, allEnded chan struct{}
}

// startLookups calls lookUp with each of payouts, which belong to it until waitForLookups or stopLookups returns.
// ctx must have a deadline. A lookup whose turn comes after half of the remaining time gets a context
// that has ended, since sending the payouts can take as long as their lookups did.
func (l *lookupCache) startLookups(ctx context.Context, payouts []*privatePayout, lookUp func(context.Context, *privatePayout)) *lookupGroup {
	if len(payouts) == 0 {
		return nil
	}
	deadline, _ := ctx.Deadline()
	remaining := time.Until(deadline)
	g := &lookupGroup{
		startedAt: time.Now(), maxDuration: max(remaining-minSendTime, remaining/2), archiveWaitCount: &l.archiveWaitCount,
		firstEnded: make(chan struct{}), allEnded: make(chan struct{}),
	}
	ctx, g.cancel = context.WithCancel(ctx)
	go func() {
		defer close(g.allEnded)
		expired, cancel := context.WithCancel(ctx)
		cancel()
		var group errgroup.Group
		group.SetLimit(maxConcurrentLookups)
		for _, p := range payouts {
			group.Go(func() error {
				if time.Since(g.startedAt) > remaining/2 {
					lookUp(expired, p)
					return nil
				}
				lookUp(ctx, p)
				if g.progress.Swap(int64(max(time.Since(g.startedAt), 1))) == 0 {
					close(g.firstEnded)
				}
				return nil
			})
		}
		_ = group.Wait()
	}()
	return g
}

// waitForLookups returns when all lookups have ended. It stops them after lookupStallTimeout without progress while one waits
// for an archive, or after maxDuration, but only once they delay another payout: one outside the group if delaysOthers is set, or one whose lookup has ended.
func (g *lookupGroup) waitForLookups(delaysOthers bool) {
	if g == nil {
		return
	}
	defer g.stopLookups()
	if !delaysOthers {
		<-g.firstEnded
	}
	for remaining := minLookupWait; remaining > 0; remaining = g.computeRemainingWait() {
		select {
		case <-g.allEnded:
			return
		case <-time.After(remaining):
		}
	}
}

// computeRemainingWait returns the time until the next check, which is not positive if the lookups must stop.
func (g *lookupGroup) computeRemainingWait() time.Duration {
	elapsed := time.Since(g.startedAt)
	remaining := time.Duration(g.progress.Load()) + lookupStallTimeout - elapsed
	if g.archiveWaitCount.Load() == 0 {
		// The lookups wait for the parties, as a payout does in a stall.
		remaining = max(remaining, archiveCheckInterval)
	}
	return min(remaining, g.maxDuration-elapsed)
}

func (g *lookupGroup) stopLookups() {
	if g != nil {
		g.cancel()
		<-g.allEnded
	}
}
