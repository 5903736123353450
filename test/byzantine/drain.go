package byzantine

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

// drainJobSize is the number of nonces that one draining request consumes.
const drainJobSize = 64

// poolDrain is the state of the one pool of a signingLink.
type poolDrain struct {
	mutex sync.Mutex // guards the fields below
	// template is nil until the proxy takes over the pool from its replica.
	template *wire.SigningRequest
	// The nonces from next up to end are announced and unused.
	next, end    uint64
	deletedCount int
}

// interceptRequest reports whether the proxy has taken over the pool. It does
// so at the replica's first request after DrainPools is enabled.
func (s *signingLink) interceptRequest(request *wire.SigningRequest) bool {
	s.drain.mutex.Lock()
	defer s.drain.mutex.Unlock()
	if s.drain.template == nil {
		if s.config.Liars.Members()[0] != s.replica.Party || !s.isEnabled(DrainPools) {
			return false
		}
		s.drain.next = request.FirstSequence
		s.drain.template = &wire.SigningRequest{PoolId: request.PoolId, Signers: request.Signers, Checkpoint: request.Checkpoint}
		for index := range uint64(drainJobSize) {
			s.drain.template.Indexes = append(s.drain.template.Indexes, max(request.Checkpoint.Size, drainJobSize)-drainJobSize+index)
		}
	}
	s.consumeNonces()
	return true
}

// interceptEvent reports whether event belongs to a pool that the proxy has taken over.
func (s *signingLink) interceptEvent(event *wire.SigningEvent) bool {
	s.drain.mutex.Lock()
	defer s.drain.mutex.Unlock()
	if announced := event.GetCommitments(); announced != nil {
		s.drain.end = announced.FirstSequence + uint64(len(announced.Commitments)/frost.CommitmentSize)
	}
	if s.drain.template == nil {
		return false
	}
	if event.GetResponse().GetRefusal() != "" {
		if s.drain.deletedCount += drainJobSize; s.drain.deletedCount%wire.PoolCapacity == 0 {
			s.countEvent(DrainedPool)
		}
	}
	s.consumeNonces()
	return true
}

// consumeNonces sends requests without a signing package for all announced
// nonces. After DrainPools it ends the connection, so the replica gets a new pool.
func (s *signingLink) consumeNonces() {
	if !s.isEnabled(DrainPools) {
		s.outer.Close()
		return
	}
	for ; s.drain.next+drainJobSize <= s.drain.end; s.drain.next += drainJobSize {
		s.drain.template.FirstSequence = s.drain.next
		s.outer.Send(s.drain.template)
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
