package mempool

import (
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// transferTimePerByte is that of 50 Mbit/s, which is about what a party's
	// link has left for envelopes if it has the minimum bandwidth.
	transferTimePerByte = 160 * time.Nanosecond
	// maxLagGracePeriods is the longest that a party follows the chain by late direct copies.
	maxLagGracePeriods = 7
	// placeholderLifetime is the longest that an acknowledged envelope can remain valid.
	placeholderLifetime = protocol.MaxEnvelopeLifetime + protocol.MaxClockSkew
)

// fetchState describes the queries for one missing envelope.
type fetchState struct {
	isInFlight   bool
	attemptCount int
	// asked are the peers that were ever queried, and tried those of the current round.
	asked, tried protocol.PartySet
	// retryAt is the earliest time of the next query after a failed round.
	retryAt instant
	// isInRange is true from TakeRange until ReturnRange.
	isInRange bool
	// refused is the charge of a copy that had no room, or zero.
	refused charge
}

// needsRequest reports whether the envelope is neither held nor requested. No envelope
// has two open requests, because a second copy delays all others on a full link.
func (e *entry) needsRequest() bool {
	return e.envelope == nil && !e.isVerifying && !e.fetch.isInFlight && !e.fetch.isInRange
}

// resetBackoff is called when the envelope gets its first honest holder. A repeated query may be
// waiting for a faulty one with a long timeout, which becomes that of a first attempt.
func (f *fetchState) resetBackoff() {
	f.retryAt, f.attemptCount = 0, min(f.attemptCount, 1)
}

// getBackoffShift applies to the timeout of the open query.
func (f *fetchState) getBackoffShift() int {
	return min((f.attemptCount-1)/protocol.WeakQuorum, maxBackoffShift)
}

// restartFetches ends the backoff of the envelopes that peer, which has just connected,
// may hold. Faulty peers can have raised it to its limit meanwhile.
func (c *Core) restartFetches(peer protocol.PartyID) {
	restart := func(targets []*entry) {
		for _, target := range targets {
			if target.fetch.attemptCount > 0 {
				target.fetch.resetBackoff()
				target.fetch.tried = 0
			}
		}
	}
	restart(c.peers[peer].placeholders)
	for _, queued := range c.listQueriedBlocks() {
		restart(queued.entries)
	}
}

func getTransferTime(size int) time.Duration { return time.Duration(size) * transferTimePerByte }

// lateCopy is a direct copy that arrived after its digest was known, at knownAt.
type lateCopy struct{ knownAt, arrivedAt instant }

// recordDirectCopy notes the arrival of envelope, whose entry is target or nil.
func (c *Core) recordDirectCopy(envelope *protocol.Envelope, target *entry) {
	if target != nil {
		c.lateCopy = lateCopy{target.createdAt, c.now}
		if len(envelope.Frame) >= minLargeFrameSize {
			c.copyWaits.lateness.addSample(c.now, c.now-target.createdAt)
		}
		c.resends.recordCopy(c.lateCopy, c.getGracePeriod())
	} else if _, isApplied := c.chain.applied[envelope.Digest]; isApplied {
		c.lateCopy = lateCopy{0, c.now}
	}
	if target != nil && target.isFinalized() && target.envelope == nil && !target.isVerifying {
		c.finalizedCopy = c.lateCopy
	}
}

// getLagDeadline returns the time until which a lagging stream of direct copies is expected
// to supply the finalized target. A fetch would double the traffic of a congested link.
// A party that the quorum needs does not wait.
func (c *Core) getLagDeadline(target *entry) instant {
	if c.network.IsBehind || c.network.IsNeeded || c.finalizedCopy.knownAt > target.createdAt {
		return -never
	}
	grace := c.getGracePeriod()
	return min(c.finalizedCopy.arrivedAt+grace/2, target.createdAt+maxLagGracePeriods*grace)
}

