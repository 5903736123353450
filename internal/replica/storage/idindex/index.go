// Package idindex is a persistent multimap from uniformly distributed 48-bit
// fingerprints to log indexes: a log-structured merge tree of fixed-width pairs,
// with no deletion and no write-ahead log. It only nominates candidates, which
// the caller confirms against the entries.
package idindex

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// FingerprintBits is the width of a fingerprint.
const FingerprintBits = 48

const (
	maxIndex = 1<<48 - 1
	// maxFrozenMemtables bounds memory if the disk cannot keep up with flushes.
	maxFrozenMemtables = 8
	// A search of runs without filters is split among goroutines, so that the
	// device serves its reads in parallel.
	fingerprintsPerWorker = 128
	maxSearchWorkers      = 16
)

// Limits bound the memory of an index.
type Limits struct {
	// MemtablePairs is the number of pairs after which a memtable is flushed.
	MemtablePairs int
	// FilteredRunPairs is the size of the largest run that has a filter in memory.
	FilteredRunPairs uint64
}

// DefaultLimits give memtables of 4 MiB and filters of at most 18 MiB each.
var DefaultLimits = Limits{MemtablePairs: 1 << 17, FilteredRunPairs: 12 << 20}

// Pair maps a fingerprint to a log index. Both are below 2^48.
type Pair struct {
	Fingerprint, Index uint64
}

// Candidate says that the fingerprint at Position of a search maps to Index.
type Candidate struct {
	Position int
	Index    uint64
}

// Index is safe for concurrent use. A sequence is a count of insertions, and
// identifies the pairs inserted up to some moment.
type Index struct {
	directory string
	limits    Limits
	onFailure func(error)

	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// manifestMutex serializes changes of runs. It is acquired before mutex, and
	// unlike mutex it is held during I/O.
	manifestMutex sync.Mutex

	mutex sync.RWMutex
	// changed is signalled when frozen, runs or err changes.
	changed *sync.Cond
	active  *memtable
	frozen  []*memtable
	// runs is ordered from oldest to newest. It is replaced, never modified.
	runs          []*run
	nextRunNumber uint64
	err           error
}

// Open opens or creates the index in directory. It returns durable.ErrCorrupt
// unless at least durableSequence insertions are there. onFailure is called if a
// background write fails or finds corruption; every write fails from then on.
func Open(directory string, durableSequence uint64, limits Limits, onFailure func(error)) (*Index, error) {
	x := &Index{directory: directory, limits: limits, onFailure: onFailure}
	if err := x.loadManifest(durableSequence); err != nil {
		return nil, errors.Join(err, x.closeRuns())
	}
	x.changed, x.active = sync.NewCond(&x.mutex), newMemtable(limits.MemtablePairs, getSequence(x.runs))
	x.ctx, x.cancel = context.WithCancel(context.Background())
	x.background.Go(x.flushMemtables)
	return x, nil
}

func getSequence(runs []*run) uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].Sequence
}

// Insert adds pairs, which are searchable at once. It never waits for a merge.
func (x *Index) Insert(pairs []Pair) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, pair := range pairs {
		if x.active.count == x.limits.MemtablePairs {
			x.freezeActive()
		}
		if x.err != nil {
			break
		}
		x.active.insertPair(pair)
	}
	return x.err
}

// Freeze starts to flush everything inserted so far, and returns its sequence.
func (x *Index) Freeze() (sequence uint64, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.active.count > 0 {
		x.freezeActive()
	}
	return x.active.sequence, x.err
}

func (x *Index) freezeActive() {
	for len(x.frozen) == maxFrozenMemtables && x.err == nil {
		x.changed.Wait()
	}
	if x.err == nil {
		x.frozen, x.active = append(x.frozen, x.active), newMemtable(x.limits.MemtablePairs, x.active.sequence)
		x.changed.Broadcast()
	}
}

// WaitDurable waits until the insertions up to a result of Freeze are durable.
func (x *Index) WaitDurable(sequence uint64) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for getSequence(x.runs) < sequence && x.err == nil {
		x.changed.Wait()
	}
	return x.err
}

// SearchRuns searches the pairs that are on disk, and returns their sequence.
func (x *Index) SearchRuns(fingerprints []uint64) ([]Candidate, uint64, error) {
	return x.searchPairs(fingerprints, 0, false)
}

// SearchSince searches at least the pairs inserted after sequence. It reads
// files only if a memtable was flushed since SearchRuns returned sequence.
func (x *Index) SearchSince(fingerprints []uint64, sequence uint64) ([]Candidate, error) {
	candidates, _, err := x.searchPairs(fingerprints, sequence, true)
	return candidates, err
}

func (x *Index) searchPairs(fingerprints []uint64, since uint64, includesMemtables bool) ([]Candidate, uint64, error) {
	for x.ctx.Err() == nil {
		var candidates []Candidate
		x.mutex.RLock()
		runs := x.runs
		if includesMemtables {
			candidates = x.active.appendCandidates(candidates, fingerprints)
			for _, table := range x.frozen {
				candidates = table.appendCandidates(candidates, fingerprints)
			}
		}
		x.mutex.RUnlock()
		sequence := getSequence(runs)
		for len(runs) > 0 && runs[0].Sequence <= since {
			runs = runs[1:]
		}
		stored, err := searchInParallel(runs, fingerprints)
		// os.ErrClosed means that a merge replaced one of the runs meanwhile.
		if !errors.Is(err, os.ErrClosed) {
			return append(candidates, stored...), sequence, err
		}
	}
	return nil, 0, fmt.Errorf("search %s: %w", x.directory, os.ErrClosed)
}

func searchInParallel(runs []*run, fingerprints []uint64) ([]Candidate, error) {
	if len(runs) == 0 {
		return nil, nil
	}
	workerCount := min(len(fingerprints)/fingerprintsPerWorker, maxSearchWorkers)
	if workerCount < 2 || len(runs[0].filter) > 0 {
		return searchRuns(runs, fingerprints, 0)
	}
	results := make([][]Candidate, workerCount)
	var workers errgroup.Group
	for i := range results {
		start, end := i*len(fingerprints)/workerCount, (i+1)*len(fingerprints)/workerCount
		workers.Go(func() (err error) {
			results[i], err = searchRuns(runs, fingerprints[start:end], start)
			return err
		})
	}
	err := workers.Wait()
	return slices.Concat(results...), err
}

func searchRuns(runs []*run, fingerprints []uint64, firstPosition int) (candidates []Candidate, err error) {
	page := make([]byte, pageSize)
	for _, source := range runs {
		if candidates, err = source.appendCandidates(candidates, fingerprints, firstPosition, page); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// CountRuns returns the number of run files in use.
func (x *Index) CountRuns() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.runs)
}

// stopWrites refuses further writes. It reports whether cause is the first cause.
func (x *Index) stopWrites(cause error) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.err != nil {
		return false
	}
	x.err = cause
	x.changed.Broadcast()
	return true
}

// Close abandons running merges and whatever is not flushed.
func (x *Index) Close() error {
	x.stopWrites(fmt.Errorf("write to %s: %w", x.directory, os.ErrClosed))
	x.cancel()
	x.background.Wait()
	return x.closeRuns()
}

func (x *Index) closeRuns() (err error) {
	for _, source := range x.runs {
		err = errors.Join(err, source.file.Close())
	}
	return err
}
