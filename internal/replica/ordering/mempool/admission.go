package mempool

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// Direct is the source of an envelope that came from a client or a local signer.
// If the envelope has a submitter, the client must be that submitter.
const Direct protocol.PartyID = 0

// The reasons for which an envelope is not held. Another replica may still accept it.
var (
	ErrFull        = errors.New("the mempool is full")
	ErrNotAdmitted = errors.New("the envelope is not admitted")

	errUnrequested = fmt.Errorf("%w: it was not requested", ErrNotAdmitted)
	errExpired     = fmt.Errorf("%w: its not_after is before the last block's time", ErrNotAdmitted)
	errShortLived  = fmt.Errorf("%w: its not_after is too close to have it ordered", ErrNotAdmitted)
	errPremature   = fmt.Errorf("%w: its version needs rules that are not active", ErrNotAdmitted)
	errCopy        = fmt.Errorf("%w: it holds another envelope with the same content", ErrFull)
)

// Verification is the host's judgement of an envelope.
type Verification struct {
	// Err is the reason why the local state or clock does not admit the envelope.
	Err error
	// IsPremature means that the local state lacks the rules for the envelope's version. No
	// acknowledgement overrides that, since the spool must stay readable for the previous program.
	IsPremature bool
	// EffectKey is equal for envelopes of which only the first can have an
	// effect, and empty for an envelope that has no such copies.
	EffectKey  string
	Resolution Resolution
}

// Offer reports the arrival of an unverified envelope from source, which is
// Direct or a peer. If it returns true, the host must verify the envelope and
// call AddVerified. It returns false and nil for one that is held or applied.
func (c *Core) Offer(envelope *protocol.Envelope, source protocol.PartyID) (bool, error) {
	target := c.entries[envelope.Digest]
	isDuplicate := target == nil && c.isApplied(envelope.Digest) || target != nil && (target.envelope != nil || target.isVerifying)
	if source == Direct {
		c.recordDirectCopy(envelope, target)
	} else {
		c.completeQuery(source, envelope.Digest, isDuplicate)
	}
	switch {
	case isDuplicate:
		return false, nil
	case source != Direct && (target == nil || !target.fetch.asked.Contains(source)):
		return false, errUnrequested
	case (source == Direct || !target.isFinalized()) && !c.checkRoom(newCharge(envelope, false), target):
		return false, ErrFull
	}
	c.getEntry(envelope.Digest, len(envelope.Bytes)).isVerifying = true
	return true, nil
}

// checkRoom is quotas.hasRoom, and notes a refusal in target unless that is nil.
func (c *Core) checkRoom(needed charge, target *entry) bool {
	hasRoom := c.quotas.hasRoom(needed, target)
	if !hasRoom && target != nil {
		target.fetch.refused = needed
	}
	return hasRoom
}

// AddVerified completes an Offer. If it returns nil, the envelope is held until
// MarkApplied returns its digest.
func (c *Core) AddVerified(envelope *protocol.Envelope, source protocol.PartyID, verification Verification) error {
	target := c.entries[envelope.Digest]
	target.isVerifying = false
	if err := c.checkAcceptance(target, envelope, source, verification); err != nil {
		if source != Direct {
			c.postponeFetch(target, source, err)
		}
		c.removeIfUnused(target)
		return err
	}
	c.peers[source].overdue = nil
	c.holdEnvelope(target, envelope, source, verification.EffectKey, verification.Resolution)
	if target.isPending() {
		c.spooling.unspooled = append(c.spooling.unspooled, target)
		c.spooling.isUrgent = c.spooling.isUrgent || target.isProposed
	}
	return nil
}

func (c *Core) checkAcceptance(target *entry, envelope *protocol.Envelope, source protocol.PartyID, verification Verification) error {
	switch {
	case target.isFinalized():
		// The fetch lookahead bounds these, and Offer has checked a direct one.
		return nil
	case verification.IsPremature:
		return errPremature
	case envelope.NotAfterMS < c.chain.appliedTimeMS:
		return errExpired
	case verification.Err != nil && !target.hasHonestHolder():
		return fmt.Errorf("%w: %w", ErrNotAdmitted, verification.Err)
	case verification.EffectKey != "" && envelope.NotAfterMS < c.getMinEffectNotAfterMS(source) && !target.hasHonestHolder():
		return errShortLived
	case c.quotas.effects[effect{source, verification.EffectKey}] && !target.hasHonestHolder():
		return errCopy
	case !c.checkRoom(newCharge(envelope, c.isOld(verification.Resolution)), target):
		return ErrFull
	}
	return nil
}

// getMinEffectNotAfterMS returns the lowest not_after of an envelope that may occupy an
// effect key. One that expired unordered would only keep out the other copies. A direct
// one needs longer, so that the peers still accept it when they fetch it from this party.
func (c *Core) getMinEffectNotAfterMS(source protocol.PartyID) uint64 {
	minLifetime := protocol.MaxClockSkew
	if source == Direct {
		minLifetime += protocol.MaxClockSkew / 2
	}
	return c.clockMS + uint64(minLifetime.Milliseconds())
}

// CanRestore reports whether a later block can include an envelope that is not held yet.
func (c *Core) CanRestore(digest protocol.Digest, notAfterMS uint64) bool {
	return notAfterMS >= c.chain.appliedTimeMS && c.entries[digest] == nil && !c.isApplied(digest)
}

// Restore adds an envelope of the spool before the first connection. It reports
// false, and adds nothing, if CanRestore does.
func (c *Core) Restore(envelope *protocol.Envelope, resolution Resolution) bool {
	if !c.CanRestore(envelope.Digest, envelope.NotAfterMS) {
		return false
	}
	target := c.getEntry(envelope.Digest, len(envelope.Bytes))
	c.holdEnvelope(target, envelope, c.self, "", resolution)
	target.isSpooled = true
	c.acknowledgeIfDue(target)
	c.unsent = nil // SetConnected sends the acknowledgements.
	return true
}

func (c *Core) holdEnvelope(target *entry, envelope *protocol.Envelope, source protocol.PartyID, effectKey string, resolution Resolution) {
	target.envelope, target.size, target.source, target.acceptedAt = envelope, len(envelope.Bytes), source, c.now
	c.quotas.chargeEntry(target, c.isOld(resolution), effectKey)
	c.setResolution(target, resolution)
	c.activations.recordEnvelope(envelope)
	target.isLate = (source != Direct || c.now > target.createdAt+c.getGracePeriod()) && !c.overlapsPause(target)
	target.hasLateCopy = target.hasLateCopy || target.isLate
	if target.isPending() {
		c.accepted, c.hasPayloadChange = append(c.accepted, target), true
		c.updateReadiness(target)
	}
}
