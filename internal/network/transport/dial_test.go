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
