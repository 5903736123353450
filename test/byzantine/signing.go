package byzantine

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/frost/curve"
	"github.com/purlane/custody/internal/transport"
	"github.com/purlane/custody/internal/wire"
)

// signingLink misbehaves on one connection between a coordinator and a relay.
type signingLink struct {
	*Proxy
	*link
}

// rewriteEvent acts as a lying signer towards another party's coordinator.
func (s signingLink) rewriteEvent(event *wire.SigningEvent) bool {
	if commitments := event.GetCommitments(); commitments != nil && s.act(SendSmallOrderCommitments) {
		orderFour := curve.Affine{} // (sqrt(-1), 0)
		copy(orderFour[:], squareRootOfMinusOne)
		copy(commitments.Commitments, orderFour[:])
	}
	response := event.GetResponse()
	switch {
	case len(response.GetShares()) == 0:
	case s.act(SendBadShares):
		response.Shares[0] ^= 1
	case s.act(WithholdShares):
		return false
	case s.act(SignLate):
		time.AfterFunc(13*time.Millisecond+s.config.RoundTrip/2, func() { s.outer.Send(event) })
		return false
	}
	return true
}

// squareRootOfMinusOne is 2^((p-1)/4) mod p for p = 2^255 - 19, little-endian.
var squareRootOfMinusOne = []byte("\xb0\xa0\x0e\x4a\x27\x1b\xee\xc4\x78\xe4\x2f\xad\x06\x18\x43\x2f\xa7\xd7\xfb\x3d\x99\x00\x4d\x2b\x0b\xdf\xc1\x4f\x80\x24\x83\x2b")

// rewriteRequest acts as a lying coordinator towards another party's relay.
func (s signingLink) rewriteRequest(request *wire.SigningRequest) bool {
	switch {
	case len(request.Indexes) > 0 && s.act(ReplayCommitments):
		// Each of three requests would give a share on the same nonces.
		for shift := range uint64(2) {
			s.outer.Send(request)
			request.Indexes = slices.Clone(request.Indexes)
			for i := range request.Indexes {
				request.Indexes[i] -= 1 + shift
			}
		}
	case s.act(RequestUnlogged):
		s.forgeRequest(request)
	}
	return true
}

func (s signingLink) forgeRequest(request *wire.SigningRequest) {
	choice := request.FirstSequence % 3
	if choice == 0 || len(request.Indexes) == 0 {
		forged := proto.CloneOf(request.Checkpoint)
		forged.Root = falseRoot[:]
		forged.Cosignatures = slices.Repeat([]*wire.Cosignature{s.cosignFalseRoot(forged.Size)}, len(forged.Cosignatures))
		request.Checkpoint = forged
		return
	}
	for i := range request.Indexes {
		request.Indexes[i] = uint64(i) // The genesis entry and the ceremonies.
		if choice == 2 {
			request.Indexes[i] += request.Checkpoint.Size
		}
	}
}

// drainCallCount is the number of old envelopes that are being signed at all times.
const drainCallCount = 64

// drainPools submits answered envelopes to the party's own replica again, whose
// coordinator then asks the other parties for valid shares on old entries.
func (p *Proxy) drainPools(ctx context.Context) {
	p.identities[string(p.submitterKey)].Maintain(ctx, p.getInnerEndpoint(), transport.LaneClient, p.logger, func(conn *transport.Conn) {
		slots := make(chan struct{}, drainCallCount)
		go func() {
			for conn.Receive(new(wire.ClientResponse)) == nil {
				<-slots
			}
		}()
		for id := uint64(0); conn.Context().Err() == nil; id++ {
			envelope := p.lastSubmit.Load()
			if envelope == nil || !p.act(DrainPools) {
				time.Sleep(20 * time.Millisecond)
				continue
			}
			select {
			case slots <- struct{}{}:
				conn.Send(&wire.ClientRequest{Id: id, Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{Envelope: *envelope}}})
			case <-conn.Context().Done():
			}
		}
	})
}
