package coordinator

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestCommitmentsOfAPartyAreBounded(t *testing.T) {
	commitments := make([]frost.Commitment, wire.BaseSigningItems)
	for name, advance := range map[string]func(*wire.NonceCommitments){
		"new pools": func(received *wire.NonceCommitments) { received.PoolId++ },
		"one pool":  func(received *wire.NonceCommitments) { received.FirstSequence += wire.BaseSigningItems },
	} {
		party := link{queues: make(map[uint64]*commitmentQueue)}
		for received := new(wire.NonceCommitments); party.extendQueue(received, commitments) == nil; advance(received) {
			if len(party.queues) > wire.MaxPartySigners || party.countCommitments() > maxPartyCommitments+len(commitments) {
				t.Fatalf("%s: accepted %d commitments in %d pools", name, party.countCommitments(), len(party.queues))
			}
		}
	}
}

func TestPoolDepthFollowsTheRateAndNotTheBacklog(t *testing.T) {
	const rate, interval = 10000, 10 * time.Millisecond
	c, now := New(Config{}), time.Unix(1000, 0)
	for range 200 {
		now = now.Add(interval)
		c.growPools(now, int(rate*interval/time.Second))
	}
	if demand := int(rate * demandPeriod / time.Second); c.poolDepth < demand || c.poolDepth > 3*demand {
		t.Errorf("poolDepth is %d, expected %d to %d", c.poolDepth, demand, 3*demand)
	}
	c.growPools(now, wire.MaxPoolDepth)
	if c.poolDepth != wire.MaxPoolDepth {
		t.Errorf("poolDepth is %d after a burst, expected %d", c.poolDepth, wire.MaxPoolDepth)
	}
}

func TestPartyThatKeepsClosingPoolsIsSlowedDown(t *testing.T) {
	const poolCount = 20
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := New(Config{}), time.Now()
		party := &c.links[0]
		party.queues = make(map[uint64]*commitmentQueue)
		for poolID := range uint64(poolCount) {
			party.queues[poolID] = &commitmentQueue{commitmentCount: wire.MaxPoolDepth}
			assert.RequireNoError(t, c.HandleResponse(1, &wire.ClientResponse{Body: &wire.ClientResponse_ClosedPool{ClosedPool: poolID}}))
		}
		if pause, expected := party.pausedUntil.Sub(startedAt), poolCount*discardInterval-maxDiscardCredit; pause != expected {
			t.Errorf("the party's commitments wait for %s, expected %s", pause, expected)
		}
	})
}

func TestNoticesOfClosedPoolsCauseFewScans(t *testing.T) {
	const noticeCount, maxBurst, maxRate = 2000, 401, 50
	for _, isOpenedFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt, scanCount := New(Config{}), time.Now(), 0
			party := &c.links[0]
			party.queues = make(map[uint64]*commitmentQueue)
			for poolID := uint64(1); poolID <= noticeCount; poolID++ {
				if isOpenedFirst {
					time.Sleep(time.Until(party.pausedUntil)) // addCommitments waits so, but needs a connection.
					assert.RequireNoError(t, party.extendQueue(&wire.NonceCommitments{PoolId: poolID}, nil))
				}
				assert.RequireNoError(t, c.HandleResponse(1, &wire.ClientResponse{Body: &wire.ClientResponse_ClosedPool{ClosedPool: poolID}}))
				select {
				case <-c.wake:
					scanCount++
				default:
				}
			}
			if limit := maxBurst + int(maxRate*time.Since(startedAt)/time.Second); scanCount > limit || isOpenedFirst && scanCount != noticeCount {
				t.Errorf("got %d scans in %s, expected at most %d, and one for each open pool", scanCount, time.Since(startedAt), limit)
			}
		})
	}
}

func TestTaskSizeFollowsTheSmallestAnnouncement(t *testing.T) {
	c := New(Config{})
	for _, test := range []struct {
		party               protocol.PartyID
		announced           uint32
		expectedMaxTaskSize int
	}{
		{1, math.MaxUint32, wire.MaxSigningItems},
		{2, 512, 512},
		{3, 1, wire.BaseSigningItems},
		{3, 0, wire.BaseSigningItems},
		{3, wire.MaxSigningItems, 512},
	} {
		if party := &c.links[test.party-1]; party.queues == nil {
			*party = link{queues: make(map[uint64]*commitmentQueue), poolDepth: wire.MaxPoolDepth}
		}
		assert.RequireNoError(t, c.addCommitments(test.party, &wire.NonceCommitments{PoolId: 1, MaxJobItems: test.announced}))
		if size := c.GetMaxTaskSize(); size != test.expectedMaxTaskSize {
			t.Errorf("task size is %d after %+v", size, test)
		}
	}
}

func TestTaskSizeFollowsTheFairDepthOfThreeParties(t *testing.T) {
	c := New(Config{})
	for i, test := range []struct {
		fairDepth           uint32
		expectedMaxTaskSize int
	}{{1, wire.MaxSigningItems}, {1, wire.MaxSigningItems}, {128, 128}, {1, minMaxTaskSize}} {
		c.links[i] = link{queues: make(map[uint64]*commitmentQueue), poolDepth: wire.MaxPoolDepth}
		commitments := &wire.NonceCommitments{PoolId: 1, MaxJobItems: wire.MaxSigningItems, FairDepth: test.fairDepth}
		assert.RequireNoError(t, c.addCommitments(protocol.PartyID(i+1), commitments))
		if size := c.GetMaxTaskSize(); size != test.expectedMaxTaskSize {
			t.Errorf("task size is %d after party %d announced %+v", size, i+1, test)
		}
	}
}
