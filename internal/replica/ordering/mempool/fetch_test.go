package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// These describe 12,000 requests a second.
	envelopeSize     = 40 << 10
	envelopeInterval = 10 * time.Millisecond
)

func TestBroadcastEnvelopesCauseOnlyCoalescedAcknowledgements(t *testing.T) {
	c := newCluster(t)
	var envelopes []*protocol.Envelope
	for range 100 {
		envelopes = append(envelopes, c.submitTo(c.createEnvelope("a", 100)))
		c.advanceTime(time.Millisecond)
	}
	c.advanceTime(grace)
	requireEqual(t, "ready parties", c.listReady(envelopes[99]), protocol.AllParties)
	requireEqual(t, "query count", c.countQueries(), 0)
	requireEqual(t, "message count", c.messageCount, 9*protocol.PartyCount)
	c.finalizeBlock(c.createBlock(1, envelopes...))
	requireEqual(t, "deadline of an idle core", c.outputs[1].Deadline, time.Time{})
	requireEqual(t, "entries and bytes", len(c.cores[1].entries)+c.cores[1].quotas.usedBytes+c.cores[1].GetHeldBytes(), 0)
}

func TestPartialBroadcastIsFetchedOnceAndSpreadOverHolders(t *testing.T) {
	for holderCount := 1; holderCount < protocol.PartyCount; holderCount++ {
		c := newCluster(t)
		envelope := c.submitTo(c.createEnvelope("a", envelopeSize), protocol.AllParties.ListMembers()[:holderCount]...)
		c.advanceTime(5 * grace)
		requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
		requireEqual(t, "query count", c.countQueries(), protocol.PartyCount-holderCount)
		if served := slices.Max(c.queryCounts[:]); served > 4 {
			t.Fatalf("one of %d holders served %d copies", holderCount, served)
		}
	}
}

// submitWithLag finalizes blockCount envelopes, whose stream to party 7 falls behind by 1 ms with
// each of the first maxLagMS. It calls check after each block, and returns the copies still unsent.
func (c *cluster) submitWithLag(blockCount, maxLagMS int, check func(height uint64)) (backlog []*protocol.Envelope) {
	for tick := range blockCount {
		envelope := c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6)
		c.advanceTime(envelopeInterval)
		c.finalizeBlock(c.createBlock(uint64(tick+1), envelope))
		backlog = append(backlog, envelope)
		if tick >= maxLagMS || tick%10 != 9 {
			c.submitTo(backlog[0], 7)
			backlog = backlog[1:]
		}
		check(uint64(tick + 1))
	}
	return backlog
}

func TestLateDirectCopiesCauseNoQueries(t *testing.T) {
	c := newCluster(t)
	backlog := c.submitWithLag(600, 300, func(uint64) { requireEqual(t, "range length", len(c.cores[7].TakeRange()), 0) })
	requireEqual(t, "query count", c.countQueries(), 0)
	// The submitter dies with the backlog unsent.
	c.advanceTime(2 * grace)
	requireEqual(t, "applied height", c.appliedHeights[7], 600)
	requireEqual(t, "query count", c.countQueries(), len(backlog))
}

func TestLagBehindLateDirectCopiesIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		isNeeded bool
		maxDelay time.Duration
	}{
		"five peers are ahead":       {false, maxLagGracePeriods * grace},
		"the quorum needs the party": {true, grace},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.cores[7].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsNeeded: test.isNeeded})
			c.submitWithLag(1000, 1000, func(height uint64) {
				if lag := time.Duration(height-c.appliedHeights[7]) * envelopeInterval; lag > test.maxDelay+roundTrip {
					t.Fatalf("party 7 lags by %s at height %d, expected at most %s", lag, height, test.maxDelay+roundTrip)
				}
			})
		})
	}
}

func TestSlowSubmitterCannotPostponeAFinalizedEnvelope(t *testing.T) {
	c := newCluster(t)
	var envelopes []*protocol.Envelope
	for range 8 {
		envelopes = append(envelopes, c.submitTo(c.createEnvelope("slow", protocol.MaxEnvelopeSize), 1, 2, 3, 4, 5, 6))
	}
	c.advanceTime(roundTrip)
	for i, envelope := range envelopes {
		c.finalizeBlock(c.createBlock(uint64(i+1), envelope))
	}
	c.submitTo(envelopes[0], 7)
	c.advanceTime(grace + 2*roundTrip)
	requireEqual(t, "applied height", c.appliedHeights[7], 8)
}

