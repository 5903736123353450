package governance

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Checker verifies from public entries alone that each permission change, key
// activation, request and cancellation was authorized at its position in the log.
// It applies the same State as the state machine. The zero value expects entry 0.
//
// It cannot check submitters' signatures, which are not public, and it skips
// ceremony entries and the arithmetic of derived keys.
type Checker struct {
	// ReadMessage is optional, and enables the check of spending limits. It returns
	// the private message of the entry being checked. If it fails, CheckEntry returns
	// its error without counting the request, and the checker remains usable.
	ReadMessage func() ([]byte, error)
	// ReadApprovals belongs with ReadMessage. It returns the approvals of the envelope that logged
	// the entry, and the request's position there. Its error has the same effect.
	ReadApprovals func() (*approval.Evidence, int, error)

	// HasAllActivations enables the check that each derived key in a proposal exists.
	HasAllActivations bool

	state *State // nil before entry 0
	// fragments holds the proposal whose approvals entry has not come yet.
	fragments []byte
	// unapprovedVersion is that of a rules entry whose activation must come next, or 0.
	unapprovedVersion uint8
	// hasUncountedPayout is set once ReadMessage or ReadApprovals has failed.
	hasUncountedPayout bool
}

// GetGenesis returns the identity in entry 0, or nil before that entry. The
// caller must compare its origin and cosigner keys with the trust policy.
func (c *Checker) GetGenesis() *protocol.Membership {
	if c.state == nil {
		return nil
	}
	return c.state.membership.GetEpoch(0)
}

// GetGovernanceState returns the state after the entries so far, or nil before entry 0.
func (c *Checker) GetGovernanceState() *State { return c.state }

// CheckEntry checks the next entry of the log, and does not retain it. After an
// error the checker must not be used.
func (c *Checker) CheckEntry(entry []byte) error {
	entryType, timestampMS, err := receipt.ParseEntryHeader(entry)
	if err != nil {
		return err
	}
	if (c.state == nil) != (entryType == receipt.TypeGenesis) {
		return fmt.Errorf("entry has type %d, but entry 0 and no other must have type %d", entryType, receipt.TypeGenesis)
	}
	if entryType != receipt.TypeProposal && entryType != receipt.TypeApprovals {
		if err := c.CheckComplete(); err != nil {
			return fmt.Errorf("entry of type %d follows %w", entryType, err)
		}
	}
	if c.state != nil && entryType != receipt.TypeRules && c.state.rulesVersion < c.GetGenesis().FirstRules {
		return fmt.Errorf("entry of type %d precedes the rules of block version %d, with which the genesis starts", entryType, c.GetGenesis().FirstRules)
	}
	body := entry[receipt.EntryHeaderSize:]
	switch entryType {
	case receipt.TypeRequest:
		return c.checkRequest(entry)
	case receipt.TypeCancellation:
		return c.checkCancellation(entry)
	case receipt.TypeActivation:
		return c.checkActivation(entry)
	case receipt.TypeRoot:
		return c.checkRoot(entry)
	case receipt.TypeGenesis:
		return c.checkGenesis(body)
	case receipt.TypeProposal:
		c.fragments = append(c.fragments, body...)
		if len(body) == 0 || len(c.fragments) > MaxProposalSize {
			return fmt.Errorf("proposal fragment is empty or extends the proposal beyond %d bytes", MaxProposalSize)
		}
		return nil
	case receipt.TypeApprovals:
		return c.checkApprovals(timestampMS, body)
	case receipt.TypeEpoch:
		return c.state.SwitchEpoch(entry)
	case receipt.TypeEpochStart:
		return nil
	case receipt.TypeRules:
		return c.checkRules(body)
	}
	if entryType < receipt.TypeFirstCeremony {
		return fmt.Errorf("entry has unknown type %d", entryType)
	}
	return nil
}

// CheckComplete returns an error if the entries so far end before the approvals that they need.
func (c *Checker) CheckComplete() error {
	switch {
	case len(c.fragments) > 0:
		return errors.New("a proposal, expected its approvals")
	case c.unapprovedVersion != 0:
		return fmt.Errorf("the rules entry of block version %d, expected its activation with %d approvals", c.unapprovedVersion, protocol.Quorum)
	}
	return nil
}

func (c *Checker) checkRules(body []byte) error {
	if len(body) != 1 {
		return fmt.Errorf("rules entry has a body of %d bytes, expected 1", len(body))
	}
	if NeedsActivationIn(c.state.membership, body[0]) {
		c.unapprovedVersion = body[0]
	}
	return c.state.StartRules(body[0])
}

func (c *Checker) checkGenesis(identity []byte) error {
	genesis, err := protocol.ParseIdentity(append([]byte(nil), identity...))
	if err != nil {
		return err
	}
	c.state = NewState(genesis)
	return nil
}

