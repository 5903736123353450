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

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/purlane/custody/internal/platform/rwlock"
)

// FingerprintBits is the width of a fingerprint.
const FingerprintBits = 48

const (
	maxIndex = 1<<48 - 1
	// maxFrozenMemtables bounds memory if the disk cannot keep up with flushes.
	maxFrozenMemtables = 8
)

// ErrStopped reports an index that a failed write has stopped. No repair follows,
// even if the cause is a durable.ErrCorrupt.
var ErrStopped = errors.New("the request ID index has stopped")

// Limits bound the memory of an index.
type Limits struct {
	// MemtablePairs is the number of pairs after which a memtable is flushed.
	MemtablePairs int
	// UnpartitionedRunPairs is the size of the largest run of all fingerprints, unless FilterBytes requires less.
	UnpartitionedRunPairs uint64
	// FilterBytes is the memory for filters. A merge exceeds it by up to a sixteenth for a moment.
	FilterBytes uint64
	// MergeBytesPerSecond paces the merges of partitions while they are not behind. 0 is no limit.
	MergeBytesPerSecond int
}

// GetDefaultLimits gives memtables of 4 MiB, and the filters up to half of the
// memory of the process's cgroup or machine.
func GetDefaultLimits() Limits {
	// An error leaves 0, with which searches use no filter.
	memoryBytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return Limits{MemtablePairs: 1 << 17, UnpartitionedRunPairs: 12 << 20, FilterBytes: memoryBytes / 2, MergeBytesPerSecond: 100e6}
}

// Pair maps a fingerprint to a log index. Both are below 2^48.
type Pair struct {
	Fingerprint, Index uint64
}

// Candidate says that the fingerprint at Position of a search maps to Index.
type Candidate struct {
	Position int
	Index    uint64
}

// Index is safe for concurrent use. It has the pairs of all log indexes from its
// begin up to its end, and no others.
type Index struct {
	directory string
	limits    Limits
	onFailure func(error)
	// key is the secret of the fingerprints.
	key [16]byte
	// omittedPrefix is the log below the first index that the index covers. It is zero except after OpenSuffix.
	omittedPrefix TreeHead
	// filterBytes starts as Limits.FilterBytes.
	filterBytes atomic.Uint64
	// isBulkLoading is set from StartBulkLoad until WaitForFastSearches.
	isBulkLoading atomic.Bool
	nextRunNumber atomic.Uint64
	pageReadCount atomic.Uint64
	// discardedFiles describes the corrupt and missing files that Open found.
	discardedFiles error

	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// filterSignal wakes maintainFilters.
	filterSignal chan struct{}
	// manifestMutex serializes changes of runs. It is acquired before mutex, and
	// unlike mutex it is held during I/O.
	manifestMutex sync.Mutex
	// manifestBody is what was last written to the manifest.
	manifestBody []byte

	mutex rwlock.Mutex
	// changed is signalled when frozen, runs, err or the filter of a run changes.
	changed *sync.Cond
	active  *memtable
	frozen  []*memtable
	// spareSlots is nil, or those of the last flushed memtable.
	spareSlots []Pair
	// runs satisfies checkRunOrder. It is replaced, never modified.
	runs []*run
	// treeHeads are prefixes of the log from which the pairs are, in ascending order.
	treeHeads []TreeHead
	err       error
}

// Open opens or creates the index in directory. Its end is at most log.Size, and
// lower if files are missing or corrupt. It loads the filters in the background.
// onFailure is called if background work finds corruption, which Repair removes, or
// with ErrStopped if a background write fails, after which all do.
func Open(directory string, limits Limits, log TreeHead, onFailure func(error)) (*Index, error) {
	return openIndex(directory, limits, onFailure, func(x *Index) error { return x.loadManifest(log) })
}

// OpenSuffix is Open for an index that omits a prefix of the log. Its end is log.Size. It
// keeps the stored index if that is complete up to log, and otherwise omits all of log.
func OpenSuffix(directory string, limits Limits, log TreeHead, onFailure func(error)) (*Index, error) {
	return openIndex(directory, limits, onFailure, func(x *Index) error { return x.loadSuffixManifest(log) })
}

