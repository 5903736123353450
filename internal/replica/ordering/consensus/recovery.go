package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// resumeReportCount reports allow a party to catch up and to resume. They bound its
	// earlier votes if one reporter is faulty, and rejoinReportCount reports if two are.
	resumeReportCount = protocol.Quorum - 1
	rejoinReportCount = protocol.Quorum
	allReportCount    = protocol.PartyCount - 1

	// stallMargin, plus two round trips, is the time without progress after which
	// a party resumes, resends its votes or asks its host for blocks.
	stallMargin = 150 * time.Millisecond

	// Each peer may have emptyBlockBurst empty blocks proposed for its recovery, which
	// suffice for three restarts, and then one in each heartbeatInterval.
	emptyBlockBurst = 16 * protocol.PipelineDepth

	// unknownView is above every view.
	unknownView = math.MaxUint64
)

// durableRecovery is the part of recovery that the vote log stores.
type durableRecovery struct {
	stale bool
	// uncertain is true from a start with Stored.VoteLogUncertain until the party rejoins.
	uncertain bool
	// evidenceFloor is the view up to which the vote log need not be complete,
	// because of pruning or a forced resumption.
	evidenceFloor uint64
}

// recovery decides when a party may vote after a start. docs/design/recovery.md gives
// the rule and the argument for its safety.
type recovery struct {
	durableRecovery
	// forced is true if the operator lets a stale party resume once.
	forced bool

	challenge   [32]byte
	sequence    uint64
	queriedAt   instant
	nextQueryAt instant
	// reportCount is the largest number of concurrent reports so far.
	reportCount int
	// contactedAt is when three peers, of which one is honest, had connected or reported, or never.
	contactedAt instant
	// answeredAt is when getMinReportCount peers had sent their first report, or never.
	answeredAt instant
	// quorumAt is when reportCount reached getMinReportCount, or never.
	quorumAt instant
	// catchUpView must be stored before this party is caught up. After a start or a long
	// pause it is unknownView until four peers have answered a query from catchUpSequence
	// on. It follows the finalized view while this party is far behind, which would
	// otherwise count as caught up between two batches of blocks.
	catchUpView, catchUpSequence uint64
	// abstainThrough is set by the fourth report and again by the fifth: see
	// isAboveLostVotes.
	abstainThrough uint64

	// resumed is true if the party votes although it has not rejoined.
	resumed  bool
	rejoined bool
	// confirmed is true once five parties hold a finalization of at least rejoinView, the
	// finalized view when this party rejoined. It counts as faulty until then, because a
	// party that is rolled back next could get no report of that finalization.
	confirmed  bool
	rejoinView uint64
}

// getMinReportCount returns the number of reports with which the party catches up and may
// resume. Four could all come from parties that have departed or have missed an epoch switch.
func (r *recovery) getMinReportCount() int {
	if r.uncertain && !r.forced {
		return rejoinReportCount
	}
	return resumeReportCount
}

// GetMinPeerCount returns the number of other parties without which this one does not vote.
func (c *Core) GetMinPeerCount() int {
	if r := &c.recovery; r.stale && !r.forced {
		return rejoinReportCount
	}
	return c.recovery.getMinReportCount()
}

// reportState describes the reports of one incarnation of a peer. It was running
// when each query from firstSequence to lastSequence was sent, and has reported
// its state from after that time.
type reportState struct {
	incarnation                 [32]byte
	firstSequence, lastSequence uint64
}

func (c *Core) isCaughtUp() bool {
	return c.chain.stored.view >= c.recovery.catchUpView && !c.chain.needsSync && !c.isHostBehind()
}

// restartCatchUp is called after a pause in which the cluster may have finalized more
// than the block window. The messages that are waiting cannot show how many.
func (c *Core) restartCatchUp() {
	r := &c.recovery
	r.catchUpView, r.catchUpSequence, r.nextQueryAt = unknownView, r.sequence+1, c.now
}

