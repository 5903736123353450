package mempool

import "github.com/purlane/custody/internal/protocol"

const (
	// maxPlaceholdersPerPeer bounds one peer's acknowledgements of envelopes that
	// have not arrived. Beyond it the oldest is forgotten.
	maxPlaceholdersPerPeer = 1 << 15
)

func (e *entry) buildAcknowledgement(self protocol.PartyID) Acknowledgement {
	return Acknowledgement{Digest: e.digest, Size: uint32(e.size), NotAfterMS: e.envelope.NotAfterMS, IsLate: e.isLate, IsProvisional: e.provisional.Contains(self)}
}

func (e *entry) addHolder(holder protocol.PartyID, isProvisional bool, now instant) {
	e.acknowledged, e.provisional = e.acknowledged.With(holder), e.provisional.Without(holder)
	if isProvisional {
		e.provisional = e.provisional.With(holder)
	}
	e.recordHolderCount(now)
	if e.getFinalHolders().Count() >= protocol.Quorum {
		e.quorumAt = min(e.quorumAt, now)
	}
}

// acknowledgeIfDue is called for a held entry that has been spooled or resolved.
func (c *Core) acknowledgeIfDue(target *entry) {
	if target.isPending() && target.isSpooled && target.isResolved && !target.acknowledged.Contains(c.self) {
		c.sendAcknowledgement(target, !c.mayEndWait(target))
	}
}

func (c *Core) sendAcknowledgement(target *entry, isProvisional bool) {
	target.addHolder(c.self, isProvisional, c.now)
	c.unsent = append(c.unsent, target.buildAcknowledgement(c.self))
	c.hasPayloadChange = c.hasPayloadChange || target.isProposed
	c.updateReadiness(target)
}

// ReceiveAcknowledgements handles acknowledgements from an authenticated peer.
func (c *Core) ReceiveAcknowledgements(from protocol.PartyID, acknowledgements []Acknowledgement) {
	for _, received := range acknowledgements {
		if c.entries[received.Digest] != nil || !c.isApplied(received.Digest) {
			c.addAcknowledgement(from, received)
		}
	}
}

// IsAcknowledged reports whether any party has acknowledged or proposed an envelope that is not applied yet.
func (c *Core) IsAcknowledged(digest protocol.Digest) bool {
	target := c.entries[digest]
	return target != nil && (target.acknowledged != 0 || target.isFinalized())
}

func (c *Core) addAcknowledgement(from protocol.PartyID, received Acknowledgement) *entry {
	size := int(min(received.Size, protocol.MaxEnvelopeSize))
	target := c.getEntry(received.Digest, size)
	if received.IsLate && !target.hasLateCopy {
		target.hasLateCopy = true
		// The sender's proposal can have counted as the fifth acknowledgement already.
		c.penalizeLateness(target)
	}
	wasHolder := target.acknowledged.Contains(from)
	if wasHolder && (received.IsProvisional || !target.provisional.Contains(from)) {
		return target
	}
	target.addHolder(from, received.IsProvisional, c.now)
	if !target.isResolved && !wasHolder {
		c.reportHolders(target, protocol.NewPartySet(from))
	}
	switch {
	case target.isFinalized():
	case target.envelope != nil:
		c.updateReadiness(target)
	case wasHolder:
		c.addClaim(from, target, target.claims[from-1])
	default:
		target.size = min(target.size, size)
		if target.acknowledged.Count() == protocol.WeakQuorum {
			target.fetch.resetBackoff()
			c.addProven(target)
		}
		c.addPlaceholder(from, target)
		c.addClaim(from, target, claim{size, received.NotAfterMS})
	}
	return target
}

// addProven lists target once, although an acknowledgement can be forgotten and repeated.
func (c *Core) addProven(target *entry) {
	if !target.isProven {
		c.hasPayloadChange = c.hasPayloadChange || !c.HasPendingEnvelope()
		target.isProven, c.proven = true, append(c.proven, target)
	}
}

func (c *Core) addPlaceholder(holder protocol.PartyID, target *entry) {
	p := &c.peers[holder]
	p.placeholders = append(p.placeholders, target)
	if len(p.placeholders) <= maxPlaceholdersPerPeer {
		return
	}
	oldest := p.placeholders[0]
	p.placeholders = p.placeholders[1:]
	if oldest.envelope == nil {
		oldest.acknowledged = oldest.acknowledged.Without(holder)
		c.removeIfUnused(oldest)
	}
}

// updateReadiness is called for a held, pending entry that may have a new acknowledgement.
func (c *Core) updateReadiness(target *entry) {
	c.updateProvisional(target)
	if target.readyAt != never || target.getFinalHolders().Count() < protocol.Quorum {
		return
	}
	target.readyAt, c.hasPayloadChange = c.now, true
	c.ready = append(c.ready, target)
	c.penalizeLateness(target)
}

// getAcknowledgementTime allows at most four messages with acknowledgements in a grace period.
func (c *Core) getAcknowledgementTime() instant { return c.acknowledgedAt + c.getGracePeriod()/4 }

func (c *Core) flushAcknowledgements() {
	if len(c.unsent) > 0 && c.hasReached(c.getAcknowledgementTime()) {
		c.output.Messages = append(c.output.Messages, Message{To: protocol.AllParties.Without(c.self), Acknowledgements: c.unsent})
		c.unsent, c.acknowledgedAt = nil, c.now
	}
}

// SetConnected reports that the link to peer came up, which repeats this party's
// acknowledgements, or went down, which cancels the queries to peer.
func (c *Core) SetConnected(peer protocol.PartyID, isConnected bool) {
	c.cancelQueries(peer)
	c.connected = c.connected.Without(peer)
	if !isConnected {
		return
	}
	c.connected, c.everConnected = c.connected.With(peer), c.everConnected.With(peer)
	c.peers[peer].overdue = nil
	c.restartFetches(peer)
	c.restartInquiries(peer)
	message := Message{To: protocol.NewPartySet(peer)}
	for _, target := range c.accepted {
		if target.isPending() && target.acknowledged.Contains(c.self) && target.envelope.NotAfterMS >= c.clockMS {
			message.Acknowledgements = append(message.Acknowledgements, target.buildAcknowledgement(c.self))
		}
	}
	if len(message.Acknowledgements) > 0 {
		c.output.Messages = append(c.output.Messages, message)
	}
}
