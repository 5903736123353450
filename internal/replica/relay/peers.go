package relay

import (
	"errors"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// A peer signs only checkpoints, so it gets a small part of the signers' time.
const (
	maxPeerPoolDepth = 256
	// maxPeerJobRate is in jobs a second. It covers six sessions for each checkpoint.
	maxPeerJobRate = 100
	// poolJobEquivalent is the number of jobs that cost as much as filling a pool.
	poolJobEquivalent = 20
)

// ServePeer serves the signing lane, on which party gets checkpoints signed, until
// conn ends. It replaces an earlier connection of that party.
func (r *Relay) ServePeer(conn *transport.Conn, party protocol.PartyID) {
	r.mutex.Lock()
	if previous := r.peers[party-1]; previous != nil {
		previous.Close()
	}
	r.peers[party-1] = conn
	r.mutex.Unlock()

	coordinator := r.AddCoordinator(conn, party.String())
	defer coordinator.Close()
	err := coordinator.receivePeerRequests(r.peerLimiters[party-1])
	r.config.Logger.Debug("signing connection ended", "party", party.String(), "error", err)
}

func (c *Coordinator) receivePeerRequests(limiter *rate.Limiter) (err error) {
	for err == nil {
		var request wire.ClientRequest
		if err := c.conn.Receive(&request); err != nil {
			return err
		}
		switch body := request.Body.(type) {
		case *wire.ClientRequest_Ping:
			if err = limiter.Wait(c.conn.Context()); err == nil {
				c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: &wire.Pong{CaughtUp: true}}})
			}
		case *wire.ClientRequest_PoolDepth:
			if err = limiter.WaitN(c.conn.Context(), poolJobEquivalent); err == nil {
				err = c.SetPoolDepth(min(body.PoolDepth, maxPeerPoolDepth))
			}
		case *wire.ClientRequest_Job:
			// Without a submission, only a job that brings its checkpoint is served.
			if err = limiter.WaitN(c.conn.Context(), 1+body.Job.CountNonces()*poolJobEquivalent/maxPeerPoolDepth); err == nil {
				err = c.StartJob(body.Job, nil)
			}
		default:
			err = errors.New("request is not a ping, a pool depth or a job")
		}
	}
	return err
}
