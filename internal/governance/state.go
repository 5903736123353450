package governance

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Limits of one cluster.
const (
	// MaxKeys bounds the independent keys, whose shares a signer locks in memory under
	// Linux's default RLIMIT_MEMLOCK. It applies from block version 2.
	MaxKeys = 100_000
	// maxLoggedKeys applies to every log, whatever its block versions.
	maxLoggedKeys = 1_000_000
	MaxSubmitters = 4096
)

// The reasons to refuse a request. They name no value, so that a refusal costs
// no allocation and reveals nothing that the submitter did not send.
var (
	ErrUnknownKey = errors.New("key_id is not an active key")
	ErrRevoked    = errors.New("submitter is revoked")
	ErrNotGranted = errors.New("key_id is not granted to the submitter")
	ErrFrozen     = errors.New("key is frozen")
	ErrPrefix     = errors.New("request_id does not start with the submitter's prefix")
	// ErrCanonicalPrefix is ErrPrefix for the form under which the log indexes a UUID.
	ErrCanonicalPrefix = fmt.Errorf("%w when its UUID is written in lower case, with hyphens and without braces", ErrPrefix)
)

// ErrNeedsQuorum rejects a proposal that widens authority with too few approvals.
var ErrNeedsQuorum = errors.New("proposal needs 5 approvals")

// Submitter is the state of one submitter. It is immutable: a change replaces it.
type Submitter struct {
	PublicKey ed25519.PublicKey
	Revoked   bool

	id               string
	keySinceMS       uint64   // when PublicKey was registered
	grants           *big.Int // a bit set of ordinals
	lastWithdrawalMS uint64
	prefix           string // of every new request ID
	prefixSinceMS    uint64
	spendingRules
	void *Void // or nil
	// predecessorID is the submitter that the proposal which added this one revoked before, from block version 6 on.
	predecessorID string
	// hasAllKeys replaces grants. Only the stand-in of NewPayoutCheck has it.
	hasAllKeys bool
}

// keyStatus is what proposals have decided for one independent key, namespace or derived key.
// Its ordinal is its position in the order of creation.
type keyStatus struct {
	isFrozen     bool
	lastFreezeMS uint64
	spendingRules
}

// permissions is the part of a State that operations change.
type permissions struct {
	keyIDs      []string    // by ordinal
	keys        []keyStatus // by ordinal
	keyOrdinals map[string]int
	namespaces  protocol.PrefixMap[*Namespace]
	// exceptionCount is the number of derived keys among keys.
	exceptionCount int
	submitters     map[string]*Submitter
	// keyOwners maps every submitter key, replaced ones too, to its submitter.
	keyOwners    map[[ed25519.PublicKeySize]byte]string
	approverKeys ApproverKeys
	// pending is the approved membership of the next epoch, or nil.
	pending *protocol.Membership
	// lastChangeMS is when pending was last set or cancelled.
	lastChangeMS uint64
	// dealtKeys holds the signer and encryption keys of every approved refresh.
	dealtKeys []byte
}

// State holds the keys, submitters and grants that result from the proposals
// so far. It is not safe for use during a call that changes it.
type State struct {
	membership *protocol.Membership
	permissions
	applied map[protocol.Digest]bool
	// rulesVersion is the block version of the last rules entry, or 0.
	rulesVersion uint8

	// table has the active keys. submitterTable has the spending of the submitters, under their IDs.
	table, submitterTable *keytable.Table
	// restoredSpending holds the spending of a snapshot's keys, by ordinal, until ActivateKey.
	restoredSpending map[int][]pastSpending
}

// NewState returns the state of a cluster before its first proposal.
func NewState(genesis *protocol.Membership) *State {
	return &State{
		membership: genesis,
		permissions: permissions{
			keyOrdinals: map[string]int{},
			submitters:  map[string]*Submitter{},
			keyOwners:   map[[ed25519.PublicKeySize]byte]string{},

			approverKeys: ApproverKeys{},
		},
		applied:        map[protocol.Digest]bool{},
		table:          keytable.New(),
		submitterTable: keytable.New(),
	}
}

