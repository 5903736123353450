package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// A probation is twice as long as the previous one, within these bounds, and
	// half as long for each probationHalfLife of service in between.
	minProbation      = 250 * time.Millisecond
	minExclusion      = 2 * time.Second
	maxProbation      = 64 * time.Second
	probationHalfLife = 10 * time.Second
	// probeInterval is the delay after a probe that did not pass.
	probeInterval = 250 * time.Millisecond
	// requestTimeout ends a connection on which a request stays unanswered, which
	// frees the request and its nonces.
	requestTimeout = 15 * time.Second
)

// standing is how far a party is trusted with live sessions, best first.
type standing int

const (
	healthy standing = iota
	// onProbation parties are used only if too few healthy ones are available.
	onProbation
	// excluded parties sent invalid data and take part in probes only.
	excluded
)

// fault is a cause of probation, named as in logs and metrics.
type fault string

const (
	faultLate              fault = "late"
	faultSlow              fault = "slow"
	faultRefusal           fault = "refusal"
	faultDisconnect        fault = "disconnect"
	faultProtocol          fault = "protocol"
	faultInvalidShare      fault = "invalid_share"
	faultInvalidCommitment fault = "invalid_commitment"
)

// party is the coordinator's own experience of one party. It is never shared,
// because a coordinator can lie about the others.
type party struct {
	id protocol.PartyID
	// pools holds one pool for each of the party's signers.
	pools []*pool
	estimate
	lastRequest       uint64
	invalidShareCount uint64

	standing               standing
	probation              time.Duration
	faultTime, releaseTime time.Time
	// probeTime is the earliest time of the next probe.
	probeTime time.Time
	probe     *batch // the running one
}

func (p *party) getSet() protocol.PartySet { return protocol.NewPartySet(p.id) }

func (p *party) findPool(id uint64) *pool {
	for _, pool := range p.pools {
		if pool.id == id {
			return pool
		}
	}
	return nil
}

// selectPool returns the least loaded pool with room for next, or nil.
func (p *party) selectPool(next *work) *pool {
	var best *pool
	for _, pool := range p.pools {
		if pool.hasRoom(next) && (best == nil || cmp.Or(compareBools(pool.isOverdue(), best.isOverdue()),
			cmp.Compare(pool.pendingItemCount, best.pendingItemCount), cmp.Compare(pool.lastRequest, best.lastRequest)) < 0) {
			best = pool
		}
	}
	return best
}

func (p *party) isResponsive() bool {
	return p.standing != excluded && slices.ContainsFunc(p.pools, func(pool *pool) bool { return !pool.isOverdue() })
}

// reportFault puts the party on probation or, for data that this coordinator
// itself found invalid, excludes it.
func (c *Coordinator) reportFault(faulty *party, kind fault, cause error) {
	c.metrics.faults.WithLabelValues(faulty.id.String(), string(kind)).Inc()
	now := time.Now()
	faulty.faultTime = now
	next, minimum := onProbation, minProbation
	if kind == faultInvalidShare || kind == faultInvalidCommitment {
		next, minimum = excluded, minExclusion
	}
	if kind == faultInvalidShare {
		faulty.invalidShareCount++
	}
	if faulty.standing >= next {
		return
	}
	if faulty.standing == healthy {
		faulty.probation >>= min(now.Sub(faulty.releaseTime)/probationHalfLife, 62)
	}
	// With two others impaired, one of the three is probably honest, and the
	// cluster needs its capacity back: the probe follows at once.
	delay := time.Duration(0)
	if next == excluded || c.countImpairedParties() < protocol.MaxFaulty {
		faulty.probation = min(max(2*faulty.probation, minimum), maxProbation)
		delay = faulty.probation
	}
	faulty.standing, faulty.probeTime, faulty.probe = next, now.Add(delay), nil
	if next == excluded {
		c.config.Logger.Warn("party excluded from signing", "party", faulty.id.String(), "fault", string(kind), "duration", delay, "error", cause)
	} else if delay > minProbation {
		c.config.Logger.Info("party on probation", "party", faulty.id.String(), "fault", string(kind), "duration", delay, "error", cause)
	}
}

func (c *Coordinator) countImpairedParties() (count int) {
	for _, party := range c.parties {
		if party.standing != healthy || len(party.pools) == 0 {
			count++
		}
	}
	return count
}

// inspectParties starts the probes that are due, ends stuck connections and
// updates the gauges.
func (c *Coordinator) inspectParties() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, party := range c.parties {
		for _, pool := range party.pools {
			if len(pool.requests) > 0 && now.Sub(pool.requests[0].createTime) > requestTimeout {
				pool.conn.Close()
			}
		}
		if party.standing != healthy && party.probe == nil && now.After(party.probeTime) {
			c.startProbe(party)
		}
		c.metrics.updateParty(party)
	}
}

// startProbe signs finished work again with probed in the group. No caller waits
// for the result, which is discarded.
func (c *Coordinator) startProbe(probed *party) {
	repeated := c.lastPayout
	if repeated == nil || !repeated.holders.Contains(probed.id) {
		repeated = c.lastLog
	}
	if repeated == nil {
		return
	}
	var group, helpers []*pool
	for _, party := range c.parties {
		pool := party.selectPool(repeated)
		switch {
		case pool == nil || pool.isOverdue() || !repeated.holders.Contains(party.id):
		case party == probed:
			group = append(group, pool)
		default:
			helpers = append(helpers, pool)
		}
	}
	helperCount := repeated.getThreshold() - 1
	if len(group) == 0 || len(helpers) < helperCount {
		return
	}
	slices.SortFunc(helpers, func(x, y *pool) int { return compareCandidates(x, y, 0, 0) })
	probed.probe = &batch{work: *repeated, probed: probed}
	c.startSession(probed.probe, append(group, helpers[:helperCount]...))
}

// finishProbe ends the probation if the probe's signature is valid and the party
// kept up with the group.
func (c *Coordinator) finishProbe(s *session, isValid bool) {
	probed := s.batch.probed
	if probed.probe != s.batch {
		return
	}
	now := time.Now()
	probed.probe, probed.probeTime = nil, now.Add(probeInterval)
	if probed.standing == excluded {
		probed.probeTime = now.Add(minExclusion)
	}
	position := slices.IndexFunc(s.requests, func(r *request) bool { return r.pool.party == probed })
	lag := max(s.requests[position].latency-s.timing.reference, 0)
	if !isValid || lag > s.timing.getLagLimit() {
		return
	}
	if probed.probation > minProbation {
		c.config.Logger.Info("party passed a probe", "party", probed.id.String())
	}
	probed.standing, probed.releaseTime, probed.lag = healthy, now, lag
	c.wakeScheduler()
}