// isQuerying reports whether this party still needs reports or empty blocks.
func (r *recovery) isQuerying() bool { return !r.confirmed || r.catchUpView == unknownView }

// mayVote reports whether recovery and catch-up allow votes. After a rollback of
// the vote log alone, the block store can be ahead of every certificate.
func (c *Core) mayVote() bool {
	return (c.recovery.rejoined || c.recovery.resumed) && c.isCaughtUp() && c.certifiedView >= c.chain.delivered.block.View
}

// isAboveLostVotes reports whether a finalization of view leaves no vote of an
// earlier incarnation live. Such a vote starts at or below abstainThrough, or is
// in the first pipeline of a term that is not after the term of view.
func (c *Core) isAboveLostVotes(view uint64) bool {
	return view > c.recovery.abstainThrough && GetSlot(view) > c.limits.pipelineDepth
}

func (c *Core) getPhase() string {
	switch r := &c.recovery; {
	case r.quorumAt == never:
		return PhaseQuerying
	case !c.isCaughtUp():
		return PhaseCatchingUp
	case r.confirmed:
		return PhaseRejoined
	case r.rejoined || c.mayVote():
		return PhaseResumed
	case r.reportCount < rejoinReportCount:
		return PhaseQuerying
	default:
		return PhaseAbstaining
	}
}

// handleQuery answers in every phase, or parties that start together would wait
// for each other.
func (c *Core) handleQuery(from protocol.PartyID, query *Query) {
	if !c.admitAnswer(from) {
		return
	}
	p, to := &c.peers[from], protocol.NewPartySet(from)
	// The echo gives the peer its round trip before it starts to time the leader.
	c.sendProbe(to)
	if query.Challenge != p.challenge {
		// The peer has restarted, and has lost what was sent to it before.
		p.challenge = query.Challenge
		c.resendVotes(from)
		c.expediteQuery()
	}
	c.sendMessage(to, &Report{Query: *query, Incarnation: c.recovery.challenge, Certificates: c.listHighestCertificates(), Votes: p.listLatestVotes()})
	p.recoveringUntil, c.changed = c.now+health.RetryInterval+health.MinRetryDelay, true
}

// admitEmptyBlock reports whether a recovering peer's budget allows an empty block, which
// shortens its abstention, and charges for it.
func (c *Core) admitEmptyBlock() bool {
	for id := range c.peers {
		p := &c.peers[id]
		if c.now < p.recoveringUntil && p.emptyBlockBudget.AllowN(c.getMonotonicTime(), 1) {
			return true
		}
	}
	return false
}

func (c *Core) handleReport(from protocol.PartyID, report *Report) {
	r := &c.recovery
	if !r.isQuerying() || report.Challenge != r.challenge || report.Sequence > r.sequence {
		return
	}
	for _, vote := range report.Votes {
		if vote.Signer == c.self && c.isEvidenceOfLoss(vote.Subject) && c.verifyRelayedVote(from, *vote) {
			c.adoptLostVote(*vote)
		}
	}
	for _, certificate := range report.Certificates {
		c.handleCertificate(from, certificate)
	}
	state := &c.peers[from].report
	if state.firstSequence == 0 || state.incarnation != report.Incarnation {
		// This incarnation may have started after any query sent so far.
		*state = reportState{incarnation: report.Incarnation, firstSequence: r.sequence + 1}
		if c.countReporters() >= protocol.WeakQuorum {
			r.contactedAt = min(r.contactedAt, c.now)
		}
		if c.countReporters() >= r.getMinReportCount() {
			r.answeredAt = min(r.answeredAt, c.now)
			c.expediteQuery()
		}
	}
	state.lastSequence = max(state.lastSequence, report.Sequence)
	count := c.countConcurrentReports(report.Sequence)
	if count >= r.getMinReportCount() && report.Sequence >= r.catchUpSequence && r.catchUpView == unknownView {
		r.catchUpView, c.changed = c.finalizedView, true
	}
	c.setReportCount(count)
}

