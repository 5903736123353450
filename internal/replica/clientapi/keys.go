package clientapi

import (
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

func (c *connection) sendKeys(query *wire.KeyQuery) error {
	list, err := c.findKeys(query)
	if err != nil {
		return err
	}
	if query.ListsGrantedKeys && c.submitterID != "" {
		list.GrantedKeyIds = c.listGrantedKeys(query.AcceptsNamespaces)
	}
	c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Keys{Keys: list}})
	return nil
}

func (c *connection) findKeys(query *wire.KeyQuery) (*wire.KeyList, error) {
	if len(query.KeyIds) > wire.MaxQueriedKeys {
		return nil, fmt.Errorf("query has %d key IDs, the limit is %d", len(query.KeyIds), wire.MaxQueriedKeys)
	}
	machine, list := c.server.config.Machine, new(wire.KeyList)
	isListed := map[string]bool{} // by prefix
	for _, id := range query.KeyIds {
		if id == "" {
			if logKey, found := machine.GetLogKey(); found {
				list.Keys = append(list.Keys, encodeKey(id, logKey, protocol.AllParties))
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
			encoded, err := encodeDerivedKey(id, root)
			if err != nil {
				return nil, err
			}
			list.Keys = append(list.Keys, encoded)
		case isGranted:
			list.Keys = append(list.Keys, encodeKey(id, key.GroupKey, key.Holders))
		}
	}
	return list, nil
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
