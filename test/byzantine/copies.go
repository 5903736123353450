package byzantine

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// SubmitProposalCopy wraps the body of an approved proposal in a new envelope that expires
// after lifetime, and sends it to one party as a client without a key. It returns the
// party's failure, or nil if the party answered with an outcome.
func SubmitProposalCopy(ctx context.Context, membership *protocol.Membership, id protocol.PartyID, body []byte, lifetime time.Duration) (*wire.Failure, error) {
	identity, err := epochs.NewAnonymousIdentity()
	if err != nil {
		return nil, err
	}
	party := membership.GetParty(id)
	conn, err := identity.BindToEpoch(membership.Epoch, nil).Dial(ctx, transport.Endpoint{Address: party.Address, Key: party.ReplicaKey}, transport.LaneClient)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	envelope := protocol.WrapBody(protocol.KindGovernance, time.Now().Add(lifetime), body)
	conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: 1, Envelope: envelope}}})
	var response wire.ClientResponse
	err = conn.Receive(&response)
	return response.GetFailure(), err
}
