package storage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

// An old UUID is the request ID of an entry from before block version 5 that differs from its canonical form. The main
// index has it under its own bytes. A second index, ids-old/, has it under the canonical form, which lookups need
// from block version 6 on. It derives from the log alone, and is built in the background under any rules.

const (
	oldUUIDIndexDirectory = "ids-old"
	// oldUUIDInterval separates the checks for more to index: new entries under block version 4, and those of a backfill.
	oldUUIDInterval = 100 * time.Millisecond
	// oldUUIDFilterDivisor gives the index's filters their part of the memory, in addition to the main index's.
	oldUUIDFilterDivisor = 8
)

type oldUUIDIndex struct {
	// mutex serializes the changes of the index, and guards isVerified.
	mutex sync.Mutex
	// index is nil until the first change.
	index      atomic.Pointer[idindex.Index]
	isVerified bool
	// isCurrent is set once the index has caught up with the log, and isComplete once it covers all entries before block version 5.
	isCurrent, isComplete atomic.Bool
	// isRequired is set from the rules entry of block version 6 on.
	isRequired atomic.Bool
	// isBuiltInBackground is false for a store that builds the index only when a lookup needs it.
	isBuiltInBackground bool
}

// IsIndexingOldUUIDs reports whether the activation of block version 6 should wait for this store's index.
func (x *requestIndex) IsIndexingOldUUIDs() bool {
	return !x.oldUUIDs.isCurrent.Load() && !x.oldUUIDs.isRequired.Load()
}

// isOldUUIDIndexIntact reports whether a search of the index is expected to succeed.
func (x *requestIndex) isOldUUIDIndexIntact() bool {
	return x.oldUUIDs.isComplete.Load() && x.oldUUIDs.index.Load().CheckRuns() == nil
}

// maintainOldUUIDIndex builds the index, and repairs it whenever a search has found corruption, until the store stops.
func (x *requestIndex) maintainOldUUIDIndex() {
	for x.retryUntilDone("index the UUIDs from before block version 5", x.updateOldUUIDIndex) == nil {
		if wait.SleepFor(x.ctx, oldUUIDInterval) != nil {
			return
		}
	}
}

// updateOldUUIDIndex indexes the entries that the store has, except those that the backfill has yet to fetch.
func (x *requestIndex) updateOldUUIDIndex() error {
	x.oldUUIDs.mutex.Lock()
	defer x.oldUUIDs.mutex.Unlock()
	if err := x.openOldUUIDIndex(); err != nil {
		return err
	}
	index := x.oldUUIDs.index.Load()
	// Most cores are left to the live requests.
	scan := func(begin, end uint64, visit func([]idindex.Pair, uint64) error) error {
		return x.scanPairs(index, 1+runtime.GOMAXPROCS(0)/4, begin, end, visit)
	}
	if index.CheckRuns() != nil {
		if err := index.Repair(x.ctx, scan); err != nil {
			return err
		}
	}
	head, end := x.getOldUUIDTarget()
	isNewHead := head.Size > index.GetTreeHead().Size
	if isNewHead {
		if err := x.recordOldUUIDHead(index, head); err != nil {
			return err
		}
	}
	for begin := index.GetEnd(); begin < end; begin = index.GetEnd() {
		stepEnd := min(begin+entriesPerBackfillStep, end)
		if x.log.hasUnfetchedEntries(begin, stepEnd) {
			if stepEnd = x.log.unfetched.begin.Load(); stepEnd <= begin {
				return nil
			}
			stepEnd = min(stepEnd, end)
		}
		if err := index.WaitForMergeBacklog(x.ctx); err != nil {
			return err
		}
		if err := scan(begin, stepEnd, index.Insert); err != nil {
			return err
		}
		// A flush is the point from which a restart resumes. Entries beyond the head would not be kept.
		if isNewHead || begin < head.Size && stepEnd-begin >= entriesPerRange || stepEnd == head.Size {
			if err := x.checkWrite(index.Freeze()); err != nil {
				return err
			}
		}
	}
	if begin := x.canonicalKeysBegin.Load(); begin != 0 && index.GetEnd() >= begin {
		x.oldUUIDs.isComplete.Store(true)
	}
	x.oldUUIDs.isCurrent.Store(true)
	return nil
}

