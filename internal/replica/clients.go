package replica

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

const (
	callTimeout = 10 * time.Second
	// The calls in progress are bounded for each connection, and their requests
	// and bytes for the replica. A call beyond a bound is refused before it is ordered.
	maxCallsPerConnection = 2048
	maxOpenRequests       = 32768
	maxOpenBytes          = 64 << 20
	// A connection whose key is not an unrevoked submitter's can only submit
	// governance proposals or be refused. Few are kept, and not for long.
	maxAnonymousConnections = 64
	maxAnonymousCalls       = 2
	maxAnonymousQueuedBytes = 256 << 10
	anonymousLifetime       = 2 * callTimeout
)

var (
	errBusy         = errors.New("too many requests are in progress")
	errNotCaughtUp  = errors.New("the replica is recovering")
	errUnknownKey   = errors.New("the connection's key is not that of the submitter")
	errInvalidInput = errors.New("invalid call")
)

// clientServer serves the client lane.
type clientServer struct {
	*replica
	openRequests atomic.Int64
	openBytes    atomic.Int64

	anonymousMutex sync.Mutex        // guards anonymous
	anonymous      []*transport.Conn // oldest first
}

// clientConnection is one connection and its calls in progress.
type clientConnection struct {
	server    *clientServer
	conn      *transport.Conn
	callLimit int
	handlers  sync.WaitGroup

	mutex sync.Mutex // guards calls
	calls map[uint64]context.CancelFunc
}

func (s *clientServer) serveConnection(conn *transport.Conn) {
	client := &clientConnection{server: s, conn: conn, callLimit: maxCallsPerConnection, calls: make(map[uint64]context.CancelFunc)}
	isAnonymous := !s.machine.IsActiveSubmitter(conn.PeerKey())
	if isAnonymous {
		client.applyAnonymousLimits()
	}
	defer client.handlers.Wait()
	for {
		request := new(wire.ClientRequest)
		if conn.Receive(request) != nil {
			return
		}
		isActive := s.machine.IsActiveSubmitter(conn.PeerKey())
		// A key that has become a submitter's reconnects, to get a submitter's limits.
		if isAnonymous && (isActive || conn.QueuedBytes() > maxAnonymousQueuedBytes) {
			conn.Close()
			return
		}
		if !isAnonymous && !isActive {
			isAnonymous = true
			client.applyAnonymousLimits()
		}
		client.handleRequest(request)
	}
}

// applyAnonymousLimits closes the oldest anonymous connection if there are too
// many. Refusing the newest would let idle connections block an emergency freeze.
func (c *clientConnection) applyAnonymousLimits() {
	s := c.server
	c.callLimit = maxAnonymousCalls
	timer := time.AfterFunc(anonymousLifetime, c.conn.Close)
	context.AfterFunc(c.conn.Context(), func() { timer.Stop() })
	s.anonymousMutex.Lock()
	defer s.anonymousMutex.Unlock()
	s.anonymous = slices.DeleteFunc(s.anonymous, func(conn *transport.Conn) bool { return conn.Context().Err() != nil })
	if len(s.anonymous) == maxAnonymousConnections {
		s.anonymous[0].Close()
		s.anonymous = slices.Delete(s.anonymous, 0, 1)
	}
	s.anonymous = append(s.anonymous, c.conn)
}

func (c *clientConnection) handleRequest(request *wire.ClientRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cancelCall, isOpen := c.calls[request.Id]
	switch {
	case request.GetCancel():
		if isOpen {
			cancelCall()
		}
	case request.GetOrder() != nil:
		if c.server.isCaughtUp() {
			c.server.orderEnvelope(c.conn.PeerKey(), request.GetOrder())
		}
	case request.Body == nil:
		c.answerPing(request.Id)
	case !c.server.isCaughtUp():
		c.sendResponse(request.Id, nil, errNotCaughtUp)
	case isOpen || len(c.calls) >= c.callLimit:
		c.sendResponse(request.Id, nil, errBusy)
	default:
		ctx, cancel := context.WithTimeout(c.conn.Context(), callTimeout)
		c.calls[request.Id] = cancel
		c.handlers.Go(func() {
			defer cancel()
			results, err := c.server.answerRequest(ctx, c.conn.PeerKey(), request)
			c.mutex.Lock()
			delete(c.calls, request.Id)
			c.mutex.Unlock()
			if !errors.Is(ctx.Err(), context.Canceled) {
				c.sendResponse(request.Id, results, err)
			}
		})
	}
}

func (c *clientConnection) answerPing(id uint64) {
	response := &wire.ClientResponse{Id: id, Readiness: c.server.heartbeats.BuildReadiness(c.server.machine, c.conn.PeerKey())}
	if !c.server.isCaughtUp() {
		response.Body = &wire.ClientResponse_Failure{Failure: &wire.Failure{Reason: wire.Failure_REASON_UNAVAILABLE, Detail: errNotCaughtUp.Error()}}
	}
	c.conn.Send(response)
}

func (c *clientConnection) sendResponse(id uint64, results *wire.Results, err error) {
	if err == nil {
		c.conn.Send(&wire.ClientResponse{Id: id, Body: &wire.ClientResponse_Results{Results: results}})
		return
	}
	failure := &wire.Failure{Reason: wire.Failure_REASON_UNAVAILABLE, Detail: strings.ToValidUTF8(err.Error(), "?")}
	switch {
	case errors.Is(err, errBusy), errors.Is(err, mempool.ErrFull):
		failure.Reason = wire.Failure_REASON_BUSY
	case errors.Is(err, errUnknownKey), errors.Is(err, errInvalidInput), errors.Is(err, mempool.ErrNotAdmitted):
		failure.Reason = wire.Failure_REASON_NOT_ADMITTED
	}
	c.server.metrics.failures.WithLabelValues(strings.ToLower(strings.TrimPrefix(failure.Reason.String(), "REASON_"))).Inc()
	c.conn.Send(&wire.ClientResponse{Id: id, Body: &wire.ClientResponse_Failure{Failure: failure}})
}

// reserveCapacity counts a call against the replica's bounds. The caller must call
// release even if there is no room.
func (s *clientServer) reserveCapacity(requestCount, byteCount int) (release func(), hasRoom bool) {
	requests, bytes := s.openRequests.Add(int64(requestCount)), s.openBytes.Add(int64(byteCount))
	return func() {
		s.openRequests.Add(-int64(requestCount))
		s.openBytes.Add(-int64(byteCount))
	}, requests <= maxOpenRequests && bytes <= maxOpenBytes
}
