package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// slotWindow is the largest distance from the highest certificate at which votes
// and proposals are kept. It lets a party that was paused read its peers' queues
// at different speeds. Certificates are accepted at any distance.
const slotWindow = 256

// round holds what is known about one slot.
type round struct {
	notarize, finalize tally
	// proposal is the leader's first one.
	proposal   *heldBlock
	proposedAt instant
	// checkedAt is when proposal was first in the pipeline with all its ancestors, or zero.
	checkedAt instant
	// evidence is the first proposal whose signature this party has verified, or nil. It is for evidenceDigest.
	evidence       *Proposal
	evidenceDigest protocol.Digest
	isRelayed      bool
	// preparedSequence is the Sequence of the Output that writes this party's prepared vote for
	// proposal. It is 0 if there is no such vote, or once that is cast.
	preparedSequence uint64
}

// tally holds each party's first vote of one kind in one view. Signatures are
// verified only when five votes agree, and each at most once.
type tally struct {
	votes                       [protocol.PartyCount + 1]*Vote
	received, verified, invalid protocol.PartySet
	// ownSequence is the Sequence of the Output that writes this party's vote.
	ownSequence uint64
	// ownVoteAt is when this party's vote was counted.
	ownVoteAt instant
}

// listSigners returns the parties whose vote is for digest and not known to be invalid.
func (t *tally) listSigners(digest protocol.Digest) protocol.PartySet {
	var signers protocol.PartySet
	for _, vote := range t.votes {
		if vote != nil && vote.Digest == digest {
			signers = signers.With(vote.Signer)
		}
	}
	return signers &^ t.invalid
}

func (c *Core) getRound(view uint64) *round {
	r := c.rounds[view]
	if r == nil {
		r = new(round)
		c.rounds[view] = r
	}
	return r
}

func (c *Core) isInWindow(view uint64) bool {
	switch term := GetTerm(view); {
	case view <= c.finalizedView || GetSlot(view) == 0:
		return false
	case c.rounds[view] != nil:
		return true
	case term == c.getTerm():
		return view <= c.certifiedView+slotWindow && view+slotWindow >= c.certifiedView
	default:
		return c.isNextTerm(term) && GetSlot(view) <= c.limits.pipelineDepth
	}
}

func (c *Core) isNextTerm(term uint64) bool {
	return term > c.getTerm() && term <= c.getTerm()+maxTermStep
}

// findNotarization returns the index of view in c.notarizations, or the index at
// which to insert it and false.
func (c *Core) findNotarization(view uint64) (int, bool) {
	return slices.BinarySearchFunc(c.notarizations, view, func(notarization *Certificate, view uint64) int {
		return cmp.Compare(notarization.View, view)
	})
}

// isCertifiedBlock reports whether the block is the last finalized one, or is
// above it and notarized.
func (c *Core) isCertifiedBlock(view uint64, digest protocol.Digest) bool {
	if index, ok := c.findNotarization(view); ok {
		return c.notarizations[index].Digest == digest
	}
	if c.finalization == nil {
		return view == c.base.View && digest == c.base.Digest
	}
	return view == c.finalizedView && digest == c.finalization.Digest
}

// getTally returns the tally for votes on subject, or nil if they are not kept.
func (c *Core) getTally(subject Subject) *tally {
	switch {
	case subject.Kind == Nullify:
		if !c.isNextTerm(GetTerm(subject.View)) || !c.isCertifiedBlock(subject.ParentView, subject.Digest) {
			return nil
		}
		if c.nullifyTallies[subject] == nil {
			c.nullifyTallies[subject] = new(tally)
		}
		return c.nullifyTallies[subject]
	case !c.isInWindow(subject.View):
		return nil
	case subject.Kind == Notarize:
		return &c.getRound(subject.View).notarize
	default:
		return &c.getRound(subject.View).finalize
	}
}

func (c *Core) handleVote(from protocol.PartyID, vote *Vote) {
	if vote.Signer == from {
		c.peers[from].recordVote(vote)
		c.countVote(vote)
	}
}

// countVote adds vote to its tally and forms a certificate if possible.
func (c *Core) countVote(vote *Vote) {
	t := c.getTally(vote.Subject)
	if t == nil || t.received.Contains(vote.Signer) {
		return
	}
	t.votes[vote.Signer], t.received = vote, t.received.With(vote.Signer)
	if vote.Signer == c.self {
		t.verified, t.ownSequence, t.ownVoteAt = t.verified.With(c.self), c.voteLog.sequence+1, c.now
	}
	signers := t.listSigners(vote.Digest)
	// The count grows by one vote at a time, so it is five when the certificate is new.
	if signers.Count() != protocol.Quorum || !c.isNewCertificate(vote.Subject) {
		return
	}
	certificate := &Certificate{Subject: vote.Subject, Signers: signers}
	for i, signer := range signers.ListMembers() {
		if !t.verified.Contains(signer) && !c.scheme.verifyVote(*t.votes[signer]) {
			t.invalid = t.invalid.With(signer)
			return
		}
		t.verified = t.verified.With(signer)
		certificate.Signatures[i] = t.votes[signer].Signature
	}
	if vote.Kind == Finalize {
		// Only this party's own vote can be in a certificate before it is durable.
		c.voteLog.requiredSequence = max(c.voteLog.requiredSequence, t.ownSequence)
		c.pushFinalization(certificate)
	}
	c.addCertificate(certificate)
}