func TestLeaderFetchesAtThreeAcknowledgementsWithoutDelay(t *testing.T) {
	c := newCluster(t)
	c.cores[7].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsLeader: true})
	envelope := c.submitTo(c.createEnvelope("a", protocol.MaxEnvelopeSize), 1, 2, 3)
	c.advanceTime(roundTrip * 3 / 2)
	requireEqual(t, "whether the leader holds the envelope", c.cores[7].entries[envelope.Digest].envelope != nil, true)
}

func TestNegativeAnswersLeadToTheOnlyHolderWithoutATimeout(t *testing.T) {
	c := newCluster(t)
	c.withoutStore = protocol.AllParties
	c.cores[7].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	for height := range uint64(20) {
		envelope := c.createEnvelope("a", 100)
		c.cores[1].Restore(envelope, Resolution{})
		c.cores[7].AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(height+1, envelope)}})
	}
	c.advanceTime(6 * roundTrip)
	requireEqual(t, "applied height", c.appliedHeights[7], 20)

	// An envelope that nobody has is asked for less and less often.
	c.queryCounts = [protocol.PartyCount + 1]int{}
	c.cores[7].AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(21, c.createEnvelope("a", 100))}})
	c.advanceTime(10 * time.Second)
	if count := c.countQueries(); count < 12 || count > 30 {
		t.Fatalf("an absent envelope caused %d queries in 10 s, expected 12 to 30", count)
	}
}

func TestOpenQueryFollowsACorrectedRoundTrip(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(1, 2)
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: 2 * time.Second, Reachable: c.mute, IsBehind: true})
	core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, c.createEnvelope("a", 100))}})
	c.advanceTime(roundTrip)
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	c.advanceTime(5 * grace)
	requireEqual(t, "applied height", c.appliedHeights[7], 1)
}

func TestPeersThatHaveJustStoppedCostOneShortTimeout(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(3, 4)
	c.addBacklog(12, 1)
	c.advanceTime(3 * roundTrip)
	requireEqual(t, "applied height", c.appliedHeights[7], 12)
}

func TestPeersThatTimedOutAreStillAsked(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	for id := 1; id <= 5; id++ {
		core.peers[id].overdue = new(entry)
	}
	var envelopes []*protocol.Envelope
	for range 60 {
		envelopes = append(envelopes, c.createEnvelope("a", envelopeSize))
	}
	core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, envelopes...)}})
	c.advanceTime(2 * roundTrip)
	requireEqual(t, "applied height", c.appliedHeights[7], 1)
}

func TestLateCopiesOfNewerEnvelopesDoNotPostponeAFetch(t *testing.T) {
	c := newCluster(t)
	skipped := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3, 4, 5)
	for range 4 {
		late := c.submitTo(c.createEnvelope("b", 100), 1, 2, 3, 4, 5, 6)
		c.advanceTime(roundTrip/2 + 5*time.Millisecond)
		c.submitTo(late, 7)
	}
	requireEqual(t, "ready parties", c.listReady(skipped), protocol.AllParties)
}

func TestFetchPassesOverTwoMuteHolders(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(1, 2)
	for range 20 {
		envelope := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3)
		c.advanceTime(8 * grace)
		requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
	}
	if count := c.queryCounts[1] + c.queryCounts[2]; count > 2*4 {
		t.Fatalf("four parties sent %d queries to the mute holders, expected at most one to each", count)
	}
}

func TestOnlyAQueriedEnvelopeReopensAPeersWindow(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(1)
	core := c.cores[7]
	unrequested := c.submitTo(c.createEnvelope("a", 100))
	for range 10 {
		core.ReceiveAcknowledgements(1, []Acknowledgement{{Digest: c.createEnvelope("a", 100).Digest, Size: 100}})
	}
	c.advanceTime(time.Second)
	countOpenQueries := func(arrived *protocol.Envelope) int {
		requireEqual(t, "error", c.addEnvelope(7, arrived, 1), nil)
		c.advanceTime(0)
		return len(core.peers[1].queries)
	}
	requireEqual(t, "open queries after an unrequested envelope", countOpenQueries(unrequested), 1)
	overdue := c.submitTo(c.envelopes[core.peers[1].overdue.digest], 7)
	requireEqual(t, "open queries after the overdue one", countOpenQueries(overdue) >= 9, true)
}

func TestUnadmittedEnvelopesAreFetchedOneAtATime(t *testing.T) {
	c := newCluster(t)
	for _, id := range protocol.AllParties.Without(1).ListMembers() {
		c.admissionErrs[id] = errors.New("unknown submitter")
	}
	for range 2 * MaxOpenQueries {
		c.submitTo(c.createEnvelope("a", 100), 1)
	}
	c.advanceTime(time.Second)
	c.queryCounts = [protocol.PartyCount + 1]int{}
	c.advanceTime(10 * roundTrip)
	requireEqual(t, "query count in 10 round trips", c.countQueries(), 10*(protocol.PartyCount-1))
}

