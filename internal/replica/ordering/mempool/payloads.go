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
	// A backlog is split into no block below minBacklogBlockBytes. That size takes 42 ms at 100 Mbit/s even if
	// it does not compress, so a party that must fetch the backlog applies it piece by piece.
	minBacklogBlockBytes = 512 << 10
)

// claim is what an acknowledgement states about an envelope.
type claim struct {
	size       int
	notAfterMS uint64
}

// candidate is an envelope that the leader can propose. It need not be held.
type candidate struct {
	*entry
	claim claim
}

func newCandidate(held *entry) candidate {
	return candidate{held, claim{held.size, held.envelope.NotAfterMS}}
}

// getWeight returns the part of a block that the envelope takes. It exceeds the size only for thousands of tiny requests.
func (m candidate) getWeight() int {
	if m.envelope == nil {
		return m.claim.size
	}
	return max(m.claim.size, computeCost(m.envelope)/maxCostRatio)
}

// addClaim records an acknowledgement of a missing envelope. At the fifth, the envelope is
// available to the voters, and a claim that three parties share is true. So a submitter
// that omits the leader, or a packet that is lost on the way to it, delays no proposal.
func (c *Core) addClaim(from protocol.PartyID, target *entry, received claim) {
	target.claims[from-1] = received
	matchCount := 0
	for _, other := range target.claims {
		if other == received {
			matchCount++
		}
	}
	if matchCount >= protocol.WeakQuorum && received.notAfterMS != 0 {
		target.provenClaim = received
	}
	if target.provenClaim.notAfterMS == 0 || target.getFinalHolders().Count() < protocol.Quorum || target.isMissingReady {
		return
	}
	c.missingReady = append(c.missingReady, candidate{target, target.provenClaim})
	target.isMissingReady, c.hasPayloadChange = true, true
}

// isMissingAt reports whether the envelope is neither held, finalized nor expired at timeMS.
func (m candidate) isMissingAt(timeMS uint64) bool {
	return m.envelope == nil && m.isPending() && timeMS <= m.claim.notAfterMS
}

// isValidOnAllClocks reports whether no honest party's clock excludes the envelope.
func (c *Core) isValidOnAllClocks(envelope *protocol.Envelope) bool {
	skewMS := uint64(protocol.MaxClockSkew.Milliseconds())
	return envelope.IsValidAt(c.clockMS-skewMS) && envelope.IsValidAt(c.clockMS+skewMS)
}

// listProposable returns the envelopes that a child of ancestors may have at timestampMS:
// first the ready ones, then the direct ones that are resolved and neither old nor scattered, within their budget. byteLimit is the
// size for that block.
func (c *Core) listProposable(ancestors []*protocol.Block, timestampMS uint64) (proposable []candidate, byteLimit int) {
	included := c.getBranch(ancestors).included
	var direct []candidate
	var overdue []*account
	readyBytes, unacknowledgedBytes, hasBacklog := 0, 0, false
	for _, target := range c.accepted {
		switch {
		case !target.isPending():
		case target.readyAt != never:
			readyBytes += target.size
			if !included[target.digest] && target.envelope.IsValidAt(timestampMS) {
				proposable = append(proposable, newCandidate(target))
				hasBacklog = hasBacklog || c.now > target.acceptedAt+2*c.getGracePeriod()
			}
		case included[target.digest]:
			unacknowledgedBytes += target.size
		case !target.isResolved || target.resolution.OldChunkCount > 0 || target.resolution.MayBeScattered || slices.Contains(overdue, target.account):
		case c.now > target.acceptedAt+overdueGracePeriods*c.getGracePeriod():
			overdue = append(overdue, target.account)
		case target.source == Direct && target.envelope.Kind.HasSubmitter() && c.now >= target.account.penalizedUntil && !c.needsAllCopies(target) &&
			c.isValidOnAllClocks(target.envelope) && target.envelope.IsValidAt(timestampMS):
			direct = append(direct, newCandidate(target))
		}
	}
	for _, missing := range c.missingReady {
		if missing.isMissingAt(timestampMS) && !included[missing.digest] && (&protocol.Envelope{NotAfterMS: missing.claim.notAfterMS}).IsValidAt(timestampMS) {
			proposable = append(proposable, missing)
		}
	}
	byteLimit = maxBlockBytes
	if hasBacklog {
		byteLimit = min(max(readyBytes/c.backlogBlockCount, minBacklogBlockBytes, proposable[0].getWeight()), maxBlockBytes)
	}
	// An envelope is ready for about twice as long as it is unacknowledged, so
	// this budget follows any rate that five parties have been shown to receive.
	budget := minUnacknowledgedBytes + min(readyBytes, maxBlockBytes) - unacknowledgedBytes
	return append(proposable, selectFairly(direct, budget)...), byteLimit
}

