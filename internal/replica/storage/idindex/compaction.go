package idindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
)

// flushMemtables writes frozen memtables to runs, in order, until the index stops.
func (x *Index) flushMemtables() {
	for {
		x.mutex.Lock()
		for len(x.frozen) == 0 && x.err == nil {
			x.changed.Wait()
		}
		if x.err != nil {
			x.mutex.Unlock()
			return
		}
		table := x.frozen[0]
		x.mutex.Unlock()
		created, err := x.writeRun(runInfo{PairCount: uint64(table.count), Begin: table.begin, End: table.end}, new(sortedPairs(table.listPairs())), skipThrottling)
		if err == nil {
			err = x.installRuns([]*run{created}, nil)
		}
		x.checkWrite(err)
	}
}

// checkWrite stops the index unless err is nil.
func (x *Index) checkWrite(err error) {
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrStopped, err)
		if x.stopWrites(err) {
			x.onFailure(err)
		}
	}
}

// installRuns makes created replace sources or, if there are none, the oldest
// frozen memtable: first in the manifest and then for searches. A crash leaves
// at worst files that the manifest does not list. It refuses a change that breaks the order of the runs.
func (x *Index) installRuns(created, sources []*run) error {
	for _, next := range created {
		if err := x.prepareFilter(next); err != nil {
			return errors.Join(err, removeRuns(created...))
		}
	}
	x.manifestMutex.Lock()
	start := len(x.runs)
	if len(sources) > 0 && sources[0].Partition == created[0].Partition {
		start = slices.Index(x.runs, sources[0])
	}
	runs := slices.DeleteFunc(slices.Insert(slices.Clone(x.runs), start, created...), func(r *run) bool { return slices.Contains(sources, r) })
	err := checkRunOrder(runs)
	if err == nil {
		err = x.writeManifest(runs)
	}
	if err != nil {
		x.manifestMutex.Unlock()
		return errors.Join(err, closeRuns(created))
	}
	x.mutex.Lock()
	x.runs = runs
	if len(sources) == 0 {
		x.spareSlots = x.frozen[0].slots
		x.frozen = slices.Delete(x.frozen, 0, 1)
	}
	x.changed.Broadcast()
	x.mutex.Unlock()
	x.manifestMutex.Unlock()
	// The next merge starts only once the space of this one's sources is free.
	defer x.startMerges()
	wait.SendSignal(x.filterSignal)
	return removeRuns(sources...)
}

// startMerges starts the merges that are due. Each has its own goroutine, so a
// long one does not hold back those of newer runs. Only one partition is merged
// at a time, which bounds the free space that the index needs.
func (x *Index) startMerges() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.startDueMerges()
}

// startDueMerges is startMerges for a caller that holds mutex.
func (x *Index) startDueMerges() {
	for within := allFingerprints; within <= partitionCount && x.err == nil; {
		sources := x.selectMerge(within)
		if sources == nil || within != allFingerprints && slices.ContainsFunc(x.runs, func(r *run) bool { return r.isMerging && isPartitioned(r) }) {
			within++
			continue
		}
		for _, source := range sources {
			source.isMerging = true
		}
		x.background.Go(func() {
			if err := x.mergeRuns(sources, sources); errors.Is(err, durable.ErrCorrupt) {
				x.releaseRuns(sources)
				x.onFailure(err)
			} else {
				x.checkWrite(err)
			}
		})
	}
}

func (x *Index) releaseRuns(sources []*run) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, source := range sources {
		source.isMerging = false
	}
	x.changed.Broadcast()
}

