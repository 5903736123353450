package governance

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// Kind is the type of an operation. Its value is part of the log format.
type Kind uint8

// The kinds of operation.
const (
	KindCreateKeys      Kind = 1
	KindAddSubmitter    Kind = 2
	KindRotateSubmitter Kind = 3
	KindRevokeSubmitter Kind = 4
	KindGrantKeys       Kind = 5
	KindFreezeKeys      Kind = 6
	KindUnfreezeKeys    Kind = 7
	KindSetLimits       Kind = 8
	KindRemoveLimits    Kind = 9
	KindWithdrawKeys    Kind = 10
	KindSetPrefix       Kind = 11
	KindRevokeSelf      Kind = 12
	// KindChangeMembersV2 is KindChangeMembers without MovedParties. It takes effect
	// only before block version 3.
	KindChangeMembersV2 Kind = 13
	KindCancelChange    Kind = 14
	KindChangeMembers   Kind = 15
	KindVoidPayouts     Kind = 16
	// KindPrecondition changes nothing. It can only be the last operation; see AddPrecondition.
	KindPrecondition Kind = 17
	// KindActivateRules is the only operation of its proposal; see FindActivation.
	KindActivateRules     Kind = 18
	KindCreateNamespace   Kind = 19
	KindSetApprovers      Kind = 20
	KindRemoveApprover    Kind = 21
	KindSetApproverLimits Kind = 22
	// KindCopyGrants is for a replacement of a submitter whose grants do not fit a proposal.
	KindCopyGrants Kind = 23
)

// kindSpec holds a kind's quorum and says which fields of Operation it uses.
type kindSpec struct {
	name                                string
	quorum                              int
	hasSubmitter, hasPublicKey, hasKeys bool
	// hasOwner means either a submitter or keys.
	hasOwner, hasLimit bool
	// firstRules is the block version that introduced the kind, or 0 if that is below 3.
	firstRules uint8
}

// Adding authority takes a quorum. Removing it takes only enough operators to
// include an honest one. set-limits, set-approver-limits and set-prefix can do either,
// which the state judges when it applies them.
var kindSpecs = map[Kind]kindSpec{
	KindCreateKeys:      {name: "create-keys", quorum: protocol.Quorum, hasKeys: true},
	KindAddSubmitter:    {name: "add-submitter", quorum: protocol.Quorum, hasSubmitter: true, hasPublicKey: true},
	KindRotateSubmitter: {name: "rotate-submitter", quorum: protocol.Quorum, hasSubmitter: true, hasPublicKey: true},
	KindRevokeSubmitter: {name: "revoke-submitter", quorum: protocol.WeakQuorum, hasSubmitter: true},
	KindGrantKeys:       {name: "grant-keys", quorum: protocol.Quorum, hasSubmitter: true, hasKeys: true},
	KindFreezeKeys:      {name: "freeze-keys", quorum: protocol.WeakQuorum, hasKeys: true},
	KindUnfreezeKeys:    {name: "unfreeze-keys", quorum: protocol.Quorum, hasKeys: true},
	KindSetLimits:       {name: "set-limits", quorum: protocol.WeakQuorum, hasOwner: true, hasLimit: true},
	KindRemoveLimits:    {name: "remove-limits", quorum: protocol.Quorum, hasOwner: true},
	KindWithdrawKeys:    {name: "withdraw-keys", quorum: protocol.WeakQuorum, hasSubmitter: true, hasKeys: true},
	KindSetPrefix:       {name: "set-prefix", quorum: protocol.WeakQuorum, hasSubmitter: true},
	KindRevokeSelf:      {name: "revoke-self", quorum: protocol.WeakQuorum, hasSubmitter: true, hasPublicKey: true},
	KindChangeMembersV2: {name: "change-members", quorum: protocol.Quorum},
	KindChangeMembers:   {name: "change-members", quorum: protocol.Quorum, firstRules: protocol.BlockVersion3},
	KindVoidPayouts:     {name: "void-payouts", quorum: protocol.WeakQuorum, hasSubmitter: true, firstRules: protocol.BlockVersion3},
	KindPrecondition:    {name: "precondition", quorum: protocol.WeakQuorum, firstRules: protocol.BlockVersion4},
	KindActivateRules:   {name: "activate-rules", quorum: protocol.Quorum, firstRules: protocol.BlockVersion5},
	KindCreateNamespace: {name: "create-namespace", quorum: protocol.Quorum, hasKeys: true, firstRules: protocol.BlockVersion5},
	KindCancelChange:    {name: "cancel-change", quorum: protocol.WeakQuorum},

	KindSetApprovers:      {name: "set-approvers", quorum: protocol.Quorum, hasOwner: true, hasLimit: true, firstRules: protocol.BlockVersion5},
	KindRemoveApprover:    {name: "remove-approver", quorum: protocol.WeakQuorum, hasPublicKey: true, firstRules: protocol.BlockVersion5},
	KindSetApproverLimits: {name: "set-approver-limits", quorum: protocol.WeakQuorum, hasOwner: true, hasLimit: true, firstRules: protocol.BlockVersion5},

	KindCopyGrants: {name: "copy-grants", quorum: protocol.Quorum, hasSubmitter: true, firstRules: protocol.BlockVersion6},
}