// GetSubmitter returns the submitter with the given ID, or nil.
func (s *State) GetSubmitter(id string) *Submitter { return s.submitters[id] }

// FindKeyOwner returns the ID of the submitter whose key is or was publicKey.
func (s *State) FindKeyOwner(publicKey ed25519.PublicKey) (id string, found bool) {
	if len(publicKey) != ed25519.PublicKeySize {
		return "", false
	}
	id, found = s.keyOwners[[ed25519.PublicKeySize]byte(publicKey)]
	return id, found
}

// FindSubmitter returns the ID of the submitter, revoked or not, whose current
// key is publicKey.
func (s *State) FindSubmitter(publicKey ed25519.PublicKey) (id string, found bool) {
	id, found = s.FindKeyOwner(publicKey)
	if !found || !s.submitters[id].PublicKey.Equal(publicKey) {
		return "", false
	}
	return id, true
}

// GetKeyTable returns the active keys. Its methods for any goroutine need no exclusion with the state's.
func (s *State) GetKeyTable() *keytable.Table { return s.table }

// FindActiveKey returns the number of an active key, or keytable.Absent.
func (s *State) FindActiveKey(keyID []byte) (number keytable.Number, found bool) {
	return s.table.Find(keyID)
}

// HasKey reports whether a proposal created the key or namespace with name, or one in which name lies.
func (s *State) HasKey(name string) bool {
	_, found := s.keyOrdinals[name]
	return found || s.findParent(name) != nil
}

// CountKeys returns the number of ordinals.
func (s *State) CountKeys() int { return len(s.keys) }

// CheckKeyCapacity returns an error if creating createdCount keys exceeds MaxKeys.
func (s *State) CheckKeyCapacity(createdCount int) error {
	if keyCount := s.CountIndependentKeys() + createdCount; createdCount > 0 && keyCount > MaxKeys {
		return fmt.Errorf("cluster would have %d keys, but a signer holds at most %d", keyCount, MaxKeys)
	}
	return nil
}

// GetKeyID returns the ID of the key with the given ordinal.
func (s *State) GetKeyID(ordinal int) string { return s.keyIDs[ordinal] }

// CheckAccess returns nil if submitter may use the key, frozen or not. number may be keytable.Absent.
func (s *State) CheckAccess(submitter *Submitter, number keytable.Number) error {
	switch {
	case submitter.Revoked:
		return ErrRevoked
	case number == keytable.Absent:
		return ErrUnknownKey
	case !s.isGranted(submitter, number):
		return ErrNotGranted
	}
	return nil
}

// AuthorizeEntry returns nil if submitter may log a new request or cancellation, as
// entryType says. The state machine and auditors both apply it.
// A freeze does not stop a cancellation, which moves no money.
func (s *State) AuthorizeEntry(entryType byte, submitter *Submitter, number keytable.Number, requestID []byte) error {
	err := s.CheckAccess(submitter, number)
	switch {
	case err != nil:
		return err
	case entryType == receipt.TypeRequest && s.IsFrozen(number):
		return ErrFrozen
	case !bytes.HasPrefix(requestID, []byte(submitter.prefix)):
		return ErrPrefix
	case s.rulesVersion >= protocol.BlockVersion6 && !submitter.hasCanonicalPrefix(requestID):
		return ErrCanonicalPrefix
	}
	return nil
}

func (s *Submitter) hasCanonicalPrefix(requestID []byte) bool {
	var buffer [protocol.MaxRequestIDSize]byte
	return s.prefix == "" || bytes.HasPrefix(receipt.AppendCanonicalRequestID(buffer[:0], requestID), []byte(s.prefix))
}

// ActivateKey records that generation of a pending key has ended, in the entry at activationIndex.
func (s *State) ActivateKey(keyID string, publicKey [32]byte, activationIndex uint64) (keytable.Number, error) {
	ordinal, found := s.keyOrdinals[keyID]
	if !found || s.FindNamespace([]byte(keyID)) != nil {
		return keytable.Absent, fmt.Errorf("no proposal created key %q", keyID)
	}
	if _, isActive := s.table.Find([]byte(keyID)); isActive {
		return keytable.Absent, fmt.Errorf("key %q is already active", keyID)
	}
	number := s.table.Add(keytable.Key{ID: []byte(keyID), PublicKey: publicKey, ActivationIndex: activationIndex, Ordinal: uint32(ordinal)})
	addPastSpending(s.table, number, s.restoredSpending[ordinal])
	delete(s.restoredSpending, ordinal)
	return number, nil
}

