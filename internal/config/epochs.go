package config

import (
	"cmp"
	"errors"
	"fmt"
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
	} else if err != nil {
		return nil, fmt.Errorf("%w; delete %s, and run custody setup update on the genesis file", err, epochsFileName)
	}
	return latest, nil
}

// GetEndpoint returns the endpoint of a party of latest. override, unless it is empty,
// replaces the party's address. Once the party has moved, the override may be meant for an
// earlier address, so the current one is its fallback.
func GetEndpoint(latest *protocol.Membership, id protocol.PartyID, override string) transport.Endpoint {
	party := latest.GetParty(id)
	endpoint := transport.Endpoint{Address: cmp.Or(override, party.Address), Key: party.ReplicaKey}
	for earlier := latest.Previous; earlier != nil && override != ""; earlier = earlier.Previous {
		if earlier.GetParty(id).Address != party.Address {
			endpoint.FallbackAddress = party.Address
		}
	}
	return endpoint
}

// WithMembership returns the configuration for the epoch of latest.
func (r *Replica) WithMembership(latest *protocol.Membership) *Replica {
	next := *r
	next.Membership = latest
	for _, id := range protocol.AllParties.ListMembers() {
		next.Endpoints[id-1] = GetEndpoint(latest, id, r.overrides[int(id)])
	}
	own := &next.Endpoints[r.Party-1]
	own.Address, own.FallbackAddress = cmp.Or(r.overrides[int(r.Party)], GetLocalAddress(r.ListenAddress)), ""
	return &next
}