// String returns the kind's name on the command line.
func (k Kind) String() string { return kindSpecs[k].name }

// Operation is one change of keys or permissions. Every keyIDs parameter of its
// constructors accepts ranges, such as "key-{0..99}", as well as single IDs and,
// except in CreateKeys, namespaces such as "merchant-*".
type Operation struct {
	Kind        Kind
	SubmitterID string
	PublicKey   ed25519.PublicKey
	// KeyPatterns holds key IDs, ranges of key IDs and namespaces.
	KeyPatterns []string
	// Limit belongs to the kinds with hasLimit, and Prefix to KindSetPrefix.
	Limit  Limit
	Prefix string
	// Epoch belongs to KindChangeMembers and KindCancelChange, and Parties to the former.
	Epoch   uint32
	Parties *protocol.Parties
	// MovedParties are the parties whose addresses KindChangeMembers changes. The log
	// lacks the addresses of epoch 0, so for epoch 1 only the approvers can check it.
	MovedParties protocol.PartySet
	// SinceMS belongs to KindVoidPayouts.
	SinceMS uint64
	// RevisionsDigest belongs to KindPrecondition.
	RevisionsDigest protocol.Digest
	// RulesVersion and ExcludedParties belong to KindActivateRules. The approvers accept
	// that the excluded parties count as faulty until they are upgraded.
	RulesVersion    uint8
	ExcludedParties protocol.PartySet
	// MaxKeys belongs to KindCreateNamespace.
	MaxKeys uint64
	// Approvers belongs to KindSetApprovers.
	Approvers ApproverList
	// PredecessorID belongs to KindCopyGrants.
	PredecessorID string

	keyIDs []string // KeyPatterns expanded; set by parseOperation
}

// CreateKeys starts key generation for IDs that were never used.
func CreateKeys(keyIDs []string) Operation {
	return Operation{Kind: KindCreateKeys, KeyPatterns: compressKeyIDs(keyIDs)}
}

// AddSubmitter registers a submitter, without grants.
func AddSubmitter(id string, key ed25519.PublicKey) Operation {
	return Operation{Kind: KindAddSubmitter, SubmitterID: id, PublicKey: key}
}

// RotateSubmitter replaces a submitter's public key and keeps its grants.
func RotateSubmitter(id string, key ed25519.PublicKey) Operation {
	return Operation{Kind: KindRotateSubmitter, SubmitterID: id, PublicKey: key}
}

// RevokeSubmitter permanently removes all authority of a submitter.
func RevokeSubmitter(id string) Operation {
	return Operation{Kind: KindRevokeSubmitter, SubmitterID: id}
}

// GrantKeys lets a submitter use keys, whose generation may still be pending.
func GrantKeys(submitterID string, keyIDs []string) Operation {
	return Operation{Kind: KindGrantKeys, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs)}
}

// FreezeKeys stops new requests for keys, and cancels every earlier proposal to
// unfreeze them.
func FreezeKeys(keyIDs []string) Operation {
	return Operation{Kind: KindFreezeKeys, KeyPatterns: compressKeyIDs(keyIDs)}
}

// UnfreezeKeys lifts the freezes that precede the creation of its proposal.
func UnfreezeKeys(keyIDs []string) Operation {
	return Operation{Kind: KindUnfreezeKeys, KeyPatterns: compressKeyIDs(keyIDs)}
}

