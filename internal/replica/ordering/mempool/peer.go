package mempool

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

const (
	// windowBytes bounds the decoded size of the envelopes that one peer has been asked
	// for. A peer with an overdue envelope gets one query at a time.
	windowBytes = 512 << 10
	// minQueryCost is charged for a smaller envelope.
	minQueryCost = 2 << 10
	// MaxOpenQueries is the most queries that an honest party has open with one peer.
	MaxOpenQueries = windowBytes / minQueryCost
	// For envelopes that are in no block, a peer may have one open query for each timePerBackgroundQuery of
	// the grace period. Each answer takes a verification, behind which those of a proposal would wait.
	timePerBackgroundQuery = 1250 * time.Microsecond

	// A query times out after queryTimeoutGracePeriods plus timeoutPerByte for
	// the answers that share the link with its own. The timeout doubles with every third attempt.
	queryTimeoutGracePeriods = 2
	timeoutPerByte           = time.Microsecond
	maxBackoffShift          = 5
)

// peer is the state of fetching from one peer.
type peer struct {
	// placeholders lists, oldest first, what the peer acknowledged before it was held.
	placeholders       []*entry
	placeholderScan    scanBudget
	queries            []openQuery
	unsent             []Query
	unsentMatchQueries []matches.Query
	// openBytes is the total cost of queries.
	openBytes  int
	answeredAt instant
	// overdue is an envelope that the peer was asked for and has not supplied, or nil. It is
	// reset when that or another queried envelope arrives from the peer and is not refused.
	overdue *entry
}

type openQuery struct {
	target *entry
	cost   int
	sentAt instant
	// queuedBytes is the size of the answers that can arrive up to this query's.
	queuedBytes int
	// overtakenDeadline is never until the peer has skipped this query, or has been silent while another peer answered.
	overtakenDeadline instant
}

func (p *peer) hasWindow() bool {
	return len(p.queries) == 0 || p.overdue == nil && p.openBytes < windowBytes
}

func (c *Core) hasBackgroundWindow(p *peer) bool {
	return p.hasWindow() && len(p.queries) < int(c.getGracePeriod()/timePerBackgroundQuery)
}

func (c *Core) getQueryTimeout() time.Duration { return queryTimeoutGracePeriods * c.getGracePeriod() }

func (c *Core) isAnswering(p *peer) bool { return c.now < p.answeredAt+c.getQueryTimeout() }

// getQueryDeadline uses the current round trip, so that a query does not keep the
// timeout of an estimate that has since been corrected.
func (c *Core) getQueryDeadline(query openQuery) instant {
	timeout := (c.getQueryTimeout() + time.Duration(query.queuedBytes)*timeoutPerByte) << query.target.fetch.getBackoffShift()
	return min(query.sentAt+timeout, query.overtakenDeadline)
}

// listCandidates returns the peers that may be asked for target. Any peer may have
// the envelope of a finalized block. For another, a holder is left out once checkAcceptance would
// refuse the not_after that it has stated: the retries would fill its window before any newer envelope.
func (c *Core) listCandidates(target *entry) protocol.PartySet {
	if target.isFinalized() {
		return c.connected
	}
	minNotAfterMS := c.chain.appliedTimeMS
	if !target.hasHonestHolder() {
		minNotAfterMS = max(minNotAfterMS, c.clockMS)
	}
	candidates := c.connected & target.acknowledged
	for index, stated := range target.claims {
		if stated.notAfterMS != 0 && stated.notAfterMS < minNotAfterMS {
			candidates = candidates.Without(protocol.PartyID(index + 1))
		}
	}
	return candidates
}

// sendQuery asks one peer for target, unless all that are left in this round are busy.
func (c *Core) sendQuery(target *entry) {
	fetch, candidates := &target.fetch, c.listCandidates(target)
	if candidates&^fetch.tried == 0 {
		fetch.tried = 0
	}
	source := c.chooseSource(target, candidates&^fetch.tried)
	if source == 0 {
		return
	}
	p, cost := &c.peers[source], max(target.size, minQueryCost)
	p.openBytes += cost
	// The peers share this party's link, so each can send as much as source meanwhile.
	queuedBytes := 0
	for id := range c.peers {
		queuedBytes += min(c.peers[id].openBytes, p.openBytes)
	}
	query := openQuery{target, cost, c.now, queuedBytes, never}
	p.queries = append(p.queries, query)
	p.unsent = append(p.unsent, Query{target.digest, target.height})
	fetch.isInFlight, fetch.asked, fetch.tried = true, fetch.asked.With(source), fetch.tried.With(source)
	fetch.attemptCount++
	c.deadline = min(c.deadline, c.getQueryDeadline(query))
}

