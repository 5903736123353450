package state

import (
	"container/heap"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

type appliedEnvelope struct {
	notAfterMS uint64
	digest     protocol.Digest
}

// appliedSet holds the applied envelopes that a later block could still include.
// The envelope lifetime and the block limits bound its size.
type appliedSet struct {
	digests  map[protocol.Digest]struct{}
	byExpiry expiryHeap
}

func newAppliedSet() *appliedSet { return &appliedSet{digests: map[protocol.Digest]struct{}{}} }

func (s *appliedSet) containsDigest(digest protocol.Digest) bool {
	_, found := s.digests[digest]
	return found
}

// copyEnvelopes returns the set in no canonical order.
func (s *appliedSet) copyEnvelopes() []appliedEnvelope { return slices.Clone(s.byExpiry) }

func (s *appliedSet) addEnvelope(envelope appliedEnvelope) {
	s.digests[envelope.digest] = struct{}{}
	heap.Push(&s.byExpiry, envelope)
}

func (s *appliedSet) removeExpired(timestampMS uint64) {
	for len(s.byExpiry) > 0 && s.byExpiry[0].notAfterMS < timestampMS {
		delete(s.digests, heap.Pop(&s.byExpiry).(appliedEnvelope).digest)
	}
}

// expiryHeap implements heap.Interface, with the earliest not_after first.
type expiryHeap []appliedEnvelope

func (h expiryHeap) Len() int           { return len(h) }
func (h expiryHeap) Less(i, j int) bool { return h[i].notAfterMS < h[j].notAfterMS }
func (h expiryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *expiryHeap) Push(element any)  { *h = append(*h, element.(appliedEnvelope)) }

func (h *expiryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
