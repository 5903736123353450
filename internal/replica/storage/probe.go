package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

const (
	// maxRunningProbes bounds the probes that wait for the disk.
	maxRunningProbes = 16
	// maxConfirmWorkers is the number of entries that one probe reads at a time. An
	// old entry takes up to six dependent reads.
	maxConfirmWorkers = 16
)

var errUnindexedPrefix = fmt.Errorf("%w: the request ID index does not cover the whole log yet", ErrUnavailable)

// Match says that the ID at Position of a probe is logged at Index. From block
// version 5 on, the entry can have another spelling of the ID.
type Match struct {
	Position int
	Index    uint64
	SaltedEntry
}

// Probe is a lookup of request IDs. It is safe for concurrent use.
type Probe struct {
	// running ends with the first search, which sets the keys.
	running              sync.WaitGroup
	ids                  [][]byte
	includesAllSpellings bool
	// keys holds the canonical form of each ID.
	keys [][]byte
	// listAllKeys sets allKeys, and the position of the ID of each one after those of keys.
	allKeysOnce         sync.Once
	allKeys             [][]byte
	earlierKeyPositions []int
	keysDigestOnce      sync.Once
	keysDigest          protocol.Digest
	// findings is nil while every search has failed.
	findings atomic.Pointer[findings]
}

// findings is what a probe knows about the entries [begin, end). That is a fact of the log,
// so it stays true when the index changes. The value and its slices are never modified.
type findings struct {
	// begin is positive only at a joiner, until the peers have answered.
	begin, end uint64
	// Each entry of that range that has one of the keys is in one of these three lists, whose positions
	// are those of the keys. The entries of candidates and of stated have not been read yet. stated is
	// from the peers' answers or a resolution record, so each of its entries must match.
	matches    []Match
	candidates []idindex.Candidate
	stated     []uint64
	// restsOnAnswers is true if this party's own index has not yielded all of them.
	restsOnAnswers bool
	// includesOldUUIDs is true if the lists also have each old UUID whose canonical form is one of the keys.
	includesOldUUIDs bool
	// fingerprints are those of a prefix of the keys in index, which may be nil.
	index        *idindex.Index
	fingerprints []uint64
}

func (f *findings) hasUnreadEntries() bool { return len(f.candidates)+len(f.stated) > 0 }

func (f *findings) listUnreadEntries() []uint64 {
	indexes := slices.Clone(f.stated)
	for _, candidate := range f.candidates {
		indexes = append(indexes, candidate.Index)
	}
	return indexes
}

// ProbeRequests starts the disk reads of a lookup of ids, which it retains, so
// that they overlap consensus and ResolveProbe normally needs only memory.
// Before block version 6, it finds an entry from before version 5 only if that has the ID's own
// spelling or the canonical one.
func (x *requestIndex) ProbeRequests(ids [][]byte) *Probe {
	return x.startProbe(ids, false, nil)
}

// ProbeAllSpellings is ProbeRequests that also finds an entry from before block version 5
// in any spelling with one letter case. It costs eight searches for each UUID, if the index has such entries.
func (x *requestIndex) ProbeAllSpellings(ids [][]byte) *Probe {
	return x.startProbe(ids, true, nil)
}

// startProbe makes no search if recorded, which may be nil, is for the same keys.
func (x *requestIndex) startProbe(ids [][]byte, includesAllSpellings bool, recorded *Resolution) *Probe {
	probe := &Probe{ids: ids, includesAllSpellings: includesAllSpellings}
	x.probePermits <- struct{}{}
	probe.running.Go(func() {
		probe.setKeys()
		if found := recorded.buildFindings(probe, x.log.GetSize()); found != nil {
			probe.findings.Store(found)
		} else if found, err := x.searchRuns(probe); err == nil {
			probe.findings.Store(&found)
		}
		<-x.probePermits
	})
	return probe
}

// searchRuns searches the part of the live index that is on disk. It reads the candidates'
// entries that stay local, so that parties with different retentions report the same old positions.
func (x *requestIndex) searchRuns(probe *Probe) (findings, error) {
	// An entry is indexed before it is readable, so the size is read first.
	size, live := x.log.GetSize(), x.getLiveIndex()
	found := findings{begin: live.GetBegin(), index: live}
	fingerprints := x.listOpenFingerprints(probe, &found)
	x.metrics.searchedKeys.Add(float64(len(fingerprints)))
	candidates, end, err := live.SearchRuns(fingerprints)
	if err != nil {
		return found, x.checkIndexRead(err)
	}
	found.end = max(min(end, size), found.begin)
	found.candidates = x.selectCandidates(probe, candidates, found.begin, found.end)
	// An index that has just been built can still have the pairs of deleted chunks in memory.
	if found, err = x.searchRest(probe, found, min(x.log.GetLeavingSize(), size)); err != nil {
		return found, err
	}
	// A joiner's question covers the old UUIDs. After a failure, CompleteProbe finds them.
	if found.begin == 0 {
		found, _ = x.searchOldUUIDs(probe, found)
	}
	var local, remote []idindex.Candidate
	for _, candidate := range found.candidates {
		if x.log.isEntryHeldLocally(candidate.Index) {
			local = append(local, candidate)
		} else {
			remote = append(remote, candidate)
		}
	}
	// After a failure the repair is scheduled, and CompleteProbe reads the entries again.
	found.candidates = local
	found, _ = x.readEntries(x.log.newLogReader(x.ctx, ReachLocal), probe, found)
	found.candidates = append(found.candidates, remote...)
	return found, nil
}

