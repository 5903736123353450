package consensus

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/protocol"
)

// instant is the time since the Core was created.
type instant = time.Duration

// never is later than every real instant, and far from overflow.
const never instant = math.MaxInt64 / 2

// limits holds the parameters that a simulation scales in order to reach rare
// states within a few views.
type limits struct {
	// pipelineDepth must be the same for all parties: see PipelineDepth.
	pipelineDepth uint64
	// blockInterval is the least average time between blocks. Most of a block's
	// CPU cost does not depend on its size.
	blockInterval time.Duration
	probeInterval time.Duration
	// compactionBytes is the growth of the vote log that triggers its replacement.
	compactionBytes int
	// blockWindow bounds the blocks that are delivered but not stored, and is the
	// number of delivered blocks that are kept for backfill.
	blockWindow uint64
}

var productionLimits = limits{
	pipelineDepth:   protocol.PipelineDepth,
	blockInterval:   10 * time.Millisecond,
	probeInterval:   100 * time.Millisecond,
	compactionBytes: 4 << 20,
	blockWindow:     256,
}

// Core is one party's consensus state. It is not safe for concurrent use. Its
// methods panic if valid certificates contradict each other, which takes more
// than two faulty parties.
type Core struct {
	// firstRules is the lowest valid version of a new block.
	firstRules uint8

	self      protocol.PartyID
	others    protocol.PartySet
	clusterID protocol.Digest
	scheme    signatureScheme
	payloads  Payloads
	limits    limits

	// clock is the host's last reading. Only block time uses its wall-clock part.
	start, clock time.Time
	now          instant
	// changed is true if an event may have enabled a rule that applyRules evaluates.
	changed  bool
	deadline instant
	output   Output

	// base is the last block of the previous epoch, or zero.
	base Subject
	// highest and finalization are nil, and their views that of base, until there is such
	// a certificate. The term of certifiedView is the current term.
	highest, finalization        *Certificate
	certifiedView, finalizedView uint64
	finalizedAt                  instant
	// notarizations, in ascending order, and rounds are for views above finalizedView.
	notarizations []*Certificate
	rounds        map[uint64]*round
	// nullifyTallies has entries only for later terms and certified parents.
	nullifyTallies map[Subject]*tally
	// ownVotes has every live vote that this party remembers signing, oldest first.
	// Others remain while the recovery query is open.
	ownVotes []*Vote
	// sentProbe is the last one that was broadcast, at sentProbeAt.
	sentProbe         Probe
	sentProbeAt       instant
	changeProbeBudget *rate.Limiter
	// broadcastAt is when the last message to all peers left the host.
	broadcastAt instant

	term       termState
	chain      chain
	peers      [protocol.PartyCount + 1]peer
	timing     timing
	estimator  marginEstimator
	recovery   recovery
	voteLog    voteLog
	durability durability
}

// New restores a Core from stored and starts recovery. The host must call
// TakeOutput afterwards, as after any other method.
func New(config Config, stored Stored, now time.Time) (*Core, error) {
	if !config.Self.IsValid() || len(config.PrivateKey) != ed25519.PrivateKeySize ||
		!config.Membership.GetParty(config.Self).ReplicaKey.Equal(config.PrivateKey.Public()) {
		return nil, fmt.Errorf("private key is not the replica key of %s", config.Self)
	}
	if config.Challenge == [32]byte{} {
		return nil, errors.New("recovery challenge is zero, expected fresh random bytes")
	}
	clusterID := config.Membership.ComputeEpochID()
	scheme := &ed25519Scheme{membership: config.Membership, clusterID: clusterID, self: config.Self, privateKey: config.PrivateKey}
	return newCore(config, clusterID, scheme, productionLimits, stored, now)
}

