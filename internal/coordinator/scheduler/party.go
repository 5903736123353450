package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// slackMargin covers scheduling noise. minSlack applies if results arrive with their outcome, and so have
	// hardly any lag. A hedge takes a round trip itself, so an earlier one would gain little.
	slackMargin = 15 * time.Millisecond
	minSlack    = 30 * time.Millisecond
	// A party is avoided for at least minEjection after a fault that can be an
	// accident, and for at least minExclusion after invalid data.
	minEjection  = 500 * time.Millisecond
	minExclusion = 15 * time.Second
	// A late party is also avoided for lateEjectionFactor times the age of its result, and so until it would stall again.
	lateEjectionFactor = 3
	// The lag of a party that gets no sessions is outdated maxLagAge after its last sample.
	maxLagAge = time.Second
)

// FaultKind is the value of a metric label.
type FaultKind string

// The kinds of fault. Only the two invalid kinds show misbehavior.
const (
	FaultLate              FaultKind = "late"
	FaultRefusal           FaultKind = "refusal"
	FaultDisconnect        FaultKind = "disconnect"
	FaultInvalidShare      FaultKind = "invalid_share"
	FaultInvalidCommitment FaultKind = "invalid_commitment"
)

// Fault is one observation of this coordinator.
type Fault struct {
	Party protocol.PartyID
	Kind  FaultKind
}

// HealthState is the value of a metric.
type HealthState uint8

// The states of a party.
const (
	Healthy HealthState = iota
	// Ejected is a party that was late or refused.
	Ejected
	// Excluded is a party that sent invalid data.
	Excluded
)

// nonceRange holds the sequence numbers of one pool's unused nonces.
type nonceRange struct {
	poolID, next, end uint64
	// maxJobSize is the largest number of nonces that one job may spend.
	maxJobSize int
}

type party struct {
	pools []nonceRange
	// load is the cost of the unanswered jobs.
	load int
	// credit is the cost of the jobs answered since the last fault. It limits load,
	// so that a party that returns from a penalty can delay only a few tasks.
	credit        int
	lastSessionID uint64
	// lag is the age of a job at its result. sampledAt is the time of its latest sample.
	lag                 health.Estimator
	sampledAt           time.Time
	isLagOutdated       bool
	ejection, exclusion health.Ejection
	// unavailableAt is the first inspection that found the party unavailable, or zero.
	unavailableAt time.Time
}

func (p *party) addLagSample(now time.Time, age time.Duration) {
	if p.isLagOutdated {
		p.lag = health.Estimator{}
	}
	p.lag.AddSample(age)
	p.sampledAt, p.isLagOutdated = now, false
}

// findDeepestPool returns nil unless a pool can spend nonceCount nonces on one job.
func (p *party) findDeepestPool(nonceCount int) (deepest *nonceRange) {
	depth := uint64(nonceCount)
	for i := range p.pools {
		if pool := &p.pools[i]; pool.end-pool.next >= depth && nonceCount <= pool.maxJobSize {
			deepest, depth = pool, pool.end-pool.next
		}
	}
	return deepest
}

func (s *Scheduler) getParty(id protocol.PartyID) *party { return &s.parties[id-1] }

// SetAvailable names the parties that are connected, caught up and responsive.
// The sessions that wait for any other are hedged, but keep running.
func (s *Scheduler) SetAvailable(parties protocol.PartySet) {
	if parties != s.available {
		s.available, s.inspectedAt = parties, time.Time{}
	}
}

// AddNonces extends or creates a party's pool, whose ID is not 0, and whose jobs may spend maxJobSize nonces.
func (s *Scheduler) AddNonces(id protocol.PartyID, poolID uint64, count, maxJobSize int) {
	p := s.getParty(id)
	index := slices.IndexFunc(p.pools, func(pool nonceRange) bool { return pool.poolID == poolID })
	if index < 0 {
		index, p.pools = len(p.pools), append(p.pools, nonceRange{poolID: poolID})
	}
	p.pools[index].end += uint64(count)
	p.pools[index].maxJobSize = maxJobSize
}

// LimitTaskSize lowers nonceCount to what every pool can spend on one job.
func (s *Scheduler) LimitTaskSize(nonceCount int) int {
	for i := range s.parties {
		for _, pool := range s.parties[i].pools {
			nonceCount = min(nonceCount, pool.maxJobSize)
		}
	}
	return nonceCount
}

// ClosePool fails the sessions that wait for the pool's signer.
func (s *Scheduler) ClosePool(now time.Time, id protocol.PartyID, poolID uint64) {
	s.closePools(now, id, func(other uint64) bool { return other == poolID })
}

// CloseConnection closes the party's pools and fails all sessions that wait for it.
func (s *Scheduler) CloseConnection(now time.Time, id protocol.PartyID) {
	s.closePools(now, id, func(uint64) bool { return true })
}

func (s *Scheduler) closePools(now time.Time, id protocol.PartyID, isClosed func(poolID uint64) bool) {
	p := s.getParty(id)
	p.pools = slices.DeleteFunc(p.pools, func(pool nonceRange) bool { return isClosed(pool.poolID) })
	hasLostJob := false
	for _, sessionID := range slices.Sorted(maps.Keys(s.sessions)) {
		session := s.sessions[sessionID]
		if session.pendingSigners.Contains(id) && slices.ContainsFunc(session.Jobs, func(job Job) bool { return job.Party == id && isClosed(job.PoolID) }) {
			s.settleJob(session, id)
			s.RejectSession(now, session, protocol.NewPartySet(id))
			hasLostJob = true
		}
	}
	if hasLostJob {
		s.ReportFault(now, id, FaultDisconnect)
	}
}

