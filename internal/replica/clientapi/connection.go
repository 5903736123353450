package clientapi

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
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
		pong := &wire.Pong{CaughtUp: config.IsCaughtUp(), Readiness: config.BuildReadiness(c.conn.GetPeerKey())}
		if c.submitterID != "" {
			pong.OtherLoad = c.server.load.sumOthers(c)
			pong.Grant = c.credits.ComputeGrant(time.Now(), credit.DecodeDemand(request.Demand)).Encode()
		}
		c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: pong}})
	case *wire.ClientRequest_Submit:
		c.releaseSubmission(body.Submit.SubmissionId)
		if err := c.openSubmission(body.Submit); err != nil {
			c.conn.Send(c.buildFailure(body.Submit.SubmissionId, err))
		}
	case *wire.ClientRequest_Release:
		c.releaseSubmission(body.Release)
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

func (c *connection) sendKeys(query *wire.KeyQuery) error {
	keyIDs := query.KeyIds
	if len(keyIDs) > wire.MaxQueriedKeys {
		return fmt.Errorf("query has %d key IDs, the limit is %d", len(keyIDs), wire.MaxQueriedKeys)
	}
	machine, list := c.server.config.Machine, new(wire.KeyList)
	addKey := func(id string, key *frost.GroupKey, holders protocol.PartySet) {
		list.Keys = append(list.Keys, &wire.Key{KeyId: id, PublicKey: key.PublicKey[:], Commitments: key.Commitments, Holders: uint32(holders)})
	}
	for _, id := range keyIDs {
		if id == "" {
			if logKey, found := machine.GetLogKey(); found {
				addKey(id, logKey, protocol.AllParties)
			}
		} else if key, found := machine.FindGrantedKey(c.submitterID, []byte(id)); found {
			addKey(id, key.GroupKey, key.Holders)
		}
	}
	if query.ListsGrantedKeys && c.submitterID != "" && c.server.keyHints.Allow() {
		for _, key := range machine.ListKeys(0, wire.MaxQueriedKeys) {
			if _, isGranted := machine.FindGrantedKey(c.submitterID, []byte(key.ID)); isGranted {
				list.GrantedKeyIds = append(list.GrantedKeyIds, key.ID)
			}
		}
	}
	c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Keys{Keys: list}})
	return nil
}