// selectMerge returns a partition's oldest run that is due, with the idle runs
// that directly follow it.
//
// A small run costs a search only its filter's false positives, and is due when the
// newer runs have its size. A run of a partition costs a read once the filters exceed
// the memory, so it is due when they have a quarter of its size, or if selectOverfullPartition
// returns its partition. In a bulk load, any run is due when they have about twice its size. The caller holds mutex.
func (x *Index) selectMerge(within partition) (sources []*run) {
	runs := slices.DeleteFunc(slices.Clone(x.runs), func(r *run) bool { return r.Partition != within })
	isOverfull := within != allFingerprints && within == x.selectOverfullPartition()
	end, newerCount := len(runs), uint64(0)
	for i, candidate := range slices.Backward(runs) {
		if candidate.isMerging || candidate.isCorrupt.Load() {
			end, newerCount = i, 0
			continue
		}
		isDue := isOverfull || x.needsSplit(within, candidate.PairCount) || newerCount >= candidate.PairCount || within != allFingerprints && 4*newerCount >= candidate.PairCount
		if x.isBulkLoading.Load() {
			isDue = x.needsSplit(within, candidate.PairCount) || 4*newerCount >= 7*candidate.PairCount
		}
		newerCount += candidate.PairCount
		// Only the oldest run can be split, so a newer one does not grow to that size.
		if isDue && end-i > 1 && (i == 0 || !x.needsSplit(within, newerCount)) {
			sources = runs[i:end]
		}
	}
	return sources
}

// selectOverfullPartition bounds the reads of a search at any size. The oldest run of a partition, its
// base, may lack a filter, and all other runs must have one. Once those need 7/8 of FilterBytes, it returns
// the partition in which they are largest, and otherwise allFingerprints. The caller holds mutex.
func (x *Index) selectOverfullPartition() (selected partition) {
	filterSizes, totalSize := x.sumRequiredFilters()
	if totalSize <= x.filterBytes.Load()/8*7 {
		return allFingerprints
	}
	return partition(1 + slices.Index(filterSizes[1:], slices.Max(filterSizes[1:])))
}

// sumRequiredFilters returns the bytes of the filters of all runs but the bases. The caller holds mutex.
func (x *Index) sumRequiredFilters() (filterSizes [partitionCount + 1]uint64, totalSize uint64) {
	var hasBase [partitionCount + 1]bool
	for _, listed := range x.runs {
		if hasBase[listed.Partition] || !isPartitioned(listed) {
			filterSizes[listed.Partition] += listed.estimateFilterSize()
			totalSize += listed.estimateFilterSize()
		}
		hasBase[listed.Partition] = true
	}
	return filterSizes, totalSize
}

// needsSplit keeps the filters of the runs of all fingerprints, which have up to twice the
// pairs of the largest, within half of FilterBytes. Each of them would cost every search a read.
func (x *Index) needsSplit(within partition, pairCount uint64) bool {
	return within == allFingerprints && (pairCount > x.limits.UnpartitionedRunPairs || pairCount > x.filterBytes.Load()/5 && !x.isBulkLoading.Load())
}

// mergeRuns writes the pairs of sources to one run or, if they exceed
// UnpartitionedRunPairs, to one for each partition, and installs the result in place of replaced.
func (x *Index) mergeRuns(sources, replaced []*run) error {
	reader, err := newMergeReader(x.ctx, sources)
	if err != nil {
		return err
	}
	info := runInfo{Begin: sources[0].Begin, End: getEnd(sources), Partition: sources[0].Partition}
	for _, source := range sources {
		if info.PairCount == 0 && source.PairCount > 0 {
			info.Begin = source.Begin
		}
		info.PairCount += source.PairCount
	}
	lastPartition := info.Partition
	if x.needsSplit(info.Partition, info.PairCount) && x.canSplitRun(replaced[0]) {
		info.Partition, lastPartition, info.PairCount = 1, partitionCount, info.PairCount/partitionCount
	}
	var created []*run
	for ; info.Partition <= lastPartition; info.Partition++ {
		next, err := x.writeRun(info, reader, x.selectThrottle(sources[0].Partition))
		if err != nil {
			return errors.Join(err, removeRuns(created...))
		}
		created = append(created, next)
	}
	return x.installRuns(created, replaced)
}