func newCore(config Config, clusterID protocol.Digest, scheme signatureScheme, limits limits, stored Stored, now time.Time) (*Core, error) {
	c := &Core{
		self:           config.Self,
		firstRules:     config.Membership.GetFirstRules(),
		others:         protocol.AllParties.Without(config.Self),
		clusterID:      clusterID,
		scheme:         scheme,
		payloads:       config.Payloads,
		limits:         limits,
		start:          now,
		clock:          now,
		rounds:         make(map[uint64]*round),
		nullifyTallies: make(map[Subject]*tally),
		chain:          newChain(stored.Finalized),
		recovery:       recovery{challenge: config.Challenge, contactedAt: never, answeredAt: never, quorumAt: never, catchUpView: unknownView},
		estimator:      marginEstimator{measuringSince: never},
		changed:        true,

		changeProbeBudget: rate.NewLimiter(rate.Every(keepaliveInterval), changeProbeBurst),
	}
	if !config.ConnectedAt.IsZero() {
		c.recovery.contactedAt = config.ConnectedAt.Sub(now)
	}
	for _, id := range c.others.ListMembers() {
		c.peers[id] = newPeer()
	}
	if block := stored.Finalized.Block; block != nil && block.Version == protocol.BlockVersion1 && GetTerm(block.View) != 0 {
		return nil, fmt.Errorf("last stored block has version 1 and view %d, expected a view below %d", block.View, MakeView(1, 0))
	}
	c.enterEpoch(config.Membership.Switch)
	stored.Records, _ = convertVoteLog(config.Membership, c.self, stored.Records)
	if err := c.replayVoteLog(stored); err != nil {
		return nil, err
	}
	if stored.Finalized.Certificate != nil && stored.Finalized.Block.View > c.base.View {
		finalization, err := parseFinalization(stored.Finalized.Block, stored.Finalized.Certificate)
		if err != nil {
			return nil, fmt.Errorf("last stored block: %w", err)
		}
		c.addCertificate(finalization)
	}
	c.inheritRecovery(stored.Previous)
	c.applyRules()
	return c, nil
}

// Receive handles a message from an authenticated peer. It ignores malformed
// messages and does not retain data.
func (c *Core) Receive(now time.Time, from protocol.PartyID, data []byte) {
	message, err := ParseMessage(data)
	if err != nil || !c.others.Contains(from) {
		return
	}
	c.setTime(now)
	// The end of a silence can change the term that this party asks for.
	c.changed = c.changed || c.isSilent(from)
	c.peers[from].heardAt = c.now
	switch message := message.(type) {
	case *Vote:
		c.handleVote(from, message)
	case *Proposal:
		c.handleProposal(from, message)
	case *Certificate:
		c.handleCertificate(from, message)
	case *Probe:
		c.handleProbe(from, message)
	case *Query:
		c.handleQuery(from, message)
	case *Report:
		c.handleReport(from, message)
	case *BackfillRequest:
		c.handleBackfillRequest(from, message)
	case *BackfillBlock:
		c.handleBackfillBlock(message.Block)
	}
	c.recordResponse(from)
	c.applyRules()
}

// Wake reports that the deadline has passed or that Payloads has changed.
func (c *Core) Wake(now time.Time) {
	c.setTime(now)
	c.changed = true
	c.applyRules()
}

// SetConnected reports that the link to peer came up, which triggers a resend,
// or went down, which makes peer unavailable as a leader.
func (c *Core) SetConnected(now time.Time, peer protocol.PartyID, connected bool) {
	if !c.others.Contains(peer) {
		return
	}
	c.setTime(now)
	c.peers[peer].disconnected = !connected
	if connected && c.admitAnswer(peer) {
		c.sendProbe(protocol.NewPartySet(peer))
		c.resendVotes(peer)
		c.sendQuery(protocol.NewPartySet(peer))
		c.expediteQuery()
	}
	c.Wake(now)
}

// NotifySynced reports that the host has fetched and verified the chain up to
// block, which must have a certificate if it is of this epoch.
// Delivery continues after it. The call
// is ignored unless block is ahead of what TakeOutput has returned.
func (c *Core) NotifySynced(now time.Time, block protocol.FinalizedBlock) {
	c.setTime(now)
	if block.Block.View > c.base.View {
		finalization, err := parseFinalization(block.Block, block.Certificate)
		if err != nil {
			panic(fmt.Errorf("consensus: NotifySynced: %w", err))
		}
		c.addCertificate(finalization)
	}
	c.skipDelivery(block.Block, block.Block.ComputeDigest())
	c.Wake(now)
}

