package consensus

import (
	"fmt"
	"maps"

	"github.com/purlane/custody/internal/protocol"
)

// viewWindow is the largest distance from the current view at which votes and
// proposals are kept. Certificates are accepted at any distance.
const viewWindow = 8

// round holds what is known about one view.
type round struct {
	tallies [voteKindCount]tally
	// proposal is the leader's first one.
	proposal   *heldBlock
	proposedAt instant
	// enteredAt is zero if this party has not been in the view.
	enteredAt   instant
	notarizedAt instant
}

// tally holds each party's first vote of one kind in one view. Signatures are
// verified only when five votes agree, and each at most once.
type tally struct {
	votes                       [protocol.PartyCount + 1]*Vote
	received, verified, invalid protocol.PartySet
	certificate                 *Certificate
}

func (c *Core) getRound(view uint64) *round {
	r := c.rounds[view]
	if r == nil {
		r = new(round)
		c.rounds[view] = r
	}
	return r
}

func (c *Core) findCertificate(kind VoteKind, view uint64) *Certificate {
	if r := c.rounds[view]; r != nil {
		return r.tallies[kind].certificate
	}
	return nil
}

func (c *Core) isInWindow(view uint64) bool {
	return view > c.finalizedView && view <= c.view+viewWindow && view+viewWindow >= c.view
}

func (c *Core) handleVote(from protocol.PartyID, vote *Vote) {
	if vote.Signer != from {
		return
	}
	c.peers[from].recordVote(vote)
	if c.isInWindow(vote.View) {
		c.countVote(vote)
	}
}

// countVote adds vote to its tally and forms a certificate if possible.
func (c *Core) countVote(vote *Vote) {
	t := &c.getRound(vote.View).tallies[vote.Kind]
	if t.certificate != nil || t.received.Contains(vote.Signer) {
		return
	}
	t.votes[vote.Signer], t.received = vote, t.received.With(vote.Signer)
	if vote.Signer == c.self {
		t.verified = t.verified.With(c.self)
	}
	c.changed = c.changed || vote.Kind == Nullify

	var signers protocol.PartySet
	for _, other := range t.votes {
		if other != nil && other.Digest == vote.Digest && !t.invalid.Contains(other.Signer) {
			signers = signers.With(other.Signer)
		}
	}
	// The count grows by one vote at a time, so it is never above five here.
	if signers.Count() < protocol.Quorum {
		return
	}
	certificate := &Certificate{Subject: vote.Subject, Signers: signers}
	for i, signer := range signers.Members() {
		if !t.verified.Contains(signer) && !c.scheme.verifyVote(*t.votes[signer]) {
			t.invalid = t.invalid.With(signer)
			return
		}
		t.verified = t.verified.With(signer)
		certificate.Signatures[i] = t.votes[signer].Signature
	}
	c.addCertificate(certificate, 0)
}

// isNewCertificate reports whether a certificate on subject would add knowledge.
func (c *Core) isNewCertificate(subject Subject) bool {
	return subject.View > c.finalizedView && c.findCertificate(subject.Kind, subject.View) == nil
}

func (c *Core) handleCertificate(from protocol.PartyID, certificate *Certificate) {
	if !c.isNewCertificate(certificate.Subject) {
		return
	}
	for _, vote := range certificate.ListVotes() {
		if !c.isVerified(vote) && !c.verifyRelayedVote(from, vote) {
			return
		}
	}
	c.addCertificate(certificate, protocol.NewPartySet(from))
}

func (c *Core) isVerified(vote Vote) bool {
	r := c.rounds[vote.View]
	return r != nil && r.tallies[vote.Kind].verified.Contains(vote.Signer) && *r.tallies[vote.Kind].votes[vote.Signer] == vote
}

// addCertificate applies a verified certificate. The holders need no copy.
func (c *Core) addCertificate(certificate *Certificate, holders protocol.PartySet) {
	if !c.isNewCertificate(certificate.Subject) {
		return
	}
	for _, vote := range certificate.ListVotes() {
		if vote.Signer == c.self && c.isEvidenceOfLoss(vote.Subject) {
			c.adoptLostVote(vote)
		}
	}
	endsView := certificate.View >= c.view
	if endsView || certificate.Kind != Finalize {
		// Every later vote follows this record, so this party signs in a view only
		// after a certificate for the previous view is durable.
		c.persistMessage(certificate)
	} else {
		c.deferRecord(certificate)
	}
	if endsView || certificate.Kind == Finalize {
		c.sendMessage(c.others&^holders, certificate)
	}
	if certificate.View == c.view {
		c.assessLeader(certificate.Kind)
	}
	if certificate.Kind == Finalize {
		c.relaxTimeouts()
	}
	c.storeCertificate(certificate)
	if endsView && certificate.Kind == Notarize && c.mayVote(certificate.View) {
		c.castVote(Subject{Kind: Finalize, View: certificate.View, Digest: certificate.Digest})
	}
}

