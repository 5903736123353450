package mempool

import (
	"cmp"
	"math"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

// instant is the time since the Core was created.
type instant = time.Duration

// never is later than every real instant, and far from overflow.
const never instant = math.MaxInt64 / 2

// Config identifies the party that a Core runs for.
type Config struct {
	Self protocol.PartyID
	// LastBlock is the last applied block, or the zero Block.
	LastBlock *protocol.Block
	// WasApplied must report true for each envelope of the blocks up to
	// LastBlock whose not_after has not passed in block time.
	WasApplied func(protocol.Digest) bool
	// GetActivatedVersion returns the block version that an envelope activates, or 0.
	// Its result must depend on nothing but the envelope and the epoch.
	GetActivatedVersion func(*protocol.Envelope) uint8
	// PipelineDepth is that of consensus. If it is 0, it is protocol.PipelineDepth.
	PipelineDepth int
}

// Acknowledgement states that its sender has accepted and resolved an envelope, and holds it durably.
type Acknowledgement struct {
	Digest protocol.Digest
	Size   uint32
	// NotAfterMS lets a leader propose the envelope before it holds it.
	NotAfterMS uint64
	// IsLate is true if the sender got the envelope from a peer, or more than a grace
	// period after its digest.
	IsLate bool
	// IsProvisional is true if the sender does not vote for the envelope before a second acknowledgement.
	IsProvisional bool
}

// Query asks for one envelope. Height is that of its finalized block, or 0.
type Query struct {
	Digest protocol.Digest
	Height uint64
}

// Message is for the parties in To. Messages to a connected peer must not be lost.
type Message struct {
	To               protocol.PartySet
	Acknowledgements []Acknowledgement
	Queries          []Query
	MatchQueries     []matches.Query
	// Absent are queried envelopes that the sender lacks. Only the host sends them.
	Absent []protocol.Digest
}

// Output is the work that the host must carry out.
type Output struct {
	Messages []Message
	// Blocks continues the finalized chain with blocks whose envelopes are all held and resolved.
	Blocks   []protocol.FinalizedBlock
	Supplies []Supply
	// Deadline is the time at which the host must call TakeOutput again, or zero.
	Deadline time.Time
}

// Network is the consensus core's knowledge of the other parties.
type Network struct {
	RoundTrip time.Duration
	// Reachable are the peers that are asked first, because they are known to run.
	Reachable protocol.PartySet
	// IsBehind restricts fetching to the envelopes of finalized blocks.
	IsBehind bool
	// IsNeeded is false while five peers have cosigned a larger tree than this party has.
	IsNeeded bool
	// IsLeader makes this party fetch without waiting for a direct copy.
	IsLeader bool
	// IsCongested is true while the round trip shows a queue.
	IsCongested bool
	// Joiners are the peers whose last heartbeat said that they lack a prefix of the log.
	Joiners protocol.PartySet
}

// entry is the knowledge of one digest that is not yet applied. Without envelope
// it is a placeholder, which exists while it is acknowledged, finalized or being verified.
type entry struct {
	digest    protocol.Digest
	createdAt instant
	// size is exact once the envelope is held or finalized. Until then it is the
	// smallest that a peer has stated.
	size int
	// acknowledged includes this party once the envelope is spooled and resolved. Those of
	// its parties that are in provisional too have not sent a final acknowledgement.
	acknowledged, provisional protocol.PartySet
	// claims holds what each peer has acknowledged while the envelope was missing.
	// provenClaim is zero until three of them are equal.
	claims      [protocol.PartyCount]claim
	provenClaim claim
	// height is that of the finalized block that has the envelope, or 0.
	height uint64
	fetch  fetchState

	envelope   *protocol.Envelope
	account    *account
	source     protocol.PartyID
	effectKey  string
	acceptedAt instant
	// quorumAt is the time of the fifth final acknowledgement, readyAt the time from which
	// the envelope is held too, and pacedAt when the pacer got it. Each is never until then.
	quorumAt, readyAt, pacedAt instant
	// thirdHolderAt and fifthHolderAt count provisional acknowledgements too. They and copyDeadline are never until known.
	thirdHolderAt, fifthHolderAt, copyDeadline instant
	// inquiry is nil unless the peers are being asked for the envelope's matches.
	inquiry    *inquiry
	resolution Resolution
	// proposer is the leader whose allowance the envelope may use, if isProposed.
	proposer protocol.PartyID
	// isExpired means that the envelope counts against no quota.
	isChargedToProposer, isExpired bool

	isSpooled, isAnswered, isResolved                            bool
	isVerifying, isProposed, isProven, isMissingReady, isRemoved bool
	// isLate is the IsLate of this party's acknowledgement, and hasLateCopy that of any.
	isLate, hasLateCopy bool
}

func (e *entry) isFinalized() bool { return e.height != 0 }

// isPending reports whether a future block can still include the envelope.
func (e *entry) isPending() bool { return !e.isFinalized() && !e.isRemoved }

// hasHonestHolder reports whether an honest party is known to have accepted the envelope.
func (e *entry) hasHonestHolder() bool {
	return e.isFinalized() || e.acknowledged.Count() >= protocol.WeakQuorum
}

// Core is one party's mempool. It is not safe for concurrent use. The host calls
// SetTime before, and TakeOutput after, each group of calls of this Core or of
// the consensus core that uses it.
type Core struct {
	self       protocol.PartyID
	wasApplied func(protocol.Digest) bool
	// backlogBlockCount is the number of blocks into which a backlog is split, so that they fit in the pipeline together.
	backlogBlockCount int

	start    time.Time
	clockMS  uint64
	now      instant
	deadline instant
	output   Output
	// hasPayloadChange is true if an answer of consensus.Payloads may have changed.
	hasPayloadChange bool

	network                  Network
	connected, everConnected protocol.PartySet
	minPeerCount             int
	peers                    [protocol.PartyCount + 1]peer

	entries map[protocol.Digest]*entry
	// accepted and ready are in the order of acceptedAt and of readyAt.
	// They may still list entries that are no longer pending.
	accepted, ready []*entry
	// prunedReadyCount is the number of entries that have left the front of ready.
	prunedReadyCount int
	// proven has the envelopes that had three acknowledgements before they arrived.
	proven []*entry
	// missingReady has the envelopes that had five acknowledgements before they arrived.
	missingReady   []candidate
	unsent         []Acknowledgement
	acknowledgedAt instant
	// lateCopy is the last one, and finalizedCopy the last that a finalized block lacked.
	lateCopy, finalizedCopy lateCopy
	resends                 resendWait
	// suspectedAt is the time of the last RecordSuspicion.
	suspectedAt instant
	// backlogUntil ends the time in which this party reads what arrived during its last pause.
	backlogUntil instant
	// checkedProposals are the latest blocks of CheckPayload.
	checkedProposals []checkedProposal
	// branches has the most recently used one last.
	branches []*branch
	// inquiries may still list entries without an inquiry. None is due before inquiryRetryAt.
	inquiries      []*entry
	inquiryRetryAt instant
	provenAnswers  []matches.Answer
	pacer          pacer
	copyWaits      copyWaits

	// These pace HasWork, IsQuorumFetching, fetchFinalized, fetchProposed, fetchProven, prunePending, repeatMatchQueries and releaseExpired.
	workScan, quorumScan, finalizedScan, proposedScan, provenScan, pruningScan, inquiryScan, expiryScan scanBudget
	isWorkScanPostponed, wasQuorumFetching                                                              bool
	// visitCount counts the entries that scans have visited, so that tests can bound the work.
	visitCount int

	spooling    spooling
	quotas      quotas
	chain       chain
	activations activations
}

// New returns an empty Core without connections.
func New(config Config, now time.Time) *Core {
	c := &Core{
		self: config.Self, wasApplied: config.WasApplied, start: now,
		backlogBlockCount: max(cmp.Or(config.PipelineDepth, protocol.PipelineDepth)*3/4, 1),
		acknowledgedAt:    -never, suspectedAt: -never, backlogUntil: -never, inquiryRetryAt: never,
		lateCopy: lateCopy{arrivedAt: -never}, finalizedCopy: lateCopy{arrivedAt: -never},
		workScan: newScanBudget(), quorumScan: newScanBudget(), finalizedScan: newScanBudget(),
		proposedScan: newScanBudget(), provenScan: newScanBudget(), pruningScan: newScanBudget(), inquiryScan: newScanBudget(),
		expiryScan:  newScanBudget(),
		copyWaits:   copyWaits{dueAt: never, scan: newScanBudget()},
		entries:     make(map[protocol.Digest]*entry),
		quotas:      quotas{accounts: make(map[accountKey]*account), effects: make(map[effect]bool)},
		activations: activations{getVersion: config.GetActivatedVersion, versions: make(map[protocol.Digest]uint8)},
		chain: chain{
			height: config.LastBlock.Height, appliedTimeMS: config.LastBlock.TimestampMS,
			applied: make(map[protocol.Digest]appliedEnvelope),
		},
	}
	for id := range c.peers {
		c.peers[id] = peer{answeredAt: -never, placeholderScan: newScanBudget()}
	}
	c.SetTime(now)
	return c
}

// SetTime sets the time of the following calls.
func (c *Core) SetTime(now time.Time) {
	elapsed := max(now.Sub(c.start)-c.now, 0)
	c.clockMS, c.now = uint64(now.UnixMilli()), c.now+elapsed
	if c.isWorkScanPostponed && c.now >= c.workScan.resumeAt {
		c.isWorkScanPostponed, c.hasPayloadChange = false, true
	}
	c.releaseExpired()
	c.advancePacer()
}

// SetNetwork replaces the knowledge of the other parties.
func (c *Core) SetNetwork(network Network) {
	wasBehind := c.network.IsBehind
	c.network = network
	if network.IsBehind && !wasBehind {
		c.resends = resendWait{behindAt: c.now, caughtUpAt: never}
	} else if wasBehind && !network.IsBehind {
		c.resends.caughtUpAt = c.now
		c.resends.startWait(c.now, c.getGracePeriod())
		c.fetchSmallBacklog()
	}
}

// TakePayloadChange reports whether the host must wake the consensus core.
func (c *Core) TakePayloadChange() bool {
	hasChange := c.hasPayloadChange
	c.hasPayloadChange = false
	return hasChange
}

// TakeOutput returns the work that is due.
func (c *Core) TakeOutput() Output {
	c.deadline = never
	if c.isWorkScanPostponed {
		c.deadline = c.workScan.resumeAt
	}
	c.advancePacer()
	c.endCopyWaits()
	c.deliverBlocks()
	c.flushAcknowledgements()
	if len(c.spooling.unspooled) > 0 {
		c.hasReached(c.getSpoolTime())
	}
	c.repeatMatchQueries()
	c.fetchMissing()
	output := c.output
	c.output = Output{}
	if c.deadline != never {
		output.Deadline = c.start.Add(c.deadline)
	}
	return output
}

// GetHeldBytes returns the encoded size of the envelopes that are held.
func (c *Core) GetHeldBytes() int { return c.quotas.encodedBytes }

// getGracePeriod returns the unit of the delays and timeouts of this package.
func (c *Core) getGracePeriod() time.Duration { return c.network.RoundTrip + health.SchedulingMargin }

// hasReached reports whether the time is at least at, and otherwise includes at
// in the deadline of the Output that is being built.
func (c *Core) hasReached(at instant) bool {
	if c.now < at {
		c.deadline = min(c.deadline, at)
	}
	return c.now >= at
}

// getEntry returns the entry of digest, which it creates with size if there is none.
func (c *Core) getEntry(digest protocol.Digest, size int) *entry {
	target := c.entries[digest]
	if target == nil {
		target = &entry{
			digest: digest, createdAt: c.now, size: size, quorumAt: never, readyAt: never, pacedAt: never,
			thirdHolderAt: never, fifthHolderAt: never, copyDeadline: never,
		}
		c.entries[digest] = target
	}
	return target
}

func (c *Core) removeEntry(target *entry) {
	delete(c.entries, target.digest)
	target.isRemoved, target.inquiry = true, nil
	if target.envelope != nil {
		c.quotas.releaseEntry(target)
		delete(c.activations.versions, target.digest)
		// Lists that are pruned later must not keep the bytes alive.
		target.envelope = nil
	}
}

// removeIfUnused removes a placeholder that nothing refers to.
func (c *Core) removeIfUnused(target *entry) {
	if target.envelope == nil && target.isPending() && !target.isVerifying && target.acknowledged == 0 {
		c.removeEntry(target)
	}
}
