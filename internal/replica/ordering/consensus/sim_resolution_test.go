package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

const (
	// simPrefixSize is the tree size of a joiner's first snapshot. Each further snapshot doubles it.
	simPrefixSize = 1 << 20
	// linkTimePerChunk is that of 1.4 kB at 100 Mbit/s.
	linkTimePerChunk = 1400 * linkTimePerByte
)

// simArchive says how a host reads an old chunk without its peers.
type simArchive int

const (
	chunksAreLocal simArchive = iota
	// archiveIsHealthy supplies 1,000 chunks a second, after 60 ms.
	archiveIsHealthy
	archiveIsDown
)

// simResolver models a host's store and resolver.
type simResolver struct {
	archive simArchive
	// prefixSize is positive while the host is a joiner.
	prefixSize uint64
	// omitsMatches answers each query at once, with no match. answerDelay is added to each answer.
	omitsMatches bool
	answerDelay  time.Duration
	// ignoresAge makes the host treat an old envelope like any other.
	ignoresAge bool
	// claimsToBeJoinerAt are the parties whose heartbeats from this host falsely say that it is a joiner.
	claimsToBeJoinerAt protocol.PartySet
	// acknowledges, unless it is 0, holds the only parties that get this host's acknowledgements.
	acknowledges protocol.PartySet
	// held has the indexes of the envelopes whose entries the host has fetched. It is durable.
	held map[int]bool

	// The other fields end with the process. tasks has each envelope that the mempool has taken.
	tasks map[int]*simTask
	// linkFreeAt and archiveFreeAt end the fetches that have started.
	linkFreeAt, archiveFreeAt time.Duration
}

type simTask struct{ isAsking, isFetching, isResolved bool }

// submitRetries sends all parties an envelope with matches, of which oldChunkCount are in different old chunks.
func (s *simulation) submitRetries(submitterID string, oldChunkCount int, indexes ...uint64) *simEnvelope {
	envelope := s.envelopes[s.submitEnvelopeTo(protocol.AllParties, submitterID, time.Millisecond)]
	envelope.matchIndexes, envelope.oldChunkCount = indexes, oldChunkCount
	return envelope
}

func (e *simEnvelope) listMatches(prefixSize uint64) []uint64 {
	count, _ := slices.BinarySearch(e.matchIndexes, prefixSize)
	return e.matchIndexes[:count]
}

// getResolution returns what a host finds once it has the entries. An envelope with recent chunks is scattered.
func (e *simEnvelope) getResolution() mempool.Resolution {
	resolution := mempool.Resolution{OldChunkCount: e.oldChunkCount, MayBeScattered: e.recentChunkCount > 0}
	if resolution.MayBeScattered {
		resolution.ScatteredChunkCount = e.oldChunkCount + e.recentChunkCount
	}
	return resolution
}

// listJoiners models the heartbeats.
func (h *simHost) listJoiners() (joiners protocol.PartySet) {
	for _, peer := range h.sim.hosts {
		if peer.id != h.id && (peer.resolver.prefixSize > 0 || peer.resolver.claimsToBeJoinerAt.Contains(h.id)) {
			joiners = joiners.With(peer.id)
		}
	}
	return joiners
}

// inspectEnvelope returns the result of the search on the host's own disk.
func (h *simHost) inspectEnvelope(digest protocol.Digest) mempool.Resolution {
	r, index := &h.resolver, getEnvelopeIndex(digest)
	envelope := h.sim.envelopes[index]
	switch {
	case r.ignoresAge:
		return mempool.Resolution{}
	case r.prefixSize > 0:
		return mempool.Resolution{Question: &matches.Question{Prefix: matches.Prefix{Size: r.prefixSize}, Digest: digest}}
	case envelope.oldChunkCount > 0 && r.archive != chunksAreLocal && !r.held[index]:
		return mempool.Resolution{NeedsEntries: true}
	}
	return envelope.getResolution()
}

// startTask is called for each envelope that the mempool has taken.
func (h *simHost) startTask(digest protocol.Digest, resolution mempool.Resolution) {
	index := getEnvelopeIndex(digest)
	h.resolver.tasks[index] = &simTask{isAsking: resolution.Question != nil, isResolved: resolution.IsResolved()}
	if resolution.NeedsEntries {
		h.fetchFromArchive(index)
	}
}

func (h *simHost) isResolved(digest protocol.Digest) bool {
	task := h.resolver.tasks[getEnvelopeIndex(digest)]
	return task != nil && task.isResolved
}

func (h *simHost) finishTask(index int) {
	envelope := h.sim.envelopes[index]
	h.resolver.held[index], h.resolver.tasks[index].isResolved = true, true
	h.pool.UpdateResolution(envelope.Digest, envelope.getResolution())
}

