package epoch

import (
	"log/slog"
	"net"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

func TestMembersConnectBeforeTheEpochRuns(t *testing.T) {
	cluster := protocoltest.NewCluster("example.test/epoch")
	// The last party dials no peer.
	replica := &config.Replica{Membership: cluster.Genesis, Party: 7}
	self, peer := cluster.Genesis.GetParty(7), cluster.Genesis.GetParty(1)
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	identity := assert.RequireValue(transport.NewIdentity(cluster.Secrets(7).ReplicaKey))
	connections := StartConnections(t.Context(), replica, identity, listener, slog.New(slog.DiscardHandler))
	defer connections.Stop()

	dialer := assert.RequireValue(transport.NewIdentity(cluster.Secrets(1).ReplicaKey))
	conn, err := dialer.Dial(t.Context(), transport.Endpoint{Address: listener.Addr().String(), Key: self.ReplicaKey}, transport.LaneConsensus)
	assert.RequireNoError(t, err)
	if !connections.authorizePeer(transport.LaneConsensus, peer.ReplicaKey) || !connections.authorizePeer(transport.LaneSigner, self.SignerKey) {
		t.Error("a peer's replica key or the party's signer key is refused, expected both to be authorized")
	}
	for _, lane := range []transport.Lane{transport.LaneConsensus, transport.LaneSigner, transport.LaneStore} {
		if connections.authorizePeer(lane, peer.SignerKey) {
			t.Errorf("a peer's signer key is authorized for %s, expected a refusal", lane)
		}
	}
	connections.Stop()
	if frame, err := conn.ReceiveFrame(); err == nil {
		t.Errorf("received frame %x after Stop, expected the connection to end", frame)
	}
}