// chooseSource returns the best of the candidates that have room in their window, or
// 0. A low rank excludes no peer: it is asked whenever the better ones are busy.
func (c *Core) chooseSource(target *entry, candidates protocol.PartySet) (source protocol.PartyID) {
	var available, running, answering protocol.PartySet
	isInBlock := target.isProposed || target.isFinalized()
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		p := &c.peers[id]
		if candidates.Contains(id) && (c.hasBackgroundWindow(p) || isInBlock && p.hasWindow()) {
			available = available.With(id)
		}
		if c.network.Reachable.Contains(id) && p.overdue == nil {
			running = running.With(id)
		}
		// After one failure, the query must not go to a second peer that has just stopped.
		if target.fetch.attemptCount > 0 && c.isAnswering(p) {
			answering = answering.With(id)
		}
	}
	if available == 0 {
		return 0
	}
	for _, preferred := range [...]protocol.PartySet{answering, running, target.acknowledged} {
		if available&preferred != 0 {
			available &= preferred
		}
	}
	// Each party starts at another candidate, which spreads the queries for one envelope.
	members := available.ListMembers()
	for i := range members {
		id := members[(i+int(c.self)+int(target.digest[1]))%len(members)]
		if source == 0 || c.peers[id].openBytes < c.peers[source].openBytes {
			source = id
		}
	}
	return source
}

// closeQuery removes and returns the query to source for digest, if there is one.
func (c *Core) closeQuery(source protocol.PartyID, digest protocol.Digest) (openQuery, bool) {
	p := &c.peers[source]
	index := slices.IndexFunc(p.queries, func(query openQuery) bool { return query.target.digest == digest })
	if index < 0 {
		return openQuery{}, false
	}
	query := p.queries[index]
	p.queries = slices.Delete(p.queries, index, index+1)
	p.openBytes -= query.cost
	p.answeredAt = c.now
	query.target.fetch.isInFlight = false
	return query, true
}

// completeQuery handles the arrival of the envelope with digest from source. Unless it
// isDuplicate, it counts as supplied only once AddVerified has accepted it.
func (c *Core) completeQuery(source protocol.PartyID, digest protocol.Digest, isDuplicate bool) {
	p := &c.peers[source]
	isOldest := len(p.queries) > 0 && p.queries[0].target.digest == digest
	query, found := c.closeQuery(source, digest)
	if found {
		c.markOvertaken(query)
	}
	if found && !isOldest {
		// A peer answers in order, so it has skipped the oldest query unless that answer is still being decoded.
		p.queries[0].overtakenDeadline = min(p.queries[0].overtakenDeadline, c.now+c.getGracePeriod())
	}
	if isDuplicate && p.overdue != nil && (found || p.overdue.digest == digest) {
		p.overdue = nil
	}
}

// markOvertaken shortens the timeout of each peer that has answered nothing in the time
// that answered took. That time shows what the link can do, which the usual timeout must guess.
func (c *Core) markOvertaken(answered openQuery) {
	for id := range c.peers {
		p := &c.peers[id]
		if len(p.queries) == 0 {
			continue
		}
		oldest := &p.queries[0]
		silentSince := max(oldest.sentAt, p.answeredAt)
		if silentSince <= answered.sentAt && oldest.target.fetch.getBackoffShift() == 0 {
			timeout := max(2*(c.now-answered.sentAt), c.getGracePeriod()) + time.Duration(max(oldest.cost-answered.cost, 0))*timeoutPerByte
			oldest.overtakenDeadline = min(oldest.overtakenDeadline, silentSince+timeout)
		}
	}
}

// ReceiveAbsent handles a peer's answer that it lacks the envelopes with these
// digests. The next peer is asked at once, and the next round starts after a backoff.
func (c *Core) ReceiveAbsent(from protocol.PartyID, digests []protocol.Digest) {
	for _, digest := range digests {
		query, found := c.closeQuery(from, digest)
		if !found {
			continue
		}
		target := query.target
		if target.acknowledged.Contains(from) {
			c.peers[from].overdue = target
		}
		if c.listCandidates(target)&^target.fetch.tried == 0 {
			c.postponeFetch(target, from, nil)
		}
	}
}

// expireQueries cancels all queries to source once one has timed out, because a peer
// answers in order.
func (c *Core) expireQueries(source protocol.PartyID) {
	p := &c.peers[source]
	if slices.ContainsFunc(p.queries, func(query openQuery) bool { return c.hasReached(c.getQueryDeadline(query)) }) {
		p.overdue = p.queries[0].target
		c.cancelQueries(source)
	}
}

// cancelQueries closes the queries to source. A late answer is still accepted.
func (c *Core) cancelQueries(source protocol.PartyID) {
	p := &c.peers[source]
	for _, query := range p.queries {
		query.target.fetch.isInFlight = false
	}
	p.queries, p.openBytes = nil, 0
}