func TestEnvelopeIsReadyEverywhereOrNowhere(t *testing.T) {
	for admittingCount, expected := range map[int]protocol.PartySet{2: 0, 3: protocol.AllParties} {
		c := newCluster(t)
		for _, id := range protocol.AllParties.ListMembers()[admittingCount:] {
			c.admissionErrs[id] = errors.New("unknown submitter")
		}
		envelope := c.submitTo(c.createEnvelope("a", 100), 1)
		c.advanceTime(time.Second)
		requireEqual(t, "ready parties", c.listReady(envelope), expected)
		c.advanceTime(2 * placeholderLifetime)
		if c.countQueries() > 12*protocol.PartyCount || !c.outputs[7].Deadline.IsZero() {
			t.Fatalf("%d queries for one envelope, and a deadline at %v", c.countQueries(), c.outputs[7].Deadline)
		}
	}
}

func TestUnrequestedEnvelopeIsNotVerified(t *testing.T) {
	c := newCluster(t)
	if isNeeded, err := c.cores[1].Offer(c.createEnvelope("a", 100), 2); isNeeded || !errors.Is(err, ErrNotAdmitted) {
		t.Fatalf("Offer returned %t and %v", isNeeded, err)
	}
}

func TestFalseAcknowledgementsAreBoundedAndDelayNoOtherFetch(t *testing.T) {
	c := newCluster(t)
	for i := range 3 * maxPlaceholdersPerPeer {
		c.cores[1].ReceiveAcknowledgements(7, []Acknowledgement{{Digest: protocol.Digest{byte(i), byte(i >> 8), byte(i >> 16)}}})
	}
	requireEqual(t, "entry count", len(c.cores[1].entries), maxPlaceholdersPerPeer)
	envelope := c.submitTo(c.createEnvelope("a", 100), 2, 3, 4, 5, 6)
	c.advanceTime(2 * grace)
	requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
	c.advanceTime(2 * placeholderLifetime)
	requireEqual(t, "entry count", len(c.cores[1].entries), 1)
}

func TestReconnectionRepeatsAcknowledgementsOfRestoredEnvelopes(t *testing.T) {
	c := newCluster(t)
	envelope := c.createEnvelope("a", 100)
	requireEqual(t, "first Restore", c.cores[1].Restore(envelope, Resolution{}), true)
	requireEqual(t, "second Restore", c.cores[1].Restore(envelope, Resolution{}), false)
	c.cores[1].SetConnected(2, true)
	c.advanceTime(time.Second)
	requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
}

func TestCatchUpFetchesOnlyFinalizedEnvelopesWithinTheLookahead(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	live := c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6)
	c.mute = protocol.NewPartySet(1, 2)
	for height := range uint64(MaxQueuedBlocks + 1) {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(height+1, c.createEnvelope("a", envelopeSize))}})
	}
	for range 500 {
		c.advanceTime(10 * time.Millisecond)
		if core.quotas.usedBytes > lookaheadBytes+2*envelopeSize {
			t.Fatalf("%d bytes are held, the lookahead is %d", core.quotas.usedBytes, lookaheadBytes)
		}
	}
	requireEqual(t, "applied height", c.appliedHeights[7], MaxQueuedBlocks)
	requireEqual(t, "answered queries", c.countQueries()-c.queryCounts[1]-c.queryCounts[2], MaxQueuedBlocks)
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties})
	c.advanceTime(grace)
	requireEqual(t, "ready parties", c.listReady(live), protocol.AllParties)
}

func TestFirstHonestHolderEndsTheWaitForFaultyOnes(t *testing.T) {
	for withheld := 3 * time.Second; withheld < 6*time.Second; withheld += 700 * time.Millisecond {
		c := newCluster(t)
		c.mute = protocol.NewPartySet(1, 2)
		envelope := c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2)
		c.advanceTime(withheld)
		c.submitTo(envelope, 3)
		c.advanceTime(3 * grace)
		requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
	}
}

func TestHolderIsAskedAsSoonAsItReconnects(t *testing.T) {
	for name, isFinalized := range map[string]bool{"finalized": true, "acknowledged": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.withoutStore = protocol.AllParties
			core, envelope := c.cores[7], c.createEnvelope("a", 100)
			c.cores[3].Restore(envelope, Resolution{})
			for _, id := range []protocol.PartyID{3, 4, 5, 6} {
				core.SetConnected(id, false)
			}
			if isFinalized {
				core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, envelope)}})
			} else {
				for _, id := range []protocol.PartyID{1, 2, 3} {
					core.ReceiveAcknowledgements(id, []Acknowledgement{{Digest: envelope.Digest, Size: 100}})
				}
			}
			// Parties 1 and 2 answer that they lack the envelope, which raises the backoff to its limit.
			c.advanceTime(2 * time.Second)
			core.SetConnected(3, true)
			c.advanceTime(4 * roundTrip)
			frame, height := core.FindEnvelope(envelope.Digest)
			requireEqual(t, "whether the envelope has arrived", frame != nil || height > 0, true)
		})
	}
}

