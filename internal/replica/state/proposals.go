package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// decision is the permanent result of an approved proposal. A rejection is
// permanent too: anybody can wrap the proposal in a new envelope, and it must
// not take effect after its operators were told that it failed.
type decision struct {
	index uint64 // of the approvals entry, or Refused
	// needsQuorum limits a rejection to copies with fewer than five approvals.
	// Otherwise anybody could void a proposal by submitting it with three of them.
	needsQuorum bool
	// detail explains a rejection. It is not replicated state, and no snapshot has it.
	detail string
}

func newRejection(cause error) decision {
	return decision{index: Refused, needsQuorum: errors.Is(cause, governance.ErrNeedsQuorum), detail: cause.Error()}
}

// buildOutcome gives one of two details, so three of five honest parties agree.
func (d decision) buildOutcome() *Outcome {
	outcome := &Outcome{Applied: true, Indexes: []uint64{d.index}}
	if d.index == Refused {
		restoredDetail := "proposal was rejected earlier, which is final; write a new one, and check it with --policy"
		if d.needsQuorum {
			restoredDetail = governance.ErrNeedsQuorum.Error()
		}
		outcome.Refusals = []*wire.Refusal{{Code: wire.Refusal_CODE_REJECTED, Detail: cmp.Or(d.detail, restoredDetail)}}
	}
	return outcome
}

// buildUndecidedOutcome refuses an envelope, and decides nothing: its proposal can take
// effect with other approvals or under later rules.
func buildUndecidedOutcome(reason error, cause wire.Refusal_Cause) *Outcome {
	refusal := &wire.Refusal{Code: wire.Refusal_CODE_INVALID_REQUEST, Cause: cause, Detail: reason.Error()}
	return &Outcome{Applied: true, Indexes: []uint64{Refused}, Refusals: []*wire.Refusal{refusal}}
}

