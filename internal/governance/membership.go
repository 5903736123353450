package governance

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/curve25519"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// ChangeMembers makes parties the membership of the epoch after current. It
// replaces a pending change.
func ChangeMembers(current *protocol.Membership, parties *protocol.Parties) Operation {
	return Operation{Kind: KindChangeMembers, Epoch: current.Epoch + 1, Parties: parties}
}

// CancelChange abandons the pending membership of the epoch after current.
func CancelChange(current *protocol.Membership) Operation {
	return Operation{Kind: KindCancelChange, Epoch: current.Epoch + 1}
}

func (k Kind) hasEpoch() bool { return k == KindChangeMembers || k == KindCancelChange }

// ChangesMembers reports whether the proposal has an operation of KindChangeMembers.
func (p *Proposal) ChangesMembers() bool {
	return slices.ContainsFunc(p.Operations, func(o Operation) bool { return o.Kind == KindChangeMembers })
}

func readValidParties(input *cryptobyte.String) (*protocol.Parties, error) {
	parties, err := protocol.ReadParties(input)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for i, party := range parties {
		// Any scalar serves: X25519 fails if the point has a low order.
		_, err := curve25519.X25519(curve25519.Basepoint, party.EncryptionKey)
		err = errors.Join(err, validatePublicKey(party.ReplicaKey), validatePublicKey(party.CosignerKey), validatePublicKey(party.SignerKey), validatePublicKey(party.OperatorKey))
		for _, key := range party.ListKeys() {
			if isListed[string(key)] {
				err = fmt.Errorf("key %x occurs twice in the membership", key)
			}
			isListed[string(key)] = true
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", protocol.PartyID(i+1), err)
		}
	}
	return parties, nil
}

// CheckSuccessor checks the rules of a change that depend only on the two memberships.
func CheckSuccessor(next *protocol.Membership) error {
	if next.HasSameKeys(next.Previous) {
		return nil
	}
	var keptSigners, newReplicas protocol.PartySet
	for _, id := range protocol.AllParties.ListMembers() {
		previous, party := next.Previous.GetParty(id), next.GetParty(id)
		if party.SignerKey.Equal(previous.SignerKey) || bytes.Equal(party.EncryptionKey, previous.EncryptionKey) {
			keptSigners = keptSigners.With(id)
		}
		if !party.ReplicaKey.Equal(previous.ReplicaKey) || !party.CosignerKey.Equal(previous.CosignerKey) {
			newReplicas = newReplicas.With(id)
		}
	}
	if keptSigners != 0 {
		return fmt.Errorf("a change of any key needs a new signer secret of every party, but that of %s is unchanged", keptSigners)
	}
	if newReplicas.Count() > protocol.MaxFaulty {
		return fmt.Errorf("the replica secrets of %s change, but at most %d may in one epoch", newReplicas, protocol.MaxFaulty)
	}
	return nil
}

func (t *transaction) setPendingMembership(operation *Operation) error {
	switch {
	case operation.Epoch != t.membership.Epoch+1:
		return fmt.Errorf("epoch is %d, but the next epoch is %d", operation.Epoch, t.membership.Epoch+1)
	case t.lastChangeMS > t.createdMS || t.pending != t.original.pending:
		return fmt.Errorf("the pending membership changed at %s, after the proposal was created; create a new proposal", formatTime(t.lastChangeMS))
	case operation.Kind == KindCancelChange && t.pending == nil:
		return errors.New("no change of membership is pending")
	}
	if t.pending, t.lastChangeMS = nil, t.timestampMS; operation.Kind == KindCancelChange {
		return nil
	}
	t.pending = t.membership.NewSuccessor(operation.Parties)
	if err := CheckSuccessor(t.pending); err != nil || t.pending.HasSameKeys(t.membership) {
		return err
	}
	for _, id := range protocol.AllParties.ListMembers() {
		party, previousKeys := t.pending.GetParty(id), t.membership.GetParty(id).ListKeys()
		for role, key := range party.ListKeys() {
			_, isSubmitterKey := t.keyOwners[[32]byte(key)]
			if !bytes.Equal(key, previousKeys[role]) && (isSubmitterKey || t.isPartyKey(t.membership, key)) {
				return fmt.Errorf("key %x of %s is or was that of a submitter, of a party or of an abandoned refresh; generate a new secret", key, id)
			}
		}
		// The dealings of an abandoned refresh can be a complete sharing. Its recipients
		// must not become those of another, or the faulty parties of both would add up.
		t.dealtKeys = append(append(t.dealtKeys, party.SignerKey...), party.EncryptionKey...)
	}
	return nil
}

