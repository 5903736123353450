package coordinator_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
)

func TestMain(m *testing.M) {
	// Many signers share this process's RLIMIT_MEMLOCK, and each locks memory per core.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 24))
	os.Exit(m.Run())
}

func TestSignShapesOfCalls(t *testing.T) {
	c := startCluster(t, nil)
	t.Run("an envelope uses every party", func(*testing.T) {
		c.signAndVerify(c.appendRequests(4*wire.MaxSigningItems, 0))
		c.signUntil("every party has signed a payout", func() bool {
			for _, party := range protocol.AllParties.Members() {
				if c.parties[party].payoutCount.Load() == 0 {
					return false
				}
			}
			return true
		})
	})
	t.Run("largest messages beyond the byte window", func(*testing.T) {
		c.signAndVerify(c.appendRequests(800, protocol.MaxMessageSize))
	})
	t.Run("concurrent calls with repeated indexes", func(*testing.T) {
		var calls sync.WaitGroup
		for range 20 {
			checkpoint, items := c.appendRequests(4, 0)
			calls.Go(func() { c.signAndVerify(checkpoint, items) })
			calls.Go(func() { c.signAndVerify(checkpoint, items[1:]) })
			calls.Go(func() { c.signAndVerify(checkpoint, nil) })
		}
		calls.Wait()
	})
	t.Run("only holders are asked", func(t *testing.T) {
		checkpoint, items := c.appendRequests(40, 0)
		for i := range items {
			items[i].Holders = protocol.AllParties.Without(7).Without(protocol.PartyID(1 + i%3))
		}
		before := c.parties[7].payoutCount.Load()
		c.signAndVerify(checkpoint, items)
		// A probe asks for one share; each of these batches has at least 13.
		if count := c.parties[7].payoutCount.Load() - before; count >= 13 {
			t.Errorf("party 7 was asked for %d shares of keys that it does not hold", count)
		}
	})
	t.Run("a known log signature is reused with newer cosignatures", func(t *testing.T) {
		checkpoint, _ := c.appendRequests(1, 0)
		first := c.signAndVerify(checkpoint, nil)
		second := c.signAndVerify(relaytest.Cosign(c.Cluster, checkpoint.Size, [32]byte(checkpoint.Root), 3, 4, 5, 6, 7), nil)
		if !bytes.Equal(first.LogSignature, second.LogSignature) || second.Cosignatures[4].Party != 7 {
			t.Errorf("got %v after %v, expected the same log signature and the new cosignatures", second, first)
		}
	})
	t.Run("invalid items", func(t *testing.T) {
		checkpoint, items := c.appendRequests(2, 0)
		uncovered, unheld := items[1], items[1]
		uncovered.Index, unheld.Holders = checkpoint.Size, protocol.NewPartySet(1, 2, 3)
		for i, invalid := range [][]coordinator.Item{{items[1], items[0]}, {items[0], items[0]}, {uncovered}, {unheld}} {
			if _, _, err := c.coordinator.Sign(t.Context(), checkpoint, invalid); err == nil {
				t.Errorf("case %d was signed", i)
			}
		}
	})
	c.checkBlame(0)
}

func TestSignWithTwoFaultyParties(t *testing.T) {
	corruptCommitments := func(event *wire.SigningEvent, conn *transport.Conn) {
		if commitments := event.GetCommitments().GetCommitments(); len(commitments) > 0 {
			clear(commitments[:64])
			commitments[32] = 1 // The identity, in affine coordinates.
		}
		conn.Send(event)
	}
	skipCommitments := func(event *wire.SigningEvent, conn *transport.Conn) {
		if commitments := event.GetCommitments(); commitments != nil {
			commitments.FirstSequence++
		}
		conn.Send(event)
	}
	truncateShares := onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		event.GetResponse().Shares = []byte{1}
		conn.Send(event)
	})
	disconnect := onResponse(func(_ *wire.SigningEvent, conn *transport.Conn) { conn.Close() })
	type misbehavior struct {
		behavior behavior
		fault    string
	}
	for name, pair := range map[string][2]misbehavior{
		"silent and slow":                         {{dropResponses, "late"}, {delayResponses(time.Second), "late"}},
		"refusing and disconnecting":              {{refuseToSign, "refusal"}, {disconnect, "disconnect"}},
		"invalid share and gap in commitments":    {{corruptShares, "invalid_share"}, {skipCommitments, "protocol"}},
		"truncated share and identity commitment": {{truncateShares, "invalid_share"}, {corruptCommitments, "invalid_commitment"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			faulty := []protocol.PartyID{2, 5}
			var faultyParties protocol.PartySet
			for i, party := range faulty {
				c.setBehavior(pair[i].behavior, party)
				if strings.HasPrefix(pair[i].fault, "invalid") {
					faultyParties = faultyParties.With(party)
				}
			}
			for i, party := range faulty {
				c.signUntil(party.String()+" is reported and avoided", func() bool {
					isSlow, _ := c.coordinator.GetPartyStatus(party)
					return isSlow && c.readMetric("faults_total", party.String(), pair[i].fault) > 0
				})
			}
			c.signAndVerify(c.appendRequests(wire.MaxSigningItems+1, 0))
			c.checkBlame(faultyParties)
		})
	}
}

