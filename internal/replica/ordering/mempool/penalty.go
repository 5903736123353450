package mempool

import (
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// penaltyGracePeriods is the length of a first penalty of either kind.
	penaltyGracePeriods = 64
	repeatedTermPenalty = time.Hour
	// suspicionGracePeriods is the longest from a late envelope to the suspicion that it causes.
	suspicionGracePeriods = 2
)

// penalties decide whether a submitter's envelopes wait for five acknowledgements before
// they are proposed. Every party keeps them, so that they outlast a change of leader.
type penalties struct {
	fetchPenalty, termPenalty penalty
	// lateAt is when one of the submitter's envelopes last proved late at three parties.
	lateAt instant
}

func newPenalties() penalties {
	return penalties{fetchPenalty: penalty{-never}, termPenalty: penalty{-never}, lateAt: -never}
}

func (p *penalties) isPenalizedAt(now instant) bool {
	return now < max(p.fetchPenalty.end, p.termPenalty.end)
}

type penalty struct{ end instant }

// extendPenalty makes p last for penaltyGracePeriods from now, or for repeatedDuration if
// it has ended less than repeatedDuration ago.
func (c *Core) extendPenalty(p *penalty, repeatedDuration time.Duration) {
	duration := penaltyGracePeriods * c.getGracePeriod()
	if c.now >= p.end && c.now < p.end+repeatedDuration {
		duration = repeatedDuration
	}
	p.end = max(p.end, c.now+duration)
}

// penalizeFetch penalizes the submitter of target, which has just become ready, if it
// reached five parties only by fetching.
func (c *Core) penalizeFetch(target *entry) {
	// Lateness alone can be this party's own, and a faulty peer can always claim a fetch.
	if (target.wasFetchedByPeer || target.source != Direct) && c.now > target.createdAt+c.getGracePeriod() {
		c.extendPenalty(&target.account.fetchPenalty, health.FaultWindow)
	}
}

// recordLateness notes a held envelope that was late at three parties, and so has delayed
// any early proposal. Its submitter is penalized if the leader was suspected meanwhile.
func (c *Core) recordLateness(target *entry) {
	if target.envelope == nil || target.lateHolders.Count() < protocol.WeakQuorum {
		return
	}
	target.account.lateAt = c.now
	if c.suspectedAt >= target.createdAt {
		c.extendPenalty(&target.account.termPenalty, repeatedTermPenalty)
	}
}

// RecordSuspicion implements consensus.Payloads. It penalizes the submitters whose
// envelopes have just been late.
func (c *Core) RecordSuspicion() {
	c.suspectedAt = c.now
	for _, owner := range c.quotas.accounts {
		if c.now < owner.lateAt+suspicionGracePeriods*c.getGracePeriod() {
			c.extendPenalty(&owner.termPenalty, repeatedTermPenalty)
		}
	}
}
