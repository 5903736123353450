package state

import (
	"cmp"
	"fmt"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// GetMemberships returns the current membership, and the approved next one or nil.
// Neither has a proof.
func (m *Machine) GetMemberships() (current, pending *protocol.Membership) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.GetMembership(), m.governanceState.GetPendingMembership()
}

// renewPrepared prepares a governance or ceremony envelope again if the memberships have changed.
func (m *Machine) renewPrepared(prepared *Prepared) *Prepared {
	if !prepared.Envelope.Kind.HasSubmitter() {
		if current, pending := m.GetMemberships(); prepared.latestMembership != cmp.Or(pending, current) {
			return m.Prepare(prepared.Envelope)
		}
	}
	return prepared
}

// restartRefresh follows a change of the pending membership from abandoned, which may be nil.
func (m *Machine) restartRefresh(origin location, abandoned *protocol.Membership) error {
	current, pending := m.GetMemberships()
	if m.blockVersion >= protocol.BlockVersion3 && abandoned != nil && !abandoned.HasSameKeys(current) {
		if err := m.applyEffects(origin, dkg.RecordAbandonment(m.timestampMS, abandoned)); err != nil {
			return err
		}
	}
	var effects dkg.Effects
	m.mutex.Lock()
	if pending == nil || pending.HasSameKeys(current) {
		effects = m.registry.CancelRefresh(m.timestampMS)
	} else {
		keysByHolders := make(map[protocol.PartySet][]frost.GroupKey)
		for _, key := range m.activationOrder {
			holders := m.holders[key.ceremonyID]
			keysByHolders[holders] = append(keysByHolders[holders], key.groupKey)
		}
		rootPrefixes := make(map[[32]byte]string)
		for prefix, root := range m.roots.IterateAll() {
			holders := m.holders[root.ceremonyID]
			keysByHolders[holders], rootPrefixes[root.groupKey.PublicKey] = append(keysByHolders[holders], root.groupKey), prefix
		}
		effects = m.registry.StartRefresh(m.timestampMS, pending, *m.logKey, keysByHolders, rootPrefixes)
	}
	m.mutex.Unlock()
	return m.applyEffects(origin, effects)
}

// switchEpochIfDue makes block the last of its epoch, if the pending membership holds every key.
func (m *Machine) switchEpochIfDue(block *protocol.Block) error {
	pending := m.governanceState.GetPendingMembership()
	if pending == nil || m.registry.IsRefreshing(m.timestampMS) {
		return nil
	}
	last := protocol.Switch{Height: block.Height, View: block.View, BlockDigest: block.ComputeDigest(), TreeSize: m.log.GetSize() + 1}
	entry := pending.MarshalEpochEntry(m.timestampMS, last)
	if err := m.appendEntries(location{height: block.Height}, []storage.Entry{{Data: entry}}); err != nil {
		return err
	}
	m.beginGovernanceChange()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.governanceState.SwitchEpoch(entry); err != nil {
		panic(fmt.Sprintf("state: switch at height %d: %v", block.Height, err))
	}
	if keys := m.registry.SwitchEpoch(m.governanceState.GetMembership()); keys != nil {
		m.replaceCommitments(keys)
	}
	return nil
}

// replaceCommitments copies each key, because readers retain pointers to the old one.
func (m *Machine) replaceCommitments(keys []frost.GroupKey) {
	refreshed := make(map[[32]byte]frost.GroupKey, len(keys))
	for _, key := range keys {
		refreshed[key.PublicKey] = key
	}
	m.logKey = new(refreshed[m.logKey.PublicKey])
	for i, key := range m.activationOrder {
		key = new(*key)
		key.groupKey = refreshed[key.groupKey.PublicKey]
		m.activationOrder[i], m.keys[key.ordinal], m.holders[key.ceremonyID] = key, key, protocol.AllParties
	}
	for prefix, root := range m.roots.IterateAll() {
		m.roots = m.roots.With(prefix, &rootKey{refreshed[root.groupKey.PublicKey], root.ceremonyID, root.index})
		m.holders[root.ceremonyID] = protocol.AllParties
	}
}
