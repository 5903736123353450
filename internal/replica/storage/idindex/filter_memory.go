package idindex

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
)

// A search reads a page of each run that has no filter in memory. So the absence
// of a filter costs time, but never changes a result.

// setFilter replaces the run's filter with loaded, which may be nil.
func (r *run) setFilter(loaded *filter) {
	r.filterMutex.Lock()
	defer r.filterMutex.Unlock()
	r.filter.releaseMemory()
	r.filter = loaded
	if r.isClosed.Load() {
		r.filter.releaseMemory()
		r.filter = nil
	}
}

// getFilterSize returns the bytes of the run's filter in memory, or 0.
func (r *run) getFilterSize() uint64 {
	r.filterMutex.RLock()
	defer r.filterMutex.RUnlock()
	if r.filter == nil {
		return 0
	}
	return uint64(len(r.filter.memory))
}

// canContain reports false only for a fingerprint that the run lacks. The caller holds filterMutex.
func (r *run) canContain(fingerprint uint64) bool {
	if !r.Partition.containsFingerprint(fingerprint) {
		return false
	}
	isContained, isIntact := r.queryFilter(fingerprint)
	return isContained || !isIntact
}

// prefetchFilter loads what canContain needs for fingerprints. The caller holds filterMutex.
//
//go:noinline
func (r *run) prefetchFilter(fingerprints []uint64) (sum byte) {
	for _, fingerprint := range fingerprints {
		if r.filter != nil && r.Partition.containsFingerprint(fingerprint) {
			sum ^= r.filter.shards[r.getShard(fingerprint)].prefetchKey(fingerprint)
		}
	}
	return sum
}

func (r *run) queryFilter(fingerprint uint64) (isContained, isIntact bool) {
	if r.filter == nil {
		return true, true
	}
	return r.filter.shards[r.getShard(fingerprint)].queryKey(fingerprint)
}

// checkFilterContains fails if the filter in memory is corrupt for, or rejects, one of the encoded pairs of the run.
func (r *run) checkFilterContains(pairs []byte) error {
	r.filterMutex.RLock()
	defer r.filterMutex.RUnlock()
	for encoded := range slices.Chunk(pairs, pairSize) {
		pair := decodePair(encoded)
		if isContained, isIntact := r.queryFilter(pair.Fingerprint); pair.Index < r.End && (!isContained || !isIntact) {
			return durable.NewCorruptError("the filter of %s in memory is wrong for the pair of entry %d", r.file.Name(), pair.Index)
		}
	}
	return nil
}

// discardFilter makes maintainFilters, which alone replaces the filter file of a
// listed run, build that of source again.
func (x *Index) discardFilter(source *run) {
	source.isFilterDiscarded.Store(true)
	source.setFilter(nil)
	wait.SendSignal(x.filterSignal)
}

// prepareFilter gives a new run its filter before any search uses the run. It
// leaves a run that is large for the memory limit to maintainFilters.
func (x *Index) prepareFilter(created *run) error {
	if x.isBulkLoading.Load() || created.estimateFilterSize() > x.filterBytes.Load()/partitionCount {
		return nil
	}
	if err := x.writeFilter(created); err != nil {
		return err
	}
	loaded, err := x.readFilter(created)
	created.setFilter(loaded)
	return err
}

// SetFilterBytes replaces Limits.FilterBytes.
func (x *Index) SetFilterBytes(byteCount uint64) {
	x.filterBytes.Store(byteCount)
	wait.SendSignal(x.filterSignal)
}

// maintainFilters keeps in memory the filters that fit Limits.FilterBytes, until the index stops.
func (x *Index) maintainFilters() {
	for x.ctx.Err() == nil {
		unfiltered := x.balanceFilters()
		if unfiltered == nil {
			select {
			case <-x.ctx.Done():
			case <-x.filterSignal:
			}
			continue
		}
		var err error
		if unfiltered.isFilterDiscarded.Load() {
			err = x.rebuildFilter(unfiltered)
		} else {
			err = x.loadFilter(unfiltered)
		}
		x.notifyChange()
		switch {
		case err == nil || x.ctx.Err() != nil:
		case unfiltered.isClosed.Load():
			// A merge has replaced the run.
		case unfiltered.isCorrupt.Load():
			x.onFailure(err)
		default:
			x.checkWrite(err)
			return
		}
	}
}

// balanceFilters releases the filters beyond the memory limit, and returns the
// next run whose filter must be loaded or built again, or nil. The smallest runs
// come first, because each run of a partition saves the same number of reads.
func (x *Index) balanceFilters() (unfiltered *run) {
	var totalSize uint64
	for _, listed := range slices.SortedStableFunc(slices.Values(x.listRuns()), func(a, b *run) int { return cmp.Compare(a.PairCount, b.PairCount) }) {
		// The estimate does not depend on which filters are loaded, so the choice is stable.
		totalSize += listed.estimateFilterSize()
		fitsLimit := totalSize <= x.filterBytes.Load()
		if !fitsLimit {
			listed.setFilter(nil)
		}
		needsFilter := fitsLimit && listed.getFilterSize() == 0 && !x.isBulkLoading.Load() || listed.isFilterDiscarded.Load()
		if unfiltered == nil && needsFilter && !listed.isCorrupt.Load() && !listed.isClosed.Load() {
			unfiltered = listed
		}
	}
	return unfiltered
}

// loadFilter discards the file if it is corrupt, or missing as in an index of an earlier release.
func (x *Index) loadFilter(source *run) error {
	loaded, err := x.readFilter(source)
	if !errors.Is(err, durable.ErrCorrupt) {
		source.setFilter(loaded)
		return err
	}
	x.discardFilter(source)
	if !errors.Is(err, fs.ErrNotExist) {
		x.onFailure(err)
	}
	return nil
}

// rebuildFilter replaces the discarded filter file of source, and reads it back.
func (x *Index) rebuildFilter(source *run) error {
	source.setFilter(nil)
	err := x.writeFilter(source)
	if err == nil {
		err = x.verifyFilterFile(x.ctx, source, skipThrottling)
	}
	if source.isClosed.Load() && x.ctx.Err() == nil {
		x.checkWrite(os.RemoveAll(source.getFilterPath()))
	}
	source.isFilterDiscarded.Store(err != nil)
	return err
}

// Statistics describe an index.
type Statistics struct {
	RunCount, UnfilteredRunCount int
	// FilterBytes is the memory of the filters.
	FilterBytes uint64
	// PageReadCount is the number of pages that searches have read since Open.
	PageReadCount uint64
}

// GetStatistics returns the current values.
func (x *Index) GetStatistics() Statistics {
	statistics := Statistics{PageReadCount: x.pageReadCount.Load()}
	for _, listed := range x.listRuns() {
		size := listed.getFilterSize()
		statistics.RunCount++
		statistics.FilterBytes += size
		if size == 0 {
			statistics.UnfilteredRunCount++
		}
	}
	return statistics
}
