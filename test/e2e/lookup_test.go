package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

// readMessageFromParty looks up requestID at party id alone. The SDK would choose its own source.
func readMessageFromParty(t *testing.T, running *cluster.Cluster, id protocol.PartyID, requestID string) (message []byte) {
	t.Helper()
	gatewayConfig, err := config.LoadGateway(running.Manifest.Gateway.ConfigFile)
	cluster.RequireNoError(t, err)
	key, party := gateway.NewClientConfig(gatewayConfig).SubmitterKey, running.Genesis.GetParty(id)
	identity, err := transport.NewIdentity(key)
	cluster.RequireNoError(t, err)
	cluster.WaitUntil(t, "the message from "+id.String(), func() error {
		conn, err := identity.Dial(t.Context(), transport.Endpoint{Address: party.Address, Key: party.ReplicaKey}, transport.LaneClient)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer time.AfterFunc(cluster.Timeout, conn.Close).Stop()
		builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, devnet.SubmitterID)
		builder.AddRequest(requestID, "", nil)
		envelope := builder.Sign(running.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), key)
		conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: 1, Envelope: envelope}}})
		conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: &wire.Job{SubmissionId: 1, Kind: wire.Job_KIND_READ, Positions: []uint32{0}}}})
		response := new(wire.ClientResponse)
		for response.GetResult() == nil {
			if err := conn.Receive(response); err != nil {
				return err
			}
		}
		if len(response.GetResult().Messages) != 1 {
			return fmt.Errorf("the response is %v, expected one message", response)
		}
		message = response.GetResult().Messages[0]
		return nil
	})
	return message
}
