// Package approval lets an approver consent to many payouts with one signature.
//
// The approver signs the cluster's ID, an expiry, and the size and root of the RFC 6962 tree
// whose leaves are the payout messages. A message contains its request ID, so an approval
// lets each payout be logged at most once. An Approval has that signature and the leaf
// hashes, from which anybody can prove any subset of the payouts.
//
// An envelope carries such proofs for its own requests in a section, which section.go
// describes. The replicas therefore keep no pending payouts or approvals, and an approval
// stays valid however its payouts are divided among envelopes. This package says who has signed
// what. Package governance decides whether that is a quorum.
package approval

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	// MaxLifetime bounds the expiry minus the time of the block that uses an approval.
	MaxLifetime = 72 * time.Hour
	// MaxPayouts bounds the leaves of one approval.
	MaxPayouts = 1 << leafIndexBits
	// MaxPerRequest bounds the approvals that come with one request.
	MaxPerRequest = 16

	leafIndexBits  = 24
	signingContext = "custody/payout-approval/v1"
)

// PublicKey is the Ed25519 key of an approver.
type PublicKey [ed25519.PublicKeySize]byte

// String returns the key as approver.pub has it.
func (k PublicKey) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// signature is one approver's consent to a tree.
type signature struct {
	approver PublicKey
	expiryMS uint64
	value    [ed25519.SignatureSize]byte
}

// treeHead is what a signature says about its tree.
type treeHead struct {
	size uint32
	root [32]byte
}

func buildSigningInput(clusterID protocol.Digest, expiryMS uint64, head treeHead) []byte {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, expiryMS), head.size)
	return protocol.BuildSigningInput(signingContext, clusterID, append(payload, head.root[:]...))
}

func (s *signature) isCurrent(timestampMS uint64) bool {
	return timestampMS <= s.expiryMS && s.expiryMS-timestampMS <= uint64(MaxLifetime.Milliseconds())
}

// checkTime does not put timestampMS into its error, which is therefore the same in every block.
func (s *signature) checkTime(timestampMS uint64) error {
	switch {
	case s.isCurrent(timestampMS):
		return nil
	case s.expiryMS < timestampMS:
		return fmt.Errorf("the approval of %s expired at %s", s.approver, time.UnixMilli(int64(s.expiryMS)).UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("the approval of %s expires more than %.0f hours ahead", s.approver, MaxLifetime.Hours())
}

func (s *signature) describeMismatch() error {
	return fmt.Errorf("the approval of %s has a signature that is invalid for this cluster and these payouts", s.approver)
}

// Approval is one approver's signature of a Tree. It is immutable. Its JSON form is in json.go.
type Approval struct {
	clusterID protocol.Digest
	signature
	tree *Tree
}

// Sign approves the payouts of tree until expiry, which it rounds down to a second. The parties
// accept the result only within MaxLifetime before that.
func Sign(key ed25519.PrivateKey, clusterID protocol.Digest, expiry time.Time, tree *Tree) *Approval {
	approval := &Approval{clusterID: clusterID, tree: tree}
	approval.approver, approval.expiryMS = PublicKey(key.Public().(ed25519.PublicKey)), uint64(expiry.Unix())*1000
	copy(approval.value[:], ed25519.Sign(key, buildSigningInput(clusterID, approval.expiryMS, tree.treeHead)))
	return approval
}

// GetClusterID returns the cluster that the approval claims to be for.
func (a *Approval) GetClusterID() protocol.Digest { return a.clusterID }

// GetApprover returns the key that the approval claims to be signed with.
func (a *Approval) GetApprover() PublicKey { return a.approver }

// GetExpiry returns the last block time at which the approval counts.
func (a *Approval) GetExpiry() time.Time { return time.UnixMilli(int64(a.expiryMS)).UTC() }

// GetTree returns the approved payouts, as far as this copy of the approval knows them.
func (a *Approval) GetTree() *Tree { return a.tree }

// Verify checks what the parties check, except that the approver belongs to a payout's owner.
func (a *Approval) Verify(clusterID protocol.Digest, now time.Time) error {
	switch {
	case a.clusterID != clusterID:
		return fmt.Errorf("the approval of %s is for the cluster %x, expected %x", a.approver, a.clusterID[:], clusterID[:])
	case !ed25519.Verify(a.approver[:], buildSigningInput(clusterID, a.expiryMS, a.tree.treeHead), a.value[:]):
		return a.describeMismatch()
	}
	return a.checkTime(uint64(now.UnixMilli()))
}

// CoversMessage reports whether this copy of the approval can prove message.
func (a *Approval) CoversMessage(message []byte) bool {
	_, isCovered := a.tree.findLeaf(HashMessage(message))
	return isCovered
}

// NarrowTo returns a copy that covers only messages, or nil if a covers none of them. It has 32 bytes
// for each of them, and at most 1.5 KiB more if they are consecutive leaves.
func (a *Approval) NarrowTo(messages [][]byte) *Approval {
	tree := a.tree.pruneTo(messages)
	if tree == nil {
		return nil
	}
	return &Approval{clusterID: a.clusterID, signature: a.signature, tree: tree}
}
