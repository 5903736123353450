package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/health"
)

// server is the state of one call of Serve.
type server struct {
	identity        *Identity
	config          *tls.Config
	logger          *slog.Logger
	handle          func(*Conn)
	handshakes      handshakeTable
	accepted        acceptedTable
	versionWarnings rate.Sometimes

	mutex sync.Mutex // guards conns
	conns map[joinToken]*Conn
}

// Serve accepts connections until ctx ends. It calls handle in a new goroutine
// for each connection that authorize admits, and closes the connection when
// handle returns. Serve closes listener and waits for the handlers.
func (i *Identity) Serve(ctx context.Context, listener net.Listener, logger *slog.Logger, authorize Authorizer, handle func(*Conn)) {
	offered := []Lane{laneStripe}
	for lane := range lanes {
		offered = append(offered, lane)
	}
	s := &server{
		identity: i, logger: logger, handle: handle, conns: make(map[joinToken]*Conn),
		handshakes:      handshakeTable{counts: make(map[netip.Prefix]int)},
		accepted:        acceptedTable{conns: make(map[acceptedKey][]*Conn)},
		versionWarnings: rate.Sometimes{Interval: versionWarningInterval},
		config: i.newTLSConfig(offered, func(lane Lane, peerKey ed25519.PublicKey) bool {
			return lane == laneStripe || authorize(lane, peerKey) // A stripe needs a join token.
		}),
	}
	s.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s.warnOfUnknownVersion(hello)
		return i.checkEpoch(hello)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		tcpConn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logger.Warn("accept failed", "error", err)
			time.Sleep(health.RetryInterval)
			continue
		}
		s.handshakes.addConnection(tcpConn)
		handlers.Go(func() {
			if err := s.serveSocket(ctx, tcpConn); err != nil {
				_ = tcpConn.Close()
				logger.Debug("handshake failed", "address", tcpConn.RemoteAddr().String(), "error", err)
			}
		})
	}
}

// serveSocket makes tcpConn a stripe of a new or an existing Conn, or returns an error.
func (s *server) serveSocket(ctx context.Context, tcpConn net.Conn) error {
	accepted := &stripe{socket: newSocket(tcpConn)}
	accepted.tlsConn = tls.Server(accepted.socket, s.config)
	leaveHandshakes := sync.OnceFunc(func() { s.handshakes.removeConnection(tcpConn) })
	defer leaveHandshakes()
	// After a pause, the backlog has every dial that has timed out meanwhile.
	if accepted.socket.getSendState().isClosedByPeer {
		return errors.New("the dialer has closed the connection")
	}
	token, err := s.completeHandshake(ctx, accepted)
	if err != nil {
		return err
	}
	if accepted.getLane() == laneStripe {
		s.mutex.Lock()
		conn := s.conns[token]
		s.mutex.Unlock()
		if conn == nil || !conn.peerKey.Equal(accepted.getPeerKey()) {
			return errors.New("join token names no connection of the peer")
		}
		conn.addStripe(accepted)
		return nil
	}
	accepted.socket.enableReadBuffer()
	conn := s.identity.newConn(ctx, accepted, nil)
	conn.leaveHandshakes = leaveHandshakes
	conn.collectsFrames.Store(conn.lane == LaneSigner)
	defer conn.Close()
	if lanes[conn.lane].maxConnectionsPerKey > 0 {
		s.accepted.addConnection(conn)
		defer s.accepted.removeConnection(conn)
		leaveHandshakes()
	}
	s.mutex.Lock()
	s.conns[token] = conn
	s.mutex.Unlock()
	s.handle(conn)
	s.mutex.Lock()
	delete(s.conns, token)
	s.mutex.Unlock()
	return nil
}

// completeHandshake returns the token of the Conn that accepted starts or joins.
func (s *server) completeHandshake(ctx context.Context, accepted *stripe) (token joinToken, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, accepted.closeSocket)()
	if err := accepted.tlsConn.Handshake(); err != nil {
		return token, err
	}
	if accepted.getLane() != laneStripe {
		return accepted.exportJoinToken()
	}
	_, err = io.ReadFull(accepted.tlsConn, token[:])
	return token, err
}