// fetchMissing adds the queries that are due to the output, the most urgent first.
func (c *Core) fetchMissing() {
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		c.expireQueries(id)
	}
	c.fetchFinalized()
	if !c.network.IsBehind && c.hasReached(c.resends.getDeadline()) {
		c.fetchProposed()
		c.fetchProven()
		for id := protocol.PartyID(1); id.IsValid(); id++ {
			c.fetchAcknowledged(id)
		}
	}
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		if p := &c.peers[id]; len(p.unsent)+len(p.unsentMatchQueries) > 0 {
			c.output.Messages = append(c.output.Messages, Message{To: protocol.NewPartySet(id), Queries: p.unsent, MatchQueries: p.unsentMatchQueries})
			p.unsent, p.unsentMatchQueries = nil, nil
		}
	}
}

// fetchFinalized fetches by digest for the incomplete blocks. Their envelopes may be
// only in two spools, from which no range can be served.
func (c *Core) fetchFinalized() {
	if c.chain.completeCount == len(c.chain.queue) || !c.hasReached(c.finalizedScan.resumeAt) {
		return
	}
	for _, queued := range c.listQueriedBlocks() {
		if c.network.IsBehind && c.isBeyondHead(queued) && !c.canQueryBeyondHead() {
			return
		}
		c.chargeScan(&c.finalizedScan, 1+len(queued.entries))
		for _, target := range queued.entries {
			if c.isFetchDue(target) {
				c.sendQuery(target)
			}
		}
	}
}

// listQueriedBlocks returns the incomplete blocks of the lookahead. While ranges are
// open, it leaves to them the blocks that they have not passed, and those beyond the head.
func (c *Core) listQueriedBlocks() []queuedBlock {
	queue, begin := c.chain.queue, c.chain.completeCount
	end := begin
	for ; end < len(queue) && c.isInLookahead(end); end++ {
		if c.chain.openRangeCount > 0 && (queue[end].Block.Height >= c.chain.rangeEnd.height || c.isBeyondHead(queue[end])) {
			break
		}
	}
	return queue[begin:end]
}

// isBeyondHead reports whether queued starts at least headBytes after the first incomplete block.
func (c *Core) isBeyondHead(queued queuedBlock) bool {
	return queued.offset >= c.chain.queue[c.chain.completeCount].offset+headBytes
}

// canQueryBeyondHead reports whether all open queries are with answering peers, and such a peer
// has room for another. Otherwise its answer could be held until an earlier query has timed out.
func (c *Core) canQueryBeyondHead() (hasWindow bool) {
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		p := &c.peers[id]
		if c.isAnswering(p) {
			hasWindow = hasWindow || c.connected.Contains(id) && p.hasWindow()
		} else if len(p.queries) > 0 {
			return false
		}
	}
	return hasWindow
}

// fetchProposed fetches what the votes wait for, ahead of the holders' older placeholders.
func (c *Core) fetchProposed() {
	isIncomplete := func(checked checkedProposal) bool {
		return checked.isWellFormed && checked.validCount < len(checked.block.Envelopes) && checked.block.Height > c.chain.height
	}
	if !slices.ContainsFunc(c.checkedProposals, isIncomplete) || !c.hasReached(c.proposedScan.resumeAt) {
		return
	}
	for _, checked := range c.checkedProposals {
		if !isIncomplete(checked) {
			continue
		}
		unchecked := checked.block.Envelopes[checked.validCount:]
		c.chargeScan(&c.proposedScan, len(unchecked))
		for _, ref := range unchecked {
			if target := c.entries[ref.Digest]; target != nil && target.isPending() && c.isFetchDue(target) {
				c.sendQuery(target)
			}
		}
	}
}

// fetchProven fetches the envelopes with an honest holder, ahead of those that a submitter
// has sent to only one or two parties. Another party may already count them against the leader.
func (c *Core) fetchProven() {
	if len(c.proven) == 0 || !c.hasReached(c.provenScan.resumeAt) {
		return
	}
	c.chargeScan(&c.provenScan, len(c.proven))
	c.proven = slices.DeleteFunc(c.proven, c.isSettled)
	for _, target := range c.proven {
		if c.isFetchDue(target) {
			c.sendQuery(target)
		}
	}
}

