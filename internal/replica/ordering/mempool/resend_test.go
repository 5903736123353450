package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

// largeBacklogCount is the lowest number of envelopes that exceeds maxDuplicateBytes.
const largeBacklogCount = maxDuplicateBytes/envelopeSize + 1

// missPendingEnvelopes keeps party 7 behind for duration, while the others accept envelopeCount envelopes.
func (c *cluster) missPendingEnvelopes(envelopeCount int, duration time.Duration) (missed []*protocol.Envelope) {
	c.cores[7].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	for range envelopeCount {
		missed = append(missed, c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6))
	}
	c.advanceTime(duration)
	c.cores[7].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties})
	return missed
}

func TestResentEnvelopesAreNotFetched(t *testing.T) {
	c := newCluster(t)
	missed := c.missPendingEnvelopes(20, 3*time.Second)
	c.advanceTime(grace)
	for _, envelope := range missed {
		c.advanceTime(grace - 1)
		c.submitTo(envelope, 7)
	}
	c.advanceTime(time.Second)
	requireEqual(t, "query count", c.countQueries(), 0)
}

func TestEnvelopeThatIsNotResentIsFetched(t *testing.T) {
	c := newCluster(t)
	missed := c.missPendingEnvelopes(largeBacklogCount, 3*time.Second)
	c.advanceTime(2*grace + roundTrip)
	requireEqual(t, "parties at which the envelope is ready", c.listReady(missed[0]), protocol.AllParties)
}

func TestOnlySmallBacklogIsFetchedDuringTheWait(t *testing.T) {
	for envelopeCount, expected := range map[int]int{largeBacklogCount - 1: largeBacklogCount - 1, largeBacklogCount: 0} {
		c := newCluster(t)
		c.missPendingEnvelopes(envelopeCount, 3*time.Second)
		c.advanceTime(roundTrip / 2)
		requireEqual(t, "query count after one delay", c.countQueries(), expected)
		c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6)
		c.advanceTime(2*grace - roundTrip/2)
		requireEqual(t, "query count after a later envelope", c.countQueries(), expected)
	}
}

func TestTricklingSubmitterDelaysFetchesByHalfOfTheCatchUp(t *testing.T) {
	const catchUpDuration = 20 * grace
	c := newCluster(t)
	missed := c.missPendingEnvelopes(30, catchUpDuration)
	for _, envelope := range missed[:catchUpDuration/grace] {
		c.submitTo(envelope, 7)
		c.advanceTime(grace / 2)
	}
	c.advanceTime(roundTrip)
	requireEqual(t, "parties at which the last envelope is ready", c.listReady(missed[len(missed)-1]), protocol.AllParties)
}

func TestCatchUpIsEndingFromTheLastRange(t *testing.T) {
	c := newCluster(t)
	core := c.addBacklog(3, 10)
	core.TakeRange()
	requireEqual(t, "result before the last range", core.UpdateCatchUp(false), false)
	takeAllRanges(core)
	requireEqual(t, "result without all headers", core.UpdateCatchUp(true), false)
	requireEqual(t, "result after the last range", core.UpdateCatchUp(false), true)
	core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(4, c.createEnvelope("a", envelopeSize))}})
	requireEqual(t, "result after another block", core.UpdateCatchUp(false), true)
	for height := range uint64(lookaheadBytes / envelopeSize) {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(5+height, c.createEnvelope("a", envelopeSize))}})
	}
	requireEqual(t, "result beyond the lookahead", core.UpdateCatchUp(false), false)
}

func TestWaitForResendsOverlapsTheEndOfTheCatchUp(t *testing.T) {
	c := newCluster(t)
	core := c.addBacklog(0, 0)
	core.UpdateCatchUp(false)
	missed := c.missPendingEnvelopes(largeBacklogCount, time.Second)
	c.advanceTime(roundTrip)
	requireEqual(t, "parties at which the envelope is ready", c.listReady(missed[0]), protocol.AllParties)
}

// A party that waits for a quorum is behind for the whole outage. The submitter repeats one envelope that the party already holds.
func TestRepeatedCopyDelaysFetchesByAtMostTheLongestWait(t *testing.T) {
	c := newCluster(t)
	missed := c.missPendingEnvelopes(2, 20*time.Second)
	for range health.ResponseTimeout/(grace/2) + 1 {
		c.submitTo(missed[0], 7)
		c.advanceTime(grace / 2)
	}
	c.advanceTime(roundTrip)
	requireEqual(t, "parties at which the other envelope is ready", c.listReady(missed[1]), protocol.AllParties)
}
