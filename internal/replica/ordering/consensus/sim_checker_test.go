package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// errBeyondFaultBound ends a schedule in which a third faulty party resumes
// voting, for which no safety is claimed.
var errBeyondFaultBound = errors.New("a rolled-back party resumed beside two Byzantine ones")

// simCounts shows that schedules reach the states that they are meant to.
type simCounts struct {
	schedules, beyondBound, blocks, terms, starts, rollbacks, staleStarts, rejoins, resumedVotes, doubleVotes, syncs uint64
	// releasedVotes counts Finalize votes that an own Nullify vote had covered.
	releasedVotes, upgrades, provenAnswers uint64
	// The highest latencies of the liveness mode, during and after the quorum's recovery.
	maxRecoveryLatency, maxLatency time.Duration
}

func (c *simCounts) addCounts(other simCounts) {
	c.schedules += other.schedules
	c.beyondBound += other.beyondBound
	c.blocks += other.blocks
	c.terms += other.terms
	c.releasedVotes += other.releasedVotes
	c.provenAnswers += other.provenAnswers
	c.upgrades += other.upgrades
	c.starts += other.starts
	c.rollbacks += other.rollbacks
	c.staleStarts += other.staleStarts
	c.rejoins += other.rejoins
	c.resumedVotes += other.resumedVotes
	c.doubleVotes += other.doubleVotes
	c.syncs += other.syncs
	c.maxRecoveryLatency = max(c.maxRecoveryLatency, other.maxRecoveryLatency)
	c.maxLatency = max(c.maxLatency, other.maxLatency)
}

// partyHistory spans all incarnations and disks of one honest party.
type partyHistory struct {
	// votes lists what the party has stored or sent, in order.
	votes []Subject
	// earlierVoteCount is the number of votes of earlier incarnations.
	earlierVoteCount int
	// isStale, hasBound and hasRejoined describe the current incarnation.
	isStale, hasBound, hasRejoined bool
	// hasSeenThreeFaulty is true if three parties were faulty at once during the current incarnation.
	hasSeenThreeFaulty bool
	// faultyVotes were signed after resuming from a rolled-back disk. The party
	// counted as faulty then, so they may contradict others.
	faultyVotes []Subject
}

// checker asserts safety. Most of its properties are stricter than the absence
// of a fork, so that a defect shows without the rest of an attack.
type checker struct {
	// rolledBack holds the parties that have not rejoined since a rollback.
	rolledBack protocol.PartySet
	parties    [protocol.PartyCount + 1]partyHistory
	// signers holds the honest parties that have sent each vote.
	signers map[Subject]protocol.PartySet
	// disclosers holds those whose vote has left the host. It lacks a vote that is only in a vote log.
	disclosers map[Subject]protocol.PartySet
	// highestView is the highest first view of an honest vote.
	highestView uint64
	// blocks and digests hold every proposed block.
	blocks  map[protocol.Digest]*protocol.Block
	digests []protocol.Digest
	// certifiable holds the subjects for which the adversary can form a certificate.
	certifiable   []Subject
	isCertifiable map[Subject]bool
	// finalizableView is the highest view of a Finalize subject among those.
	finalizableView uint64
	// historyLimit bounds the earlier votes that each vote is compared with. Only
	// long directed tests lower it.
	historyLimit int
	chain        []protocol.Digest
	ordered      map[int]bool
	counts       simCounts
}

func newChecker() checker {
	return checker{
		historyLimit:  math.MaxInt,
		isCertifiable: make(map[Subject]bool),
		signers:       make(map[Subject]protocol.PartySet),
		disclosers:    make(map[Subject]protocol.PartySet),
		blocks:        map[protocol.Digest]*protocol.Block{{}: {}},
		digests:       []protocol.Digest{{}},
		chain:         []protocol.Digest{{}},
		ordered:       make(map[int]bool),
	}
}

