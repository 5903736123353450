package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// startWaitingSpool returns party 2 at the time of its acknowledgements, after a write of writeDuration. It holds one unspooled envelope.
func startWaitingSpool(t *testing.T, writeDuration time.Duration) (*cluster, *Core, *protocol.Envelope) {
	c := newCluster(t)
	voter := c.cores[2]
	c.submitTo(c.createEnvelope("a", 100), 2)
	written := voter.TakeUnspooled()
	requireEqual(t, "envelope count of an idle spool", len(written), 1)
	c.now = c.now.Add(writeDuration)
	voter.SetTime(c.now)
	voter.MarkSpooled(written)
	requireEqual(t, "message count", len(voter.TakeOutput().Messages), 1)
	return c, voter, c.submitTo(c.createEnvelope("a", 100), 2)
}

func TestSpoolCollectsEnvelopesWithoutDelayingTheirAcknowledgement(t *testing.T) {
	const writeDuration = time.Millisecond
	c, voter, _ := startWaitingSpool(t, writeDuration)
	deadline := voter.TakeOutput().Deadline
	requireEqual(t, "envelope count before the deadline", len(voter.TakeUnspooled()), 0)
	requireEqual(t, "wait", deadline.Sub(c.now), grace/4-writeDuration)
	c.submitTo(c.createEnvelope("a", 100), 2)
	voter.SetTime(deadline)
	written := voter.TakeUnspooled()
	voter.SetTime(deadline.Add(writeDuration))
	voter.MarkSpooled(written)
	requireEqual(t, "acknowledgement count", len(voter.TakeOutput().Messages[0].Acknowledgements), 2)
}

func TestSpoolDoesNotWaitOnASlowDisk(t *testing.T) {
	_, voter, _ := startWaitingSpool(t, grace/4)
	requireEqual(t, "envelope count", len(voter.TakeUnspooled()), 1)
}

func TestProposalEndsTheWaitOfTheSpool(t *testing.T) {
	c, voter, held := startWaitingSpool(t, 0)
	voter.CheckPayload(nil, c.createBlock(1, held), 1)
	requireEqual(t, "envelope count after the proposal", len(voter.TakeUnspooled()), 1)

	missing := c.createEnvelope("a", 100)
	voter.CheckPayload(nil, c.createBlock(1, missing), 1)
	c.submitTo(missing, 2)
	requireEqual(t, "envelope count after a proposed envelope", len(voter.TakeUnspooled()), 1)
}
