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
	// peakWait is the longest recent wait of an Output. A shorter one replaces it from peakExpiresAt on.
	peakWait      time.Duration
	peakExpiresAt instant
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
	if wait := c.getPendingWait(); wait >= d.peakWait || c.now >= d.peakExpiresAt {
		d.peakWait, d.peakExpiresAt = wait, c.now+min(syncPeakLifetime*wait, maxSyncPeakLifetime)
	}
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
	peakWait := c.durability.peakWait
	if c.now >= c.durability.peakExpiresAt {
		// A leader that proposes nothing causes no fsync that would replace the peak.
		peakWait = min(peakWait, maxSyncPeakLifetime/syncPeakLifetime)
	}
	return max(peakWait, c.getPendingWait(), expectedSyncTime) - expectedSyncTime
}

// updateSyncDelay selects the delay that the fourth-fastest voting peer reports. A silent peer counts with the duration
// of its silence. So two Byzantine parties cannot raise the result above the time for which an honest peer delays its votes.
func (c *Core) updateSyncDelay() {
	t := &c.timing
	delays, heardDelays := make([]time.Duration, 0, protocol.PartyCount), make([]time.Duration, 0, protocol.PartyCount)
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
		t.peerSyncDelay = delays[protocol.Quorum-2]
	}
	if len(heardDelays) >= protocol.Quorum {
		t.hiddenSyncDelay = max(t.ownSyncDelay-heardDelays[protocol.Quorum-1], 0)
	}
}
