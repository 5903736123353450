package mempool

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// addBacklog makes party 7 lack blockCount finalized blocks of envelopeCount envelopes.
func (c *cluster) addBacklog(blockCount, envelopeCount int) *Core {
	core := c.cores[7]
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties, IsBehind: true})
	for height := range uint64(blockCount) {
		var envelopes []*protocol.Envelope
		for range envelopeCount {
			envelopes = append(envelopes, c.createEnvelope("a", envelopeSize))
		}
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(height+1, envelopes...)}})
	}
	return core
}

func TestRangesSplitLargeBlocksAndStayWithinTheLookahead(t *testing.T) {
	const blockCount, envelopeCount = 20, 100
	c := newCluster(t)
	core := c.addBacklog(blockCount, envelopeCount)
	fetchedCount := 0
	for round := 0; c.appliedHeights[7] < blockCount && round < blockCount; round++ {
		for locations := core.TakeRange(); len(locations) > 0; locations = core.TakeRange() {
			if size := len(locations) * envelopeSize; size >= rangeBytes+envelopeSize {
				t.Fatalf("a range has %d bytes, expected about %d", size, rangeBytes)
			}
			for _, location := range locations {
				requireEqual(t, "height", location.Height, uint64(fetchedCount/envelopeCount+1))
				requireEqual(t, "position", location.Position, fetchedCount%envelopeCount)
				requireEqual(t, "first AddFetched", core.AddFetched(c.envelopes[location.Digest], Resolution{}), true)
				requireEqual(t, "second AddFetched", core.AddFetched(c.envelopes[location.Digest], Resolution{}), false)
				fetchedCount++
			}
		}
		if held := core.GetHeldBytes(); held > lookaheadBytes+envelopeCount*envelopeSize {
			t.Fatalf("%d bytes are held, expected at most one block beyond %d", held, lookaheadBytes)
		}
		for _, finalized := range core.TakeOutput().Blocks {
			core.MarkApplied()
			c.appliedHeights[7] = finalized.Block.Height
		}
	}
	requireEqual(t, "applied height", c.appliedHeights[7], blockCount)
	requireEqual(t, "fetched count", fetchedCount, blockCount*envelopeCount)
}

// The envelopes of a finalized block may be in no peer's store.
func TestRangeThatNobodyServesIsFetchedByDigest(t *testing.T) {
	for _, isReturned := range []bool{true, false} {
		c := newCluster(t)
		core := c.addBacklog(1, 30)
		for locations := core.TakeRange(); len(locations) > 0; locations = core.TakeRange() {
			if isReturned {
				core.ReturnRange(locations)
			}
		}
		if !isReturned {
			c.advanceTime(lastRangeGracePeriods*grace - 1)
			requireEqual(t, "query count while the ranges are open", c.countQueries(), 0)
			c.advanceTime(getTransferTime(rangeBytes))
		}
		c.advanceTime(grace)
		requireEqual(t, "applied height", c.appliedHeights[7], 1)
	}
}

// Parties 1 and 2 are silent, so the ranges stay open, and only parties 3 and 4 hold the envelopes.
func TestOpenRangeDoesNotDelayEnvelopesInTwoSpoolsBeyondReturnBound(t *testing.T) {
	c := newCluster(t)
	c.mute, c.withoutStore = protocol.NewPartySet(1, 2), protocol.NewPartySet(5, 6)
	core := c.addBacklog(3, 10)
	openCount := 0
	for locations := core.TakeRange(); len(locations) > 0; locations = core.TakeRange() {
		openCount += len(locations)
	}
	requireEqual(t, "envelopes in open ranges", openCount, 30)
	c.advanceTime(time.Second)
	requireEqual(t, "applied height", c.appliedHeights[7], 3)
}

func TestOpenRangeIsAwaitedLongerWhileOthersAreTaken(t *testing.T) {
	c := newCluster(t)
	core := c.addBacklog(30, 10)
	// These ranges cover the blocks at the head.
	for range 4 {
		core.TakeRange()
	}
	for range rangeGracePeriods - 1 {
		core.TakeRange()
		c.advanceTime(grace)
	}
	requireEqual(t, "query count", c.countQueries(), 0)
	c.advanceTime(grace + roundTrip/2)
	requireEqual(t, "whether the first range is queried", c.countQueries() > 0, true)
}

func TestQueriesStayAtTheHeadWhileRangesAreOpen(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(1, 2)
	core := c.addBacklog(400, 1)
	// The queries overtake this range.
	core.TakeRange()
	for range 50 {
		c.advanceTime(roundTrip)
		if core.GetHeldBytes() > headBytes+envelopeSize || c.countQueries()-c.queryCounts[1]-c.queryCounts[2] > int(c.appliedHeights[7])+headBytes/envelopeSize+1 {
			t.Fatalf("%d bytes are held after %d queries at height %d, expected only those of headBytes", core.GetHeldBytes(), c.countQueries(), c.appliedHeights[7])
		}
	}
	requireEqual(t, "applied height", c.appliedHeights[7], 400)
}

func TestShortLagNeedsNoRange(t *testing.T) {
	requireEqual(t, "range length", len(newCluster(t).addBacklog(10, 1).TakeRange()), 0)
}
