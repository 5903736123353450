package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func hasEnvelope(block *protocol.Block, envelope *protocol.Envelope) bool {
	return slices.ContainsFunc(block.Envelopes, func(ref protocol.EnvelopeRef) bool { return ref.Digest == envelope.Digest })
}

func TestUnacknowledgedBytesAreCappedAcrossThePipeline(t *testing.T) {
	c := newCluster(t)
	for range 10 {
		c.submitTo(c.createEnvelope("a", envelopeSize), 1)
	}
	first := c.proposeBlock()
	requireEqual(t, "envelope count", len(first.Envelopes), minUnacknowledgedBytes/envelopeSize)
	requireEqual(t, "HasWork", c.cores[1].HasWork([]*protocol.Block{first}), false)
}

func TestCapFollowsTheRateThatFivePartiesReceive(t *testing.T) {
	c := newCluster(t)
	var pipeline []*protocol.Block
	// 250,000 requests a second, and a block is finalized after three delays.
	for tick := range 100 {
		envelope := c.submitTo(c.createEnvelope("a", 860<<10))
		pipeline = append(pipeline, c.proposeBlock(pipeline...))
		if tick > 20 && !hasEnvelope(pipeline[len(pipeline)-1], envelope) {
			t.Fatalf("envelope %d waited for acknowledgements", tick)
		}
		c.advanceTime(envelopeInterval)
		if len(pipeline) > 5 {
			c.finalizeBlock(pipeline[0])
			pipeline = pipeline[1:]
		}
	}
}

func TestOnlyFreshDirectEnvelopesOfSubmittersSkipAcknowledgements(t *testing.T) {
	c := newCluster(t)
	proposal, expiring := c.createEnvelope("", 100), c.createEnvelope("a", 100)
	proposal.Kind, expiring.NotAfterMS = protocol.KindGovernance, uint64(c.now.Add(time.Second).UnixMilli())
	c.submitTo(proposal)
	c.submitTo(expiring)
	requireEqual(t, "HasWork", c.cores[1].HasWork(nil), false)
	c.advanceTime(grace)
	requireEqual(t, "envelope count", len(c.proposeBlock().Envelopes), 2)
}

func TestSubmitterThatSendsOnlyToTheLeaderIsPenalizedEverywhere(t *testing.T) {
	c := newCluster(t)
	c.submitTo(c.createEnvelope("a", 100), 1)
	block := c.proposeBlock()
	for _, expected := range []protocol.Verdict{protocol.BlockPending, protocol.BlockValid} {
		c.advanceTime(roundTrip / 2)
		for _, voter := range c.cores[2:] {
			requireEqual(t, "verdict", voter.CheckPayload(nil, block, 1), expected)
		}
		c.advanceTime(grace)
	}
	c.finalizeBlock(block)
	c.submitTo(c.createEnvelope("a", 100))
	for _, core := range c.cores[1:] {
		requireEqual(t, "HasWork", core.HasWork(nil), false)
	}
	other := c.submitTo(c.createEnvelope("b", 100))
	requireEqual(t, "another submitter's inclusion", hasEnvelope(c.proposeBlock(), other), true)
	c.advanceTime(penaltyGracePeriods * grace)
	later := c.submitTo(c.createEnvelope("a", 100))
	requireEqual(t, "inclusion after the penalty", hasEnvelope(c.proposeBlock(), later), true)

	c.submitTo(c.createEnvelope("a", 100), 1)
	c.advanceTime(2 * penaltyGracePeriods * grace)
	afterRepetition := c.submitTo(c.createEnvelope("a", 100))
	requireEqual(t, "inclusion after a repetition", hasEnvelope(c.proposeBlock(), afterRepetition), false)
}