// A negative answer is small, and a faulty peer can send it at once.
func TestNegativeAnswerShortensNoTimeout(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	first, second := c.createEnvelope("a", 100<<10), c.createEnvelope("a", 100<<10)
	core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(1, first, second)}})
	messages := core.TakeOutput().Messages
	faulty, honest := messages[0].To.ListMembers()[0], &core.peers[messages[1].To.ListMembers()[0]]
	deadline := core.getQueryDeadline(honest.queries[0])
	core.ReceiveAbsent(faulty, []protocol.Digest{messages[0].Queries[0].Digest})
	requireEqual(t, "deadline of the other query", core.getQueryDeadline(honest.queries[0]), deadline)
}

func TestEnvelopeWithAnHonestHolderOvertakesThoseOfSoleHolders(t *testing.T) {
	c := newCluster(t)
	for id := range protocol.PartyID(protocol.WeakQuorum) {
		for range 4 * MaxOpenQueries {
			c.submitTo(c.createEnvelope("faulty", 100), id+1)
		}
	}
	c.advanceTime(5 * grace)
	envelope := c.submitTo(c.createEnvelope("a", 100), 1, 2, 3)
	c.advanceTime(3 * grace)
	requireEqual(t, "ready parties", c.listReady(envelope), protocol.AllParties)
}

func TestProposedEnvelopeOvertakesABacklogOfAcknowledgedOnes(t *testing.T) {
	const maxBackgroundQueries = int(grace / timePerBackgroundQuery)
	c := newCluster(t)
	for range 4 * MaxOpenQueries {
		c.submitTo(c.createEnvelope("faulty", 100), 1)
	}
	block := c.createBlock(1, c.submitTo(c.createEnvelope("a", 100), 1))
	c.advanceTime(2 * grace)
	if count := len(c.cores[7].peers[1].queries); count > maxBackgroundQueries {
		t.Errorf("%d queries are open for envelopes that are in no block, expected at most %d", count, maxBackgroundQueries)
	}
	requireEqual(t, "first verdict", c.cores[7].CheckPayload(nil, block, 1), protocol.BlockPending)
	c.advanceTime(roundTrip)
	requireEqual(t, "verdict after one round trip", c.cores[7].CheckPayload(nil, block, 1), protocol.BlockValid)
}

func TestDirectCopiesWithinAGracePeriodCauseNoQueries(t *testing.T) {
	c := newCluster(t)
	// The stream to party 7 falls behind by 1 ms with each envelope, up to 40 ms.
	var backlog []*protocol.Envelope
	for tick := range 300 {
		envelope := c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6)
		c.advanceTime(envelopeInterval)
		c.finalizeBlock(c.createBlock(uint64(tick+1), envelope))
		backlog = append(backlog, envelope)
		if tick >= 40 || tick%10 != 9 {
			c.submitTo(backlog[0], 7)
			backlog = backlog[1:]
		}
	}
	requireEqual(t, "query count", c.countQueries(), 0)
	// The submitter dies with the backlog unsent.
	c.advanceTime(2 * grace)
	requireEqual(t, "applied height", c.appliedHeights[7], 300)
	requireEqual(t, "query count", c.countQueries(), len(backlog))
}

func TestCatchUpFetchesOnlyFinalizedEnvelopesAtTheHead(t *testing.T) {
	c := newCluster(t)
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	live := c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6)
	c.mute = protocol.NewPartySet(1, 2)
	for height := range uint64(MaxQueuedBlocks + 1) {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(height+1, c.createEnvelope("a", envelopeSize))}})
	}
	for range 500 {
		c.advanceTime(30 * time.Millisecond)
		if core.GetHeldBytes() > headBytes+envelopeSize {
			t.Fatalf("%d bytes are held, expected at most the %d of the head", core.GetHeldBytes(), headBytes)
		}
	}
	requireEqual(t, "applied height", c.appliedHeights[7], MaxQueuedBlocks)
	requireEqual(t, "answered queries", c.countQueries()-c.queryCounts[1]-c.queryCounts[2], MaxQueuedBlocks)
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties})
	c.advanceTime(grace)
	requireEqual(t, "ready parties", c.listReady(live), protocol.AllParties)
}
