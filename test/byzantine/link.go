package byzantine

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// link joins a connection to the party's replica with one to the outside.
type link struct {
	// peer is 0 for a client or the party's signer.
	peer              protocol.PartyID
	inner, outer      *transport.Conn
	isDialedByReplica bool
}

// rewriter returns the frame to forward in place of frame, or nil for none. It
// may also send frames of its own.
type rewriter func(frame []byte) []byte

func forwardUnchanged(frame []byte) []byte { return frame }

// rewriteMessage returns a rewriter that lets edit change each decoded message.
// The message is dropped if edit returns false.
func rewriteMessage[T any, P interface {
	*T
	proto.Message
}](edit func(P) bool) rewriter {
	return func(frame []byte) []byte {
		message := P(new(T))
		if proto.Unmarshal(frame, message) != nil || !edit(message) {
			return nil
		}
		return transport.Marshal(message)
	}
}

// getRewriters returns the rewriters of the frames from and to the replica.
func (p *Proxy) getRewriters(l *link) (outbound, inbound rewriter) {
	switch l.inner.GetLane() {
	case transport.LaneConsensus:
		consensusLink := &consensusLink{Proxy: p, link: l}
		return consensusLink.rewriteOutbound, consensusLink.observeInbound
	case transport.LaneControl:
		return rewriteMessage(p.rewriteControl), rewriteMessage(func(message *wire.Control) bool {
			p.answerMatchQueries(l, message)
			return p.answerQueries(l.peer, message)
		})
	case transport.LaneEnvelopes:
		return func(frame []byte) []byte { return p.rewriteEnvelope(l, frame) }, forwardUnchanged
	case transport.LaneStore:
		if !l.isDialedByReplica {
			return rewriteMessage(p.rewriteStoreResponse), forwardUnchanged
		}
		return forwardUnchanged, p.dropFloodResponse
	case transport.LaneEpochs:
		if !l.isDialedByReplica && p.recordAction(WithholdEpochProofs) {
			return func([]byte) []byte { return nil }, forwardUnchanged
		}
	case transport.LaneSigning:
		signingLink := &signingLink{Proxy: p, link: l}
		if l.isDialedByReplica {
			return rewriteMessage(signingLink.rewriteRequest), rewriteMessage(signingLink.observeResponse)
		}
		return rewriteMessage(func(response *wire.ClientResponse) bool { return p.rewriteSignerResponse(l, response) }), forwardUnchanged
	case transport.LaneSigner:
		signerLink := newSignerLink(p, l)
		return signerLink.rewriteOutbound, signerLink.rewriteInbound
	case transport.LaneClient:
		clientLink := &clientLink{Proxy: p, link: l}
		return rewriteMessage(clientLink.rewriteResponse), rewriteMessage(clientLink.rewriteRequest)
	}
	return forwardUnchanged, forwardUnchanged
}

func (p *Proxy) serveLink(l *link) {
	p.linkMutex.Lock()
	p.links[l] = true
	p.linkMutex.Unlock()
	outbound, inbound := p.getRewriters(l)
	var pumps sync.WaitGroup
	pumps.Go(func() { pumpFrames(l.inner, l.outer, outbound) })
	pumpFrames(l.outer, l.inner, inbound)
	pumps.Wait()
	p.linkMutex.Lock()
	delete(p.links, l)
	p.linkMutex.Unlock()
}

func pumpFrames(from, to *transport.Conn, rewrite rewriter) {
	defer to.Close()
	defer from.Close()
	for {
		frame, err := from.ReceiveFrame()
		if err != nil {
			return
		}
		frame = rewrite(frame)
		if frame != nil && to.SendFrameWait(frame) != nil {
			return
		}
	}
}

// listPeerLinks returns the links of lane that lead to other replicas.
func (p *Proxy) listPeerLinks(lane transport.Lane) []*link {
	p.linkMutex.Lock()
	defer p.linkMutex.Unlock()
	var links []*link
	for l := range p.links {
		if l.peer != 0 && l.outer.GetLane() == lane {
			links = append(links, l)
		}
	}
	return links
}