// NotifyStored reports that the blocks up to height are durable and applied.
func (c *Core) NotifyStored(now time.Time, height uint64) {
	c.chain.markStored(height, c.limits.blockWindow)
	c.Wake(now)
}

// TakeOutput returns the work that has accumulated since its last call.
func (c *Core) TakeOutput() Output {
	c.compactVoteLog()
	output := c.output
	output.Sequence, output.RequiredSequence = c.advanceSequences()
	if len(output.Records) > 0 {
		c.addPendingOutput(&output)
	}
	output.NeedsSync, output.MayNeedSync = c.chain.needsSync, c.recovery.catchUpView == unknownView
	output.Deadline = c.start.Add(c.deadline)
	c.output = Output{}
	return output
}

// GetStatus returns the state as of the last event.
func (c *Core) GetStatus() Status {
	reachable, _ := c.classifyPeers()
	var skipped protocol.PartySet
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if id != c.self && !c.isAvailable(id) {
			skipped = skipped.With(id)
		}
	}
	return Status{
		View:           c.certifiedView + 1,
		Term:           c.getTerm(),
		Leader:         GetLeader(c.certifiedView),
		Successor:      getTermLeader(c.selectNextTerm()),
		Phase:          c.getPhase(),
		Stale:          c.recovery.stale,
		CaughtUp:       c.isCaughtUp(),
		Voting:         c.mayVote(),
		Reachable:      reachable,
		SkippedLeaders: skipped,
		RoundTrip:      c.timing.roundTrip,
		VoteRoundTrip:  c.timing.getVoteRoundTrip(),
		LeaderTimeout:  c.getStepTimeout(stepFinalization),
	}
}

func (c *Core) setTime(now time.Time) {
	c.clock, c.now = now, max(c.now, now.Sub(c.start))
	c.changed = c.changed || c.now >= c.deadline
	c.detectPause()
}

// getMonotonicTime returns c.now as a time.Time, which unlike c.clock never decreases.
func (c *Core) getMonotonicTime() time.Time { return c.start.Add(c.now) }

// applyRules evaluates all rules until none changes the state. Each rule that waits
// for a time renews its part of the deadline through hasReached.
func (c *Core) applyRules() {
	for c.changed {
		c.changed, c.deadline = false, never
		c.deliverFinalized()
		c.advanceRecovery()
		c.announceTerm()
		c.castDueVotes()
		if !c.changed {
			c.updateDueTime()
			c.updateSyncDelay()
			c.updateMargin()
			c.updateTargetTerm()
			c.probePeers()
		}
	}
}

// hasReached reports whether the time is at least at, and otherwise schedules
// a Wake for it.
func (c *Core) hasReached(at instant) bool {
	if c.now >= at {
		return true
	}
	c.deadline = min(c.deadline, at)
	return false
}

// scheduleAfter schedules a Wake after a positive delay and returns its time.
func (c *Core) scheduleAfter(delay time.Duration) instant {
	c.deadline = min(c.deadline, c.now+delay)
	return c.now + delay
}

// sendMessage queues message behind all earlier records, and returns its size.
func (c *Core) sendMessage(to protocol.PartySet, message Message) int {
	if to == 0 {
		return 0
	}
	data := message.Marshal()
	c.output.Messages = append(c.output.Messages, Outgoing{To: to, Data: data})
	return len(data)
}

// sendImmediately queues message ahead of the vote log. It must contain no own vote that is not durable.
func (c *Core) sendImmediately(to protocol.PartySet, message Message) {
	if to == c.others {
		c.broadcastAt = c.now
	}
	c.output.ImmediateMessages = append(c.output.ImmediateMessages, Outgoing{To: to, Data: message.Marshal()})
}