// selectFairly returns as many candidates as fit in byteLimit and in one block.
// Each account gets an equal share of the bytes, and keeps its own order.
func selectFairly(candidates []candidate, byteLimit int) []candidate {
	type rankedEntry struct {
		candidate
		// rank is the account's bytes up to and including this entry.
		rank int
	}
	ranked := make([]rankedEntry, len(candidates))
	bytesByAccount := make(map[*account]int)
	for i, target := range candidates {
		bytesByAccount[target.account] += max(target.claim.size, maxBlockBytes/protocol.MaxBlockEnvelopes)
		ranked[i] = rankedEntry{target, bytesByAccount[target.account]}
	}
	// The oldest candidate keeps its position, so that small ones cannot starve a large one.
	slices.SortStableFunc(ranked[min(1, len(ranked)):], func(a, b rankedEntry) int { return cmp.Compare(a.rank, b.rank) })
	selected, isFull := candidates[:0], make(map[*account]bool)
	for _, next := range ranked {
		if isFull[next.account] || next.getWeight() > byteLimit || len(selected) == protocol.MaxBlockEnvelopes {
			isFull[next.account] = true
			continue
		}
		selected, byteLimit = append(selected, next.candidate), byteLimit-next.getWeight()
	}
	return selected
}

// HasWork implements consensus.Payloads. It finds an envelope that counts against the leader
// at once. The others need a scan, which may be postponed until TakePayloadChange reports true.
func (c *Core) HasWork(ancestors []*protocol.Block) bool {
	if c.findWaiting(ancestors) != nil {
		return true
	}
	if c.now < c.workScan.resumeAt {
		c.isWorkScanPostponed = true
		return false
	}
	c.chargeScan(&c.workScan, len(c.accepted)+len(c.missingReady))
	proposable, _ := c.listProposable(ancestors, c.clockMS)
	return len(proposable) > 0
}

// BuildPayload implements consensus.Payloads. It does not wait for the spool, whose
// fsync thus overlaps that of the proposal. A notarization has four other votes,
// and the two honest ones among them keep the envelopes available.
func (c *Core) BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef {
	var refs []protocol.EnvelopeRef
	for _, target := range selectFairly(c.listProposable(ancestors, timestampMS)) {
		refs = append(refs, protocol.EnvelopeRef{Digest: target.digest, Origin: c.self, Size: uint32(target.claim.size)})
	}
	return refs
}

// checkedProposal is the progress of CheckPayload, which is repeated after every message.
type checkedProposal struct {
	block *protocol.Block
	// isWellFormed is the result of addProposal.
	isWellFormed bool
	// validCount is the number of leading envelopes that this party has finally acknowledged, and that are valid in block.
	validCount int
	// heldCount is the number of leading envelopes that are valid or wait only for the spool.
	heldCount int
}

// CheckPayload implements consensus.Payloads. A valid block has no envelope that
// is already in the chain or outside its time window.
func (c *Core) CheckPayload(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) protocol.Verdict {
	index := slices.IndexFunc(c.checkedProposals, func(checked checkedProposal) bool { return checked.block == block })
	if index < 0 {
		recent := c.checkedProposals[max(len(c.checkedProposals)-protocol.PipelineDepth, 0):]
		c.checkedProposals, index = append(recent, checkedProposal{block: block, isWellFormed: c.addProposal(ancestors, block, leader)}), len(recent)
	}
	checked := &c.checkedProposals[index]
	if !checked.isWellFormed {
		return protocol.BlockInvalid
	}
	for ; checked.validCount < len(block.Envelopes); checked.validCount++ {
		c.visitCount++
		ref := block.Envelopes[checked.validCount]
		target := c.entries[ref.Digest]
		if target == nil || !target.getFinalHolders().Contains(c.self) {
			return c.classifyPending(checked)
		}
		if target.size != int(ref.Size) || !target.envelope.IsValidAt(block.TimestampMS) {
			return protocol.BlockInvalid
		}
	}
	return protocol.BlockValid
}