func (h *simHost) fetchFromArchive(index int) {
	if r := &h.resolver; r.archive == archiveIsHealthy {
		r.archiveFreeAt = max(r.archiveFreeAt, h.sim.now) + time.Duration(h.sim.envelopes[index].oldChunkCount)*time.Millisecond
		h.scheduleAction(r.archiveFreeAt-h.sim.now+60*time.Millisecond, func() { h.finishTask(index) })
	}
}

// fetchFromPeers shares the host's link among its fetches. Only an honest peer supplies entries.
func (h *simHost) fetchFromPeers(supply mempool.Supply) {
	s, r, index := h.sim, &h.resolver, getEnvelopeIndex(supply.Digest)
	task, envelope := r.tasks[index], s.envelopes[index]
	if task.isResolved || task.isFetching || task.isAsking {
		return
	}
	isSource := func(peer *simHost) bool {
		hasEntries := peer.resolver.held[index] || peer.resolver.prefixSize == 0 && (envelope.oldChunkCount == 0 || peer.resolver.archive == chunksAreLocal)
		return hasEntries && peer.core != nil && !s.network.blocked[peer.index][h.index] && !s.adversary.parties.Contains(peer.id)
	}
	if task.isFetching = slices.ContainsFunc(s.hosts, isSource); task.isFetching {
		r.linkFreeAt = max(r.linkFreeAt, s.now) + time.Duration(envelope.oldChunkCount+envelope.recentChunkCount)*linkTimePerChunk
		h.scheduleAction(r.linkFreeAt-s.now+2*s.network.delay, func() { h.finishTask(index) })
	} else if supply.HasHonestHolder {
		h.scheduleAction(200*time.Millisecond, func() { h.fetchFromPeers(supply) })
	}
}

// completeIndex ends the host's time as a joiner.
func (h *simHost) completeIndex() {
	h.resolver.prefixSize = 0
	for index := range h.sim.envelopes {
		if task := h.resolver.tasks[index]; task != nil && task.isAsking && h.core != nil {
			h.scheduleAction(0, func() {
				task.isAsking = false
				if h.inspectEnvelope(h.sim.envelopes[index].Digest).IsResolved() {
					h.finishTask(index)
				} else {
					h.fetchFromPeers(mempool.Supply{Digest: h.sim.envelopes[index].Digest, HasHonestHolder: true})
				}
			})
		}
	}
}

// takeResolutionOutput also checks that the mempool acknowledges and delivers only resolved envelopes, and proves only true answers.
func (h *simHost) takeResolutionOutput(output mempool.Output) {
	for _, answer := range h.pool.TakeProvenAnswers() {
		index := getEnvelopeIndex(answer.Digest)
		envelope := h.sim.envelopes[index]
		if prefixSize := h.resolver.prefixSize; prefixSize > 0 && !slices.Equal(answer.Indexes, envelope.listMatches(prefixSize)) {
			panic(fmt.Sprintf("%s takes %v for the matches of envelope %d, expected %v", h.id, answer.Indexes, index, envelope.listMatches(prefixSize)))
		}
		h.sim.checker.counts.provenAnswers++
		h.resolver.tasks[index].isAsking = false
		if len(answer.Indexes) == 0 {
			h.scheduleAction(0, func() { h.finishTask(index) })
		} else if envelope.oldChunkCount > 0 {
			h.fetchFromArchive(index)
		}
	}
	for _, supply := range output.Supplies {
		h.fetchFromPeers(supply)
	}
	for _, finalized := range output.Blocks {
		h.checkResolved("applies", finalized.Block.Envelopes)
	}
	for _, message := range output.Messages {
		for _, acknowledgement := range message.Acknowledgements {
			h.checkResolved("acknowledges", []protocol.EnvelopeRef{{Digest: acknowledgement.Digest}})
		}
	}
}

func (h *simHost) checkResolved(action string, refs []protocol.EnvelopeRef) {
	for _, ref := range refs {
		if !h.isResolved(ref.Digest) {
			panic(fmt.Sprintf("%s %s envelope %d, which it has not resolved", h.id, action, getEnvelopeIndex(ref.Digest)))
		}
	}
}

// answerMatchQuery answers only from the host's own complete index, unless it lies.
func (h *simHost) answerMatchQuery(joiner *simHost, query matches.Query) {
	s, r := h.sim, &h.resolver
	answer := matches.Answer{Question: query.Question, IsKnown: r.omitsMatches}
	isStored := query.Height != 0 && query.Height <= uint64(len(h.disk.blocks))
	if !r.omitsMatches && r.prefixSize == 0 && (isStored || h.isResolved(query.Digest)) {
		answer.IsKnown, answer.Indexes = true, s.envelopes[getEnvelopeIndex(query.Digest)].listMatches(query.Prefix.Size)
	}
	if !s.drawOmission(h) {
		// The answer can reach a later process, whose snapshot is another.
		h.scheduleAction(r.answerDelay, func() { h.sendReliably(joiner, func() { joiner.pool.ReceiveMatchAnswer(h.id, answer) }) })
	}
}
