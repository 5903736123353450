package governance

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// submitterParty is the Party of an Approval that a submitter signed.
const submitterParty = 0

// NewSelfRevocation returns the proposal by which the holder of key revokes its
// submitter, and the only approval that it needs.
func NewSelfRevocation(membership *protocol.Membership, now time.Time, submitterID string, key ed25519.PrivateKey) (*Proposal, []Approval, error) {
	operation := Operation{Kind: KindRevokeSelf, SubmitterID: submitterID, PublicKey: key.Public().(ed25519.PublicKey)}
	proposal, err := NewProposalAt(membership, now, now.Add(MaxProposalLifetime), operation)
	if err != nil {
		return nil, nil, err
	}
	return proposal, []Approval{proposal.Approve(submitterParty, key)}, nil
}

// verifySelfRevocation checks that the public key in the proposal's only operation
// signed it. State.CheckSelfRevocation ties that key to the submitter.
func verifySelfRevocation(membership *protocol.Membership, data []byte, approval Approval) (*ApprovedProposal, error) {
	// Anybody can send this input, so its size must rule out key ranges before it is parsed.
	const sizeWithoutID = proposalHeaderSize + 1 + 1 + 1 + ed25519.PublicKeySize + 3
	if len(data) < sizeWithoutID || Kind(data[proposalHeaderSize]) != KindRevokeSelf || len(data) != sizeWithoutID+int(data[proposalHeaderSize+1]) {
		return nil, errors.New("a submitter can approve only its own revocation")
	}
	proposal, err := ParseProposal(data)
	if err != nil {
		return nil, err
	}
	if err := proposal.CheckCluster(membership); err != nil {
		return nil, err
	}
	if !approval.isSignedBy(proposal.Operations[0].PublicKey, membership, proposal.Digest) {
		return nil, errors.New("revocation is not signed by the public key that it names")
	}
	return &ApprovedProposal{Proposal: proposal, approvals: []Approval{approval}}, nil
}

// IsSelfRevocation reports whether a submitter has approved the proposal, and no operator.
func (p *ApprovedProposal) IsSelfRevocation() bool { return len(p.approvals) == 1 }

// CheckSelfRevocation returns an error if proposal is a self-revocation that the
// current key of an unrevoked submitter did not sign.
func (s *State) CheckSelfRevocation(proposal *ApprovedProposal) error {
	if !proposal.IsSelfRevocation() {
		return nil
	}
	operation := &proposal.Operations[0]
	switch submitter := s.submitters[operation.SubmitterID]; {
	case submitter == nil || !submitter.PublicKey.Equal(operation.PublicKey):
		return fmt.Errorf("revocation is not signed by the current key of submitter %q", operation.SubmitterID)
	case submitter.Revoked && !s.applied[proposal.Digest]:
		return fmt.Errorf("submitter %q is already revoked", operation.SubmitterID)
	}
	return nil
}
