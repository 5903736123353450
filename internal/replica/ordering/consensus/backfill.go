package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxAnswerBlocks bounds the blocks in one backfill answer.
	maxAnswerBlocks = 32

	// Each peer may have answerRate bytes a second answered, after a burst of answerBurst.
	// An answer costs minAnswerCost besides its bytes, which allows 200 a second.
	answerRate    = 4_000_000
	answerBurst   = answerRate / 4
	minAnswerCost = answerRate / 200

	minFetchSpacing = 2 * time.Millisecond
)

// fetchState is one sequence of backfill requests.
type fetchState struct {
	// request is what the last step lacked, or zero.
	request BackfillRequest
	sent    BackfillRequest
	sentAt  instant
}

// requestBackfill asks all peers for missing data. Its caller repeats it in every step
// until the data has arrived.
func (c *Core) requestBackfill(state *fetchState, request BackfillRequest) {
	state.request = request
	if state == &c.chain.pipelineFetch && request == c.chain.deliveryFetch.request {
		return
	}
	retryDelay := c.timing.getVoteRoundTrip() + timeoutMargin
	delay := retryDelay
	if request != state.sent {
		delay = c.timing.getVoteDelay() + minFetchSpacing
	}
	if c.hasReached(state.sentAt + delay) {
		state.sent, state.sentAt = request, c.now
		c.scheduleAfter(retryDelay)
		c.sendMessage(c.others, &request)
	}
}

// admitAnswer reports whether peer's budget allows an answer, and charges for it.
func (c *Core) admitAnswer(id protocol.PartyID) bool {
	return c.peers[id].answerBudget.AllowN(c.getMonotonicTime(), minAnswerCost)
}

// sendAnswer charges peer's budget for message and reports whether any is left.
func (c *Core) sendAnswer(id protocol.PartyID, message Message) bool {
	now, byteCount := c.getMonotonicTime(), c.sendMessage(protocol.NewPartySet(id), message)
	return c.peers[id].answerBudget.ReserveN(now, byteCount).DelayFrom(now) == 0
}

func (c *Core) handleBackfillRequest(from protocol.PartyID, request *BackfillRequest) {
	if !c.admitAnswer(from) {
		return
	}
	held := c.chain.blocks[request.Digest]
	for count := 0; count < maxAnswerBlocks && held != nil && held.block.View > request.AboveView; count++ {
		if !c.sendAnswer(from, &BackfillBlock{Block: held.block}) {
			return
		}
		held = c.chain.blocks[held.block.Parent]
	}
}

// handleBackfillBlock keeps block only if a certificate, or the Parent of a
// certified block, has its digest. It need not have been requested.
func (c *Core) handleBackfillBlock(block *protocol.Block) {
	ch := &c.chain
	if block.View <= ch.delivered.block.View {
		return
	}
	digest := block.ComputeDigest()
	if digest != ch.pipelineFetch.request.Digest && !ch.isMissingFinalBlock(block.View, digest) {
		return
	}
	ch.addBlock(block, digest)
	c.changed = true
}
