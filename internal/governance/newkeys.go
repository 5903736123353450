package governance

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// CheckNewKeys returns an error if the proposal gives a role to a public key outside the prime-order subgroup.
// The commands always apply this rule, and the parties from block version 6 on. Such a key can still be removed.
func (p *Proposal) CheckNewKeys() error {
	for i := range p.Operations {
		if err := p.Operations[i].checkNewKeys(); err != nil {
			return fmt.Errorf("operation %d (%s): %w", i+1, p.Operations[i].Kind, err)
		}
	}
	return nil
}

func (o *Operation) checkNewKeys() error {
	switch {
	case o.Kind == KindAddSubmitter, o.Kind == KindRotateSubmitter:
		return checkPrimeOrder(o.PublicKey)
	case o.Kind.hasParties():
		return CheckPartyKeys(o.Parties)
	}
	for _, key := range o.Approvers.Keys {
		if err := checkPrimeOrder(key[:]); err != nil {
			return err
		}
	}
	return nil
}

// CheckPartyKeys is CheckNewKeys for the signing keys of a membership.
func CheckPartyKeys(parties *protocol.Parties) error {
	for i, party := range parties {
		err := errors.Join(checkPrimeOrder(party.ReplicaKey), checkPrimeOrder(party.CosignerKey), checkPrimeOrder(party.SignerKey), checkPrimeOrder(party.OperatorKey))
		if err != nil {
			return fmt.Errorf("%s: %w", protocol.PartyID(i+1), err)
		}
	}
	return nil
}

// checkPrimeOrder refuses A + T for a point T of small order. The secret of A signs for that key too, so
// it could count twice towards a quorum, or keep a role that A has lost.
func checkPrimeOrder(key ed25519.PublicKey) error {
	if _, err := curve.DecodeElement(key); err != nil {
		return fmt.Errorf("public key %x is outside the prime-order subgroup, so it shares its secret with other keys; use one that `custody setup` has generated", []byte(key))
	}
	return nil
}
