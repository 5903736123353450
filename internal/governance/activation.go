package governance

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// From block version 5, new rules start only in a block that carries their activation: a
// proposal whose only operation is KindActivateRules. Voters judge that block before its
// ancestors are applied, so whether an envelope is an activation depends on no state
// except the epoch's operator keys, and nothing can reject it once the block is final.
// See docs/design/upgrades.md.

// ErrRulesActive rejects an activation that another one has preceded.
var ErrRulesActive = errors.New("the rules that the proposal activates are active already")

// ActivateRules starts the rules of blockVersion, although the excluded parties may not know them.
func ActivateRules(blockVersion uint8, excluded protocol.PartySet) Operation {
	return Operation{Kind: KindActivateRules, RulesVersion: blockVersion, ExcludedParties: excluded}
}

// NeedsActivation reports whether the rules of blockVersion start only with five approvals.
func NeedsActivation(blockVersion uint8) bool {
	return blockVersion >= kindSpecs[KindActivateRules].firstRules
}

// NeedsActivationIn is NeedsActivation for the cluster of membership. All seven parties have confirmed the rules that its genesis names.
func NeedsActivationIn(membership *protocol.Membership, blockVersion uint8) bool {
	return NeedsActivation(blockVersion) && blockVersion != membership.GetFirstRules()
}

// FindActivation returns the proposal of envelope if it activates rules that this program
// knows in the epoch of membership, and otherwise nil. It verifies no signature of any
// other kind of proposal.
func FindActivation(membership *protocol.Membership, envelope *protocol.Envelope) *ApprovedProposal {
	if envelope.Kind != protocol.KindGovernance {
		return nil
	}
	input := cryptobyte.String(envelope.Body)
	approvals, err := parseApprovals(&input)
	if err != nil || len(input) <= proposalHeaderSize || Kind(input[proposalHeaderSize]) != KindActivateRules {
		return nil
	}
	proposal, err := VerifyApprovals(membership, input, approvals)
	if err != nil || proposal.CheckActivation(envelope.NotAfterMS) != nil {
		return nil
	}
	return proposal
}

// GetActivatedVersion returns the block version of the result of FindActivation, or 0.
func GetActivatedVersion(membership *protocol.Membership, envelope *protocol.Envelope) uint8 {
	if proposal := FindActivation(membership, envelope); proposal != nil {
		return proposal.ActivatedVersion
	}
	return 0
}

// CheckActivation returns the reason why an envelope with notAfterMS cannot start the rules
// that the proposal names. It returns nil for a proposal that names none. No block can have
// the envelope after notAfterMS, so the proposal is unexpired in every block that has it.
func (p *Proposal) CheckActivation(notAfterMS uint64) error {
	switch {
	case p.ActivatedVersion > protocol.MaxBlockVersion:
		return fmt.Errorf("the proposal activates %w", &protocol.UnknownRulesError{BlockVersion: p.ActivatedVersion})
	case p.ActivatedVersion != 0 && p.ExpiryMS < notAfterMS:
		return fmt.Errorf("the proposal expires at %s, before its envelope; create a new proposal", formatTime(p.ExpiryMS))
	}
	return nil
}

// CheckInactive returns ErrRulesActive if proposal activates rules that have started already.
func (s *State) CheckInactive(proposal *Proposal) error {
	if proposal.ActivatedVersion != 0 && proposal.ActivatedVersion <= s.rulesVersion {
		return ErrRulesActive
	}
	return nil
}
