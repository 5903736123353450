package dkg

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// SecretFinder returns a share that Observe has returned, or nil.
type SecretFinder func(publicKey [32]byte, isLogKey bool) *[32]byte

// SetEpoch sets the membership in whose epoch the following entries were logged.
func (p *Participant) SetEpoch(membership *protocol.Membership) { p.membership = membership }

// IsMemberOf reports whether membership has exactly the keys to which this
// Participant's shares are dealt.
func (p *Participant) IsMemberOf(membership *protocol.Membership) bool {
	return membership.ComputeKeysDigest() == p.keysDigest
}

// IsAbandoned reports whether the refresh that deals to this Participant was cancelled or replaced.
func (p *Participant) IsAbandoned() bool { return p.isAbandoned }

// HasAllKeys is false until the Participant has every key of the refresh that it joins by.
func (p *Participant) HasAllKeys() bool {
	return p.keysDigest != protocol.Digest{} && len(p.commitments) >= p.refreshKeyCount
}

// ForgetCeremonies prepares for the entries to be observed again.
func (p *Participant) ForgetCeremonies() { p.open, p.lastCeremonyID = nil, 0 }

func (p *Participant) isListedIn(membership *protocol.Membership) bool {
	party := membership.GetParty(p.self)
	return party.SignerKey.Equal(p.signerKey.Public()) && bytes.Equal(party.EncryptionKey, p.decryptionKey.PublicKey().Bytes())
}

// assignRoles returns nil if the Participant neither deals nor receives in ceremony.
func (p *Participant) assignRoles(ceremony *Ceremony) *openCeremony {
	c := &openCeremony{Ceremony: ceremony, recipients: ceremony.GetRecipients(p.membership)}
	if resharing := ceremony.Resharing; resharing != nil {
		if resharing.DealersDigest != p.membership.ComputeKeysDigest() {
			return nil
		}
		if p.keysDigest == (protocol.Digest{}) && p.isListedIn(c.recipients) {
			p.keysDigest, p.refreshKeyCount = c.recipients.ComputeKeysDigest(), int(resharing.TotalKeyCount)
		}
	}
	c.isDealer, c.isRecipient = p.IsMemberOf(p.membership), p.IsMemberOf(c.recipients)
	if !c.isDealer && !c.isRecipient {
		return nil
	}
	return c
}

// getSenders returns the membership under which the next entry is parsed.
func (p *Participant) getSenders(entry []byte) *protocol.Membership {
	if len(p.open) == 0 || len(entry) == 0 || !EntryType(entry[0]).isMessage() {
		return p.membership
	}
	return p.open[len(p.open)-1].recipients
}

// currentShares holds what a dealer reshares. It is empty for key generation.
type currentShares struct {
	secrets     []*[32]byte
	commitments []byte
}

func (p *Participant) findCurrentShares(c *Ceremony) (current currentShares, err error) {
	if c.Resharing == nil {
		return current, nil
	}
	for publicKey := range slices.Chunk(c.Resharing.PublicKeys, curve.CompressedSize) {
		secret := p.FindSecret([32]byte(publicKey), c.IsLogKey)
		if secret == nil {
			return current, fmt.Errorf("signer has no share of key %x", publicKey)
		}
		current.secrets = append(current.secrets, secret)
		current.commitments = append(current.commitments, p.commitments[[32]byte(publicKey)]...)
	}
	if sha256.Sum256(current.commitments) != c.Resharing.CommitmentsDigest {
		return current, errors.New("start entry is for other commitments than those of the signer's shares")
	}
	return current, nil
}
