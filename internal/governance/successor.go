package governance

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/curve25519"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
)

func readValidParties(input *cryptobyte.String) (*protocol.Parties, error) {
	parties, err := protocol.ReadParties(input)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for i, party := range parties {
		// Any scalar serves: X25519 fails if the point has a low order.
		_, err := curve25519.X25519(curve25519.Basepoint, party.EncryptionKey)
		err = errors.Join(err, validatePublicKey(party.ReplicaKey), validatePublicKey(party.CosignerKey), validatePublicKey(party.SignerKey), validatePublicKey(party.OperatorKey))
		for _, key := range party.ListKeys() {
			if isListed[string(key)] {
				err = fmt.Errorf("key %x occurs twice in the membership", key)
			}
			isListed[string(key)] = true
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", protocol.PartyID(i+1), err)
		}
	}
	return parties, nil
}

// CheckSuccessor checks the rules of a change that depend only on the two memberships,
// which must both have their addresses.
func CheckSuccessor(next *protocol.Membership) error {
	return checkSuccessor(next, findMovedParties(&next.Previous.Parties, &next.Parties))
}

func checkSuccessor(next *protocol.Membership, moved protocol.PartySet) error {
	if moved == 0 && next.HasSameKeys(next.Previous) {
		return fmt.Errorf("the change leaves all keys and addresses of epoch %d as they are; use the new descriptors", next.Previous.Epoch)
	}
	if err := checkNewKeys(next); err != nil {
		return err
	}
	// Each of these parties can be absent after the switch.
	if absent := moved | findNewReplicas(next); absent.Count() > protocol.MaxFaulty {
		return fmt.Errorf("the addresses or replica secrets of %s change, but those of at most %d parties may in one epoch", absent, protocol.MaxFaulty)
	}
	return checkFollowersAccept(next)
}

// checkFollowersAccept does with the pending membership what a follower does after the switch.
func checkFollowersAccept(pending *protocol.Membership) error {
	last := pending.Previous.Switch
	last.Height++
	last.TreeSize++
	next, err := pending.Previous.ParseEpochEntry(pending.MarshalEpochEntry(0, last))
	if err == nil {
		_, err = cosign.BuildCosignerPolicy(next)
	}
	if err != nil {
		return fmt.Errorf("verifiers would reject the membership: %w", err)
	}
	return nil
}

func findNewReplicas(next *protocol.Membership) (parties protocol.PartySet) {
	for _, id := range protocol.AllParties.ListMembers() {
		previous, party := next.Previous.GetParty(id), next.GetParty(id)
		if !party.ReplicaKey.Equal(previous.ReplicaKey) || !party.CosignerKey.Equal(previous.CosignerKey) {
			parties = parties.With(id)
		}
	}
	return parties
}

// checkNewKeys holds the rules of a change that apply in every block version.
func checkNewKeys(next *protocol.Membership) error {
	if next.HasSameKeys(next.Previous) {
		return nil
	}
	var keptSigners protocol.PartySet
	for _, id := range protocol.AllParties.ListMembers() {
		previous, party := next.Previous.GetParty(id), next.GetParty(id)
		if party.SignerKey.Equal(previous.SignerKey) || bytes.Equal(party.EncryptionKey, previous.EncryptionKey) {
			keptSigners = keptSigners.With(id)
		}
	}
	if keptSigners != 0 {
		return fmt.Errorf("a change of any key needs a new signer secret of every party, but that of %s is unchanged", keptSigners)
	}
	if newReplicas := findNewReplicas(next); newReplicas.Count() > protocol.MaxFaulty {
		return fmt.Errorf("the replica secrets of %s change, but at most %d may in one epoch", newReplicas, protocol.MaxFaulty)
	}
	return nil
}

func (o *Operation) checkMovedParties(previous *protocol.Membership) error {
	if moved := findMovedParties(&previous.Parties, o.Parties); moved != o.MovedParties {
		return fmt.Errorf("the addresses of [%s] change, but the operation names [%s]", moved, o.MovedParties)
	}
	return nil
}

// ListSuccessors checks each change of membership in the proposal against known, which
// has addresses and must have reached the epoch that it changes, and returns the results.
func (p *Proposal) ListSuccessors(known *protocol.Membership) (successors []*protocol.Membership, err error) {
	for i := range p.Operations {
		operation := &p.Operations[i]
		if operation.Kind != KindChangeMembers {
			continue
		}
		previous := known.GetEpoch(operation.Epoch - 1)
		if previous.Epoch+1 != operation.Epoch {
			return nil, fmt.Errorf("the proposal starts epoch %d, but the genesis file ends at epoch %d; run `custody setup update`", operation.Epoch, known.Epoch)
		}
		next := previous.NewSuccessor(operation.Parties)
		if err := errors.Join(operation.checkMovedParties(previous), CheckSuccessor(next)); err != nil {
			return nil, err
		}
		successors = append(successors, next)
	}
	return successors, nil
}

// checkChange applies the rules of the transaction's block version to t.pending.
func (t *transaction) checkChange(operation *Operation) error {
	if t.rulesVersion < protocol.BlockVersion3 {
		return checkNewKeys(t.pending)
	}
	if operation.Kind == KindChangeMembersV2 {
		return errors.New("an earlier version of custody wrote the proposal; create a new one")
	}
	if t.membership.Epoch > 0 {
		if err := operation.checkMovedParties(t.membership); err != nil {
			return err
		}
	}
	return checkSuccessor(t.pending, operation.MovedParties)
}
