package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

var firstFive = protocol.NewPartySet(1, 2, 3, 4, 5)

// newCongestedCluster answers no query, so that each copy arrives only when the test submits it.
func newCongestedCluster(t *testing.T, reachable protocol.PartySet) *cluster {
	c := newCluster(t)
	c.mute = protocol.AllParties
	for _, core := range c.cores[1:] {
		core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: reachable, IsCongested: true})
	}
	return c
}

// submitWithSpread gives parties 1 to 3 a new envelope of size bytes, and parties 4 and 5 a copy after spread.
func (c *cluster) submitWithSpread(size int, spread time.Duration) *protocol.Envelope {
	envelope := c.submitTo(c.createEnvelope("a", size), 1, 2, 3)
	c.advanceTime(spread)
	return c.submitTo(envelope, 4, 5)
}

func TestLargeEnvelopeOnCongestedLinksWaitsForAllParties(t *testing.T) {
	c := newCongestedCluster(t, protocol.AllParties)
	large := c.submitWithSpread(minLargeFrameSize, 500*time.Millisecond)
	small := c.submitTo(c.createEnvelope("a", minLargeFrameSize-1), firstFive.ListMembers()...)
	c.advanceTime(time.Second)
	requireEqual(t, "parties at which the small envelope is ready", c.listReady(small), firstFive)
	requireEqual(t, "parties at which the large envelope is ready", c.listReady(large), 0)
	c.submitTo(large, 6, 7)
	c.advanceTime(grace)
	requireEqual(t, "parties at which it is ready after the last copy", c.listReady(large), protocol.AllParties)
}

func TestCongestedLeaderProposesNoLargeEnvelopeEarly(t *testing.T) {
	c := newCongestedCluster(t, protocol.AllParties)
	large, small := c.submitTo(c.createEnvelope("a", minLargeFrameSize), 1), c.submitTo(c.createEnvelope("a", 100), 1)
	block := c.proposeBlock()
	requireEqual(t, "inclusion of the large envelope", hasEnvelope(block, large), false)
	requireEqual(t, "inclusion of the small envelope", hasEnvelope(block, small), true)
}

func TestWithheldAcknowledgementsDelayALargeEnvelopeByAMultipleOfTheSpread(t *testing.T) {
	for spread, expectedWait := range map[time.Duration]time.Duration{0: 0, 100 * time.Millisecond: 400 * time.Millisecond, 3 * time.Second: maxCopyWait} {
		c := newCongestedCluster(t, protocol.AllParties)
		envelope := c.submitWithSpread(minLargeFrameSize, spread)
		c.advanceTime(max(expectedWait-2*grace, 0))
		requireEqual(t, "parties at which the envelope is ready too early", c.listReady(envelope), 0)
		c.advanceTime(4 * grace)
		requireEqual(t, "parties at which the envelope is ready", c.listReady(envelope), firstFive)
	}
}

func TestLargeEnvelopeDoesNotWaitForUnreachableParties(t *testing.T) {
	c := newCongestedCluster(t, firstFive)
	envelope := c.submitWithSpread(minLargeFrameSize, time.Second)
	c.advanceTime(grace)
	requireEqual(t, "parties at which the envelope is ready", c.listReady(envelope), firstFive)
}

func TestVoteOnALargeEnvelopeWaitsForNoOtherParty(t *testing.T) {
	c := newCongestedCluster(t, protocol.AllParties)
	envelope := c.submitTo(c.createEnvelope("a", minLargeFrameSize), 1, 2)
	c.advanceTime(grace)
	requireEqual(t, "verdict", c.cores[2].CheckPayload(nil, c.createBlock(1, envelope), 1), protocol.BlockValid)
}

func TestLargeEnvelopeIsNotFetchedWhileItsCopyIsExpected(t *testing.T) {
	const spread = 500 * time.Millisecond
	c := newCongestedCluster(t, protocol.AllParties)
	measured := c.submitWithSpread(minLargeFrameSize, spread)
	c.advanceTime(grace)
	c.submitTo(measured, 6, 7)
	c.advanceTime(grace)
	c.submitTo(c.createEnvelope("a", minLargeFrameSize), firstFive.ListMembers()...)
	queryCount := c.countQueries()
	c.advanceTime(spread)
	requireEqual(t, "query count within the spread", c.countQueries(), queryCount)
	c.advanceTime(2 * spread)
	requireEqual(t, "existence of a later query", c.countQueries() > queryCount, true)
}

func TestSpreadOfOneSubmitterDelaysNoOther(t *testing.T) {
	c := newCongestedCluster(t, protocol.AllParties)
	c.submitWithSpread(minLargeFrameSize, time.Second)
	c.advanceTime(grace)
	other := c.submitTo(c.createEnvelope("b", minLargeFrameSize), firstFive.ListMembers()...)
	c.advanceTime(4 * grace)
	requireEqual(t, "parties at which the other submitter's envelope is ready", c.listReady(other), firstFive)
}
