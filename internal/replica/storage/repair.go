package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
)

type rangeKind int

const (
	logRange rangeKind = iota
	blockRange
	// indexRange is the whole index, which tracks its corrupt runs itself.
	indexRange
	// snapshotRange is all snapshots, which are scrubbed on their own schedule.
	snapshotRange
	// scrubbedKindCount is the number of kinds that one pass of the scrubber covers.
	scrubbedKindCount = snapshotRange
)

const (
	entriesPerRange = 1 << 16
	blocksPerRange  = 1 << 10
	// maxRunningRepairs lets a range be repaired while others take long or wait for peers.
	maxRunningRepairs = 4
)

// dataRange is the unit of scrubbing and repair.
type dataRange struct {
	kind   rangeKind
	number uint64
}

func (r dataRange) String() string {
	switch r.kind {
	case logRange:
		return fmt.Sprintf("entries [%d, %d)", r.number*entriesPerRange, (r.number+1)*entriesPerRange)
	case blockRange:
		return fmt.Sprintf("blocks [%d, %d)", r.number*blocksPerRange, (r.number+1)*blocksPerRange)
	case snapshotRange:
		return "snapshots"
	default:
		return "request ID index"
	}
}

// repairable is one kind of stored data, as the repairer sees it.
type repairable interface {
	// repairRange restores the range with number, and returns nil only once it has read that back.
	repairRange(number uint64) error
}

// repairer repairs the ranges in which a read has found corruption. It knows nothing of their content.
type repairer struct {
	*environment
	corruption *corruptionSet
	// The next two fields are set before repairCorruption runs. onFinished follows each attempt.
	units      map[rangeKind]repairable
	onFinished func(target dataRange)
	// repairWaitCtx, unless nil, also ends the waits for a repair.
	repairWaitCtx atomic.Pointer[context.Context]
}

// checkRead schedules the repair of target if err reports corruption, and returns err.
func (r *repairer) checkRead(target dataRange, err error) error {
	if errors.Is(err, ErrCorrupt) && r.corruption.addRange(target) {
		r.logger.Error("found damaged data", "range", target.String(), "cause", err)
	}
	return err
}

// waitForRepair returns nil if a read that failed with cause should be repeated.
func (r *repairer) waitForRepair(cause error) error {
	if !errors.Is(cause, ErrCorrupt) || r.peers == nil {
		return cause
	}
	if ctx := r.repairWaitCtx.Load(); ctx != nil && (*ctx).Err() != nil {
		return fmt.Errorf("%w: %w", ErrRepairInterrupted, cause)
	}
	if wait.SleepFor(r.ctx, health.MinRetryDelay) != nil {
		return cause
	}
	return nil
}

// repairCorruption repairs the corrupt ranges until the store stops. Each has its own
// backoff, so one that no peer can supply does not delay the others.
func (r *repairer) repairCorruption() {
	for r.ctx.Err() == nil {
		var retry <-chan time.Time
		target, dueTime, found := r.corruption.selectRange()
		if found && !dueTime.After(time.Now()) {
			r.corruption.startRepair(target)
			r.background.Go(func() { r.attemptRepair(target) })
			continue
		} else if found {
			retry = time.After(time.Until(dueTime))
		}
		select {
		case <-r.ctx.Done():
		case <-r.corruption.signal:
		case <-retry:
		}
	}
}

func (r *repairer) attemptRepair(target dataRange) {
	err := r.units[target.kind].repairRange(target.number)
	if err == nil {
		r.metrics.repairs.Inc()
		r.logger.Info("repaired damaged data", "range", target.String())
	} else if r.ctx.Err() == nil && !errors.Is(err, errCorruptChild) {
		r.logger.Warn("cannot repair damaged data yet", "range", target.String(), "error", err)
	}
	r.corruption.finishRepair(target, err)
	r.onFinished(target)
}
