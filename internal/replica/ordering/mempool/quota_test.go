package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// fillQuota adds envelopes with the acknowledgements of holders to party 1 until one is refused.
func (c *cluster) fillQuota(submitterID string, size, requestCount int, holders ...protocol.PartyID) {
	requests := make([]protocol.Request, requestCount)
	for {
		envelope := c.createEnvelope(submitterID, size)
		envelope.Requests = requests
		for _, holder := range holders {
			c.cores[1].ReceiveAcknowledgements(holder, []Acknowledgement{{Digest: envelope.Digest}})
		}
		if err := c.addEnvelope(1, envelope, Direct); err != nil {
			requireEqual(c.t, "refusal", err, ErrFull)
			return
		}
	}
}

func TestBusySubmittersLeaveRoomForAQuietOne(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("helped", 1<<20, 0, 2, 3, 4)
	for i := range 5 {
		c.fillQuota(fmt.Sprint("busy-", i), 1<<20, 0)
	}
	c.submitTo(c.createEnvelope("quiet", envelopeSize), 1)
	if used := c.cores[1].quotas.usedBytes; used > maxPoolBytes {
		t.Fatalf("pool uses %d bytes, the limit is %d", used, maxPoolBytes)
	}
}

func TestQuotaCountsParsedRequests(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("a", 2*protocol.MaxEnvelopeRequests, protocol.MaxEnvelopeRequests)
	if parsedBytes := len(c.cores[1].entries) * protocol.MaxEnvelopeRequests * RequestOverhead; parsedBytes > capacityBytes/2 {
		t.Fatalf("one submitter holds %d parsed bytes, the limit is %d", parsedBytes, capacityBytes/2)
	}
}

func TestCopiesOfAProposalAreBoundedAndDoNotBlockEachOther(t *testing.T) {
	c := newCluster(t)
	c.effectKey = "proposal"
	var accepted []*protocol.Envelope
	for i := range 100 {
		envelope := c.createEnvelope("", 100)
		envelope.Kind = protocol.KindGovernance
		if err := c.addEnvelope(protocol.PartyID(i%protocol.PartyCount+1), envelope, Direct); err == nil {
			accepted = append(accepted, envelope)
		} else if !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	requireEqual(t, "accepted copies", len(accepted), protocol.PartyCount)
	c.advanceTime(time.Second)
	if !slices.ContainsFunc(accepted, func(envelope *protocol.Envelope) bool { return c.listReady(envelope) == protocol.AllParties }) {
		t.Fatal("no copy is ready")
	}
}

func TestQuotaCountsSmallEnvelopes(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("a", 100, 1)
	requireEqual(t, "count without acknowledgements", len(c.cores[1].accepted), maxAccountEnvelopes)
	c.fillQuota("a", 100, 1, 2)
	requireEqual(t, "count with one acknowledgement", len(c.cores[1].accepted), maxAccountEnvelopes*3/2)
	c.submitTo(c.createEnvelope("b", 100), 1)
}

// fillPool lets three peers acknowledge the envelopes of many submitters, until party 1 takes no more.
func (c *cluster) fillPool() {
	for i := range 40 {
		c.fillQuota(fmt.Sprint("busy-", i), 1<<20, 0, 2, 3, 4)
	}
}

func TestFullPoolHasRoomForASubmitterBelowItsShareAndForGovernance(t *testing.T) {
	c := newCluster(t)
	c.fillPool()
	c.submitTo(c.createEnvelope("quiet", 512<<10), 1)
	for range 4 {
		freeze := c.createEnvelope("", 1<<20)
		freeze.Kind = protocol.KindGovernance
		c.submitTo(freeze, 1)
	}
	requireEqual(t, "refusal beyond the share", c.addEnvelope(1, c.createEnvelope("quiet", 1<<20), Direct), ErrFull)
}

func TestFullPoolHasBoundedRoomForALeadersProposals(t *testing.T) {
	c := newCluster(t)
	c.fillPool()
	proposeEnvelope := func(leader protocol.PartyID) error {
		envelope := c.createEnvelope("busy-0", 1<<20)
		c.cores[1].CheckPayload(nil, c.createBlock(1, envelope), leader)
		return c.addEnvelope(1, envelope, Direct)
	}
	acceptedCount := 0
	for proposeEnvelope(2) == nil {
		acceptedCount++
	}
	requireEqual(t, "envelopes of one leader", acceptedCount, maxProposedBytes/(1<<20+EnvelopeOverhead))
	requireEqual(t, "refusal of the next leader's envelope", proposeEnvelope(3), nil)
}

func TestBlockOfTinyRequestsFitsItsLeadersAllowance(t *testing.T) {
	c := newCluster(t)
	requests := make([]protocol.Request, protocol.MaxEnvelopeRequests)
	for i := range 140 {
		envelope := c.createEnvelope(fmt.Sprint("busy-", i), 4*len(requests))
		envelope.Requests = requests
		c.submitTo(envelope)
	}
	c.advanceTime(roundTrip)
	cost := 0
	for _, ref := range c.proposeBlock().Envelopes {
		cost += computeCost(c.envelopes[ref.Digest])
	}
	if cost == 0 || cost > maxProposedBytes/2+EnvelopeOverhead {
		t.Errorf("the block costs %d bytes, expected 1 to %d", cost, maxProposedBytes/2)
	}
}

func TestExpiredEnvelopesLeaveTheQuotaButStayHeldUntilBlockTime(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.AllParties
	first := c.submitTo(c.createEnvelope("a", 1<<20), 1)
	for round := range 10 {
		c.fillQuota("a", 1<<20, 0)
		c.advanceTime(protocol.DefaultEnvelopeLifetime + time.Second)
		if round == 0 {
			c.submitTo(c.createEnvelope("a", 1<<20), 1)
		}
	}
	core := c.cores[1]
	if data, _ := core.FindEnvelope(first.Digest); data == nil || core.GetHeldBytes() > maxExpiredBytes+capacityBytes {
		t.Errorf("the first envelope has %d bytes among %d, expected it among at most %d", len(data), core.GetHeldBytes(), maxExpiredBytes+capacityBytes)
	}
	c.finalizeBlock(c.createBlock(1))
	requireEqual(t, "bytes after a block", core.GetHeldBytes()+core.quotas.usedBytes+core.quotas.expiredBytes+core.quotas.activeCount, 0)
}

func TestEnvelopeWithoutRoomIsFetchedAgainOnlyOnceItHasRoom(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.AllParties.Without(2)
	c.fillQuota("a", 1<<20, 0, 3)
	held := slices.Clone(c.cores[1].accepted)
	for _, id := range protocol.AllParties.Without(1).Without(2).ListMembers() {
		c.cores[id].SetConnected(2, false)
	}
	envelope := c.submitTo(c.createEnvelope("a", 1<<20), 2)
	c.advanceTime(5 * time.Second)
	requireEqual(t, "queries while the pool is full", c.queryCounts[2], 1)
	c.cores[1].AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, held[0].envelope, held[1].envelope)}})
	c.advanceTime(time.Second)
	data, _ := c.cores[1].FindEnvelope(envelope.Digest)
	requireEqual(t, "whether the envelope is held", data != nil, true)
}