// WithdrawKeys ends a submitter's grants of keys, and cancels every earlier
// proposal to grant it any key.
func WithdrawKeys(submitterID string, keyIDs []string) Operation {
	return Operation{Kind: KindWithdrawKeys, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs)}
}

// SetLimits replaces the limit in one currency of a submitter or, if submitterID
// is empty, of each of keyIDs.
func SetLimits(submitterID string, keyIDs []string, limit Limit) Operation {
	return Operation{Kind: KindSetLimits, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs), Limit: limit}
}

// RemoveLimits removes all limits and approvers of a submitter or, if submitterID is empty, of
// each of keyIDs.
func RemoveLimits(submitterID string, keyIDs []string) Operation {
	return Operation{Kind: KindRemoveLimits, SubmitterID: submitterID, KeyPatterns: compressKeyIDs(keyIDs)}
}

// SetPrefix confines a submitter's new request IDs to those that start with prefix.
func SetPrefix(submitterID, prefix string) Operation {
	return Operation{Kind: KindSetPrefix, SubmitterID: submitterID, Prefix: prefix}
}

// ListKeyIDs returns the keys and namespaces that a parsed operation names. The caller must not modify them.
func (o *Operation) ListKeyIDs() []string { return o.keyIDs }

// marshalFields writes kind (1), submitter_id (1 + n), public key (1 + n) and the key
// patterns (3 + n, each 1 + n). Fields that the kind does not use are empty.
// A kind with a limit appends it (19), KindSetApprovers then its ApproverList, and KindSetPrefix its prefix (1 + n).
// KindCancelChange appends its epoch (4), and KindChangeMembers that, the moved parties (1)
// and the parties. KindVoidPayouts appends since_ms (8), and KindPrecondition its digest (32).
// KindActivateRules appends its block version (1) and the excluded parties (1), and
// KindCreateNamespace max_keys (8). KindCopyGrants appends the predecessor's ID (1 + n).
func (o *Operation) marshalFields(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(o.Kind))
	addShortBytes(builder, []byte(o.SubmitterID))
	addShortBytes(builder, o.PublicKey)
	builder.AddUint24LengthPrefixed(func(list *cryptobyte.Builder) {
		for _, pattern := range o.KeyPatterns {
			addShortBytes(list, []byte(pattern))
		}
	})
	if kindSpecs[o.Kind].hasLimit {
		o.Limit.marshalFields(builder)
	}
	if o.Kind == KindSetApprovers {
		o.Approvers.marshalFields(builder)
	}
	if o.Kind == KindSetPrefix {
		addShortBytes(builder, []byte(o.Prefix))
	}
	if o.Kind == KindCopyGrants {
		addShortBytes(builder, []byte(o.PredecessorID))
	}
	if o.Kind.hasEpoch() {
		builder.AddUint32(o.Epoch)
	}
	if o.Kind == KindChangeMembers {
		builder.AddUint8(uint8(o.MovedParties))
	}
	if o.Kind.hasParties() {
		builder.AddValue(o.Parties)
	}
	if o.Kind == KindVoidPayouts {
		builder.AddUint64(o.SinceMS)
	}
	if o.Kind == KindPrecondition {
		builder.AddBytes(o.RevisionsDigest[:])
	}
	if o.Kind == KindActivateRules {
		builder.AddUint8(o.RulesVersion)
		builder.AddUint8(uint8(o.ExcludedParties))
	}
	if o.Kind == KindCreateNamespace {
		builder.AddUint64(o.MaxKeys)
	}
}

// readNumbers reads the fields of fixed size that follow the key patterns.
func (o *Operation) readNumbers(input *cryptobyte.String) bool {
	switch o.Kind {
	case KindChangeMembers:
		return input.ReadUint32(&o.Epoch) && input.ReadUint8((*uint8)(&o.MovedParties))
	case KindChangeMembersV2, KindCancelChange:
		return input.ReadUint32(&o.Epoch)
	case KindVoidPayouts:
		return input.ReadUint64(&o.SinceMS)
	case KindPrecondition:
		return input.CopyBytes(o.RevisionsDigest[:])
	case KindActivateRules:
		return input.ReadUint8(&o.RulesVersion) && input.ReadUint8((*uint8)(&o.ExcludedParties))
	case KindCreateNamespace:
		return input.ReadUint64(&o.MaxKeys)
	default:
		return true
	}
}

func addShortBytes(builder *cryptobyte.Builder, value []byte) {
	builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(value) })
}

