package mempool

import (
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	digestSize = len(protocol.Digest{})
	// maxDigestsPerMessage keeps a control message below its lane's frame limit.
	maxDigestsPerMessage = 4096
)

// HandleConnection sends this party's envelopes that are not yet finalized to a
// peer whose envelopes lane has connected. With HandleFrame it implements
// transport.MeshHandler for that lane.
func (p *Pool) HandleConnection(peer protocol.PartyID, connected bool) {
	if !connected {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.entries {
		if target.broadcast && !target.finalized && !target.acknowledged.Contains(peer) {
			p.config.Envelopes.Send(protocol.NewPartySet(peer), target.prepared.Envelope.Bytes)
		}
	}
}

// HandleFrame takes one envelope from peer.
func (p *Pool) HandleFrame(peer protocol.PartyID, frame []byte) error {
	envelope, err := protocol.ParseEnvelope(frame)
	if err != nil {
		return err
	}
	prepared, admissionErr := p.prepareWithinBudget(peer, envelope)

	p.mutex.Lock()
	var accepted []byte
	if origin, hasRoom := p.chooseQuota(envelope, peer); prepared != nil && hasRoom {
		target := p.storeEnvelope(prepared, origin)
		if admissionErr == nil && !target.finalized && p.acceptAdmitted(target) {
			accepted = envelope.Digest[:]
		}
	}
	accepted, isReady := p.addAcknowledgement(peer, envelope.Digest, accepted)
	p.mutex.Unlock()

	p.sendAcknowledgements(p.peers, accepted)
	if isReady {
		p.config.Wake()
	}
	return nil
}

// chooseQuota returns the quota to charge for an envelope from peer, and false
// if the envelope is not to be stored.
func (p *Pool) chooseQuota(envelope *protocol.Envelope, peer protocol.PartyID) (protocol.PartyID, bool) {
	known := p.entries[envelope.Digest]
	if _, isApplied := p.outcomes.byDigest[envelope.Digest]; isApplied || known != nil && known.prepared != nil {
		return 0, false
	}
	if known != nil && known.fetch.attemptCount > 0 {
		p.sources[peer].lastReplyAt = time.Now()
		// The fetch window bounds the finalized envelopes that are asked for. One
		// that no honest party is known to have accepted is charged to its sender.
		if known.finalized || known.acknowledged.Count() >= protocol.WeakQuorum && p.bytesByOrigin[fetchedOrigin] < maxFetchedBytes {
			return fetchedOrigin, true
		}
	}
	// A party that is catching up would hold a new envelope until its block is
	// due, which can be hours later. It fetches the envelope then instead.
	if len(p.chain.queue) > 0 && envelope.NotAfterMS > p.chain.appliedTimeMS+uint64(catchUpLag.Milliseconds()) {
		return 0, false
	}
	return peer, envelope.NotAfterMS >= p.chain.appliedTimeMS && p.bytesByOrigin[peer]+computeCost(envelope) <= maxBytesPerOrigin
}

// HandleControl takes the acknowledgements and queries of a control message.
func (p *Pool) HandleControl(peer protocol.PartyID, message *wire.Control) error {
	for _, received := range message.Queries {
		if err := p.queueQuery(peer, received); err != nil {
			return err
		}
	}
	if len(message.Acknowledged) == 0 {
		return nil
	}
	digests, err := parseDigests(message.Acknowledged)
	if err != nil {
		return err
	}
	var accepted []byte
	isAnyReady := false
	p.mutex.Lock()
	for _, digest := range digests {
		var isReady bool
		accepted, isReady = p.addAcknowledgement(peer, digest, accepted)
		isAnyReady = isAnyReady || isReady
	}
	p.mutex.Unlock()
	p.sendAcknowledgements(p.peers, accepted)
	if isAnyReady {
		p.config.Wake()
	}
	return nil
}

func parseDigests(data []byte) ([]protocol.Digest, error) {
	if len(data)%digestSize != 0 {
		return nil, fmt.Errorf("digest list has %d bytes, expected a multiple of %d", len(data), digestSize)
	}
	digests := make([]protocol.Digest, 0, len(data)/digestSize)
	for digest := range slices.Chunk(data, digestSize) {
		digests = append(digests, protocol.Digest(digest))
	}
	return digests, nil
}

// addAcknowledgement records that peer has accepted digest. It appends digest
// to accepted if this party now accepts it too, and reports whether the
// envelope has just become ready.
func (p *Pool) addAcknowledgement(peer protocol.PartyID, digest protocol.Digest, accepted []byte) ([]byte, bool) {
	if _, isKnown := p.entries[digest]; !isKnown {
		if _, isApplied := p.outcomes.byDigest[digest]; isApplied || p.placeholderCount[peer] >= maxPlaceholdersPerParty {
			return accepted, false
		}
	}
	target := p.getEntry(digest, peer)
	target.acknowledged = target.acknowledged.With(peer)
	if target.prepared == nil && target.acknowledged.Count() >= protocol.WeakQuorum {
		p.watched[target] = struct{}{}
	}
	if target.prepared != nil && !target.finalized && !p.isAccepted(target) && target.acknowledged.Count() >= protocol.WeakQuorum {
		p.acceptEntry(target)
		accepted = append(accepted, digest[:]...)
	}
	return accepted, p.updateReadiness(target)
}

// ResendAcknowledgements repeats this party's acknowledgements to a peer whose
// control lane has connected.
func (p *Pool) ResendAcknowledgements(peer protocol.PartyID) {
	var accepted []byte
	p.mutex.Lock()
	for _, target := range p.entries {
		if p.isAccepted(target) && !target.finalized {
			accepted = append(accepted, target.digest[:]...)
		}
	}
	p.mutex.Unlock()
	p.sendAcknowledgements(protocol.NewPartySet(peer), accepted)
}

func (p *Pool) sendAcknowledgements(peers protocol.PartySet, digests []byte) {
	for chunk := range slices.Chunk(digests, maxDigestsPerMessage*digestSize) {
		p.config.Control.Send(peers, transport.Marshal(&wire.Control{Acknowledged: chunk}))
	}
}
