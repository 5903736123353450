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

// takeAllRanges returns the ranges, which stay open.
func takeAllRanges(core *Core) (ranges [][]protocol.EnvelopeLocation) {
	for locations := core.TakeRange(); len(locations) > 0; locations = core.TakeRange() {
		ranges = append(ranges, locations)
	}
	return ranges
}

// Parties 1 and 2 are silent, and only the spools of parties 3 and 4 hold the envelopes.
func TestRangeIsFetchedByDigestOnlyAfterItsReturn(t *testing.T) {
	c := newCluster(t)
	c.mute, c.withoutStore = protocol.NewPartySet(1, 2), protocol.NewPartySet(5, 6)
	core := c.addBacklog(3, 10)
	ranges := takeAllRanges(core)
	c.advanceTime(time.Minute)
	requireEqual(t, "query count while the ranges are open", c.countQueries(), 0)
	for _, locations := range ranges {
		core.ReturnRange(locations)
	}
	c.advanceTime(time.Second - 7*grace)
	requireEqual(t, "applied height", c.appliedHeights[7], 3)
}

func TestOnlyOneShortRangeIsOpen(t *testing.T) {
	c := newCluster(t)
	core := c.addBacklog(1, 1)
	first := core.TakeRange()
	for height := range uint64(2) {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: c.createBlock(2+height, c.createEnvelope("a", envelopeSize))}})
		requireEqual(t, "length of a second short range", len(core.TakeRange()), 0)
	}
	core.ReturnRange(first)
	requireEqual(t, "length of the next range", len(core.TakeRange()), 2)
}

func TestRangeOmitsQueriedEnvelopes(t *testing.T) {
	c := newCluster(t)
	core := c.addBacklog(1, 10)
	c.advanceTime(0)
	requireEqual(t, "range count", len(takeAllRanges(core)), 0)
	c.advanceTime(roundTrip)
	requireEqual(t, "applied height", c.appliedHeights[7], 1)
	requireEqual(t, "query count", c.countQueries(), 10)
}

func TestQueriesStayAtTheHeadWhileRangesAreOpen(t *testing.T) {
	c := newCluster(t)
	c.mute = protocol.NewPartySet(1, 2)
	core := c.addBacklog(400, 1)
	// No store supplies a range, and the last one stays open.
	ranges := takeAllRanges(core)
	for _, locations := range ranges[:len(ranges)-1] {
		core.ReturnRange(locations)
	}
	for range 50 {
		c.advanceTime(roundTrip)
		if core.GetHeldBytes() > headBytes+envelopeSize || c.countQueries()-c.queryCounts[1]-c.queryCounts[2] > int(c.appliedHeights[7])+headBytes/envelopeSize+1 {
			t.Fatalf("%d bytes are held after %d queries at height %d, expected only those of headBytes", core.GetHeldBytes(), c.countQueries(), c.appliedHeights[7])
		}
	}
	requireEqual(t, "applied height", c.appliedHeights[7], ranges[len(ranges)-1][0].Height-1)
}

func TestShortLagNeedsNoRange(t *testing.T) {
	core := newCluster(t).addBacklog(10, 1)
	core.SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties})
	requireEqual(t, "range length", len(core.TakeRange()), 0)
}
