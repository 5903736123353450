package mempool

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// The acknowledgement of an old envelope is provisional at first. It tells the peers to fetch the
// envelope and its old chunks, but counts neither towards readiness nor for this party's vote. So a party
// with a slow archive has those chunks before a block needs them, whatever the leader does. A joiner
// may lack any chunk, so a scattered envelope waits for the joiners in the same way.
//
// The acknowledgement becomes final once the awaited parties hold the chunks, once this party has waited
// for them, or once three have sent a final one, of which one is honest. The last rule makes an envelope
// that is ready at one honest party ready at all, however their waits differ.

const (
	// The wait is provisionalGracePeriods from the fifth acknowledgement, in which a peer fetches the envelope, and
	// then timePerOldChunk for each chunk. That is 11 Mbit/s, so a party that was away fetches them within the return bound.
	provisionalGracePeriods = 2
	timePerOldChunk         = time.Millisecond
	// MinAwaitedLifetime is the remaining lifetime below which an envelope's caller is about to leave, since a call lasts 9 s.
	MinAwaitedLifetime = protocol.DefaultEnvelopeLifetime - 7*time.Second
)

// pacer waits for one old envelope at a time, because their chunks share the links. It serves the submitters in turn.
type pacer struct {
	// turns has the accounts whose list of waiting envelopes is not empty.
	turns []*account
	// current is the envelope whose wait ends at dueAt, or nil.
	current *entry
	dueAt   instant
}

// getFinalHolders returns the parties whose acknowledgement is not provisional.
func (e *entry) getFinalHolders() protocol.PartySet { return e.acknowledged &^ e.provisional }

// getAwaitedParties returns the parties that may have to fetch the chunks of an envelope.
func (c *Core) getAwaitedParties(resolution Resolution) protocol.PartySet {
	switch {
	case resolution.OldChunkCount > 0:
		return protocol.AllParties
	case resolution.ScatteredChunkCount > 0:
		return c.network.Joiners
	}
	return 0
}

// mayEndWait reports whether this party's acknowledgement can be final without the pacer.
func (c *Core) mayEndWait(target *entry) bool {
	awaited := c.getAwaitedParties(target.resolution)
	if awaited == 0 && c.needsAllCopies(target) {
		awaited = c.connected & c.network.Reachable
	}
	return awaited&^target.acknowledged.With(c.self) == 0 || target.getFinalHolders().Count() >= protocol.WeakQuorum
}

// getChunkFetchTime returns the time that the pacer gives the awaited parties for the chunks of target.
func (c *Core) getChunkFetchTime(target *entry) time.Duration {
	chunkCount := target.resolution.OldChunkCount
	if c.network.Joiners != 0 {
		chunkCount = max(chunkCount, target.resolution.ScatteredChunkCount)
	}
	return time.Duration(chunkCount) * timePerOldChunk
}

func (c *Core) isProvisional(target *entry) bool {
	return target.isPending() && target.provisional.Contains(c.self)
}

// IsHeldBack reports whether this party has refused an envelope, or has not sent its final acknowledgement yet.
func (c *Core) IsHeldBack(digest protocol.Digest) bool {
	if target := c.entries[digest]; target != nil {
		return target.isPending() && !target.getFinalHolders().Contains(c.self)
	}
	return !c.isApplied(digest)
}

// updateProvisional is called for a held, pending entry that may have a new acknowledgement.
func (c *Core) updateProvisional(target *entry) {
	switch {
	case !c.isProvisional(target):
	case c.mayEndWait(target):
		c.sendAcknowledgement(target, false)
	case target.acknowledged.Count() < protocol.Quorum:
	case c.getAwaitedParties(target.resolution) == 0:
		if target.copyDeadline == never {
			c.startCopyWait(target)
		}
	case target.pacedAt == never:
		if len(target.account.waiting) == 0 {
			c.pacer.turns = append(c.pacer.turns, target.account)
		}
		target.pacedAt, target.account.waiting = c.now, append(target.account.waiting, target)
	}
}

// advancePacer makes final the acknowledgements whose wait has ended.
func (c *Core) advancePacer() {
	for p := &c.pacer; ; {
		freeAt := c.now
		if p.current != nil && c.isProvisional(p.current) {
			if !c.hasReached(p.dueAt) {
				return
			}
			c.sendAcknowledgement(p.current, false)
			freeAt = p.dueAt
		}
		if p.current = c.takeWaiting(); p.current == nil {
			return
		}
		p.dueAt = max(freeAt, p.current.pacedAt+provisionalGracePeriods*c.getGracePeriod()) + c.getChunkFetchTime(p.current)
	}
}

// takeWaiting returns the next envelope of the account whose turn it is, or nil. That is the oldest one for which a
// caller may still wait. In an overload the very oldest has none, and serving it first would leave all without an answer.
func (c *Core) takeWaiting() *entry {
	for p := &c.pacer; len(p.turns) > 0; {
		owner := p.turns[0]
		isAwaited := func(target *entry) bool {
			return !c.isProvisional(target) || target.envelope.NotAfterMS >= c.clockMS+uint64(MinAwaitedLifetime.Milliseconds())
		}
		isNeeded := func(target *entry) bool { return c.isProvisional(target) && target.envelope.NotAfterMS >= c.clockMS }
		index := 0
		if isNeeded(owner.waiting[0]) {
			index = max(slices.IndexFunc(owner.waiting, isAwaited), 0)
		}
		next := owner.waiting[index]
		copy(owner.waiting[1:], owner.waiting[:index])
		owner.waiting = owner.waiting[1:]
		if isNeeded(next) || len(owner.waiting) == 0 {
			p.turns = p.turns[1:]
		}
		if isNeeded(next) && len(owner.waiting) > 0 {
			p.turns = append(p.turns, owner)
		}
		if isNeeded(next) {
			return next
		}
	}
	return nil
}