func TestBusySubmitterDoesNotDelayAQuietOne(t *testing.T) {
	for _, size := range []int{100, 1 << 20} {
		c := newCluster(t)
		for range min(2*protocol.MaxBlockEnvelopes, 4*maxBlockBytes/size) {
			c.submitTo(c.createEnvelope("busy", size))
		}
		quiet := c.submitTo(c.createEnvelope("quiet", envelopeSize))
		c.advanceTime(grace)
		block := c.proposeBlock()
		requireEqual(t, "inclusion", hasEnvelope(block, quiet), true)
		requireEqual(t, "verdict", c.cores[2].CheckPayload(nil, block, 1), protocol.BlockValid)
	}
}

func TestVoteWaitsForTheSpool(t *testing.T) {
	c := newCluster(t)
	voter, block := c.cores[2], c.createBlock(1, c.submitTo(c.createEnvelope("a", 100)))
	requireEqual(t, "verdict", voter.CheckPayload(nil, block, 1), protocol.BlockSpooling)
	incomplete := c.createBlock(1, c.submitTo(c.createEnvelope("a", 100)), c.createEnvelope("a", 100))
	requireEqual(t, "verdict with a missing envelope", c.cores[3].CheckPayload(nil, incomplete, 1), protocol.BlockPending)
	requireEqual(t, "message count", len(voter.TakeOutput().Messages), 0)
	voter.TakePayloadChange()
	voter.MarkSpooled(voter.TakeUnspooled())
	requireEqual(t, "payload change", voter.TakePayloadChange(), true)
	requireEqual(t, "verdict", voter.CheckPayload(nil, block, 1), protocol.BlockValid)
}

func TestInvalidPayloads(t *testing.T) {
	c := newCluster(t)
	applied, held := c.submitTo(c.createEnvelope("a", 100)), c.submitTo(c.createEnvelope("a", 100))
	c.finalizeBlock(c.createBlock(1, applied))
	inAncestor := c.createEnvelope("a", 100)
	falseSize, expired := c.createBlock(3, held), c.createBlock(3, held)
	falseSize.Envelopes[0].Size++
	expired.TimestampMS = held.NotAfterMS + 1
	for name, block := range map[string]*protocol.Block{
		"applied": c.createBlock(3, applied), "repeated": c.createBlock(3, held, held), "in an ancestor": c.createBlock(3, inAncestor),
		"false size": falseSize, "expired": expired,
		"too large": c.createBlock(3, held, c.createEnvelope("a", maxBlockBytes/2), c.createEnvelope("a", maxBlockBytes/2)),
	} {
		requireEqual(t, name, c.cores[2].CheckPayload([]*protocol.Block{c.createBlock(2, inAncestor)}, block, 1), protocol.BlockInvalid)
	}
}

func TestOnlyReadyUnexpiredEnvelopesCountAgainstTheLeader(t *testing.T) {
	c := newCluster(t)
	isWaiting := func() bool { _, found := c.cores[2].GetWaitingSince(nil); return found }
	first := c.submitTo(c.createEnvelope("a", 100))
	requireEqual(t, "waiting without acknowledgements", isWaiting(), false)
	c.advanceTime(grace)
	_, isFound := c.cores[2].GetWaitingSince([]*protocol.Block{c.createBlock(1, first)})
	requireEqual(t, "waiting outside its block", isFound, false)
	since, _ := c.cores[2].GetWaitingSince(nil)
	requireEqual(t, "ready time", since.Sub(startTime), roundTrip/2)
	c.finalizeBlock(c.createBlock(1, first))
	requireEqual(t, "waiting after finalization", isWaiting(), false)

	c.submitTo(c.createEnvelope("a", 100))
	c.advanceTime(protocol.MaxEnvelopeLifetime)
	requireEqual(t, "waiting after expiry", isWaiting(), false)
	requireEqual(t, "bytes held until block time passes not_after", c.cores[2].GetHeldBytes(), 100)
	c.finalizeBlock(c.createBlock(2))
	requireEqual(t, "bytes held", c.cores[2].GetHeldBytes(), 0)
}

