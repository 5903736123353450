package clientapi

import (
	"context"
	"fmt"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

func encodeKey(name string, key *frost.GroupKey, holders protocol.PartySet) *wire.Key {
	return &wire.Key{KeyId: name, PublicKey: key.PublicKey[:], Commitments: key.Commitments, Holders: uint32(holders)}
}

// encodeDerivedKey returns a derived key in the form of an independent one, for a client that derives none itself.
func encodeDerivedKey(keyID string, root state.Root) (*wire.Key, error) {
	derived := root.Root.ComputeKey([]byte(keyID))
	key := frost.NewDerivedKey(root.GroupKey.Commitments, &derived)
	commitments, err := key.EncodeCommitments()
	return encodeKey(keyID, &frost.GroupKey{PublicKey: key.PublicKey, Commitments: commitments}, root.Holders), err
}

// requestedKey is a derived key that the client does not derive itself.
type requestedKey struct {
	id   string
	root state.Root
}

// appendDerivedKeys first waits for the submitter's turn, which delays only the requests of this connection.
func (c *connection) appendDerivedKeys(ctx context.Context, list *wire.KeyList, keys []requestedKey) error {
	if len(keys) == 0 {
		return nil
	}
	if err := c.group.derivedKeys.WaitN(ctx, len(keys)); err != nil {
		return err
	}
	if err := c.server.derivations.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.server.derivations.Release(1)
	for _, key := range keys {
		encoded, err := encodeDerivedKey(key.id, key.root)
		if err != nil {
			return err
		}
		list.Keys = append(list.Keys, encoded)
	}
	return nil
}

func (s *Server) isStateInEpoch() bool {
	current, _ := s.config.Machine.GetMemberships()
	return current.Epoch == s.config.Epoch
}

// sendKeys sends only keys of the connection's epoch. A refresh changes their commitments, and a client keeps
// an answer for the whole epoch. A replica that is catching up enters an epoch before its state does.
func (c *connection) sendKeys(query *wire.KeyQuery) error {
	if len(query.KeyIds) > wire.MaxQueriedKeys {
		return fmt.Errorf("query has %d key IDs, the limit is %d", len(query.KeyIds), wire.MaxQueriedKeys)
	}
	wasInEpoch := c.server.isStateInEpoch()
	list, derivedKeys := c.findKeys(query)
	if !wasInEpoch || !c.server.isStateInEpoch() {
		list, derivedKeys = new(wire.KeyList), nil
	}
	if err := c.appendDerivedKeys(c.conn.Context(), list, derivedKeys); err != nil {
		return err
	}
	if query.ListsGrantedKeys && c.submitterID != "" {
		list.GrantedKeyIds = c.listGrantedKeys(query.AcceptsNamespaces)
	}
	c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Keys{Keys: list}})
	return nil
}

func (c *connection) findKeys(query *wire.KeyQuery) (_ *wire.KeyList, derivedKeys []requestedKey) {
	machine, list := c.server.config.Machine, new(wire.KeyList)
	isListed := map[string]bool{} // by prefix, or by "" for the log key
	for _, id := range query.KeyIds {
		if id == "" {
			if logKey, found := machine.GetLogKey(); found && !isListed[id] {
				list.Keys, isListed[id] = append(list.Keys, encodeKey(id, logKey, protocol.AllParties)), true
			}
			continue
		}
		// The key is read first: a derived key that exists then has its root below.
		key, isGranted := machine.FindGrantedKey(c.submitterID, []byte(id))
		root, isDerived := machine.FindRoot([]byte(id))
		switch {
		case isDerived && query.AcceptsNamespaces && c.submitterID != "":
			if !isListed[root.Prefix] {
				list.Namespaces, isListed[root.Prefix] = append(list.Namespaces, encodeKey(root.GetName(), root.GroupKey, root.Holders)), true
			}
		case isGranted && isDerived:
			derivedKeys = append(derivedKeys, requestedKey{id, root})
		case isGranted:
			list.Keys = append(list.Keys, encodeKey(id, key.GroupKey, key.Holders))
		}
	}
	return list, derivedKeys
}

// listGrantedKeys returns a hint of at most wire.MaxQueriedKeys names. It has no derived key.
func (c *connection) listGrantedKeys(acceptsNamespaces bool) (names []string) {
	machine := c.server.config.Machine
	if acceptsNamespaces {
		names = machine.ListGrantedNamespaces(c.submitterID)
	}
	if !c.server.keyHints.Allow() {
		return names
	}
	for _, key := range machine.ListKeys(0, wire.MaxQueriedKeys-len(names)) {
		if _, isGranted := machine.FindGrantedKey(c.submitterID, []byte(key.ID)); isGranted {
			names = append(names, key.ID)
		}
	}
	return names
}
