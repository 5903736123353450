package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

// poolEventQueueSize holds the initial fill of a few pools.
const poolEventQueueSize = 256

// logKeyGracePeriod is how long after the coordinator first has the log key a
// refusal to sign with it is no fault. The batch still moves to other parties.
const logKeyGracePeriod = 2 * time.Second

// serveLink handles the events of one party's relay until conn ends.
func (c *Coordinator) serveLink(party *party, conn *transport.Conn) {
	// Commitments are validated on a second goroutine, so that no share waits
	// behind them.
	poolEvents := make(chan *wire.SigningEvent, poolEventQueueSize)
	var validator sync.WaitGroup
	validator.Go(func() {
		for event := range poolEvents {
			if conn.Context().Err() == nil {
				c.handlePoolEvent(party, conn, event)
			}
		}
	})
	for {
		event := new(wire.SigningEvent)
		if conn.Receive(event) != nil {
			break
		}
		if response := event.GetResponse(); response != nil {
			c.handleResponse(party, event.PoolId, response)
		} else if size := len(event.GetCommitments().GetCommitments()); size > wire.MaxSigningItems*frost.CommitmentSize {
			c.rejectLink(party, conn, faultProtocol, fmt.Errorf("event has %d bytes of commitments", size))
		} else {
			event.ProtoReflect().SetUnknown(nil)
			poolEvents <- event
		}
	}
	close(poolEvents)
	validator.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(party.pools) > 0 {
		c.closePool(party.pools[0])
	}
}

func (c *Coordinator) rejectLink(party *party, conn *transport.Conn, kind fault, err error) {
	conn.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportFault(party, kind, err)
}

func (c *Coordinator) handlePoolEvent(party *party, conn *transport.Conn, event *wire.SigningEvent) {
	switch body := event.Body.(type) {
	case *wire.SigningEvent_Commitments:
		commitments, err := frost.ParseCommitments(body.Commitments.Commitments)
		if err != nil {
			c.rejectLink(party, conn, faultInvalidCommitment, err)
		} else if err := c.addCommitments(party, conn, event.PoolId, body.Commitments.FirstSequence, commitments); err != nil {
			c.rejectLink(party, conn, faultProtocol, err)
		}
	case *wire.SigningEvent_PoolClosed:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if pool := party.findPool(event.PoolId); pool != nil {
			c.closePool(pool)
		}
	}
}

func (c *Coordinator) addCommitments(party *party, conn *transport.Conn, poolID, firstSequence uint64, commitments []frost.Commitment) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended := party.findPool(poolID)
	if extended == nil {
		if len(party.pools) >= wire.MaxPartySigners {
			return fmt.Errorf("party offers more than %d pools", wire.MaxPartySigners)
		}
		extended = &pool{id: poolID, party: party, conn: conn}
		party.pools = append(party.pools, extended)
	}
	if firstSequence != extended.endSequence {
		return fmt.Errorf("commitments of pool %d start at %d, expected %d", poolID, firstSequence, extended.endSequence)
	}
	if extended.countCommitments()+len(commitments) > wire.PoolCapacity {
		return fmt.Errorf("pool %d has more than %d commitments", poolID, wire.PoolCapacity)
	}
	for i := range commitments {
		if extended.endSequence < wire.PoolCapacity {
			extended.commitments = append(extended.commitments, commitments[i])
		} else {
			extended.commitments[extended.endSequence%wire.PoolCapacity] = commitments[i]
		}
		extended.endSequence++
	}
	if len(c.waiting) > 0 {
		c.wakeScheduler()
	}
	return nil
}

// closePool fails the sessions that wait for the pool's signer.
func (c *Coordinator) closePool(closed *pool) {
	party := closed.party
	party.pools = slices.DeleteFunc(party.pools, func(p *pool) bool { return p == closed })
	if len(closed.requests) > 0 {
		c.reportFault(party, faultDisconnect, errors.New("signer left with unanswered requests"))
	}
	for _, request := range closed.requests {
		c.failSession(request.session, party.getSet())
	}
	closed.requests, closed.commitments, closed.endSequence = nil, nil, closed.nextSequence
}

func (c *Coordinator) handleResponse(party *party, poolID uint64, response *wire.SigningResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pool := party.findPool(poolID)
	if pool == nil {
		return
	}
	answered := pool.removeRequest(response.FirstSequence)
	if answered == nil {
		return
	}
	if len(c.waiting) > 0 {
		c.wakeScheduler()
	}
	session := answered.session
	switch expectedSize := len(session.batch.items) * frost.ShareSize; {
	case session.sendTime.IsZero() && !session.isEnded:
		c.reportFault(party, faultProtocol, errors.New("response precedes its request"))
	case len(response.Shares) == expectedSize:
		c.acceptShares(answered, response.Shares)
		return
	case len(response.Shares) != 0:
		c.reportFault(party, faultInvalidShare, fmt.Errorf("shares have %d bytes, expected %d", len(response.Shares), expectedSize))
	case session.batch.isLog() && session.batch.probed == nil && time.Since(c.logKeyTime) < logKeyGracePeriod:
		// The signer may not have read the end of the log key's ceremony yet.
	case !session.isEnded:
		c.reportFault(party, faultRefusal, fmt.Errorf("%.200s", response.Refusal))
	}
	c.failSession(session, party.getSet())
}
