package governance

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/protocol"
)

// A namespace has an ordinal like a key, under the name PREFIX*. Its status there holds its
// freeze and its keys' default limits. A derived key gets an ordinal only when a proposal names
// it, and is then an exception. So the result of a proposal depends on no activation of a
// derived key, and a reader of the proposals needs none.
//
// An exception is frozen if it or its namespace is. Its limits, if it has any, replace all of the
// default ones. So do its approvers, separately. Its bit in a submitter's grants inverts that of the namespace.

// Limits of the namespaces of one cluster.
const (
	MaxNamespaces = 1024
	// MaxDerivedKeys bounds the sum of MaxKeys over all namespaces.
	MaxDerivedKeys = 1_000_000_000
	// MaxExceptions bounds the derived keys that proposals have named.
	MaxExceptions = 1_000_000
)

// Namespace is the set of the key IDs that start with Prefix. It is immutable: a change replaces it.
type Namespace struct {
	Prefix  string
	MaxKeys int
	// Root is nil until its generation has ended.
	Root    *derive.Root
	ordinal int
}

// GetName returns PREFIX*.
func (n *Namespace) GetName() string { return n.Prefix + protocol.NamespaceSuffix }

// GetNumber returns the Namespace of its keys in the key table.
func (n *Namespace) GetNumber() uint32 { return uint32(n.ordinal) + 1 }

// CreateNamespace starts the generation of a root key. A submitter that is granted
// PREFIX* can then create keys that start with prefix, until the namespace has maxKeys.
func CreateNamespace(prefix string, maxKeys uint64) Operation {
	return Operation{Kind: KindCreateNamespace, KeyPatterns: []string{prefix + protocol.NamespaceSuffix}, MaxKeys: maxKeys}
}

func isNamespaceName(name string) bool { return strings.HasSuffix(name, protocol.NamespaceSuffix) }

func (o *Operation) namesNamespace() bool { return slices.ContainsFunc(o.KeyPatterns, isNamespaceName) }

func (o *Operation) validateNamespaces() error {
	switch {
	case o.Kind == KindCreateKeys && o.namesNamespace():
		return fmt.Errorf("%s names a namespace, expected key IDs; use %s", o.Kind, KindCreateNamespace)
	case o.Kind != KindCreateNamespace:
		return nil
	case len(o.KeyPatterns) != 1 || !o.namesNamespace():
		return fmt.Errorf("%s must name exactly one namespace", o.Kind)
	case o.MaxKeys < 1 || o.MaxKeys > MaxDerivedKeys:
		return fmt.Errorf("max-keys is %d, expected 1 to %d", o.MaxKeys, MaxDerivedKeys)
	}
	return nil
}

// FindNamespace returns the namespace in which keyID lies, or nil. The key need not exist.
// It also finds a namespace by its name.
func (p *permissions) FindNamespace(keyID []byte) *Namespace {
	namespace, _ := p.namespaces.FindPrefixOf(keyID)
	return namespace
}

// GetNamespaces returns the namespaces so far, by prefix.
func (p *permissions) GetNamespaces() protocol.PrefixMap[*Namespace] { return p.namespaces }

// ListNamespaces returns the namespaces, ordered by prefix.
func (p *permissions) ListNamespaces() (namespaces []*Namespace) {
	for _, namespace := range p.namespaces.IterateAll() {
		namespaces = append(namespaces, namespace)
	}
	return namespaces
}

// findParent returns the namespace of a derived key, and nil for any other name.
func (p *permissions) findParent(name string) *Namespace {
	if isNamespaceName(name) {
		return nil
	}
	return p.FindNamespace([]byte(name))
}

// ActivateRoot records that the generation of the root key of a namespace has ended.
func (s *State) ActivateRoot(prefix string, publicKey [32]byte) error {
	pending := s.FindNamespace([]byte(prefix))
	if pending == nil || pending.Prefix != prefix || pending.Root != nil {
		return fmt.Errorf("no proposal created the namespace with prefix %q, or it has its root key already", prefix)
	}
	active := new(*pending)
	var err error
	if active.Root, err = derive.NewRoot(s.membership.ClusterID(), publicKey); err != nil {
		return err
	}
	s.namespaces = s.namespaces.With(prefix, active)
	return nil
}

func (t *transaction) createNamespace(operation *Operation) error {
	name := operation.keyIDs[0]
	prefix, _ := protocol.CutNamespace(name)
	if other, overlaps := t.namespaces.FindOverlap(prefix); overlaps {
		return fmt.Errorf("namespace %s overlaps the namespace %s%s", name, other, protocol.NamespaceSuffix)
	}
	if index := slices.IndexFunc(t.keyIDs, func(keyID string) bool { return strings.HasPrefix(keyID, prefix) }); index >= 0 {
		return fmt.Errorf("namespace %s would contain the existing key %q", name, t.keyIDs[index])
	}
	totalKeys := operation.MaxKeys
	for _, namespace := range t.namespaces.IterateAll() {
		totalKeys += uint64(namespace.MaxKeys)
	}
	if t.namespaces.Count() == MaxNamespaces || totalKeys > MaxDerivedKeys {
		return fmt.Errorf("cluster would have more than %d namespaces, or room for more than %d derived keys", MaxNamespaces, MaxDerivedKeys)
	}
	t.namespaces = t.namespaces.With(prefix, &Namespace{Prefix: prefix, MaxKeys: int(operation.MaxKeys), ordinal: t.addOrdinal(name)})
	return nil
}

