package clientapi

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/relay"
)

// connection is one client connection and its open submissions.
type connection struct {
	server *Server
	conn   *transport.Conn
	group  *connectionGroup
	// submitterID is empty, and coordinator and credits are nil, for an anonymous connection.
	submitterID string
	coordinator *relay.Coordinator
	credits     *credit.Client
	// hasRetiredKey means that the key of an anonymous connection is revoked or rotated.
	hasRetiredKey          bool
	runningSubmissions     sync.WaitGroup
	runningSubmissionCount atomic.Int32
	// lastYielded is submission.yielded of the latest submission. It belongs to the receiving goroutine.
	lastYielded chan struct{}

	mutex       sync.Mutex // guards submissions
	submissions map[uint64]*submission
}

// receiveRequests returns when the connection ends or the client is faulty.
func (c *connection) receiveRequests() error {
	for {
		request := new(wire.ClientRequest)
		if err := c.conn.Receive(request); err != nil {
			return err
		}
		if err := c.group.unpaid.waitForTurn(c.conn.Context(), c.isUnpaid(request)); err != nil {
			return err
		}
		// The client reconnects, and so gets the rights and limits that now apply.
		if c.server.findActiveSubmitter(c.conn.GetPeerKey()) != c.submitterID {
			return errors.New("the connection's key has become, or has ceased to be, a submitter's")
		}
		if err := c.handleRequest(request); err != nil {
			return err
		}
	}
}

func (c *connection) handleRequest(request *wire.ClientRequest) error {
	config := &c.server.config
	switch body := request.Body.(type) {
	case *wire.ClientRequest_Ping:
		pong := &wire.Pong{CaughtUp: config.IsCaughtUp(), TakesEnvelopes: config.TakesEnvelopes(), Readiness: config.BuildReadiness(c.conn.GetPeerKey())}
		if c.submitterID != "" {
			now := time.Now()
			pong.Grant = c.credits.ComputeGrant(now, credit.DecodeDemand(request.Demand)).Encode()
			pong.OtherLoad = scaleMeanLoad(c.server.load.sumOthers(c), c.credits.ComputeLoadGain(now))
		}
		c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: pong}})
	case *wire.ClientRequest_Submit:
		c.releaseSubmission(body.Submit.SubmissionId)
		if err := c.openSubmission(body.Submit); err != nil {
			c.chargeUnpaid()
			c.conn.Send(c.buildFailure(body.Submit.SubmissionId, err))
		}
	case *wire.ClientRequest_Release:
		if !c.releaseSubmission(body.Release) {
			c.chargeUnpaid()
		}
	case *wire.ClientRequest_KeyQuery:
		return c.sendKeys(body.KeyQuery)
	case *wire.ClientRequest_PoolDepth:
		if c.coordinator != nil {
			return c.coordinator.SetPoolDepth(body.PoolDepth)
		}
	case *wire.ClientRequest_Job:
		if c.coordinator != nil {
			return c.coordinator.StartJob(body.Job, c.findSigningSubmission(body.Job.SubmissionId))
		}
		refusal := &wire.JobResult{SessionId: body.Job.SessionId, Refusal: errUnknownKey.Error()}
		c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Result{Result: refusal}})
	default:
		return errors.New("request has no known body")
	}
	return nil
}