func (c *Core) countReporters() int {
	count := 0
	for id := range c.peers {
		if c.peers[id].report.firstSequence != 0 {
			count++
		}
	}
	return count
}

// countConcurrentReports counts the peers that have not restarted between a time
// before the query with the given sequence and their report after it. Reports
// from different times do not add up: each could come from a peer that had just
// lost its disk, without more than two parties being faulty at once.
func (c *Core) countConcurrentReports(sequence uint64) int {
	count := 0
	for id := range c.peers {
		if state := &c.peers[id].report; state.firstSequence != 0 && state.firstSequence <= sequence && sequence <= state.lastSequence {
			count++
		}
	}
	return count
}

func (c *Core) setReportCount(count int) {
	r := &c.recovery
	if count <= r.reportCount || r.rejoined {
		return
	}
	if count >= r.getMinReportCount() && r.reportCount < rejoinReportCount {
		r.quorumAt = min(r.quorumAt, c.now)
		// Votes in term 0 followed other rules, so no view of it is high enough.
		r.abstainThrough = max(c.certifiedView+2*c.limits.pipelineDepth, MakeView(1, 0))
	}
	r.reportCount, c.changed = count, true
}

// isEvidenceOfLoss reports whether a valid own vote on subject would prove that
// the vote log has lost records.
func (c *Core) isEvidenceOfLoss(subject Subject) bool {
	return !c.recovery.rejoined && subject.getFirstView() > c.recovery.evidenceFloor && !c.hasOwnVote(subject)
}

// adoptLostVote marks the disk as stale, and keeps vote so that even a forced
// resumption does not contradict it.
func (c *Core) adoptLostVote(vote Vote) {
	r := &c.recovery
	if !r.stale {
		r.stale, r.resumed, c.changed = true, false, true
		c.persistRecovery()
	}
	c.ownVotes = append(c.ownVotes, &vote)
	c.persistMessage(&vote)
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	if c.chain.needsSync || c.isHostBehind() && len(c.chain.finalizations) > 0 {
		r.catchUpView = max(r.catchUpView, c.finalizedView)
	}
	// If a party that has resumed has lost votes, it is one of the two faulty parties, so
	// at most one of its reporters is faulty.
	hasBound := r.reportCount >= rejoinReportCount || r.resumed
	// The blocks must be stored too: they replace those that this party voted for and lost.
	hasRejoined := !r.rejoined && hasBound && c.isAboveLostVotes(c.finalizedView) && c.isAboveLostVotes(c.chain.stored.view)
	isQueryClosed := r.rejoined || hasRejoined || r.reportCount == allReportCount || c.hasReached(max(r.quorumAt, c.getAbsenceStart()+minAbsence))
	if isQueryClosed && r.evidenceFloor < c.finalizedView {
		// Pruning raises the floor, so it waits for the reports and their evidence.
		r.evidenceFloor = c.finalizedView
		c.ownVotes = slices.DeleteFunc(c.ownVotes, func(vote *Vote) bool { return !c.isLive(vote) })
	}
	if hasRejoined {
		r.rejoined, r.rejoinView = true, c.finalizedView
		r.stale, r.uncertain, r.forced = false, false, false
		c.persistRecovery()
	}
	c.confirmRejoin()
	if isQueryClosed && (!r.stale || r.forced) && !r.resumed && !r.rejoined && c.isCaughtUp() && c.hasAbstentionTimedOut() {
		r.resumed, c.changed = true, true
		if r.forced {
			c.discardLostVotes()
		}
	}
	c.queryPeers()
}

