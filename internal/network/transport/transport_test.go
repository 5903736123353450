package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol/protocoltest"
)

func newTestIdentity(t testing.TB, label string) (*Identity, ed25519.PublicKey) {
	key := protocoltest.DeriveKey(label)
	identity, err := NewIdentity(key)
	if err != nil {
		t.Fatal(err)
	}
	return identity, protocoltest.GetPublicKey(key)
}

func startServer(t testing.TB, handle func(*Conn)) Endpoint { return startDistantServer(t, 0, handle) }

// startDistantServer admits only the key "client", and not on LaneSigner.
func startDistantServer(t testing.TB, roundTrip time.Duration, handle func(*Conn)) Endpoint {
	identity, serverKey := newTestIdentity(t, "server")
	identity.measureRoundTrip = func(*socket) time.Duration { return roundTrip }
	_, clientKey := newTestIdentity(t, "client")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	authorize := func(lane Lane, peerKey ed25519.PublicKey) bool {
		return lane != LaneSigner && peerKey.Equal(clientKey)
	}
	go identity.Serve(t.Context(), listener, slog.New(slog.DiscardHandler), authorize, handle)
	return Endpoint{Address: listener.Addr().String(), Key: serverKey}
}

func echoFrames(conn *Conn) {
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return
		}
		conn.SendFrame(frame)
	}
}

func dialAs(t testing.TB, label string, endpoint Endpoint, lane Lane) (*Conn, error) {
	identity, _ := newTestIdentity(t, label)
	return identity.Dial(t.Context(), endpoint, lane)
}

func TestFramesArriveInOrder(t *testing.T) {
	conn, err := dialAs(t, "client", startServer(t, echoFrames), LaneControl)
	if err != nil {
		t.Fatal(err)
	}
	sizes := []int{0, 1, 70_000, LaneControl.GetMaxFrameSize(), 3}
	for _, size := range sizes {
		conn.SendFrame(bytes.Repeat([]byte{byte(size)}, size))
	}
	for _, size := range sizes {
		if frame, err := conn.ReceiveFrame(); err != nil || !bytes.Equal(frame, bytes.Repeat([]byte{byte(size)}, size)) {
			t.Fatalf("got %d bytes and error %v, expected %d bytes", len(frame), err, size)
		}
	}
}

func TestUnauthorizedPeersAreRefused(t *testing.T) {
	endpoint := startServer(t, echoFrames)
	_, otherKey := newTestIdentity(t, "other")
	if _, err := dialAs(t, "client", Endpoint{Address: endpoint.Address, Key: otherKey}, LaneControl); err == nil {
		t.Error("the client accepted a server with another key")
	}
	for label, lane := range map[string]Lane{"other": LaneControl, "client": LaneSigner} {
		// In TLS 1.3 the client learns of its refusal at its first read.
		conn, err := dialAs(t, label, endpoint, lane)
		if err == nil {
			conn.SendFrame([]byte("frame"))
			_, err = conn.ReceiveFrame()
		}
		if err == nil {
			t.Errorf("the server answered key %q on %s", label, lane)
		}
	}
}

func TestPeerThatDoesNotReadIsDisconnected(t *testing.T) {
	conn, err := dialAs(t, "client", startServer(t, func(conn *Conn) { <-conn.Context().Done() }), LaneControl)
	if err != nil {
		t.Fatal(err)
	}
	frame := make([]byte, LaneControl.GetMaxFrameSize())
	for range 4096 {
		conn.SendFrame(frame)
	}
	if cause := context.Cause(conn.Context()); !errors.Is(cause, ErrQueueFull) {
		t.Errorf("the connection's cause is %v, expected %v", cause, ErrQueueFull)
	}
}
