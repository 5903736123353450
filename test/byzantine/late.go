package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// The leader's margin is minLeaderMargin or one round trip. A late leader leaves
// proposalSlack of it for the block interval, fsyncs and scheduling.
const (
	minLeaderMargin = 50 * time.Millisecond
	proposalSlack   = 30 * time.Millisecond
)

// lateProposals holds the proposals that ProposeLate has not yet sent on one link.
type lateProposals struct {
	mutex     sync.Mutex // guards the fields below
	frames    [][]byte
	sentCount int
}

// getProposalDelay returns a delay that is just inside the timeouts of block's envelopes.
// That of a broadcast envelope starts one delay after it reaches the leader. Any other
// envelope has used up that time, and some of the margin, in being fetched.
func (p *Proxy) getProposalDelay(block *protocol.Block) time.Duration {
	isFetched := func(ref protocol.EnvelopeRef) bool {
		_, isBroadcast := p.broadcastDigests.Load(ref.Digest)
		return !isBroadcast
	}
	if slices.ContainsFunc(block.Envelopes, isFetched) {
		return 0
	}
	return p.config.RoundTrip/2 + max(minLeaderMargin, p.config.RoundTrip) - proposalSlack
}

// sendProposalLate sends proposal after its delay, and no later than any of its descendants.
// The votes count as FinalizedLate only if it has waited for a whole delay.
func (c *consensusLink) sendProposalLate(proposal *rewrittenProposal) {
	late := &c.lateProposals
	late.mutex.Lock()
	defer late.mutex.Unlock()
	late.frames = append(late.frames, proposal.frame)
	endCount := late.sentCount + len(late.frames)
	delay := c.getProposalDelay(proposal.block)
	time.AfterFunc(delay, func() {
		late.mutex.Lock()
		defer late.mutex.Unlock()
		if delay > 0 && late.sentCount < endCount {
			c.watchVotes(consensus.Finalize, proposal.block, FinalizedLate)
		}
		for ; late.sentCount < endCount; late.sentCount++ {
			c.outer.SendFrame(late.frames[0])
			late.frames = late.frames[1:]
		}
	})
}