func (c *checker) observeStart(h *simHost) {
	c.counts.starts++
	party := &c.parties[h.id]
	party.earlierVoteCount, party.isStale, party.hasBound, party.hasRejoined = len(party.votes), false, false, false
	party.hasSeenThreeFaulty = false
}

func (c *checker) observeRollback(id protocol.PartyID) {
	c.counts.rollbacks++
	c.rolledBack = c.rolledBack.With(id)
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
	c.parties[h.id].faultyVotes = append(c.parties[h.id].faultyVotes, subject)
}

// checkRecovery asserts the claim that recovery rests on: when a party rejoins,
// no vote of an earlier incarnation is live.
func (c *checker) checkRecovery(h *simHost) {
	r, party := &h.core.recovery, &c.parties[h.id]
	if h.sim.adversary.parties.Contains(h.id) {
		return
	}
	isBeyondBound := (h.sim.adversary.parties | c.rolledBack).Count() > protocol.MaxFaulty
	party.hasSeenThreeFaulty = party.hasSeenThreeFaulty || isBeyondBound
	if (r.reportCount >= rejoinReportCount || r.resumed && !party.hasSeenThreeFaulty) && !party.hasBound {
		party.hasBound = true
		for _, subject := range party.votes[:party.earlierVoteCount] {
			isInFirstPipeline := subject.Kind == Notarize && GetSlot(subject.View) <= h.sim.limits.pipelineDepth
			if subject.getFirstView() > r.abstainThrough && !isInFirstPipeline {
				panic(fmt.Sprintf("%s abstains through view %s, but voted %s", h.id, FormatView(r.abstainThrough), formatSubject(subject)))
			}
		}
	}
	if r.resumed && c.rolledBack.Contains(h.id) && isBeyondBound {
		panic(errBeyondFaultBound)
	}
	if r.rejoined && !party.hasRejoined {
		party.hasRejoined = true
		for _, subject := range party.votes[:party.earlierVoteCount] {
			if subject.getFirstView() > h.core.finalizedView {
				panic(fmt.Sprintf("%s rejoins at view %s, but voted %s", h.id, FormatView(h.core.finalizedView), formatSubject(subject)))
			}
		}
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

// observeVoteLog sees the records of a crashed host. A durable vote counts as cast
// even if it was not sent, because it can leave the host inside a certificate. One that may be
// prepared cannot, unless that certificate, or one for a descendant, is durable too.
func (c *checker) observeVoteLog(h *simHost) {
	if _, isEarlier := convertVoteLog(&h.sim.membership, h.id, h.disk.records); isEarlier {
		return
	}
	// Compaction writes certificates first, but only the votes are in signing order.
	var certified, prepared []Subject
	for _, record := range h.disk.records {
		if record[0] != recordVersion || record[1] != recordMessage {
			continue
		}
		switch message := mustParse(record[2:]).(type) {
		case *BackfillBlock:
			c.observeBlock(message.Block)
		case *Vote:
			block := c.blocks[message.Digest]
			mayBePrepared := message.Kind == Notarize && block != nil && block.Version >= protocol.BlockVersion5 && GetLeader(block.View) != h.id
			if message.Signer == h.id && !mayBePrepared {
				c.checkVote(h, message.Subject)
			} else if message.Signer == h.id {
				prepared = append(prepared, message.Subject)
			}
		case *Certificate:
			if message.Signers.Contains(h.id) {
				certified = append(certified, message.Subject)
			}
		}
	}
	for _, subject := range certified {
		c.checkCertifiedVote(h, subject, prepared)
	}
}

// checkCertifiedVote first counts the vote for an uncertified parent, which h may have cast but not yet sent.
// That vote must be among the recorded ones, and the parent's envelopes must be on disk.
func (c *checker) checkCertifiedVote(h *simHost, subject Subject, recorded []Subject) {
	if block := c.blocks[subject.Digest]; subject.Kind == Notarize && block != nil {
		parent := Subject{Kind: Notarize, View: block.ParentView, Digest: block.Parent}
		isMissing := func(ref protocol.EnvelopeRef) bool { return !h.isSpooled(ref.Digest) }
		if !c.isCertifiable[parent] && slices.Contains(recorded, parent) && !slices.ContainsFunc(c.blocks[parent.Digest].Envelopes, isMissing) {
			c.checkCertifiedVote(h, parent, recorded)
		}
	}
	c.checkVote(h, subject)
}

// observeMessage sees every message that leaves a host.
func (c *checker) observeMessage(h *simHost, data []byte) {
	if data[1] > typeCertificate {
		return
	}
	switch message := mustParse(data).(type) {
	case *Vote:
		if message.Signer == h.id {
			c.checkFirstDisclosure(h, message.Subject)
			c.checkVote(h, message.Subject)
		}
	case *Certificate:
		if message.Signers.Contains(h.id) {
			c.checkFirstDisclosure(h, message.Subject)
		}
	case *Proposal:
		if digest := c.observeBlock(message.Block); message.IsSigned() && GetLeader(message.Block.View) == h.id {
			c.checkVote(h, Subject{Kind: Notarize, View: message.Block.View, Digest: digest})
		}
	}
}

// checkFirstDisclosure sees each own vote that leaves h, also inside a certificate. The first time, the vote must
// be in the vote log. A voter must also have the envelopes on disk, and have voted for an uncertified parent.
func (c *checker) checkFirstDisclosure(h *simHost, subject Subject) {
	if h.sim.adversary.parties.Contains(h.id) || c.disclosers[subject].Contains(h.id) {
		return
	}
	c.disclosers[subject] = c.disclosers[subject].With(h.id)
	// A compaction drops a vote that a finalization has made obsolete.
	record, isDurable := encodeMessageRecord(signWithChecksum(h.id, subject)), c.signers[subject].Contains(h.id) || subject.getFirstView() <= h.core.finalizedView
	for index := len(h.disk.records) - 1; index >= 0 && !isDurable; index-- {
		isDurable = bytes.Equal(h.disk.records[index], record)
	}
	if !isDurable {
		panic(fmt.Sprintf("%s sends %s before it is durable", h.id, formatSubject(subject)))
	}
	if subject.Kind != Notarize || GetLeader(subject.View) == h.id || c.signers[subject].Contains(h.id) {
		return
	}
	block := c.blocks[subject.Digest]
	if parent := (Subject{Kind: Notarize, View: block.ParentView, Digest: block.Parent}); parent.View > h.core.certifiedView && !c.signers[parent].Contains(h.id) {
		panic(fmt.Sprintf("%s sends %s before its vote for the parent", h.id, formatSubject(subject)))
	}
	for _, ref := range block.Envelopes {
		if !h.isSpooled(ref.Digest) {
			panic(fmt.Sprintf("%s sends %s without envelope %d on disk", h.id, formatSubject(subject), getEnvelopeIndex(ref.Digest)))
		}
	}
}

func (h *simHost) isSpooled(digest protocol.Digest) bool {
	for _, envelope := range slices.Backward(h.disk.spool) {
		if envelope.Digest == digest {
			return true
		}
	}
	return false
}

func formatSubject(subject Subject) string {
	if subject.Kind == Nullify {
		return fmt.Sprintf("nullify(%s, %s)", FormatView(subject.ParentView), FormatView(subject.View))
	}
	return fmt.Sprintf("%s(%s, %x)", subject.Kind, FormatView(subject.View), subject.Digest[:2])
}

func mustParse(data []byte) Message {
	message, err := ParseMessage(data)
	if err != nil {
		panic(err)
	}
	return message
}

// isCovered restates Subject.coversView, so that a defect there cannot hide itself.
func isCovered(final, nullify Subject) bool {
	return final.Kind == Finalize && nullify.Kind == Nullify && final.View > nullify.ParentView && GetTerm(final.View) < GetTerm(nullify.View)
}

func areConflicting(a, b Subject) bool {
	return isCovered(a, b) || isCovered(b, a) || a.Kind == b.Kind && a.Kind != Nullify && a.View == b.View && a.Digest != b.Digest
}

func (c *checker) checkVote(h *simHost, subject Subject) {
	s, party := h.sim, &c.parties[h.id]
	if s.adversary.parties.Contains(h.id) || c.signers[subject].Contains(h.id) {
		return
	}
	if s.trace {
		s.logf("%s votes %s", h.id, formatSubject(subject))
	}
	if !hasDurableCertificate(h.disk.records, subject, s.limits.pipelineDepth, s.membership.Switch.View) {
		panic(fmt.Sprintf("%s votes %s without a durable certificate that admits it", h.id, formatSubject(subject)))
	}
	for _, other := range c.listRecent(party.votes) {
		switch {
		case !areConflicting(subject, other):
		case slices.Contains(party.faultyVotes, subject):
			c.counts.doubleVotes++
		case slices.ContainsFunc(c.certifiable, func(final Subject) bool { return isCovered(final, other) }):
			c.counts.releasedVotes++
		default:
			panic(fmt.Sprintf("%s votes %s after %s", h.id, formatSubject(subject), formatSubject(other)))
		}
	}
	if subject.Kind == Notarize {
		c.checkBlock(h, subject)
	}
	c.addVote(s, h.id, subject)
	if s.onVote != nil {
		s.onVote(h, subject)
	}
}

func (c *checker) addVote(s *simulation, signer protocol.PartyID, subject Subject) {
	signers := c.signers[subject].With(signer)
	c.signers[subject], c.parties[signer].votes = signers, append(c.parties[signer].votes, subject)
	c.highestView = max(c.highestView, subject.getFirstView())
	c.counts.terms = GetTerm(c.highestView)
	if (signers | s.adversary.parties).Count() == protocol.Quorum {
		c.checkCertifiable(subject)
		s.exploitVotes(subject, signers)
	}
}

func hasDurableCertificate(records [][]byte, subject Subject, pipelineDepth, switchView uint64) bool {
	minView := subject.View
	switch subject.Kind {
	case Notarize:
		minView -= min(pipelineDepth, GetSlot(subject.View))
	case Nullify:
		minView = subject.ParentView
	}
	for _, record := range slices.Backward(records) {
		if record[1] == recordMessage && record[3] == typeCertificate && binary.BigEndian.Uint64(record[5:]) >= minView {
			return true
		}
	}
	return minView <= switchView
}

// checkBlock asserts that an honest party votes only for well-formed blocks.
func (c *checker) checkBlock(h *simHost, subject Subject) {
	block := c.blocks[subject.Digest]
	parent := c.blocks[block.Parent]
	if parent == nil || !slices.Contains(h.sim.getExpectedVersions(parent, block, h.id == GetLeader(block.View)), block.Version) ||
		block.Height != parent.Height+1 || block.ParentView != parent.View || block.TimestampMS < parent.TimestampMS {
		panic(fmt.Sprintf("%s votes for %+v, which cannot follow %+v", h.id, block, parent))
	}
	if offset := time.UnixMilli(int64(block.TimestampMS)).Sub(h.getClock()); offset.Abs() > time.Minute {
		panic(fmt.Sprintf("%s votes for a block whose time is off by %s", h.id, offset))
	}
}

// checkCertifiable asserts that no certificates could be combined into a fork,
// whether or not anybody has assembled them.
func (c *checker) checkCertifiable(subject Subject) {
	for _, other := range c.listRecent(c.certifiable) {
		if areConflicting(subject, other) {
			panic(fmt.Sprintf("both %s and %s can be certified", formatSubject(subject), formatSubject(other)))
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
			panic(fmt.Sprintf("notarized block of view %s does not extend the finalized block of view %s", FormatView(later.View), FormatView(final.View)))
		}
	}
	if block := c.blocks[subject.Digest]; subject.Kind == Notarize && block.Height > 1 &&
		!c.isCertifiable[Subject{Kind: Notarize, View: block.ParentView, Digest: block.Parent}] {
		panic(fmt.Sprintf("%s can be certified, but its parent cannot", formatSubject(subject)))
	}
	c.certifiable, c.isCertifiable[subject] = append(c.certifiable, subject), true
	if subject.Kind == Finalize {
		c.finalizableView = max(c.finalizableView, subject.View)
	}
}

func (c *checker) listRecent(subjects []Subject) []Subject {
	return subjects[max(len(subjects)-c.historyLimit, 0):]
}

// checkDelivery asserts that all hosts are given one chain of certified blocks. A block
// whose finalization needs a vote that h has not yet written is not final, and h may not
// store it. It joins the chain in checkReleasedBlocks, unless h crashes first.
func (c *checker) checkDelivery(h *simHost, finalized protocol.FinalizedBlock) {
	block, digest := finalized.Block, finalized.Block.ComputeDigest()
	var parent protocol.Digest
	if len(h.chain) > 0 {
		parent = h.chain[len(h.chain)-1].Block.ComputeDigest()
	}
	if block.Height != uint64(len(h.chain))+1 || block.Parent != parent {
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
	commitsBlock := func(subject Subject) bool { return subject.Kind == Finalize && subject.View >= block.View }
	if block.Height < uint64(len(c.chain)) || slices.ContainsFunc(c.listRecent(c.certifiable), commitsBlock) {
		for _, ancestor := range h.chain[min(len(c.chain)-1, len(h.chain)):] {
			c.checkFinalBlock(h, ancestor.Block)
		}
		c.checkFinalBlock(h, block)
	}
}

// checkReleasedBlocks sees an Output whose blocks the host may store. Five parties must have
// sent a Finalize vote for each or for a descendant, and h its own if the certificate has it.
func (c *checker) checkReleasedBlocks(h *simHost, output Output) {
	for _, finalized := range output.Finalized {
		if view := finalized.Block.View; view > max(c.finalizableView, h.sim.membership.Switch.View) {
			panic(fmt.Sprintf("%s delivers view %s, but no view above %s can be finalized", h.id, FormatView(view), FormatView(c.finalizableView)))
		}
		if finalized.Certificate != nil {
			certificate := mustParse(finalized.Certificate).(*Certificate)
			if unsent := certificate.Signers &^ (c.signers[certificate.Subject] | h.sim.adversary.parties); unsent != 0 {
				panic(fmt.Sprintf("%s may store height %d before the votes of %s in its certificate are durable", h.id, finalized.Block.Height, unsent))
			}
		}
		c.checkFinalBlock(h, finalized.Block)
	}
}

// checkFinalBlock asserts that the final blocks form one chain that orders each envelope once.
func (c *checker) checkFinalBlock(h *simHost, block *protocol.Block) {
	digest := block.ComputeDigest()
	if block.Parent != c.chain[block.Height-1] {
		panic(fmt.Sprintf("%s forks below height %d", h.id, block.Height))
	}
	if block.Height < uint64(len(c.chain)) {
		if c.chain[block.Height] != digest {
			panic(fmt.Sprintf("%s forks at height %d", h.id, block.Height))
		}
		return
	}
	h.sim.logf("%s is first to deliver height %d of view %s", h.id, block.Height, FormatView(block.View))
	c.chain = append(c.chain, digest)
	c.counts.blocks++
	for _, ref := range block.Envelopes {
		index := getEnvelopeIndex(ref.Digest)
		if index == unknownEnvelope || c.ordered[index] {
			panic(fmt.Sprintf("height %d holds the invalid or repeated envelope %d", block.Height, index))
		}
		c.ordered[index] = true
	}
}
