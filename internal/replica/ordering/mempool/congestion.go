package mempool

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// On full links, the copies of a large envelope arrive seconds apart. If five holders sufficed, each block
// would leave two other parties waiting for its bytes, and soon no five could apply the same block.
// So while its link is congested, a party's acknowledgement of a large envelope is provisional until all
// reachable parties hold it (see provisional.go). The envelope then waits, and not the log.
//
// Faulty parties can withhold their acknowledgements. So the wait ends a multiple of the spread after
// the fifth one. The spread is the time from the third to the fifth, which they cannot make longer than
// the time between two honest ones. A submitter can, so each account has its own.

const (
	// minLargeFrameSize exceeds the frame of a full envelope of payouts.
	minLargeFrameSize = 128 << 10
	// The wait is spreadFactor times the account's longest recent spread, and leaves a call half of its time.
	spreadFactor = 4
	maxCopyWait  = 4 * time.Second
	peakMemory   = 4 * time.Second
)

// copyWaits holds the large envelopes that have five holders and wait for the others.
type copyWaits struct {
	// waiting may still list entries that are no longer provisional. None is due before dueAt.
	waiting []*entry
	dueAt   instant
	scan    scanBudget
	// lateness is the time from a digest to the direct copy of its envelope. No fetch can raise it, unlike account.spread.
	lateness recentPeak
}

// recentPeak is a sample that no later one has exceeded. It lasts for peakMemory.
type recentPeak struct {
	value     time.Duration
	sampledAt instant
}

func (p *recentPeak) getValue(now instant) time.Duration {
	if now > p.sampledAt+peakMemory {
		return 0
	}
	return p.value
}

func (p *recentPeak) addSample(now instant, sample time.Duration) {
	if sample >= p.getValue(now) {
		*p = recentPeak{sample, now}
	}
}

// needsAllCopies reports whether a held envelope waits for the reachable parties. A proposed one never does, since votes would wait too.
func (c *Core) needsAllCopies(target *entry) bool {
	return c.network.IsCongested && len(target.envelope.Frame) >= minLargeFrameSize && !target.isProposed
}

// getCongestedFetchDelay returns the time for which the direct copy of a missing, large envelope is expected. A fetch would double its traffic.
func (c *Core) getCongestedFetchDelay(target *entry) time.Duration {
	isInBlock := target.isProposed || target.isFinalized()
	if !c.network.IsCongested || isInBlock || target.size < minLargeFrameSize {
		return 0
	}
	return min(c.copyWaits.lateness.getValue(c.now), maxCopyWait/2)
}

// startCopyWait is called once for an envelope that has five holders.
func (c *Core) startCopyWait(target *entry) {
	w, spread := &c.copyWaits, &target.account.spread
	spread.addSample(c.now, target.fifthHolderAt-target.thirdHolderAt)
	target.copyDeadline = target.fifthHolderAt + min(spreadFactor*spread.getValue(c.now), maxCopyWait)
	w.waiting, w.dueAt = append(w.waiting, target), min(w.dueAt, target.copyDeadline)
}

// endCopyWaits makes final the acknowledgements whose copyDeadline has passed.
func (c *Core) endCopyWaits() {
	w := &c.copyWaits
	if len(w.waiting) == 0 || !c.hasReached(max(w.dueAt, w.scan.resumeAt)) {
		return
	}
	c.chargeScan(&w.scan, len(w.waiting))
	w.dueAt = never
	w.waiting = slices.DeleteFunc(w.waiting, func(target *entry) bool {
		switch {
		case !c.isProvisional(target):
		case c.hasReached(target.copyDeadline):
			c.sendAcknowledgement(target, false)
		default:
			w.dueAt = min(w.dueAt, target.copyDeadline)
			return false
		}
		return true
	})
}

// recordHolderCount follows each new acknowledgement.
func (e *entry) recordHolderCount(now instant) {
	if e.acknowledged.Count() >= protocol.WeakQuorum {
		e.thirdHolderAt = min(e.thirdHolderAt, now)
	}
	if e.acknowledged.Count() >= protocol.Quorum {
		e.fifthHolderAt = min(e.fifthHolderAt, now)
	}
}
