package byzantine

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/network/wire"
)

// signingLink misbehaves on one connection between a coordinator and a relay.
type signingLink struct {
	*Proxy
	*link
	drain poolDrain
	// forgedSequences holds the first sequence number of each unanswered forged request.
	forgedSequences sync.Map
}

// rewriteEvent acts as a lying signer towards another party's coordinator.
func (s *signingLink) rewriteEvent(event *wire.SigningEvent) bool {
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
		// The hedge starts at least 15 ms and half a round trip after the other shares.
		time.AfterFunc(13*time.Millisecond+s.config.RoundTrip/2, func() { s.outer.Send(event) })
		return false
	}
	return true
}

// squareRootOfMinusOne is 2^((p-1)/4) mod p for p = 2^255 - 19, little-endian.
var squareRootOfMinusOne = []byte("\xb0\xa0\x0e\x4a\x27\x1b\xee\xc4\x78\xe4\x2f\xad\x06\x18\x43\x2f\xa7\xd7\xfb\x3d\x99\x00\x4d\x2b\x0b\xdf\xc1\x4f\x80\x24\x83\x2b")

// rewriteRequest acts as a lying coordinator towards another party's relay.
func (s *signingLink) rewriteRequest(request *wire.SigningRequest) bool {
	switch {
	case s.interceptRequest(request):
		return false
	case len(request.Indexes) > 0 && s.act(ReplayCommitments):
		// Each of three requests would give a share on the same nonces.
		for shift := range uint64(2) {
			s.outer.Send(request)
			forgePackage(request)
			request.Indexes = slices.Clone(request.Indexes)
			for i := range request.Indexes {
				request.Indexes[i] -= 1 + shift
			}
		}
	case s.act(RequestUnlogged):
		s.forgeRequest(request)
		forgePackage(request)
		s.forgedSequences.Store(request.FirstSequence, true)
	}
	return true
}

// forgePackage sets every point of the signing package to the identity. Such a
// package is valid for any message, so only the gate or the pool can refuse it.
func forgePackage(request *wire.SigningRequest) {
	identity := curve.Affine{32: 1}
	request.SigningPackage = slices.Repeat(identity[:], len(request.SigningPackage)/curve.AffineSize)
}

// observeEvent sees what another party's relay sends to the lying coordinator.
func (s *signingLink) observeEvent(event *wire.SigningEvent) bool {
	if response := event.GetResponse(); response != nil {
		if _, isForged := s.forgedSequences.LoadAndDelete(response.FirstSequence); isForged && len(response.Shares) > 0 {
			s.countEvent(SignedForgedJob)
		} else if isForged {
			s.countEvent(RefusedForgedJob)
		}
	}
	return !s.interceptEvent(event)
}

func (s *signingLink) forgeRequest(request *wire.SigningRequest) {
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
