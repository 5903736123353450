package consensus

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

const (
	voteContext        = "custody/vote/v1"
	attestationContext = "custody/attestation/v1"
	maxSubjectSize     = 1 + 8 + 32 + 8
)

// VoteKind is one of the three votes of Simplex.
type VoteKind uint8

// The kinds of vote, and of the certificate that five equal votes form.
const (
	Notarize VoteKind = iota
	Nullify
	Finalize

	voteKindCount = 3
)

// String returns the name of the vote.
func (k VoteKind) String() string {
	return [voteKindCount]string{"notarize", "nullify", "finalize"}[k]
}

// Signature is an Ed25519 signature by a party's ReplicaKey.
type Signature [ed25519.SignatureSize]byte

// Subject is the statement that a vote signs. A Notarize or Finalize vote is for
// the block with Digest in View. A Nullify vote covers every view between the
// block with Digest in ParentView and View, which is slot 0 of a later term.
type Subject struct {
	Kind   VoteKind
	View   uint64
	Digest protocol.Digest
	// ParentView is zero, and is not encoded, unless Kind is Nullify.
	ParentView uint64
}

func (s Subject) appendTo(data []byte) []byte {
	data = append(binary.BigEndian.AppendUint64(append(data, byte(s.Kind)), s.View), s.Digest[:]...)
	if s.Kind == Nullify {
		data = binary.BigEndian.AppendUint64(data, s.ParentView)
	}
	return data
}

// coversView reports whether s nullifies view.
func (s Subject) coversView(view uint64) bool {
	return s.Kind == Nullify && s.ParentView < view && view < s.View
}

// getFirstView returns the lowest view that s is about.
func (s Subject) getFirstView() uint64 {
	if s.Kind == Nullify {
		return s.ParentView + 1
	}
	return s.View
}

// Vote is one party's signature on a Subject.
type Vote struct {
	Subject
	Signer    protocol.PartyID
	Signature Signature
}

// Certificate is a notarization, nullification or finalization: the votes of
// exactly five parties on one Subject.
type Certificate struct {
	Subject
	Signers protocol.PartySet
	// Signatures is in ascending order of signer.
	Signatures [protocol.Quorum]Signature
}

// ListVotes returns the votes in c, which must have exactly five Signers.
func (c *Certificate) ListVotes() (votes [protocol.Quorum]Vote) {
	count := 0
	for id := protocol.PartyID(1); id <= protocol.PartyCount; id++ {
		if c.Signers.Contains(id) {
			votes[count] = Vote{Subject: c.Subject, Signer: id, Signature: c.Signatures[count]}
			count++
		}
	}
	return votes
}

// SignVote returns signer's vote on subject in the given cluster.
func SignVote(clusterID protocol.Digest, signer protocol.PartyID, key ed25519.PrivateKey, subject Subject) *Vote {
	return &Vote{Subject: subject, Signer: signer, Signature: Signature(ed25519.Sign(key, buildVoteInput(clusterID, subject)))}
}

func buildVoteInput(clusterID protocol.Digest, subject Subject) []byte {
	return protocol.BuildSigningInput(voteContext, clusterID, subject.appendTo(make([]byte, 0, maxSubjectSize)))
}

func buildAttestationInput(clusterID protocol.Digest, subject Subject) []byte {
	return protocol.BuildSigningInput(attestationContext, clusterID, subject.appendTo(make([]byte, 0, maxSubjectSize)))
}

// VerifyFinalization checks that certificate is a finalization of block by the
// members of its epoch, which is that of membership or an earlier one.
func VerifyFinalization(membership *protocol.Membership, block *protocol.Block, certificate []byte) error {
	finalization, err := parseFinalization(block, certificate)
	if err != nil {
		return err
	}
	for membership.Epoch > 0 && block.Height <= membership.Switch.Height {
		membership = membership.Previous
	}
	scheme := ed25519Scheme{membership: membership, clusterID: membership.ComputeEpochID()}
	for _, vote := range finalization.ListVotes() {
		if !scheme.verifyVote(vote) {
			return fmt.Errorf("finalization of view %s has an invalid signature of %s", FormatView(block.View), vote.Signer)
		}
	}
	return nil
}

// parseFinalization checks everything except the signatures.
func parseFinalization(block *protocol.Block, data []byte) (*Certificate, error) {
	message, err := ParseMessage(data)
	if err != nil {
		return nil, fmt.Errorf("finalization of height %d: %w", block.Height, err)
	}
	certificate, ok := message.(*Certificate)
	if !ok || certificate.Subject != (Subject{Kind: Finalize, View: block.View, Digest: block.ComputeDigest()}) {
		return nil, fmt.Errorf("certificate is not a finalization of the block with height %d and view %s", block.Height, FormatView(block.View))
	}
	return certificate, nil
}

// signatureScheme signs as one party and verifies the votes of all parties.
type signatureScheme interface {
	signVote(subject Subject) *Vote
	verifyVote(vote Vote) bool
	// An attestation is a leader's signature on the subject of its proposal. It is valid as no vote.
	signAttestation(subject Subject) Signature
	verifyAttestation(subject Subject, signature Signature) bool
}

type ed25519Scheme struct {
	membership *protocol.Membership
	clusterID  protocol.Digest
	self       protocol.PartyID
	privateKey ed25519.PrivateKey
}

func (s *ed25519Scheme) signVote(subject Subject) *Vote {
	return SignVote(s.clusterID, s.self, s.privateKey, subject)
}

func (s *ed25519Scheme) verifyVote(vote Vote) bool {
	return curve.VerifyWithTable(s.membership.GetParty(vote.Signer).ReplicaKey, buildVoteInput(s.clusterID, vote.Subject), vote.Signature[:])
}

func (s *ed25519Scheme) signAttestation(subject Subject) Signature {
	return Signature(ed25519.Sign(s.privateKey, buildAttestationInput(s.clusterID, subject)))
}

func (s *ed25519Scheme) verifyAttestation(subject Subject, signature Signature) bool {
	return curve.VerifyWithTable(s.membership.GetParty(GetLeader(subject.View)).ReplicaKey, buildAttestationInput(s.clusterID, subject), signature[:])
}