func TestExcludedPartyReturnsOnlyThroughProbe(t *testing.T) {
	c := startCluster(t, nil)
	c.setBehavior(corruptShares, 3)
	c.signUntil("party 3 is excluded", func() bool { return c.readMetric("party_standing", "party-3") == 2 })
	var largestResponseSize atomic.Int64
	c.setBehavior(onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		largestResponseSize.Store(max(largestResponseSize.Load(), int64(len(event.GetResponse().Shares))))
		corruptShares(event, conn)
	}), 3)
	_, before := c.coordinator.GetPartyStatus(3)
	relaytest.WaitUntil(t, "party 3 has failed a probe", func() bool {
		c.signAndVerify(c.appendRequests(8, 0))
		_, invalidShares := c.coordinator.GetPartyStatus(3)
		return invalidShares > before
	})
	if size := largestResponseSize.Load(); size > 3*32 {
		t.Errorf("excluded party answered with %d bytes of shares, so it was in a live session of 8 items", size)
	}
	c.setBehavior(behaveHonestly, 3)
	relaytest.WaitUntil(t, "party 3 is healthy without live traffic", func() bool {
		isSlow, _ := c.coordinator.GetPartyStatus(3)
		return !isSlow
	})
}

func TestFourPartiesPublishNothingUntilFifthReturns(t *testing.T) {
	c := startCluster(t, nil)
	for _, party := range []protocol.PartyID{1, 4, 7} {
		c.parties[party].stopSigner()
	}
	checkpoint, items := c.appendRequests(5, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if signatures, published, err := c.coordinator.Sign(ctx, checkpoint, items); !errors.Is(err, context.DeadlineExceeded) || signatures != nil || published != nil {
		t.Fatalf("Sign with four parties returned %d bytes, checkpoint %v and error %v", len(signatures), published, err)
	}
	var call sync.WaitGroup
	call.Go(func() { c.signAndVerify(checkpoint, items) })
	c.startSigner(4)
	call.Wait()
}

func TestSignersJoinAndDieUnderLoad(t *testing.T) {
	c := startCluster(t, nil)
	c.parties[6].stopSigner()
	c.parties[7].stopSigner() // Every log session now needs party 2.
	var isStopped atomic.Bool
	var load sync.WaitGroup
	for range 3 {
		load.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				c.signAndVerify(c.appendRequests(5, 0))
			}
		})
	}
	defer load.Wait()
	defer isStopped.Store(true)
	stops := []func(){c.parties[2].stopSigner, c.startSigner(2)}
	for range 3 {
		stops = append(stops, c.startSigner(2))
		relaytest.WaitUntil(t, "party 2 has three signers", func() bool { return c.parties[2].relay.CountSigners() == 3 })
		before := c.requestCount.Load()
		stops[0]()
		stops = stops[1:]
		relaytest.WaitUntil(t, "signing goes on with two signers", func() bool {
			return c.parties[2].relay.CountSigners() == 2 && c.requestCount.Load() > before+50
		})
	}
	c.checkBlame(0)
}

func TestRequestsSpreadOverPoolsOfParty(t *testing.T) {
	c := startCluster(t, nil)
	var poolIDs sync.Map
	var poolCount atomic.Int64
	c.setBehavior(onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		if _, isKnown := poolIDs.LoadOrStore(event.PoolId, true); !isKnown {
			poolCount.Add(1)
		}
		conn.Send(event)
	}), 4)
	c.startSigner(4)
	c.startSigner(4)
	c.signUntil("three pools of party 4 have answered", func() bool { return poolCount.Load() == 3 })
}

func TestFailedSessionsLeakNoPoolCapacity(t *testing.T) {
	c := startCluster(t, nil)
	// The relays refuse these items, since the entries are not requests.
	checkpoint, items := c.appendRequests(20, 0)
	for i := range items {
		items[i].Index = uint64(i)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var call sync.WaitGroup
	call.Go(func() {
		if _, _, err := c.coordinator.Sign(ctx, checkpoint, items); !errors.Is(err, context.Canceled) {
			t.Errorf("Sign returned %v, expected cancellation", err)
		}
	})
	relaytest.WaitUntil(t, "several sessions were refused", func() bool { return c.readMetric("sessions_total", "payout", "retry") >= 5 })
	cancel()
	call.Wait()
	// A nonce that stayed unused would keep its pool from advancing by its capacity.
	c.parties[6].stopSigner()
	c.parties[7].stopSigner()
	c.signAndVerify(c.appendRequests(wire.PoolCapacity*5/4+wire.MaxSigningItems, 0))
	for party := protocol.PartyID(1); party <= 5; party++ {
		c.waitForPoolDepth(party, wire.PoolCapacity-wire.MaxSigningItems)
	}
}
