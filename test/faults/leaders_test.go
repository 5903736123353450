package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/test/cluster"
)

// firstLeader leads the first term. It is faulty in each scenario with Byzantine parties.
const firstLeader protocol.PartyID = 1

// firstLeaders are firstLeader and its successor.
var firstLeaders = selectPair(firstLeader, 1)

func getLaterLeader(leader, termDistance protocol.PartyID) protocol.PartyID {
	return (leader+termDistance-1)%protocol.PartyCount + 1
}

// selectPair returns leader and the party that leads termDistance terms later.
func selectPair(leader, termDistance protocol.PartyID) protocol.PartySet {
	return protocol.NewPartySet(leader, getLaterLeader(leader, termDistance))
}

// fetchView returns the highest view that one of the running, honest parties reports.
func (r *run) fetchView(absent protocol.PartySet) (view uint64) {
	for _, id := range (r.getHonestParties() &^ absent).ListMembers() {
		if report, err := clusterstatus.FetchReport(r.t.Context(), r.GetParty(id).PublicURL, id); err == nil {
			view = max(view, report.View)
		}
	}
	return view
}

func (r *run) fetchLeader(absent protocol.PartySet) protocol.PartyID {
	return consensus.GetLeader(r.fetchView(absent))
}

// fetchLeaderPair returns the current leader and its successor, the worst pair for latency.
func (r *run) fetchLeaderPair() protocol.PartySet { return selectPair(r.fetchLeader(0), 1) }

func (r *run) countTermChanges(absent protocol.PartySet) int64 {
	return int64(consensus.GetTerm(r.fetchView(absent))) - int64(consensus.GetTerm(r.viewAtOnset))
}

// checkReplaced returns an error if one of the parties leads.
func (r *run) checkReplaced(parties protocol.PartySet) error {
	if view := r.fetchView(parties); view == 0 || parties.Contains(consensus.GetLeader(view)) {
		return fmt.Errorf("the view is %s, expected a term that none of %s leads", consensus.FormatView(view), parties)
	}
	return nil
}

// electLeader pauses the leaders in turn until the Byzantine parties, if there are
// any, lead or are next in line.
func (r *run) electLeader() {
	expected := firstLeader
	if r.scenario.hasHonestLeader {
		expected = protocol.PartyCount
	}
	cluster.WaitUntil(r.t, expected.String()+" leads", func() error {
		leader := r.fetchLeader(0)
		if leader == expected || r.scenario.faultyParties == 0 {
			return nil
		}
		paused := selectPair(leader, 1).Without(expected)
		r.forEachParty(paused, (*devnet.Party).Pause)
		cluster.WaitUntil(r.t, "the next term", func() error { return r.checkReplaced(paused) })
		r.forEachParty(paused, (*devnet.Party).Resume)
		return fmt.Errorf("%s was the leader", leader)
	})
}

func (r *run) pauseChangingPairs() {
	random := rand.New(rand.NewPCG(1, 1))
	r.pauseInTurn(func(paused protocol.PartySet) protocol.PartySet {
		running := (protocol.AllParties &^ paused).ListMembers()
		order := random.Perm(len(running))
		return protocol.NewPartySet(running[order[0]], running[order[1]])
	})
}

func (r *run) pauseEachLeader() {
	r.pauseInTurn(func(paused protocol.PartySet) protocol.PartySet { return selectPair(r.fetchLeader(paused), 1) })
}

// pauseInTurn pauses the leader and its successor, and then the pair from selectNext
// every 0.3 to 1 s. Exactly five parties run,
// so each pair is needed from the moment that it resumes. It continues until the pair
// and the term have each changed in minChangeCount intervals.
func (r *run) pauseInTurn(selectNext func(paused protocol.PartySet) protocol.PartySet) {
	const minChangeCount = 3
	var pairChangeCount, termChangeCount atomic.Int64
	ctx, stop := context.WithCancel(r.t.Context())
	var changer sync.WaitGroup
	defer changer.Wait()
	defer stop()
	signalParties := func(parties protocol.PartySet, signal func(*devnet.Party) error) {
		for _, id := range parties.ListMembers() {
			if err := signal(r.GetParty(id)); err != nil {
				r.t.Error(err)
			}
		}
	}
	paused := r.fetchLeaderPair()
	signalParties(paused, (*devnet.Party).StartPause)
	changer.Go(func() {
		random := rand.New(rand.NewPCG(1, 2))
		lastTerm := consensus.GetTerm(r.viewAtOnset)
		for wait.SleepFor(ctx, time.Duration(300+random.IntN(700))*time.Millisecond) == nil {
			if term := consensus.GetTerm(r.fetchView(paused)); term > lastTerm {
				lastTerm = term
				termChangeCount.Add(1)
			}
			next := selectNext(paused)
			if next != paused {
				pairChangeCount.Add(1)
			}
			signalParties(paused&^next, (*devnet.Party).Resume)
			signalParties(next, (*devnet.Party).StartPause)
			paused = next
		}
		signalParties(paused, (*devnet.Party).Resume)
	})
	r.holdFaultFor(0, r.profile.faultDuration)
	cluster.WaitUntil(r.t, "the paused pair and the term change repeatedly", func() error {
		if pairCount, termCount := pairChangeCount.Load(), termChangeCount.Load(); min(pairCount, termCount) < minChangeCount {
			return fmt.Errorf("the pair changed %d times and the term %d times, expected at least %d each", pairCount, termCount, minChangeCount)
		}
		return nil
	})
	r.requireService(0)
}
