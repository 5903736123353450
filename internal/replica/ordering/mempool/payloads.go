package mempool

import (
	"iter"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// omissionGrace covers the time from an envelope being ready here to its being
// ready at a leader that has to fetch it first.
const omissionGrace = 2 * acknowledgedFetchDelay

// acknowledgementGrace is how much later than a proposal the acknowledgements
// that its leader counted may arrive here.
const acknowledgementGrace = 100 * time.Millisecond

func collectDigests(blocks []*protocol.Block) map[protocol.Digest]bool {
	digests := make(map[protocol.Digest]bool)
	for _, block := range blocks {
		for _, ref := range block.Envelopes {
			digests[ref.Digest] = true
		}
	}
	return digests
}

// listProposable yields, oldest first, the ready envelopes that are not in
// included and are valid at timestampMS.
func (p *Pool) listProposable(included map[protocol.Digest]bool, timestampMS uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, target := range p.ready {
			if !target.finalized && !included[target.digest] && target.prepared.Envelope.IsValidAt(timestampMS) && !yield(target) {
				return
			}
		}
	}
}

// HasWork implements consensus.Payloads.
func (p *Pool) HasWork(ancestors []*protocol.Block) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range p.listProposable(collectDigests(ancestors), uint64(time.Now().UnixMilli())) {
		return true
	}
	return false
}

// BuildPayload implements consensus.Payloads.
func (p *Pool) BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var refs []protocol.EnvelopeRef
	var bytesByOrigin [protocol.PartyCount + 1]int
	for target := range p.listProposable(collectDigests(ancestors), timestampMS) {
		origin, size := target.origin, len(target.prepared.Envelope.Bytes)
		if origin == fetchedOrigin {
			origin = p.config.Self
		}
		if bytesByOrigin[origin]+size > protocol.MaxBlockBytesPerOrigin {
			continue
		}
		bytesByOrigin[origin] += size
		refs = append(refs, protocol.EnvelopeRef{Digest: target.digest, Origin: origin, Size: uint32(size)})
		if len(refs) == protocol.MaxBlockEnvelopes {
			break
		}
	}
	return refs
}

// CheckPayload implements consensus.Payloads. A valid block has no envelope
// that is already in the chain or outside its time window.
func (p *Pool) CheckPayload(ancestors []*protocol.Block, block *protocol.Block) consensus.Verdict {
	included := collectDigests(ancestors)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isNew := p.proposal != block
	p.replaceProposal(block)
	verdict := consensus.Valid
	for _, ref := range block.Envelopes {
		if _, isApplied := p.outcomes.byDigest[ref.Digest]; isApplied || included[ref.Digest] {
			return consensus.Invalid
		}
		included[ref.Digest] = true
		target := p.getEntry(ref.Digest, fetchedOrigin)
		target.proposed, p.watched[target] = true, struct{}{}
		if target.finalized {
			return consensus.Invalid
		}
		// An honest leader has three honest acknowledgements, which were sent to all.
		// Without them the view is nullified now, and not at its timeout.
		if !p.isAccepted(target) && target.acknowledged.Count() < protocol.WeakQuorum && time.Since(p.proposedAt) >= acknowledgementGrace {
			return consensus.Invalid
		}
		if target.segment == nil {
			verdict = consensus.Pending
		} else if envelope := target.prepared.Envelope; len(envelope.Bytes) != int(ref.Size) || !envelope.IsValidAt(block.TimestampMS) {
			return consensus.Invalid
		}
	}
	if isNew && verdict == consensus.Pending {
		time.AfterFunc(acknowledgementGrace, p.config.Wake)
	}
	return verdict
}

// replaceProposal stops the fetches that only the previous proposal needed: a
// faulty leader can name 1,024 envelopes that do not exist in each of its views.
func (p *Pool) replaceProposal(block *protocol.Block) {
	previous := p.proposal
	if previous == block {
		return
	}
	if p.proposal, p.proposedAt = block, time.Now(); previous == nil {
		return
	}
	for _, ref := range previous.Envelopes {
		if target := p.entries[ref.Digest]; target != nil {
			target.proposed = false
			if target.prepared == nil && !target.finalized && target.acknowledged == 0 {
				p.removeEntry(target)
			}
		}
	}
}

// FindOmitted implements consensus.Payloads. The leader may attribute envelopes
// to other origins than this party does, so only a block that is below every
// origin's limit in total is known to have room.
func (p *Pool) FindOmitted(ancestors []*protocol.Block, block *protocol.Block, readyBefore time.Time) bool {
	blockBytes := 0
	for _, ref := range block.Envelopes {
		blockBytes += int(ref.Size)
	}
	if len(block.Envelopes) == protocol.MaxBlockEnvelopes || blockBytes+protocol.MaxEnvelopeSize > protocol.MaxBlockBytesPerOrigin {
		return false
	}
	included := collectDigests(ancestors)
	for _, ref := range block.Envelopes {
		included[ref.Digest] = true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for oldest := range p.listProposable(included, block.TimestampMS) {
		return oldest.readyAt.Add(omissionGrace).Before(readyBefore)
	}
	return false
}
