package consensus

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// timeoutFloor absorbs scheduling and fsync delays on a loaded machine.
	timeoutFloor = 150 * time.Millisecond
	maxBackoff   = 5
	// slowMargin is added to 1.5 times the typical duration of a view.
	slowMargin = 30 * time.Millisecond

	// A slow view adds slowViewScore to its leader's score and a timely one
	// subtracts one, so a leader that is slow in over a third of its views
	// reaches suspectScore.
	slowViewScore = 2
	suspectScore  = 4

	minProbation = 4 * time.Second
	maxProbation = 10 * time.Minute
	// rankWeight trades the age of a slow view against its duration: one that is
	// 100 ms longer outranks those of the next 25 seconds.
	rankWeight = 250
)

// pacing is the state behind timeouts. It affects latency, never safety.
type pacing struct {
	roundTrip time.Duration
	// viewDurations holds the duration of each leader's last notarized view.
	viewDurations   [protocol.PartyCount]time.Duration
	typicalDuration time.Duration
	// timeoutCount counts this party's timeouts since the last finalization.
	timeoutCount int
	// backoff is the number of doublings of the timeout.
	backoff int
	// votingSince is never while this party may not vote.
	votingSince    instant
	nextProbeAt    instant
	skipsClearedIn uint64
}

// suspicion is this party's opinion of one leader.
type suspicion struct {
	score       int
	onProbation bool
	// probation is the length of the last probation, which ends no earlier than until.
	probation time.Duration
	until     instant
	// rank selects whom to skip if more than two leaders are on probation.
	rank instant
}

// startProbation records a view that lasted for duration.
func (s *suspicion) startProbation(now instant, duration time.Duration) {
	s.rank = max(s.rank, now+rankWeight*duration)
	if s.onProbation {
		return
	}
	if now > s.until+maxProbation {
		s.probation = 0
	}
	s.probation = min(max(2*s.probation, minProbation), maxProbation)
	s.score, s.onProbation, s.until = 0, true, now+s.probation
}

// endProbation is called on evidence that the leader is timely. A skipped leader
// gives it by proposing although its view is being nullified, so that no
// request waits for the trial.
func (s *suspicion) endProbation(now instant) {
	if now >= s.until {
		s.onProbation = false
	}
}

func (c *Core) getBaseTimeout() time.Duration { return timeoutFloor + 2*c.pacing.roundTrip }

func (c *Core) getTimeout() time.Duration { return c.getBaseTimeout() << c.pacing.backoff }

// getSlowThreshold returns the duration above which a view counts against its leader.
func (c *Core) getSlowThreshold() time.Duration {
	return max(c.pacing.typicalDuration, c.pacing.roundTrip)*3/2 + slowMargin
}

// countTimeout backs off once faulty leaders cannot explain the timeouts.
func (c *Core) countTimeout() {
	if c.pacing.timeoutCount++; c.pacing.timeoutCount > protocol.MaxFaulty {
		c.pacing.backoff = min(c.pacing.backoff+1, maxBackoff)
	}
}

// relaxTimeouts is called for each finalization.
func (c *Core) relaxTimeouts() {
	c.pacing.timeoutCount = 0
	if c.pacing.backoff > 0 && c.pacing.typicalDuration < c.getTimeout()/4 {
		c.pacing.backoff--
	}
}

// assessLeader judges the current view, which a certificate of the given kind
// ends, by how long it held up a block that was due.
func (c *Core) assessLeader(kind VoteKind) {
	duration, leader := c.now-c.current.startAt, GetLeader(c.view)
	if c.current.startAt == never || leader == c.self {
		return
	}
	s, isSlow := &c.peers[leader].suspicion, duration > c.getSlowThreshold()
	cost := min(max(duration, 0), c.getBaseTimeout())
	switch {
	case isSlow && kind == Nullify:
		s.startProbation(c.now, cost)
	case isSlow || c.current.misbehaved:
		if s.score += slowViewScore; s.score >= suspectScore {
			s.startProbation(c.now, cost)
		}
	case kind != Nullify:
		s.score = max(s.score-1, 0)
		s.endProbation(c.now)
	}
	if kind != Nullify && duration >= 0 {
		c.pacing.viewDurations[leader-1] = duration
		// Of the six other leaders, at most two are faulty: take the third-slowest.
		durations := c.pacing.viewDurations
		slices.Sort(durations[:])
		c.pacing.typicalDuration = durations[protocol.PartyCount-protocol.WeakQuorum]
	}
}

// listSkippedLeaders returns the peers that cannot propose. While those are
// fewer than two it adds the peers on probation, highest rank first: any more
// suspects than that must include an honest one.
func (c *Core) listSkippedLeaders() protocol.PartySet {
	_, voting := c.classifyPeers()
	skipped := c.others &^ voting
	for skipped.Count() < protocol.MaxFaulty {
		var worst protocol.PartyID
		for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
			if s := &c.peers[id].suspicion; s.onProbation && !skipped.Contains(id) && s.rank > c.peers[worst].suspicion.rank {
				worst = id
			}
		}
		if worst == 0 {
			break
		}
		skipped = skipped.With(worst)
	}
	return skipped
}

// isSkippedByPeers reports whether enough peers skip this party to include an honest one.
func (c *Core) isSkippedByPeers() bool {
	count := 0
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if c.peers[id].probe.Skipped.Contains(c.self) && c.isReachable(id) {
			count++
		}
	}
	return count >= protocol.WeakQuorum
}

// clearSkipsWithoutProgress ends all probations after a rotation without a
// finalization: different parties may be skipping different honest leaders.
func (c *Core) clearSkipsWithoutProgress() {
	if c.view <= max(c.finalizedView, c.pacing.skipsClearedIn)+protocol.PartyCount+1 {
		return
	}
	c.pacing.skipsClearedIn = c.view
	for id := range c.peers {
		c.peers[id].suspicion.onProbation = false
	}
}
