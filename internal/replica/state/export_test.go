package state

import "github.com/purlane/custody/internal/platform/paged"

// MarshalSnapshotAfresh reuses no earlier encoding, so it reveals a change without beginGovernanceChange.
func (m *Machine) MarshalSnapshotAfresh() *paged.Snapshot {
	m.beginGovernanceChange()
	return m.MarshalSnapshot()
}
