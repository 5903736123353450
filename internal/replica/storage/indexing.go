package storage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/storage/idindex"
)

const (
	// syncWorkerCount keeps all peers busy while some ranges are being verified.
	syncWorkerCount = 10
	// sampledPairCount requests miss one of the index's 16 partitions with a probability below 10^-7.
	sampledPairCount = 256
	// entriesPerBackfillStep bounds the files that one step syncs, and the branches that it fetches first.
	entriesPerBackfillStep = 1 << 24
)

// requestIndex finds the entry of a request ID. It keeps the live index in step with the log,
// and confirms each of its candidates against the entry.
type requestIndex struct {
	*environment
	repairer *repairer
	log      *logStore
	// ids is the main index, which covers the log from its first entry.
	ids *idindex.Index
	// live is the index that the writer extends and that lookups search: ids, or a joiner's recent index.
	live atomic.Pointer[idindex.Index]
	// insertMutex is held while the log and the live index grow, and while live changes. It guards frozenHead.
	insertMutex sync.Mutex
	// frozenHead is the log of the last snapshot, which need not be durable yet.
	frozenHead idindex.TreeHead
	// settledSize is the size of the snapshot before that, whose pairs the other parties have had time to flush too.
	settledSize atomic.Uint64
	// repairMutex keeps a repair of ids apart from its comparison with the log, which may clear it.
	repairMutex sync.Mutex
	// completed is closed once ids is the live index and covers the whole log.
	completed    chan struct{}
	probePermits chan struct{}
	resolutions  *resolutionTable
	prefixRoots  prefixRoots
	// fetchAnswer is Options.FetchAnswer.
	fetchAnswer func(context.Context, matches.Search) (matches.Answer, error)
	// canonicalKeysBegin is the index after the rules entry of block version 5, or 0 while there is none.
	// The writer sets it before that entry is readable, and each later snapshot holds it.
	canonicalKeysBegin atomic.Uint64
	oldUUIDs           oldUUIDIndex
	// needsIndexScrub is set while only the previous process knew which run of the index is
	// corrupt. After Open it belongs to repairRange.
	needsIndexScrub bool
}

func (x *requestIndex) getLiveIndex() *idindex.Index { return x.live.Load() }

// openMainIndex leaves it to startIndex to compare the index with the log.
func (x *requestIndex) openMainIndex() (err error) {
	x.frozenHead = x.getIndexTreeHead()
	if x.ids, err = idindex.Open(filepath.Join(x.directory, "ids"), x.limits.ids, x.frozenHead, x.reportIndexFailure); err != nil {
		return err
	}
	x.live.Store(x.ids)
	x.settledSize.Store(x.frozenHead.Size)
	x.log.setUnfetchedEntries(x.ids.GetEnd(), x.frozenHead.Size)
	return nil
}

func (x *requestIndex) reportIndexFailure(err error) {
	if errors.Is(err, idindex.ErrStopped) || !errors.Is(x.checkIndexRead(err), ErrCorrupt) {
		_ = x.stopWrites(err)
	}
}

func (x *requestIndex) closeIndexes() (err error) {
	if live := x.getLiveIndex(); live != x.ids {
		err = live.Close()
	}
	return errors.Join(err, x.ids.Close(), x.closeOldUUIDIndex())
}

// freezeIndex starts to flush the pairs of all entries, for a snapshot. Only the writer may call it.
func (x *requestIndex) freezeIndex() error {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	x.settledSize.Store(x.frozenHead.Size)
	x.frozenHead = x.getIndexTreeHead()
	x.getLiveIndex().RecordTreeHead(x.frozenHead)
	return x.getLiveIndex().Freeze()
}

// waitForDurableIndex waits until the pairs of the first size entries, which freezeIndex has covered, are durable.
func (x *requestIndex) waitForDurableIndex(size uint64) error {
	live := x.getLiveIndex()
	if err := live.WaitDurable(size); err == nil || live == x.getLiveIndex() {
		return err
	}
	// The switch has frozen the main index, and closed the recent one.
	return x.ids.WaitDurable(size)
}

// checkIndexRuns schedules the repair of any corrupt run.
func (x *requestIndex) checkIndexRuns() {
	_ = x.checkIndexRead(errors.Join(x.ids.CheckRuns(), x.getLiveIndex().CheckRuns()))
}

func (x *requestIndex) checkIndexRead(err error) error {
	return x.repairer.checkRead(dataRange{kind: indexRange}, err)
}

// countRanges is 1, because ids tracks its corrupt runs itself.
func (x *requestIndex) countRanges() uint64 { return 1 }

func (x *requestIndex) verifyRange(_ uint64, throttle throttleFunc) error {
	return x.getLiveIndex().Scrub(x.ctx, throttle)
}