// pushFinalization sends finalization and its block to the peers that have not
// voted for it. The leader may have left them out, and their cosignatures
// may be needed. All other peers form the certificate from the same votes.
func (c *Core) pushFinalization(finalization *Certificate) {
	reachable, _ := c.classifyPeers()
	r := c.rounds[finalization.View]
	to := reachable &^ (r.notarize.listSigners(finalization.Digest) | r.finalize.listSigners(finalization.Digest))
	c.sendMessage(to, finalization)
	if held := c.chain.blocks[finalization.Digest]; held != nil {
		c.sendMessage(to, &BackfillBlock{Block: held.block})
	}
}

// isNewCertificate reports whether a certificate on subject would add knowledge.
func (c *Core) isNewCertificate(subject Subject) bool {
	switch subject.Kind {
	case Nullify:
		return subject.View > c.certifiedView || subject.View == c.certifiedView && !slices.Contains(c.term.firstParents, subject.Digest)
	case Notarize:
		_, isKnown := c.findNotarization(subject.View)
		return !isKnown && subject.View > c.finalizedView
	default:
		return subject.View > c.finalizedView
	}
}

func (c *Core) handleCertificate(from protocol.PartyID, certificate *Certificate) {
	if !c.isNewCertificate(certificate.Subject) {
		return
	}
	t := c.getTally(certificate.Subject)
	for _, vote := range certificate.ListVotes() {
		isVerified := t != nil && t.verified.Contains(vote.Signer) && *t.votes[vote.Signer] == vote
		if !isVerified && !c.verifyRelayedVote(from, vote) {
			return
		}
	}
	if certificate.Kind == Finalize {
		// The votes that did not reach this party may not have reached others either.
		c.sendMessage(c.others.Without(from), certificate)
	}
	if certificate.Kind == Nullify && certificate.View == c.certifiedView && c.hasAttributableProposals() {
		// The leader may build on it, and show it to only some parties. An own vote in it has already left this host.
		c.sendImmediately(c.others.Without(from), certificate)
	}
	c.addCertificate(certificate)
}

// addCertificate applies a verified certificate.
func (c *Core) addCertificate(certificate *Certificate) {
	if !c.isNewCertificate(certificate.Subject) {
		return
	}
	for _, vote := range certificate.ListVotes() {
		if vote.Signer == c.self && c.isEvidenceOfLoss(vote.Subject) {
			c.adoptLostVote(vote)
		}
	}
	if certificate.Kind == Finalize && certificate.View <= c.certifiedView {
		c.deferRecord(certificate)
	} else {
		// Every later vote follows this record, so the certificate that admits a vote
		// is durable before the vote is sent.
		c.persistMessage(certificate)
	}
	if GetTerm(certificate.View) <= c.getTerm() {
		c.storeCertificate(certificate)
		return
	}
	requiredSequence := c.findOwnSequence(certificate)
	c.storeCertificate(certificate)
	c.term.unannounced, c.term.requiredSequence, c.term.announcedAt = certificate, requiredSequence, never
}

// findOwnSequence returns the Sequence of the Output that writes this party's vote in certificate,
// or 0 if it has none. The current Output writes certificate itself.
func (c *Core) findOwnSequence(certificate *Certificate) uint64 {
	if !certificate.Signers.Contains(c.self) {
		return 0
	}
	if t := c.getTally(certificate.Subject); t != nil && t.received.Contains(c.self) {
		return t.ownSequence
	}
	return c.voteLog.sequence + 1
}

// storeCertificate updates memory only, for a new or replayed certificate.
func (c *Core) storeCertificate(certificate *Certificate) {
	c.changed = true
	for _, vote := range certificate.ListVotes() {
		c.peers[vote.Signer].recordVote(&vote)
	}
	isNewTerm := GetTerm(certificate.View) > c.getTerm()
	if isNewTerm {
		c.countTermChange()
	}
	if certificate.View > c.certifiedView {
		c.recordFullPipeline()
	}
	switch certificate.Kind {
	case Notarize:
		index, _ := c.findNotarization(certificate.View)
		c.notarizations = slices.Insert(c.notarizations, index, certificate)
	case Finalize:
		c.storeFinalization(certificate)
	}
	if certificate.View > c.certifiedView {
		c.highest, c.certifiedView = certificate, certificate.View
	}
	if isNewTerm {
		c.enterTerm()
	}
	if certificate.Kind == Nullify {
		c.term.firstParents = append(c.term.firstParents, certificate.Digest)
	}
	if c.highest.coversView(c.finalizedView) {
		panic(fmt.Errorf("%w: view %s is both nullified and finalized", protocol.ErrForgedHistory, FormatView(c.finalizedView)))
	}
}

func (c *Core) storeFinalization(finalization *Certificate) {
	view := finalization.View
	c.finalization, c.finalizedView, c.finalizedAt = finalization, view, c.now
	c.notarizations = slices.DeleteFunc(c.notarizations, func(notarization *Certificate) bool { return notarization.View <= view })
	maps.DeleteFunc(c.rounds, func(roundView uint64, _ *round) bool { return roundView <= view })
	maps.DeleteFunc(c.nullifyTallies, func(subject Subject, _ *tally) bool { return subject.ParentView < view })
	c.chain.addFinalization(finalization, c.limits.blockWindow)
}

// listHighestCertificates returns the highest finalization and, if it is a
// different one, the highest certificate.
func (c *Core) listHighestCertificates() []*Certificate {
	var certificates []*Certificate
	if c.finalization != nil {
		certificates = append(certificates, c.finalization)
	}
	if c.certifiedView > c.finalizedView {
		certificates = append(certificates, c.highest)
	}
	return certificates
}

func (c *Core) sendHighestCertificates(to protocol.PartySet) {
	for _, certificate := range c.listHighestCertificates() {
		c.sendMessage(to, certificate)
	}
}
