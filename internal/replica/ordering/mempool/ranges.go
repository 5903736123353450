package mempool

import (
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// All sizes are those of decoded envelopes.
const (
	// The host fetches the incomplete blocks in ranges from its peers' stores if the party is
	// behind, or if they are more than maxLiveBlocks and have more than headBytes.
	headBytes     = 512 << 10
	maxLiveBlocks = 8
	// rangeBytes is the size at which a range ends, also in the middle of a block.
	rangeBytes = 256 << 10
	// lookaheadBytes is the prefix of the unapplied blocks whose envelopes are fetched.
	lookaheadBytes = 64 << 20
)

// queuePosition is that of an envelope in a queued block.
type queuePosition struct {
	height   uint64
	position int
}

// isInLookahead reports whether the envelopes of the queued block at index may be
// fetched. The first always may, so that a full mempool cannot stop the log.
func (c *Core) isInLookahead(index int) bool {
	queue := c.chain.queue
	return index == 0 || queue[index].offset < queue[0].offset+lookaheadBytes && c.quotas.usedBytes < maxPoolBytes
}

// TakeRange returns the next missing envelopes of finalized blocks, or none if fetching
// by digest suffices for now. The host passes those that it gets to AddFetched, and then calls
// ReturnRange with the others. Until then they are not fetched by digest, so it must return
// a range that the stores lack. A host that never calls TakeRange only catches up more slowly.
func (c *Core) TakeRange() []protocol.EnvelopeLocation {
	if !c.needsRanges() {
		return nil
	}
	ch := &c.chain
	locations, size, end := c.listNextRange()
	if len(locations) == 0 {
		ch.rangeEnd = end
		return nil
	}
	if size < rangeBytes {
		// Blocks that become known one at a time must not fill the window with short ranges.
		if short := ch.shortRangeEntry; short != nil && short.fetch.isInRange && short.envelope == nil && !short.isRemoved {
			return nil
		}
		ch.shortRangeEntry = c.entries[locations[0].Digest]
	}
	for _, location := range locations {
		c.entries[location.Digest].fetch.isInRange = true
	}
	ch.rangeEnd, ch.openRangeCount = end, ch.openRangeCount+1
	return locations
}

// GetOpenRangeCount returns the number of ranges that have been taken and not returned.
func (c *Core) GetOpenRangeCount() int { return c.chain.openRangeCount }

func (c *Core) needsRanges() bool {
	ch := &c.chain
	if ch.completeCount == len(ch.queue) {
		return false
	}
	incomplete := ch.queue[ch.completeCount]
	// A party that is not behind may be about to get a large new block from its submitter.
	isBacklog := ch.endOffset-incomplete.offset > headBytes && len(ch.queue)-ch.completeCount > maxLiveBlocks
	return (c.network.IsBehind || isBacklog) &&
		!slices.ContainsFunc(incomplete.entries, func(target *entry) bool { return c.now < c.getLagDeadline(target) })
}

// listNextRange returns the envelopes from chain.rangeEnd up to end that need a request, and their size.
func (c *Core) listNextRange() (locations []protocol.EnvelopeLocation, size int, end queuePosition) {
	ch := &c.chain
	end = ch.rangeEnd
	if height := ch.queue[ch.completeCount].Block.Height; end.height < height {
		end = queuePosition{height, 0}
	}
	for index := int(end.height - ch.queue[0].Block.Height); index < len(ch.queue) && c.isInLookahead(index); index++ {
		for queued := ch.queue[index]; end.position < len(queued.entries); end.position++ {
			if size >= rangeBytes {
				return locations, size, end
			}
			if target := queued.entries[end.position]; target.needsRequest() {
				size += max(target.size, minQueryCost)
				locations = append(locations, protocol.EnvelopeLocation{Height: end.height, Position: end.position, EnvelopeRef: queued.Block.Envelopes[end.position]})
			}
		}
		end = queuePosition{end.height + 1, 0}
	}
	return locations, size, end
}

// AddFetched holds an envelope of a range until MarkApplied returns its digest. It
// returns false if the envelope has arrived in another way.
func (c *Core) AddFetched(envelope *protocol.Envelope, resolution Resolution) bool {
	target := c.entries[envelope.Digest]
	if target == nil || !target.isFinalized() || target.envelope != nil || target.isVerifying {
		return false
	}
	c.holdEnvelope(target, envelope, c.self, "", resolution)
	return true
}

// ReturnRange closes a range, and leaves the envelopes that no store has supplied to fetching by digest.
func (c *Core) ReturnRange(locations []protocol.EnvelopeLocation) {
	c.chain.openRangeCount--
	for _, location := range locations {
		if target := c.entries[location.Digest]; target != nil {
			target.fetch.retryAt, target.fetch.isInRange = 0, false
		}
	}
}