func (c *Checker) checkApprovals(timestampMS uint64, body cryptobyte.String) error {
	approvals, err := parseApprovals(&body)
	if err != nil {
		return err
	}
	if !body.Empty() {
		return errors.New("approvals entry has trailing bytes")
	}
	proposal, err := VerifyApprovals(c.state.membership, c.fragments, approvals)
	if err != nil {
		return err
	}
	if proposal.ActivatedVersion != c.unapprovedVersion {
		return fmt.Errorf("proposal activates block version %d, but the preceding entry starts version %d, where 0 means none", proposal.ActivatedVersion, c.unapprovedVersion)
	}
	c.fragments, c.unapprovedVersion = nil, 0
	if c.HasAllActivations {
		if err := c.state.CheckDerivedKeysExist(proposal.Proposal); err != nil {
			return err
		}
	}
	return c.state.Apply(timestampMS, proposal)
}

func (c *Checker) checkActivation(entry []byte) error {
	activation, err := receipt.ParseActivationEntry(entry)
	if err != nil {
		return err
	}
	if activation.IsDerived() {
		return c.checkCreation(&activation)
	}
	_, err = c.state.ActivateKey(string(activation.KeyID), activation.PublicKey, 0) // A checker does not track heads.
	return err
}

func (c *Checker) checkRoot(entry []byte) error {
	root, err := receipt.ParseRootEntry(entry)
	if err != nil {
		return err
	}
	return c.state.ActivateRoot(string(root.Prefix), root.PublicKey)
}

func (c *Checker) checkCreation(activation *receipt.ActivationEntry) error {
	derivation, err := activation.ParseDerivation()
	if err == nil {
		err = protocol.ValidateName("key_id", activation.KeyID)
	}
	if err != nil {
		return err
	}
	submitter := c.state.submitters[string(derivation.SubmitterID)]
	if submitter == nil {
		return fmt.Errorf("key %q names submitter %q, which no proposal added", activation.KeyID, derivation.SubmitterID)
	}
	if _, isActive := c.state.FindActiveKey(activation.KeyID); isActive {
		return fmt.Errorf("key %q is already active", activation.KeyID)
	}
	namespace, err := c.state.AuthorizeCreation(submitter, activation.KeyID, nil)
	if err != nil {
		return fmt.Errorf("key %q of submitter %q: %w", activation.KeyID, derivation.SubmitterID, err)
	}
	if namespace.Prefix != string(derivation.Prefix) {
		return fmt.Errorf("key %q names the prefix %q, expected %q", activation.KeyID, derivation.Prefix, namespace.Prefix)
	}
	c.state.AddDerivedKey(namespace, activation.KeyID, activation.PublicKey, 0)
	return nil
}

func (c *Checker) checkRequest(entry []byte) error {
	request, err := receipt.ParseRequestEntry(entry)
	if err != nil {
		return err
	}
	return c.checkAuthorization(receipt.TypeRequest, request.TimestampMS, request.SubmitterID, request.KeyID, request.RequestID)
}

func (c *Checker) checkCancellation(entry []byte) error {
	cancellation, err := receipt.ParseCancellationEntry(entry)
	if err != nil {
		return err
	}
	return c.checkAuthorization(receipt.TypeCancellation, cancellation.TimestampMS, cancellation.SubmitterID, cancellation.KeyID, cancellation.RequestID)
}

func (c *Checker) checkAuthorization(entryType byte, timestampMS uint64, submitterID, keyID, requestID []byte) error {
	submitter := c.state.submitters[string(submitterID)]
	if submitter == nil {
		return fmt.Errorf("request %q names submitter %q, which no proposal added", requestID, submitterID)
	}
	number, _ := c.state.FindActiveKey(keyID)
	err := c.state.AuthorizeEntry(entryType, submitter, number, requestID)
	if err == nil && entryType == receipt.TypeRequest && c.ReadMessage != nil && len(submitter.limits)+len(c.state.getRules(number).limits) > 0 {
		err = c.checkAmount(timestampMS, submitter, number, requestID, keyID)
	}
	if err != nil {
		return fmt.Errorf("request %q of submitter %q with key %q: %w", requestID, submitterID, keyID, err)
	}
	return nil
}

func (c *Checker) checkAmount(timestampMS uint64, submitter *Submitter, number keytable.Number, requestID, keyID []byte) error {
	message, err := c.ReadMessage()
	var approvals RequestApprovals
	if err == nil && (submitter.approvers != nil || c.state.getRules(number).approvers != nil) {
		approvals.Evidence, approvals.Position, err = c.ReadApprovals()
	}
	if err != nil {
		c.hasUncountedPayout = true
		return err
	}
	approvals.areTotalsIncomplete = c.hasUncountedPayout
	amount, isPayout, invalid := receipt.CheckMessage(message, requestID, keyID)
	approvals.IsReplacement = isPayout && receipt.IsReplacement(message)
	return errors.Join(invalid, c.state.ChargeAmount(timestampMS, submitter, number, amount, approvals))
}
