package devnet

import (
	"encoding/json"
	"path/filepath"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
)

// ManifestFileName is the file that each start removes, and writes once it can sign.
const ManifestFileName = "dev.json"

// Manifest is the content of dev.json. All paths are absolute.
type Manifest struct {
	Origin      string `json:"origin"`
	PolicyFile  string `json:"policy_file"`
	GenesisFile string `json:"genesis_file"`
	KeyCount    int    `json:"key_count"`
	// Namespace is PREFIX* of the derived keys, or empty.
	Namespace       string          `json:"namespace,omitempty"`
	DerivedKeyCount int             `json:"derived_key_count,omitempty"`
	Gateway         GatewayManifest `json:"gateway"`
	Parties         []PartyManifest `json:"parties"`
}

// GatewayManifest describes the gateway.
type GatewayManifest struct {
	URL        string   `json:"url"`
	TokenFile  string   `json:"token_file"`
	PID        int      `json:"pid"`
	ConfigFile string   `json:"config_file"`
	Command    []string `json:"command"`
	AdminURL   string   `json:"admin_url"`
	LogFile    string   `json:"log_file"`
}

// PartyManifest describes one party. Its first process is the replica.
type PartyManifest struct {
	Party           protocol.PartyID  `json:"party"`
	PublicURL       string            `json:"public_url"`
	DataDirectory   string            `json:"data_dir"`
	OperatorKeyFile string            `json:"operator_key_file"`
	Processes       []ProcessManifest `json:"processes"`
}

// ProcessManifest describes a replica or a signer. Running Command again, in any
// directory and environment, restarts it.
type ProcessManifest struct {
	Role     string   `json:"role"`
	PID      int      `json:"pid"`
	Command  []string `json:"command"`
	AdminURL string   `json:"admin_url"`
	LogFile  string   `json:"log_file"`
}

// LoadManifest reads dev.json in directory.
func LoadManifest(directory string) (*Manifest, error) {
	return config.LoadFile(filepath.Join(directory, ManifestFileName), func(data []byte) (*Manifest, error) {
		manifest := new(Manifest)
		return manifest, json.Unmarshal(data, manifest)
	})
}

// GetManifest describes the network, with each process's latest PID.
func (n *Network) GetManifest() *Manifest {
	manifest := &Manifest{
		Origin: n.Genesis.Origin, KeyCount: n.directory.state.KeyCount,
		PolicyFile: n.directory.getPolicyPath(), GenesisFile: n.directory.getGenesisPath(),
		Gateway: GatewayManifest{
			URL: n.getGatewayURL(), TokenFile: n.directory.getTokenPath(), PID: n.Gateway.GetPID(),
			ConfigFile: n.directory.getGatewayConfigPath(), Command: n.Gateway.Command,
			AdminURL: n.Gateway.AdminURL, LogFile: n.Gateway.LogFile,
		},
	}
	if state := n.directory.state; state.HasNamespace {
		manifest.Namespace, manifest.DerivedKeyCount = namespaceName, state.DerivedKeyCount
	}
	for _, party := range n.parties {
		described := PartyManifest{
			Party: party.ID, PublicURL: party.PublicURL, DataDirectory: party.DataDirectory,
			OperatorKeyFile: n.directory.getOperatorKeyPath(party.ID),
		}
		for _, process := range party.ListProcesses() {
			described.Processes = append(described.Processes,
				ProcessManifest{process.Role, process.GetPID(), process.Command, process.AdminURL, process.LogFile})
		}
		manifest.Parties = append(manifest.Parties, described)
	}
	return manifest
}

func (n *Network) writeManifest() error {
	return statedir.WriteJSON(n.directory.lock, ManifestFileName, n.GetManifest())
}
