package mempool

import (
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

// outcomeCache keeps the outcome of each applied envelope at least until block
// time passes its not_after, for a client that fails over to this replica.
type outcomeCache struct {
	byDigest map[protocol.Digest]*state.Outcome
	queue    []cachedOutcome // in the order of application
}

type cachedOutcome struct {
	digest     protocol.Digest
	notAfterMS uint64
}

func (c *outcomeCache) addOutcome(digest protocol.Digest, notAfterMS uint64, outcome *state.Outcome) {
	c.byDigest[digest] = outcome
	c.queue = append(c.queue, cachedOutcome{digest, notAfterMS})
}

func (c *outcomeCache) removeExpired(blockTimeMS uint64) {
	for len(c.queue) > 0 && c.queue[0].notAfterMS < blockTimeMS {
		delete(c.byDigest, c.queue[0].digest)
		c.queue = c.queue[1:]
	}
}
