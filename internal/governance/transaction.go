package governance

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/big"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
)

// transaction applies one proposal to a private copy of the permissions. Its
// errors reach the operator and depend only on replicated state.
type transaction struct {
	permissions
	original     *permissions // before the proposal
	membership   *protocol.Membership
	rulesVersion uint8
	createdMS    uint64 // of the proposal
	timestampMS  uint64 // of the block
	// widenedSubject names a limit or prefix that the proposal widens, if there is one.
	widenedSubject string
	// lastRevokedID is the submitter that the proposal has revoked last.
	lastRevokedID string
}

func (t *transaction) applyOperation(operation *Operation) error {
	switch operation.Kind {
	case KindCreateKeys:
		return t.createKeys(operation.keyIDs)
	case KindCreateNamespace:
		return t.createNamespace(operation)
	case KindFreezeKeys:
		return t.forEachKey(operation.keyIDs, t.freezeKey)
	case KindUnfreezeKeys:
		return t.forEachKey(operation.keyIDs, t.unfreezeKey)
	case KindRemoveApprover:
		return t.removeApprover(approval.PublicKey(operation.PublicKey))
	case KindSetApprovers:
		return cmp.Or(t.registerApprovers(operation.Approvers.Keys), t.changeOwner(operation))
	case KindAddSubmitter:
		return t.addSubmitter(operation)
	case KindChangeMembers, KindChangeMembersV2, KindCancelChange:
		return t.setPendingMembership(operation)
	case KindPrecondition, KindActivateRules:
		return nil
	default:
		return t.changeOwner(operation)
	}
}

func (t *transaction) changeOwner(operation *Operation) error {
	if kindSpecs[operation.Kind].hasOwner && operation.SubmitterID == "" {
		return t.changeKeyRules(operation)
	}
	return t.changeSubmitter(operation)
}

func (t *transaction) createKeys(keyIDs []string) error {
	if t.CountIndependentKeys()+len(keyIDs) > maxLoggedKeys {
		return fmt.Errorf("cluster would have more than %d keys", maxLoggedKeys)
	}
	for _, keyID := range keyIDs {
		if parent := t.findParent(keyID); parent != nil {
			return fmt.Errorf("key %q lies in the namespace %s, whose submitters create its keys", keyID, parent.GetName())
		}
		if _, exists := t.keyOrdinals[keyID]; exists {
			return fmt.Errorf("key %q already exists", keyID)
		}
		t.addOrdinal(keyID)
	}
	return nil
}

func (t *transaction) addOrdinal(name string) (ordinal int) {
	t.keyOrdinals[name] = len(t.keys)
	t.keyIDs = append(t.keyIDs, name)
	t.keys = append(t.keys, keyStatus{})
	return len(t.keys) - 1
}

