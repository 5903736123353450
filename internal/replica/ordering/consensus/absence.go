package consensus

import "github.com/purlane/custody/internal/protocol"

// isLeaderAbsent reports whether leader has missed its keepalives for minAbsence and the margin, and four
// voting peers have been heard since. The end of an outage of the quorum raises and restarts the leader
// timeout, but does not clear this. So a leader that stopped in the outage is replaced as soon as it ends.
func (c *Core) isLeaderAbsent(leader protocol.PartyID) bool {
	heardAt := c.peers[leader].heardAt
	if c.term.leaderAbsentAt <= heardAt {
		if !c.hasReached(max(c.timing.dueAt+c.timing.getDelay(), c.term.enteredAt, heardAt) + max(minAbsence, c.getMargin())) {
			return false
		}
		c.term.leaderAbsentAt = c.now
	}
	voterCount := 0
	for id := range c.peers {
		if p := &c.peers[id]; p.probe.Voting && p.heardAt > c.term.leaderAbsentAt {
			voterCount++
		}
	}
	return voterCount >= protocol.Quorum-1
}

// isAbsentWithLeader reports whether the leader counts as absent, and party has sent nothing for minAbsence either.
// Unlike isSilent, that outlasts the finalization which the end of an outage can bring.
func (c *Core) isAbsentWithLeader(party protocol.PartyID) bool {
	return party != c.self && c.term.leaderAbsentAt > c.peers[GetLeader(c.certifiedView)].heardAt && c.now >= c.peers[party].heardAt+minAbsence
}
