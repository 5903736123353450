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
	// lookupStallTimeout bounds how long lookups that make no progress, such as those that wait for an archive, delay
	// the other payouts of their call. It leaves those time for their receipts within 2 s.
	lookupStallTimeout = 1500 * time.Millisecond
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
	// maxDuration is half of the call's remaining time. The other half is for sending the payouts whose lookups have ended.
	maxDuration time.Duration
	// progress is the time from startedAt to the end of the latest lookup.
	progress atomic.Int64
	// firstEnded is closed when one lookup has ended, and allEnded when all have.
	firstEnded, allEnded chan struct{}
}

// startLookups calls lookUp with each of payouts, which belong to it until waitForLookups or stopLookups returns.
// ctx must have a deadline.
func startLookups(ctx context.Context, payouts []*privatePayout, lookUp func(context.Context, *privatePayout)) *lookupGroup {
	if len(payouts) == 0 {
		return nil
	}
	deadline, _ := ctx.Deadline()
	g := &lookupGroup{startedAt: time.Now(), maxDuration: time.Until(deadline) / 2, firstEnded: make(chan struct{}), allEnded: make(chan struct{})}
	ctx, g.cancel = context.WithCancel(ctx)
	go func() {
		defer close(g.allEnded)
		var group errgroup.Group
		group.SetLimit(maxConcurrentLookups)
		for _, p := range payouts {
			group.Go(func() error {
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

// waitForLookups returns when all lookups have ended. It stops them after lookupStallTimeout without progress, or after
// maxDuration, but only once they delay another payout: one outside the group if delaysOthers is set, or one whose lookup has ended.
func (g *lookupGroup) waitForLookups(delaysOthers bool) {
	if g == nil {
		return
	}
	defer g.stopLookups()
	if !delaysOthers {
		<-g.firstEnded
	}
	for remaining := minLookupWait; remaining > 0; remaining = min(time.Duration(g.progress.Load())+lookupStallTimeout, g.maxDuration) - time.Since(g.startedAt) {
		select {
		case <-g.allEnded:
			return
		case <-time.After(remaining):
		}
	}
}

func (g *lookupGroup) stopLookups() {
	if g != nil {
		g.cancel()
		<-g.allEnded
	}
}
