package governance

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
)

// neverApproverText ends the rejection of the removal of an unknown key before block version 6.
const neverApproverText = "has never been that of an approver"

// AddRemedy extends a rejection whose text the parties cannot change, because it is compared with that of the release's parties.
func AddRemedy(rejection error) error {
	if !strings.Contains(rejection.Error(), neverApproverText) {
		return rejection
	}
	return fmt.Errorf("%w; before the rules of version 6, a held proposal can still install that key; "+
		"to cancel such a proposal, submit set-limits with the current limit for the keys or the submitter that it names", rejection)
}

// ApproverList says who approves the payouts of an owner, and how many of them must.
type ApproverList struct {
	Quorum uint8
	// Keys is in ascending order.
	Keys []approval.PublicKey
}

// NewApproverList sorts keys, which have ed25519.PublicKeySize bytes each.
func NewApproverList(quorum uint8, keys ...ed25519.PublicKey) ApproverList {
	list := ApproverList{Quorum: quorum}
	for _, key := range keys {
		list.Keys = append(list.Keys, approval.PublicKey(key))
	}
	slices.SortFunc(list.Keys, compareArrays)
	return list
}

// marshalFields writes the quorum (1) and the keys (2 + n, each 32).
func (l *ApproverList) marshalFields(builder *cryptobyte.Builder) {
	builder.AddUint8(l.Quorum)
	builder.AddUint16LengthPrefixed(func(keys *cryptobyte.Builder) {
		for _, key := range l.Keys {
			keys.AddBytes(key[:])
		}
	})
}

func (l *ApproverList) readFields(input *cryptobyte.String) bool {
	var keys cryptobyte.String
	if !input.ReadUint8(&l.Quorum) || !input.ReadUint16LengthPrefixed(&keys) || len(keys)%ed25519.PublicKeySize != 0 {
		return false
	}
	for key := range slices.Chunk(keys, ed25519.PublicKeySize) {
		l.Keys = append(l.Keys, approval.PublicKey(key))
	}
	return true
}

func (l *ApproverList) validateFields() error {
	switch {
	case len(l.Keys) < 1 || len(l.Keys) > approval.MaxApprovers:
		return fmt.Errorf("%s names %d approvers, expected 1 to %d", KindSetApprovers, len(l.Keys), approval.MaxApprovers)
	case l.Quorum < 1 || !l.isQuorumPossible():
		return fmt.Errorf("quorum is %d, expected 1 to the number of approvers, %d", l.Quorum, len(l.Keys))
	}
	for i, key := range l.Keys {
		if i > 0 && compareArrays(l.Keys[i-1], key) >= 0 {
			return fmt.Errorf("approver %s occurs twice or out of order", key)
		}
		if err := validatePublicKey(key[:]); err != nil {
			return err
		}
	}
	return nil
}

func (l *ApproverList) isSameList(other ApproverList) bool {
	return l.Quorum == other.Quorum && slices.Equal(l.Keys, other.Keys)
}

func (l *ApproverList) isQuorumPossible() bool { return int(l.Quorum) <= len(l.Keys) }

// approverSet is the approvers of one owner, and what they can approve. It is immutable. It has a limit in at least one
// currency, and outlives its last approver, so that no removal hands a derived key to the approvers of its namespace.
type approverSet struct {
	ApproverList
	limits limitSet
}

// SetApprovers lets list approve the payouts within limit of a submitter or, if submitterID is empty, of each of keyIDs.
// An owner that already has exactly this list keeps its approvers' limits in the other currencies.
func SetApprovers(submitterID string, keyIDs []string, list ApproverList, limit Limit) Operation {
	return Operation{Kind: KindSetApprovers, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs), Approvers: list, Limit: limit}
}

// SetApproverLimits is SetLimits for the payouts that the approvers of those owners approve.
func SetApproverLimits(submitterID string, keyIDs []string, limit Limit) Operation {
	return Operation{Kind: KindSetApproverLimits, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs), Limit: limit}
}

// RemoveApprover removes key from the approvers of every owner, and cancels every earlier proposal that names it as one.
func RemoveApprover(key ed25519.PublicKey) Operation {
	return Operation{Kind: KindRemoveApprover, PublicKey: key}
}

// ApproverKeys has the key of every approver so far, removed ones too, with the revision of its last removal or 0.
// From block version 6, that is its last removal from any owner, and a removed key need not have been installed.
type ApproverKeys map[approval.PublicKey]uint64

// HasKey reports whether key is or was that of an approver.
func (k ApproverKeys) HasKey(key approval.PublicKey) bool {
	_, isKnown := k[key]
	return isKnown
}

// GetApproverKeys returns a map that nothing changes. A later one of the same length has the same keys.
func (s *State) GetApproverKeys() ApproverKeys { return s.approverKeys }

