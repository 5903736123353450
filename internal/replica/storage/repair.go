package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

type rangeKind int

const (
	logRange rangeKind = iota
	blockRange
	// indexRange is the whole index, which tracks its damaged runs itself.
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

// checkRead schedules the repair of target if err reports corruption, and returns err.
func (s *Store) checkRead(target dataRange, err error) error {
	if errors.Is(err, ErrCorrupt) && s.damage.addRange(target) {
		s.logger.Error("found damaged data", "range", target.String(), "cause", err)
	}
	return err
}

func (s *Store) checkIndexRead(err error) error { return s.checkRead(dataRange{kind: indexRange}, err) }

func (s *Store) checkLogRead(index uint64, err error) error {
	return s.checkRead(dataRange{logRange, index / entriesPerRange}, err)
}

func (s *Store) checkBlockRead(height uint64, err error) error {
	if errors.Is(err, ErrCorrupt) {
		if reason := s.explainAbsence(height); reason != nil {
			return reason
		}
	}
	return s.checkRead(dataRange{blockRange, height / blocksPerRange}, err)
}

// explainAbsence returns nil if the store should hold the block at height.
func (s *Store) explainAbsence(height uint64) error {
	if height <= s.getArchivedHeight() {
		return fmt.Errorf("%w: block %d is archived", ErrMessageUnavailable, height)
	}
	if s.progress.current.Load().isMissing(height) {
		return fmt.Errorf("%w: block %d is not fetched yet", ErrMessageUnavailable, height)
	}
	return nil
}

// BindRepairWaits makes every lookup that waits for a repair fail with
// ErrRepairInterrupted once ctx has ended, until the caller calls unbind.
func (s *Store) BindRepairWaits(ctx context.Context) (unbind func()) {
	s.repairWaitCtx.Store(&ctx)
	return func() { s.repairWaitCtx.Store(nil) }
}

// waitForRepair returns nil if a read that failed with cause should be repeated.
func (s *Store) waitForRepair(cause error) error {
	if !errors.Is(cause, ErrCorrupt) || s.peers == nil {
		return cause
	}
	if ctx := s.repairWaitCtx.Load(); ctx != nil && (*ctx).Err() != nil {
		return fmt.Errorf("%w: %w", ErrRepairInterrupted, cause)
	}
	if wait.SleepFor(s.ctx, health.MinRetryDelay) != nil {
		return cause
	}
	return nil
}

// repairDamage repairs the damaged ranges until the store stops. Each has its own
// backoff, so one that no peer can supply does not delay the others.
func (s *Store) repairDamage() {
	for s.ctx.Err() == nil {
		var retry <-chan time.Time
		target, dueTime, found := s.damage.selectRange()
		if found && !dueTime.After(time.Now()) {
			s.damage.startRepair(target)
			s.background.Go(func() { s.attemptRepair(target) })
			continue
		} else if found {
			retry = time.After(time.Until(dueTime))
		}
		select {
		case <-s.ctx.Done():
		case <-s.damage.signal:
		case <-retry:
		}
	}
}

func (s *Store) attemptRepair(target dataRange) {
	err := s.repairRange(target)
	if err == nil {
		err = s.verifyRepair(target)
	}
	if err == nil {
		s.metrics.repairs.Inc()
		s.logger.Info("repaired damaged data", "range", target.String())
	} else if s.ctx.Err() == nil && !errors.Is(err, errDamagedChild) {
		s.logger.Warn("cannot repair damaged data yet", "range", target.String(), "error", err)
	}
	s.damage.finishRepair(target, err)
	// The set has ignored a run that was reported during the read-back, and a search reports each only once.
	if target.kind == indexRange {
		_ = s.checkIndexRead(s.ids.CheckRuns())
	}
}

func (s *Store) repairRange(target dataRange) error {
	switch target.kind {
	case logRange:
		scan := logScan{ctx: s.ctx, store: s, peers: s.peers}
		begin, end := target.number*entriesPerRange, (target.number+1)*entriesPerRange
		if err := scan.scanEntries(begin, end); err != nil {
			return err
		}
		return s.syncEntries(begin, end)
	case blockRange:
		begin, end := s.getRetainedBlocks(target)
		gapErr := s.repairBlocks(begin, end)
		// The range below can proceed even if another gap keeps this one damaged.
		if _, err := s.blocks.readHeader(begin); err == nil && target.number > 0 {
			s.damage.resumeRepair(dataRange{blockRange, target.number - 1})
		}
		return cmp.Or(s.replaceForeignBlocks(begin, end), gapErr)
	case snapshotRange:
		return s.repairSnapshots()
	default:
		if s.needsIndexScrub {
			if err := s.ids.Scrub(s.ctx, skipThrottling); err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
			s.needsIndexScrub = false
		}
		// Most cores are left to the live requests.
		return s.ids.Repair(s.ctx, func(begin, end uint64, visit func([]idindex.Pair, uint64) error) error {
			return s.scanPairs(1+runtime.GOMAXPROCS(0)/4, begin, end, visit)
		})
	}
}

// verifyRepair reads target back from its files.
func (s *Store) verifyRepair(target dataRange) error {
	switch target.kind {
	case snapshotRange:
		return s.scrubSnapshots()
	case indexRange:
		return nil // Index.Repair has read back what it wrote.
	default:
		return s.scrubRange(target, skipThrottling)
	}
}

// getRetainedBlocks returns the blocks [begin, end) of target that exist and are not archived.
func (s *Store) getRetainedBlocks(target dataRange) (begin, end uint64) {
	return max(target.number*blocksPerRange, s.getArchivedHeight()+1), min((target.number+1)*blocksPerRange, s.GetHeight()+1)
}