// searchRest extends found to the first size entries, which are readable. It reads no entry.
func (x *requestIndex) searchRest(probe *Probe, found findings, size uint64) (findings, error) {
	for found.end < size {
		live := x.getLiveIndex()
		if found.end < live.GetBegin() {
			return found, errUnindexedPrefix
		}
		if found.index != live {
			found.index, found.fingerprints = live, nil
		}
		candidates, err := live.SearchSince(x.listOpenFingerprints(probe, &found), found.end)
		switch {
		case err == nil:
			found.candidates = append(x.selectCandidates(probe, candidates, found.end, size), found.candidates...)
			found.end = size
		case live == x.getLiveIndex(): // Otherwise the switch has closed a joiner's recent index.
			return found, x.checkIndexRead(err)
		}
	}
	return found, nil
}

// selectCandidates keeps the candidates in [begin, end), except those whose tags show that they are false.
func (x *requestIndex) selectCandidates(probe *Probe, candidates []idindex.Candidate, begin, end uint64) []idindex.Candidate {
	return slices.DeleteFunc(candidates, func(candidate idindex.Candidate) bool {
		return candidate.Index < begin || candidate.Index >= end || x.log.isExcludedByTag(candidate.Index, probe.getKey(candidate.Position))
	})
}

// loadFindings returns findings that begin at the first entry. It searches again if the first
// search has failed, or if it was a joiner's and the index has been completed since.
func (x *requestIndex) loadFindings(probe *Probe) (found findings, err error) {
	probe.running.Wait()
	if stored := probe.findings.Load(); stored != nil && stored.begin == 0 {
		return *stored, nil
	} else if stored != nil && x.getLiveIndex().GetBegin() > 0 {
		return *stored, errUnindexedPrefix
	}
	if found, err = x.searchRuns(probe); err != nil {
		return found, err
	}
	probe.storeFindings(found)
	if found.begin > 0 {
		return found, errUnindexedPrefix
	}
	return found, nil
}

func (f *findings) isFurtherThan(other *findings) bool {
	switch {
	case f.begin < other.begin:
		return true
	case f.begin > 0 || f.hasUnreadEntries():
		return false
	case other.hasUnreadEntries():
		return true
	case f.includesOldUUIDs != other.includesOldUUIDs:
		return f.includesOldUUIDs
	}
	return other.end < f.end
}

// storeFindings keeps the findings of a concurrent caller if those have progressed further.
func (p *Probe) storeFindings(found findings) {
	for {
		stored := p.findings.Load()
		if stored != nil && stored.isFurtherThan(&found) {
			return
		}
		if p.findings.CompareAndSwap(stored, &found) {
			return
		}
	}
}

// ResolveProbe returns the probe's IDs that are logged now, however old the probe is, in ascending
// order of Position. If that depends on corrupt data, it waits for the repair. It uses no peer or
// archive, so it can fail with ErrUnavailable unless the probe is resolved, or was so before block version 6.
func (x *requestIndex) ResolveProbe(probe *Probe) ([]Match, error) {
	for {
		if err := x.resolveAfterActivation(probe); err != nil {
			return nil, err
		}
		found, err := x.findAll(x.log.newLogReader(x.ctx, ReachLocal), probe, x.log.GetSize())
		if err == nil && x.lacksOldUUIDs(probe, &found) {
			continue // A concurrent caller has replaced findings that had unread entries.
		}
		if err == nil {
			probe.storeFindings(found)
			return x.selectMatches(probe, slices.Clone(found.matches)), nil
		}
		if err := x.repairer.waitForRepair(err); err != nil {
			return nil, err
		}
	}
}

// AdvanceProbe extends a resolved probe to the first size entries, which are readable, so that ResolveProbe need
// not search the runs that were flushed since, nor read the entries of retries. It leaves any failure to that call.
func (x *requestIndex) AdvanceProbe(probe *Probe, size uint64) {
	stored := probe.findings.Load()
	if stored == nil || stored.begin > 0 || stored.hasUnreadEntries() {
		return
	}
	found, err := x.searchRest(probe, *stored, size)
	if err == nil {
		found, err = x.readEntries(x.log.newLogReader(x.ctx, ReachLocal), probe, found)
	}
	if err == nil {
		probe.findings.CompareAndSwap(stored, &found)
	}
}

