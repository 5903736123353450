package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/test/assert"
)

// A replica of an earlier release closes the connection without a refusal.
func TestRefusedClientRedialsWithIncreasingDelays(t *testing.T) {
	t.Parallel()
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

func TestRefusedClientRedialsAfterTheStatedDelay(t *testing.T) {
	const dialCount, delay = 3, 400 * time.Millisecond
	endpoint := startServer(t, func(conn *Conn) { conn.Refuse(&Refusal{CauseTooManyClients, delay}) })
	identity, _ := newTestIdentity(t, "client")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTime, count := time.Now(), 0
	identity.Maintain(ctx, endpoint, LaneClient, slog.New(slog.DiscardHandler), func(conn *Conn) {
		echoFrames(conn)
		if count++; count == dialCount {
			cancel()
		}
	})
	if duration := time.Since(startTime); duration < (dialCount-1)*delay {
		t.Errorf("%d refused dials took %s, expected at least %s", dialCount, duration, (dialCount-1)*delay)
	}
}

func TestRefusalReachesADialerThatKeepsSending(t *testing.T) {
	sent := Refusal{CauseNoSocket, time.Hour}
	conn := assert.RequireValue(dialAs(t, "client", startServer(t, func(conn *Conn) { conn.Refuse(&sent) }), LaneClient))
	for range 4 {
		assert.RequireNoError(t, conn.SendFrameWait(make([]byte, 1<<20)))
	}
	_, err := conn.ReceiveFrame()
	if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || *refusal != (Refusal{CauseNoSocket, MaxRedialDelay}) {
		t.Errorf("got the error %#v, expected cause %d and the delay %s", err, CauseNoSocket, MaxRedialDelay)
	}
}

// A keepalive is due during the wait, and cannot be written after the refusal.
func TestRefusedConnectionOutlastsAKeepalive(t *testing.T) {
	t.Parallel()
	durations := make(chan time.Duration, 1)
	endpoint := startServer(t, func(conn *Conn) {
		startTime := time.Now()
		conn.Refuse(&Refusal{Cause: CauseNoSocket})
		durations <- time.Since(startTime)
	})
	identity, _ := newTestIdentity(t, "client")
	defer assert.RequireValue(identity.dialStripe(t.Context(), endpoint, LaneClient)).closeSocket()
	if duration := <-durations; duration < health.ResponseTimeout {
		t.Errorf("the listener closed the socket after %s, expected it to wait %s for the dialer", duration, health.ResponseTimeout)
	}
}

func TestListenerCannotDelayARedialBeyondTheLimit(t *testing.T) {
	if delay := decodeRefusal(0x1ffff).RedialDelay; delay != MaxRedialDelay {
		t.Errorf("the delay is %s, expected %s", delay, MaxRedialDelay)
	}
}
