package signer

import (
	"strconv"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
)

func TestRepeatedDepthUpdatesAtMostTwoPools(t *testing.T) {
	const poolCount, unvisitedDepth = 256, -1
	f := newFixture(t)
	requestMaxDepth := func(id uint64) { f.requestDepth(id, strconv.FormatUint(id%8, 10), maxDepth) }
	for id := range uint64(poolCount) {
		requestMaxDepth(id)
	}
	// Each pool repeats its depth twice, so reservations are added, renewed and displaced.
	for step := range uint64(2 * poolCount) {
		id, expected := step/2, make(map[uint64]int)
		for _, open := range f.pools {
			expected[open.id], open.grantedDepth = open.grantedDepth, unvisitedDepth
		}
		requestMaxDepth(id)
		visitCount := 0
		for _, open := range f.pools {
			if open.grantedDepth != unvisitedDepth {
				expected[open.id] = open.grantedDepth
				visitCount++
			}
		}
		if visitCount > 2 || expected[id] != min(maxDepth, wire.MaxSigningItems) {
			t.Fatalf("the repeated depth of pool %d updated %d pools and granted it %d, expected at most 2 and a full job", id, visitCount, expected[id])
		}
		f.grantDepths()
		for _, open := range f.pools {
			if open.grantedDepth != expected[open.id] {
				t.Fatalf("after step %d pool %d had the depth %d, but a new division gives %d", step, open.id, expected[open.id], open.grantedDepth)
			}
		}
	}
}
