package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

// unknownEnvelope is the index of an envelope that does not exist.
const unknownEnvelope = 1<<32 - 1

// simEnvelopeBytes is the size of 10 ms of requests at 12,000 a second.
var simEnvelopeBytes = make([]byte, 40<<10)

// simEnvelope is one unit of work. Its digest is its index.
type simEnvelope struct {
	*protocol.Envelope
	submittedAt time.Duration
	// matchIndexes are the entries that have its request IDs, in ascending order.
	matchIndexes []uint64
	// oldChunkCount of their chunks are old. Only a joiner lacks the recentChunkCount others.
	oldChunkCount, recentChunkCount int
	// finalizedAt is when each host last had its final block with all envelopes, or zero.
	finalizedAt [maxSimHosts]time.Duration

	// task is nil if no client waits for the envelope.
	task *scheduler.Task
	// height is that of its block, once a signer knows it.
	height int
	// isDue is true once the client knows the outcome. signedAt is when it had all
	// shares, or zero.
	isDue    bool
	signedAt time.Duration
}

func makeEnvelopeRef(index int) protocol.EnvelopeRef {
	ref := protocol.EnvelopeRef{Origin: 1, Size: uint32(len(simEnvelopeBytes))}
	binary.LittleEndian.PutUint32(ref.Digest[:], uint32(index))
	return ref
}

func getEnvelopeIndex(digest protocol.Digest) int { return int(binary.LittleEndian.Uint32(digest[:])) }

// submitEnvelope sends each running host a new envelope, with a jitter of spread.
func (s *simulation) submitEnvelope(spread time.Duration) int {
	return s.submitEnvelopeTo(protocol.AllParties, "submitter", spread)
}

func (s *simulation) submitEnvelopeTo(parties protocol.PartySet, submitterID string, spread time.Duration) int {
	envelope := &protocol.Envelope{
		Bytes: simEnvelopeBytes, Frame: simEnvelopeBytes, Digest: makeEnvelopeRef(len(s.envelopes)).Digest, Kind: protocol.KindRequests, SubmitterID: submitterID,
		NotAfterMS: uint64(simEpoch.Add(s.now + protocol.MaxEnvelopeLifetime - protocol.MaxClockSkew).UnixMilli()),
	}
	for _, h := range s.hosts {
		if parties.Contains(h.id) {
			h.scheduleAction(h.getClientDelay()+s.drawDuration(spread), func() { h.offerEnvelope(envelope, mempool.Direct) })
		}
	}
	s.envelopes = append(s.envelopes, &simEnvelope{Envelope: envelope, submittedAt: s.now})
	return len(s.envelopes) - 1
}

func (h *simHost) offerEnvelope(envelope *protocol.Envelope, source protocol.PartyID) {
	isNew, err := h.pool.Offer(envelope, source)
	if isNew {
		resolution := h.inspectEnvelope(envelope.Digest)
		if err = h.pool.AddVerified(envelope, source, mempool.Verification{Resolution: resolution}); err == nil {
			h.startTask(envelope.Digest, resolution)
		}
	}
	if err != nil {
		h.sim.logf("%s refuses envelope %d: %v", h.id, getEnvelopeIndex(envelope.Digest), err)
	}
}

// startMempool restores the mempool from the disk.
func (h *simHost) startMempool() {
	for i := range h.sim.envelopes {
		h.sim.envelopes[i].finalizedAt[h.index] = 0
	}
	lastBlock, applied := new(protocol.Block), make(map[protocol.Digest]bool)
	for _, stored := range h.disk.blocks {
		lastBlock = stored.Block
		for _, ref := range lastBlock.Envelopes {
			applied[ref.Digest] = true
		}
	}
	h.completeHeight = 0
	h.markComplete(h.disk.blocks)
	wasApplied := func(digest protocol.Digest) bool { return applied[digest] }
	h.pool = mempool.New(mempool.Config{
		Self: h.id, LastBlock: lastBlock, WasApplied: wasApplied, GetActivatedVersion: h.getActivatedVersion, PipelineDepth: int(h.sim.limits.pipelineDepth),
	}, h.getClock())
	h.resolver.tasks, h.resolver.linkFreeAt, h.resolver.archiveFreeAt = make(map[int]*simTask), 0, 0
	for _, envelope := range h.disk.spool {
		if resolution := h.inspectEnvelope(envelope.Digest); h.pool.Restore(envelope, resolution) {
			h.startTask(envelope.Digest, resolution)
		}
	}
}

