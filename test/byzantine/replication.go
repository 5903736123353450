package byzantine

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/tlog/cosign"
)

// falseRoot is the root that both faulty parties cosign for every size.
var falseRoot = [32]byte{0: 0xf0, 31: 0x0f}

func (p *Proxy) cosignFalseRoot(size uint64) *wire.Cosignature {
	return cosignFalseRootAs(p.replica, size)
}

func cosignFalseRootAs(faulty *config.Replica, size uint64) *wire.Cosignature {
	return cosign.Sign(faulty.Membership, faulty.Party, faulty.CosignerKey, size, falseRoot, uint64(time.Now().Unix()))
}

func (p *Proxy) rewriteControl(message *wire.Control) bool {
	if p.isEnabled(StarveParties) || len(message.Cosignatures) > 0 && p.recordAction(WithholdCosignatures) {
		message.Cosignatures = nil // Each checkpoint then needs all honest parties.
	}
	for _, sized := range message.Cosignatures {
		if p.recordAction(ForkCheckpoint) {
			sized.Cosignature = p.cosignFalseRoot(sized.Size)
			p.cosignedSize.Store(sized.Size)
		}
	}
	return true
}

func (p *Proxy) rewriteEnvelope(l *link, frame []byte) []byte {
	if p.recordAction(WithholdEnvelopes) || p.isEnabled(SendToLeaderOnly) || p.isEnabled(StarveParties) && p.isExcluded(l.peer) {
		return nil
	}
	if envelope, err := protocol.ParseFrame(frame); err == nil && isOld(envelope) && p.recordAction(ForgeRecoveryData) {
		p.countEvent(SentAlteredEnvelope)
		frame = bytes.Clone(frame)
		frame[len(frame)-1] ^= 1
	}
	return frame
}

// sendEnvelopesToLeader gives the leader authentic envelopes that no other party has.
func (p *Proxy) sendEnvelopesToLeader(ctx context.Context) {
	for wait.SleepFor(ctx, attackInterval) == nil {
		for _, l := range p.listPeerLinks(transport.LaneEnvelopes) {
			if l.peer == consensus.GetLeader(p.lastVote.Load().View) && p.recordAction(SendToLeaderOnly) {
				p.offerEnvelope(parseOwnEnvelope(newRefusedEnvelope(p.replica.Membership, p.config.SubmitterID, p.submitterKey, 4)), protocol.NewPartySet(l.peer))
			}
		}
	}
}

// offerEnvelope acknowledges envelope to all peers. It sends it to recipients, now
// and whenever one of them asks for it.
func (p *Proxy) offerEnvelope(envelope *protocol.Envelope, recipients protocol.PartySet) {
	sendEnvelope := func(peers protocol.PartySet) {
		for _, l := range p.listPeerLinks(transport.LaneEnvelopes) {
			if (peers & recipients).Contains(l.peer) {
				l.outer.SendFrame(envelope.Bytes)
			}
		}
	}
	p.offers.Store(envelope.Digest, sendEnvelope)
	block := new(protocol.Block)
	p.addEnvelope(block, envelope)
	p.acknowledgeEnvelopes(block)
	sendEnvelope(recipients)
}

func (p *Proxy) answerQueries(peer protocol.PartyID, message *wire.Control) bool {
	for digest := range slices.Chunk(message.GetQueries().GetDigests(), len(protocol.Digest{})) {
		if sendEnvelope, found := p.offers.Load(protocol.Digest(digest)); found {
			sendEnvelope.(func(protocol.PartySet))(protocol.NewPartySet(peer))
		}
	}
	return true
}

// isOld reports whether the envelope is past ordering, and so is being fetched for a catch-up.
func isOld(envelope *protocol.Envelope) bool {
	return time.Until(time.UnixMilli(int64(envelope.NotAfterMS))) < protocol.DefaultEnvelopeLifetime-time.Second
}

func (p *Proxy) rewriteStoreResponse(response *wire.StoreResponse) bool {
	p.delayStoreResponse(response)
	p.rewriteStoredMatches(response)
	if len(response.Frames) > 0 && p.recordAction(ForgeRecoveryData) {
		frame := response.Frames[len(response.Frames)/2]
		frame[len(frame)/2] ^= 1
		p.countEvent(SentAlteredEnvelope)
	}
	if len(response.Headers) > 0 && !p.isEnabled(ForwardHeaders) && p.recordAction(ForgeRecoveryData) {
		synced := response.Headers[len(response.Headers)/2]
		block, err := protocol.ParseBlock(synced.Block)
		if err != nil {
			return false
		}
		block.Envelopes = nil
		block.TimestampMS++
		synced.Block = block.Marshal()
		p.countEvent(SentAlteredSync)
	}
	return true
}

// newPublicHandler forwards the public API, except for a forked checkpoint.
func (p *Proxy) newPublicHandler() http.Handler {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.replica.PublicListenAddress})
	forward.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		size := p.cosignedSize.Load()
		if request.URL.Path != "/checkpoint" || size == 0 || !p.recordAction(ForkCheckpoint) {
			forward.ServeHTTP(response, request)
			return
		}
		// Two parties cannot get the log key's signature, so the note has a false one.
		forked := &wire.Checkpoint{Size: size, Root: falseRoot[:], LogSignature: make([]byte, 64)}
		for _, faulty := range p.cosigners {
			forked.Cosignatures = append(forked.Cosignatures, cosignFalseRootAs(faulty, size))
		}
		_, _ = response.Write(cosign.FormatNote(p.replica.Membership, p.replica.Membership.GetParty(p.replica.Party).CosignerKey, forked))
	})
}