// isSettled reports whether target no longer needs to be fetched as a pending envelope.
func (c *Core) isSettled(target *entry) bool {
	return !target.isPending() || target.envelope != nil || c.now > target.createdAt+placeholderLifetime
}

// fetchAcknowledged fetches what holder has acknowledged, each from any of its
// holders. Each holder has its own scan budget, so a faulty one's thousands of
// placeholders delay only the fetches of what no other peer has acknowledged.
func (c *Core) fetchAcknowledged(holder protocol.PartyID) {
	p := &c.peers[holder]
	if len(p.placeholders) == 0 || !c.connected.Contains(holder) || !c.hasBackgroundWindow(p) || !c.hasReached(p.placeholderScan.resumeAt) {
		return
	}
	visitedCount := 0
	for ; visitedCount < len(p.placeholders) && c.hasBackgroundWindow(p); visitedCount++ {
		switch target := p.placeholders[visitedCount]; {
		case !target.isPending() || target.envelope != nil:
		case c.now > target.createdAt+placeholderLifetime:
			target.acknowledged = 0
			c.removeIfUnused(target)
		case c.isFetchDue(target):
			c.sendQuery(target)
		}
	}
	c.chargeScan(&p.placeholderScan, visitedCount)
	p.placeholderScan.resumeAt += time.Duration(max(visitedCount-maxVisitBurst, 0)) * timePerUncachedVisit
	// The remaining placeholders of the visited prefix move to its end.
	kept := slices.DeleteFunc(p.placeholders[:visitedCount], func(target *entry) bool { return !target.isPending() || target.envelope != nil })
	p.placeholders = p.placeholders[visitedCount-len(kept):]
	copy(p.placeholders, kept)
}

func (c *Core) isFetchDue(target *entry) bool {
	return target.needsRequest() && !c.lacksRoom(target) && c.hasReached(max(c.getFetchTime(target), target.fetch.retryAt))
}

// lacksRoom reports whether a fetched copy of target is known to be refused. It would only fill the link.
func (c *Core) lacksRoom(target *entry) bool {
	return target.fetch.refused.cost > 0 && !target.isFinalized() && !c.quotas.hasRoom(target.fetch.refused, target)
}

// getFetchTime returns the time until which a direct copy is still expected.
func (c *Core) getFetchTime(target *entry) instant {
	congestedDelay := c.getCongestedFetchDelay(target)
	if c.network.IsBehind || c.network.IsLeader && target.hasHonestHolder() && congestedDelay == 0 {
		return 0
	}
	grace, transferTime := c.getGracePeriod(), getTransferTime(target.size)
	delay := grace/4 + transferTime
	// A submitter sends in order, so while older copies arrive late, this one is behind them.
	if late := c.lateCopy; late.knownAt <= target.createdAt && late.arrivedAt+grace >= target.createdAt {
		delay = max(delay, grace)
	}
	if target.isFinalized() {
		return max(target.createdAt+min(delay, grace), c.getLagDeadline(target))
	}
	if target.isProposed {
		// A vote waits for it, so no submitter may postpone it any further.
		return target.createdAt + min(delay, grace)
	}
	delay = max(delay, congestedDelay)
	if holders := target.acknowledged.ListMembers(); len(holders) > 0 && !target.hasHonestHolder() {
		// Two parties at a time fetch from a sole holder. The first two make three
		// holders, over which the other four then spread their queries.
		distance := int(c.self+protocol.PartyCount-holders[0]) % protocol.PartyCount
		turn := (distance + int(target.digest[0])) % (protocol.PartyCount - 1) / 2
		delay += grace/4 + time.Duration(turn)*2*(grace+transferTime)
	}
	return target.createdAt + delay
}

// postponeFetch backs off after the envelope from source was not accepted because
// of cause. The local state may only lag behind that of source.
func (c *Core) postponeFetch(target *entry, source protocol.PartyID, cause error) {
	target.fetch.retryAt = c.now + c.getQueryTimeout()<<min(max(target.fetch.attemptCount-1, 0), maxBackoffShift)
	if errors.Is(cause, ErrNotAdmitted) {
		c.peers[source].overdue = target
	}
}
