package cosign

import (
	"crypto/ed25519"
	"fmt"
)

// Challenge is a reader's random value. A signature on it was made after the reader chose it.
type Challenge [32]byte

// SizeStatement is one party's statement that its tree had Size entries when it received a
// Challenge. It is the JSON of GET /size/<challenge>.
type SizeStatement struct {
	Size uint64 `json:"size"`
	// Epoch is that of the party's membership.
	Epoch uint32 `json:"epoch"`
	// TimeMS is the party's clock, in Unix milliseconds.
	TimeMS int64 `json:"time_ms"`
	// Signature is made with the party's cosigner key.
	Signature []byte `json:"signature"`
}

// SignSizeStatement returns the answer to challenge. size must be at least that of every
// checkpoint that the party has cosigned.
func SignSizeStatement(cosignerKey ed25519.PrivateKey, origin string, challenge Challenge, size uint64, epoch uint32, timeMS int64) SizeStatement {
	statement := SizeStatement{Size: size, Epoch: epoch, TimeMS: timeMS}
	statement.Signature = ed25519.Sign(cosignerKey, statement.buildSigningInput(origin, challenge))
	return statement
}

// IsSignedBy reports whether the holder of cosignerKey answered challenge with the statement.
func (s *SizeStatement) IsSignedBy(cosignerKey ed25519.PublicKey, origin string, challenge Challenge) bool {
	return ed25519.Verify(cosignerKey, s.buildSigningInput(origin, challenge), s.Signature)
}

// buildSigningInput differs from the other inputs of the cosigner key in its first line.
func (s *SizeStatement) buildSigningInput(origin string, challenge Challenge) []byte {
	return fmt.Appendf(nil, "custody/size/v1\n%s\n%x\n%d\n%d\n%d\n", origin, challenge[:], s.Size, s.Epoch, s.TimeMS)
}
