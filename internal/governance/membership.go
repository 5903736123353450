package governance

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// ChangeMembers makes parties the membership of the epoch after current. It
// replaces a pending change.
func ChangeMembers(current *protocol.Membership, parties *protocol.Parties) Operation {
	return Operation{Kind: KindChangeMembers, Epoch: current.Epoch + 1, Parties: parties, MovedParties: findMovedParties(&current.Parties, parties)}
}

func findMovedParties(previous, next *protocol.Parties) (moved protocol.PartySet) {
	for _, id := range protocol.AllParties.ListMembers() {
		if previous[id-1].Address != next[id-1].Address || previous[id-1].PublicURL != next[id-1].PublicURL {
			moved = moved.With(id)
		}
	}
	return moved
}

// CancelChange abandons the pending membership of the epoch after current.
func CancelChange(current *protocol.Membership) Operation {
	return Operation{Kind: KindCancelChange, Epoch: current.Epoch + 1}
}

func (k Kind) hasParties() bool { return k == KindChangeMembers || k == KindChangeMembersV2 }

func (k Kind) hasEpoch() bool { return k.hasParties() || k == KindCancelChange }

// ChangesMembers reports whether the proposal has an operation that sets the next membership.
func (p *Proposal) ChangesMembers() bool {
	return slices.ContainsFunc(p.Operations, func(o Operation) bool { return o.Kind.hasParties() })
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
	t.pending, t.lastChangeMS = nil, t.getNextRevision(t.lastChangeMS)
	if operation.Kind == KindCancelChange {
		return nil
	}
	t.pending = t.membership.NewSuccessor(operation.Parties)
	if err := t.checkChange(operation); err != nil || t.pending.HasSameKeys(t.membership) {
		return err
	}
	for _, id := range protocol.AllParties.ListMembers() {
		party, previousKeys := t.pending.GetParty(id), t.membership.GetParty(id).ListKeys()
		for role, key := range party.ListKeys() {
			if t.approverKeys.HasKey([32]byte(key)) {
				return fmt.Errorf("key %x of %s is or was that of an approver; generate a new secret", key, id)
			}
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
func (s *State) GetMembership() *protocol.Membership { return s.membership }

// GetPendingMembership returns the approved membership of the next epoch, or nil.
func (s *State) GetPendingMembership() *protocol.Membership { return s.pending }

// SwitchEpoch applies an epoch entry, which must hold the pending membership.
func (s *State) SwitchEpoch(entry []byte) error {
	next, err := s.membership.ParseEpochEntry(entry)
	if err != nil {
		return err
	}
	_, timestampMS, _ := receipt.ParseEntryHeader(entry)
	if s.pending == nil || !bytes.Equal(entry, s.pending.MarshalEpochEntry(timestampMS, next.Switch)) {
		return fmt.Errorf("the membership of epoch %d is not the one that the operators approved", next.Epoch)
	}
	s.membership, s.pending = next, nil
	return nil
}
