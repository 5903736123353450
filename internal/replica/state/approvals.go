package state

import (
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
)

// checkedApprovals has the signatures of an envelope that are by one of the first approverKeyCount approvers of the log.
// Whether a signature counts is decided later, by the rules of the payout's owners.
type checkedApprovals struct {
	// evidence is nil for an envelope without approvals.
	evidence         *approval.Evidence
	approverKeyCount int
}

// checkApprovals returns earlier if that is of envelope, and no proposal has named a new approver since.
func (m *Machine) checkApprovals(envelope *protocol.Envelope, earlier checkedApprovals) checkedApprovals {
	if envelope.Approvals == nil {
		return checkedApprovals{}
	}
	m.mutex.RLock()
	keys := m.governanceState.GetApproverKeys()
	m.mutex.RUnlock()
	if earlier.evidence != nil && earlier.approverKeyCount == len(keys) {
		return earlier
	}
	return checkedApprovals{approval.VerifySection(m.clusterID, envelope.Approvals, envelope.Requests, keys.HasKey), len(keys)}
}
