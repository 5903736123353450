package protocol

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"strings"
)

// The fault model and the thresholds that follow from it.
const (
	PartyCount = 7
	MaxFaulty  = 2
	// Quorum is the size of a certificate and of a cosignature quorum.
	Quorum = PartyCount - MaxFaulty
	// WeakQuorum is the smallest number of parties that includes an honest one.
	WeakQuorum      = MaxFaulty + 1
	PayoutThreshold = 4
	LogThreshold    = 5
)

// PartyID identifies a party, from 1 to PartyCount. It is also the party's
// FROST identifier.
type PartyID uint8

// IsValid reports whether id is in the range 1 to PartyCount.
func (id PartyID) IsValid() bool { return id >= 1 && id <= PartyCount }

// String returns the party's name in the trust policy, such as "party-3".
func (id PartyID) String() string { return fmt.Sprintf("party-%d", uint8(id)) }

// PartySet is a set of parties: bit i-1 is set if party i is a member.
type PartySet uint8

// AllParties contains every party.
const AllParties PartySet = 1<<PartyCount - 1

// NewPartySet returns the set of the given valid IDs.
func NewPartySet(ids ...PartyID) PartySet {
	var set PartySet
	for _, id := range ids {
		set = set.With(id)
	}
	return set
}

// With returns s with the valid id added.
func (s PartySet) With(id PartyID) PartySet { return s | 1<<(id-1) }

// Without returns s with the valid id removed.
func (s PartySet) Without(id PartyID) PartySet { return s &^ (1 << (id - 1)) }

// Contains reports whether id is a member.
func (s PartySet) Contains(id PartyID) bool { return id.IsValid() && s&(1<<(id-1)) != 0 }

// Count returns the number of members.
func (s PartySet) Count() int { return bits.OnesCount8(uint8(s & AllParties)) }

// ListMembers returns the members in ascending order.
func (s PartySet) ListMembers() []PartyID {
	members := make([]PartyID, 0, PartyCount)
	for id := PartyID(1); id <= PartyCount; id++ {
		if s.Contains(id) {
			members = append(members, id)
		}
	}
	return members
}

// String returns the members' names, separated by commas.
func (s PartySet) String() string {
	var names []string
	for _, id := range s.ListMembers() {
		names = append(names, id.String())
	}
	return strings.Join(names, ", ")
}

// Digest is a SHA-256 hash that identifies an envelope, a block or a cluster.
type Digest [32]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }
