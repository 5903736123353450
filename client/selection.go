package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// Before any envelope is answered, its latency is estimated from pings.
	initialRoundTrips     = 7
	initialProcessingTime = 100 * time.Millisecond
	// busyInterval is how long a BUSY answer counts towards a busy cluster.
	busyInterval = time.Second
	// frozenSlack is added to twice the others' ping age before a party is frozen.
	frozenSlack = 300 * time.Millisecond
)

// selectParties returns up to count ready parties from allowed, best first. It
// rotates over the healthy ones. Suspicion only orders the candidates, so that
// mistaken suspicion cannot stop the client.
func (p *pool) selectParties(now time.Time, count int, allowed protocol.PartySet) []protocol.PartyID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A frozen party is the last resort, and stays out of the rotation below.
	if responsive := allowed &^ p.findFrozenParties(now); (p.ready & responsive).Count() >= count {
		allowed = responsive
	}
	var candidates []*party
	for _, id := range (p.ready & allowed).Members() {
		if member := p.getParty(id); member.conn.QueuedBytes() < maxQueuedBytes {
			candidates = append(candidates, member)
		}
	}
	getPenalty := func(member *party) time.Duration {
		if member.isOnProbation {
			return member.probation
		}
		return 0
	}
	slices.SortFunc(candidates, func(a, b *party) int {
		return cmp.Or(cmp.Compare(a.getTier(now), b.getTier(now)), cmp.Compare(getPenalty(a), getPenalty(b)), a.selectedAt.Compare(b.selectedAt))
	})
	// Rotate over at least three parties: two could both be faulty, and would
	// carry the whole load.
	if len(candidates) >= protocol.WeakQuorum && candidates[protocol.WeakQuorum-1].getTier(now) != tierHealthy {
		slices.SortFunc(candidates[:protocol.WeakQuorum], func(a, b *party) int { return a.selectedAt.Compare(b.selectedAt) })
	}
	selected := make([]protocol.PartyID, min(count, len(candidates)))
	for i := range selected {
		candidates[i].selectedAt = now
		selected[i] = candidates[i].id
	}
	return selected
}

// countCoordinators returns the number of parties that share new envelopes.
func (p *pool) countCoordinators(now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max((p.ready &^ p.findSuspects(now)).Count(), protocol.WeakQuorum)
}

// findSuspects returns the parties that are on probation or unresponsive. The
// caller holds mutex.
func (p *pool) findSuspects(now time.Time) (suspects protocol.PartySet) {
	for i := range p.parties {
		if p.parties[i].getTier(now) >= tierProbation {
			suspects = suspects.With(p.parties[i].id)
		}
	}
	return suspects
}

// findFrozenParties returns the at most two parties whose ping is far older than
// those of the others. Unlike an overdue ping, that distinguishes a paused party
// from one that is short of CPU. The caller holds mutex.
func (p *pool) findFrozenParties(now time.Time) (frozen protocol.PartySet) {
	reference := p.selectThirdLargest(func(member *party) time.Duration { return max(member.getPingAge(now), member.roundTrips.median) })
	for i := range p.parties {
		if p.parties[i].getPingAge(now) > 2*reference+frozenSlack {
			frozen = frozen.With(p.parties[i].id)
		}
	}
	return frozen
}

// getSuspects returns the parties whose attempts should be hedged early. More
// than two suspects indicate a common cause, which hedging would only worsen, so
// then only the frozen parties count.
func (p *pool) getSuspects(now time.Time) protocol.PartySet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if suspects := p.findSuspects(now) & p.ready; suspects.Count() <= protocol.MaxFaulty {
		return suspects
	}
	return p.findFrozenParties(now)
}

// isClusterSlow reports whether at least three parties, and so an honest one,
// owe an answer to a primary attempt that is at least minAge old. The exchange
// that owns ignored asks about the others.
func (p *pool) isClusterSlow(now time.Time, minAge time.Duration, ignored chan<- answer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slowCount := 0
	for i := range p.parties {
		for _, open := range p.parties[i].attempts {
			if open.isPrimary && open.answers != ignored && now.Sub(open.sentAt) >= minAge {
				slowCount++
				break
			}
		}
	}
	return slowCount >= protocol.WeakQuorum
}

// findAnsweredSince returns the parties that gave a receipt for a primary attempt
// sent after since.
func (p *pool) findAnsweredSince(since time.Time) (answered protocol.PartySet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i := range p.parties {
		if p.parties[i].answeredSentAt.After(since) {
			answered = answered.With(p.parties[i].id)
		}
	}
	return answered
}

// findLaggards returns the two parties whose latest receipt is for the oldest attempt.
func (p *pool) findLaggards() protocol.PartySet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	members := protocol.AllParties.Members()
	slices.SortStableFunc(members, func(a, b protocol.PartyID) int {
		return p.getParty(a).answeredSentAt.Compare(p.getParty(b).answeredSentAt)
	})
	return protocol.NewPartySet(members[:protocol.MaxFaulty]...)
}

// observeBusy records a BUSY answer, and reports whether at least three parties
// gave one recently.
func (p *pool) observeBusy(now time.Time, id protocol.PartyID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getParty(id).busyAt = now
	busyCount := 0
	for i := range p.parties {
		if now.Sub(p.parties[i].busyAt) < busyInterval {
			busyCount++
		}
	}
	return busyCount >= protocol.WeakQuorum
}

// selectThirdLargest returns a value that two faulty parties cannot raise above
// the largest value of an honest party. The caller holds mutex.
func (p *pool) selectThirdLargest(getValue func(*party) time.Duration) time.Duration {
	var values [protocol.PartyCount]time.Duration
	for i := range p.parties {
		values[i] = getValue(&p.parties[i])
	}
	slices.Sort(values[:])
	return values[protocol.PartyCount-protocol.WeakQuorum]
}

// getTypicalRoundTrip returns the median round trip to the third-slowest party.
func (p *pool) getTypicalRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.selectThirdLargest(func(member *party) time.Duration { return member.roundTrips.median })
}

// getTypicalLatency returns the median latency of the third-slowest coordinator.
// A lower latest sample replaces a median, so that the backlog of a stall does
// not delay the hedges that follow it.
func (p *pool) getTypicalLatency() time.Duration {
	p.mutex.Lock()
	typical := p.selectThirdLargest(func(member *party) time.Duration { return min(member.latencies.median, member.latencies.latest) })
	p.mutex.Unlock()
	if typical == 0 {
		return initialRoundTrips*p.getTypicalRoundTrip() + initialProcessingTime
	}
	return typical
}
