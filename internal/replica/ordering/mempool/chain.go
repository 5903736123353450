package mempool

import (
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// MaxQueuedBlocks and maxQueuedEnvelopes bound the finalized blocks that wait to be applied.
	MaxQueuedBlocks    = 4096
	maxQueuedEnvelopes = 1 << 17
)

// chain is the finalized chain above the last applied block.
type chain struct {
	// queue holds the blocks that are not yet applied; height is the last one's.
	queue         []queuedBlock
	height        uint64
	envelopeCount int
	// The envelopes of the first completeCount queued blocks are held, and an Output has had the first deliveredCount.
	completeCount, deliveredCount int
	// endOffset is the offset of the next block.
	endOffset int
	// rangeEnd is the first envelope that TakeRange has not passed.
	rangeEnd queuePosition
	// shortRangeEntry is the first envelope of the last range below rangeBytes, or nil.
	shortRangeEntry *entry
	// openRangeCount is the number of results of TakeRange without a ReturnRange.
	openRangeCount int
	appliedTimeMS  uint64
	// applied keeps each applied envelope at least until block time passes its not_after.
	applied      map[protocol.Digest]appliedEnvelope
	appliedOrder []protocol.Digest
}

type queuedBlock struct {
	protocol.FinalizedBlock
	entries []*entry
	// offset is the total size of all earlier blocks, with at least minQueryCost
	// for each block and each envelope.
	offset int
}

type appliedEnvelope struct {
	height, notAfterMS uint64
}

func (c *Core) isApplied(digest protocol.Digest) bool {
	_, found := c.chain.applied[digest]
	return found || c.wasApplied(digest)
}

// AddFinalized appends the blocks that extend the finalized chain while there is
// room, and ignores the others.
func (c *Core) AddFinalized(blocks []protocol.FinalizedBlock) {
	ch := &c.chain
	for _, finalized := range blocks {
		if finalized.Block.Height != ch.height+1 || len(ch.queue) >= MaxQueuedBlocks || ch.envelopeCount >= maxQueuedEnvelopes {
			continue
		}
		ch.height++
		entries := make([]*entry, len(finalized.Block.Envelopes))
		size := 0
		for position, ref := range finalized.Block.Envelopes {
			size += max(int(ref.Size), minQueryCost)
			target := c.getEntry(ref.Digest, int(ref.Size))
			target.height, target.size, target.fetch.retryAt = ch.height, int(ref.Size), 0
			entries[position] = target
			if !target.isResolved {
				c.reportHolders(target, protocol.AllParties)
			}
		}
		ch.queue = append(ch.queue, queuedBlock{finalized, entries, ch.endOffset})
		ch.endOffset += max(size, minQueryCost)
		ch.envelopeCount += len(entries)
	}
}

// GetChainStatus returns the height of the finalized chain, and whether its queue
// of unapplied blocks is less than half full.
func (c *Core) GetChainStatus() (height uint64, hasRoom bool) {
	return c.chain.height, len(c.chain.queue) < MaxQueuedBlocks/2 && c.chain.envelopeCount < maxQueuedEnvelopes/2
}

func (c *Core) deliverBlocks() {
	ch := &c.chain
	for ch.completeCount < len(ch.queue) && !slices.ContainsFunc(ch.queue[ch.completeCount].entries, func(target *entry) bool { return target.envelope == nil }) {
		ch.completeCount++
	}
	for ; ch.deliveredCount < ch.completeCount; ch.deliveredCount++ {
		next := ch.queue[ch.deliveredCount]
		if slices.ContainsFunc(next.entries, func(target *entry) bool { return !target.isResolved }) {
			return
		}
		c.output.Blocks = append(c.output.Blocks, next.FinalizedBlock)
	}
}

// MarkApplied reports that the oldest unapplied block of Output.Blocks is stored
// and applied. It returns the envelopes that are no longer held: those of the
// block, and those that have expired, which in a large mempool may wait for a later block.
func (c *Core) MarkApplied() (removed []protocol.Digest) {
	ch := &c.chain
	block, entries := ch.queue[0].Block, ch.queue[0].entries
	ch.queue[0] = queuedBlock{}
	ch.queue, ch.appliedTimeMS = ch.queue[1:], block.TimestampMS
	ch.completeCount--
	ch.deliveredCount--
	ch.envelopeCount -= len(entries)
	for len(ch.appliedOrder) > 0 && ch.applied[ch.appliedOrder[0]].notAfterMS < ch.appliedTimeMS {
		delete(ch.applied, ch.appliedOrder[0])
		ch.appliedOrder = ch.appliedOrder[1:]
	}
	for _, target := range entries {
		ch.applied[target.digest] = appliedEnvelope{block.Height, target.envelope.NotAfterMS}
		ch.appliedOrder, removed = append(ch.appliedOrder, target.digest), append(removed, target.digest)
		c.removeEntry(target)
	}
	if c.now >= c.pruningScan.resumeAt {
		removed = append(removed, c.prunePending()...)
	}
	return removed
}

// prunePending drops the envelopes that are no longer pending from the lists. It removes
// and returns those that have expired.
func (c *Core) prunePending() (removed []protocol.Digest) {
	c.chargeScan(&c.pruningScan, len(c.accepted)+len(c.missingReady)+len(c.proven))
	c.proven = slices.DeleteFunc(c.proven, c.isSettled)
	c.missingReady = slices.DeleteFunc(c.missingReady, func(missing candidate) bool { return !missing.isMissingAt(c.chain.appliedTimeMS) })
	c.accepted = slices.DeleteFunc(c.accepted, func(target *entry) bool {
		// Block time never decreases, so no later block can include the envelope.
		// The local clock would not do: a block that has it may yet be finalized.
		if target.isPending() && target.envelope.NotAfterMS < c.chain.appliedTimeMS {
			removed = append(removed, target.digest)
			c.removeEntry(target)
		}
		return !target.isPending()
	})
	return removed
}

// FindEnvelope answers a Query. It returns the envelope's bytes if it is held,
// and otherwise the height of its stored block, or 0 if that is not known.
func (c *Core) FindEnvelope(digest protocol.Digest) (data []byte, height uint64) {
	if target := c.entries[digest]; target != nil && target.envelope != nil {
		return target.envelope.Frame, 0
	}
	return nil, c.chain.applied[digest].height
}
