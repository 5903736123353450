package consensus

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	maxRoundTrip = 2 * time.Second
	// forgeryPenalty is how long a peer's relayed signatures are ignored after an
	// invalid one. An honest peer relays none.
	forgeryPenalty = time.Second
)

// peer is what this party knows about another one.
type peer struct {
	heardAt      instant
	disconnected bool
	// probe is the last one received, at probedAt.
	probe    Probe
	probedAt instant
	// roundTrips holds the last samples, newest first.
	roundTrips [4]time.Duration

	// latestVotes are kept for the peer's recovery. They may be unverified: only
	// the peer itself can have sent an invalid one.
	latestVotes [voteKindCount]Vote
	report      reportState
	// challenge is from the peer's last Query.
	challenge   [32]byte
	nextHurryAt instant

	answeredUntil  instant
	penalizedUntil instant
	suspicion      suspicion
}

func (p *peer) recordVote(vote *Vote) {
	if vote.View > p.latestVotes[vote.Kind].View {
		p.latestVotes[vote.Kind] = *vote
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
	p := &c.peers[from]
	if c.now < p.penalizedUntil {
		return false
	}
	if !c.scheme.verifyVote(vote) {
		p.penalizedUntil = c.now + forgeryPenalty
		return false
	}
	return true
}

// probePeers sends a Probe periodically, and at once when this party starts or
// stops voting.
func (c *Core) probePeers() {
	voting := c.mayVote(c.view)
	votingChanged := voting != (c.pacing.votingSince != never)
	if votingChanged {
		c.pacing.votingSince = never
		if voting {
			c.pacing.votingSince = c.now
		}
	}
	if votingChanged || c.hasReached(c.pacing.nextProbeAt) {
		c.pacing.nextProbeAt = c.scheduleAfter(c.limits.probeInterval)
		c.sendProbe(c.others)
	}
}

// getProbeClockUS is monotonic within one run, and comparable between runs.
func (c *Core) getProbeClockUS() uint64 { return uint64(c.start.UnixMicro() + c.now.Microseconds()) }

func (c *Core) sendProbe(to protocol.PartySet) {
	probe := Probe{
		View:          c.view,
		FinalizedView: c.finalizedView,
		TimestampUS:   c.getProbeClockUS(),
		Voting:        c.mayVote(c.view),
		Skipped:       c.listSkippedLeaders(),
	}
	for i := range probe.EchoesUS {
		if p := &c.peers[i+1]; p.probe.TimestampUS != 0 {
			probe.EchoesUS[i] = p.probe.TimestampUS + uint64((c.now - p.probedAt).Microseconds())
		}
	}
	c.sendMessage(to, &probe)
}

func (c *Core) handleProbe(from protocol.PartyID, probe *Probe) {
	p := &c.peers[from]
	isStuck := probe.View == p.probe.View && probe.View < c.view ||
		probe.FinalizedView == p.probe.FinalizedView && probe.FinalizedView < c.finalizedView && c.now-c.finalizedAt > c.pacing.roundTrip
	if isStuck && c.admitAnswer(from) {
		c.sendHighestCertificates(protocol.NewPartySet(from))
	}
	c.changed = c.changed || probe.Voting != p.probe.Voting || probe.Skipped != p.probe.Skipped
	p.probe, p.probedAt = *probe, c.now

	if echoUS, clockUS := probe.EchoesUS[c.self-1], c.getProbeClockUS(); echoUS != 0 && echoUS <= clockUS {
		sampleUS := min(clockUS-echoUS, uint64(maxRoundTrip.Microseconds()))
		copy(p.roundTrips[1:], p.roundTrips[:])
		p.roundTrips[0] = time.Duration(sampleUS+1) * time.Microsecond
		c.updateRoundTrip()
	}
}

// getRoundTrip returns the lowest recent sample, which ignores pauses, or zero.
func (p *peer) getRoundTrip() time.Duration {
	roundTrip := p.roundTrips[0]
	for _, sample := range p.roundTrips[1:] {
		if sample != 0 {
			roundTrip = min(roundTrip, sample)
		}
	}
	return roundTrip
}

// updateRoundTrip selects the fourth-fastest peer, which completes a quorum.
// Unreachable peers count as the slowest, and two Byzantine parties cannot move the result
// outside the range of the honest peers.
func (c *Core) updateRoundTrip() {
	roundTrips := make([]time.Duration, 0, protocol.PartyCount)
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if roundTrip := c.peers[id].getRoundTrip(); roundTrip != 0 && c.isReachable(id) {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) >= protocol.Quorum-1 {
		slices.Sort(roundTrips)
		c.pacing.roundTrip = roundTrips[protocol.Quorum-2]
	}
}

// getSilenceDeadline returns the time at which a peer that has sent nothing
// more has missed a probe by a whole timeout.
func (c *Core) getSilenceDeadline(id protocol.PartyID) instant {
	return c.peers[id].heardAt + c.limits.probeInterval + c.getTimeout()
}

func (c *Core) isReachable(id protocol.PartyID) bool {
	return c.peers[id].probe.View > 0 && !c.peers[id].disconnected && c.now < c.getSilenceDeadline(id)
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
