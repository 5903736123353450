package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// These tests drive the policy on a simulated clock, without connections.

const simulatedRoundTrip = 30 * time.Millisecond

func newSimulatedCoordinator() *Coordinator {
	c := New(Config{Logger: slog.New(slog.DiscardHandler), GetLogKey: func() (*frost.GroupKey, bool) { return nil, false }})
	for _, party := range c.parties {
		party.pools = []*pool{{party: party, commitments: make([]frost.Commitment, wire.PoolCapacity), endSequence: wire.PoolCapacity}}
	}
	return c
}

// simulateSession runs the first session of a new batch, in which the parties in
// slow answer after slowLatency and the others after latency.
func simulateSession(t *testing.T, c *Coordinator, latency time.Duration, slow protocol.PartySet, slowLatency time.Duration) (signers protocol.PartySet, wasHedged bool) {
	// The call is canceled before the last share, so that nothing is aggregated.
	owner := &call{checkpoint: new(wire.Checkpoint)}
	b := mergeChunks(splitItems(owner, []Item{{Holders: protocol.AllParties}}))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.startNextSession(b, 0, time.Now()) {
		t.Fatal("no session could start")
	}
	s := b.latest
	s.sendTime, owner.isCanceled = time.Now(), true
	c.mutex.Unlock()
	answerSession(c, s, latency, slow, slowLatency)
	c.mutex.Lock()
	return s.signers, b.latest != s
}

// answerSession delivers the shares of slow after slowLatency, and the others after latency.
func answerSession(c *Coordinator, s *session, latency time.Duration, slow protocol.PartySet, slowLatency time.Duration) {
	for _, group := range []struct {
		parties protocol.PartySet
		latency time.Duration
	}{{s.signers &^ slow, latency}, {s.signers & slow, slowLatency}} {
		time.Sleep(group.latency - time.Since(s.sendTime))
		for _, request := range s.requests {
			if party := request.pool.party; group.parties.Contains(party.id) {
				c.handleResponse(party, 0, &wire.SigningResponse{FirstSequence: request.firstSequence, Shares: make([]byte, frost.ShareSize)})
			}
		}
	}
}

func warmUp(t *testing.T, c *Coordinator) {
	for range 7 {
		simulateSession(t, c, simulatedRoundTrip, 0, 0)
	}
}

func TestGroupsRotateEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedCoordinator()
		counts := make([]int, protocol.PartyCount)
		for range 70 {
			signers, _ := simulateSession(t, c, simulatedRoundTrip, 0, 0)
			for _, id := range signers.Members() {
				counts[id-1]++
			}
		}
		if slices.Max(counts)-slices.Min(counts) > 1 {
			t.Errorf("sessions by party are %v, expected 40 each", counts)
		}
	})
}

func TestSlowPairIsAvoided(t *testing.T) {
	hedgeDelay := simulatedRoundTrip + computeTiming(simulatedRoundTrip, estimate{}, 1).slack
	for name, test := range map[string]struct {
		latency   time.Duration
		maxHedges int
	}{"beyond the hedge delay": {hedgeDelay + time.Millisecond, 2}, "just inside it": {hedgeDelay - time.Millisecond, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, slow := newSimulatedCoordinator(), protocol.NewPartySet(2, 6)
				warmUp(t, c)
				hedgeCount := 0
				for i := range 40 {
					signers, wasHedged := simulateSession(t, c, simulatedRoundTrip, slow, test.latency)
					if wasHedged {
						hedgeCount++
					}
					if i >= 8 && signers&slow != 0 {
						t.Fatalf("session %d still uses %s", i, signers&slow)
					}
				}
				if hedgeCount > test.maxHedges || hedgeCount == 0 && test.maxHedges > 0 {
					t.Errorf("got %d hedges, expected up to %d", hedgeCount, test.maxHedges)
				}
			})
		})
	}
}

func TestSlowPairCannotInflateBaseline(t *testing.T) {
	c := newSimulatedCoordinator()
	honest := estimate{roundTrip: simulatedRoundTrip, lag: time.Millisecond}
	for i, party := range c.parties {
		party.estimate = honest
		if i < protocol.MaxFaulty {
			party.estimate = estimate{roundTrip: time.Hour, lag: time.Hour}
		}
	}
	if baseline := c.getBaseline(); baseline != honest {
		t.Errorf("baseline is %+v, expected %+v", baseline, honest)
	}
}

func TestUniformSlowdownCausesNoHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedCoordinator()
		warmUp(t, c)
		for i := range 20 {
			if _, wasHedged := simulateSession(t, c, time.Second, protocol.NewPartySet(1, 2), 1200*time.Millisecond); wasHedged {
				t.Fatalf("session %d was hedged", i)
			}
		}
		if count := c.countImpairedParties(); count > 0 {
			t.Errorf("%d parties are on probation", count)
		}
	})
}

func TestProbationDoublesOnRelapseAndDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedCoordinator()
		faulty := c.parties[0]
		for _, step := range []struct{ serviceTime, expected time.Duration }{
			{0, minProbation}, {time.Second, 2 * minProbation}, {time.Second, 4 * minProbation}, {time.Hour, minProbation},
		} {
			time.Sleep(step.serviceTime)
			c.reportFault(faulty, faultLate, nil)
			c.reportFault(faulty, faultLate, nil) // Concurrent sessions see the same fault.
			if delay := time.Until(faulty.probeTime); delay != step.expected {
				t.Errorf("first probe is in %s, expected %s", delay, step.expected)
			}
			faulty.standing, faulty.releaseTime = healthy, time.Now()
		}
	})
}

func TestWaitingCallsMergeIntoOneAscendingBatch(t *testing.T) {
	c := newSimulatedCoordinator()
	for _, index := range []uint64{9, 3, 9, 5} {
		owner := &call{checkpoint: &wire.Checkpoint{Size: index + 1}}
		c.chunks = append(c.chunks, splitItems(owner, []Item{{Index: index, Holders: protocol.AllParties}})...)
	}
	started := c.scheduleSessions()
	if len(started) != 2 {
		t.Fatalf("got %d sessions, expected one more for the repeated index", len(started))
	}
	if merged := started[0].batch; !slices.Equal(merged.indexes, []uint64{3, 5, 9}) || merged.checkpoint.Size != 10 {
		t.Errorf("first batch has indexes %v under size %d", merged.indexes, merged.checkpoint.Size)
	}
}

func TestLogKeyRefusalIsNoFaultJustAfterTheCeremony(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedCoordinator()
		c.logKeyTime = time.Now()
		for _, expected := range []bool{false, true} {
			b := &batch{work: work{holders: protocol.AllParties, items: make([]frost.Item, 1)}}
			if !c.startNextSession(b, 0, time.Now()) {
				t.Fatal("no session could start")
			}
			s := b.latest
			s.sendTime = time.Now()
			refused := s.requests[0]
			c.handleResponse(refused.pool.party, 0, &wire.SigningResponse{FirstSequence: refused.firstSequence, Refusal: "no share of the log key"})
			if isImpaired, _ := c.GetPartyStatus(refused.pool.party.id); isImpaired != expected || !s.isEnded {
				t.Errorf("after %v: party is impaired: %t, expected %t; session is ended: %t", time.Since(c.logKeyTime), isImpaired, expected, s.isEnded)
			}
			time.Sleep(logKeyGracePeriod)
		}
	})
}

// A probe is recognizable, so a faulty helper can be late in probes alone.
func TestLateHelpersCannotKeepPartyOnProbation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, late := newSimulatedCoordinator(), protocol.NewPartySet(2, 6)
		warmUp(t, c)
		probed, failureCount := c.parties[0], 0
		c.reportFault(probed, faultLate, nil)
		c.lastPayout = &work{holders: protocol.AllParties, indexes: []uint64{0}, items: make([]frost.Item, 1)}
		for range 20 {
			c.mutex.Lock()
			c.startProbe(probed)
			s := probed.probe.latest
			s.sendTime, s.batch.isFinished = time.Now(), true // A finished batch is not aggregated.
			c.mutex.Unlock()
			answerSession(c, s, simulatedRoundTrip, late, time.Second)
			if probed.probe == nil {
				failureCount++
			}
		}
		if failureCount == 0 || failureCount > late.Count() {
			t.Errorf("late helpers failed %d of 20 probes, expected 1 to %d", failureCount, late.Count())
		}
	})
}
