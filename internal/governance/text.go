package governance

import (
	"bytes"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

const (
	proposalPEMType = "CUSTODY PROPOSAL"
	approvalPEMType = "CUSTODY APPROVAL"
	// approvalFileVersion precedes the approval list in an approval file.
	approvalFileVersion = 1
)

// MarshalPEM returns the content of a proposal file.
func (p *Proposal) MarshalPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: proposalPEMType, Bytes: p.Bytes})
}

// MarshalPEM returns the content of an approval file.
func (a *Approval) MarshalPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: approvalPEMType, Bytes: appendApprovals([]byte{approvalFileVersion}, []Approval{*a})})
}

// ParseProposalPEM decodes a proposal file.
func ParseProposalPEM(text []byte) (*Proposal, error) {
	data, err := decodePEM(text, proposalPEMType)
	if err != nil {
		return nil, err
	}
	return ParseProposal(data)
}

// ParseApprovalPEM decodes an approval file. It does not verify the signature.
func ParseApprovalPEM(text []byte) (Approval, error) {
	data, err := decodePEM(text, approvalPEMType)
	if err != nil {
		return Approval{}, err
	}
	input := cryptobyte.String(data)
	var version uint8
	if !input.ReadUint8(&version) || version != approvalFileVersion {
		return Approval{}, fmt.Errorf("approval has version %d, expected %d", version, approvalFileVersion)
	}
	approvals, err := parseApprovals(&input)
	if err != nil {
		return Approval{}, err
	}
	if len(approvals) != 1 || !input.Empty() {
		return Approval{}, fmt.Errorf("file has %d approvals and %d trailing bytes, expected 1 and 0", len(approvals), len(input))
	}
	return approvals[0], nil
}

func decodePEM(text []byte, blockType string) ([]byte, error) {
	block, rest := pem.Decode(text)
	if block == nil || block.Type != blockType || len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("expected exactly one PEM block of type %q", blockType)
	}
	return block.Bytes, nil
}

// Describe returns everything that an approval of the proposal covers, in
// readable form. The caller must have checked that it is for genesis's cluster.
func (p *Proposal) Describe(genesis *protocol.Genesis) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Proposal  %s\nCluster   %s\nCreated   %s\nExpires   %s\nQuorum    %d of %d operators\n",
		p.Digest, genesis.Origin, formatTime(p.CreatedMS), formatTime(p.ExpiryMS), p.GetQuorum(), protocol.PartyCount)
	for i := range p.Operations {
		operation := &p.Operations[i]
		fmt.Fprintf(&text, "\n%d. %s\n", i+1, operation.Kind)
		if operation.SubmitterID != "" {
			fmt.Fprintf(&text, "   submitter   %s\n", operation.SubmitterID)
		}
		if len(operation.PublicKey) > 0 {
			fmt.Fprintf(&text, "   public key  %s\n", base64.StdEncoding.EncodeToString(operation.PublicKey))
		}
		if len(operation.keyIDs) > 0 {
			fmt.Fprintf(&text, "   key count   %d\n   keys        %s\n", len(operation.keyIDs), strings.Join(operation.KeyPatterns, "\n               "))
		}
	}
	return text.String()
}
