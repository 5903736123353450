package coordinator

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// maxPartyCommitments bounds the unused commitments of one party, whose signers
// each round their part of the pool depth up.
const maxPartyCommitments = 4 * wire.MaxPoolDepth

// A party that closes its pools makes the coordinator validate commitments that are never used. On average
// it may discard the deepest pool every discardInterval, and it may save up maxDiscardCredit. Each pool
// takes at least minDiscardTime, because its end makes the scheduler scan all open sessions.
const (
	discardInterval  = time.Second
	minDiscardTime   = 20 * time.Millisecond
	maxDiscardCredit = 8 * discardInterval
)

// link is the connection to one party.
type link struct {
	conn   *transport.Conn
	queues map[uint64]*commitmentQueue // by pool ID
	// poolDepth was requested on conn, and receivedCount commitments have arrived on it.
	poolDepth, receivedCount int
	invalidResultCount       uint64
	// fairDepth is that of the latest commitments. It is 0 unless the party's nonces are scarce.
	fairDepth int
	// pausedUntil is the earliest time at which further commitments are validated.
	pausedUntil time.Time
	// shortageReportedAt is when poolDepth was last repeated.
	shortageReportedAt time.Time
}

// discardPool forgets the commitments of a pool that has closed.
func (l *link) discardPool(now time.Time, poolID uint64) {
	if queue := l.queues[poolID]; queue != nil {
		debt := max(l.pausedUntil.Sub(now), -maxDiscardCredit)
		l.pausedUntil = now.Add(debt + max(discardInterval*time.Duration(queue.commitmentCount)/wire.MaxPoolDepth, minDiscardTime))
		delete(l.queues, poolID)
	}
}

// commitmentQueue holds the commitments to one pool's unused nonces.
type commitmentQueue struct {
	// batches are kept as received, because one growing slice would copy the whole pool.
	batches         [][]frost.Commitment
	commitmentCount int
	endSequence     uint64
}

// takeCommitments removes the first count commitments, and returns them.
func (q *commitmentQueue) takeCommitments(count int) []frost.Commitment {
	taken := make([]frost.Commitment, 0, count)
	q.commitmentCount -= count
	for len(taken) < count {
		size := min(count-len(taken), len(q.batches[0]))
		taken, q.batches[0] = append(taken, q.batches[0][:size]...), q.batches[0][size:]
		if len(q.batches[0]) == 0 {
			q.batches[0], q.batches = nil, q.batches[1:]
		}
	}
	return taken
}

func (l *link) countCommitments() (count int) {
	for _, queue := range l.queues {
		count += queue.commitmentCount
	}
	return count
}

// reportShortage repeats the pool depth unless a pool has nonceCount commitments. A signer
// with many pools keeps the nonces of a full job only for those that do so.
func (l *link) reportShortage(now time.Time, nonceCount int) {
	for _, queue := range l.queues {
		if queue.commitmentCount >= nonceCount {
			return
		}
	}
	if now.Sub(l.shortageReportedAt) >= demandPeriod {
		l.shortageReportedAt = now
		l.sendPoolDepth()
	}
}

func (l *link) sendPoolDepth() {
	l.conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_PoolDepth{PoolDepth: uint32(l.poolDepth)}})
}

// AddConnection uses conn for the party's jobs. A party has one connection at a time.
func (c *Coordinator) AddConnection(id protocol.PartyID, conn *transport.Conn) {
	c.stepScheduler(func(time.Time) {
		previous := c.links[id-1]
		c.links[id-1] = link{conn: conn, queues: make(map[uint64]*commitmentQueue), invalidResultCount: previous.invalidResultCount, pausedUntil: previous.pausedUntil}
		c.connected = c.connected.With(id)
		c.scheduler.SetAvailable(c.connected &^ c.unresponsive)
		c.updatePoolDepth(id)
	})
}

// RemoveConnection fails the sessions that wait for the party.
func (c *Coordinator) RemoveConnection(id protocol.PartyID) {
	c.stepScheduler(func(now time.Time) {
		for poolID := range c.links[id-1].queues {
			c.links[id-1].discardPool(now, poolID)
		}
		c.links[id-1].queues, c.connected = nil, c.connected.Without(id)
		c.scheduler.SetAvailable(c.connected &^ c.unresponsive)
		c.scheduler.CloseConnection(now, id)
	})
}

