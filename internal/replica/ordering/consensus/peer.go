package consensus

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// A change is reported at once, but after changeProbeBurst changes only once in each
	// keepaliveInterval. A probe can change what its six recipients report, so they could multiply.
	changeProbeBurst = 16
	// minAbsence is the silence from which a peer counts as absent. It exceeds TCP's lowest
	// retransmission timeout. The round trip leaves such a peer out, so this must not depend on that.
	minAbsence = 300 * time.Millisecond
	// forgeryPenalty is how long a peer's relayed signatures are ignored after an
	// invalid one. An honest peer relays none.
	forgeryPenalty = time.Second
)

// peer is what this party knows about another one.
type peer struct {
	heardAt      instant
	disconnected bool
	// probe is the last one received.
	probe Probe
	// timestampUS is that of the last probe that did not wait through a pause of this
	// party. It arrived at probedAt.
	timestampUS uint64
	probedAt    instant
	// roundTrips holds the lowest sample of each of the last probe intervals that had
	// one, newest first, so that a burst of delayed probes replaces only one.
	roundTrips [5]time.Duration
	sampledAt  instant

	// latestVotes are kept for the peer's recovery. They may be unverified: only
	// the peer itself can have sent an invalid one.
	latestVotes [voteKindCount]Vote
	report      reportState
	// challenge is from the peer's last Query.
	challenge [32]byte
	// recoveringUntil is when the peer's next Query is overdue.
	recoveringUntil instant

	answerBudget, emptyBlockBudget *rate.Limiter

	// equivocatedTerm is the last term in which the peer has provably proposed two blocks for one view.
	equivocatedTerm uint64

	penalizedUntil instant
	nextResendAt   instant
}

func newPeer() peer {
	return peer{
		answerBudget:     rate.NewLimiter(answerRate, answerBurst),
		emptyBlockBudget: rate.NewLimiter(rate.Every(heartbeatInterval), emptyBlockBurst),
	}
}

func (p *peer) recordVote(vote *Vote) {
	if latest := &p.latestVotes[vote.Kind]; vote.View > latest.View || vote.ParentView > latest.ParentView {
		*latest = *vote
	}
}

func (p *peer) listLatestVotes() []*Vote {
	var votes []*Vote
	for kind := range p.latestVotes {
		if vote := &p.latestVotes[kind]; vote.View > 0 {
			votes = append(votes, vote)
		}
	}
	return votes
}

// verifyRelayedVote verifies a signature that from passed on.
func (c *Core) verifyRelayedVote(from protocol.PartyID, vote Vote) bool {
	return c.verifyRelayedSignature(from, func() bool { return c.scheme.verifyVote(vote) })
}

// verifyRelayedSignature calls isValid unless from has recently sent an invalid signature.
func (c *Core) verifyRelayedSignature(from protocol.PartyID, isValid func() bool) bool {
	p := &c.peers[from]
	if c.now < p.penalizedUntil {
		return false
	}
	if !isValid() {
		p.penalizedUntil = c.now + forgeryPenalty
		return false
	}
	return true
}

// probePeers broadcasts a Probe when this party starts or stops voting, or changes
// its target term, and periodically while a finalization may be due. At other
// times a Probe only accompanies other messages, so that it wakes no idle peer.
func (c *Core) probePeers() {
	isOverdue := c.isOverdue()
	sendAt := never
	if isOverdue || len(c.output.Messages) > 0 {
		sendAt = c.sentProbeAt + c.limits.probeInterval
	}
	if c.hasVotingQuorum() {
		silentSince := c.broadcastAt
		if !c.payloads.HasPendingEnvelope() && !c.isClaimNeeded() {
			silentSince = max(silentSince, c.timing.dueAt)
		}
		sendAt = min(sendAt, silentSince+keepaliveInterval)
	}
	if c.mayVote() != c.sentProbe.Voting || c.term.target != c.sentProbe.TargetTerm || isOverdue && !c.sentProbe.Overdue {
		sendAt = min(sendAt, c.sentProbeAt+keepaliveInterval)
		if c.changeProbeBudget.AllowN(c.getMonotonicTime(), 1) {
			sendAt = c.now
		}
	}
	if c.hasReached(sendAt) {
		c.sentProbe, c.sentProbeAt, c.changed = c.sendProbe(c.others), c.now, true
	}
}

// getProbeClockUS is monotonic within one run, and comparable between runs.
func (c *Core) getProbeClockUS() uint64 { return uint64(c.start.UnixMicro() + c.now.Microseconds()) }

