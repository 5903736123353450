package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// The time between pings while envelopes are in flight, and while none is.
const (
	busyPingInterval = 25 * time.Millisecond
	idlePingInterval = 500 * time.Millisecond
)

// exchangeTable holds the envelopes in flight.
type exchangeTable struct {
	// added is signaled for each new exchange.
	added chan struct{}

	mutex    sync.Mutex // guards the fields below
	byCallID map[uint64]*exchange
}

func (t *exchangeTable) addExchange(e *exchange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byCallID[e.call.ID] = e
	wait.SendSignal(t.added)
}

func (t *exchangeTable) removeExchange(e *exchange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byCallID, e.call.ID)
}

func (t *exchangeTable) findExchange(callID uint64) *exchange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byCallID[callID]
}

func (t *exchangeTable) listExchanges() []*exchange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byCallID))
}

// serveConnection dispatches the responses of one party until conn ends.
func (c *Client) serveConnection(current *epoch, id protocol.PartyID, conn *transport.Conn) {
	c.connections.setConnection(time.Now(), id, conn)
	current.coordinator.ServeConnection(id, conn, func(response *wire.ClientResponse) {
		switch body := response.Body.(type) {
		case *wire.ClientResponse_Pong:
			c.readiness.recordAnswer(id, body.Pong.GetReadiness(), time.Now())
			c.connections.handlePong(time.Now(), id, body.Pong.GetCaughtUp())
		case *wire.ClientResponse_EpochProof:
			if current.follower.ReceiveProof(body.EpochProof) != nil {
				conn.Close()
			}
		case *wire.ClientResponse_Keys:
			current.keys.addAnswers(id, body.Keys.GetKeys())
		case *wire.ClientResponse_Outcome:
			if e := c.exchanges.findExchange(body.Outcome.GetCallId()); e != nil && e.epoch == current {
				e.handleOutcome(id, body.Outcome)
			}
		case *wire.ClientResponse_Failure:
			if e := c.exchanges.findExchange(body.Failure.GetCallId()); e != nil {
				e.handleFailure(time.Now(), id, body.Failure)
			}
		}
	})
	c.connections.setConnection(time.Now(), id, nil)
}

// monitorParties pings the parties, and gives the unordered envelopes to those
// that lack them, until the client is closed.
func (c *Client) monitorParties() {
	for wait.SleepFor(c.ctx, busyPingInterval) == nil {
		now, open := time.Now(), c.exchanges.listExchanges()
		c.connections.sendPings(now)
		c.admission.expireWaiters(now)
		recipients, quorumErr := c.connections.listRecipients(), c.connections.checkQuorum(now)
		for _, e := range open {
			if quorumErr != nil {
				e.abort(quorumErr)
			} else {
				e.broadcastEnvelope(now, recipients)
			}
		}
		if len(open) == 0 && quorumErr == nil {
			select {
			case <-c.exchanges.added:
			case <-time.After(idlePingInterval):
			case <-c.ctx.Done():
			}
		}
	}
}
