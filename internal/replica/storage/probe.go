package storage

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

// fingerprintIndex is what the store needs from the request ID index. The
// methods are documented on idindex.Index.
type fingerprintIndex interface {
	Insert(pairs []idindex.Pair) error
	Freeze() (sequence uint64, err error)
	WaitDurable(sequence uint64) error
	SearchRuns(fingerprints []uint64) (candidates []idindex.Candidate, sequence uint64, err error)
	SearchSince(fingerprints []uint64, sequence uint64) ([]idindex.Candidate, error)
	CountRuns() int
	Close() error
}

// Match says that the ID at Position of a probe is logged at Index.
type Match struct {
	Position int
	Index    uint64
	SaltedEntry
}

// Probe is the on-disk part of a lookup of request IDs. It is immutable.
type Probe struct {
	ids          [][]byte
	fingerprints []uint64
	// sequence is the number of index insertions that the probe has covered.
	sequence uint64
	matches  []Match
	// pending holds the candidates whose entries were not readable yet.
	pending []idindex.Candidate
}

// computeFingerprint returns the index key of id. The hash is keyed with a local
// secret, so a submitter cannot choose IDs that collide or share a page.
func (s *Store) computeFingerprint(id []byte) uint64 {
	var buffer [len(s.idKey) + protocol.MaxRequestIDSize]byte
	hash := sha256.Sum256(append(append(buffer[:0], s.idKey[:]...), id...))
	return binary.BigEndian.Uint64(hash[:]) >> (64 - idindex.FingerprintBits)
}

// ProbeRequests does the disk reads of a lookup of ids, which it retains, so
// that ResolveProbe normally needs only memory.
func (s *Store) ProbeRequests(ids [][]byte) *Probe {
	probe := &Probe{ids: ids, fingerprints: make([]uint64, len(ids))}
	for i, id := range ids {
		probe.fingerprints[i] = s.computeFingerprint(id)
	}
	candidates, sequence, err := s.ids.SearchRuns(probe.fingerprints)
	if err == nil {
		probe.matches, probe.pending, err = s.confirmCandidates(ids, candidates)
	}
	// A failed probe covers nothing: ResolveProbe repeats it and reports the error.
	if s.checkRead(err) == nil {
		probe.sequence = sequence
	}
	return probe
}

// ResolveProbe returns the probe's IDs that are logged now, however old the
// probe is, in ascending order of Position.
func (s *Store) ResolveProbe(probe *Probe) ([]Match, error) {
	candidates, err := s.ids.SearchSince(probe.fingerprints, probe.sequence)
	if err != nil {
		return nil, s.checkRead(err)
	}
	matches, _, err := s.confirmCandidates(probe.ids, append(candidates, probe.pending...))
	if err != nil {
		return nil, s.checkRead(err)
	}
	matches = append(matches, probe.matches...)
	slices.SortFunc(matches, func(a, b Match) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index))
	})
	return slices.CompactFunc(matches, func(a, b Match) bool { return a.Position == b.Position }), nil
}

// confirmCandidates compares each candidate's full ID with that in its entry.
// This makes lookups exact despite fingerprint collisions, and despite pairs
// that the index stored after the last snapshot and kept through a crash.
func (s *Store) confirmCandidates(ids [][]byte, candidates []idindex.Candidate) (matches []Match, pending []idindex.Candidate, err error) {
	size := s.GetSize()
	for _, candidate := range candidates {
		if candidate.Index >= size {
			pending = append(pending, candidate)
			continue
		}
		found, err := s.tree.readLeaf(candidate.Index)
		if err != nil {
			return nil, nil, err
		}
		if id := receipt.ParseRequestID(found.data); id != nil && bytes.Equal(id, ids[candidate.Position]) {
			salted, err := s.ReadSaltedEntries([]uint64{candidate.Index})
			if err != nil {
				return nil, nil, err
			}
			matches = append(matches, Match{candidate.Position, candidate.Index, salted[0]})
		}
	}
	return matches, pending, nil
}

// FindRequest returns the index of the first entry with the given request ID.
func (s *Store) FindRequest(id []byte) (index uint64, found bool, err error) {
	matches, err := s.ResolveProbe(&Probe{ids: [][]byte{id}, fingerprints: []uint64{s.computeFingerprint(id)}})
	if len(matches) == 0 {
		return 0, false, err
	}
	return matches[0].Index, true, nil
}
