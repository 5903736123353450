package config

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

const epochsFileName = "epochs.json"

type epochsFile struct {
	Version int            `json:"version"`
	Epochs  []epochs.Proof `json:"epochs"`
}

// SaveEpochs stores the proofs of latest in directory.
func SaveEpochs(directory string, latest *protocol.Membership) error {
	return durable.ReplaceFile(filepath.Join(directory, epochsFileName), MarshalJSON(epochsFile{FormatVersion, epochs.ListProofs(latest)}))
}

// loadEpochs extends known with the proofs that SaveEpochs has stored, if any.
func loadEpochs(directory string, known *protocol.Membership) (*protocol.Membership, error) {
	latest, err := LoadFile(filepath.Join(directory, epochsFileName), func(data []byte) (*protocol.Membership, error) {
		file, err := ParseJSON[epochsFile](data)
		if err != nil {
			return nil, err
		}
		return epochs.ExtendMembership(known, file.Epochs[min(int(known.Epoch), len(file.Epochs)):]...)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return known, nil
	}
	return latest, err
}

// GetEndpoint returns the endpoint of a party of latest. override, unless it is empty,
// replaces the party's address for as long as that is the one in configured.
func GetEndpoint(configured, latest *protocol.Membership, id protocol.PartyID, override string) transport.Endpoint {
	party := latest.GetParty(id)
	if party.Address != configured.GetParty(id).Address {
		override = ""
	}
	return transport.Endpoint{Address: cmp.Or(override, party.Address), Key: party.ReplicaKey}
}

// WithMembership returns the configuration for a later epoch.
func (r *Replica) WithMembership(latest *protocol.Membership) *Replica {
	next := *r
	next.Membership = latest
	for _, id := range protocol.AllParties.ListMembers() {
		next.Endpoints[id-1] = GetEndpoint(r.Membership, latest, id, r.Endpoints[id-1].Address)
	}
	next.Endpoints[r.Party-1].Address = r.Endpoints[r.Party-1].Address
	return &next
}
