package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// maxConcurrentJoins bounds the handshakes of one connection's stripes.
	maxConcurrentJoins = 16
	maxJoinAttempts    = 5
	// A redial follows after 1/outageDivisor of the outage so far, which is a small part
	// of the time that a peer needs to catch up after that outage.
	outageDivisor = 64
	// A replica of the previous release refuses a client without a Refusal, by closing its connection before the first byte. Each
	// repetition adds refusalDelayStep to the redial delay, or the handshakes of excess clients would keep the others from reconnecting.
	refusalDelayStep = 100 * time.Millisecond
)

var errStripeRefused = errors.New("the listener has no socket for another stripe")

// Endpoint is a listener's address and its pinned key.
type Endpoint struct {
	Address string
	// FallbackAddress, unless it is empty, is dialed by Maintain whenever Address fails, and vice versa.
	FallbackAddress string
	Key             ed25519.PublicKey
	// AcceptsAnyKey is for a dialer that sends no secret and verifies all that it receives.
	AcceptsAnyKey bool
}

// A Connector opens a socket to address.
type Connector func(ctx context.Context, address string) (net.Conn, error)

// Dial connects to endpoint on lane. The connection ends with ctx.
func (i *Identity) Dial(ctx context.Context, endpoint Endpoint, lane Lane) (_ *Conn, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("dial %s on %s: %w", endpoint.Address, lane, err)
		}
	}()
	first, err := i.dialStripe(ctx, endpoint, lane)
	if err != nil {
		return nil, err
	}
	token, err := first.exportJoinToken()
	if err != nil {
		first.closeSocket()
		return nil, err
	}
	first.socket.enableReadBuffer()
	return i.newConn(ctx, first, func(conn *Conn) { i.joinStripes(conn, endpoint, token) }), nil
}

func (i *Identity) dialStripe(ctx context.Context, endpoint Endpoint, lane Lane) (*stripe, error) {
	handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tcpConn, err := i.Connect(handshakeCtx, endpoint.Address)
	if err != nil {
		return nil, err
	}
	s := &stripe{socket: newSocket(tcpConn)}
	s.tlsConn = tls.Client(s.socket, i.newTLSConfig([]Lane{lane}, func(_ Lane, peerKey ed25519.PublicKey) bool {
		return endpoint.AcceptsAnyKey || peerKey.Equal(endpoint.Key)
	}))
	if err := s.tlsConn.HandshakeContext(handshakeCtx); err != nil {
		s.closeSocket()
		if i.onRefusal != nil && handshakeCtx.Err() == nil && lane != LaneEpochs && lane != laneStripe {
			i.onRefusal(ctx, endpoint.Address)
		}
		return nil, err
	}
	return s, nil
}

// connectTCP starts another attempt every health.RetryInterval and returns the first
// result, because the kernel repeats a lost SYN only after a second.
func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithTimeout(ctx, health.ResponseTimeout)
	defer cancel()
	results := make(chan result)
	for {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			select {
			case results <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(health.RetryInterval):
		}
	}
}

// joinStripes adds stripes to conn, which works without those that fail to join.
func (i *Identity) joinStripes(conn *Conn, endpoint Endpoint, token joinToken) {
	var joins errgroup.Group
	var isRefused atomic.Bool
	joins.SetLimit(maxConcurrentJoins)
	for range conn.lane.getStripeCount(conn.roundTrip) - 1 {
		if isRefused.Load() {
			return
		}
		joins.Go(func() (err error) {
			backoff := wait.Backoff{Min: health.RetryInterval, Max: idleTimeout}
			for range maxJoinAttempts {
				err = i.joinStripe(conn, endpoint, token)
				if errors.Is(err, errStripeRefused) {
					isRefused.Store(true)
				}
				if err == nil || isRefused.Load() || backoff.Sleep(conn.ctx) != nil {
					break
				}
			}
			return err
		})
	}
}

func (i *Identity) joinStripe(conn *Conn, endpoint Endpoint, token joinToken) error {
	s, err := i.dialStripe(conn.ctx, endpoint, laneStripe)
	if err != nil {
		return err
	}
	// The confirmation has no timeout, since the listener may already use the stripe.
	defer context.AfterFunc(conn.ctx, s.closeSocket)()
	if _, err = s.tlsConn.Write(token[:]); err == nil {
		err = s.readHeader()
	}
	if err == nil && s.sequence == refusalSequence {
		err = errStripeRefused
	}
	if err != nil {
		s.closeSocket()
		return err
	}
	conn.addStripe(s)
	return nil
}

// Maintain keeps one connection to endpoint until ctx ends. It calls handle for
// each new connection, closes the connection when handle returns, and redials.
// handle must keep receiving, since that is what detects a dead peer.
func (i *Identity) Maintain(ctx context.Context, endpoint Endpoint, lane Lane, logger *slog.Logger, handle func(*Conn)) {
	outageStart := time.Now()
	unansweredCount := 0
	for ctx.Err() == nil {
		startTime := time.Now()
		conn, err := i.Dial(ctx, endpoint, lane)
		isConnected := err == nil
		if isConnected {
			connectedAt := conn.lastReadAt.Load()
			handle(conn)
			conn.Close()
			err = context.Cause(conn.Context())
			if lane == LaneClient && conn.lastReadAt.Load() == connectedAt {
				unansweredCount++
			} else {
				unansweredCount = 0
			}
		}
		logger.Debug("no connection", "address", endpoint.Address, "lane", lane, "error", err)
		if !isConnected && endpoint.FallbackAddress != "" {
			endpoint.Address, endpoint.FallbackAddress = endpoint.FallbackAddress, endpoint.Address
		}
		if time.Since(startTime) > time.Second {
			outageStart = time.Now()
		}
		delay := max(getRedialDelay(time.Since(outageStart)), min(time.Duration(unansweredCount-1)*refusalDelayStep, MaxRedialDelay))
		if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
			delay = max(refusal.RedialDelay, health.MinRetryDelay)
		}
		_ = wait.SleepFor(ctx, delay)
	}
}

func getRedialDelay(outage time.Duration) time.Duration {
	return min(max(outage/outageDivisor, health.MinRetryDelay), health.RetryInterval)
}