// FindOutcome returns the outcome of an envelope that needs no ordering: one
// whose proposal is already applied, rejected or expired, or whose submitter is
// revoked. It returns nil for any other envelope.
func (m *Machine) FindOutcome(prepared *Prepared) *Outcome {
	if prepared.Envelope.Kind.HasSubmitter() {
		submitter := m.getSubmitter(prepared.Envelope.SubmitterID)
		if submitter == nil {
			return nil
		}
		return m.FindRetiredKeyOutcome(submitter.PublicKey, prepared.Envelope)
	}
	if prepared.proposal == nil {
		return m.findDecisionWithoutApprovals(prepared.Envelope)
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if outcome := m.findDecisionLocked(prepared.proposal); outcome != nil {
		return outcome
	}
	// Any key can sign a self-revocation, so such a rejection is neither ordered nor recorded.
	if err := m.governanceState.CheckSelfRevocation(prepared.proposal); err != nil {
		return newRejection(err).buildOutcome()
	}
	return nil
}

// findDecisionWithoutApprovals is for an envelope whose approvals are invalid, as they
// become when an approver's operator key is replaced. That undoes no decision. An envelope
// without any approval is a query, and also gets a rejection that five approvals overrule.
func (m *Machine) findDecisionWithoutApprovals(envelope *protocol.Envelope) *Outcome {
	if envelope.Kind != protocol.KindGovernance {
		return nil
	}
	digest, approvalCount, err := governance.HashProposalOfBody(envelope.Body)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	known, isDecided := m.decisions[digest]
	if err != nil || !isDecided || known.needsQuorum && approvalCount > 0 {
		return nil
	}
	if known.needsQuorum {
		known.detail = "" // The client recognizes this rejection by its restored detail.
	}
	return known.buildOutcome()
}

func (m *Machine) findDecision(proposal *governance.ApprovedProposal) *Outcome {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.findDecisionLocked(proposal)
}

// findDecisionLocked never returns nil for a proposal for which it once did not.
func (m *Machine) findDecisionLocked(proposal *governance.ApprovedProposal) *Outcome {
	if decision, isDecided := m.decisions[proposal.Digest]; isDecided && (!decision.needsQuorum || !proposal.CanWiden()) {
		return decision.buildOutcome()
	}
	if err := cmp.Or(m.governanceState.CheckInactive(proposal.Proposal), proposal.CheckExpiry(m.timestampMS)); err != nil {
		return newRejection(err).buildOutcome()
	}
	return nil
}

// ListProposalIndexes returns the ascending indexes below size of approvals, epoch, rules and root entries.
func (m *Machine) ListProposalIndexes(size uint64) (indexes []uint64) {
	m.mutex.RLock()
	for _, decision := range m.decisions {
		if decision.index < size {
			indexes = append(indexes, decision.index)
		}
	}
	for epoch := m.governanceState.GetMembership().GetEpochOfEntry(size); epoch.Epoch > 0; epoch = epoch.Previous {
		indexes = append(indexes, epoch.Switch.TreeSize-1)
	}
	for _, index := range m.rulesIndexes {
		if index < size {
			indexes = append(indexes, index)
		}
	}
	for _, root := range m.roots.IterateAll() {
		if root.index < size {
			indexes = append(indexes, root.index)
		}
	}
	m.mutex.RUnlock()
	slices.Sort(indexes)
	return indexes
}

func (m *Machine) applyProposal(origin location, prepared *Prepared) (*Outcome, error) {
	if outcome := m.FindOutcome(prepared); outcome != nil {
		return outcome, nil
	}
	if prepared.bodyErr != nil {
		return buildUndecidedOutcome(prepared.bodyErr, wire.Refusal_CAUSE_UNSPECIFIED), nil
	}
	// A replica that knows only this block's rules cannot parse such a proposal, and records nothing.
	// Every activation ends here or in FindOutcome, because only startRulesIfDue applies one.
	if refusal := m.governanceState.CheckKinds(prepared.proposal.Proposal); refusal != nil {
		return buildUndecidedOutcome(refusal, wire.Refusal_CAUSE_RULES_NOT_ACTIVE), nil
	}
	result, err := m.decideProposal(origin, prepared.proposal)
	if err != nil {
		return nil, err
	}
	// Only now is the decision's entry readable.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decisions[prepared.proposal.Digest] = result
	return result.buildOutcome(), nil
}

func (m *Machine) decideProposal(origin location, proposal *governance.ApprovedProposal) (decision, error) {
	createdKeys := proposal.ListCreatedKeys()
	if rejection := m.governanceState.CheckKeyCapacity(len(createdKeys)); rejection != nil && m.blockVersion >= protocol.BlockVersion2 {
		return newRejection(rejection), nil //nolint:nilerr // A rejection is a result, not a storage failure.
	}
	if rejection := m.governanceState.CheckDerivedKeysExist(proposal.Proposal); rejection != nil {
		return newRejection(rejection), nil //nolint:nilerr // A rejection is a result, not a storage failure.
	}
	if proposal.ChangesMembers() && m.logKey == nil {
		return newRejection(errors.New("the membership cannot change before the log key exists")), nil
	}
	pending := m.governanceState.GetPendingMembership()
	m.mutex.Lock()
	rejection := m.governanceState.Apply(m.timestampMS, proposal)
	m.mutex.Unlock()
	if rejection != nil {
		return newRejection(rejection), nil //nolint:nilerr // A rejection is a result, not a storage failure.
	}
	if err := m.appendEntries(origin, buildProposalEntries(m.timestampMS, proposal)); err != nil {
		return decision{}, err
	}
	approvalsIndex := m.log.GetSize() - 1
	if m.governanceState.GetPendingMembership() != pending {
		if err := m.restartRefresh(origin, pending); err != nil {
			return decision{}, err
		}
	}
	return decision{index: approvalsIndex}, m.startKeyGeneration(origin, append(proposal.ListCreatedNamespaces(), createdKeys...))
}

func buildProposalEntries(timestampMS uint64, proposal *governance.ApprovedProposal) (entries []storage.Entry) {
	for _, data := range proposal.MarshalEntries(timestampMS) {
		entries = append(entries, storage.Entry{Data: data})
	}
	return entries
}