// HandleResponse ignores a response that does not concern signing. After an error
// the caller must end the party's connection.
func (c *Coordinator) HandleResponse(id protocol.PartyID, response *wire.ClientResponse) error {
	switch body := response.Body.(type) {
	case *wire.ClientResponse_Result:
		c.handleResult(id, body.Result)
	case *wire.ClientResponse_Commitments:
		if err := c.addCommitments(id, body.Commitments); err != nil {
			c.logger.Warn("party sent invalid data", "party", id.String(), "fault", scheduler.FaultInvalidCommitment, "error", err)
			c.stepScheduler(func(now time.Time) { c.scheduler.ReportFault(now, id, scheduler.FaultInvalidCommitment) })
			return err
		}
	case *wire.ClientResponse_ClosedPool:
		c.closePool(id, body.ClosedPool)
	}
	return nil
}

// closePool ignores a pool that is not open, since no job can wait for it. So the
// pause before a new pool's commitments also bounds the rate of the notices that have a cost.
func (c *Coordinator) closePool(id protocol.PartyID, poolID uint64) {
	c.mutex.Lock()
	isOpen := c.links[id-1].queues[poolID] != nil
	c.mutex.Unlock()
	if isOpen {
		c.stepScheduler(func(now time.Time) {
			c.links[id-1].discardPool(now, poolID)
			c.scheduler.ClosePool(now, id, poolID)
		})
	}
}

// ServeConnection receives on a connection that carries nothing but signing, until it ends.
func (c *Coordinator) ServeConnection(id protocol.PartyID, conn *transport.Conn) {
	c.AddConnection(id, conn)
	defer c.RemoveConnection(id)
	for {
		response := new(wire.ClientResponse)
		if conn.Receive(response) != nil || c.HandleResponse(id, response) != nil {
			return
		}
	}
}

// updatePoolDepth raises a connected party's pool depth towards poolDepth. An
// unresponsive party gets only the first step. It requires the mutex.
func (c *Coordinator) updatePoolDepth(id protocol.PartyID) {
	party := &c.links[id-1]
	depth := min(c.poolDepth, party.receivedCount+poolDepthStep)
	if party.poolDepth == 0 || depth > party.poolDepth && !c.unresponsive.Contains(id) {
		party.poolDepth = depth
		party.sendPoolDepth()
	}
}

// growPools keeps the pools deeper than the demand of one demandPeriod. The work in
// flight would not do: it grows in a stall, and the new nonces then delay the backlog.
// It requires the mutex.
func (c *Coordinator) growPools(now time.Time, nonceCount int) {
	if now.Sub(c.demandStart) > demandPeriod {
		c.demand, c.demandStart = 0, now
	}
	c.demand += nonceCount
	if c.demand <= c.poolDepth || c.poolDepth == wire.MaxPoolDepth {
		return
	}
	c.poolDepth = min(2*c.demand, wire.MaxPoolDepth)
	for _, id := range c.connected.ListMembers() {
		c.updatePoolDepth(id)
	}
}

func (c *Coordinator) addCommitments(id protocol.PartyID, received *wire.NonceCommitments) error {
	if size := len(received.Commitments); received.PoolId == 0 || size > wire.BaseSigningItems*frost.CommitmentSize {
		return fmt.Errorf("pool %d has %d bytes of commitments, expected a nonzero ID and at most %d commitments", received.PoolId, size, wire.BaseSigningItems)
	}
	c.mutex.Lock()
	conn, pause := c.links[id-1].conn, time.Until(c.links[id-1].pausedUntil)
	c.mutex.Unlock()
	if pause > 0 {
		_ = wait.SleepFor(conn.Context(), pause) // The next Receive reports the end of conn.
	}
	commitments, err := frost.ParseCommitments(received.Commitments)
	if err != nil {
		return err
	}
	c.stepScheduler(func(time.Time) {
		if err = c.links[id-1].extendQueue(received, commitments); err == nil {
			c.scheduler.AddNonces(id, received.PoolId, len(commitments), max(int(min(received.MaxJobItems, wire.MaxSigningItems)), wire.BaseSigningItems))
			c.updatePoolDepth(id)
		}
	})
	return err
}

func (l *link) extendQueue(received *wire.NonceCommitments, commitments []frost.Commitment) error {
	queue := l.queues[received.PoolId]
	if queue == nil {
		queue = new(commitmentQueue)
		l.queues[received.PoolId] = queue
	}
	if len(l.queues) > wire.MaxPartySigners || l.countCommitments() > maxPartyCommitments {
		return fmt.Errorf("party offers more than %d pools or %d commitments", wire.MaxPartySigners, maxPartyCommitments)
	}
	if received.FirstSequence != queue.endSequence {
		return fmt.Errorf("commitments of pool %d start at %d, expected %d", received.PoolId, received.FirstSequence, queue.endSequence)
	}
	if len(commitments) > 0 {
		queue.batches = append(queue.batches, commitments)
	}
	l.fairDepth = int(min(received.FairDepth, wire.MaxSigningItems))
	l.receivedCount += len(commitments)
	queue.commitmentCount += len(commitments)
	queue.endSequence += uint64(len(commitments))
	return nil
}