// classifyPending returns the verdict on a proposal whose envelope at validCount this party has not acknowledged.
func (c *Core) classifyPending(checked *checkedProposal) protocol.Verdict {
	// The envelope at validCount is examined every time, because its fsync may have ended without an acknowledgement.
	isHeld := func(index int) bool {
		c.visitCount++
		target := c.entries[checked.block.Envelopes[index].Digest]
		return target != nil && (target.getFinalHolders().Contains(c.self) || target.envelope != nil && !target.isSpooled)
	}
	if !isHeld(checked.validCount) {
		return protocol.BlockPending
	}
	for checked.heldCount = max(checked.heldCount, checked.validCount+1); checked.heldCount < len(checked.block.Envelopes); checked.heldCount++ {
		if !isHeld(checked.heldCount) {
			return protocol.BlockPending
		}
	}
	return protocol.BlockSpooling
}

// addProposal counts block as its leader's acknowledgement of each envelope. It
// returns false if the block is too large or repeats an envelope.
func (c *Core) addProposal(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) bool {
	included, blockBytes := c.collectDigests(ancestors), 0
	for _, ref := range block.Envelopes {
		target := c.entries[ref.Digest]
		blockBytes += int(ref.Size)
		if blockBytes > maxBlockBytes || included[ref.Digest] || target == nil && c.isApplied(ref.Digest) || target != nil && target.isFinalized() {
			return false
		}
		included[ref.Digest] = true
	}
	for _, ref := range block.Envelopes {
		target := c.addAcknowledgement(leader, Acknowledgement{Digest: ref.Digest, Size: ref.Size})
		target.isProposed = true
		if target.envelope == nil {
			target.proposer = leader
		} else if !target.isSpooled && len(c.spooling.unspooled) > 0 {
			c.spooling.isUrgent = true
		}
		if c.isProvisional(target) {
			c.updateProvisional(target)
		}
		if target.fetch.refused.cost > 0 {
			target.fetch.retryAt = 0
		}
	}
	return true
}

// GetWaitingSince implements consensus.Payloads.
func (c *Core) GetWaitingSince(excluded []*protocol.Block) (time.Time, bool) {
	waiting := c.findWaiting(excluded)
	if waiting == nil {
		return time.Time{}, false
	}
	return c.start.Add(waiting.readyAt), true
}

// HasPendingEnvelope implements consensus.Payloads. It can stay true until the next block is applied.
func (c *Core) HasPendingEnvelope() bool { return len(c.accepted) > 0 || len(c.proven) > 0 }

// IsQuorumFetching implements consensus.Payloads. It ignores the envelopes whose other
// acknowledgements may be in transit, and those too recent to precede one that was ready at dueAt.
// While its scan is not due, it repeats its last answer.
func (c *Core) IsQuorumFetching(firstView uint64, dueAt time.Time) bool {
	if c.now < c.quorumScan.resumeAt {
		return c.wasQuorumFetching
	}
	grace := c.getGracePeriod()
	maxQuorumAt := min(c.now-grace/2, dueAt.Sub(c.start)+grace)
	holders := protocol.AllParties
	for _, checked := range c.checkedProposals {
		if !checked.isWellFormed || checked.block.View < firstView {
			continue
		}
		c.chargeScan(&c.quorumScan, len(checked.block.Envelopes))
		for _, ref := range checked.block.Envelopes {
			if target := c.entries[ref.Digest]; target != nil && target.isPending() && target.quorumAt <= maxQuorumAt {
				holders &= target.getFinalHolders()
			}
		}
	}
	c.wasQuorumFetching = holders.Count() < protocol.Quorum
	return c.wasQuorumFetching
}
