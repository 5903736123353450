package relay

import (
	"errors"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// maxPeerPoolDepth is small because a peer signs only checkpoints.
const maxPeerPoolDepth = 256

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
	err := coordinator.receivePeerRequests()
	r.config.Logger.Debug("signing connection ended", "party", party.String(), "error", err)
}

func (c *Coordinator) receivePeerRequests() (err error) {
	for err == nil {
		var request wire.ClientRequest
		if err := c.conn.Receive(&request); err != nil {
			return err
		}
		switch body := request.Body.(type) {
		case *wire.ClientRequest_Ping:
			c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: &wire.Pong{CaughtUp: true}}})
		case *wire.ClientRequest_PoolDepth:
			err = c.SetPoolDepth(min(body.PoolDepth, maxPeerPoolDepth))
		case *wire.ClientRequest_Job:
			// Without a call, only a job that brings its checkpoint is served.
			err = c.StartJob(body.Job, nil)
		default:
			err = errors.New("request is not a ping, a pool depth or a job")
		}
	}
	return err
}
