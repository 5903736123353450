package mempool

import (
	"time"

	"github.com/purlane/custody/internal/network/health"
)

const (
	// A first penalty lasts for penaltyGracePeriods, one that follows another within
	// health.FaultWindow for as long, and one for a second suspected leader for repeatedTermPenalty.
	penaltyGracePeriods = 64
	repeatedTermPenalty = time.Hour
	// suspicionGracePeriods is the longest from a late envelope to the suspicion that it causes.
	suspicionGracePeriods = 2
)

// penalty makes a submitter's envelopes wait for five acknowledgements before they are
// proposed. Every party keeps it, so that it outlasts a change of leader.
type penalty struct {
	penalizedUntil instant
	// lateAt is when the submitter last had a late envelope, and suspectedAt
	// when a leader was last suspected beside one.
	lateAt, suspectedAt instant
}

func newPenalty() penalty {
	return penalty{penalizedUntil: -never, lateAt: -never, suspectedAt: -never}
}

// RecordWakeDelay takes the time by which the host has missed a deadline. One above a grace period is a pause.
func (c *Core) RecordWakeDelay(delay time.Duration) {
	if grace := c.getGracePeriod(); delay > grace {
		c.backlogUntil = c.now + grace
	}
}

// overlapsPause reports whether this party's own pause can have delayed target, so that its lateness says nothing about the submitter.
func (c *Core) overlapsPause(target *entry) bool { return target.createdAt <= c.backlogUntil }

// penalizeLateness penalizes the submitter of target if that is ready, and a
// late copy has delayed the fifth acknowledgement, and so any early proposal.
func (c *Core) penalizeLateness(target *entry) {
	delay := target.quorumAt - target.createdAt
	if target.isLate {
		// This party has learned the digest from a peer, one network delay after that peer.
		delay += c.network.RoundTrip / 2
	}
	// A delay alone can be this party's own, and a faulty peer can always claim a late copy.
	if target.readyAt == never || !target.hasLateCopy || delay <= c.getGracePeriod() || c.overlapsPause(target) {
		return
	}
	p, duration := &target.account.penalty, penaltyGracePeriods*c.getGracePeriod()
	if c.now >= p.penalizedUntil && c.now < p.penalizedUntil+health.FaultWindow {
		duration = health.FaultWindow
	}
	p.lateAt, p.penalizedUntil = c.now, max(p.penalizedUntil, c.now+duration)
	if c.suspectedAt >= target.createdAt {
		c.attributeSuspicion(p)
	}
}

// RecordSuspicion implements consensus.Payloads.
func (c *Core) RecordSuspicion() {
	c.suspectedAt = c.now
	for _, owner := range c.quotas.accounts {
		if c.now < owner.lateAt+suspicionGracePeriods*c.getGracePeriod() {
			c.attributeSuspicion(&owner.penalty)
		}
	}
}

// attributeSuspicion extends p if its submitter has had an earlier leader suspected too.
// Suspicions within one first penalty count as one.
func (c *Core) attributeSuspicion(p *penalty) {
	if age := c.now - p.suspectedAt; age >= penaltyGracePeriods*c.getGracePeriod() && age < 2*repeatedTermPenalty {
		p.penalizedUntil = c.now + repeatedTermPenalty
	}
	p.suspectedAt = c.now
}
