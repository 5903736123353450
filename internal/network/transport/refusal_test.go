package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestRefusedClientRedialsWithIncreasingDelays(t *testing.T) {
	const dialCount, minDuration = 7, 1500 * time.Millisecond
	identity, key := newTestIdentity(t, "client")
	config := identity.newTLSConfig([]Lane{LaneClient}, func(Lane, ed25519.PublicKey) bool { return true })
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		for tcpConn, err := listener.Accept(); err == nil; tcpConn, err = listener.Accept() {
			_ = tls.Server(tcpConn, config).Handshake()
			_ = tcpConn.Close()
		}
	}()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTime, count := time.Now(), 0
	identity.Maintain(ctx, Endpoint{Address: listener.Addr().String(), Key: key}, LaneClient, slog.New(slog.DiscardHandler), func(conn *Conn) {
		echoFrames(conn)
		if count++; count == dialCount {
			cancel()
		}
	})
	if duration := time.Since(startTime); duration < minDuration {
		t.Errorf("%d refused dials took %s, expected at least %s", dialCount, duration, minDuration)
	}
}