// repairRange relies on Index.Repair to read back what it writes.
func (x *requestIndex) repairRange(uint64) error {
	x.repairMutex.Lock()
	defer x.repairMutex.Unlock()
	for _, repaired := range slices.Compact([]*idindex.Index{x.getLiveIndex(), x.ids}) {
		if x.needsIndexScrub {
			if err := repaired.Scrub(x.ctx, skipThrottling); err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
		}
		// Most cores are left to the live requests.
		err := repaired.Repair(x.ctx, func(begin, end uint64, visit func([]idindex.Pair, uint64) error) error {
			return x.scanPairs(repaired, 1+runtime.GOMAXPROCS(0)/4, begin, end, visit)
		})
		if err != nil {
			return err
		}
	}
	x.needsIndexScrub = false
	return nil
}

// scanPairs is an idindex.Scanner for target that reads workerCount ranges at a time.
func (x *requestIndex) scanPairs(target *idindex.Index, workerCount int, begin, end uint64, visit func(pairs []idindex.Pair, end uint64) error) error {
	workers, ctx := errgroup.WithContext(x.ctx)
	workers.SetLimit(workerCount)
	// Each worker calls visit once the previous one has closed its channel.
	lastVisited := make(chan struct{})
	close(lastVisited)
	for ; begin < end && ctx.Err() == nil; begin = (begin/entriesPerRange + 1) * entriesPerRange {
		rangeBegin, rangeEnd := begin, min((begin/entriesPerRange+1)*entriesPerRange, end)
		previousVisited, visited := lastVisited, make(chan struct{})
		lastVisited = visited
		workers.Go(func() error {
			pairs, err := x.readPairs(ctx, target, ReachBackground, rangeBegin, rangeEnd)
			if err != nil {
				return err
			}
			select {
			case <-previousVisited:
			case <-ctx.Done():
				return ctx.Err()
			}
			err = visit(pairs, rangeEnd)
			if err == nil {
				close(visited)
			}
			return err
		})
	}
	return errors.Join(workers.Wait(), x.ctx.Err())
}

// readPairs returns the pairs that target must have for the entries [begin, end), or fails.
func (x *requestIndex) readPairs(ctx context.Context, target *idindex.Index, reach Reach, begin, end uint64) ([]idindex.Pair, error) {
	pairs, entryCount := make([]idindex.Pair, 0, end-begin), uint64(0)
	isOldUUIDIndex := target == x.oldUUIDs.index.Load()
	scan := logScan{ctx: ctx, log: x.log, reach: reach, visitID: func(index uint64, id []byte) {
		if index < begin || index >= end {
			return
		}
		entryCount++
		if isOldUUIDIndex {
			if key := x.getOldUUIDKey(index, id); key != nil {
				pairs = append(pairs, idindex.Pair{Fingerprint: target.ComputeFingerprint(key), Index: index})
			}
		} else if id != nil {
			pairs = append(pairs, idindex.Pair{Fingerprint: x.computeEntryFingerprint(target, index, id), Index: index})
		}
	}}
	if err := scan.scanEntries(begin, end); err != nil {
		if isOldUUIDIndex && begin < x.log.GetLeavingSize() {
			if pairs, keptErr := x.readKeptOldUUIDs(target, begin, end); keptErr == nil {
				return pairs, nil
			}
		}
		return nil, err
	}
	if entryCount != end-begin {
		return nil, fmt.Errorf("%w: the log has %d of the entries [%d, %d)", ErrOutOfRange, entryCount, begin, end)
	}
	return pairs, nil
}

func (x *requestIndex) getIndexTreeHead() idindex.TreeHead {
	size, root := x.log.GetTreeHead()
	return idindex.TreeHead{Size: size, Root: root}
}

// verifyIndexHistory clears the index unless the log from which it was built is a
// prefix of the store's. It is none if a snapshot has replaced a forged history.
func (x *requestIndex) verifyIndexHistory() error {
	indexed := x.ids.GetTreeHead()
	if indexed.Size == 0 || indexed == x.getIndexTreeHead() {
		return nil
	}
	// The root of a size needs only the records that contain its last entry.
	scan := logScan{ctx: x.ctx, log: x.log, reach: ReachBackground}
	if err := scan.scanEntries(indexed.Size-1, indexed.Size); err != nil {
		return err
	}
	root, err := scan.newReader().ReadSubtreeHash(0, indexed.Size)
	if err != nil || root == indexed.Root {
		return err
	}
	x.logger.Error("discarding the request ID index, which was built from another log", "tree_size", indexed.Size)
	return x.checkWrite(x.ids.Clear())
}

// discardMainIndex clears an index that is wrong about the entries of covered.
func (x *requestIndex) discardMainIndex(covered idindex.Range) error {
	x.logger.Error("discarding the request ID index, which lacks logged IDs", "from_index", covered.Begin, "to_index", covered.End)
	x.discardedFiles = errors.Join(x.discardedFiles, durable.NewCorruptError("the request ID index lacked IDs of the entries [%d, %d)", covered.Begin, covered.End))
	return x.checkWrite(x.ids.Clear())
}

