package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// seats holds the key and the URL of party i at index i-1. It is immutable.
type seats struct {
	current [partyCount]noteKey
	// replaced has the zero value for a party that has no predecessor.
	replaced [partyCount]noteKey
}

// findParty returns 0 if no key matches.
func (s *seats) findParty(isMatch func(noteKey) bool) protocol.PartyID {
	return protocol.PartyID(1 + max(slices.IndexFunc(s.current[:], isMatch), slices.IndexFunc(s.replaced[:], isMatch)))
}

func (c *Checker) getURL(party protocol.PartyID) string {
	return c.verifier.seats.Load().current[party-1].url
}

// ReplaceParty names the successor of party, and must precede the start of that epoch. From then on a
// cosignature of either counts for that party, and only the successor is monitored and must serve the final log.
func (c *Checker) ReplaceParty(party protocol.PartyID, cosignerKey ed25519.PublicKey, url string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.verifier.seats.Load()
	previous := next.current[party-1]
	hash := sha256.Sum256(slices.Concat([]byte(previous.name+"\n"), []byte{cosignerKeyType}, cosignerKey))
	next.current[party-1], next.replaced[party-1] = noteKey{previous.name, url, [4]byte(hash[:]), cosignerKey}, previous
	c.verifier.seats.Store(&next)
}
