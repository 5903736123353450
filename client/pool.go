package client

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	pingInterval = 100 * time.Millisecond
	// quorumGracePeriod is how long after the start, or after the loss of the
	// fifth party, calls wait for a quorum. Later calls fail at once.
	quorumGracePeriod = 2 * time.Second
)

// An attempt is one Submit on one connection.
type attempt struct {
	id     uint64
	party  protocol.PartyID
	sentAt time.Time
	// positions are the ascending positions that the party must answer.
	positions []uint32
	// isPrimary marks the first attempt of an envelope. Only those measure the
	// whole path, because a later one can find its envelope already ordered.
	isPrimary bool
	// answers receives at most one answer, and must have capacity for it.
	answers chan<- answer
}

// An answer has a nil response if the attempt's connection ended.
type answer struct {
	attempt  *attempt
	response *wire.ClientResponse
}

// pool holds the connection to each party and what is known about its health.
type pool struct {
	logger  *slog.Logger
	metrics *metrics
	lastID  atomic.Uint64

	mutex   sync.Mutex // guards the fields below
	parties [protocol.PartyCount]party
	ready   protocol.PartySet
	// quorumRestored is nil while five parties are ready, and is closed when they are again.
	quorumRestored chan struct{}
	quorumLostAt   time.Time
	// knownRequestID is the ID of a recent receipt, for probes.
	knownRequestID string
}

func newPool(now time.Time, logger *slog.Logger, metrics *metrics) *pool {
	p := &pool{logger: logger, metrics: metrics, quorumRestored: make(chan struct{}), quorumLostAt: now}
	for i := range p.parties {
		p.parties[i] = party{id: protocol.PartyID(i + 1), attempts: map[uint64]*attempt{}, trialAnswerCount: trialLength}
	}
	return p
}

func (p *pool) getParty(id protocol.PartyID) *party { return &p.parties[id-1] }

// serveConnection pings the party and routes its responses until conn ends.
func (p *pool) serveConnection(id protocol.PartyID, conn *transport.Conn, readiness *readinessTracker) {
	member := p.getParty(id)
	p.mutex.Lock()
	member.conn, member.pingID = conn, 0
	p.mutex.Unlock()

	var pinger sync.WaitGroup
	pinger.Go(func() {
		ticker := time.NewTicker(pingInterval)
		defer ticker.Stop()
		for conn.Context().Err() == nil {
			p.sendPing(member, conn)
			select {
			case <-ticker.C:
			case <-conn.Context().Done():
			}
		}
	})
	for {
		response := &wire.ClientResponse{}
		if conn.Receive(response) != nil {
			break
		}
		readiness.recordAnswer(id, response.Readiness, time.Now())
		p.routeResponse(member, response)
	}
	pinger.Wait()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	member.conn = nil
	p.setReady(id, false)
	for _, lost := range member.attempts {
		lost.answers <- answer{attempt: lost}
	}
	clear(member.attempts)
}

func (p *pool) sendPing(member *party, conn *transport.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if member.pingID == 0 {
		member.pingID, member.pingSentAt = p.lastID.Add(1), time.Now()
		conn.Send(&wire.ClientRequest{Id: member.pingID})
	}
}

func (p *pool) routeResponse(member *party, response *wire.ClientResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if member.pingID != 0 && response.Id == member.pingID {
		member.pingID = 0
		member.roundTrips.addSample(time.Since(member.pingSentAt))
		p.setReady(member.id, response.Body == nil)
	} else if answered, found := member.attempts[response.Id]; found {
		delete(member.attempts, response.Id)
		answered.answers <- answer{answered, response}
	}
}

// setReady updates the ready set. The caller holds mutex.
func (p *pool) setReady(id protocol.PartyID, isReady bool) {
	if isReady {
		p.ready = p.ready.With(id)
	} else {
		p.ready = p.ready.Without(id)
	}
	p.metrics.readyParties.Set(float64(p.ready.Count()))
	switch hasQuorum := p.ready.Count() >= protocol.Quorum; {
	case hasQuorum && p.quorumRestored != nil:
		close(p.quorumRestored)
		p.quorumRestored = nil
	case !hasQuorum && p.quorumRestored == nil:
		p.quorumRestored, p.quorumLostAt = make(chan struct{}), time.Now()
	}
}

// checkQuorum fails once a quorum has been missing for quorumGracePeriod.
func (p *pool) checkQuorum(now time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.quorumRestored == nil || now.Sub(p.quorumLostAt) < quorumGracePeriod {
		return nil
	}
	return fmt.Errorf("%d of %d parties are reachable and ready, expected at least %d (missing: %s)",
		p.ready.Count(), protocol.PartyCount, protocol.Quorum, protocol.AllParties&^p.ready)
}

// waitForQuorum returns nil once five parties are ready, unless ctx has ended.
func (p *pool) waitForQuorum(ctx context.Context) error {
	p.mutex.Lock()
	restored, lostAt := p.quorumRestored, p.quorumLostAt
	p.mutex.Unlock()
	if restored != nil {
		select {
		case <-restored:
		case <-ctx.Done():
		case <-time.After(time.Until(lostAt.Add(quorumGracePeriod))):
			return p.checkQuorum(time.Now())
		}
	}
	return context.Cause(ctx)
}

// sendAttempt sends request, whose ID it assigns, to the attempt's party. If
// that party has no connection, the attempt is answered at once.
func (p *pool) sendAttempt(sent *attempt, request *wire.ClientRequest) {
	sent.id = p.lastID.Add(1)
	request.Id = sent.id
	frame := transport.Marshal(request)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	member := p.getParty(sent.party)
	if member.conn == nil {
		sent.answers <- answer{attempt: sent}
		return
	}
	member.attempts[sent.id] = sent
	member.conn.SendFrame(frame)
}

// cancelAttempt abandons an attempt, unless it has been answered.
func (p *pool) cancelAttempt(abandoned *attempt) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if member := p.getParty(abandoned.party); member.attempts[abandoned.id] != nil {
		delete(member.attempts, abandoned.id)
		member.conn.Send(&wire.ClientRequest{Id: abandoned.id, Body: &wire.ClientRequest_Cancel{Cancel: true}})
	}
}

func (p *pool) getReadyParties() protocol.PartySet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ready
}

// sendUnanswered sends a request that has no response to the connected parties.
func (p *pool) sendUnanswered(parties []protocol.PartyID, request *wire.ClientRequest) {
	frame := transport.Marshal(request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range parties {
		if conn := p.getParty(id).conn; conn != nil {
			conn.SendFrame(frame)
		}
	}
}