// registerApprovers reserves keys for ever, so that no submitter or party can have one of them.
func (t *transaction) registerApprovers(keys []approval.PublicKey) error {
	for _, key := range keys {
		if t.approverKeys.HasKey(key) {
			continue
		}
		if err := t.checkUnusedKey(key); err != nil {
			return fmt.Errorf("approver %s: %w", key, err)
		}
		t.approverKeys[key] = 0
	}
	return nil
}

// changeApprovers is changeRules for KindSetApprovers and KindSetApproverLimits.
func (t *transaction) changeApprovers(owner string, rules *spendingRules, originalRules spendingRules, operation *Operation) error {
	current, list := rules.approvers, operation.Approvers
	var originalLimits limitSet
	if originalRules.approvers != nil {
		originalLimits = originalRules.approvers.limits
	}
	switch {
	case operation.Kind == KindSetApproverLimits && current == nil:
		return fmt.Errorf("%s has no approvers of its own", owner)
	case operation.Kind == KindSetApproverLimits, current != nil && current.isSameList(list):
		rules.approvers = new(*current)
	default:
		t.recordRemovals(current, list.Keys)
		// Even an owner's first approvers count as a restriction, since they can replace those of its namespace.
		rules.approvers, rules.limitsRevision = &approverSet{ApproverList: list}, t.getNextRevision(rules.limitsRevision)
	}
	return t.setLimit("the approvers of "+owner, &rules.approvers.limits, &rules.limitsRevision, originalLimits, operation.Limit)
}

// recordRemovals cancels, from block version 6, every earlier proposal that names an approver of set other than kept. set may be nil.
func (t *transaction) recordRemovals(set *approverSet, kept []approval.PublicKey) {
	if set == nil || t.rulesVersion < protocol.BlockVersion6 {
		return
	}
	for _, key := range set.Keys {
		if !slices.Contains(kept, key) {
			t.approverKeys[key] = t.getNextRevision(t.original.approverKeys[key])
		}
	}
}

// recordEarlierRemovals does that for the keys that approve for no owner when block version 6 starts.
func (p *permissions) recordEarlierRemovals() {
	installed := p.listInstalledApprovers()
	p.approverKeys = maps.Clone(p.approverKeys)
	for key := range p.approverKeys {
		if !installed[key] {
			p.approverKeys[key]++
		}
	}
}

func (p *permissions) listInstalledApprovers() map[approval.PublicKey]bool {
	installed := map[approval.PublicKey]bool{}
	for _, rules := range p.listAllRules() {
		if rules.approvers != nil {
			for _, key := range rules.approvers.Keys {
				installed[key] = true
			}
		}
	}
	return installed
}

// CanHeldProposalInstall reports whether key is that of an approver, and no removal has cancelled the proposals that name it.
func (s *State) CanHeldProposalInstall(key approval.PublicKey) bool {
	revision, isKnown := s.approverKeys[key]
	return isKnown && revision == 0
}

// removeApprover succeeds for a key that is removed already, so that overlapping emergency proposals do.
// From block version 6 it also takes a key that only a held proposal names.
func (t *transaction) removeApprover(key approval.PublicKey) error {
	if !t.approverKeys.HasKey(key) && t.rulesVersion < protocol.BlockVersion6 {
		return fmt.Errorf("public key %s %s", key, neverApproverText)
	}
	if err := t.registerApprovers([]approval.PublicKey{key}); err != nil {
		return err
	}
	t.approverKeys[key] = t.getNextRevision(t.approverKeys[key])
	for ordinal := range t.keys {
		t.keys[ordinal].approvers = t.keys[ordinal].approvers.removeKey(key)
	}
	for id, current := range t.submitters {
		submitter := *current
		submitter.approvers = submitter.approvers.removeKey(key)
		t.submitters[id] = &submitter
	}
	return nil
}

// removeKey returns s without key, and with the same quorum. s may be nil.
func (s *approverSet) removeKey(key approval.PublicKey) *approverSet {
	if s == nil || !slices.Contains(s.Keys, key) {
		return s
	}
	remaining := *s
	remaining.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(member approval.PublicKey) bool { return member == key })
	return &remaining
}

// describeBounds returns the public part of s, or nil if s is.
func (s *approverSet) describeBounds() *protocol.Approvers {
	if s == nil {
		return nil
	}
	described := &protocol.Approvers{Quorum: int(s.Quorum), PublicKeys: [][]byte{}, Limits: s.limits.listBounds()}
	for _, key := range s.Keys {
		described.PublicKeys = append(described.PublicKeys, key[:])
	}
	return described
}

// describeAllowances adds what remains of the approved totals of owner.
func (s *approverSet) describeAllowances(timestampMS uint64, owner spender) *protocol.Approvers {
	described := s.describeBounds()
	if described != nil {
		described.Limits = s.limits.listAllowances(timestampMS, owner.selectApproved())
	}
	return described
}
