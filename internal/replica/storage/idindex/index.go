// Package idindex is a persistent multimap from uniformly distributed 48-bit
// fingerprints to log indexes: a log-structured merge tree of fixed-width pairs,
// with no deletion and no write-ahead log. It only nominates candidates, which
// the caller confirms against the entries.
package idindex

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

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
	fingerprintsPerWorker = 8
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

// Index is safe for concurrent use. It has the pairs of all log indexes below
// its end, and no others.
type Index struct {
	directory string
	limits    Limits
	onFailure func(error)
	// key is the secret of the fingerprints.
	key           [16]byte
	nextRunNumber atomic.Uint64
	// discardedFiles describes the damaged and missing files that Open found.
	discardedFiles error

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
	// runs has the runs of each partition from oldest to newest. It is replaced,
	// never modified.
	runs []*run
	// treeHeads are prefixes of the log from which the pairs are, in ascending order.
	treeHeads []TreeHead
	err       error
}

// Open opens or creates the index in directory. Its end is at most log.Size, and
// lower if files are missing or damaged. onFailure is called if a merge finds
// corruption, which Repair removes, or if a background write fails, after which all do.
func Open(directory string, limits Limits, log TreeHead, onFailure func(error)) (*Index, error) {
	x := &Index{directory: directory, limits: limits, onFailure: onFailure}
	if err := x.loadManifest(log); err != nil {
		return nil, errors.Join(err, closeRuns(x.runs))
	}
	x.changed = sync.NewCond(&x.mutex)
	x.ctx, x.cancel = context.WithCancel(context.Background())
	x.background.Go(x.flushMemtables)
	return x, nil
}

// CheckOpenedFiles returns an ErrCorrupt for each damaged file that Open discarded, or nil.
func (x *Index) CheckOpenedFiles() error { return x.discardedFiles }

func getEnd(runs []*run) (end uint64) {
	for _, listed := range runs {
		end = max(end, listed.End)
	}
	return end
}

// GetEnd returns the log index below which all pairs have been inserted.
func (x *Index) GetEnd() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.active.end
}

// ComputeFingerprint returns the index key of id. The hash is keyed with a local
// secret, so a submitter cannot choose IDs that collide or share a page.
func (x *Index) ComputeFingerprint(id []byte) uint64 {
	hash := sha256.Sum256(append(append(make([]byte, 0, 256), x.key[:]...), id...))
	return binary.BigEndian.Uint64(hash[:]) >> (64 - FingerprintBits)
}

// Insert adds the pairs from the index's end up to end, in ascending order of
// Index. They are searchable at once. It never waits for a merge.
func (x *Index) Insert(pairs []Pair, end uint64) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, pair := range pairs {
		if x.active.count == x.limits.MemtablePairs {
			x.freezeActive()
		}
		if x.err != nil {
			return x.err
		}
		if pair.Index < x.active.end {
			return fmt.Errorf("pair has log index %d, but the request ID index ends at %d", pair.Index, x.active.end)
		}
		x.active.insertPair(pair)
	}
	x.active.end = max(x.active.end, end)
	return x.err
}

// Freeze starts to flush everything inserted so far.
func (x *Index) Freeze() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.active.end > x.active.begin {
		x.freezeActive()
	}
	return x.err
}

func (x *Index) freezeActive() {
	for len(x.frozen) == maxFrozenMemtables && x.err == nil {
		x.changed.Wait()
	}
	if x.err == nil {
		x.frozen, x.active = append(x.frozen, x.active), newMemtable(x.limits.MemtablePairs, x.active.end)
		x.changed.Broadcast()
	}
}

// WaitDurable waits until the pairs below end, which are frozen, are durable.
func (x *Index) WaitDurable(end uint64) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for getEnd(x.runs) < end && x.err == nil {
		x.changed.Wait()
	}
	return x.err
}

// SearchRuns searches the pairs that are on disk, and returns their end.
func (x *Index) SearchRuns(fingerprints []uint64) ([]Candidate, uint64, error) {
	return x.searchPairs(fingerprints, 0, false)
}

// SearchSince searches at least the pairs from the log index begin onwards. It
// reads files only if a memtable was flushed since SearchRuns returned begin.
func (x *Index) SearchSince(fingerprints []uint64, begin uint64) ([]Candidate, error) {
	candidates, _, err := x.searchPairs(fingerprints, begin, true)
	return candidates, err
}

func (x *Index) searchPairs(fingerprints []uint64, begin uint64, includesMemtables bool) ([]Candidate, uint64, error) {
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
		var searched []*run
		for _, listed := range runs {
			if listed.End > begin {
				searched = append(searched, listed)
			}
		}
		stored, err := searchInParallel(searched, fingerprints)
		// os.ErrClosed means that a merge replaced one of the runs meanwhile.
		if !errors.Is(err, os.ErrClosed) {
			return append(candidates, stored...), getEnd(runs), err
		}
	}
	return nil, 0, fmt.Errorf("search %s: %w", x.directory, os.ErrClosed)
}

func isPartitioned(r *run) bool { return r.Partition != allFingerprints }

func searchInParallel(runs []*run, fingerprints []uint64) ([]Candidate, error) {
	if len(runs) == 0 {
		return nil, nil
	}
	workerCount := min(len(fingerprints)/fingerprintsPerWorker, maxSearchWorkers)
	if workerCount < 2 || !slices.ContainsFunc(runs, isPartitioned) {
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
			return nil, source.checkRead(err)
		}
	}
	return candidates, nil
}

// CountRuns returns the number of run files in use.
func (x *Index) CountRuns() int { return len(x.listRuns()) }

func (x *Index) listRuns() []*run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.runs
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
	return closeRuns(x.runs)
}

func closeRuns(runs []*run) (err error) {
	for _, listed := range runs {
		err = errors.Join(err, listed.file.Close())
	}
	return err
}
