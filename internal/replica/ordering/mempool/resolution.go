package mempool

import (
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

// An envelope is resolved once the host can apply it without waiting for a peer or an archive.
// Until then this party does not acknowledge it, propose it early, vote for it or deliver its block.

// Match queries are repeated after queryTimeoutGracePeriods, which double up to maxInquiryBackoffShift times.
const maxInquiryBackoffShift = 3

// Resolution is what the host's own search for the matches of an envelope has found. The zero
// value is a resolved envelope that is not old.
type Resolution struct {
	// Question is not nil if the peers must state the matches in a prefix of the log.
	Question *matches.Question
	// NeedsEntries is true if the host must still fetch or repair data.
	NeedsEntries bool
	// OldChunkCount is the number of old chunks among the matches, if the envelope is resolved.
	OldChunkCount int
	// ScatteredChunkCount is the number of all their chunks if that is large for the envelope's size, and otherwise 0.
	ScatteredChunkCount int
	// MayBeScattered is true if ScatteredChunkCount can be positive at any party.
	MayBeScattered bool
}

// IsResolved reports whether the host needs no call of UpdateResolution.
func (r Resolution) IsResolved() bool { return r.Question == nil && !r.NeedsEntries }

// isOld reports whether the envelope may wait for longer than its submitter's others.
func (c *Core) isOld(resolution Resolution) bool {
	return resolution.NeedsEntries || c.getAwaitedParties(resolution) != 0
}

// Supply tells the host that a further peer may hold the entries which an envelope needs.
type Supply struct {
	Digest protocol.Digest
	// HasHonestHolder is false while only faulty peers may have claimed that.
	HasHonestHolder, IsFinalized bool
}

// inquiry is a joiner's state of asking for the matches of one envelope.
type inquiry struct {
	tally matches.Tally
	// open are the peers that owe an answer. askedHolders were asked after their acknowledgement.
	open, askedHolders protocol.PartySet
	retryAt            instant
	attemptCount       int
}

// SetMinPeerCount makes the Core ignore match answers until peerCount peers have connected. Three
// equal answers are a proof only while their epoch lasts, which those connections show.
func (c *Core) SetMinPeerCount(peerCount int) { c.minPeerCount = peerCount }

func (c *Core) trustsAnswers() bool { return c.everConnected.Count() >= c.minPeerCount }

func (c *Core) setResolution(target *entry, resolution Resolution) {
	target.isResolved, target.resolution, target.inquiry = resolution.IsResolved(), resolution, nil
	if resolution.Question != nil {
		target.inquiry = &inquiry{tally: matches.NewTally(*resolution.Question), retryAt: c.now + c.getQueryTimeout()}
		c.inquiries, c.inquiryRetryAt = append(c.inquiries, target), min(c.inquiryRetryAt, target.inquiry.retryAt)
		c.askForMatches(target, protocol.AllParties)
	} else if target.isFinalized() || target.acknowledged != 0 {
		c.reportHolders(target, target.acknowledged)
	}
}

// reportHolders is called when holders may have resolved target, which this party may not have.
func (c *Core) reportHolders(target *entry, holders protocol.PartySet) {
	switch {
	case target.inquiry != nil:
		c.askForMatches(target, holders)
	case target.envelope != nil && !target.isResolved:
		c.output.Supplies = append(c.output.Supplies, Supply{target.digest, target.hasHonestHolder() || target.isAnswered, target.isFinalized()})
	}
}

// askForMatches sends a query to each of peers that has neither answered nor an open query.
func (c *Core) askForMatches(target *entry, peers protocol.PartySet) {
	q := target.inquiry
	peers &= c.connected &^ q.open &^ q.tally.GetAnswered()
	if peers == 0 || !c.trustsAnswers() {
		return
	}
	q.open, q.askedHolders = q.open|peers, q.askedHolders|peers&target.acknowledged
	for _, id := range peers.ListMembers() {
		c.peers[id].unsentMatchQueries = append(c.peers[id].unsentMatchQueries, matches.Query{Question: q.tally.GetQuestion(), Height: target.height})
	}
}

// ReceiveMatchAnswer handles an answer from an authenticated peer.
func (c *Core) ReceiveMatchAnswer(from protocol.PartyID, answer matches.Answer) {
	target := c.entries[answer.Digest]
	if target == nil || target.inquiry == nil || !c.trustsAnswers() {
		return
	}
	q := target.inquiry
	q.open = q.open.Without(from)
	if q.tally.AddAnswer(from, answer) {
		target.inquiry, target.isAnswered = nil, true
		c.provenAnswers = append(c.provenAnswers, answer)
		c.reportHolders(target, q.tally.GetAnswered())
	} else if target.acknowledged.Contains(from) && !q.askedHolders.Contains(from) {
		// The peer has resolved the envelope since it said that it cannot answer.
		c.askForMatches(target, protocol.NewPartySet(from))
	}
}

// TakeProvenAnswers returns the answers that three peers have given. The host fetches the
// entries that they list, if any, and then calls UpdateResolution.
func (c *Core) TakeProvenAnswers() []matches.Answer {
	answers := c.provenAnswers
	c.provenAnswers = nil
	return answers
}

// UpdateResolution replaces the Resolution of an unresolved envelope. It ignores one that is not held.
func (c *Core) UpdateResolution(digest protocol.Digest, resolution Resolution) {
	target := c.entries[digest]
	if target == nil || target.envelope == nil || target.isResolved {
		return
	}
	c.setResolution(target, resolution)
	c.hasPayloadChange = true
	c.acknowledgeIfDue(target)
}

// restartInquiries is called when the link to peer has come up, and the old one's queries are lost.
func (c *Core) restartInquiries(peer protocol.PartyID) {
	for _, target := range c.inquiries {
		if target.inquiry != nil {
			target.inquiry.open = target.inquiry.open.Without(peer)
			// The other peers were not asked if this connection is the one that trustsAnswers has needed.
			c.askForMatches(target, protocol.AllParties)
		}
	}
}

// repeatMatchQueries asks again the peers that should be able to answer. Another peer is asked when it acknowledges.
func (c *Core) repeatMatchQueries() {
	if len(c.inquiries) == 0 || !c.hasReached(max(c.inquiryRetryAt, c.inquiryScan.resumeAt)) {
		return
	}
	c.chargeScan(&c.inquiryScan, len(c.inquiries))
	c.inquiries = slices.DeleteFunc(c.inquiries, func(target *entry) bool { return target.inquiry == nil })
	c.inquiryRetryAt = never
	for _, target := range c.inquiries {
		q := target.inquiry
		if c.now >= q.retryAt {
			q.open, q.attemptCount = 0, q.attemptCount+1
			q.retryAt = c.now + c.getQueryTimeout()<<min(q.attemptCount, maxInquiryBackoffShift)
			if target.isFinalized() {
				c.askForMatches(target, protocol.AllParties)
			} else {
				c.askForMatches(target, target.acknowledged)
			}
		}
		c.inquiryRetryAt = min(c.inquiryRetryAt, q.retryAt)
	}
	c.deadline = min(c.deadline, c.inquiryRetryAt)
}
