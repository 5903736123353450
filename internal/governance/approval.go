package governance

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

const approvalContext = "custody/approval/v1"

// Approval is one operator's signature of a proposal.
type Approval struct {
	Party     protocol.PartyID
	Signature [ed25519.SignatureSize]byte
}

// Approve signs the proposal with the operator key of party, unconditionally.
// For a proposal of somebody else, use CheckAndApprove.
func (p *Proposal) Approve(party protocol.PartyID, operatorKey ed25519.PrivateKey) Approval {
	signature := ed25519.Sign(operatorKey, protocol.BuildSigningInput(approvalContext, p.ClusterID, p.Digest[:]))
	return Approval{Party: party, Signature: [ed25519.SignatureSize]byte(signature)}
}

// CheckAndApprove approves the proposal as the party that owns operatorKey. It
// refuses a creation time after now: such a proposal could lift a freeze that
// has not happened yet.
func (p *Proposal) CheckAndApprove(membership *protocol.Membership, operatorKey ed25519.PrivateKey, now time.Time) (Approval, error) {
	nowMS := uint64(now.UnixMilli())
	if err := errors.Join(p.CheckCluster(membership), p.CheckExpiry(nowMS)); err != nil {
		return Approval{}, err
	}
	if p.CreatedMS > nowMS {
		return Approval{}, fmt.Errorf("proposal has creation time %s, which is after the local time %s", formatTime(p.CreatedMS), formatTime(nowMS))
	}
	for _, party := range protocol.AllParties.ListMembers() {
		if membership.GetParty(party).OperatorKey.Equal(operatorKey.Public()) {
			return p.Approve(party, operatorKey), nil
		}
	}
	return Approval{}, fmt.Errorf("private key is not the operator key of any party of %s", membership.Origin)
}

// Verify returns an error unless the approval is valid for the proposal with
// the given digest in membership's cluster.
func (a *Approval) Verify(membership *protocol.Membership, proposalDigest protocol.Digest) error {
	if !a.Party.IsValid() || !a.isSignedBy(membership.GetParty(a.Party).OperatorKey, membership, proposalDigest) {
		return fmt.Errorf("approval of %s is not valid for proposal %s in cluster %s", a.Party, proposalDigest, membership.Origin)
	}
	return nil
}

// IsRetired reports whether the approval is valid in an earlier epoch, but not in that of membership.
func (a *Approval) IsRetired(membership *protocol.Membership, proposalDigest protocol.Digest) bool {
	if a.Verify(membership, proposalDigest) == nil {
		return false
	}
	for earlier := membership.Previous; earlier != nil; earlier = earlier.Previous {
		if a.Verify(earlier, proposalDigest) == nil {
			return true
		}
	}
	return false
}

func (a *Approval) isSignedBy(key ed25519.PublicKey, membership *protocol.Membership, proposalDigest protocol.Digest) bool {
	return ed25519.Verify(key, protocol.BuildSigningInput(approvalContext, membership.ClusterID(), proposalDigest[:]), a.Signature[:])
}

// appendApprovals writes a count (1), then party (1) and signature (64) of each.
func appendApprovals(data []byte, approvals []Approval) []byte {
	data = append(data, byte(len(approvals)))
	for i := range approvals {
		data = append(append(data, byte(approvals[i].Party)), approvals[i].Signature[:]...)
	}
	return data
}

func parseApprovals(input *cryptobyte.String) ([]Approval, error) {
	var count uint8
	if !input.ReadUint8(&count) || count > protocol.PartyCount {
		return nil, fmt.Errorf("approval count is missing or above %d", protocol.PartyCount)
	}
	approvals := make([]Approval, count)
	for i := range approvals {
		if !input.ReadUint8((*uint8)(&approvals[i].Party)) || !input.CopyBytes(approvals[i].Signature[:]) {
			return nil, fmt.Errorf("approval %d is truncated", i+1)
		}
	}
	return approvals, nil
}

// ApprovedProposal is a proposal of one cluster with a quorum of verified
// approvals. Only VerifyApprovals and ParseBody create one.
type ApprovedProposal struct {
	*Proposal
	approvals []Approval
}

// CanWiden reports whether the proposal has enough approvals to add authority.
func (p *ApprovedProposal) CanWiden() bool { return len(p.approvals) >= protocol.Quorum }

// VerifyApprovals checks that the approvals are valid, from distinct parties and
// a quorum for the encoded proposal, or that they are a submitter's own revocation.
func VerifyApprovals(membership *protocol.Membership, proposalBytes []byte, approvals []Approval) (*ApprovedProposal, error) {
	return verifyApprovals(membership, proposalBytes, approvals, nil)
}

// verifyApprovals leaves out the operations, and so does not compare the approvals with their quorum, if isDecided reports true.
func verifyApprovals(membership *protocol.Membership, proposalBytes []byte, approvals []Approval, isDecided func(*ApprovedProposal) bool) (*ApprovedProposal, error) {
	if len(approvals) == 1 && approvals[0].Party == submitterParty {
		return verifySelfRevocation(membership, proposalBytes, approvals[0])
	}
	// Parsing expands key ranges, so it is done only for authenticated input.
	if len(approvals) < protocol.WeakQuorum {
		return nil, fmt.Errorf("proposal has %d approvals, and no operation needs fewer than %d", len(approvals), protocol.WeakQuorum)
	}
	digest := sha256.Sum256(proposalBytes)
	var approvers protocol.PartySet
	for i := range approvals {
		if approvers.Contains(approvals[i].Party) {
			return nil, fmt.Errorf("proposal has two approvals of %s", approvals[i].Party)
		}
		if err := approvals[i].Verify(membership, digest); err != nil {
			return nil, err
		}
		approvers = approvers.With(approvals[i].Party)
	}
	proposal, err := parseHeader(proposalBytes)
	if err != nil {
		return nil, err
	}
	if err := proposal.CheckCluster(membership); err != nil {
		return nil, err
	}
	approved := &ApprovedProposal{Proposal: proposal, approvals: approvals}
	if isDecided != nil && isDecided(approved) {
		return approved, nil
	}
	if err := proposal.parseOperations(); err != nil {
		return nil, err
	}
	if len(approvals) < proposal.GetQuorum() {
		return nil, fmt.Errorf("proposal has %d approvals (%s), and needs %d", len(approvals), approvers, proposal.GetQuorum())
	}
	return approved, nil
}

// MarshalBody returns the body of a KindGovernance envelope: the approvals, then
// the proposal.
func MarshalBody(proposal *Proposal, approvals []Approval) []byte {
	return append(appendApprovals(nil, approvals), proposal.Bytes...)
}

// HashProposalOfBody returns the ID of the proposal in the output of MarshalBody, and verifies nothing.
func HashProposalOfBody(body []byte) (digest protocol.Digest, approvalCount int, err error) {
	input := cryptobyte.String(body)
	approvals, err := parseApprovals(&input)
	return sha256.Sum256(input), len(approvals), err
}

// ParseBody decodes the output of MarshalBody and verifies its approvals. The
// result aliases body. isDecided, unless nil, sees the operators' proposal before its operations are parsed. If
// it reports true, the result has none: anybody can replay a proposal, whose key ranges can take megabytes.
func ParseBody(membership *protocol.Membership, body []byte, isDecided func(*ApprovedProposal) bool) (*ApprovedProposal, error) {
	input := cryptobyte.String(body)
	approvals, err := parseApprovals(&input)
	if err != nil {
		return nil, err
	}
	return verifyApprovals(membership, input, approvals, isDecided)
}
