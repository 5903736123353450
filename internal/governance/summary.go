package governance

import (
	"crypto/ed25519"
	"fmt"
)

// Summary is one party's statement of what a payer must know of the proposals. It results from all
// entries below some size, and may result from later ones too. It is the JSON of GET /proposals/<size>?view=summary.
type Summary struct {
	Epoch        uint32 `json:"epoch"`
	RulesVersion uint8  `json:"rules_version"`
	Voids        Voids  `json:"voids"`
	// Signature is made with the party's cosigner key.
	Signature []byte `json:"signature"`
}

// SignSummary returns summary with its signature for the tree of the given size.
func SignSummary(cosignerKey ed25519.PrivateKey, origin string, size uint64, summary Summary) Summary {
	summary.Signature = ed25519.Sign(cosignerKey, summary.buildSigningInput(origin, size))
	return summary
}

// IsSignedBy reports whether the holder of cosignerKey signed the summary for this tree size.
func (s *Summary) IsSignedBy(cosignerKey ed25519.PublicKey, origin string, size uint64) bool {
	return ed25519.Verify(cosignerKey, s.buildSigningInput(origin, size), s.Signature)
}

// buildSigningInput differs from the input of a cosignature in its first line.
func (s *Summary) buildSigningInput(origin string, size uint64) []byte {
	input := fmt.Appendf(nil, "custody/summary/v1\n%s\n%d\n%d\n%d\n", origin, size, s.Epoch, s.RulesVersion)
	for _, void := range s.Voids {
		// The length keeps a proxy from merging two voids into one with a longer ID.
		input = fmt.Appendf(input, "%d %s %d %d\n", len(void.SubmitterID), void.SubmitterID, void.SinceMS, void.DeclaredMS)
	}
	return input
}
