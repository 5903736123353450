package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// rootKey is the root of a namespace whose generation has ended. It is immutable.
type rootKey struct {
	groupKey   frost.GroupKey
	ceremonyID uint64
	index      uint64 // of its root entry
}

// Namespace describes an approved namespace.
type Namespace struct {
	Prefix            string
	KeyCount, MaxKeys int
	Frozen            bool
	// Limits and Approvers are the default ones of its keys.
	Limits    []protocol.Allowance
	Approvers *protocol.Approvers
	// Root is nil, and the other fields below are 0, until the generation of the root key has ended.
	Root      *frost.GroupKey
	Holders   protocol.PartySet
	RootIndex uint64
}

func (m *Machine) describeNamespace(namespace *governance.Namespace) Namespace {
	described := Namespace{Prefix: namespace.Prefix, KeyCount: m.governanceState.CountDerivedKeys(namespace), MaxKeys: namespace.MaxKeys}
	described.Frozen, described.Limits, described.Approvers = m.governanceState.DescribeNamespace(namespace)
	if root, found := m.roots.FindPrefixOf([]byte(namespace.Prefix)); found {
		described.Root, described.Holders, described.RootIndex = &root.groupKey, m.holders[root.ceremonyID], root.index
	}
	return described
}

// ListNamespaces returns the namespaces, ordered by prefix.
func (m *Machine) ListNamespaces() (namespaces []Namespace) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, namespace := range m.governanceState.ListNamespaces() {
		namespaces = append(namespaces, m.describeNamespace(namespace))
	}
	return namespaces
}

// ListGrantedNamespaces returns PREFIX* of each namespace that has its root and is granted to the submitter.
func (m *Machine) ListGrantedNamespaces(submitterID string) (names []string) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	submitter := m.governanceState.GetSubmitter(submitterID)
	if submitter == nil {
		return nil
	}
	for _, namespace := range m.governanceState.ListGrantedNamespaces(submitter) {
		if namespace.Root != nil {
			names = append(names, namespace.GetName())
		}
	}
	return names
}

// Root is the root key of a namespace.
type Root struct {
	*governance.Namespace
	GroupKey *frost.GroupKey
	Holders  protocol.PartySet
}

// FindRoot returns the root of the namespace with the name PREFIX*, or of that in which a key ID lies.
// The key need not exist.
func (m *Machine) FindRoot(name []byte) (Root, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	root, found := m.roots.FindPrefixOf(name)
	if !found {
		return Root{}, false
	}
	return Root{m.governanceState.FindNamespace(name), &root.groupKey, m.holders[root.ceremonyID]}, true
}

// ListDerivedKeys returns at most limit keys of the namespace with prefix from offset, in activation order.
func (m *Machine) ListDerivedKeys(prefix string, offset, limit int) []Key {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	namespace := m.governanceState.FindNamespace([]byte(prefix))
	if namespace == nil || namespace.Prefix != prefix {
		return nil
	}
	return m.describeKeys(namespace.GetNumber(), offset, limit)
}

// marshalRoots writes the governance state's namespaces, and then the roots after a count.
func (m *Machine) marshalRoots(builder *cryptobyte.Builder) {
	m.governanceState.MarshalNamespaces(builder)
	builder.AddUint32(uint32(m.roots.Count()))
	for prefix, root := range m.roots.IterateAll() {
		addSized(builder, []byte(prefix))
		addGroupKey(builder, &root.groupKey)
		builder.AddUint64(root.ceremonyID)
		builder.AddUint64(root.index)
	}
}

func (m *Machine) readRoots(input *cryptobyte.String) bool {
	return m.governanceState.ReadNamespaces(input) && governance.ReadLists(input, m.readRoot)
}

func (m *Machine) readRoot(input *cryptobyte.String) bool {
	var prefix []byte
	root := new(rootKey)
	if !readSized(input, &prefix) || !readGroupKey(input, &root.groupKey) || !input.ReadUint64(&root.ceremonyID) || !input.ReadUint64(&root.index) {
		return false
	}
	m.roots = m.roots.With(string(prefix), root)
	namespace := m.governanceState.FindNamespace(prefix)
	return namespace != nil && namespace.Prefix == string(prefix) && namespace.Root != nil
}
