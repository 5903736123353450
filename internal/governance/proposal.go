package governance

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// Limits of one proposal.
const (
	// MaxProposalSize leaves room for the approvals in one envelope.
	MaxProposalSize     = protocol.MaxEnvelopeSize - 1024
	MaxProposalLifetime = 30 * 24 * time.Hour
	MaxOperations       = 256
	// MaxProposalKeys bounds the key IDs of all operations together.
	MaxProposalKeys = 4 * MaxOperationKeys
)

const (
	proposalVersion    = 1
	nonceSize          = 16
	proposalHeaderSize = 1 + sha256.Size + nonceSize + 8 + 8
	// maxTimestampMS is the end of the year 9999.
	maxTimestampMS = 253402300799999
)

// Proposal is a list of operations that take effect together or not at all. It
// is immutable, and comes from NewProposal or ParseProposal.
//
// The encoding is version (1), cluster ID (32), a random nonce (16), created_ms
// (8), expiry_ms (8) and the operations.
type Proposal struct {
	Bytes []byte
	// Digest is the SHA-256 hash of Bytes, and the proposal's ID.
	Digest     protocol.Digest
	ClusterID  protocol.Digest
	CreatedMS  uint64
	ExpiryMS   uint64
	Operations []Operation
	// ActivatedVersion is the block version of its KindActivateRules operation, or 0.
	ActivatedVersion uint8
}

// NewProposal returns a unique proposal for the cluster, created now.
func NewProposal(membership *protocol.Membership, expiry time.Time, operations ...Operation) (*Proposal, error) {
	return NewProposalAt(membership, time.Now(), expiry, operations...)
}

// NewProposalAt is NewProposal with an explicit creation time.
func NewProposalAt(membership *protocol.Membership, created, expiry time.Time, operations ...Operation) (*Proposal, error) {
	clusterID := membership.ClusterID()
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	var builder cryptobyte.Builder
	builder.AddUint8(proposalVersion)
	builder.AddBytes(clusterID[:])
	builder.AddBytes(nonce[:])
	builder.AddUint64(uint64(created.UnixMilli()))
	builder.AddUint64(uint64(expiry.UnixMilli()))
	for i := range operations {
		operations[i].marshalFields(&builder)
	}
	data, err := builder.Bytes()
	if err != nil {
		return nil, fmt.Errorf("proposal has an oversized ID or key list: %w", err)
	}
	return ParseProposal(data)
}

// ParseProposal checks the format and limits of data, which the caller must not
// modify afterwards.
func ParseProposal(data []byte) (*Proposal, error) {
	proposal, err := parseHeader(data)
	if err == nil {
		err = proposal.parseOperations()
	}
	if err != nil {
		return nil, err
	}
	return proposal, nil
}

// parseHeader returns a proposal without its operations.
func parseHeader(data []byte) (*Proposal, error) {
	if len(data) > MaxProposalSize {
		return nil, fmt.Errorf("proposal has %d bytes, the limit is %d", len(data), MaxProposalSize)
	}
	proposal := &Proposal{Bytes: data, Digest: sha256.Sum256(data)}
	input := cryptobyte.String(data)
	var version uint8
	if !input.ReadUint8(&version) || !input.CopyBytes(proposal.ClusterID[:]) || !input.Skip(nonceSize) ||
		!input.ReadUint64(&proposal.CreatedMS) || !input.ReadUint64(&proposal.ExpiryMS) {
		return nil, errors.New("proposal is truncated")
	}
	if version != proposalVersion {
		return nil, fmt.Errorf("proposal has version %d, expected %d", version, proposalVersion)
	}
	if proposal.ExpiryMS <= proposal.CreatedMS || proposal.ExpiryMS > maxTimestampMS ||
		proposal.ExpiryMS-proposal.CreatedMS > uint64(MaxProposalLifetime.Milliseconds()) {
		return nil, fmt.Errorf("proposal expires at %s, expected a time within %s after its creation at %s",
			formatTime(proposal.ExpiryMS), MaxProposalLifetime, formatTime(proposal.CreatedMS))
	}
	return proposal, nil
}

// parseOperations expands key ranges, so its cost can far exceed the size of the proposal.
func (p *Proposal) parseOperations() error {
	input := cryptobyte.String(p.Bytes[proposalHeaderSize:])
	if input.Empty() {
		return errors.New("proposal has no operation")
	}
	for keyCount := 0; !input.Empty(); {
		operation, err := parseOperation(&input)
		if err != nil {
			return fmt.Errorf("operation %d: %w", len(p.Operations)+1, err)
		}
		if operation.Kind == KindPrecondition && (len(p.Operations) == 0 || !input.Empty()) {
			return fmt.Errorf("operation %d is a precondition, which must follow all other operations", len(p.Operations)+1)
		}
		if operation.Kind == KindActivateRules {
			if len(p.Operations) > 0 || !input.Empty() {
				return fmt.Errorf("operation %d is %s, which must be the only operation of its proposal", len(p.Operations)+1, operation.Kind)
			}
			p.ActivatedVersion = operation.RulesVersion
		}
		p.Operations = append(p.Operations, operation)
		keyCount += len(operation.keyIDs)
		if keyCount > MaxProposalKeys || len(p.Operations) > MaxOperations {
			return fmt.Errorf("proposal has more than %d operations or names more than %d keys", MaxOperations, MaxProposalKeys)
		}
	}
	return nil
}

// GetQuorum returns the number of approvals that the proposal needs at least:
// the largest quorum among its operations.
func (p *Proposal) GetQuorum() int {
	quorum := 0
	for i := range p.Operations {
		quorum = max(quorum, kindSpecs[p.Operations[i].Kind].quorum)
	}
	return quorum
}

// ListCreatedKeys returns the IDs of the independent keys that the proposal creates.
func (p *Proposal) ListCreatedKeys() []string { return p.listNames(KindCreateKeys) }

// ListCreatedNamespaces returns PREFIX* of each namespace that the proposal creates.
func (p *Proposal) ListCreatedNamespaces() []string { return p.listNames(KindCreateNamespace) }

func (p *Proposal) listNames(kind Kind) (names []string) {
	for i := range p.Operations {
		if p.Operations[i].Kind == kind {
			names = append(names, p.Operations[i].keyIDs...)
		}
	}
	return names
}

// CheckCluster returns an error unless the proposal is for membership's cluster.
func (p *Proposal) CheckCluster(membership *protocol.Membership) error {
	if clusterID := membership.ClusterID(); p.ClusterID != clusterID {
		return fmt.Errorf("proposal is for cluster %s, but %s is cluster %s", p.ClusterID, membership.Origin, clusterID)
	}
	return nil
}

// CheckExpiry returns an error if the proposal has expired at timestampMS.
func (p *Proposal) CheckExpiry(timestampMS uint64) error {
	if timestampMS > p.ExpiryMS {
		return fmt.Errorf("proposal expired at %s", formatTime(p.ExpiryMS))
	}
	return nil
}

func formatTime(timestampMS uint64) string {
	return time.UnixMilli(int64(timestampMS)).UTC().Format(time.RFC3339)
}