// addException gives a derived key its ordinal, whether or not that key exists.
func (t *transaction) addException(keyID string) (ordinal int, err error) {
	if t.findParent(keyID) == nil {
		return 0, fmt.Errorf("key %q does not exist", keyID)
	}
	if t.exceptionCount == MaxExceptions {
		return 0, fmt.Errorf("proposals would name more than %d derived keys; name their namespace", MaxExceptions)
	}
	t.exceptionCount++
	return t.addOrdinal(keyID), nil
}

// CountIndependentKeys returns the number of keys that proposals have created, whether active or pending.
func (p *permissions) CountIndependentKeys() int {
	return len(p.keys) - p.namespaces.Count() - p.exceptionCount
}

// setGrants makes the named keys granted if bit is 1, and not granted if it is 0. The name of a
// namespace stands for all its keys, including those that were granted or withdrawn singly.
func (t *transaction) setGrants(submitter *Submitter, names []string, bit uint) error {
	grants := new(big.Int).Set(submitter.grants)
	submitter.grants = grants
	isNamed := map[*Namespace]bool{}
	err := t.forEachKey(names, func(ordinal int) error {
		name := t.keyIDs[ordinal]
		if parent := t.findParent(name); parent != nil {
			grants.SetBit(grants, ordinal, bit^grants.Bit(parent.ordinal))
			return nil
		}
		grants.SetBit(grants, ordinal, bit)
		if isNamespaceName(name) {
			isNamed[t.FindNamespace([]byte(name))] = true
		}
		return nil
	})
	if err != nil || len(isNamed) == 0 {
		return err
	}
	for ordinal, name := range t.keyIDs {
		if grants.Bit(ordinal) == 1 && isNamed[t.findParent(name)] {
			grants.SetBit(grants, ordinal, 0)
		}
	}
	return nil
}

// listGrants returns the names that submitter is granted, and the keys of those namespaces that it is not.
func (s *State) listGrants(submitter *Submitter) (granted, withdrawn []string) {
	isWithdrawn := func(ordinal int) bool {
		parent := s.findParent(s.keyIDs[ordinal])
		return parent != nil && submitter.grants.Bit(parent.ordinal) == 1
	}
	granted = s.selectKeys(func(ordinal int) bool { return submitter.grants.Bit(ordinal) == 1 && !isWithdrawn(ordinal) })
	withdrawn = s.selectKeys(func(ordinal int) bool { return submitter.grants.Bit(ordinal) == 1 && isWithdrawn(ordinal) })
	return granted, withdrawn
}

// MarshalNamespaces writes a count and then, ordered by prefix, each namespace's
// ordinal (4), max_keys (4) and root key (1 + n), which is empty while it is pending.
func (s *State) MarshalNamespaces(builder *cryptobyte.Builder) {
	namespaces := s.ListNamespaces()
	builder.AddUint32(uint32(len(namespaces)))
	for _, namespace := range namespaces {
		builder.AddUint32(uint32(namespace.ordinal))
		builder.AddUint32(uint32(namespace.MaxKeys))
		var root []byte
		if namespace.Root != nil {
			root = namespace.Root.PublicKey[:]
		}
		addShortBytes(builder, root)
	}
}

// ReadNamespaces reads the output of MarshalNamespaces into a state that has its keys.
func (s *State) ReadNamespaces(input *cryptobyte.String) bool {
	if !ReadLists(input, s.readNamespace) {
		return false
	}
	for _, name := range s.keyIDs {
		if s.findParent(name) != nil {
			s.exceptionCount++
		}
	}
	return true
}

func (s *State) readNamespace(input *cryptobyte.String) bool {
	var ordinal, maxKeys uint32
	var root cryptobyte.String
	if !input.ReadUint32(&ordinal) || !input.ReadUint32(&maxKeys) || !input.ReadUint8LengthPrefixed(&root) || int(ordinal) >= len(s.keyIDs) {
		return false
	}
	prefix, isNamespace := protocol.CutNamespace(s.keyIDs[ordinal])
	if _, overlaps := s.namespaces.FindOverlap(prefix); overlaps || !isNamespace || len(root) != 0 && len(root) != 32 {
		return false
	}
	s.namespaces = s.namespaces.With(prefix, &Namespace{Prefix: prefix, MaxKeys: int(maxKeys), ordinal: int(ordinal)})
	return len(root) == 0 || s.ActivateRoot(prefix, [32]byte(root)) == nil
}
