package mempool

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// The window of unanswered queries to a peer grows while answers come within
	// graceMargin of the base round trip, and shrinks otherwise. So fetching uses
	// spare capacity and builds no queue in front of votes, at either end.
	minWindowBytes = 128 << 10
	maxWindowBytes = 4 << 20
	// minQueryCost is charged to the window for a smaller envelope.
	minQueryCost = 2 << 10
	// MaxOpenQueries is the most queries that an honest party has open with one peer.
	MaxOpenQueries = maxWindowBytes / minQueryCost

	// A query times out after queryTimeoutGracePeriods plus timeoutPerByte for
	// itself and those before it. The timeout doubles with every third attempt.
	queryTimeoutGracePeriods = 3
	timeoutPerByte           = time.Microsecond
	maxBackoffShift          = 5
	// avoidanceTimeouts is how long a peer that failed a query is chosen last.
	avoidanceTimeouts = 64
)

// peer is the state of fetching from one peer.
type peer struct {
	// placeholders lists, oldest first, what the peer acknowledged before it was held.
	placeholders []*entry
	queries      []openQuery
	unsent       []Query
	// openBytes is the total cost of queries.
	openBytes, window int
	failedAt          instant
}

type openQuery struct {
	target           *entry
	cost             int
	sentAt, deadline instant
}

func (p *peer) hasWindow() bool { return p.openBytes < p.window }

func (c *Core) getQueryTimeout() time.Duration { return queryTimeoutGracePeriods * c.getGracePeriod() }

// sendQuery asks one of candidates for target, unless the best ones are all busy.
func (c *Core) sendQuery(target *entry, candidates protocol.PartySet) {
	fetch := &target.fetch
	if candidates&^fetch.tried == 0 {
		fetch.tried = 0
	}
	source := c.chooseSource(target, candidates&^fetch.tried)
	if source == 0 {
		return
	}
	p, cost := &c.peers[source], max(target.size, minQueryCost)
	p.openBytes += cost
	timeout := (c.getQueryTimeout() + time.Duration(p.openBytes)*timeoutPerByte) << min(fetch.attemptCount/protocol.WeakQuorum, maxBackoffShift)
	p.queries = append(p.queries, openQuery{target, cost, c.now, c.now + timeout})
	p.unsent = append(p.unsent, Query{target.digest, target.height})
	c.deadline = min(c.deadline, c.now+timeout)
	fetch.isInFlight, fetch.asked, fetch.tried = true, fetch.asked.With(source), fetch.tried.With(source)
	fetch.attemptCount++
}

// chooseSource prefers candidates that are reachable, then those without a recent
// failure, then known holders, then the least busy. It returns 0 if none of the
// preferred ones has room in its window.
func (c *Core) chooseSource(target *entry, candidates protocol.PartySet) (source protocol.PartyID) {
	var reliable protocol.PartySet
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		if c.now >= c.peers[id].failedAt+avoidanceTimeouts*c.getQueryTimeout() {
			reliable = reliable.With(id)
		}
	}
	for _, preferred := range [...]protocol.PartySet{c.network.Reachable, reliable, target.acknowledged} {
		if candidates&preferred != 0 {
			candidates &= preferred
		}
	}
	// Each party starts at another candidate, which spreads the queries for one envelope.
	members := candidates.ListMembers()
	for i := range members {
		id := members[(i+int(c.self)+int(target.digest[1]))%len(members)]
		if p := &c.peers[id]; p.hasWindow() && (source == 0 || p.openBytes < c.peers[source].openBytes) {
			source = id
		}
	}
	return source
}

// completeQuery closes the query to source for digest, if there is one.
func (c *Core) completeQuery(source protocol.PartyID, digest protocol.Digest) {
	p := &c.peers[source]
	index := slices.IndexFunc(p.queries, func(query openQuery) bool { return query.target.digest == digest })
	if index < 0 {
		return
	}
	query := p.queries[index]
	if c.now-query.sentAt > c.baseRoundTrip+graceMargin+getTransferTime(query.cost) {
		p.window = max(p.window-query.cost/2, minWindowBytes)
	} else if 2*p.openBytes >= p.window {
		p.window = min(p.window+query.cost/2, maxWindowBytes)
	}
	p.queries = slices.Delete(p.queries, index, index+1)
	p.openBytes -= query.cost
	query.target.fetch.isInFlight = false
}

func (c *Core) expireQueries(source protocol.PartyID) {
	p := &c.peers[source]
	if c.cancelQueries(source, c.now) {
		p.failedAt, p.window = c.now, minWindowBytes
	}
	for _, query := range p.queries {
		c.deadline = min(c.deadline, query.deadline)
	}
}

// cancelQueries closes the queries to source whose deadline is at most maxDeadline,
// and reports whether there were any. A late answer is still accepted.
func (c *Core) cancelQueries(source protocol.PartyID, maxDeadline instant) bool {
	p := &c.peers[source]
	previousCount := len(p.queries)
	p.queries = slices.DeleteFunc(p.queries, func(query openQuery) bool {
		if query.deadline <= maxDeadline {
			p.openBytes -= query.cost
			query.target.fetch.isInFlight = false
		}
		return query.deadline <= maxDeadline
	})
	return len(p.queries) < previousCount
}
