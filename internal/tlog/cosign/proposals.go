package cosign

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
)

// ProposalList is one party's statement that Indexes holds all approvals, epoch and
// rules entries in the tree of some size. It is the JSON of GET /proposals/<size>.
type ProposalList struct {
	Indexes []uint64 `json:"indexes"`
	// Signature is made with the party's cosigner key.
	Signature []byte `json:"signature"`
}

// SignProposalList returns the signed list for the tree of the given size.
func SignProposalList(cosignerKey ed25519.PrivateKey, origin string, size uint64, indexes []uint64) ProposalList {
	list := ProposalList{Indexes: append([]uint64{}, indexes...)}
	list.Signature = ed25519.Sign(cosignerKey, list.buildSigningInput(origin, size))
	return list
}

// IsSignedBy reports whether the holder of cosignerKey signed the list for this tree size.
func (l *ProposalList) IsSignedBy(cosignerKey ed25519.PublicKey, origin string, size uint64) bool {
	return ed25519.Verify(cosignerKey, l.buildSigningInput(origin, size), l.Signature)
}

// buildSigningInput differs from the input of a cosignature in its first line.
func (l *ProposalList) buildSigningInput(origin string, size uint64) []byte {
	input := fmt.Appendf(nil, "custody/proposals/v1\n%s\n%d\n", origin, size)
	for _, index := range l.Indexes {
		input = binary.BigEndian.AppendUint64(input, index)
	}
	return input
}