// storeCertificate updates memory only, for a new or replayed certificate.
func (c *Core) storeCertificate(certificate *Certificate) {
	c.changed = true
	for _, vote := range certificate.ListVotes() {
		c.peers[vote.Signer].recordVote(&vote)
	}
	r := c.getRound(certificate.View)
	r.tallies[certificate.Kind].certificate = certificate
	if certificate.View >= c.view {
		c.highest = certificate
		c.enterView(certificate.View + 1)
	}
	switch certificate.Kind {
	case Notarize:
		r.notarizedAt = c.now
	case Finalize:
		if r.tallies[Nullify].certificate != nil {
			panic(fmt.Sprintf("consensus: view %d is both nullified and finalized", certificate.View))
		}
		c.finalization, c.finalizedView, c.finalizedAt = certificate, certificate.View, c.now
		maps.DeleteFunc(c.rounds, func(view uint64, _ *round) bool { return view <= c.finalizedView })
		c.chain.addFinalization(certificate, c.limits.blockWindow)
	}
}

func (c *Core) findOwnVote(kind VoteKind, view uint64) *Vote {
	if votes := c.ownVotes[view]; votes != nil {
		return votes[kind]
	}
	return nil
}

func (c *Core) storeOwnVote(vote *Vote) {
	if c.ownVotes[vote.View] == nil {
		c.ownVotes[vote.View] = new([voteKindCount]*Vote)
	}
	c.ownVotes[vote.View][vote.Kind] = vote
}

// castVote is the only place that signs. It does nothing if this party has cast
// the same kind of vote in the view, or if that would make it vote both Nullify
// and Finalize.
func (c *Core) castVote(subject Subject) {
	if c.findOwnVote(subject.Kind, subject.View) != nil ||
		subject.Kind == Finalize && c.findOwnVote(Nullify, subject.View) != nil ||
		subject.Kind == Nullify && c.findOwnVote(Finalize, subject.View) != nil {
		return
	}
	vote := c.scheme.signVote(subject)
	if subject.Kind == Notarize {
		// The voters' logs may hold the only copies of a notarized block.
		held := c.chain.blocks[subject.Digest]
		held.voted = true
		c.persistMessage(&BackfillBlock{Block: held.block})
	}
	c.storeOwnVote(vote)
	c.persistMessage(vote)
	c.sendOwnVote(c.others, vote)
	if subject.View == c.view {
		c.current.resendAt = c.scheduleAfter(c.getBaseTimeout())
	}
	c.countVote(vote)
}

// sendOwnVote sends a leader's Notarize vote as a Proposal, and others as they are.
func (c *Core) sendOwnVote(to protocol.PartySet, vote *Vote) {
	if held := c.chain.blocks[vote.Digest]; vote.Kind == Notarize && GetLeader(vote.View) == c.self && held != nil {
		c.sendMessage(to, &Proposal{Signature: vote.Signature, Block: held.block})
		return
	}
	c.sendMessage(to, vote)
}

// resendVotes repeats the stored votes that can still complete a certificate.
// It signs nothing.
func (c *Core) resendVotes(to protocol.PartySet) {
	if vote := c.findOwnVote(Finalize, c.view-1); vote != nil && vote.View > c.finalizedView {
		c.sendOwnVote(to, vote)
	}
	for kind := range VoteKind(voteKindCount) {
		if vote := c.findOwnVote(kind, c.view); vote != nil {
			c.sendOwnVote(to, vote)
		}
	}
}

// listHighestCertificates returns the highest finalization and, if it is a
// different one, the certificate that admitted this party to its view.
func (c *Core) listHighestCertificates() []*Certificate {
	var certificates []*Certificate
	if c.finalization != nil {
		certificates = append(certificates, c.finalization)
	}
	if c.highest != nil && c.highest.View > c.finalizedView {
		certificates = append(certificates, c.highest)
	}
	return certificates
}

func (c *Core) sendHighestCertificates(to protocol.PartySet) {
	for _, certificate := range c.listHighestCertificates() {
		c.sendMessage(to, certificate)
	}
}