// readKeptOldUUIDs is readPairs for old entries that are all on the disk, as they are in a log without old requests.
// A scan of leaving entries needs their whole ID list instead, which can be lost.
func (x *requestIndex) readKeptOldUUIDs(target *idindex.Index, begin, end uint64) (pairs []idindex.Pair, err error) {
	for index := begin; index < end && !x.hasCanonicalKey(index); index++ {
		entry, err := x.log.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		if key := x.getOldUUIDKey(index, receipt.ParseRequestID(entry)); key != nil {
			pairs = append(pairs, idindex.Pair{Fingerprint: target.ComputeFingerprint(key), Index: index})
		}
	}
	return pairs, nil
}

// getOldUUIDTarget returns the size to which the index must grow now, and the prefix of the log with which it can
// be stored. The final prefix ends with a full chunk, so its root needs only branches, which are never archived.
// head lacks its root unless it is that of the last snapshot.
func (x *requestIndex) getOldUUIDTarget() (head idindex.TreeHead, end uint64) {
	head, end = x.getFrozenHead(), x.log.GetSize()
	begin := x.canonicalKeysBegin.Load()
	if begin == 0 {
		return head, end
	}
	if finalSize := (begin/fanOut + 1) * fanOut; head.Size >= finalSize {
		return idindex.TreeHead{Size: finalSize}, finalSize
	}
	return head, min(begin, end)
}

func (x *requestIndex) recordOldUUIDHead(index *idindex.Index, head idindex.TreeHead) (err error) {
	if head.Root == [32]byte{} {
		if head.Root, err = x.log.newLogReader(x.ctx, ReachBackground).ReadSubtreeHash(0, head.Size); err != nil {
			return err
		}
	}
	index.RecordTreeHead(head)
	return nil
}

// openOldUUIDIndex discards what is not from the store's log. It requires the index's mutex.
func (x *requestIndex) openOldUUIDIndex() error {
	old := &x.oldUUIDs
	if old.index.Load() == nil {
		sizes := x.limits.ids
		sizes.FilterBytes /= oldUUIDFilterDivisor
		index, err := idindex.Open(filepath.Join(x.directory, oldUUIDIndexDirectory), sizes, x.getFrozenHead(), x.reportOldUUIDFailure)
		if err != nil {
			return fmt.Errorf("open the index of the old UUIDs: %w", err)
		}
		old.index.Store(index)
	}
	if indexed := old.index.Load().GetTreeHead(); !old.isVerified && indexed.Size > 0 {
		root, err := x.log.newLogReader(x.ctx, ReachBackground).ReadSubtreeHash(0, indexed.Size)
		if err != nil {
			return err
		}
		if root != indexed.Root {
			x.logger.Error("discarding the index of the old UUIDs, which was built from another log", "tree_size", indexed.Size)
			if err := x.checkWrite(old.index.Load().Clear()); err != nil {
				return err
			}
		}
	}
	old.isVerified = true
	return nil
}

// reportOldUUIDFailure leaves corruption to updateOldUUIDIndex. The index is no last copy, so the store stays complete.
func (x *requestIndex) reportOldUUIDFailure(err error) {
	if errors.Is(err, idindex.ErrStopped) || !errors.Is(err, ErrCorrupt) {
		_ = x.stopWrites(err)
	} else {
		x.logger.Error("found damaged data", "range", "the index of the old UUIDs", "cause", err)
	}
}

// waitForOldUUIDIndex returns once isOldUUIDIndexIntact, or with an error once ctx has ended.
func (x *requestIndex) waitForOldUUIDIndex(ctx context.Context) error {
	for !x.isOldUUIDIndexIntact() {
		if err := wait.SleepFor(ctx, oldUUIDInterval/10); err != nil {
			return err
		}
	}
	return nil
}

func (x *requestIndex) closeOldUUIDIndex() error {
	if index := x.oldUUIDs.index.Load(); index != nil {
		return index.Close()
	}
	return nil
}
