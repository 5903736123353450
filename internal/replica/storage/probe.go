package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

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

// Match says that the ID at Position of a probe is logged at Index. From block
// version 5 on, the entry can have another spelling of the ID.
type Match struct {
	Position int
	Index    uint64
	SaltedEntry
}

// Probe is the on-disk part of a lookup of request IDs.
type Probe struct {
	// The other fields are immutable once running has ended.
	running sync.WaitGroup
	ids     [][]byte
	// keys holds the canonical form of each ID, and then the spellings that only an entry from before
	// block version 5 can have as its key. earlierKeyPositions holds the position of the ID of each of those.
	keys                [][]byte
	earlierKeyPositions []int
	// index is the index that the probe has searched, and fingerprints are those of keys in it.
	index        *idindex.Index
	fingerprints []uint64
	// end is the log index below which the probe has searched.
	end uint64
	// matches and pending refer to positions in keys.
	matches []Match
	// pending holds the candidates whose entries were not readable yet.
	pending []idindex.Candidate
}

// ProbeRequests starts the disk reads of a lookup of ids, which it retains, so
// that they overlap consensus and ResolveProbe normally needs only memory.
// It finds an entry from before block version 5 only if that has the ID's own
// spelling or the canonical one.
func (x *requestIndex) ProbeRequests(ids [][]byte) *Probe {
	return x.startProbe(ids, false)
}

// ProbeAllSpellings is ProbeRequests that also finds an entry from before block version 5
// in any spelling with one letter case. It costs eight searches for each UUID.
func (x *requestIndex) ProbeAllSpellings(ids [][]byte) *Probe {
	return x.startProbe(ids, true)
}

func (x *requestIndex) startProbe(ids [][]byte, includesAllSpellings bool) *Probe {
	probe := &Probe{ids: ids}
	x.probePermits <- struct{}{}
	probe.running.Go(func() {
		probe.setKeys(includesAllSpellings)
		x.runProbe(probe)
		<-x.probePermits
	})
	return probe
}

func computeFingerprints(index *idindex.Index, keys [][]byte) []uint64 {
	fingerprints := make([]uint64, len(keys))
	for i, key := range keys {
		fingerprints[i] = index.ComputeFingerprint(key)
	}
	return fingerprints
}

func (x *requestIndex) runProbe(probe *Probe) {
	probe.index = x.getLiveIndex()
	probe.fingerprints = computeFingerprints(probe.index, probe.keys)
	candidates, end, err := probe.index.SearchRuns(probe.fingerprints)
	if x.checkIndexRead(err) == nil {
		probe.matches, probe.pending, err = x.confirmCandidates(probe.keys, candidates)
	}
	// A failed probe covers nothing: ResolveProbe repeats it.
	if err == nil {
		probe.end = end
	}
}

// ResolveProbe returns the probe's IDs that are logged now, however old the
// probe is, in ascending order of Position. If that depends on damaged data, it
// waits for the repair.
func (x *requestIndex) ResolveProbe(probe *Probe) ([]Match, error) {
	probe.running.Wait()
	for {
		matches, err := x.resolveProbe(probe)
		if err == nil {
			return matches, nil
		}
		if err := x.repairer.waitForRepair(err); err != nil {
			return nil, err
		}
	}
}

func (x *requestIndex) resolveProbe(probe *Probe) ([]Match, error) {
	var candidates []idindex.Candidate
	var err error
	if probe.index == x.getLiveIndex() {
		candidates, err = probe.index.SearchSince(x.listOpenFingerprints(probe), probe.end)
	}
	// The comparison follows the search, which fails if the switch has closed the recent index.
	if live := x.getLiveIndex(); probe.index != live {
		return x.resolveProbe(&Probe{
			ids: probe.ids, keys: probe.keys, earlierKeyPositions: probe.earlierKeyPositions, index: live, fingerprints: computeFingerprints(live, probe.keys),
		})
	}
	if err != nil {
		return nil, x.checkIndexRead(err)
	}
	matches, _, err := x.confirmCandidates(probe.keys, append(candidates, probe.pending...))
	if err != nil {
		return nil, err
	}
	return x.selectMatches(probe, append(matches, probe.matches...)), nil
}

// confirmCandidates compares each candidate's full key with that of its entry.
// This makes lookups exact despite fingerprint collisions.
func (x *requestIndex) confirmCandidates(keys [][]byte, candidates []idindex.Candidate) (matches []Match, pending []idindex.Candidate, err error) {
	size := x.log.GetSize()
	var readable []idindex.Candidate
	for _, candidate := range candidates {
		if candidate.Index < size {
			readable = append(readable, candidate)
		} else {
			pending = append(pending, candidate)
		}
	}
	// Each worker reads neighbouring entries, which share their chunks and branches.
	slices.SortFunc(readable, func(a, b idindex.Candidate) int { return cmp.Compare(a.Index, b.Index) })
	workerCount := min(len(readable), maxConfirmWorkers)
	results := make([][]Match, workerCount)
	var workers errgroup.Group
	for i := range results {
		workers.Go(func() (err error) {
			results[i], err = x.readMatches(keys, readable[i*len(readable)/workerCount:(i+1)*len(readable)/workerCount])
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, nil, err
	}
	return slices.Concat(results...), pending, nil
}

func (x *requestIndex) readMatches(keys [][]byte, candidates []idindex.Candidate) (matches []Match, err error) {
	var buffer [protocol.MaxRequestIDSize]byte
	for _, candidate := range candidates {
		found, err := x.log.readLeaf(candidate.Index)
		if err != nil {
			return nil, err
		}
		id := receipt.ParseRequestID(found.data)
		if id != nil && bytes.Equal(x.appendIndexKey(buffer[:0], candidate.Index, id), keys[candidate.Position]) {
			matches = append(matches, Match{candidate.Position, candidate.Index, found.getSaltedEntry()})
		}
	}
	return matches, nil
}

// FindRequest returns the index of the entry that ProbeAllSpellings finds for id.
// It does not wait for a repair. A joiner returns ErrUnavailable unless it has logged id itself, in that spelling.
func (x *requestIndex) FindRequest(id []byte) (index uint64, found bool, err error) {
	isJoiner := x.getLiveIndex() != x.ids
	probe := &Probe{ids: [][]byte{id}}
	probe.setKeys(true)
	matches, err := x.resolveProbe(probe)
	if isJoiner && err == nil && (len(matches) == 0 || !bytes.Equal(receipt.ParseRequestID(matches[0].Entry), id)) {
		return 0, false, fmt.Errorf("%w: the request ID index does not cover the old entries yet", ErrUnavailable)
	}
	if len(matches) == 0 {
		return 0, false, err
	}
	return matches[0].Index, true, nil
}

// IsIndexed reports whether the index maps the key of the entry at index, whose request ID is id, to that entry.
func (x *requestIndex) IsIndexed(index uint64, id []byte) (bool, error) {
	candidates, err := x.ids.SearchSince([]uint64{x.computeEntryFingerprint(x.ids, index, id)}, 0)
	return slices.Contains(candidates, idindex.Candidate{Index: index}), x.checkIndexRead(err)
}
