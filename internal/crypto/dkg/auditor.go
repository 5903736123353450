package dkg

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// Auditor checks, from public entries alone, that every key comes from a
// ceremony in which at least five parties signed a dealing and enough parties
// signed an acknowledgement of that very public key. It also checks that all seven
// members of each epoch with new keys acknowledged a resharing of every key.
type Auditor struct {
	membership     *protocol.Membership
	lastCeremonyID uint64
	// lastSkippedID is the highest ID of a ceremony that began before the observed entries. After
	// NewAuditorAfter it is math.MaxUint64, until the next ceremony starts.
	lastSkippedID uint64
	open          map[uint64]*auditedCeremony
	// generatedKeys holds, by key ID, the keys that VerifyActivation has not seen yet.
	generatedKeys map[string][32]byte
	logKey        *[32]byte
	// recipients is the membership of the latest ceremony's recipients.
	recipients *protocol.Membership
	// holderDigests holds the keys digest of the latest recipients of each public key.
	holderDigests map[[32]byte]protocol.Digest
	// rootPrefixes holds the prefix of each root, by public key.
	rootPrefixes map[[32]byte]string
}

type auditedCeremony struct {
	*Ceremony
	dealt, excluded protocol.PartySet
	// acknowledgements holds each party's latest, at index party-1.
	acknowledgements [protocol.PartyCount]Header
}

// NewAuditor returns an Auditor that expects the log from its beginning.
func NewAuditor(membership *protocol.Membership) *Auditor {
	return &Auditor{
		membership: membership, recipients: membership, open: make(map[uint64]*auditedCeremony),
		generatedKeys: make(map[string][32]byte), holderDigests: make(map[[32]byte]protocol.Digest), rootPrefixes: make(map[[32]byte]string),
	}
}

// NewAuditorAfter returns an Auditor that expects the log from a later entry, at which membership
// holds publicKeys and the roots of rootPrefixes. It ignores the ceremonies that began earlier, and so
// accepts no key from them.
func NewAuditorAfter(membership *protocol.Membership, publicKeys [][32]byte, rootPrefixes map[[32]byte]string) *Auditor {
	a, holderDigest := NewAuditor(membership), membership.ComputeKeysDigest()
	a.lastSkippedID = math.MaxUint64
	for _, publicKey := range publicKeys {
		a.holderDigests[publicKey] = holderDigest
	}
	for publicKey, prefix := range rootPrefixes {
		a.holderDigests[publicKey], a.rootPrefixes[publicKey] = holderDigest, prefix
	}
	return a
}

// SwitchEpoch checks that next holds every key, and makes it the current membership.
func (a *Auditor) SwitchEpoch(next *protocol.Membership) error {
	if !next.HasSameKeys(a.membership) {
		expected := next.ComputeKeysDigest()
		for publicKey, digest := range a.holderDigests {
			if digest != expected {
				return fmt.Errorf("key %x was not reshared to the members of epoch %d", publicKey, next.Epoch)
			}
		}
	}
	a.membership, a.recipients = next, next
	return nil
}

// Observe checks the next ceremony entry. It does not retain data.
func (a *Auditor) Observe(data []byte) error {
	entry, err := ParseEntry(a.recipients, data)
	if err != nil {
		return err
	}
	if err := a.checkEntry(entry); err != nil {
		return fmt.Errorf("%v entry of ceremony %d: %w", entry.Type, entry.CeremonyID, err)
	}
	return nil
}

// VerifyActivation checks the fields of a key activation entry (type 2), or those of a root
// entry with PREFIX* as keyID. It accepts each generated key once.
func (a *Auditor) VerifyActivation(keyID string, publicKey [32]byte) error {
	generated, found := a.generatedKeys[keyID]
	if !found {
		return fmt.Errorf("key %q has no completed ceremony, or is already active", keyID)
	}
	if generated != publicKey {
		return fmt.Errorf("key %q is activated with public key %x, but its ceremony generated %x", keyID, publicKey, generated)
	}
	delete(a.generatedKeys, keyID)
	return nil
}

// GetLogKey returns the log's public key, once its ceremony has been observed.
func (a *Auditor) GetLogKey() (publicKey [32]byte, found bool) {
	if a.logKey == nil {
		return publicKey, false
	}
	return *a.logKey, true
}

