// Package dkgtest builds the messages of a dishonest party from that party's own
// keys, for tests. The product must never import it.
package dkgtest

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/protocol"
)

// Cheater rewrites and signs the ceremony messages of one party. It works on the
// wire format, so a proxy between a signer and its replica can use it.
type Cheater struct {
	Genesis   *protocol.Membership
	Party     protocol.PartyID
	SignerKey ed25519.PrivateKey
}

// Defect is a way to corrupt a dealing.
type Defect int

// The first two defects affect only the victims; every party detects the others.
const (
	UndecryptableShares Defect = iota
	WrongShares
	InvalidProof
	SmallOrderCommitment
	OffCurveCommitment

	DefectCount = iota
)

// CorruptDealing returns a signed copy of the dealing m with the given defect.
// dkg.ParseEntry gives ceremony from the start entry. The seed stays intact, so
// the party's signer answers complaints correctly unless CorruptPayload is used.
func (c *Cheater) CorruptDealing(ceremony *dkg.Ceremony, m *dkg.Message, defect Defect, victims protocol.PartySet) ([]byte, error) {
	payload := slices.Clone(m.Payload)
	dealing, err := ceremony.SplitDealing(payload)
	if err != nil {
		return nil, err
	}
	switch defect {
	case UndecryptableShares:
		for _, victim := range victims.ListMembers() {
			dealing.Ciphertexts[victim-1][0] ^= 1
		}
	case WrongShares:
		for _, victim := range victims.ListMembers() {
			ciphertext, err := ceremony.EncryptShares(c.Genesis, c.Party, victim, make([]byte, ceremony.GetKeyCount()*curve.ScalarSize))
			if err != nil {
				return nil, err
			}
			copy(dealing.Ciphertexts[victim-1], ciphertext)
		}
	case InvalidProof:
		dealing.Contributions[len(dealing.Contributions)-curve.ScalarSize] ^= 1
	case SmallOrderCommitment:
		identity := curve.Affine{32: 1}
		copy(dealing.Contributions[curve.AffineSize:], identity[:])
	case OffCurveCommitment:
		dealing.Contributions[0] ^= 1
	default:
		return nil, fmt.Errorf("unknown defect %d", defect)
	}
	return c.SignAsOwn(m.Header, payload), nil
}

// CorruptPayload returns a signed copy of the answer or acknowledgement m, with
// one bit changed in the last share or commitment.
func (c *Cheater) CorruptPayload(m *dkg.Message) []byte {
	header, payload := m.Header, slices.Clone(m.Payload)
	if len(payload) == 0 {
		header.Digest[0] ^= 1
	} else {
		payload[len(payload)-curve.ScalarSize] ^= 1
	}
	return c.SignAsOwn(header, payload)
}

// AccuseDealer returns a complaint about another party's dealing, valid or not.
// The header of the logged entry is enough.
func (c *Cheater) AccuseDealer(dealing dkg.Header) []byte {
	dealing.Type, dealing.Subject = dkg.TypeComplaint, dealing.Sender
	return c.SignAsOwn(dealing, nil)
}

// SignAsOwn signs any header and payload, such as another party's, as this party.
func (c *Cheater) SignAsOwn(header dkg.Header, payload []byte) []byte {
	header.Sender = c.Party
	return dkg.SignMessage(c.Genesis, c.SignerKey, header, payload)
}
