package mempool

import (
	"iter"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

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
	p.trackProposal(block)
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
		if target.segment == nil {
			verdict = consensus.Pending
		} else if envelope := target.prepared.Envelope; len(envelope.Bytes) != int(ref.Size) || !envelope.IsValidAt(block.TimestampMS) {
			return consensus.Invalid
		}
	}
	return verdict
}

// GetWaitingSince implements consensus.Payloads.
func (p *Pool) GetWaitingSince() (time.Time, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for oldest := range p.listProposable(nil, uint64(time.Now().UnixMilli())) {
		return oldest.readyAt, true
	}
	return time.Time{}, false
}

// trackProposal stops the fetches that only the proposals which block replaces
// needed: a faulty leader can name 1,024 envelopes that do not exist in each.
func (p *Pool) trackProposal(block *protocol.Block) {
	if slices.Contains(p.proposals, block) {
		return
	}
	p.proposals = append(slices.DeleteFunc(p.proposals, func(previous *protocol.Block) bool {
		if consensus.GetTerm(previous.View) == consensus.GetTerm(block.View) && previous.View != block.View && previous.View+consensus.PipelineDepth > block.View {
			return false
		}
		for _, ref := range previous.Envelopes {
			if target := p.entries[ref.Digest]; target != nil {
				target.proposed = false
				if target.prepared == nil && !target.finalized && target.acknowledged == 0 {
					p.removeEntry(target)
				}
			}
		}
		return true
	}), block)
}