// forEachKey calls apply for each named key or namespace.
func (t *transaction) forEachKey(names []string, apply func(ordinal int) error) (err error) {
	for _, name := range names {
		ordinal, exists := t.keyOrdinals[name]
		if !exists {
			if ordinal, err = t.addException(name); err != nil {
				return err
			}
		}
		if err := apply(ordinal); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) freezeKey(ordinal int) error {
	key := &t.keys[ordinal]
	key.isFrozen, key.lastFreezeMS = true, t.getNextRevision(key.lastFreezeMS)
	return nil
}

// unfreezeKey lifts only a freeze that the approvers could have known about.
func (t *transaction) unfreezeKey(ordinal int) error {
	key := &t.keys[ordinal]
	if key.lastFreezeMS > t.createdMS {
		return fmt.Errorf("key %q was frozen at %s, after the proposal was created; create a new proposal", t.keyIDs[ordinal], formatTime(key.lastFreezeMS))
	}
	key.isFrozen = false
	return nil
}

func (t *transaction) addSubmitter(operation *Operation) error {
	if t.submitters[operation.SubmitterID] != nil {
		return fmt.Errorf("submitter %q already exists", operation.SubmitterID)
	}
	if len(t.submitters) == MaxSubmitters {
		return fmt.Errorf("cluster would have more than %d submitters", MaxSubmitters)
	}
	submitter := &Submitter{id: operation.SubmitterID, grants: new(big.Int)}
	if t.rulesVersion >= protocol.BlockVersion6 {
		submitter.predecessorID = t.lastRevokedID
	}
	t.submitters[operation.SubmitterID] = submitter
	return t.registerPublicKey(submitter, operation)
}

// changeSubmitter applies operation to a copy of its submitter.
func (t *transaction) changeSubmitter(operation *Operation) error {
	current := t.submitters[operation.SubmitterID]
	if current == nil {
		return fmt.Errorf("submitter %q does not exist", operation.SubmitterID)
	}
	submitter := new(*current)
	t.submitters[operation.SubmitterID] = submitter
	original := cmp.Or(t.original.submitters[operation.SubmitterID], new(Submitter))
	switch {
	case operation.Kind == KindRevokeSubmitter, operation.Kind == KindRevokeSelf:
		// Revoking twice succeeds, so that overlapping emergency proposals do.
		submitter.Revoked, t.lastRevokedID = true, operation.SubmitterID
		return nil
	case operation.Kind == KindVoidPayouts:
		return t.voidPayouts(submitter, operation)
	case submitter.Revoked:
		return fmt.Errorf("submitter %q is revoked", operation.SubmitterID)
	case operation.Kind == KindRotateSubmitter:
		if submitter.keySinceMS > t.createdMS {
			return fmt.Errorf("submitter %q got its key at %s, after the proposal was created; create a new proposal", operation.SubmitterID, formatTime(submitter.keySinceMS))
		}
		return t.registerPublicKey(submitter, operation)
	case operation.Kind == KindGrantKeys:
		if original.lastWithdrawalMS > t.createdMS {
			return fmt.Errorf("a grant of submitter %q was withdrawn at %s, after the proposal was created; create a new proposal", operation.SubmitterID, formatTime(original.lastWithdrawalMS))
		}
		return t.setGrants(submitter, operation.keyIDs, 1)
	case operation.Kind == KindCopyGrants:
		return t.copyGrants(submitter, operation.PredecessorID)
	case operation.Kind == KindWithdrawKeys:
		submitter.lastWithdrawalMS = t.getNextRevision(submitter.lastWithdrawalMS)
		return t.setGrants(submitter, operation.keyIDs, 0)
	case operation.Kind == KindSetPrefix:
		return t.setPrefix(submitter, original, operation)
	default:
		return t.changeRules("submitter "+operation.SubmitterID, &submitter.spendingRules, original.spendingRules, operation)
	}
}

// registerPublicKey accepts each key once, so that a replaced or revoked key
// never regains authority, and accepts no key that a custody party or an approver holds.
func (t *transaction) registerPublicKey(submitter *Submitter, operation *Operation) error {
	publicKey := [ed25519.PublicKeySize]byte(operation.PublicKey)
	if t.approverKeys.HasKey(publicKey) {
		return fmt.Errorf("public key %x is or was the key of an approver", publicKey)
	}
	if err := t.checkUnusedKey(publicKey); err != nil {
		return err
	}
	t.keyOwners[publicKey] = operation.SubmitterID
	submitter.PublicKey, submitter.keySinceMS = publicKey[:], t.getNextRevision(submitter.keySinceMS)
	return nil
}

// checkUnusedKey returns an error if publicKey is or was that of a submitter or of a party.
func (t *transaction) checkUnusedKey(publicKey [ed25519.PublicKeySize]byte) error {
	if owner, isUsed := t.keyOwners[publicKey]; isUsed {
		return fmt.Errorf("public key is or was the key of submitter %q", owner)
	}
	if t.isPartyKey(cmp.Or(t.pending, t.membership), publicKey[:]) {
		return fmt.Errorf("public key %x belongs to a custody party", publicKey)
	}
	return nil
}
