package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
)

// The reasons to refuse the creation of a key, besides ErrRevoked and ErrNotGranted.
var (
	ErrOutsideNamespaces = errors.New("key_id lies in no namespace that is granted to the submitter")
	ErrNamespaceFrozen   = errors.New("the namespace of key_id is frozen")
	ErrRootPending       = errors.New("the root key of the namespace of key_id is still in generation; try again")
	ErrNamespaceFull     = errors.New("the namespace of key_id has reached its max-keys")
)

// AuthorizeCreation returns the namespace of keyID, which is not active, if submitter may create that
// key. pendingCounts has the keys of each namespace that are authorized and not added yet.
// The state machine and auditors both apply it.
func (s *State) AuthorizeCreation(submitter *Submitter, keyID []byte, pendingCounts map[*Namespace]int) (*Namespace, error) {
	namespace := s.FindNamespace(keyID)
	switch {
	case submitter.Revoked:
		return nil, ErrRevoked
	case namespace == nil || !submitter.isGrantedNamespace(namespace):
		return nil, ErrOutsideNamespaces
	case s.keys[namespace.ordinal].isFrozen:
		return nil, ErrNamespaceFrozen
	case namespace.Root == nil:
		return nil, ErrRootPending
	case s.CountDerivedKeys(namespace)+pendingCounts[namespace] >= namespace.MaxKeys:
		return nil, fmt.Errorf("%w of %d", ErrNamespaceFull, namespace.MaxKeys)
	}
	return namespace, nil
}

// AuthorizeRecreation returns nil if submitter gets the activation of an active key that it asks to
// create. As with a logged request, neither a freeze nor max-keys refuses that.
func (s *State) AuthorizeRecreation(submitter *Submitter, number keytable.Number) error {
	if namespaceNumber, _ := s.table.GetOrigin(number); namespaceNumber == 0 {
		return ErrOutsideNamespaces
	}
	return s.CheckAccess(submitter, number)
}

// AddDerivedKey records the activation entry at activationIndex of a key that is not active.
func (s *State) AddDerivedKey(namespace *Namespace, keyID []byte, publicKey [32]byte, activationIndex uint64) keytable.Number {
	return s.table.Add(keytable.Key{ID: keyID, PublicKey: publicKey, ActivationIndex: activationIndex, Namespace: namespace.GetNumber()})
}

// CountDerivedKeys returns the number of active keys in namespace.
func (s *State) CountDerivedKeys(namespace *Namespace) int {
	return s.table.CountInNamespace(namespace.GetNumber())
}

// ListDerivedKeyIDs returns the single keys of namespaces that proposal names, each once. Neither Apply
// nor PreviewProposal asks whether they exist.
func (s *State) ListDerivedKeyIDs(proposal *Proposal) (keyIDs []string) {
	var created protocol.PrefixMap[bool]
	for _, name := range proposal.ListCreatedNamespaces() {
		prefix, _ := protocol.CutNamespace(name)
		created = created.With(prefix, true)
	}
	for i := range proposal.Operations {
		operation := &proposal.Operations[i]
		for _, name := range operation.keyIDs {
			isInCreated, _ := created.FindPrefixOf([]byte(name))
			if operation.Kind != KindCreateKeys && !isNamespaceName(name) && (isInCreated || s.findParent(name) != nil) {
				keyIDs = append(keyIDs, name)
			}
		}
	}
	slices.Sort(keyIDs)
	return slices.Compact(keyIDs)
}

// CheckDerivedKeysExist rejects a proposal with a mistyped ID, which must not pass for a freeze.
// It needs a state with all activations. Other readers can omit it, because a rejected proposal is not logged.
func (s *State) CheckDerivedKeysExist(proposal *Proposal) error {
	for _, keyID := range s.ListDerivedKeyIDs(proposal) {
		if _, exists := s.table.Find([]byte(keyID)); !exists {
			return fmt.Errorf("key %q does not exist", keyID)
		}
	}
	return nil
}

// noOrdinal stands for a status that does not exist.
const noOrdinal = -1

// locateKey returns the ordinals of the statuses of an active key. An independent key has only
// own, and a derived key has own only if it is an exception.
func (s *State) locateKey(number keytable.Number) (own, parent int) {
	namespaceNumber, ordinal := s.table.GetOrigin(number)
	if namespaceNumber == 0 {
		return int(ordinal), noOrdinal
	}
	parent = int(namespaceNumber) - 1
	if s.exceptionCount > 0 {
		if own, isException := s.keyOrdinals[string(s.table.Get(number).ID)]; isException {
			return own, parent
		}
	}
	return noOrdinal, parent
}

// mergeStatuses returns the freeze and the rules that result from the statuses of one key.
func (p *permissions) mergeStatuses(own, parent int) (isFrozen bool, rules spendingRules) {
	if own != noOrdinal {
		isFrozen, rules = p.keys[own].isFrozen, p.keys[own].spendingRules
	}
	if parent != noOrdinal {
		isFrozen = isFrozen || p.keys[parent].isFrozen
		if len(rules.limits) == 0 {
			rules.limits = p.keys[parent].limits
		}
		if rules.approvers == nil {
			rules.approvers = p.keys[parent].approvers
		}
	}
	return isFrozen, rules
}

// findRestrictions returns the freeze and the rules that apply to the named key or namespace, which need not exist.
func (p *permissions) findRestrictions(name string) (isFrozen bool, rules spendingRules) {
	own, exists := p.keyOrdinals[name]
	if !exists {
		own = noOrdinal
	}
	if parent := p.findParent(name); parent != nil {
		return p.mergeStatuses(own, parent.ordinal)
	}
	return p.mergeStatuses(own, noOrdinal)
}

// getRules returns the limits and approvers that apply to an active key.
func (s *State) getRules(number keytable.Number) spendingRules {
	_, rules := s.mergeStatuses(s.locateKey(number))
	return rules
}

// IsFrozen reports whether an active key refuses new requests.
func (s *State) IsFrozen(number keytable.Number) bool {
	isFrozen, _ := s.mergeStatuses(s.locateKey(number))
	return isFrozen
}

// isGranted reports whether submitter, revoked or not, has a grant of an active key.
func (s *State) isGranted(submitter *Submitter, number keytable.Number) bool {
	own, parent := s.locateKey(number)
	return submitter.hasAllKeys || submitter.hasGrantBit(own) != submitter.hasGrantBit(parent)
}

func (s *Submitter) hasGrantBit(ordinal int) bool {
	return ordinal != noOrdinal && s.grants.Bit(ordinal) == 1
}

func (s *Submitter) isGrantedNamespace(namespace *Namespace) bool {
	return s.hasGrantBit(namespace.ordinal)
}

// ListGrantedNamespaces returns the namespaces in which submitter, revoked or not, can create keys.
func (s *State) ListGrantedNamespaces(submitter *Submitter) []*Namespace {
	return slices.DeleteFunc(s.ListNamespaces(), func(namespace *Namespace) bool { return !submitter.isGrantedNamespace(namespace) })
}

// DescribeNamespace returns whether namespace is frozen, and the default limits and approvers of its keys.
func (s *State) DescribeNamespace(namespace *Namespace) (isFrozen bool, limits []protocol.Allowance, approvers *protocol.Approvers) {
	status := &s.keys[namespace.ordinal]
	return status.isFrozen, status.limits.listBounds(), status.approvers.describeBounds()
}