func openIndex(directory string, limits Limits, onFailure func(error), loadManifest func(*Index) error) (*Index, error) {
	x := &Index{directory: directory, limits: limits, onFailure: onFailure, filterSignal: make(chan struct{}, 1)}
	x.filterBytes.Store(limits.FilterBytes)
	if err := loadManifest(x); err != nil {
		return nil, errors.Join(err, closeRuns(x.runs))
	}
	x.changed = sync.NewCond(&x.mutex)
	x.ctx, x.cancel = context.WithCancel(context.Background())
	x.background.Go(x.flushMemtables)
	x.background.Go(x.maintainFilters)
	return x, nil
}

// CheckOpenedFiles returns an ErrCorrupt for each corrupt file that Open discarded, or nil.
func (x *Index) CheckOpenedFiles() error { return x.discardedFiles }

func getEnd(runs []*run) (end uint64) {
	for _, listed := range runs {
		end = max(end, listed.End)
	}
	return end
}

// getDurableEnd returns the log index below which runs, which are all of the index's, have every pair.
func (x *Index) getDurableEnd(runs []*run) uint64 { return max(x.omittedPrefix.Size, getEnd(runs)) }

// GetBegin returns the first log index that the index covers.
func (x *Index) GetBegin() uint64 { return x.omittedPrefix.Size }

// GetOmittedPrefix identifies the log below GetBegin.
func (x *Index) GetOmittedPrefix() TreeHead { return x.omittedPrefix }

// Range is the log indexes [Begin, End).
type Range struct{ Begin, End uint64 }

// ListUnsaltedRanges returns the range of each run of version 2. The checksums of such
// a run also hold in another index, so the caller compares it with the log.
func (x *Index) ListUnsaltedRanges() (ranges []Range) {
	for _, listed := range x.listRuns() {
		if covered := (Range{listed.Begin, listed.End}); listed.Salt == 0 && !slices.Contains(ranges, covered) {
			ranges = append(ranges, covered)
		}
	}
	return ranges
}

// GetEnd returns the log index below which all pairs have been inserted.
func (x *Index) GetEnd() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.active.end
}

// HasPairsBelow reports false only if the index has, and will have, no pair below the log index end.
func (x *Index) HasPairsBelow(end uint64) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.active.begin < end && (x.active.count > 0 || x.active.end < end) ||
		slices.ContainsFunc(x.frozen, func(table *memtable) bool { return table.begin < end && table.count > 0 }) ||
		slices.ContainsFunc(x.runs, func(listed *run) bool { return listed.Begin < end && listed.PairCount > 0 })
}

// ComputeFingerprint returns the index key of id. The hash is keyed with a local
// secret, so a submitter cannot choose IDs that collide or share a page.
func (x *Index) ComputeFingerprint(id []byte) uint64 {
	hash := sha256.Sum256(append(append(make([]byte, 0, 256), x.key[:]...), id...))
	return binary.BigEndian.Uint64(hash[:]) >> (64 - FingerprintBits)
}

// hashIdentity returns a checksum seed that depends on values and on the key of this index.
func (x *Index) hashIdentity(values ...uint64) uint64 {
	identity := slices.Clone(x.key[:])
	for _, value := range values {
		identity = binary.BigEndian.AppendUint64(identity, value)
	}
	digest := sha256.Sum256(identity)
	return binary.BigEndian.Uint64(digest[:])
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
		x.frozen, x.active = append(x.frozen, x.active), newMemtable(x.limits.MemtablePairs, x.active.end, x.spareSlots)
		x.spareSlots = nil
		x.changed.Broadcast()
	}
}

// WaitDurable waits until the pairs below end, which are frozen, are durable.
func (x *Index) WaitDurable(end uint64) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for x.getDurableEnd(x.runs) < end && x.err == nil {
		x.changed.Wait()
	}
	return x.err
}

func (x *Index) listRuns() []*run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.runs
}

func (x *Index) notifyChange() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.changed.Broadcast()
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
		err = errors.Join(err, listed.Close())
	}
	return err
}
