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
	lookaheadBytes = 32 << 20
)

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
	locations := c.cutRange()
	if len(locations) > 0 {
		c.chain.openRangeCount++
	}
	return locations
}

// GetOpenRangeCount returns the number of ranges that have been taken and not returned.
func (c *Core) GetOpenRangeCount() int { return c.chain.openRangeCount }

func (c *Core) cutRange() (locations []protocol.EnvelopeLocation) {
	ch := &c.chain
	if ch.completeCount == len(ch.queue) {
		return nil
	}
	incomplete := ch.queue[ch.completeCount]
	// A party that is not behind may be about to get a large new block from its submitter.
	isBacklog := ch.endOffset-incomplete.offset > headBytes && len(ch.queue)-ch.completeCount > maxLiveBlocks
	if !c.network.IsBehind && !isBacklog {
		return nil
	}
	if slices.ContainsFunc(incomplete.entries, func(target *entry) bool { return c.now < c.getLagDeadline(target) }) {
		return nil
	}
	if ch.rangeHeight < incomplete.Block.Height {
		ch.rangeHeight, ch.rangePosition = incomplete.Block.Height, 0
	}
	size := 0
	for index := int(ch.rangeHeight - ch.queue[0].Block.Height); index < len(ch.queue) && c.isInLookahead(index); index++ {
		for queued := ch.queue[index]; ch.rangePosition < len(queued.entries); ch.rangePosition++ {
			if size >= rangeBytes {
				return locations
			}
			target := queued.entries[ch.rangePosition]
			if !target.needsRequest() {
				continue
			}
			size += max(target.size, minQueryCost)
			target.fetch.isInRange = true
			locations = append(locations, protocol.EnvelopeLocation{Height: ch.rangeHeight, Position: ch.rangePosition, EnvelopeRef: queued.Block.Envelopes[ch.rangePosition]})
		}
		ch.rangeHeight, ch.rangePosition = ch.rangeHeight+1, 0
	}
	return locations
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
