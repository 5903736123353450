package consensus

import (
	"maps"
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
	// stallTimeoutCount is the number of timeouts without a finalization after
	// which the cluster counts as stalled although five peers say that they vote.
	stallTimeoutCount = 4
	// hurryViewCount covers an abstention, two skipped views and a finalization.
	hurryViewCount = 6
)

// durableRecovery is the part of recovery that the vote log stores.
type durableRecovery struct {
	stale bool
	// evidenceFloor is the view up to which the vote log need not be complete,
	// because of pruning or a completed abstention.
	evidenceFloor uint64
	// abstainThrough is the last view in which an earlier incarnation can have
	// voted, as of the last start that could determine it.
	abstainThrough uint64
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
	// catchUpView is the finalized view at quorumAt.
	catchUpView uint64

	// resumed is true if the party votes without regard to abstainThrough.
	resumed  bool
	rejoined bool

	// hurryThroughView is the last view in which this party proposes even without
	// work, so that a recovering party's abstention passes quickly.
	hurryThroughView uint64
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

// mayVote reports whether recovery and catch-up allow a vote in view.
func (c *Core) mayVote(view uint64) bool {
	r := &c.recovery
	isPastAbstention := r.reportCount >= rejoinReportCount && view > r.abstainThrough
	return (isPastAbstention || r.resumed) && c.isCaughtUp() && view > c.chain.delivered.block.View
}

func (c *Core) getPhase() string {
	switch r := &c.recovery; {
	case r.quorumAt == never:
		return PhaseQuerying
	case !c.isCaughtUp():
		return PhaseCatchingUp
	case r.rejoined:
		return PhaseRejoined
	case c.mayVote(c.view):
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
		c.resendVotes(to)
		c.expediteQuery()
	}
	c.sendMessage(to, &Report{Query: *query, Incarnation: c.recovery.challenge, Certificates: c.listHighestCertificates(), Votes: p.listLatestVotes()})
	if c.now >= p.nextHurryAt {
		p.nextHurryAt = c.now + queryInterval - minQuerySpacing
		c.recovery.hurryThroughView = c.view + hurryViewCount
		c.changed = true
	}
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
		highestCertifiedView := c.view - 1
		r.abstainThrough = max(r.abstainThrough, highestCertifiedView+2)
		c.persistRecovery()
	}
	r.reportCount, c.changed = count, true
}

// isEvidenceOfLoss reports whether a valid own vote on subject would prove that
// the vote log has lost records.
func (c *Core) isEvidenceOfLoss(subject Subject) bool {
	return !c.recovery.rejoined && subject.View > c.recovery.evidenceFloor && c.findOwnVote(subject.Kind, subject.View) == nil
}

// adoptLostVote marks the disk as stale, and keeps vote so that even a forced
// resumption does not contradict it.
func (c *Core) adoptLostVote(vote Vote) {
	if r := &c.recovery; !r.stale {
		r.stale, r.resumed, c.changed = true, false, true
		c.persistRecovery()
	}
	c.storeOwnVote(&vote)
	c.persistMessage(&vote)
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	// The blocks must be stored too: they replace those that this party voted for and lost.
	hasRejoined := !r.rejoined && r.reportCount >= rejoinReportCount && min(c.finalizedView, c.chain.stored.view) > r.abstainThrough
	isQueryClosed := r.rejoined || hasRejoined || r.reportCount == allReportCount || c.hasReached(r.quorumAt+queryTimeout+c.pacing.roundTrip)
	if isQueryClosed && r.evidenceFloor < c.finalizedView {
		// Pruning raises the floor, so it waits for the reports and their evidence.
		r.evidenceFloor = c.finalizedView
		maps.DeleteFunc(c.ownVotes, func(view uint64, _ *[voteKindCount]*Vote) bool { return view <= c.finalizedView })
	}
	if hasRejoined {
		r.rejoined, r.stale, r.forced = true, false, false
		c.persistRecovery()
	}
	if r.rejoined {
		return
	}
	if isQueryClosed && (!r.stale || r.forced) && !r.resumed && c.isCaughtUp() && !c.mayVote(c.view) && c.isStalled() {
		r.resumed = true
		if r.forced {
			// The votes that the operator gave up must not count as evidence again.
			r.stale, r.forced, r.evidenceFloor = false, false, max(r.evidenceFloor, c.view+1)
			c.persistRecovery()
		}
	}
	c.queryPeers()
}

// isStalled reports whether the cluster finalizes nothing without this party.
func (c *Core) isStalled() bool {
	timeout := c.getBaseTimeout()
	// A peer that withholds its report must not also set the pace for long.
	if _, voting := c.classifyPeers(); voting.Count() >= protocol.Quorum && c.recovery.reportCount >= rejoinReportCount {
		timeout *= stallTimeoutCount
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
