package blocksync

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

func (c testChain) GetHeight() uint64 { return uint64(len(c)) }

func (c testChain) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	return protocol.FinalizedBlock{Block: c[height-1]}, nil
}

func TestPeerHasOneConnection(t *testing.T) {
	key := protocoltest.DeriveKey("sync")
	identity, err := transport.NewIdentity(key)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(newTestChain(3, 1))
	go identity.Serve(t.Context(), listener, slog.New(slog.DiscardHandler),
		func(transport.Lane, ed25519.PublicKey) bool { return true },
		func(conn *transport.Conn) { server.Serve(conn, 2) })
	requestBlocks := func(conn *transport.Conn) error {
		conn.Send(&wire.SyncRequest{FromHeight: 1})
		return conn.Receive(new(wire.SyncResponse))
	}

	var conns [2]*transport.Conn
	for i := range conns {
		endpoint := transport.Endpoint{Address: listener.Addr().String(), Key: protocoltest.GetPublicKey(key)}
		if conns[i], err = identity.Dial(t.Context(), endpoint, transport.LaneSync); err != nil {
			t.Fatal(err)
		}
		if err := requestBlocks(conns[i]); err != nil {
			t.Fatal(err)
		}
	}
	if requestBlocks(conns[0]) == nil {
		t.Error("the server answered on a connection that a newer one replaces")
	}
}
