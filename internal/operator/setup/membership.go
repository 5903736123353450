package setup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// BuildSuccessor returns the pending membership in which the descriptors replace
// their seats of current.
func BuildSuccessor(current *protocol.Membership, descriptors []*Descriptor) (*protocol.Membership, error) {
	next := current.NewSuccessor(&current.Parties)
	if _, err := assignSeats(next, descriptors); err != nil {
		return nil, err
	}
	return next, errors.Join(CheckPossession(&current.Parties, descriptors), config.ValidateGenesis(next), governance.CheckSuccessor(next))
}

// CheckProposedMemberships checks the changes of membership in proposal as BuildSuccessor
// does. An approver must, because replicas cannot check addresses.
func CheckProposedMemberships(known *protocol.Membership, proposal *governance.Proposal) error {
	successors, err := proposal.ListSuccessors(known)
	for _, next := range successors {
		err = errors.Join(err, config.ValidateGenesis(next))
	}
	return err
}

// CheckPossession requires that the descriptors prove possession of the server keys that
// their parties do not have in previous.
func CheckPossession(previous *protocol.Parties, descriptors []*Descriptor) (err error) {
	for _, descriptor := range descriptors {
		err = errors.Join(err, descriptor.checkPossession(&previous[descriptor.ID-1]))
	}
	return err
}

func assignSeats(membership *protocol.Membership, descriptors []*Descriptor) (assigned protocol.PartySet, err error) {
	for _, descriptor := range descriptors {
		if descriptor.Origin != membership.Origin {
			return 0, fmt.Errorf("%s has origin %q, expected %q", descriptor.ID, descriptor.Origin, membership.Origin)
		}
		if assigned.Contains(descriptor.ID) {
			return 0, fmt.Errorf("two descriptors describe %s", descriptor.ID)
		}
		if descriptor.Epoch != 0 && descriptor.Epoch != membership.Epoch {
			return 0, fmt.Errorf("the descriptor of %s is for epoch %d, expected %d; create it again from an updated genesis file", descriptor.ID, descriptor.Epoch, membership.Epoch)
		}
		assigned, *membership.GetParty(descriptor.ID) = assigned.With(descriptor.ID), descriptor.Party
	}
	return assigned, nil
}

// JoinParty configures the servers for the new secrets in directory, which descriptor
// lists and no epoch up to latest does. A replica among them has therefore never voted.
func JoinParty(directory string, latest *protocol.Membership, descriptor *Descriptor, options PartyOptions) (*PartyFiles, error) {
	for m := latest; m != nil; m = m.Previous {
		party := m.GetParty(descriptor.ID)
		if party.SignerKey.Equal(descriptor.SignerKey) || slices.Contains(options.Roles, config.RoleReplica) && party.ReplicaKey.Equal(descriptor.ReplicaKey) {
			return nil, fmt.Errorf("epoch %d already lists a key of roles %q; select only new secrets with --roles, or use `custody setup restore`", m.Epoch, options.Roles)
		}
	}
	// A second signer runs beside one that has the party's default admin listener. A party that
	// moves its replica has a successor's descriptor, but keeps its new secrets in nextDirectoryName.
	seat := latest.GetParty(descriptor.ID)
	isSuccessor := !seat.ReplicaKey.Equal(descriptor.ReplicaKey) && seat.Address != descriptor.Address && filepath.Base(directory) != nextDirectoryName
	options.hasDefaultAdminListeners = isSuccessor || slices.Contains(options.Roles, config.RoleReplica)
	options.joined = latest.NewSuccessor(&latest.Parties)
	if _, err := assignSeats(options.joined, []*Descriptor{descriptor}); err != nil {
		return nil, err
	}
	return InitializeParty(directory, latest, options)
}
