package consensus

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// resumeReportCount reports allow a party to catch up and, if the cluster is
	// stalled, to resume. With rejoinReportCount it can bound its earlier votes.
	resumeReportCount = protocol.Quorum - 1
	rejoinReportCount = protocol.Quorum
	allReportCount    = protocol.PartyCount - 1

	queryInterval   = 250 * time.Millisecond
	minQuerySpacing = 25 * time.Millisecond
	// queryTimeout, plus one round trip, is how long a party with four reports
	// waits for the others before it may resume.
	queryTimeout = 300 * time.Millisecond
	// stallMargin, plus two round trips, is the time without progress after which
	// a party resumes, resends its votes or asks its host for blocks.
	stallMargin = 150 * time.Millisecond
)

// durableRecovery is the part of recovery that the vote log stores.
type durableRecovery struct {
	stale bool
	// evidenceFloor is the view up to which the vote log need not be complete,
	// because of pruning or a forced resumption.
	evidenceFloor uint64
}

// recovery decides when a party may vote after a start. docs/design/consensus.md gives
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
	// quorumAt is when reportCount reached resumeReportCount, or never.
	quorumAt instant
	// catchUpView is the finalized view at quorumAt, or when delivery last waited for
	// the host. Otherwise a party would count as caught up between two batches of blocks.
	catchUpView uint64
	// abstainThrough is set when reportCount reaches rejoinReportCount: see
	// isAboveLostVotes.
	abstainThrough uint64

	// resumed is true if the party votes although it has not rejoined.
	resumed  bool
	rejoined bool

	// emptyBlocksUntil is the time until which a leader proposes even without work,
	// so that a recovering peer's abstention passes quickly.
	emptyBlocksUntil instant
}

// reportState describes the reports of one incarnation of a peer. It was running
// when each query from firstSequence to lastSequence was sent, and has reported
// its state from after that time.
type reportState struct {
	incarnation                 [32]byte
	firstSequence, lastSequence uint64
}

func (c *Core) isCaughtUp() bool {
	return c.recovery.quorumAt != never && c.chain.stored.view >= c.recovery.catchUpView && !c.chain.needsSync && !c.isHostBehind()
}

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
	case r.rejoined:
		return PhaseRejoined
	case c.mayVote():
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
	if query.Challenge != p.challenge {
		// The peer has restarted, and has lost what was sent to it before.
		p.challenge = query.Challenge
		c.sendProbe(to)
		c.resendVotes(from)
		c.expediteQuery()
	}
	c.sendMessage(to, &Report{Query: *query, Incarnation: c.recovery.challenge, Certificates: c.listHighestCertificates(), Votes: p.listLatestVotes()})
	c.recovery.emptyBlocksUntil, c.changed = c.now+queryInterval+minQuerySpacing, true
}

func (c *Core) handleReport(from protocol.PartyID, report *Report) {
	r := &c.recovery
	if r.rejoined || report.Challenge != r.challenge || report.Sequence > r.sequence {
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
		if c.countReporters() >= resumeReportCount {
			c.expediteQuery()
		}
	}
	state.lastSequence = max(state.lastSequence, report.Sequence)
	c.setReportCount(c.countConcurrentReports(report.Sequence))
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
	if count <= r.reportCount {
		return
	}
	if count >= resumeReportCount && r.quorumAt == never {
		r.quorumAt, r.catchUpView = c.now, c.finalizedView
	}
	if count >= rejoinReportCount && r.reportCount < rejoinReportCount {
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
	if r := &c.recovery; !r.stale {
		r.stale, r.resumed, c.changed = true, false, true
		c.persistRecovery()
	}
	c.ownVotes = append(c.ownVotes, &vote)
	c.persistMessage(&vote)
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	if c.isHostBehind() && len(c.chain.finalizations) > 0 {
		r.catchUpView = c.finalizedView
	}
	// The blocks must be stored too: they replace those that this party voted for and lost.
	hasRejoined := !r.rejoined && r.reportCount >= rejoinReportCount && c.isAboveLostVotes(c.finalizedView) && c.isAboveLostVotes(c.chain.stored.view)
	isQueryClosed := r.rejoined || hasRejoined || r.reportCount == allReportCount || c.hasReached(r.quorumAt+queryTimeout+c.timing.roundTrip)
	if isQueryClosed && r.evidenceFloor < c.finalizedView {
		// Pruning raises the floor, so it waits for the reports and their evidence.
		r.evidenceFloor = c.finalizedView
		c.ownVotes = slices.DeleteFunc(c.ownVotes, func(vote *Vote) bool { return !c.isLive(vote) })
	}
	if hasRejoined {
		r.rejoined, r.stale, r.forced = true, false, false
		c.persistRecovery()
	}
	if r.rejoined {
		return
	}
	if isQueryClosed && (!r.stale || r.forced) && !r.resumed && c.isCaughtUp() && !c.mayVote() && c.isStalled() {
		r.resumed = true
		if r.forced {
			c.discardLostVotes()
		}
	}
	c.queryPeers()
}

// discardLostVotes carries out the operator's decision to resume without the lost
// votes, which must not count as evidence again. An adopted Finalize vote whose
// notarization was lost with it would forbid every Nullify vote, so it goes too.
func (c *Core) discardLostVotes() {
	r := &c.recovery
	r.stale, r.forced, r.evidenceFloor = false, false, max(r.evidenceFloor, c.certifiedView+2*c.limits.pipelineDepth)
	for _, vote := range c.ownVotes {
		r.evidenceFloor = max(r.evidenceFloor, vote.getFirstView())
	}
	c.ownVotes = slices.DeleteFunc(c.ownVotes, func(vote *Vote) bool {
		return vote.Kind == Finalize && !c.isCertifiedBlock(vote.View, vote.Digest)
	})
	c.voteLog.mustReplace = true
}

func (c *Core) getStallTimeout() time.Duration { return stallMargin + 2*c.timing.roundTrip }

// isStalled reports whether the cluster finalizes nothing without this party.
func (c *Core) isStalled() bool {
	timeout := c.getStallTimeout()
	// Five voting peers finalize at least the heartbeat. A peer that withholds its
	// report must not also prolong the wait by claiming to vote.
	if _, voting := c.classifyPeers(); voting.Count() >= protocol.Quorum && c.recovery.reportCount >= rejoinReportCount {
		timeout += heartbeatInterval
	}
	return c.hasReached(max(c.finalizedAt, c.recovery.quorumAt) + timeout)
}

// expediteQuery sends the next query soon, if it can raise reportCount.
func (c *Core) expediteQuery() {
	if r := &c.recovery; !r.rejoined && r.reportCount < allReportCount {
		r.nextQueryAt, c.changed = min(r.nextQueryAt, r.queriedAt+minQuerySpacing), true
	}
}

func (c *Core) queryPeers() {
	r := &c.recovery
	if reachable, _ := c.classifyPeers(); r.resumed && reachable.Count() < rejoinReportCount {
		return
	}
	if c.hasReached(r.nextQueryAt) {
		r.sequence++
		r.queriedAt, r.nextQueryAt = c.now, c.scheduleAfter(queryInterval)
		c.sendMessage(c.others, &Query{Challenge: r.challenge, Sequence: r.sequence})
	}
}
