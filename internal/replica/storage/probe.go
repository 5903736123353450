package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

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

// Match says that the ID at Position of a probe is logged at Index.
type Match struct {
	Position int
	Index    uint64
	SaltedEntry
}

// Probe is the on-disk part of a lookup of request IDs.
type Probe struct {
	// The other fields are immutable once running has ended.
	running      sync.WaitGroup
	ids          [][]byte
	fingerprints []uint64
	// end is the log index below which the probe has searched.
	end     uint64
	matches []Match
	// pending holds the candidates whose entries were not readable yet.
	pending []idindex.Candidate
}

// ProbeRequests starts the disk reads of a lookup of ids, which it retains, so
// that they overlap consensus and ResolveProbe normally needs only memory.
func (s *Store) ProbeRequests(ids [][]byte) *Probe {
	probe := &Probe{ids: ids}
	s.probePermits <- struct{}{}
	probe.running.Go(func() {
		s.runProbe(probe)
		<-s.probePermits
	})
	return probe
}

func (s *Store) runProbe(probe *Probe) {
	probe.fingerprints = make([]uint64, len(probe.ids))
	for i, id := range probe.ids {
		probe.fingerprints[i] = s.ids.ComputeFingerprint(id)
	}
	candidates, end, err := s.ids.SearchRuns(probe.fingerprints)
	if s.checkIndexRead(err) == nil {
		probe.matches, probe.pending, err = s.confirmCandidates(probe.ids, candidates)
	}
	// A failed probe covers nothing: ResolveProbe repeats it.
	if err == nil {
		probe.end = end
	}
}

// ResolveProbe returns the probe's IDs that are logged now, however old the
// probe is, in ascending order of Position. If that depends on damaged data, it
// waits for the repair.
func (s *Store) ResolveProbe(probe *Probe) ([]Match, error) {
	probe.running.Wait()
	for {
		matches, err := s.resolveProbe(probe)
		if err == nil {
			return matches, nil
		}
		if err := s.waitForRepair(err); err != nil {
			return nil, err
		}
	}
}

func (s *Store) resolveProbe(probe *Probe) ([]Match, error) {
	candidates, err := s.ids.SearchSince(probe.fingerprints, probe.end)
	if err != nil {
		return nil, s.checkIndexRead(err)
	}
	matches, _, err := s.confirmCandidates(probe.ids, append(candidates, probe.pending...))
	if err != nil {
		return nil, err
	}
	matches = append(matches, probe.matches...)
	slices.SortFunc(matches, func(a, b Match) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index))
	})
	return slices.CompactFunc(matches, func(a, b Match) bool { return a.Position == b.Position }), nil
}

// confirmCandidates compares each candidate's full ID with that in its entry.
// This makes lookups exact despite fingerprint collisions.
func (s *Store) confirmCandidates(ids [][]byte, candidates []idindex.Candidate) (matches []Match, pending []idindex.Candidate, err error) {
	size := s.GetSize()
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
			results[i], err = s.readMatches(ids, readable[i*len(readable)/workerCount:(i+1)*len(readable)/workerCount])
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, nil, err
	}
	return slices.Concat(results...), pending, nil
}

func (s *Store) readMatches(ids [][]byte, candidates []idindex.Candidate) (matches []Match, err error) {
	for _, candidate := range candidates {
		found, err := s.readLeaf(candidate.Index)
		if err != nil {
			return nil, err
		}
		if id := receipt.ParseRequestID(found.data); id != nil && bytes.Equal(id, ids[candidate.Position]) {
			matches = append(matches, Match{candidate.Position, candidate.Index, found.getSaltedEntry()})
		}
	}
	return matches, nil
}

// FindRequest returns the index of the first entry with the given request ID.
func (s *Store) FindRequest(id []byte) (index uint64, found bool, err error) {
	matches, err := s.resolveProbe(&Probe{ids: [][]byte{id}, fingerprints: []uint64{s.ids.ComputeFingerprint(id)}})
	if len(matches) == 0 {
		return 0, false, err
	}
	return matches[0].Index, true, nil
}
