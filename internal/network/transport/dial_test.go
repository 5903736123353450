package transport

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestMaintainDialsFallbackAddress(t *testing.T) {
	// The obsolete address accepts connections, so that no other test can get its port.
	obsolete := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer obsolete.Close()
	go func() {
		for conn, err := obsolete.Accept(); err == nil; conn, err = obsolete.Accept() {
			_ = conn.Close()
		}
	}()
	endpoint := startServer(t, echoFrames)
	endpoint.Address, endpoint.FallbackAddress = obsolete.Addr().String(), endpoint.Address
	identity, _ := newTestIdentity(t, "client")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	isConnected := false
	identity.Maintain(ctx, endpoint, LaneClient, slog.New(slog.DiscardHandler), func(*Conn) {
		isConnected = true
		cancel()
	})
	if !isConnected {
		t.Error("Maintain did not connect to FallbackAddress")
	}
}

// On the store lane, the goroutine that sends the keepalives reads the connection's role. Nothing
// here synchronizes with it before its first one, so the race detector reports a role that is set late.
func TestDialerRoleIsSetBeforeTheFirstKeepalive(t *testing.T) {
	endpoint := startServer(t, func(conn *Conn) {
		connectedAt := conn.lastReadAt.Load()
		go echoFrames(conn)
		for conn.lastReadAt.Load() == connectedAt && conn.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		conn.SendFrame([]byte("keepalive"))
		<-conn.Context().Done()
	})
	conn := assert.RequireValue(dialAs(t, "client", endpoint, LaneStore))
	// A call of conn before the keepalive would take its mutex, and could so order the two accesses.
	time.Sleep(keepaliveInterval)
	if frame, err := conn.ReceiveFrame(); string(frame) != "keepalive" {
		t.Errorf("got frame %q and error %v, expected the listener's report of a keepalive", frame, err)
	}
}
