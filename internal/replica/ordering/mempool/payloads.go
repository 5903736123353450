package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxBlockBytes bounds the envelopes of a new block, whose origin is its leader.
	maxBlockBytes = protocol.MaxBlockBytesPerOrigin
	// minUnacknowledgedBytes may be proposed without acknowledgements. If the
	// envelopes reached only the leader, its uplink must serve them six times.
	minUnacknowledgedBytes = 128 << 10
	// overdueGracePeriods is the age from which an envelope without five
	// acknowledgements makes all those of its submitter wait for theirs.
	overdueGracePeriods = 4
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

// isValidOnAllClocks reports whether no honest party's clock excludes the envelope.
func (c *Core) isValidOnAllClocks(envelope *protocol.Envelope) bool {
	skewMS := uint64(protocol.MaxClockSkew.Milliseconds())
	return envelope.IsValidAt(c.clockMS-skewMS) && envelope.IsValidAt(c.clockMS+skewMS)
}

// listProposable returns the envelopes that a child of ancestors may have at
// timestampMS: first the ready ones, then the direct ones within their budget.
func (c *Core) listProposable(ancestors []*protocol.Block, timestampMS uint64) []*entry {
	included := collectDigests(ancestors)
	var proposable, direct []*entry
	var overdue []*account
	readyBytes, unacknowledgedBytes := 0, 0
	for _, target := range c.accepted {
		switch {
		case !target.isPending():
		case target.readyAt != never:
			if readyBytes += target.size; !included[target.digest] && target.envelope.IsValidAt(timestampMS) {
				proposable = append(proposable, target)
			}
		case included[target.digest]:
			unacknowledgedBytes += target.size
		case slices.Contains(overdue, target.account):
		case c.now > target.acceptedAt+overdueGracePeriods*c.getGracePeriod():
			overdue = append(overdue, target.account)
		case target.source == Direct && target.envelope.Kind.HasSubmitter() && c.now >= target.account.lateAt+distrustGracePeriods*c.getGracePeriod() &&
			c.isValidOnAllClocks(target.envelope) && target.envelope.IsValidAt(timestampMS):
			direct = append(direct, target)
		}
	}
	// An envelope is ready for about twice as long as it is unacknowledged, so
	// this budget follows any rate that five parties have been shown to receive.
	budget := minUnacknowledgedBytes + min(readyBytes, maxBlockBytes) - unacknowledgedBytes
	return append(proposable, selectFairly(direct, budget)...)
}

// selectFairly returns as many candidates as fit in byteLimit and in one block.
// Each account gets an equal share of the bytes, and keeps its own order.
func selectFairly(candidates []*entry, byteLimit int) []*entry {
	type rankedEntry struct {
		*entry
		// rank is the account's bytes up to and including this entry.
		rank int
	}
	ranked := make([]rankedEntry, len(candidates))
	bytesByAccount := make(map[*account]int)
	for i, target := range candidates {
		bytesByAccount[target.account] += max(target.size, maxBlockBytes/protocol.MaxBlockEnvelopes)
		ranked[i] = rankedEntry{target, bytesByAccount[target.account]}
	}
	// The oldest candidate keeps its position, so that small ones cannot starve a large one.
	slices.SortStableFunc(ranked[min(1, len(ranked)):], func(a, b rankedEntry) int { return cmp.Compare(a.rank, b.rank) })
	selected, isFull := candidates[:0], make(map[*account]bool)
	for _, next := range ranked {
		if isFull[next.account] || next.size > byteLimit || len(selected) == protocol.MaxBlockEnvelopes {
			isFull[next.account] = true
			continue
		}
		selected, byteLimit = append(selected, next.entry), byteLimit-next.size
	}
	return selected
}

// HasWork implements consensus.Payloads.
func (c *Core) HasWork(ancestors []*protocol.Block) bool {
	return len(c.listProposable(ancestors, c.clockMS)) > 0
}

// BuildPayload implements consensus.Payloads. It does not wait for the spool, whose
// fsync thus overlaps that of the proposal. A notarization has four other votes,
// and the two honest ones among them keep the envelopes available.
func (c *Core) BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef {
	var refs []protocol.EnvelopeRef
	for _, target := range selectFairly(c.listProposable(ancestors, timestampMS), maxBlockBytes) {
		refs = append(refs, protocol.EnvelopeRef{Digest: target.digest, Origin: c.self, Size: uint32(target.size)})
	}
	return refs
}

// CheckPayload implements consensus.Payloads. A valid block has no envelope that
// is already in the chain or outside its time window.
func (c *Core) CheckPayload(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) protocol.Verdict {
	if !slices.Contains(c.checkedProposals, block) && !c.addProposal(ancestors, block, leader) {
		return protocol.BlockInvalid
	}
	for _, ref := range block.Envelopes {
		target := c.entries[ref.Digest]
		if target == nil || !target.acknowledged.Contains(c.self) {
			return protocol.BlockPending
		}
		if target.size != int(ref.Size) || !target.envelope.IsValidAt(block.TimestampMS) {
			return protocol.BlockInvalid
		}
	}
	return protocol.BlockValid
}

// addProposal counts block as its leader's acknowledgement of each envelope. It
// returns false if the block is too large or repeats an envelope.
func (c *Core) addProposal(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) bool {
	included, blockBytes := collectDigests(ancestors), 0
	for _, ref := range block.Envelopes {
		target := c.entries[ref.Digest]
		blockBytes += int(ref.Size)
		if blockBytes > maxBlockBytes || included[ref.Digest] || target == nil && c.isApplied(ref.Digest) || target != nil && target.isFinalized() {
			return false
		}
		included[ref.Digest] = true
	}
	for _, ref := range block.Envelopes {
		c.addAcknowledgement(leader, Acknowledgement{Digest: ref.Digest, Size: ref.Size}).isProposed = true
	}
	c.checkedProposals = append(c.checkedProposals[max(len(c.checkedProposals)-protocol.PipelineDepth, 0):], block)
	return true
}

// GetWaitingSince implements consensus.Payloads.
func (c *Core) GetWaitingSince() (time.Time, bool) {
	for ; len(c.ready) > 0; c.ready = c.ready[1:] {
		if oldest := c.ready[0]; oldest.isPending() && c.isValidOnAllClocks(oldest.envelope) {
			return c.start.Add(oldest.readyAt), true
		}
	}
	return time.Time{}, false
}
