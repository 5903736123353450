package state

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// activeKey is what the key table lacks of an independent key whose generation has ended.
type activeKey struct {
	number     keytable.Number
	ordinal    int // in the governance state
	groupKey   frost.GroupKey
	ceremonyID uint64
}

func (m *Machine) startKeyGeneration(origin location, keyIDs []string) error {
	if len(keyIDs) == 0 {
		return nil
	}
	m.mutex.Lock()
	effects := m.registry.CreateKeys(m.timestampMS, keyIDs)
	m.mutex.Unlock()
	return m.applyEffects(origin, effects)
}

func (m *Machine) applyCeremonyMessage(origin location, prepared *Prepared) error {
	if prepared.ceremonyMessage == nil {
		return nil
	}
	m.mutex.Lock()
	effects := m.registry.Apply(m.timestampMS, m.blockVersion, prepared.ceremonyMessage)
	m.mutex.Unlock()
	return m.applyEffects(origin, effects)
}

// applyEffects logs the registry's records, then one entry for each
// new payout key or root, and only then shows the changes to other goroutines.
func (m *Machine) applyEffects(origin location, effects dkg.Effects) error {
	firstIndex := m.log.GetSize()
	var entries []storage.Entry
	for _, record := range effects.Records {
		entry := storage.Entry{Data: record.Entry}
		if record.AttachmentLength > 0 {
			entry.AttachmentOffset = protocol.EnvelopeHeaderSize + record.AttachmentOffset
			entry.Attachment = origin.envelope[entry.AttachmentOffset:][:record.AttachmentLength]
		}
		entries = append(entries, entry)
	}
	for _, activation := range effects.Activations {
		for i, keyID := range activation.KeyIDs { // empty for the log key
			entries = append(entries, storage.Entry{Data: m.marshalGeneratedKey(keyID, activation.Keys[i].PublicKey)})
		}
	}
	if err := m.appendEntries(origin, entries); err != nil {
		return err
	}
	m.recordEffects(firstIndex, effects)
	return nil
}

// marshalGeneratedKey returns the root entry of a namespace, or the activation entry of an independent key.
func (m *Machine) marshalGeneratedKey(name string, publicKey [32]byte) []byte {
	if prefix, isRoot := protocol.CutNamespace(name); isRoot {
		entry := receipt.RootEntry{TimestampMS: m.timestampMS, PublicKey: publicKey, Prefix: []byte(prefix)}
		return entry.Append(nil)
	}
	entry := receipt.ActivationEntry{TimestampMS: m.timestampMS, PublicKey: publicKey, KeyID: []byte(name)}
	return entry.Append(nil)
}

// recordGeneratedKey updates the state for the result of marshalGeneratedKey at index.
func (m *Machine) recordGeneratedKey(name string, groupKey frost.GroupKey, ceremonyID, index uint64) error {
	if prefix, isRoot := protocol.CutNamespace(name); isRoot {
		m.roots = m.roots.With(prefix, &rootKey{groupKey, ceremonyID, index})
		return m.governanceState.ActivateRoot(prefix, groupKey.PublicKey)
	}
	number, err := m.governanceState.ActivateKey(name, groupKey.PublicKey, index)
	if err == nil {
		m.addKey(number, groupKey, ceremonyID)
	}
	return err
}

// recordEffects updates the state for effects whose entries start at index.
func (m *Machine) recordEffects(index uint64, effects dkg.Effects) {
	if len(effects.Records)+len(effects.Activations)+len(effects.HolderUpdates) == 0 {
		return
	}
	m.beginGovernanceChange()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for range effects.Records {
		m.ceremonyIndexes = append(m.ceremonyIndexes, index)
		index++
	}
	for _, activation := range effects.Activations {
		m.holders[activation.CeremonyID] = activation.Holders
		if activation.IsLogKey {
			m.logKey = &activation.Keys[0]
			continue
		}
		for i, keyID := range activation.KeyIDs {
			if err := m.recordGeneratedKey(keyID, activation.Keys[i], activation.CeremonyID, index); err != nil {
				panic(fmt.Sprintf("state: ceremony %d activated a key that is not pending: %v", activation.CeremonyID, err))
			}
			index++
		}
	}
	for _, update := range effects.HolderUpdates {
		m.holders[update.CeremonyID] = update.Holders
	}
}

func (m *Machine) addKey(number keytable.Number, groupKey frost.GroupKey, ceremonyID uint64) {
	key := &activeKey{number, int(m.table.Get(number).Ordinal), groupKey, ceremonyID}
	m.keys = append(m.keys, make([]*activeKey, m.governanceState.CountKeys()-len(m.keys))...)
	m.keys[key.ordinal] = key
	m.activationOrder = append(m.activationOrder, key)
}
