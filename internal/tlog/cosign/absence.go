package cosign

import (
	"crypto/ed25519"
	"fmt"
)

// Absence is one party's statement that no entry of the tree of some size owns a request ID.
// That fact never changes, so it needs no challenge. It is the JSON of GET /absence/<size>/<ID>.
type Absence struct {
	// Signature is made with the party's cosigner key.
	Signature []byte `json:"signature"`
}

// SignAbsence returns the statement for requestID and the tree of the given size.
func SignAbsence(cosignerKey ed25519.PrivateKey, origin string, size uint64, requestID string) Absence {
	return Absence{ed25519.Sign(cosignerKey, buildAbsenceInput(origin, size, requestID))}
}

// IsSignedBy reports whether the holder of cosignerKey made the statement for this size and ID.
func (a *Absence) IsSignedBy(cosignerKey ed25519.PublicKey, origin string, size uint64, requestID string) bool {
	return ed25519.Verify(cosignerKey, buildAbsenceInput(origin, size, requestID), a.Signature)
}

// buildAbsenceInput differs from the other inputs of the cosigner key in its first line.
func buildAbsenceInput(origin string, size uint64, requestID string) []byte {
	return fmt.Appendf(nil, "custody/absence/v1\n%s\n%d\n%s\n", origin, size, requestID)
}
