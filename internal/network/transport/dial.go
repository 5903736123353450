package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"time"
)

const (
	handshakeTimeout = 2 * time.Second
	minRedialDelay   = 20 * time.Millisecond
	maxRedialDelay   = 250 * time.Millisecond
)

// Endpoint is a listener's address and its pinned key.
type Endpoint struct {
	Address string
	Key     ed25519.PublicKey
}

// Dial connects to endpoint on lane. The connection ends with ctx.
func (i *Identity) Dial(ctx context.Context, endpoint Endpoint, lane Lane) (*Conn, error) {
	dialer := tls.Dialer{Config: i.newTLSConfig([]Lane{lane}, func(_ Lane, peerKey ed25519.PublicKey) bool {
		return peerKey.Equal(endpoint.Key)
	})}
	dialCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dialer.DialContext(dialCtx, "tcp", endpoint.Address)
	if err != nil {
		return nil, fmt.Errorf("dial %s on %s: %w", endpoint.Address, lane, err)
	}
	return newConn(ctx, conn.(*tls.Conn)), nil
}

// Maintain keeps one connection to endpoint until ctx ends. It calls handle for
// each new connection, closes the connection when handle returns, and redials.
// handle must keep receiving, since that is what detects a dead peer.
func (i *Identity) Maintain(ctx context.Context, endpoint Endpoint, lane Lane, logger *slog.Logger, handle func(*Conn)) {
	delay := minRedialDelay
	for ctx.Err() == nil {
		start := time.Now()
		conn, err := i.Dial(ctx, endpoint, lane)
		if err == nil {
			handle(conn)
			conn.Close()
			err = context.Cause(conn.Context())
		}
		logger.Debug("no connection", "address", endpoint.Address, "lane", lane, "error", err)
		if time.Since(start) > time.Second {
			delay = minRedialDelay
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		delay = min(2*delay, maxRedialDelay)
	}
}
