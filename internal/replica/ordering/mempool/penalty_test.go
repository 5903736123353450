package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

// listEarlyProposers returns the parties that would propose a new envelope of the submitter at once.
func (c *cluster) listEarlyProposers(submitterID string) (proposers protocol.PartySet) {
	envelope := c.submitTo(c.createEnvelope(submitterID, 100))
	for _, id := range protocol.AllParties.ListMembers() {
		if hasEnvelope(&protocol.Block{Envelopes: c.cores[id].BuildPayload(nil, uint64(c.now.UnixMilli()))}, envelope) {
			proposers = proposers.With(id)
		}
	}
	return proposers
}

// suspectAfterSubmission sends an envelope to recipients, and lets all suspect the leader after delay.
func (c *cluster) suspectAfterSubmission(delay time.Duration, recipients ...protocol.PartyID) {
	c.submitTo(c.createEnvelope("a", 100), recipients...)
	c.advanceTime(delay)
	for _, core := range c.cores[1:] {
		core.RecordSuspicion()
	}
	c.advanceTime(2 * health.FaultWindow)
}

func TestSecondSuspicionBesideLateEnvelopeIsPenalizedForAnHour(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the acknowledgements": grace / 2, "after them": 3 * grace} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.suspectAfterSubmission(delay, 1, 2, 3, 4)
			requireEqual(t, "proposers after the first penalty", c.listEarlyProposers("a"), protocol.AllParties)
			c.suspectAfterSubmission(delay, 1, 2, 3, 4)
			c.advanceTime(repeatedTermPenalty - 3*health.FaultWindow)
			requireEqual(t, "proposers during the second", c.listEarlyProposers("a"), 0)
			requireEqual(t, "proposers for another submitter", c.listEarlyProposers("b"), protocol.AllParties)
			c.advanceTime(2 * health.FaultWindow)
			requireEqual(t, "proposers after the second", c.listEarlyProposers("a"), protocol.AllParties)
		})
	}
}

func TestUnrelatedSuspicionIsNotPenalized(t *testing.T) {
	c := newCluster(t)
	for range 2 {
		c.suspectAfterSubmission(grace, 1, 2, 3, 4, 5)
		c.suspectAfterSubmission(time.Second, 1, 2, 3, 4)
	}
	requireEqual(t, "proposers", c.listEarlyProposers("a"), protocol.AllParties)
}

// Parties 6 and 7 acknowledge late and say that their copy was late. That of party 5 is slow, but
// in time. Each of the two is then suspected as the leader.
func TestLateFifthAcknowledgementIsPenalizedOnlyWithAClaim(t *testing.T) {
	listProposers := func(isLate bool) protocol.PartySet {
		c := newCluster(t)
		for range 2 {
			envelope := c.submitTo(c.createEnvelope("a", protocol.MaxEnvelopeSize), 1, 2, 3, 4)
			c.advanceTime(grace)
			c.submitTo(envelope, 5)
			c.advanceTime(roundTrip)
			for _, core := range c.cores[1:6] {
				core.ReceiveAcknowledgements(6, []Acknowledgement{{Digest: envelope.Digest, IsLate: isLate}})
				core.RecordSuspicion()
			}
			c.finalizeBlock(c.createBlock(c.cores[1].chain.height+1, envelope))
			c.advanceTime(2 * health.FaultWindow)
		}
		return c.listEarlyProposers("a")
	}
	requireEqual(t, "proposers without a false claim", listProposers(false), protocol.AllParties)
	requireEqual(t, "proposers with a claim", listProposers(true), protocol.NewPartySet(5, 6, 7))
}

// The omitted party leads next, and its proposal arrives before its acknowledgement.
func TestLateCopyIsPenalizedAfterItsHoldersProposal(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.AllParties
	envelope := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3, 4)
	c.advanceTime(2 * grace)
	c.cores[1].CheckPayload(nil, c.createBlock(1, envelope), 5)
	c.cores[1].ReceiveAcknowledgements(5, []Acknowledgement{{Digest: envelope.Digest, Size: 100, IsLate: true}})
	requireEqual(t, "proposers", c.listEarlyProposers("a"), protocol.AllParties.Without(1))
}

// Parties 6 and 7 are down. Party 5 reads its copy only after its host's pause.
func TestPauseOfAHostPenalizesNoSubmitter(t *testing.T) {
	const pause = 4 * grace
	c := newCluster(t)
	c.mute = protocol.AllParties
	envelope := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3, 4)
	c.advanceTime(pause)
	c.cores[5].RecordWakeDelay(pause)
	c.submitTo(envelope, 5)
	c.advanceTime(2 * grace)
	requireEqual(t, "proposers after the pause", c.listEarlyProposers("a"), protocol.AllParties)

	omitting := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3, 4)
	c.advanceTime(pause)
	c.cores[5].RecordWakeDelay(grace)
	c.submitTo(omitting, 5)
	c.advanceTime(2 * grace)
	requireEqual(t, "proposers after a late copy without a pause", c.listEarlyProposers("a"), protocol.NewPartySet(6, 7))
}