func (h *simHost) markComplete(blocks []protocol.FinalizedBlock) {
	for _, finalized := range blocks {
		h.completeHeight++
		for _, ref := range finalized.Block.Envelopes {
			h.sim.envelopes[getEnvelopeIndex(ref.Digest)].finalizedAt[h.index] = h.sim.now + 1
		}
	}
}

// connectPeers opens the links between h, which has just started, and its peers.
func (h *simHost) connectPeers() {
	for _, peer := range h.sim.hosts {
		if peer.core != nil && peer.id != h.id {
			h.sendReliably(peer, func() { peer.pool.SetConnected(h.id, true) })
			peer.sendReliably(h, func() { h.pool.SetConnected(peer.id, true) })
			h.sendCosignature(peer)
			peer.sendCosignature(h)
		}
	}
	h.sendCosignature(h)
}

// sendReliably runs receive at peer unless that crashes first. A partition only delays it.
func (h *simHost) sendReliably(peer *simHost, receive func()) {
	s := h.sim
	peer.scheduleAction(s.drawArrival(h, peer)-s.now, func() {
		if s.network.blocked[h.index][peer.index] {
			h.sendReliably(peer, receive)
		} else {
			receive()
		}
	})
}

func (h *simHost) takeMempoolOutput() {
	s := h.sim
	if !h.isSpooling {
		h.startSpooling(h.pool.TakeUnspooled())
	}
	h.startRanges()
	output := h.pool.TakeOutput()
	h.takeResolutionOutput(output)
	h.markComplete(output.Blocks)
	for _, message := range output.Messages {
		for _, peer := range s.hosts {
			if message.To.Contains(peer.id) && !s.obstruction.isWithheld(h, peer) && !s.drawOmission(h) {
				h.sendReliably(peer, func() { peer.receiveMempoolMessage(h, message) })
			}
		}
	}
	if !output.Deadline.IsZero() {
		h.scheduleWake(output.Deadline)
	}
}

func (h *simHost) startSpooling(envelopes []*protocol.Envelope) {
	h.isSpooling = len(envelopes) > 0
	if h.isSpooling {
		h.scheduleAction(h.drawDiskDelay(), func() {
			h.isSpooling, h.disk.spool = false, append(h.disk.spool, envelopes...)
			h.pool.MarkSpooled(envelopes)
		})
	}
}

func (h *simHost) receiveMempoolMessage(from *simHost, message mempool.Message) {
	if from.resolver.acknowledges == 0 || from.resolver.acknowledges.Contains(h.id) {
		h.pool.ReceiveAcknowledgements(from.id, message.Acknowledgements)
	}
	for _, query := range message.MatchQueries {
		h.answerMatchQuery(from, query)
	}
	for _, query := range message.Queries {
		data, height := h.pool.FindEnvelope(query.Digest)
		isHeld := data != nil || height != 0 || query.Height != 0 && query.Height <= uint64(len(h.disk.blocks))
		isOmitted := h.sim.drawOmission(h)
		switch {
		case isOmitted && h.sim.drawBool(0.5):
		case isOmitted || !isHeld:
			h.sendReliably(from, func() { from.pool.ReceiveAbsent(h.id, []protocol.Digest{query.Digest}) })
		default:
			envelope := h.sim.envelopes[getEnvelopeIndex(query.Digest)].Envelope
			transferTime := time.Duration(len(envelope.Bytes)) * h.sim.network.fetchTimePerByte
			h.sendReliably(from, func() { from.scheduleAction(transferTime, func() { from.offerEnvelope(envelope, h.id) }) })
		}
	}
}

// simPayloads is the mempool of a host that may censor.
type simPayloads struct {
	*mempool.Core
	host *simHost
}

func (p simPayloads) BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef {
	p.checkAncestors(ancestors)
	if p.host.censors {
		return nil
	}
	return p.Core.BuildPayload(ancestors, timestampMS)
}

func (p simPayloads) CheckPayload(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) protocol.Verdict {
	p.checkAncestors(append(slices.Clip(ancestors), block))
	verdict := p.Core.CheckPayload(ancestors, block, leader)
	if verdict == protocol.BlockValid {
		p.host.checkResolved("votes for", block.Envelopes)
	}
	return verdict
}

// checkAncestors asserts that blocks continue the chain that the mempool has been given. It cannot
// recognize a repeated envelope of an omitted block, and few schedules then finalize the repetition.
func (p simPayloads) checkAncestors(blocks []*protocol.Block) {
	for index, block := range blocks {
		if expected := uint64(len(p.host.chain) + 1 + index); block.Height != expected {
			panic(fmt.Sprintf("%s passes a block of height %d to its mempool, expected %d", p.host.id, block.Height, expected))
		}
	}
}