// Apply performs all operations of the proposal, in order, at the agreed time
// timestampMS. If it returns an error, the state is unchanged.
func (s *State) Apply(timestampMS uint64, proposal *ApprovedProposal) error {
	if err := s.CheckSelfRevocation(proposal); err != nil {
		return err
	}
	draft, err := s.runTransaction(timestampMS, proposal.Proposal)
	if err != nil {
		return err
	}
	if draft.widenedSubject != "" && !proposal.CanWiden() {
		return fmt.Errorf("%w, because it widens %s", ErrNeedsQuorum, draft.widenedSubject)
	}
	s.permissions = draft.permissions
	s.clearSpending(proposal.Operations)
	s.applied[proposal.Digest] = true
	return nil
}

// PreviewProposal returns the number of approvals with which Apply would succeed
// at timestampMS, or why it would fail with any. It changes nothing.
func (s *State) PreviewProposal(timestampMS uint64, proposal *Proposal) (quorum int, err error) {
	if err := proposal.CheckCluster(s.membership); err != nil {
		return 0, err
	}
	if proposal.ActivatedVersion != 0 {
		return protocol.Quorum, cmp.Or(s.CheckInactive(proposal), proposal.CheckActivation(timestampMS))
	}
	draft, err := s.runTransaction(timestampMS, proposal)
	if err != nil {
		return 0, AddRemedy(err)
	}
	if err := s.CheckKeyCapacity(draft.CountIndependentKeys() - s.CountIndependentKeys()); err != nil {
		return 0, err
	}
	if draft.widenedSubject != "" {
		return protocol.Quorum, nil
	}
	return proposal.GetQuorum(), nil
}

func (s *State) runTransaction(timestampMS uint64, proposal *Proposal) (*transaction, error) {
	if s.applied[proposal.Digest] {
		return nil, fmt.Errorf("proposal %s was applied before", proposal.Digest)
	}
	if err := proposal.CheckExpiry(timestampMS); err != nil {
		return nil, err
	}
	if err := s.CheckKinds(proposal); err != nil {
		return nil, err
	}
	if s.rulesVersion >= protocol.BlockVersion6 {
		if err := proposal.CheckNewKeys(); err != nil {
			return nil, err
		}
	}
	draft := &transaction{
		permissions: s.clonePermissions(), original: &s.permissions, membership: s.membership,
		rulesVersion: s.rulesVersion, createdMS: proposal.CreatedMS, timestampMS: timestampMS,
	}
	for i := range proposal.Operations {
		operation := &proposal.Operations[i]
		if err := draft.applyOperation(operation); err != nil {
			return nil, fmt.Errorf("operation %d (%s): %w", i+1, operation.Kind, err)
		}
	}
	// A proposal that only restricts is never stale, so it can be written offline.
	if s.rulesVersion >= protocol.BlockVersion4 && (proposal.GetQuorum() >= protocol.Quorum || draft.widenedSubject != "") {
		return draft, s.checkPrecondition(proposal)
	}
	return draft, nil
}

func (p *permissions) clonePermissions() permissions {
	return permissions{
		keyIDs:         slices.Clip(p.keyIDs),
		keys:           slices.Clone(p.keys),
		keyOrdinals:    maps.Clone(p.keyOrdinals),
		namespaces:     p.namespaces,
		exceptionCount: p.exceptionCount,
		submitters:     maps.Clone(p.submitters),
		keyOwners:      maps.Clone(p.keyOwners),
		pending:        p.pending,
		lastChangeMS:   p.lastChangeMS,
		dealtKeys:      slices.Clip(p.dealtKeys),

		approverKeys: maps.Clone(p.approverKeys),
	}
}