// getAbsenceStart returns the time from which a party with four reports waits for the other two, whose
// first reports would hold the evidence of lost votes. That is when the four had sent theirs. A peer sends
// a probe once it is connected, so the wait for one that has sent nothing began at recovery.contactedAt.
func (c *Core) getAbsenceStart() instant {
	r := &c.recovery
	isReportDue := slices.ContainsFunc(c.peers[:], func(p peer) bool { return p.heardAt != 0 && p.report.firstSequence == 0 })
	if isReportDue {
		return r.answeredAt
	}
	return r.contactedAt
}

// confirmRejoin counts the peers whose last probe shows a finalization of at least rejoinView.
func (c *Core) confirmRejoin() {
	r := &c.recovery
	if !r.rejoined || r.confirmed {
		return
	}
	holderCount := 1
	for id := range c.peers {
		if c.peers[id].probe.DurableView >= r.rejoinView {
			holderCount++
		}
	}
	r.confirmed = holderCount >= protocol.Quorum
}

// discardLostVotes carries out the operator's decision to resume without the lost
// votes, which must not count as evidence again. An adopted Finalize vote whose
// notarization was lost with it would forbid every Nullify vote, so it goes too.
func (c *Core) discardLostVotes() {
	r := &c.recovery
	r.stale, r.uncertain, r.forced = false, false, false
	r.evidenceFloor = max(r.evidenceFloor, c.certifiedView+2*c.limits.pipelineDepth)
	for _, vote := range c.ownVotes {
		r.evidenceFloor = max(r.evidenceFloor, vote.getFirstView())
	}
	c.ownVotes = slices.DeleteFunc(c.ownVotes, func(vote *Vote) bool {
		return vote.Kind == Finalize && !c.isCertifiedBlock(vote.View, vote.Digest)
	})
	c.voteLog.mustReplace = true
}

func (c *Core) getStallTimeout() time.Duration { return stallMargin + 2*c.timing.getVoteRoundTrip() }

// isQuorumMissing reports whether three peers, of which one is honest, wait for an overdue
// finalization, while fewer than five peers vote.
func (c *Core) isQuorumMissing() bool {
	reachable, voting := c.classifyPeers()
	overdueCount := 0
	for _, id := range reachable.ListMembers() {
		if c.peers[id].probe.Overdue {
			overdueCount++
		}
	}
	return overdueCount >= protocol.WeakQuorum && voting.Count() < protocol.Quorum
}

// hasAbstentionTimedOut reports whether the cluster finalizes nothing without this party,
// or has had the time in which an honest leader ends the abstention. The second limit does
// not depend on any peer: a faulty one that each quorum needs sets the pace of the blocks.
func (c *Core) hasAbstentionTimedOut() bool {
	if c.isQuorumMissing() {
		return true
	}
	quorumAt := c.recovery.quorumAt
	expectedEnd := quorumAt + 2*time.Duration(c.limits.pipelineDepth)*c.getBlockInterval()
	return c.hasReached(min(max(c.finalizedAt, quorumAt), expectedEnd) + c.getStallTimeout())
}

// expediteQuery sends the next query soon, if this party lacks reports.
func (c *Core) expediteQuery() {
	r := &c.recovery
	if r.catchUpView == unknownView || !r.rejoined && r.reportCount < allReportCount {
		r.nextQueryAt, c.changed = min(r.nextQueryAt, r.queriedAt+health.MinRetryDelay), true
	}
}

func (c *Core) queryPeers() {
	r := &c.recovery
	if r.isQuerying() && c.hasReached(r.nextQueryAt) {
		r.sequence++
		r.queriedAt, r.nextQueryAt = c.now, c.scheduleAfter(health.RetryInterval)
		c.sendQuery(c.others)
	}
}

// sendQuery sends the latest query, if this party still needs its reports.
func (c *Core) sendQuery(to protocol.PartySet) {
	if r := &c.recovery; r.isQuerying() && r.sequence > 0 {
		c.sendMessage(to, &Query{Challenge: r.challenge, Sequence: r.sequence})
	}
}