func TestLeaderProposesReadyEnvelopeThatItDoesNotHold(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.AllParties
	envelope := c.submitTo(c.createEnvelope("a", envelopeSize), 2, 3)
	// Two faulty parties agree on a false size and a false not_after.
	for _, id := range []protocol.PartyID{6, 7} {
		c.cores[1].ReceiveAcknowledgements(id, []Acknowledgement{{Digest: envelope.Digest, Size: 1, NotAfterMS: envelope.NotAfterMS + 1}})
	}
	c.advanceTime(grace)
	requireEqual(t, "HasWork with four acknowledgements", c.cores[1].HasWork(nil), false)
	c.submitTo(envelope, 4)
	c.advanceTime(grace)
	block := c.proposeBlock()
	requireEqual(t, "inclusion", hasEnvelope(block, envelope), true)
	requireEqual(t, "verdict", c.cores[2].CheckPayload(nil, block, 1), protocol.BlockValid)
	requireEqual(t, "HasWork after the proposal", c.cores[1].HasWork([]*protocol.Block{block}), false)
	c.advanceTime(protocol.DefaultEnvelopeLifetime)
	requireEqual(t, "HasWork after the expiry", c.cores[1].HasWork(nil), false)
}

func TestBacklogIsSplitIntoSmallBlocksThatFitInThePipeline(t *testing.T) {
	for backlogBytes, maxExpectedBytes := range map[int]int{4 << 20: minBacklogBlockBytes, 24 << 20: 2 << 20} {
		c := newCluster(t)
		for range backlogBytes / envelopeSize {
			c.submitTo(c.createEnvelope("a", envelopeSize))
		}
		c.advanceTime(time.Second)
		var pipeline []*protocol.Block
		for c.cores[1].HasWork(pipeline) {
			block := c.proposeBlock(pipeline...)
			pipeline = append(pipeline, block)
			if blockBytes := len(block.Envelopes) * envelopeSize; blockBytes > maxExpectedBytes || len(pipeline) > protocol.PipelineDepth {
				t.Fatalf("block %d of a backlog of %d bytes has %d bytes, expected at most %d blocks of %d", len(pipeline), backlogBytes, blockBytes, protocol.PipelineDepth, maxExpectedBytes)
			}
		}
	}
}

// Party 7 checks a block of party 1 with two envelopes, which it holds itself.
func TestQuorumIsFetchingOnlyEnvelopesThatTheLeaderHadToPropose(t *testing.T) {
	for name, test := range map[string]struct {
		secondHolders  []protocol.PartyID
		dueOffset, age time.Duration
		expected       bool
	}{
		"different holders":           {[]protocol.PartyID{2, 3, 5}, 0, grace, true},
		"five common holders":         {[]protocol.PartyID{2, 3, 4}, 0, grace, false},
		"four acknowledgements":       {[]protocol.PartyID{2, 5}, 0, grace, false},
		"acknowledgements in transit": {[]protocol.PartyID{2, 3, 5}, 0, grace / 4, false},
		"an older envelope is due":    {[]protocol.PartyID{2, 3, 5}, -2 * grace, grace, false},
	} {
		c := newCluster(t)
		voter, first, second := c.cores[7], c.submitTo(c.createEnvelope("a", 100), 7), c.submitTo(c.createEnvelope("a", 100), 7)
		voter.MarkSpooled(voter.TakeUnspooled())
		block := c.createBlock(1, first, second)
		voter.CheckPayload(nil, block, 1)
		for envelope, holders := range map[*protocol.Envelope][]protocol.PartyID{first: {2, 3, 4}, second: test.secondHolders} {
			for _, holder := range holders {
				voter.ReceiveAcknowledgements(holder, []Acknowledgement{{Digest: envelope.Digest}})
			}
		}
		voter.SetTime(c.now.Add(test.age))
		requireEqual(t, name+": IsQuorumFetching", voter.IsQuorumFetching(block.View, c.now.Add(test.dueOffset)), test.expected)
		requireEqual(t, name+": IsQuorumFetching for later views", voter.IsQuorumFetching(block.View+1, c.now), false)
	}
}