func (a *Auditor) checkEntry(entry *Entry) error {
	if entry.Type == TypeStart {
		if a.lastSkippedID == math.MaxUint64 && entry.CeremonyID > 0 {
			a.lastSkippedID, a.lastCeremonyID = entry.CeremonyID-1, entry.CeremonyID-1
		}
		if entry.CeremonyID != a.lastCeremonyID+1 || len(a.open) == MaxOpenCeremonies {
			return fmt.Errorf("last ceremony ID is %d, and %d ceremonies are open", a.lastCeremonyID, len(a.open))
		}
		a.recipients = entry.Ceremony.GetRecipients(a.membership)
		a.lastCeremonyID, a.open[entry.CeremonyID] = entry.CeremonyID, &auditedCeremony{Ceremony: entry.Ceremony}
		return nil
	}
	if entry.Type == TypeAbandonment {
		return nil // It changes no key, and SwitchEpoch checks who holds them.
	}
	c := a.open[entry.CeremonyID]
	if c == nil {
		if entry.CeremonyID > 0 && entry.CeremonyID <= a.lastSkippedID {
			return nil
		}
		if entry.Type == TypeAcknowledgement && entry.CeremonyID <= a.lastCeremonyID {
			return nil // A late holder does not change the key.
		}
		return errors.New("ceremony is not open")
	}
	if entry.Message != nil {
		if err := c.checkMessage(a.membership, entry.Message); err != nil {
			return err
		}
	}
	switch entry.Type {
	case TypeDealing:
		c.dealt = c.dealt.With(entry.Message.Sender)
	case TypeExclusion:
		c.excluded = c.excluded.With(entry.Exclusion.Dealer)
	case TypeAcknowledgement:
		c.acknowledgements[entry.Message.Sender-1] = entry.Message.Header
	case TypeActivation:
		delete(a.open, c.ID)
		return a.checkOutcome(c, &entry.Outcome, entry.PublicKeys)
	case TypeAbort:
		delete(a.open, c.ID)
	}
	return nil
}

func (a *Auditor) checkOutcome(c *auditedCeremony, outcome *Outcome, publicKeys []byte) error {
	if missing := outcome.Dealers &^ (c.dealt &^ c.excluded); missing != 0 {
		return fmt.Errorf("dealings of %v are missing or excluded", missing)
	}
	if outcome.Dealers.Count() < c.getMinDealers() {
		return fmt.Errorf("got %d dealers, expected at least %d", outcome.Dealers.Count(), c.getMinDealers())
	}
	if len(publicKeys) != c.GetKeyCount()*curve.CompressedSize {
		return fmt.Errorf("got %d bytes of public keys for %d keys", len(publicKeys), c.GetKeyCount())
	}
	if outcome.Holders.Count() < c.getRequiredHolders() {
		return fmt.Errorf("got %d holders, expected at least %d", outcome.Holders.Count(), c.getRequiredHolders())
	}
	result := hashResult(publicKeys, outcome.CommitmentsDigest)
	for _, holder := range outcome.Holders.ListMembers() {
		if signed := &c.acknowledgements[holder-1]; signed.Digest != result || signed.Round != outcome.Round || signed.Dealers != outcome.Dealers {
			return fmt.Errorf("%v has not acknowledged these keys", holder)
		}
	}
	holderDigest := c.GetRecipients(a.membership).ComputeKeysDigest()
	for publicKey := range slices.Chunk(publicKeys, curve.CompressedSize) {
		a.holderDigests[[32]byte(publicKey)] = holderDigest
	}
	if c.Resharing != nil {
		if !bytes.Equal(publicKeys, c.Resharing.PublicKeys) {
			return errors.New("resharing changes a public key")
		}
		for i := range c.GetKeyCount() {
			publicKey := [32]byte(publicKeys[i*curve.CompressedSize:])
			if expected := a.rootPrefixes[publicKey]; c.getRootPrefix(i) != expected {
				return fmt.Errorf("resharing gives key %x the root prefix %q, expected %q", publicKey, c.getRootPrefix(i), expected)
			}
		}
		return nil
	}
	if c.IsLogKey {
		if a.logKey != nil {
			return errors.New("log key is already active")
		}
		a.logKey = new([32]byte(publicKeys))
	}
	for i, keyID := range c.KeyIDs {
		a.generatedKeys[keyID] = [32]byte(publicKeys[i*curve.CompressedSize:])
		if prefix := c.getRootPrefix(i); prefix != "" {
			a.rootPrefixes[a.generatedKeys[keyID]] = prefix
		}
	}
	return nil
}