// findAll returns findings without unread entries that cover at least the first size entries.
func (x *requestIndex) findAll(reader *logReader, probe *Probe, size uint64) (findings, error) {
	found, err := x.loadFindings(probe)
	if err == nil {
		found, err = x.searchRest(probe, found, size)
	}
	if err != nil {
		return found, err
	}
	return x.readEntries(reader, probe, found)
}

// readEntries compares the full key of each unread entry with the probe's. This makes
// lookups exact despite fingerprint collisions.
func (x *requestIndex) readEntries(reader *logReader, probe *Probe, found findings) (findings, error) {
	if !found.hasUnreadEntries() {
		return found, nil
	}
	indexes := slices.Compact(slices.Sorted(slices.Values(found.listUnreadEntries())))
	workerCount := min(len(indexes), maxConfirmWorkers)
	// The cache has the recent chunks, and the serial stage must not wait for workers to get a core.
	if indexes[0]+uint64(x.limits.cacheSlots)*fanOut >= x.log.GetSize() {
		workerCount = 1
	}
	entries, err := readInParallel(reader, indexes, workerCount)
	if err != nil {
		return found, err
	}
	var buffer [protocol.MaxRequestIDSize]byte
	// getEntry returns an empty key for an entry without a request ID.
	getEntry := func(index uint64) (SaltedEntry, []byte) {
		rank, _ := slices.BinarySearch(indexes, index)
		return entries[rank], x.appendIndexKey(buffer[:0], index, receipt.ParseRequestID(entries[rank].Entry))
	}
	matches := slices.Clip(found.matches)
	for _, candidate := range found.candidates {
		entry, key := getEntry(candidate.Index)
		canonical := x.getOldUUIDKey(candidate.Index, key)
		isOldUUID := found.includesOldUUIDs && canonical != nil && bytes.Equal(canonical, probe.getKey(candidate.Position))
		if len(key) > 0 && (isOldUUID || bytes.Equal(key, probe.getKey(candidate.Position))) {
			matches = append(matches, Match{candidate.Position, candidate.Index, entry})
		}
	}
	var positionsByKey map[string][]int
	if len(found.stated) > 0 {
		positionsByKey = probe.mapKeyPositions()
	}
	for _, index := range found.stated {
		entry, key := getEntry(index)
		positions := positionsByKey[string(key)]
		if canonical := x.getOldUUIDKey(index, key); canonical != nil {
			positions = slices.Concat(positions, positionsByKey[string(canonical)])
		}
		if len(key) == 0 || len(positions) == 0 {
			return found, x.stopWrites(fmt.Errorf("%w: three peers or a resolution record list entry %d for an envelope that lacks its request ID", protocol.ErrForgedHistory, index))
		}
		for _, position := range positions {
			matches = append(matches, Match{position, index, entry})
		}
	}
	found.matches, found.candidates, found.stated = matches, nil, nil
	return found, nil
}

// readInParallel gives each worker neighbouring entries of the ascending indexes, which share their chunks and branches.
func readInParallel(reader *logReader, indexes []uint64, workerCount int) ([]SaltedEntry, error) {
	if workerCount == 1 {
		return reader.ReadSaltedEntries(indexes)
	}
	results := make([][]SaltedEntry, workerCount)
	var workers errgroup.Group
	for i := range results {
		workers.Go(func() (err error) {
			results[i], err = reader.ReadSaltedEntries(indexes[i*len(indexes)/workerCount : (i+1)*len(indexes)/workerCount])
			return err
		})
	}
	err := workers.Wait()
	return slices.Concat(results...), err
}

func (x *requestIndex) findRequest(reader *logReader, id []byte) (index uint64, found bool, err error) {
	probe, isComplete := &Probe{ids: [][]byte{id}, includesAllSpellings: true}, x.isIndexCompleted()
	probe.setKeys()
	start, err := x.searchOldUUIDs(probe, findings{end: x.getLiveIndex().GetBegin()})
	isComplete = isComplete && err == nil
	probe.findings.Store(&start)
	result, err := x.findAll(reader, probe, x.log.GetSize())
	if err != nil {
		return 0, false, err
	}
	matches := x.selectMatches(probe, result.matches)
	if !isComplete && (len(matches) == 0 || !protocol.IsConclusiveOwner(matches[0].Entry, id)) {
		return 0, false, errUnindexedPrefix
	}
	if len(matches) == 0 {
		return 0, false, nil
	}
	return matches[0].Index, true, nil
}

// IsIndexed reports whether the index maps the key of the entry at index, whose request ID is id, to that entry.
func (x *requestIndex) IsIndexed(index uint64, id []byte) (bool, error) {
	candidates, err := x.ids.SearchSince([]uint64{x.computeEntryFingerprint(x.ids, index, id)}, 0)
	return slices.Contains(candidates, idindex.Candidate{Index: index}), x.checkIndexRead(err)
}
