package sdk

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// maxRootCommitmentsSize is that of the 32-byte commitments of a payout key.
const maxRootCommitmentsSize = protocol.PayoutThreshold * 32

// rootKey is what a coordinator needs of a namespace. It is immutable.
type rootKey struct {
	*derive.Root
	commitments []byte
	holders     protocol.PartySet
}

// rootCache tallies the parties' roots. A client asks for key IDs and cannot tell which prefixes
// the answers may name, so each party's unconfirmed answers have a bound of their own.
type rootCache struct {
	clusterID protocol.Digest
	confirmed protocol.PrefixMap[*rootKey]
	// answers holds the latest root that party i has given for a prefix, at index i-1.
	answers [protocol.PartyCount]*lru.Cache[string, *wire.Key]
}

func newRootCache(clusterID protocol.Digest) rootCache {
	c := rootCache{clusterID: clusterID}
	for i := range c.answers {
		c.answers[i], _ = lru.New[string, *wire.Key](wire.MaxQueriedKeys) // It fails only for a size below 1.
	}
	return c
}

func (c *rootCache) addAnswers(id protocol.PartyID, roots []*wire.Key) {
	for _, root := range roots[:min(len(roots), wire.MaxQueriedKeys)] {
		prefix, isNamespace := protocol.CutNamespace(root.GetKeyId())
		if !isNamespace || protocol.ValidateKeyName(root.KeyId) != nil || len(root.PublicKey) != 32 || len(root.Commitments) > maxRootCommitmentsSize {
			continue
		}
		if _, isConfirmed := c.confirmed.FindPrefixOf([]byte(prefix)); isConfirmed {
			continue
		}
		// The copy has no unknown fields, whose size a party could choose.
		answer := &wire.Key{PublicKey: root.PublicKey, Commitments: root.Commitments, Holders: root.Holders}
		c.answers[id-1].Add(prefix, proto.CloneOf(answer))
		if c.countMatches(prefix, answer) < protocol.WeakQuorum {
			continue
		}
		if decoded, err := derive.NewRoot(c.clusterID, [32]byte(root.PublicKey)); err == nil {
			c.confirmed = c.confirmed.With(prefix, &rootKey{decoded, root.Commitments, protocol.PartySet(root.Holders)})
		}
	}
}

func (c *rootCache) countMatches(prefix string, answer *wire.Key) (matchCount int) {
	for _, answers := range c.answers {
		if other, found := answers.Peek(prefix); found && proto.Equal(other, answer) {
			matchCount++
		}
	}
	return matchCount
}

// deriveKeys sets each of keys that is nil and whose ID lies under one of roots, whether or not
// that key exists. The parties refuse a request of one that does not.
func deriveKeys(roots protocol.PrefixMap[*rootKey], keyIDs []string, keys []*signingKey) {
	if roots.Count() == 0 {
		return
	}
	var inputs []derive.Key
	// No element of derived moves, since its capacity suffices.
	derived, byID := make([]signingKey, 0, len(keys)), make(map[string]*signingKey)
	for i, keyID := range keyIDs {
		if keys[i] != nil {
			continue
		}
		if keys[i] = byID[keyID]; keys[i] != nil {
			continue
		}
		if root, found := roots.FindPrefixOf([]byte(keyID)); found {
			inputs = append(inputs, derive.Key{Root: root.Root, ID: []byte(keyID)})
			derived = append(derived, signingKey{frost.GroupKey{Commitments: root.commitments}, root.holders})
			keys[i] = &derived[len(derived)-1]
			byID[keyID] = keys[i]
		}
	}
	derive.ComputeKeys(inputs)
	for i := range derived {
		derived[i].GroupKey = frost.NewDerivedKey(derived[i].Commitments, &inputs[i])
	}
}
