package mempool

import (
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// transferTimePerByte is that of 50 Mbit/s, which is about what a party's
	// link has left for envelopes if it has the minimum bandwidth.
	transferTimePerByte = 160 * time.Nanosecond
	// A late stream of direct copies postpones a fetch until it has been silent
	// for streamSilenceGracePeriods, but by at most maxStreamGracePeriods plus
	// the transfer time of the missing envelopes that it has delivered.
	streamSilenceGracePeriods = 2
	maxStreamGracePeriods     = 8
	// lookaheadBytes is the prefix of the unapplied blocks whose envelopes are fetched.
	lookaheadBytes = 64 << 20
	// placeholderLifetime is the longest that an acknowledged envelope can remain valid.
	placeholderLifetime = protocol.MaxEnvelopeLifetime + protocol.MaxClockSkew
)

// fetchState describes the queries for one missing envelope.
type fetchState struct {
	isInFlight   bool
	attemptCount int
	// asked are the peers that were ever queried, and tried those of the current round.
	asked, tried protocol.PartySet
	// retryAt is when an envelope that was fetched and not accepted is fetched again.
	retryAt instant
	// priorTransferTime is lateCopies.transferTime at the entry's creation.
	priorTransferTime time.Duration
}

// resetBackoff is called when the envelope gets its first honest holder. A repeated
// query may be waiting for a faulty one with a long timeout, so the next one does not
// wait for it.
func (f *fetchState) resetBackoff() {
	if f.retryAt = 0; f.attemptCount > 1 {
		f.isInFlight, f.attemptCount = false, 1
	}
}

// lateCopies describes the direct copies that arrived after their digest was
// known. A submitter sends in order, so while its older envelopes are still
// arriving, the newer ones are on their way and a fetch would double the traffic.
type lateCopies struct {
	// knownAt and arrivedAt belong to the last such copy.
	knownAt, arrivedAt instant
	// transferTime is the sum over those that were still missing.
	transferTime time.Duration
}

func getTransferTime(size int) time.Duration { return time.Duration(size) * transferTimePerByte }

// recordDirectCopy notes the arrival of envelope, whose entry is target or nil.
func (c *Core) recordDirectCopy(envelope *protocol.Envelope, target *entry) {
	late := &c.lateCopies
	if target == nil {
		if applied, found := c.chain.applied[envelope.Digest]; found {
			late.knownAt, late.arrivedAt = applied.createdAt, c.now
		}
		return
	}
	late.knownAt, late.arrivedAt = target.createdAt, c.now
	if target.envelope == nil && !target.isVerifying && target.hasHonestHolder() {
		late.transferTime += getTransferTime(len(envelope.Bytes))
	}
}

// fetchMissing adds the queries that are due to the output, the most urgent first.
func (c *Core) fetchMissing() {
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		c.expireQueries(id)
	}
	c.fetchFinalized()
	for id := protocol.PartyID(1); id.IsValid() && !c.network.IsBehind; id++ {
		c.fetchAcknowledged(id)
	}
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		if p := &c.peers[id]; len(p.unsent) > 0 {
			c.output.Messages = append(c.output.Messages, Message{To: protocol.NewPartySet(id), Queries: p.unsent})
			p.unsent = nil
		}
	}
}

func (c *Core) fetchFinalized() {
	if c.chain.deliveredCount == len(c.chain.queue) {
		return
	}
	costBytes := 0
	for _, queued := range c.chain.queue {
		if costBytes >= lookaheadBytes {
			return
		}
		for _, target := range queued.entries {
			if costBytes += target.estimateCost(); c.isFetchDue(target) {
				c.sendQuery(target, c.connected)
			}
		}
	}
}

// fetchAcknowledged fetches what holder has acknowledged, each from any of its
// holders. It does no work for a holder that cannot be queried, so that a faulty
// one's thousands of placeholders cost little.
func (c *Core) fetchAcknowledged(holder protocol.PartyID) {
	p := &c.peers[holder]
	if len(p.placeholders) == 0 || !c.connected.Contains(holder) || !c.hasReached(p.failedAt+c.getQueryTimeout()) {
		return
	}
	visitedCount := 0
	for ; visitedCount < len(p.placeholders) && p.hasWindow(); visitedCount++ {
		switch target := p.placeholders[visitedCount]; {
		case !target.isPending() || target.envelope != nil:
		case c.now > target.createdAt+placeholderLifetime:
			target.acknowledged = 0
			c.removeIfUnused(target)
		case c.isFetchDue(target):
			c.sendQuery(target, c.connected&target.acknowledged)
		}
	}
	// The remaining placeholders of the visited prefix move to its end.
	kept := slices.DeleteFunc(p.placeholders[:visitedCount], func(target *entry) bool { return !target.isPending() || target.envelope != nil })
	p.placeholders = p.placeholders[visitedCount-len(kept):]
	copy(p.placeholders, kept)
}

func (c *Core) isFetchDue(target *entry) bool {
	if target.envelope != nil || target.isVerifying || target.fetch.isInFlight {
		return false
	}
	return c.network.IsBehind || c.hasReached(max(c.getFetchTime(target), target.fetch.retryAt))
}

// getFetchTime returns the time until which a direct copy is still expected.
func (c *Core) getFetchTime(target *entry) instant {
	grace, transferTime := c.getGracePeriod(), getTransferTime(target.size)
	fetchAt := target.createdAt + grace/4 + transferTime
	if !target.hasHonestHolder() && !target.isProposed {
		// Two parties at a time fetch from a sole holder. The first two make three
		// holders, over which the other four then spread their queries.
		holder := target.acknowledged.ListMembers()
		if len(holder) > 0 {
			distance := int(c.self+protocol.PartyCount-holder[0]) % protocol.PartyCount
			turn := (distance + int(target.digest[0])) % (protocol.PartyCount - 1) / 2
			fetchAt += grace/4 + time.Duration(turn)*2*(grace+transferTime)
		}
	}
	if late := c.lateCopies; target.createdAt >= late.knownAt {
		limit := target.createdAt + maxStreamGracePeriods*grace + late.transferTime - target.fetch.priorTransferTime
		fetchAt = max(fetchAt, min(late.arrivedAt+streamSilenceGracePeriods*grace+transferTime, limit))
	}
	return fetchAt
}

// postponeFetch backs off after the envelope from source was not accepted because
// of cause. The local state may only lag behind that of source.
func (c *Core) postponeFetch(target *entry, source protocol.PartyID, cause error) {
	target.fetch.retryAt = c.now + c.getQueryTimeout()<<min(target.fetch.attemptCount-1, maxBackoffShift)
	if errors.Is(cause, ErrNotAdmitted) {
		c.peers[source].failedAt = c.now
	}
}
