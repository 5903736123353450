package idindex

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// maxBacklogRunCount is twice the runs of an index of any size whose merges keep up. It bounds the open files of a backfill.
	maxBacklogRunCount = 16 * partitionCount
	filterPollInterval = 10 * time.Millisecond
)

// selectThrottle returns the throttle for a merge of runs of within. That of a partition can take
// an hour, during which it would compete with the searches and the block store for the device.
func (x *Index) selectThrottle(within partition) func(byteCount int) error {
	if within == allFingerprints || x.limits.MergeBytesPerSecond == 0 {
		return skipThrottling
	}
	limiter := rate.NewLimiter(rate.Limit(x.limits.MergeBytesPerSecond), pagesPerSync*pageSize)
	return func(byteCount int) error {
		if x.areMergesBehind() {
			return nil
		}
		return limiter.WaitN(x.ctx, byteCount)
	}
}

// areMergesBehind reports whether a search costs a second read, or the runs accumulate.
func (x *Index) areMergesBehind() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, filterBytes := x.sumRequiredFilters()
	return filterBytes > x.filterBytes.Load() && !x.isBulkLoading.Load() || len(x.runs) > maxBacklogRunCount/2
}

// StartBulkLoad favours insertions until WaitForFastSearches: runs get no filters, and are merged only
// three of a size at a time. Searches stay correct, but read a page of each run.
func (x *Index) StartBulkLoad() { x.isBulkLoading.Store(true) }

// WaitForMergeBacklog slows a caller that inserts faster than the merges can follow.
func (x *Index) WaitForMergeBacklog(ctx context.Context) error {
	return x.waitForMerges(ctx, maxBacklogRunCount)
}

// WaitForFastSearches ends a bulk load, and returns once no merge is due and the filters are loaded. Nothing may be inserted meanwhile.
func (x *Index) WaitForFastSearches(ctx context.Context) error {
	// The merges of the bulk load end first, so that they build no filters that the next ones discard.
	if err := x.waitForMerges(ctx, 0); err != nil {
		return err
	}
	x.isBulkLoading.Store(false)
	err := x.waitForMerges(ctx, 0)
	wait.SendSignal(x.filterSignal)
	for err == nil && x.balanceFilters() != nil {
		err = wait.SleepFor(ctx, filterPollInterval)
	}
	return err
}

// waitForMerges returns once the index has at most runCount runs, or no flush or merge is running or due.
func (x *Index) waitForMerges(ctx context.Context, runCount int) error {
	defer context.AfterFunc(ctx, x.notifyChange)()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for ; x.err == nil && ctx.Err() == nil && len(x.runs)+len(x.frozen) > runCount; x.changed.Wait() {
		// After Open, or a repair, a merge can be due although no flush has started it.
		x.startDueMerges()
		if len(x.frozen) == 0 && !slices.ContainsFunc(x.runs, func(r *run) bool { return r.isMerging }) {
			break
		}
	}
	return errors.Join(x.err, ctx.Err())
}
