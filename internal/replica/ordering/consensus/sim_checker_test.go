package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// errBeyondFaultBound ends a schedule in which a third faulty party resumes
// voting, for which no safety is claimed.
var errBeyondFaultBound = errors.New("a rolled-back party resumed beside two Byzantine ones")

// simCounts shows that schedules reach the states that they are meant to.
type simCounts struct {
	schedules, beyondBound, blocks, views, starts, rollbacks, staleStarts, rejoins, resumedVotes, doubleVotes, syncs uint64
}

func (c *simCounts) addCounts(other simCounts) {
	c.schedules += other.schedules
	c.beyondBound += other.beyondBound
	c.blocks += other.blocks
	c.views += other.views
	c.starts += other.starts
	c.rollbacks += other.rollbacks
	c.staleStarts += other.staleStarts
	c.rejoins += other.rejoins
	c.resumedVotes += other.resumedVotes
	c.doubleVotes += other.doubleVotes
	c.syncs += other.syncs
}

// partyHistory spans all incarnations and disks of one honest party.
type partyHistory struct {
	// votes lists what the party has sent, in order.
	votes       []Subject
	highestView uint64
	// viewAtStart is highestView when the current incarnation started.
	viewAtStart    uint64
	everRolledBack bool
	isStale        bool
	// excusedThrough is the highest view in which the party signed after resuming
	// from a rolled-back disk. It counted as faulty then, and may have voted twice.
	excusedThrough uint64
}

// checker asserts safety. Most of its properties are stricter than the absence
// of a fork, so that a defect shows without the rest of an attack.
type checker struct {
	// rolledBack holds the parties that have not rejoined since a rollback.
	rolledBack protocol.PartySet
	parties    [protocol.PartyCount + 1]partyHistory
	// signers holds the honest parties that have sent each vote.
	signers  map[Subject]protocol.PartySet
	subjects map[uint64][]Subject
	// blocks and digests hold every proposed block.
	blocks  map[protocol.Digest]*protocol.Block
	digests []protocol.Digest
	// certifiable holds the subjects for which the adversary can form a certificate.
	certifiable []Subject
	chain       []protocol.Digest
	ordered     map[int]bool
	counts      simCounts
}

func newChecker() checker {
	return checker{
		signers:  make(map[Subject]protocol.PartySet),
		subjects: make(map[uint64][]Subject),
		blocks:   map[protocol.Digest]*protocol.Block{{}: {}},
		digests:  []protocol.Digest{{}},
		chain:    []protocol.Digest{{}},
		ordered:  make(map[int]bool),
	}
}

func (c *checker) observeStart(h *simHost) {
	c.counts.starts++
	party := &c.parties[h.id]
	party.viewAtStart, party.isStale = party.highestView, false
}

func (c *checker) observeRollback(id protocol.PartyID) {
	c.counts.rollbacks++
	c.rolledBack, c.parties[id].everRolledBack = c.rolledBack.With(id), true
}

func (c *checker) observeRejoin(id protocol.PartyID) {
	if c.rolledBack.Contains(id) {
		c.counts.rejoins++
		c.rolledBack = c.rolledBack.Without(id)
	}
}

func (c *checker) observeSigning(h *simHost, subject Subject) {
	byzantine := h.sim.adversary.parties
	if byzantine.Contains(h.id) || !c.rolledBack.Contains(h.id) || !h.core.recovery.resumed {
		return
	}
	if (byzantine | c.rolledBack).Count() > protocol.MaxFaulty {
		panic(errBeyondFaultBound)
	}
	if h.core.recovery.stale {
		panic(fmt.Sprintf("%s resumed although it is stale", h.id))
	}
	c.counts.resumedVotes++
	c.parties[h.id].excusedThrough = max(c.parties[h.id].excusedThrough, subject.View)
}

// checkRecovery asserts the claim that recovery rests on: the abstention covers
// every vote of every earlier incarnation.
func (c *checker) checkRecovery(h *simHost) {
	r, party := &h.core.recovery, &c.parties[h.id]
	if h.sim.adversary.parties.Contains(h.id) {
		return
	}
	if r.reportCount >= rejoinReportCount && r.abstainThrough < party.viewAtStart {
		panic(fmt.Sprintf("%s abstains through view %d, but voted in view %d", h.id, r.abstainThrough, party.viewAtStart))
	}
	if r.stale && !party.isStale {
		party.isStale = true
		c.counts.staleStarts++
		if !c.rolledBack.Contains(h.id) {
			panic(fmt.Sprintf("%s is stale without a rollback", h.id))
		}
	}
}

func (c *checker) observeBlock(block *protocol.Block) protocol.Digest {
	digest := block.ComputeDigest()
	if c.blocks[digest] == nil {
		c.blocks[digest], c.digests = block, append(c.digests, digest)
	}
	return digest
}

// observeMessage sees every message that leaves a host.
func (c *checker) observeMessage(h *simHost, data []byte) {
	if data[1] > typeCertificate && data[1] != typeReport {
		return
	}
	var certificates []*Certificate
	switch message := mustParse(data).(type) {
	case *Vote:
		c.checkVote(h, message.Subject)
	case *Proposal:
		c.checkVote(h, Subject{Kind: Notarize, View: message.Block.View, Digest: c.observeBlock(message.Block)})
	case *Certificate:
		certificates = []*Certificate{message}
	case *Report:
		certificates = message.Certificates
	}
	// After a crash, a durable vote may first leave inside a certificate.
	for _, certificate := range certificates {
		if certificate.Signers.Contains(h.id) {
			c.checkVote(h, certificate.Subject)
		}
	}
}

