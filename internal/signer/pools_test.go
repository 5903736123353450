package signer

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/test/assert"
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

func TestPoolIsRefilledBesideOneThatIsAlwaysEmpty(t *testing.T) {
	f := newFixture(t)
	f.requestDepth(1, "backend", maxDepth)
	f.requestDepth(2, "backend", maxDepth)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var spentCount int
	for range 2 * maxDepth / maxRefillSize {
		assert.RequireValue(f.runNextTask())
		if count := f.pools[1].nonces.CountUnused(); count > 0 {
			assert.RequireValue(f.pools[1].nonces.TakeNonces(uint64(spentCount), count)).EraseNonces()
			spentCount += count
		}
	}
	if count := f.pools[2].nonces.CountUnused(); count != maxDepth || spentCount != maxDepth {
		t.Errorf("one pool has %d nonces and the other has spent %d, expected %d each", count, spentCount, maxDepth)
	}
}

func TestCommitmentsNameAFairDepthOnlyIfItLimitsAJob(t *testing.T) {
	for poolCount, expected := range map[uint64]uint32{2: 0, 32: poolBudget / 32} {
		f := newFixture(t)
		var announced []uint32
		f.sendEvent = func(event *wire.SignerEvent) { announced = append(announced, event.GetCommitments().GetFairDepth()) }
		for id := range poolCount {
			f.requestDepth(id, "backend", 256)
		}
		f.runTasks()
		if distinct := slices.Compact(announced); !slices.Equal(distinct, []uint32{expected}) {
			t.Errorf("%d pools were told %v, expected %d", poolCount, distinct, expected)
		}
	}
}

// spendNonces takes all of a pool's nonces, as a coordinator does that lacks some, and lets the signer refill it.
func (f *fixture) spendNonces(poolID uint64, firstSequence int) (nextSequence int) {
	for count := f.pools[poolID].nonces.CountUnused(); count > 0; count -= wire.MaxSigningItems {
		nonces := &wire.NonceRange{PoolId: poolID, FirstSequence: uint64(firstSequence), Count: uint32(min(count, wire.MaxSigningItems))}
		assert.RequireValue(f.takeNonces(nonces)).EraseNonces()
		firstSequence += int(nonces.Count)
	}
	f.runTasks()
	return firstSequence
}

func TestBusyPoolGetsItsDepthBesideIdleOnes(t *testing.T) {
	const poolCount, busyID = 16, 0
	f := newFixture(t)
	for id := range uint64(poolCount) {
		f.requestDepth(id, strconv.FormatUint(max(id, 7), 10), maxDepth) // The first eight pools share an account.
	}
	f.runTasks()
	idleDepth, sequence := f.pools[poolCount-1].grantedDepth, 0
	for range 8 {
		sequence = f.spendNonces(busyID, sequence)
	}
	if count := f.pools[busyID].nonces.CountUnused(); count != maxDepth {
		t.Errorf("after eight refills the busy pool has %d nonces, expected %d", count, maxDepth)
	}
	totalDepth := 0
	for _, open := range f.pools {
		totalDepth += open.grantedDepth
	}
	if depth := f.pools[poolCount-1].grantedDepth; totalDepth > poolBudget || depth < idleDepth/2 {
		t.Errorf("all pools have the depth %d and an idle one %d, expected at most %d and at least %d", totalDepth, depth, poolBudget, idleDepth/2)
	}
	for range 64 {
		f.reclaimMemory(time.Now())
	}
	if depth := f.pools[poolCount-1].grantedDepth; depth < idleDepth {
		t.Errorf("after the load an idle pool has the depth %d, expected %d", depth, idleDepth)
	}
}

func TestBusyPoolsLeaveHalfOfItsShareToAnIdleAccount(t *testing.T) {
	const poolCount, idleID = 8, 7
	f := newFixture(t)
	for id := range uint64(poolCount) {
		f.requestDepth(id, strconv.FormatUint(id, 10), maxDepth)
	}
	f.runTasks()
	var sequences [idleID]int
	for range 8 {
		for id := range sequences {
			sequences[id] = f.spendNonces(uint64(id), sequences[id])
		}
	}
	if depth := f.pools[idleID].grantedDepth; depth < poolBudget/poolCount/2 {
		t.Errorf("the idle pool has the depth %d, expected at least %d", depth, poolBudget/poolCount/2)
	}
}
