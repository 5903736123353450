package state

import (
	"crypto/ed25519"
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

// Key describes an active payout key.
type Key struct {
	ID string
	// A derived key has neither commitments nor holders; see FindRoot.
	GroupKey *frost.GroupKey
	// Holders are the parties that acknowledged a valid share.
	Holders protocol.PartySet
	// HeadIndex is the key's latest type 1 entry, or else ActivationIndex.
	ActivationIndex, HeadIndex uint64
	Frozen                     bool
}

func (m *Machine) describeKey(number keytable.Number) Key {
	stored := m.table.Get(number)
	described := Key{ID: string(stored.ID), ActivationIndex: stored.ActivationIndex, HeadIndex: m.table.GetHead(number), Frozen: m.governanceState.IsFrozen(number)}
	if stored.Namespace != 0 {
		described.GroupKey = &frost.GroupKey{PublicKey: stored.PublicKey}
	} else {
		key := m.keys[stored.Ordinal]
		described.GroupKey, described.Holders = &key.groupKey, m.holders[key.ceremonyID]
	}
	return described
}

func (m *Machine) describeKeys(namespaceNumber uint32, offset, limit int) []Key {
	numbers := m.table.ListInNamespace(namespaceNumber, offset, limit)
	keys := make([]Key, len(numbers))
	for i, number := range numbers {
		keys[i] = m.describeKey(number)
	}
	return keys
}

// FindKey returns the active key with the given ID.
func (m *Machine) FindKey(id []byte) (Key, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	number, found := m.governanceState.FindActiveKey(id)
	if !found {
		return Key{}, false
	}
	return m.describeKey(number), true
}

// DescribeKeyAccess returns who may use an active key, or the keys of the namespace PREFIX*, and within which limits, or the zero value for any other ID.
func (m *Machine) DescribeKeyAccess(id string) governance.KeyAccess {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if namespace := m.governanceState.FindNamespace([]byte(id)); namespace != nil && namespace.GetName() == id {
		return m.governanceState.DescribeNamespaceAccess(namespace)
	}
	number, found := m.governanceState.FindActiveKey([]byte(id))
	if !found {
		return governance.KeyAccess{}
	}
	return m.governanceState.DescribeKeyAccess(number)
}

// GetPermissions returns those of the applied blocks.
func (m *Machine) GetPermissions() governance.Permissions {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.GetPermissions()
}

// IsProposalApplied reports whether an applied block has the proposal with digest, and that took effect.
func (m *Machine) IsProposalApplied(digest protocol.Digest) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.IsApplied(digest)
}

// ListVoids returns the voids of the applied blocks.
func (m *Machine) ListVoids() governance.Voids {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.ListVoids()
}

// ListKeys returns at most limit active independent keys from offset, in activation order.
func (m *Machine) ListKeys(offset, limit int) []Key {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.describeKeys(0, offset, limit)
}

// CountKeys returns the number of active payout keys.
func (m *Machine) CountKeys() int { return m.table.Count() }

// GetLogKey returns the log key, once its ceremony has ended.
func (m *Machine) GetLogKey() (*frost.GroupKey, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.logKey, m.logKey != nil
}

func (m *Machine) getSubmitter(id string) *governance.Submitter {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.GetSubmitter(id)
}

// FindSubmitter returns the submitter whose current key is publicKey. It finds a
// revoked submitter, but not a key that a rotation replaced.
func (m *Machine) FindSubmitter(publicKey ed25519.PublicKey) (id string, found bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.FindSubmitter(publicKey)
}

// IsActiveSubmitter reports whether publicKey is the current key of an unrevoked submitter.
func (m *Machine) IsActiveSubmitter(publicKey ed25519.PublicKey) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	id, found := m.governanceState.FindSubmitter(publicKey)
	return found && !m.governanceState.GetSubmitter(id).Revoked
}

// FindGrantedKey returns an active key if an unrevoked submitter may use it. It
// ignores freezing, which does not affect logged requests.
func (m *Machine) FindGrantedKey(submitterID string, keyID []byte) (Key, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	submitter := m.governanceState.GetSubmitter(submitterID)
	if submitter == nil {
		return Key{}, false
	}
	number, _ := m.governanceState.FindActiveKey(keyID)
	if m.governanceState.CheckAccess(submitter, number) != nil {
		return Key{}, false
	}
	return m.describeKey(number), true
}

// WasApplied reports whether the envelope was applied. It is false again once
// block time passes the envelope's not_after.
func (m *Machine) WasApplied(digest protocol.Digest) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.applied.containsDigest(digest)
}

// ListCeremonyIndexes returns the indexes in [from, to) of ceremony entries.
func (m *Machine) ListCeremonyIndexes(from, to uint64) []uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	begin, _ := slices.BinarySearch(m.ceremonyIndexes, from)
	end, _ := slices.BinarySearch(m.ceremonyIndexes, max(from, to))
	return slices.Clone(m.ceremonyIndexes[begin:end])
}

// ListCeremonies returns the ceremonies that have not activated their keys.
func (m *Machine) ListCeremonies() []status.Ceremony {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.registry.ListCeremonies()
}

// CountCompletedCeremonies returns the number of ceremonies, also of a refresh, that have succeeded since the state was restored.
func (m *Machine) CountCompletedCeremonies() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.registry.CountCompletedCeremonies()
}
