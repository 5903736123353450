package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// A flood has floodStepCount steps of the event loop in one second.
	floodStepCount = 2000
	// maxFloodVisits is a second's budget of one kind of scan, and one scan of the longest list.
	maxFloodVisits = int(time.Second/timePerVisit) + maxVisitBurst + maxPlaceholdersPerPeer
)

// requireBoundedVisits calls step floodStepCount times in one second, after one call that may pass every list.
func (c *cluster) requireBoundedVisits(core *Core, step func()) {
	c.t.Helper()
	core.SetTime(c.now)
	step()
	core.visitCount = 0
	for range floodStepCount {
		c.now = c.now.Add(time.Second / floodStepCount)
		core.SetTime(c.now)
		step()
		if core.visitCount > maxFloodVisits {
			c.t.Fatalf("scans visited %d entries within a second, expected at most %d", core.visitCount, maxFloodVisits)
		}
	}
}

// createFullPipeline returns a pipeline of full blocks of small envelopes, and those envelopes.
func (c *cluster) createFullPipeline() (pipeline []*protocol.Block, envelopes []*protocol.Envelope) {
	for height := range uint64(protocol.PipelineDepth) {
		for range protocol.MaxBlockEnvelopes {
			envelopes = append(envelopes, c.createEnvelope(fmt.Sprint("submitter-", height%8), 100))
		}
		pipeline = append(pipeline, c.createBlock(height+1, envelopes[len(envelopes)-protocol.MaxBlockEnvelopes:]...))
	}
	return pipeline, envelopes
}

// holdReady makes envelopes ready at party id alone.
func (c *cluster) holdReady(id protocol.PartyID, envelopes ...*protocol.Envelope) {
	core := c.cores[id]
	for _, envelope := range envelopes {
		c.submitTo(envelope, id)
		for _, holder := range protocol.AllParties.Without(id).ListMembers() {
			core.ReceiveAcknowledgements(holder, []Acknowledgement{{Digest: envelope.Digest}})
		}
	}
	core.MarkSpooled(core.TakeUnspooled())
}

// The stated size and the first byte of each digest postpone its fetch beyond the flood.
func TestAcknowledgementsOfInventedEnvelopesCauseBoundedWork(t *testing.T) {
	c := newCluster(t)
	core := c.cores[1]
	for i := range maxPlaceholdersPerPeer {
		digest := protocol.Digest{3, byte(i), byte(i >> 8)}
		core.ReceiveAcknowledgements(7, []Acknowledgement{{Digest: digest, Size: protocol.MaxEnvelopeSize}})
	}
	c.requireBoundedVisits(core, func() { requireEqual(t, "message count", len(core.TakeOutput().Messages), 0) })

	envelope := c.submitTo(c.createEnvelope("a", 100), 2, 3, 4, 5, 6)
	c.advanceTime(2 * grace)
	requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
}

func TestFullPipelineCausesBoundedWorkAtAVoter(t *testing.T) {
	c := newCluster(t)
	voter := c.cores[2]
	pipeline, envelopes := c.createFullPipeline()
	// The last envelope of the first block is missing, so every block is checked again in each step.
	c.holdReady(2, envelopes[:protocol.MaxBlockEnvelopes-1]...)
	c.holdReady(2, envelopes[protocol.MaxBlockEnvelopes:]...)
	for index, block := range pipeline {
		voter.CheckPayload(pipeline[:index], block, 1)
	}
	invalid := c.createBlock(protocol.PipelineDepth+1, envelopes[0])
	c.requireBoundedVisits(voter, func() {
		for index, block := range pipeline {
			requireEqual(t, "whether the block is pending", voter.CheckPayload(pipeline[:index], block, 1) == protocol.BlockPending, index == 0)
		}
		requireEqual(t, "verdict on a repetition", voter.CheckPayload(pipeline, invalid, 1), protocol.BlockInvalid)
		for _, length := range []int{0, len(pipeline) / 2, len(pipeline)} {
			_, isWaiting := voter.GetWaitingSince(pipeline[:length])
			requireEqual(t, "whether an envelope waits", isWaiting, length < len(pipeline))
		}
		requireEqual(t, "IsQuorumFetching", voter.IsQuorumFetching(0, c.now), false)
	})
	later := c.createEnvelope("a", 100)
	c.holdReady(2, later)
	since, _ := voter.GetWaitingSince(pipeline)
	requireEqual(t, "ready time of a later envelope", since, c.now)
}

func TestUnacknowledgedEnvelopesCauseBoundedWorkAtTheLeader(t *testing.T) {
	c := newCluster(t)
	leader := c.cores[1]
	for range maxAccountEnvelopes {
		c.submitTo(c.createEnvelope("faulty", 100), 1)
	}
	c.now = c.now.Add(2 * overdueGracePeriods * grace)
	c.requireBoundedVisits(leader, func() { requireEqual(t, "HasWork", leader.HasWork(nil), false) })

	// An envelope without acknowledgements waits for the next scan, for which the host is woken.
	c.submitTo(c.createEnvelope("honest", 100), 1)
	for leader.TakePayloadChange() && !leader.HasWork(nil) {
		deadline := leader.TakeOutput().Deadline
		if delay := deadline.Sub(c.now); delay <= 0 || delay > grace/4 {
			t.Fatalf("the next scan is in %s, expected at most %s", delay, grace/4)
		}
		leader.SetTime(deadline)
		requireEqual(t, "payload change at the deadline", leader.hasPayloadChange, true)
	}
	requireEqual(t, "whether the scan is postponed", leader.isWorkScanPostponed, false)

	// A ready envelope counts against the leader, and waits for no scan.
	c.holdReady(1, c.createEnvelope("honest", 100))
	requireEqual(t, "HasWork with a ready envelope", leader.HasWork(nil), true)
}

func TestMissingFinalizedEnvelopesCauseBoundedWork(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	pipeline, _ := c.createFullPipeline()
	for _, block := range pipeline {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: block}})
	}
	c.requireBoundedVisits(core, func() { core.TakeOutput() })
}

func TestPendingEnvelopesCauseBoundedWorkInACatchUp(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	for range maxAccountEnvelopes {
		c.submitTo(c.createEnvelope("a", 100), 7)
	}
	applyEmptyBlock := func() {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(core.chain.height + 1)}})
		core.TakeOutput()
		core.MarkApplied()
	}
	c.requireBoundedVisits(core, applyEmptyBlock)
	c.now = c.now.Add(protocol.DefaultEnvelopeLifetime)
	core.SetTime(c.now)
	applyEmptyBlock()
	requireEqual(t, "bytes held after the expiry", core.GetHeldBytes(), 0)
}

func TestLongListOfPlaceholdersIsScannedTwiceASecond(t *testing.T) {
	c := newCluster(t)
	core := c.cores[1]
	for i := range maxPlaceholdersPerPeer {
		core.ReceiveAcknowledgements(7, []Acknowledgement{{Digest: protocol.Digest{3, byte(i), byte(i >> 8)}, Size: protocol.MaxEnvelopeSize}})
	}
	c.requireBoundedVisits(core, func() { core.TakeOutput() })
	if expected := 2 * maxPlaceholdersPerPeer; core.visitCount > expected {
		t.Errorf("scans visited %d entries within a second, expected at most %d", core.visitCount, expected)
	}
}