func parseOperation(input *cryptobyte.String) (Operation, error) {
	var operation Operation
	var submitterID, publicKey, patterns, prefix, predecessorID cryptobyte.String
	if !input.ReadUint8((*uint8)(&operation.Kind)) || !input.ReadUint8LengthPrefixed(&submitterID) ||
		!input.ReadUint8LengthPrefixed(&publicKey) || !input.ReadUint24LengthPrefixed(&patterns) ||
		(operation.Kind == KindSetPrefix && !input.ReadUint8LengthPrefixed(&prefix)) ||
		(operation.Kind == KindCopyGrants && !input.ReadUint8LengthPrefixed(&predecessorID)) || !operation.readNumbers(input) {
		return operation, errors.New("encoding is truncated")
	}
	if kindSpecs[operation.Kind].hasLimit && !operation.Limit.readFields(input) {
		return operation, errors.New("limit is truncated, or has an invalid currency or amount")
	}
	if operation.Kind == KindSetApprovers && !operation.Approvers.readFields(input) {
		return operation, errors.New("list of approvers is truncated")
	}
	operation.SubmitterID, operation.PublicKey, operation.Prefix = string(submitterID), ed25519.PublicKey(publicKey), string(prefix)
	operation.PredecessorID = string(predecessorID)
	for !patterns.Empty() {
		var pattern cryptobyte.String
		if !patterns.ReadUint8LengthPrefixed(&pattern) {
			return operation, errors.New("key list is truncated")
		}
		operation.KeyPatterns = append(operation.KeyPatterns, string(pattern))
	}
	err := operation.validateFields()
	if err == nil && operation.Kind.hasParties() {
		operation.Parties, err = readValidParties(input)
	}
	if err == nil {
		operation.keyIDs, err = ExpandKeyPatterns(operation.KeyPatterns)
	}
	return operation, err
}

func (o *Operation) validateFields() error {
	spec, isKnown := kindSpecs[o.Kind]
	if spec.hasOwner {
		spec.hasSubmitter, spec.hasKeys = o.SubmitterID != "", o.SubmitterID == ""
	}
	switch {
	case !isKnown:
		return fmt.Errorf("kind %d is unknown", o.Kind)
	case spec.hasKeys && len(o.KeyPatterns) == 0:
		return fmt.Errorf("%s names no key", o.Kind)
	case o.SinceMS > maxTimestampMS:
		return fmt.Errorf("%s starts before 1970 or after 9999", o.Kind)
	case o.MovedParties&^protocol.AllParties != 0:
		return fmt.Errorf("%s moves an unknown party", o.Kind)
	case o.Kind == KindActivateRules && o.RulesVersion < spec.firstRules:
		return fmt.Errorf("%s names block version %d, expected at least %d", o.Kind, o.RulesVersion, spec.firstRules)
	case o.ExcludedParties&^protocol.AllParties != 0 || o.ExcludedParties.Count() > protocol.MaxFaulty:
		return fmt.Errorf("%s excludes an unknown party, or more than %d parties", o.Kind, protocol.MaxFaulty)
	case !spec.hasKeys && len(o.KeyPatterns) > 0, !spec.hasSubmitter && o.SubmitterID != "", !spec.hasPublicKey && len(o.PublicKey) > 0:
		return fmt.Errorf("%s has a field that it does not use", o.Kind)
	}
	if spec.hasSubmitter {
		if err := protocol.ValidateName("submitter_id", o.SubmitterID); err != nil {
			return err
		}
	}
	if o.Prefix != "" {
		if err := protocol.ValidateRequestID(o.Prefix); err != nil {
			return fmt.Errorf("prefix must be a valid request ID: %w", err)
		}
	}
	if o.Kind == KindCopyGrants {
		return protocol.ValidateName("predecessor_id", o.PredecessorID)
	}
	if o.Kind == KindSetApprovers {
		return o.Approvers.validateFields()
	}
	if spec.hasPublicKey {
		return validatePublicKey(o.PublicKey)
	}
	return o.validateNamespaces()
}

// validatePublicKey refuses points of small order, under which anybody can
// forge a signature that crypto/ed25519 accepts.
func validatePublicKey(key ed25519.PublicKey) error {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || !bytes.Equal(point.Bytes(), key) || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("public key %x is not a canonical Ed25519 point of large order", []byte(key))
	}
	return nil
}