func mustParse(data []byte) Message {
	message, err := ParseMessage(data)
	if err != nil {
		panic(err)
	}
	return message
}

func areConflicting(a, b Subject) bool {
	if a.Kind == b.Kind {
		return a.Digest != b.Digest
	}
	return a.Kind != Notarize && b.Kind != Notarize
}

func (c *checker) checkVote(h *simHost, subject Subject) {
	s, party := h.sim, &c.parties[h.id]
	if s.adversary.parties.Contains(h.id) || c.signers[subject].Contains(h.id) {
		return
	}
	s.logf("%s votes %s in view %d for %x", h.id, subject.Kind, subject.View, subject.Digest[:2])
	if subject.View > 1 && !hasDurableCertificate(h.disk.records, subject.View-1) {
		panic(fmt.Sprintf("%s votes in view %d without a durable certificate for view %d or later", h.id, subject.View, subject.View-1))
	}
	for _, other := range c.subjects[subject.View] {
		if !areConflicting(subject, other) || !c.signers[other].Contains(h.id) {
			continue
		}
		if subject.View > party.excusedThrough {
			panic(fmt.Sprintf("%s votes %s after %s in view %d", h.id, subject.Kind, other.Kind, subject.View))
		}
		c.counts.doubleVotes++
	}
	if c.signers[subject] == 0 {
		c.subjects[subject.View] = append(c.subjects[subject.View], subject)
	}
	signers := c.signers[subject].With(h.id)
	c.signers[subject] = signers
	party.votes, party.highestView = append(party.votes, subject), max(party.highestView, subject.View)
	c.counts.views = max(c.counts.views, subject.View)
	if subject.Kind == Notarize {
		c.checkBlock(h, subject)
	}
	if (signers | s.adversary.parties).Count() == protocol.Quorum {
		c.checkCertifiable(subject)
		s.exploitVotes(subject, signers)
	}
	if s.onVote != nil {
		s.onVote(h, subject)
	}
}

func hasDurableCertificate(records [][]byte, minView uint64) bool {
	for i := len(records) - 1; i >= 0; i-- {
		if record := records[i]; record[1] == recordMessage && record[3] == typeCertificate && binary.BigEndian.Uint64(record[5:]) >= minView {
			return true
		}
	}
	return false
}

// checkBlock asserts that an honest party votes only for well-formed blocks.
func (c *checker) checkBlock(h *simHost, subject Subject) {
	block := c.blocks[subject.Digest]
	parent := c.blocks[block.Parent]
	if parent == nil || block.Height != parent.Height+1 || block.ParentView != parent.View || block.TimestampMS < parent.TimestampMS {
		panic(fmt.Sprintf("%s votes for %+v, which cannot follow %+v", h.id, block, parent))
	}
	if offset := time.UnixMilli(int64(block.TimestampMS)).Sub(h.getClock()); offset.Abs() > time.Minute {
		panic(fmt.Sprintf("%s votes for a block whose time is off by %s", h.id, offset))
	}
}

// checkCertifiable asserts that no certificates could be combined into a fork,
// whether or not anybody has assembled them.
func (c *checker) checkCertifiable(subject Subject) {
	for _, other := range c.certifiable {
		if other.View == subject.View && areConflicting(subject, other) {
			panic(fmt.Sprintf("view %d can be certified for both %s and %s", subject.View, subject.Kind, other.Kind))
		}
		final, later := other, subject
		if final.View > later.View {
			final, later = later, final
		}
		if final.Kind != Finalize || later.Kind != Notarize || final.View == later.View {
			continue
		}
		// By induction over notarized parents, it suffices that no block skips a final one.
		if block := c.blocks[later.Digest]; block.ParentView < final.View || block.ParentView == final.View && block.Parent != final.Digest {
			panic(fmt.Sprintf("notarized block of view %d does not extend the finalized block of view %d", later.View, final.View))
		}
	}
	c.certifiable = append(c.certifiable, subject)
}

// checkDelivery asserts that all hosts are given one chain of certified blocks
// that orders each envelope once.
func (c *checker) checkDelivery(h *simHost, finalized protocol.FinalizedBlock) {
	block, digest := finalized.Block, finalized.Block.ComputeDigest()
	if block.Height != uint64(len(h.chain))+1 || block.Parent != c.chain[block.Height-1] {
		panic(fmt.Sprintf("%s delivers a block of height %d that does not follow its chain of %d", h.id, block.Height, len(h.chain)))
	}
	if finalized.Certificate != nil {
		subject := Subject{Kind: Finalize, View: block.View, Digest: digest}
		certificate := mustParse(finalized.Certificate).(*Certificate)
		for _, vote := range certificate.ListVotes() {
			isSigned := (c.signers[subject] | h.sim.adversary.parties).With(h.id).Contains(vote.Signer)
			if vote.Subject != subject || !isSigned || !(checksumScheme{}).verifyVote(vote) {
				panic(fmt.Sprintf("%s delivers height %d with an invalid certificate", h.id, block.Height))
			}
		}
	}
	if block.Height < uint64(len(c.chain)) {
		if c.chain[block.Height] != digest {
			panic(fmt.Sprintf("%s forks at height %d", h.id, block.Height))
		}
		return
	}
	h.sim.logf("%s is first to deliver height %d of view %d", h.id, block.Height, block.View)
	c.chain = append(c.chain, digest)
	c.counts.blocks++
	for _, ref := range block.Envelopes {
		index := getEnvelopeIndex(ref)
		if index == junkEnvelope || c.ordered[index] {
			panic(fmt.Sprintf("height %d holds the invalid or repeated envelope %d", block.Height, index))
		}
		c.ordered[index] = true
	}
}
