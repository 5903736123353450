package state

import (
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// derivedKeys holds the public keys of a KindKeys envelope, by position. An element is zero if
// the key was active already, or if it lay in no namespace with a root. A root never changes.
type derivedKeys [][32]byte

// deriveMissingKeys returns known, which may be nil, with each key that it lacks and that may be created now.
// It runs on any goroutine, and does not modify known.
func (m *Machine) deriveMissingKeys(requests []protocol.Request, known derivedKeys) derivedKeys {
	m.mutex.RLock()
	namespaces := m.governanceState.GetNamespaces()
	m.mutex.RUnlock()
	publicKeys := make(derivedKeys, len(requests))
	copy(publicKeys, known)
	var keys []derive.Key
	var positions []int
	for position := range requests {
		keyID := requests[position].KeyID
		if publicKeys[position] != [32]byte{} {
			continue
		}
		namespace, isDerived := namespaces.FindPrefixOf(keyID)
		if _, isActive := m.table.Find(keyID); isDerived && namespace.Root != nil && !isActive {
			keys, positions = append(keys, derive.Key{Root: namespace.Root, ID: keyID}), append(positions, position)
		}
	}
	derive.ComputeKeys(keys)
	for i, position := range positions {
		publicKeys[position] = keys[i].PublicKey
	}
	return publicKeys
}

// keyCreation gives the keys of one envelope their activation entries.
type keyCreation struct {
	machine     *Machine
	submitter   *governance.Submitter
	submitterID []byte
	firstIndex  uint64 // of entries[0]
	// newKeys describes entries. The table gets those keys only once the log has them.
	entries       []storage.Entry
	newKeys       []newKey
	newIndexes    map[string]uint64 // by key ID
	pendingCounts map[*governance.Namespace]int
}

type newKey struct {
	namespace *governance.Namespace
	id        []byte
	publicKey [32]byte
}

// applyCreation returns the outcome of a KindKeys envelope.
func (m *Machine) applyCreation(origin location, submitter *governance.Submitter, envelope *protocol.Envelope, prepared derivedKeys) (*Outcome, error) {
	requests := envelope.Requests
	creation := keyCreation{
		machine: m, submitter: submitter, submitterID: []byte(envelope.SubmitterID), firstIndex: m.log.GetSize(),
		newIndexes: make(map[string]uint64, len(requests)), pendingCounts: map[*governance.Namespace]int{},
	}
	// This computes nothing unless a root has appeared since Prepare.
	publicKeys := m.deriveMissingKeys(requests, prepared)
	outcome := outcomeBuilder{indexes: make([]uint64, 0, len(requests))}
	for position := range requests {
		outcome.addResult(creation.sequenceKey(requests[position].KeyID, publicKeys[position]))
	}
	if err := m.appendEntries(origin, creation.entries); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i, key := range creation.newKeys {
		m.governanceState.AddDerivedKey(key.namespace, key.id, key.publicKey, creation.firstIndex+uint64(i))
	}
	return outcome.buildOutcome(), nil
}

// sequenceKey returns the index of the key's new or earlier activation entry, or why there is none.
func (c *keyCreation) sequenceKey(keyID []byte, publicKey [32]byte) (uint64, error) {
	governanceState, table := c.machine.governanceState, c.machine.table
	if number, isActive := table.Find(keyID); isActive {
		if err := governanceState.AuthorizeRecreation(c.submitter, number); err != nil {
			return Refused, err
		}
		return table.Get(number).ActivationIndex, nil
	}
	if index, isRepeated := c.newIndexes[string(keyID)]; isRepeated {
		return index, nil
	}
	namespace, err := governanceState.AuthorizeCreation(c.submitter, keyID, c.pendingCounts)
	if err != nil {
		return Refused, err
	}
	derivation := receipt.Derivation{Prefix: keyID[:len(namespace.Prefix)], SubmitterID: c.submitterID}
	entry := receipt.ActivationEntry{TimestampMS: c.machine.timestampMS, PublicKey: publicKey, KeyID: keyID}
	index := c.firstIndex + uint64(len(c.entries))
	const maxActivationSize = receipt.EntryHeaderSize + 32 + 3 + 2*protocol.MaxNameSize
	c.entries = append(c.entries, storage.Entry{Data: derivation.Append(entry.Append(make([]byte, 0, maxActivationSize)))})
	c.newKeys, c.newIndexes[string(keyID)] = append(c.newKeys, newKey{namespace, keyID, publicKey}), index
	c.pendingCounts[namespace]++
	return index, nil
}
