package consensus

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// From block version 6 on, an empty block does not follow a forward step of the clocks. Only a block with
// an envelope, which must be valid at the new time, confirms such a step. So five clocks that are ahead for
// a while leave no future time in the chain. docs/design/consensus.md has the argument.

const (
	maxClockSkewMS = uint64(protocol.MaxClockSkew / time.Millisecond)
	// maxClockDispute is the time without a finalization after which an empty block may confirm a step too.
	// Parties that started before and after a step would otherwise refuse each other's empty blocks for ever.
	// It is below the time after which the health checks report a stall.
	maxClockDispute = 2 * heartbeatInterval
)

func (c *Core) getClockMS() uint64 { return uint64(c.clock.UnixMilli()) }

// getUnconfirmedStep returns how far the clock has stepped ahead, beyond confirmedOffset. It is negative after a step back.
func (c *Core) getUnconfirmedStep() time.Duration {
	// Round removes the monotonic readings.
	step := c.clock.Round(0).Sub(c.start.Round(0)) - c.now - c.confirmedOffset
	if c.getSuspendedTime != nil {
		step -= c.getSuspendedTime()
	}
	return step
}

// startClock trusts the clock at the start of the process. previous is the Core of its earlier epoch, or nil.
func (c *Core) startClock(previous *Core) {
	c.confirmedOffset = c.getUnconfirmedStep()
	if previous != nil {
		c.confirmedOffset = previous.confirmedOffset + c.start.Sub(previous.start) - c.start.Round(0).Sub(previous.start.Round(0))
	}
}

// confirmClock accepts the forward steps of the clock, once the finalized block has reached its time.
func (c *Core) confirmClock(finalized *protocol.Block) {
	if finalized.TimestampMS+maxClockSkewMS >= c.getClockMS() {
		c.confirmedOffset += max(c.getUnconfirmedStep(), 0)
	}
}

// getClockForBlockMS returns the clock that determines the time of block. For an empty one it omits the unconfirmed steps.
func (c *Core) getClockForBlockMS(block *protocol.Block) uint64 {
	if block.Version < protocol.BlockVersion6 || len(block.Envelopes) > 0 || c.isClockDisputeOverdue() && c.hasPeerStartedAfterStep() {
		return c.getClockMS()
	}
	return c.getClockMS() - uint64(max(c.getUnconfirmedStep().Milliseconds(), 0))
}

func (c *Core) isClockDisputeOverdue() bool { return c.now >= c.finalizedAt+maxClockDispute }

// hasPeerStartedAfterStep reports whether a peer trusts this party's clock with its steps. The
// time in a probe is that of its sender's start, plus the monotonic time since then.
func (c *Core) hasPeerStartedAfterStep() bool {
	reachable, _ := c.classifyPeers()
	return slices.ContainsFunc(reachable.ListMembers(), func(id protocol.PartyID) bool {
		p := &c.peers[id]
		return p.timestampUS/1000+uint64((c.now-p.probedAt).Milliseconds())+maxClockSkewMS >= c.getClockMS()
	})
}

// hasValidTime applies only to proposals, never to certified blocks. A block may
// always be as far ahead as its parent, because its leader has no other choice.
func (c *Core) hasValidTime(block, parent *protocol.Block) bool {
	clockMS := c.getClockForBlockMS(block)
	blockMS, parentMS, maxMS := block.TimestampMS, parent.TimestampMS, clockMS+maxClockSkewMS
	if c.isClockDisputeOverdue() {
		// The leader may have confirmed the step by a block that this party received too late for that.
		maxMS = c.getClockMS() + maxClockSkewMS
	}
	return blockMS >= parentMS && blockMS <= max(parentMS, maxMS) && blockMS+maxClockSkewMS >= clockMS
}
