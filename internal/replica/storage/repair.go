package storage

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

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
	// repairPollInterval is the delay before a read that needs a repair is repeated.
	repairPollInterval = 10 * time.Millisecond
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

// damageSet holds the ranges in which a read has failed since their last repair.
type damageSet struct {
	signal chan struct{}
	mutex  sync.Mutex
	ranges map[dataRange]bool
}

// setDamaged reports whether it changed the range's state.
func (d *damageSet) setDamaged(target dataRange, isDamaged bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasDamaged := d.ranges[target]
	if d.ranges[target] = true; !isDamaged {
		delete(d.ranges, target)
	}
	return wasDamaged != isDamaged
}

func (d *damageSet) listRanges() []dataRange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.ranges))
}

// checkRead schedules the repair of target if err reports corruption, and returns err.
func (s *Store) checkRead(target dataRange, err error) error {
	if errors.Is(err, ErrCorrupt) && s.damage.setDamaged(target, true) {
		s.logger.Error("found damaged data", "range", target.String(), "cause", err)
		wait.SendSignal(s.damage.signal)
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
	if current := s.progress.current.Load(); current.MissingBegin <= height && height < current.MissingEnd {
		return fmt.Errorf("%w: block %d is not fetched yet", ErrMessageUnavailable, height)
	}
	return nil
}

// waitForRepair reports whether a read that returned err should be repeated.
func (s *Store) waitForRepair(err error) bool {
	return errors.Is(err, ErrCorrupt) && s.peers != nil && wait.SleepFor(s.ctx, repairPollInterval) == nil
}

// repairDamage repairs the damaged ranges until the store stops.
func (s *Store) repairDamage() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.damage.signal:
		}
		_ = s.retryUntilDone("repair all damaged data", func() (lastErr error) {
			for _, target := range s.damage.listRanges() {
				if err := s.repairRange(target); err != nil {
					lastErr = fmt.Errorf("%s: %w", target, err)
					continue
				}
				s.metrics.repairs.Inc()
				s.damage.setDamaged(target, false)
				s.logger.Info("repaired damaged data", "range", target.String())
			}
			return lastErr
		})
	}
}

func (s *Store) repairRange(target dataRange) error {
	switch target.kind {
	case logRange:
		scan := logScan{ctx: s.ctx, store: s, peers: s.peers}
		return scan.scanEntries(target.number*entriesPerRange, (target.number+1)*entriesPerRange)
	case blockRange:
		if begin, end := s.getRetainedBlocks(target); begin < end {
			_, err := s.restoreBlocks(begin, end)
			return err
		}
		return nil
	case snapshotRange:
		return s.repairSnapshots()
	default:
		// Most cores are left to the live requests.
		return s.ids.Repair(func(begin, end uint64, visit func([]idindex.Pair, uint64) error) error {
			return s.scanPairs(1+runtime.GOMAXPROCS(0)/4, begin, end, visit)
		})
	}
}

// getRetainedBlocks returns the blocks [begin, end) of target that exist and are not archived.
func (s *Store) getRetainedBlocks(target dataRange) (begin, end uint64) {
	return max(target.number*blocksPerRange, s.getArchivedHeight()+1), min((target.number+1)*blocksPerRange, s.GetHeight()+1)
}