func (c *Core) sendProbe(to protocol.PartySet) Probe {
	probe := Probe{
		CertifiedView: c.certifiedView,
		FinalizedView: c.finalizedView,
		DurableView:   c.durability.finalizedView,
		TargetTerm:    c.term.target,
		TimestampUS:   c.getProbeClockUS(),
		Voting:        c.mayVote(),
		Overdue:       c.isOverdue(),
	}
	for i := range probe.EchoesUS {
		if p := &c.peers[i+1]; p.timestampUS != 0 {
			probe.EchoesUS[i] = p.timestampUS + uint64((c.now - p.probedAt).Microseconds())
		}
	}
	probe.EchoesUS[c.self-1] = uint64(c.getOwnSyncDelay().Microseconds())
	c.sendImmediately(to, &probe)
	return probe
}

func (c *Core) handleProbe(from protocol.PartyID, probe *Probe) {
	p := &c.peers[from]
	c.retransmitMissing(from, probe)
	c.changed = c.changed || probe.Voting != p.probe.Voting || probe.TargetTerm != 0 || p.probe.TargetTerm != 0
	if probe.Voting && !p.probe.Voting {
		c.recordNewVoter()
	}
	p.probe = *probe
	c.confirmRejoin()

	echoUS, clockUS := probe.EchoesUS[c.self-1], c.getProbeClockUS()
	if echoUS != 0 && echoUS <= clockUS {
		elapsedUS := clockUS - echoUS
		if pauseEndedAt := c.timing.pauseEndedAt; pauseEndedAt != 0 && elapsedUS > uint64((c.now-pauseEndedAt).Microseconds()) {
			// The probe may have waited in a socket. An echo of it would inflate the peer's sample too.
			return
		}
		c.addRoundTrip(p, time.Duration(min(elapsedUS, uint64(health.ResponseTimeout.Microseconds()))+1)*time.Microsecond)
	}
	p.timestampUS, p.probedAt = probe.TimestampUS, c.now
}

func (c *Core) addRoundTrip(p *peer, sample time.Duration) {
	if p.roundTrips[0] == 0 || c.now >= p.sampledAt+c.limits.probeInterval {
		copy(p.roundTrips[1:], p.roundTrips[:])
		p.roundTrips[0], p.sampledAt = sample, c.now
	}
	p.roundTrips[0] = min(p.roundTrips[0], sample)
	c.updateRoundTrip()
}

// retransmitMissing sends what probe shows that peer may have lost or dropped.
func (c *Core) retransmitMissing(peer protocol.PartyID, probe *Probe) {
	p, to := &c.peers[peer], protocol.NewPartySet(peer)
	isBehind := probe.CertifiedView < c.certifiedView || probe.FinalizedView < c.finalizedView
	isStalled := probe.FinalizedView == p.probe.FinalizedView
	if isBehind && probe.Overdue && c.admitAnswer(peer) {
		c.sendHighestCertificates(to)
	}
	if isStalled && probe.Overdue && p.probe.Overdue {
		c.resendVotes(peer)
	}
}

// getRoundTrip returns the median of the recent samples, or zero. It follows a lasting
// queue, and ignores a lost packet.
func (p *peer) getRoundTrip() time.Duration {
	samples := p.roundTrips
	slices.Sort(samples[:])
	emptyCount, _ := slices.BinarySearch(samples[:], 1)
	return samples[(emptyCount+len(samples)-1)/2]
}

// updateRoundTrip selects the fourth-fastest peer, which completes a quorum.
// Unreachable and silent peers count as the slowest, and two Byzantine parties
// cannot move the result outside the range of the honest peers.
func (c *Core) updateRoundTrip() {
	roundTrips := make([]time.Duration, 0, protocol.PartyCount)
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		p := &c.peers[id]
		if roundTrip := p.getRoundTrip(); roundTrip != 0 && c.now < max(c.timing.dueAt, p.heardAt)+minAbsence && c.isReachable(id) {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) >= protocol.Quorum-1 {
		slices.Sort(roundTrips)
		c.timing.roundTrip = roundTrips[protocol.Quorum-2]
	}
}

// isReachable reports whether peer is connected and has not missed a heartbeat block.
func (c *Core) isReachable(peer protocol.PartyID) bool {
	p := &c.peers[peer]
	return p.probe.TimestampUS != 0 && !p.disconnected && c.now < p.heardAt+heartbeatInterval+2*c.getStallTimeout()
}

func (c *Core) isVoting(peer protocol.PartyID) bool {
	return c.isReachable(peer) && c.peers[peer].probe.Voting
}

// classifyPeers returns the reachable peers, and those of them that say they vote.
func (c *Core) classifyPeers() (reachable, voting protocol.PartySet) {
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if c.isReachable(id) {
			reachable = reachable.With(id)
			if c.peers[id].probe.Voting {
				voting = voting.With(id)
			}
		}
	}
	return reachable, voting
}

// hasVotingQuorum reports whether this party and four reachable peers vote.
func (c *Core) hasVotingQuorum() bool {
	_, voting := c.classifyPeers()
	return c.mayVote() && voting.Count() >= protocol.Quorum-1
}
