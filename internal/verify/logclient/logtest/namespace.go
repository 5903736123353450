package logtest

import (
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// NamespacePrefix is that of the namespace of ListNamespaceEntries.
const NamespacePrefix = "merchant-"

// Namespace is the state of one namespace of a Log.
type Namespace struct {
	RootIndex uint64
	// KeyIDs is in activation order.
	KeyIDs []string
}

// recordNamespaceEntry notes entry, the next one, if it is a root or the activation of a derived key.
func (l *Log) recordNamespaceEntry(entry []byte) {
	if root, err := receipt.ParseRootEntry(entry); err == nil {
		l.Namespaces[string(root.Prefix)] = Namespace{RootIndex: l.GetSize()}
	}
	activation, _ := receipt.ParseActivationEntry(entry)
	if derivation, err := activation.ParseDerivation(); err == nil {
		namespace := l.Namespaces[string(derivation.Prefix)]
		namespace.KeyIDs = append(namespace.KeyIDs, string(activation.KeyID))
		l.Namespaces[string(derivation.Prefix)] = namespace
	}
}

// ListNamespaceEntries returns the entries that follow the set-up entries if SubmitterID is granted a
// new namespace with room for maxKeys keys: the proposal, the root's ceremony and, last, the root entry.
func (c *Cluster) ListNamespaceEntries(maxKeys uint64) [][]byte {
	creation := governance.CreateNamespace(NamespacePrefix, maxKeys)
	entries := append(c.ApproveProposal(creation, governance.GrantKeys(SubmitterID, creation.KeyPatterns)), copyEntries(c.rootCeremony)...)
	root := receipt.RootEntry{TimestampMS: TimestampMS, PublicKey: c.root.PublicKey, Prefix: []byte(NamespacePrefix)}
	return append(entries, root.Append(nil))
}

// AddDerivedKey appends the activation of a key under the root of ListNamespaceEntries, altered by edits.
func (l *Log) AddDerivedKey(keyID string, edits ...func(*receipt.ActivationEntry)) {
	derivation := receipt.Derivation{Prefix: []byte(NamespacePrefix), SubmitterID: []byte(SubmitterID)}
	entry := receipt.ActivationEntry{
		TimestampMS: TimestampMS, PublicKey: l.cluster.root.ComputeKey([]byte(keyID)).PublicKey, KeyID: []byte(keyID), Extension: derivation.Append(nil),
	}
	for _, edit := range edits {
		edit(&entry)
	}
	l.AddEntries(entry.Append(nil))
}