// isPartyKey reports whether key occurs in latest, an earlier epoch or a refresh.
func (p *permissions) isPartyKey(latest *protocol.Membership, key []byte) bool {
	for m := latest; m != nil; m = m.Previous {
		if bytes.Contains(m.MarshalIdentity(), key) {
			return true
		}
	}
	return bytes.Contains(p.dealtKeys, key)
}

// GetMembership returns the membership of the current epoch.
func (l *Ledger) GetMembership() *protocol.Membership { return l.membership }

// GetPendingMembership returns the approved membership of the next epoch, or nil.
func (l *Ledger) GetPendingMembership() *protocol.Membership { return l.pending }

// SwitchEpoch applies an epoch entry, which must hold the pending membership.
func (l *Ledger) SwitchEpoch(entry []byte) error {
	next, err := l.membership.ParseEpochEntry(entry)
	if err != nil {
		return err
	}
	if _, timestampMS, _ := receipt.ParseEntryHeader(entry); l.pending == nil || !bytes.Equal(entry, l.pending.MarshalEpochEntry(timestampMS, next.Switch)) {
		return fmt.Errorf("the membership of epoch %d is not the one that the operators approved", next.Epoch)
	}
	l.membership, l.pending = next, nil
	return nil
}

// MarshalMemberships writes the epoch entries and the pending parties, each after a
// count, then last_change_ms and the dealt keys.
func (l *Ledger) MarshalMemberships(builder *cryptobyte.Builder) {
	builder.AddUint32(l.membership.Epoch)
	for epoch := range l.membership.Epoch {
		builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(l.membership.GetEpoch(epoch + 1).Entry) })
	}
	if l.pending == nil {
		builder.AddUint32(0)
	} else {
		builder.AddUint32(1)
		builder.AddValue(&l.pending.Parties)
	}
	builder.AddUint64(l.lastChangeMS)
	builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(l.dealtKeys) })
}

// ReadMemberships reads the output of MarshalMemberships into a ledger of epoch 0.
func (l *Ledger) ReadMemberships(input *cryptobyte.String) bool {
	var dealtKeys cryptobyte.String
	ok := ReadLists(input, l.readEpochEntry, l.readPendingParties) && input.ReadUint64(&l.lastChangeMS) && input.ReadUint24LengthPrefixed(&dealtKeys)
	l.dealtKeys = bytes.Clone(dealtKeys)
	return ok
}

func (l *Ledger) readEpochEntry(input *cryptobyte.String) bool {
	var entry cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&entry) {
		return false
	}
	var err error
	l.membership, err = l.membership.ParseEpochEntry(entry)
	return err == nil
}

func (l *Ledger) readPendingParties(input *cryptobyte.String) bool {
	parties, err := protocol.ReadParties(input)
	if err == nil {
		l.pending = l.membership.NewSuccessor(parties)
	}
	return err == nil
}

// ComputePartyFingerprint returns a short hash of all keys and addresses of party,
// which its operator can read out to the others.
func ComputePartyFingerprint(party *protocol.Party) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %s %s", party.ListKeys(), party.Address, party.PublicURL))
	return fmt.Sprintf("%x-%x-%x-%x", digest[:4], digest[4:8], digest[8:12], digest[12:16])
}

// describeMembership also names what changes, if known has the preceding epoch.
func (o *Operation) describeMembership(text *strings.Builder, known *protocol.Membership) {
	if o.Kind.hasEpoch() {
		writeField(text, "epoch", fmt.Sprint(o.Epoch))
	}
	if o.Kind != KindChangeMembers {
		return
	}
	previous := known.GetEpoch(o.Epoch - 1)
	for _, id := range protocol.AllParties.ListMembers() {
		party, changes := &o.Parties[id-1], "unknown, since the genesis file lacks the previous epoch; run `custody setup update`"
		if previous.Epoch+1 == o.Epoch {
			changes = describeChanges(previous.GetParty(id), party)
		}
		writeField(text, id.String(), party.Address+" "+party.PublicURL, "fingerprint "+ComputePartyFingerprint(party), "new: "+changes)
	}
}

func describeChanges(previous, party *protocol.Party) string {
	var changes []string
	previousKeys, keys := previous.ListKeys(), party.ListKeys()
	for role, name := range []string{"replica key", "cosigner key", "signer key", "encryption key", "operator key"} {
		if !bytes.Equal(keys[role], previousKeys[role]) {
			changes = append(changes, name)
		}
	}
	if party.Address != previous.Address || party.PublicURL != previous.PublicURL {
		changes = append(changes, "addresses")
	}
	if len(changes) == 0 {
		return "nothing"
	}
	return strings.Join(changes, ", ")
}
