package bank

import (
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// proveNamespace returns an error if the key list covers keyID by a PREFIX* that the log does not prove.
//
// A namespace overlaps no other and has no independent key, so its proof binds every ID with
// that prefix to it, for ever. A mere prefix would also cover whatever keys the operators create
// for others. The log has no proof that a namespace is absent, so the run then decides nothing.
func (a *acceptance) proveNamespace(keyID string) error {
	name := a.rules.keys.findNamespace(keyID)
	if name == "" || slices.Contains(a.ledger.provenNamespaces, name) || slices.Contains(a.newNamespaces, name) {
		return nil
	}
	prefix, _ := protocol.CutNamespace(name)
	if _, err := a.log.FetchNamespace(a.ctx, prefix); err != nil {
		return fmt.Errorf("the key list covers key %q by %s, which must be exactly a namespace of `custody governance list`: %w", keyID, name, err)
	}
	a.newNamespaces = append(a.newNamespaces, name)
	return nil
}