// ReportFault penalizes a party.
func (s *Scheduler) ReportFault(now time.Time, id protocol.PartyID, kind FaultKind) {
	if kind == FaultInvalidShare || kind == FaultInvalidCommitment {
		s.getParty(id).exclusion.Eject(now, minExclusion)
	} else {
		s.getParty(id).ejection.Eject(now, minEjection)
	}
	s.getParty(id).credit = 0
	s.faults, s.inspectedAt = append(s.faults, Fault{id, kind}), time.Time{}
}

// GetHealth returns the party's state and the mean age of its jobs at their results.
func (s *Scheduler) GetHealth(now time.Time, id protocol.PartyID) (HealthState, time.Duration) {
	switch p := s.getParty(id); {
	case p.exclusion.IsActive(now):
		return Excluded, p.lag.GetMean()
	case p.ejection.IsActive(now):
		return Ejected, p.lag.GetMean()
	default:
		return Healthy, p.lag.GetMean()
	}
}

// assessment is the result of comparing the parties with each other.
type assessment struct {
	// slack is the age at which a job is late.
	slack time.Duration
	// usable holds the parties that may get a session, and preferred those of them
	// that get it first. Each has five members if five parties are available.
	usable, preferred protocol.PartySet
	// failing holds the parties that are excluded or unavailable, or have a job that is twice as old as slack.
	// failed holds the excluded ones, and those whose absence or job is also older than maxDebtAge.
	failed, failing protocol.PartySet
}

// inspectParties judges each party against the fifth fastest. So at most two are
// late at any time, however slow the whole cluster is, and no penalty keeps the
// only five working parties from being used.
func (s *Scheduler) inspectParties(now time.Time) {
	oldestAges := s.findOldestAges(now)
	usable := s.removePenalized(now, s.available, func(p *party) *health.Ejection { return &p.exclusion })
	var lags [protocol.PartyCount]time.Duration
	for i := range lags {
		lags[i] = health.InfiniteLatency
		if usable.Contains(protocol.PartyID(i + 1)) {
			lags[i] = max(s.getCurrentLag(now, &s.parties[i]), oldestAges[i])
		}
	}
	slack := max(slackMargin+health.SelectQuorumLatency(lags)*3/2, minSlack)
	failing := protocol.AllParties &^ usable
	failed := failing & s.available
	for id := protocol.PartyID(1); id.IsValid(); id++ {
		if p := s.getParty(id); s.available.Contains(id) {
			p.unavailableAt = time.Time{}
		} else if p.unavailableAt = cmp.Or(p.unavailableAt, now); now.Sub(p.unavailableAt) >= maxDebtAge {
			failed = failed.With(id)
		}
	}
	for _, id := range usable.ListMembers() {
		if oldestAges[id-1] > max(2*slack, maxDebtAge) {
			failed = failed.With(id)
		}
		if oldestAges[id-1] > 2*slack {
			failing = failing.With(id)
		}
		if oldestAges[id-1] > slack {
			usable = usable.Without(id)
			if !s.getParty(id).ejection.IsActive(now) {
				s.ReportFault(now, id, FaultLate)
			}
		}
	}
	preferred := s.removePenalized(now, usable, func(p *party) *health.Ejection { return &p.ejection })
	s.inspectedAt, s.assessment = now, assessment{slack, usable, preferred, failed, failing}
}

// getCurrentLag returns 0 for a party that the sessions pass over, until its next sample. Beside two faulty parties,
// an honest one is the fifth fastest even then, and its past delay would postpone every hedge.
func (s *Scheduler) getCurrentLag(now time.Time, p *party) time.Duration {
	if now.Sub(p.sampledAt) > maxLagAge && s.lastSessionID-p.lastSessionID > protocol.PartyCount {
		p.isLagOutdated = true
	}
	if p.isLagOutdated {
		return 0
	}
	return p.lag.GetMean()
}

// findOldestAges returns the age of each party's oldest unanswered job. It forgets
// the jobs that will never be answered.
func (s *Scheduler) findOldestAges(now time.Time) (ages [protocol.PartyCount]time.Duration) {
	for _, session := range s.sessions {
		age := session.getAge(now)
		isExpired := age > health.JobTimeout || session.Task.isRemoved && session.Task.dueAt.IsZero()
		if isExpired {
			s.RejectSession(now, session, session.pendingSigners)
		}
		for _, job := range session.Jobs {
			switch {
			case !session.pendingSigners.Contains(job.Party):
			case isExpired:
				s.settleJob(session, job.Party)
			default:
				ages[job.Party-1] = max(ages[job.Party-1], age)
			}
		}
	}
	return ages
}

// removePenalized removes the parties whose penalties end last, as long as more
// than five remain.
func (s *Scheduler) removePenalized(now time.Time, parties protocol.PartySet, getPenalty func(*party) *health.Ejection) protocol.PartySet {
	for parties.Count() > protocol.Quorum {
		worst := slices.MaxFunc(parties.ListMembers(), func(a, b protocol.PartyID) int {
			return getPenalty(s.getParty(a)).GetEnd().Compare(getPenalty(s.getParty(b)).GetEnd())
		})
		if !getPenalty(s.getParty(worst)).IsActive(now) {
			break
		}
		parties = parties.Without(worst)
	}
	return parties
}