// verifyIndexGaps clears the index if the last entries of a gap between its runs have a request that the gap excludes.
func (x *requestIndex) verifyIndexGaps() error {
	for _, gap := range x.ids.ListGaps() {
		pairs, err := x.samplePairs(idindex.Range{Begin: gap.End - min(gap.End-gap.Begin, sampledPairCount), End: gap.End})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(pairs, func(pair idindex.Pair) bool { return gap.ExcludesFingerprint(pair.Fingerprint) }) {
			return x.discardMainIndex(gap.Range)
		}
	}
	return nil
}

// verifyUnsaltedRuns clears the index if a run of version 2 lacks one of its last pairs. It is
// then a file of another index, or of another log under a manifest that names none.
func (x *requestIndex) verifyUnsaltedRuns() error {
	for _, covered := range x.ids.ListUnsaltedRanges() {
		missingCount, err := x.countUnindexedSamples(covered)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if missingCount > 0 {
			return x.discardMainIndex(covered)
		}
	}
	return nil
}

// samplePairs returns the pairs of the last requests of covered. It does not wait for peers,
// and passes over corrupt and archived entries.
func (x *requestIndex) samplePairs(covered idindex.Range) (pairs []idindex.Pair, err error) {
	for end := covered.End; end > covered.Begin && len(pairs) < sampledPairCount && covered.End-end < entriesPerRange; {
		begin := end - min(end-covered.Begin, sampledPairCount)
		sample, err := x.readPairs(x.ctx, x.ids, ReachLocal, begin, end)
		if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(x.log.checkLogRead(begin, err), ErrCorrupt) {
			return nil, err
		}
		pairs, end = append(pairs, sample...), begin
	}
	return pairs, nil
}

// countUnindexedSamples looks up the last requests of covered.
func (x *requestIndex) countUnindexedSamples(covered idindex.Range) (missingCount int, err error) {
	pairs, err := x.samplePairs(covered)
	if err != nil {
		return 0, err
	}
	fingerprints := make([]uint64, len(pairs))
	for i, pair := range pairs {
		fingerprints[i] = pair.Fingerprint
	}
	candidates, _, err := x.ids.SearchRuns(fingerprints)
	if err != nil {
		return 0, x.checkIndexRead(err)
	}
	for i, pair := range pairs {
		if !slices.Contains(candidates, idindex.Candidate{Position: i, Index: pair.Index}) {
			missingCount++
		}
	}
	return missingCount, nil
}

// verifyMainIndex clears the main index unless it is of the store's log.
func (x *requestIndex) verifyMainIndex() error {
	err := x.retryUntilDone("compare the request ID index with the log", func() error {
		x.repairMutex.Lock()
		defer x.repairMutex.Unlock()
		if err := x.verifyIndexHistory(); err != nil {
			return err
		}
		if err := x.verifyIndexGaps(); err != nil {
			return err
		}
		return x.verifyUnsaltedRuns()
	})
	x.log.setUnfetchedBegin(x.ids.GetEnd())
	return err
}

// extendMainIndex passes the pairs from the main index's end up to size to insert, and so fetches
// their entries. That end is the point from which an interrupted backfill resumes.
func (x *requestIndex) extendMainIndex(size uint64, insert func(pairs []idindex.Pair, end uint64) error) error {
	if size-x.ids.GetEnd() >= x.limits.countSegmentEntries() {
		x.waitForCatalog()
	}
	for begin := x.ids.GetEnd(); begin < size; begin = x.ids.GetEnd() {
		end := min(begin+entriesPerBackfillStep, size)
		if err := x.ids.WaitForMergeBacklog(x.ctx); err != nil {
			return err
		}
		if err := x.log.syncEntries(begin, end); err != nil {
			return err
		}
		// Fetching the small upper levels first saves each range two round trips.
		scan := logScan{ctx: x.ctx, log: x.log, reach: ReachBackground}
		if err := scan.scanLevels(2, begin, end); err != nil {
			return err
		}
		if err := x.log.checkWrite(x.log.syncLog()); err != nil {
			return err
		}
		err := x.scanPairs(x.ids, syncWorkerCount, begin, end, func(pairs []idindex.Pair, end uint64) error {
			defer func() { x.log.setUnfetchedBegin(x.ids.GetEnd()) }()
			return insert(pairs, end)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// completeMainIndex indexes the entries of the opened snapshot that the verified main index lacks.
func (x *requestIndex) completeMainIndex() error {
	x.ids.RecordTreeHead(x.frozenHead)
	size := x.log.GetSize()
	if x.ids.GetEnd() >= size {
		return nil
	}
	x.logger.Info("verifying and indexing the entries of the snapshot", "from_index", x.ids.GetEnd(), "tree_size", size)
	if err := x.retryUntilDone("complete the log", func() error { return x.extendMainIndex(size, x.ids.Insert) }); err != nil {
		return err
	}
	return x.ids.Freeze()
}
