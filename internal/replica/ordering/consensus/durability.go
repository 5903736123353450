package consensus

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// expectedSyncTime is the wait for the vote log that timeoutMargin absorbs.
	expectedSyncTime = timeoutMargin / 5
	// syncPeakLifetime is the multiple of a wait for which a party goes on reporting it. That
	// outlasts the timeouts which were running, so one stall of the disks has no later effect.
	syncPeakLifetime = 2 * stepFinalization
	// maxSyncPeakLifetime bounds that time, in which faulty leaders have long timeouts although the disk has recovered.
	maxSyncPeakLifetime = health.ResponseTimeout
)

// pendingOutput is an Output whose Records are not yet durable.
type pendingOutput struct {
	sequence, recordedView uint64
	takenAt                instant
	hasBroadcast           bool
}

// durability follows the host's fsyncs of the vote log.
type durability struct {
	// pending is oldest first. The host's queue of outputs bounds it.
	pending []pendingOutput
	// sequence is that of the last durable Output, and finalizedView that of the highest durable finalization.
	sequence, finalizedView uint64
	// peak is the longest recent wait of an Output.
	peak recentPeak
}

// recentPeak is the longest recent wait. A shorter one replaces it from expiresAt on.
type recentPeak struct {
	wait      time.Duration
	expiresAt instant
}

func (p *recentPeak) recordWait(now instant, wait time.Duration) {
	if wait >= p.wait || now >= p.expiresAt {
		p.wait, p.expiresAt = wait, now+min(syncPeakLifetime*wait, maxSyncPeakLifetime)
	}
}

// addPendingOutput is called for each Output that has Records.
func (c *Core) addPendingOutput(output *Output) {
	hasBroadcast := slices.ContainsFunc(output.Messages, func(message Outgoing) bool { return message.To == c.others })
	c.durability.pending = append(c.durability.pending, pendingOutput{output.Sequence, c.getRecordedView(), c.now, hasBroadcast})
}

// NotifyDurable reports that the Records of the outputs up to sequence are durable, and their Messages sent.
func (c *Core) NotifyDurable(now time.Time, sequence uint64) {
	d := &c.durability
	if sequence <= d.sequence {
		return
	}
	c.setTime(now)
	d.peak.recordWait(c.now, c.getPendingWait())
	for ; len(d.pending) > 0 && d.pending[0].sequence <= sequence; d.pending = d.pending[1:] {
		d.sequence, d.finalizedView = d.pending[0].sequence, d.pending[0].recordedView
		if d.pending[0].hasBroadcast {
			c.broadcastAt = c.now
		}
	}
	c.changed = c.changed || c.term.unannounced != nil || c.term.accepted != nil
	c.applyRules()
}

// getPendingWait returns how long the oldest pending Output has waited, apart from a pause of this party.
func (c *Core) getPendingWait() time.Duration {
	if len(c.durability.pending) == 0 {
		return 0
	}
	return c.now - max(c.durability.pending[0].takenAt, c.timing.pauseEndedAt)
}

// getOwnSyncDelay returns the time by which this party's vote log delays a vote beyond
// expectedSyncTime. It rises during a slow fsync, so the onset of slow disks ends no term.
func (c *Core) getOwnSyncDelay() time.Duration {
	peakWait := c.durability.peak.wait
	if c.now >= c.durability.peak.expiresAt {
		// A leader that proposes nothing causes no fsync that would replace the peak.
		peakWait = min(peakWait, maxSyncPeakLifetime/syncPeakLifetime)
	}
	return max(peakWait, c.getPendingWait(), expectedSyncTime) - expectedSyncTime
}

// getQuorumWait returns how long an own vote of this term has waited for its certificate while a finalization
// is due, beyond a round trip and expectedSyncTime. Five honest votes end that wait, whatever two parties state.
func (c *Core) getQuorumWait() time.Duration {
	votedAt := never
	for _, vote := range c.ownVotes {
		r := c.rounds[vote.View]
		switch {
		case r == nil || GetTerm(vote.View) != c.getTerm():
		case vote.Kind == Notarize && vote.View > c.certifiedView && r.notarize.received.Contains(c.self):
			votedAt = min(votedAt, r.notarize.ownVoteAt)
		case vote.Kind == Finalize:
			votedAt = min(votedAt, r.finalize.ownVoteAt)
		}
	}
	t := &c.timing
	return max(c.now-max(votedAt, t.dueAt, t.pauseEndedAt)-t.roundTrip-expectedSyncTime, 0)
}

// updateSyncDelay selects the delay that the fourth-fastest voting peer reports. A silent peer counts with the duration of
// its silence. A connected peer that does not vote counts with 0, unless the quorum has been late by more. So two
// Byzantine parties cannot raise the result above the time for which an honest peer delays its votes.
func (c *Core) updateSyncDelay() {
	t := &c.timing
	t.quorumPeak.recordWait(c.now, c.getQuorumWait())
	delays, heardDelays := make([]time.Duration, 0, protocol.PartyCount), make([]time.Duration, 0, protocol.PartyCount)
	nonVoterCount := 0
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		// isReachable depends on the result, so applyRules would not end if it were used here.
		if p := &c.peers[id]; p.probe.Voting && !p.disconnected {
			delay := time.Duration(min(p.probe.EchoesUS[id-1], uint64(health.ResponseTimeout.Microseconds()))) * time.Microsecond
			if c.isSilent(id) {
				delay = max(delay, c.getSilenceDuration(id))
			} else {
				heardDelays = append(heardDelays, delay)
			}
			delays = append(delays, delay)
		} else if p.probe.TimestampUS != 0 && !p.disconnected {
			nonVoterCount++
		}
	}
	slices.Sort(delays)
	slices.Sort(heardDelays)
	t.ownSyncDelay, t.hiddenSyncDelay = c.getOwnSyncDelay(), 0
	t.claimedSyncDelay = 0
	if len(heardDelays) > 0 && c.hasAttributableProposals() {
		t.claimedSyncDelay = min(max(heardDelays[len(heardDelays)-1], t.ownSyncDelay), maxClaimedSyncDelay)
	}
	if len(heardDelays) >= protocol.Quorum-1 {
		t.peerSyncDelay = min(delays[protocol.Quorum-2], max(delays[protocol.Quorum-2-nonVoterCount], t.quorumPeak.wait))
	}
	if len(heardDelays) >= protocol.Quorum {
		t.hiddenSyncDelay = max(t.ownSyncDelay-heardDelays[protocol.Quorum-1], 0)
	}
}
