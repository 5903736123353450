package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// A party that failed a session of a batch is asked again after a delay that
// doubles between these bounds. Other parties are asked at once.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// session is one attempt to sign a batch, by one group with fresh nonces.
type session struct {
	batch   *batch
	signers protocol.PartySet
	// requests is in ascending order of party.
	requests []*request
	// debtors holds the signers whose shares have not arrived.
	debtors protocol.PartySet
	// commitments holds those of each request, until the session is prepared.
	commitments [][]frost.Commitment
	frost       *frost.Session
	sendTime    time.Time
	timing      timing
	// timer fires at the timeout or, once timing is known, at the hedge delay.
	timer *time.Timer
	// isEnded is set once the session has failed or has been aggregated.
	isEnded bool
}

func (c *Coordinator) startSession(b *batch, group []*pool) {
	for _, pool := range group {
		c.requestCount++
		pool.lastRequest, pool.party.lastRequest = c.requestCount, c.requestCount
	}
	slices.SortFunc(group, func(x, y *pool) int { return cmp.Compare(x.party.id, y.party.id) })
	started := &session{batch: b, requests: make([]*request, len(group)), commitments: make([][]frost.Commitment, len(group))}
	for i, pool := range group {
		started.requests[i], started.commitments[i] = pool.addRequest(started)
		started.signers = started.signers.With(pool.party.id)
	}
	started.debtors = started.signers
	c.metrics.countSession(b)
	b.sessions, b.latest = append(b.sessions, started), started
	b.attemptCount++
	c.unsent = append(c.unsent, started)
}

// runArithmetic runs compute in one of the arithmeticSlots. A log batch needs no
// slot: it has one item, and every call waits for it.
func (c *Coordinator) runArithmetic(b *batch, compute func()) {
	if b.isLog() {
		compute()
		return
	}
	c.arithmeticSlots <- struct{}{}
	compute()
	<-c.arithmeticSlots
	c.wakeScheduler() // Chunks may have waited for a free slot.
}

// sendSession builds the signing packages and sends them. If that fails it sends
// the requests without packages, so that the signers delete the nonces.
func (c *Coordinator) sendSession(s *session) {
	var prepared *frost.Session
	var err error
	c.runArithmetic(s.batch, func() { prepared, err = frost.NewSession(s.signers, s.batch.items, s.commitments) })
	messages := make([]*wire.SigningRequest, len(s.requests))
	for i, request := range s.requests {
		messages[i] = &wire.SigningRequest{
			PoolId: request.pool.id, FirstSequence: request.firstSequence, Signers: uint32(s.signers),
			Checkpoint: s.batch.checkpoint, Indexes: s.batch.indexes,
		}
		if err == nil {
			messages[i].SigningPackage = prepared.GetPackage(request.pool.party.id)
		}
	}

	c.mutex.Lock()
	s.commitments, s.frost, s.sendTime = nil, prepared, time.Now()
	if err != nil {
		c.config.Logger.Error("cannot build a signing package", "signers", s.signers.String(), "error", err)
		c.failSession(s, s.signers)
	} else if !s.isEnded {
		c.setTimer(s, c.getSessionTimeout(s.batch), c.expireSession)
	}
	c.mutex.Unlock()

	for i, request := range s.requests {
		request.pool.conn.Send(messages[i])
	}
}

// setTimer replaces the session's timer. handle runs under the mutex, and only if
// the session still waits for shares.
func (c *Coordinator) setTimer(s *session, delay time.Duration, handle func(*session)) {
	s.stopTimer()
	s.timer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !s.isEnded && s.debtors != 0 {
			handle(s)
		}
	})
}

func (s *session) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

func (c *Coordinator) acceptShares(answered *request, shares []byte) {
	s := answered.session
	if s.isEnded {
		return
	}
	answered.shares, answered.latency = shares, time.Since(s.sendTime)
	s.debtors = s.debtors.Without(answered.pool.party.id)
	c.measureResponse(answered)
	if s.debtors == 0 {
		s.stopTimer()
		if s.batch.isNeeded() {
			go c.aggregateSession(s)
		}
	}
}

// hedgeSession starts another session, without the parties that delay s.
func (c *Coordinator) hedgeSession(s *session) {
	for _, request := range s.requests {
		if party := request.pool.party; s.debtors.Contains(party.id) {
			request.isOverdue = true
			// A late helper fails the probe of another party, so it is at fault too.
			if party != s.batch.probed {
				c.reportFault(party, faultLate, errors.New("no shares within the hedge delay"))
			}
		}
	}
	c.retryBatch(s)
	c.setTimer(s, c.getSessionTimeout(s.batch), c.expireSession)
}

// expireSession clears the debts of s, which can still succeed. It blames nobody:
// if more parties are slow than can be faulty, the cause may be local.
func (c *Coordinator) expireSession(s *session) {
	s.batch.removeSession(s)
	c.retryBatch(s)
	c.wakeScheduler()
}

// failSession ends s, which culprits have made impossible to finish.
func (c *Coordinator) failSession(s *session, culprits protocol.PartySet) {
	if s.isEnded {
		return
	}
	s.isEnded = true
	s.stopTimer()
	b := s.batch
	b.removeSession(s)
	b.failed |= culprits
	b.retryTime = time.Now().Add(min(minRetryDelay<<min(b.attemptCount, 8), maxRetryDelay))
	c.retryBatch(s)
	c.wakeScheduler()
}

func (b *batch) removeSession(removed *session) {
	b.sessions = slices.DeleteFunc(b.sessions, func(s *session) bool { return s == removed })
}

// retryBatch queues the batch of s for another session, unless it has one newer
// than s or is queued already.
func (c *Coordinator) retryBatch(s *session) {
	b := s.batch
	if b.latest != s {
		return
	}
	b.latest = nil
	if b.probed != nil {
		c.finishProbe(s, false)
	} else if b.isNeeded() {
		// It is older than the batches that wait for their first session.
		position := slices.IndexFunc(c.waiting, func(other *batch) bool { return other.attemptCount == 0 && !other.isLog() })
		if position < 0 {
			position = len(c.waiting)
		}
		c.waiting = slices.Insert(c.waiting, position, b)
		c.wakeScheduler()
	}
}

// aggregateSession is the only source of signatures. Aggregate verifies each one,
// and checks the individual shares only if one is invalid.
func (c *Coordinator) aggregateSession(s *session) {
	shares := make([][]byte, len(s.requests))
	for i, request := range s.requests {
		shares[i] = request.shares
	}
	var signatures []byte
	var culprits protocol.PartySet
	var err error
	c.runArithmetic(s.batch, func() { signatures, culprits, err = s.frost.Aggregate(c.verifier, shares) })

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		for _, id := range culprits.Members() {
			c.reportFault(c.parties[id-1], faultInvalidShare, err)
		}
		if culprits == 0 {
			c.config.Logger.Error("aggregation failed without a culprit", "signers", s.signers.String(), "error", err)
		}
		c.failSession(s, cmp.Or(culprits, s.signers))
		return
	}
	s.isEnded = true
	c.metrics.sessionSeconds.Observe(time.Since(s.sendTime).Seconds())
	if s.batch.probed != nil {
		c.finishProbe(s, true)
	} else {
		c.finishBatch(s.batch, signatures)
	}
}
