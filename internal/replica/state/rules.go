package state

import (
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// GetRulesVersion returns the block version of the last rules entry, or 0 before the first.
func (m *Machine) GetRulesVersion() uint8 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.GetRulesVersion()
}

// startRulesIfDue logs a rules entry in the first block of a version from 3 on.
// Blocks are private, so only this entry tells an auditor where new rules start.
// The block's activation follows it at once, if the version needs one.
func (m *Machine) startRulesIfDue(origin location, envelopes []*Prepared) error {
	if m.blockVersion < protocol.BlockVersion3 || m.blockVersion == m.governanceState.GetRulesVersion() {
		return nil
	}
	entries := []storage.Entry{{Data: governance.MarshalRulesEntry(m.timestampMS, m.blockVersion)}}
	var activation *governance.ApprovedProposal
	if governance.NeedsActivationIn(m.genesis, m.blockVersion) {
		activation = m.findActivation(envelopes)
		if activation == nil {
			return fmt.Errorf("%w: block %d starts version %d without its activation", protocol.ErrForgedHistory, origin.height, m.blockVersion)
		}
		entries = append(entries, buildProposalEntries(m.timestampMS, activation)...)
	}
	index := m.log.GetSize()
	if err := m.appendEntries(origin, entries); err != nil {
		return err
	}
	m.beginGovernanceChange()
	if m.governanceState.GetRulesVersion() < protocol.BlockVersion5 && m.blockVersion >= protocol.BlockVersion5 {
		m.governanceState.CanonicalizeTables(m.timestampMS)
		m.schedule = newSnapshotSchedule()
	}
	// A client that saw the new rules without the decision would be told that its activation came too late.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rulesIndexes = append(m.rulesIndexes, index)
	if err := m.governanceState.StartRules(m.blockVersion); err != nil || activation == nil {
		return err
	}
	m.decisions[activation.Digest] = decision{index: index + uint64(len(entries)) - 1}
	return m.governanceState.Apply(m.timestampMS, activation)
}

// findActivation returns the first activation of the block's version among envelopes, or nil.
func (m *Machine) findActivation(envelopes []*Prepared) *governance.ApprovedProposal {
	for _, prepared := range envelopes {
		activation := governance.FindActivation(m.governanceState.GetMembership(), prepared.Envelope)
		if activation != nil && activation.ActivatedVersion == m.blockVersion && prepared.Envelope.IsValidAt(m.timestampMS) {
			return activation
		}
	}
	return nil
}
