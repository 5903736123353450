package devnet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
)

const (
	stateFileName    = "dev-state.json"
	gatewayDirectory = "gateway"
	logDirectory     = "logs"
)

var serverRoles = []config.Role{config.RoleReplica, config.RoleSigner}

// state records how far the first set-up got, so that any interruption resumes.
type state struct {
	Version  int    `json:"version"`
	Origin   string `json:"origin"`
	KeyCount int    `json:"key_count"`
	BasePort int    `json:"base_port"`
	// HasSecrets is saved before the first process starts. Until then the
	// ceremony starts again from nothing; afterwards no first-start marker is
	// ever written.
	HasSecrets bool `json:"has_secrets"`
	// Proposal creates the keys and the submitter. It is saved before it is
	// submitted, since submitting the same proposal twice applies it once.
	Proposal []byte `json:"proposal,omitempty"`
	// IsProposalApplied is saved after the cluster confirmed Proposal.
	IsProposalApplied bool `json:"is_proposal_applied"`
	// NamespaceProposal is saved like Proposal. HasNamespace and DerivedKeyCount are saved after the
	// cluster confirmed it, and that many keys.
	NamespaceProposal []byte `json:"namespace_proposal,omitempty"`
	HasNamespace      bool   `json:"has_namespace,omitempty"`
	DerivedKeyCount   int    `json:"derived_key_count,omitempty"`
}

// directory is a locked network directory.
type directory struct {
	path  string
	lock  *statedir.Directory
	state *state
}

func (d *directory) getPath(elements ...string) string {
	return filepath.Join(d.path, filepath.Join(elements...))
}
func (d *directory) getGenesisPath() string { return d.getPath(setup.GenesisFileName) }
func (d *directory) getPolicyPath() string  { return d.getPath(setup.PolicyFileName) }
func (d *directory) getTokenPath() string   { return d.getPath(gatewayDirectory, setup.TokenFileName) }
func (d *directory) getGatewayConfigPath() string {
	return setup.GetConfigPath(d.getPath(gatewayDirectory), "gateway")
}
func (d *directory) getOperatorKeyPath(id protocol.PartyID) string {
	return setup.GetSecretPath(d.getPath(id.String()), config.RoleOperator)
}

// listOwnedPaths returns what the ceremony creates.
func (d *directory) listOwnedPaths() []string {
	paths := []string{d.getGenesisPath(), d.getPolicyPath(), d.getPath(gatewayDirectory)}
	for _, id := range protocol.AllParties.ListMembers() {
		paths = append(paths, d.getPath(id.String()))
	}
	return paths
}

// openDirectory locks the directory, removes dev.json and loads or chooses the
// state, without saving it.
func openDirectory(options *Options) (*directory, error) {
	lock, err := statedir.Open(options.Directory)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another `custody dev` is running in %s", options.Directory)
	} else if err != nil {
		return nil, err
	}
	d := &directory{path: options.Directory, lock: lock}
	if err := errors.Join(d.removeManifest(), d.loadState(options)); err != nil {
		lock.Close()
		return nil, err
	}
	return d, nil
}

func (d *directory) removeManifest() error {
	if err := os.Remove(d.getPath(ManifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *directory) loadState(options *Options) (err error) {
	d.state, err = config.LoadFile(d.getPath(stateFileName), config.ParseJSON[state])
	if errors.Is(err, fs.ErrNotExist) {
		for _, path := range d.listOwnedPaths() {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists but %s does not, so `custody dev` did not create it; choose another directory", path, stateFileName)
			}
		}
		var suffix [4]byte
		rand.Read(suffix[:])
		d.state = &state{Version: config.FormatVersion, Origin: fmt.Sprintf("purlane.example/custody/dev-%x", suffix)}
	} else if err != nil {
		return err
	}
	d.state.BasePort = cmp.Or(options.BasePort, d.state.BasePort, DefaultBasePort)
	if d.state.Proposal == nil {
		d.state.KeyCount = cmp.Or(options.KeyCount, d.state.KeyCount, DefaultKeyCount)
	} else if options.KeyCount != 0 && options.KeyCount != d.state.KeyCount {
		options.Logger.Warn("ignoring the key count, since the directory already has its keys", "requested", options.KeyCount, "existing", d.state.KeyCount)
	}
	return nil
}

func (d *directory) saveState() error { return statedir.WriteJSON(d.lock, stateFileName, d.state) }

// prepareGenesis returns the genesis, after the offline ceremony if the directory is
// new. The addresses follow the current base port; the cluster ID omits them.
func (d *directory) prepareGenesis(getLinkHost func(from, to protocol.PartyID) string) (*protocol.Membership, error) {
	if err := d.checkFirstEpoch(); err != nil {
		return nil, err
	}
	if err := errors.Join(d.saveState(), os.MkdirAll(d.getPath(logDirectory), 0o700)); err != nil {
		return nil, err
	}
	if !d.state.HasSecrets {
		if err := d.createSecrets(); err != nil {
			return nil, err
		}
	}
	genesis, err := d.buildGenesis(getLinkHost)
	if err != nil {
		return nil, err
	}
	if !d.state.HasSecrets {
		for _, id := range protocol.AllParties.ListMembers() {
			if _, err := setup.InitializeParty(d.getPath(id.String()), genesis, setup.PartyOptions{Roles: serverRoles}); err != nil {
				return nil, err
			}
		}
		d.state.HasSecrets = true
		if err := d.saveState(); err != nil {
			return nil, err
		}
	}
	subdirectories := []string{".", gatewayDirectory}
	for _, id := range protocol.AllParties.ListMembers() {
		subdirectories = append(subdirectories, id.String())
	}
	return genesis, d.replaceFiles(setup.GenesisFileName, config.MarshalGenesis(genesis), subdirectories...)
}

// checkFirstEpoch refuses a cluster whose membership has changed, since its current
// secrets and addresses are not those in the directory.
func (d *directory) checkFirstEpoch() error {
	for _, id := range protocol.AllParties.ListMembers() {
		// A missing or invalid configuration is handled when the start writes it.
		replica, err := config.LoadReplica(setup.GetConfigPath(d.getPath(id.String()), "replica"))
		if err == nil && replica.Membership.Epoch > 0 {
			return fmt.Errorf("the cluster in %s is in membership epoch %d, and `custody dev` starts only epoch 0; "+
				"run `custody replica`, `custody signer` and `custody gateway` with their current configuration files, or choose another directory", d.path, replica.Membership.Epoch)
		}
	}
	return nil
}

func (d *directory) createSecrets() error {
	for _, path := range d.listOwnedPaths() {
		if err := os.RemoveAll(path); err != nil {
			return fmt.Errorf("remove the remains of an interrupted set-up: %w", err)
		}
	}
	for _, id := range protocol.AllParties.ListMembers() {
		if err := setup.CreateSecrets(d.getPath(id.String()), setup.PartyRoles, ""); err != nil {
			return err
		}
	}
	if err := setup.CreateSecrets(d.getPath(gatewayDirectory), []config.Role{config.RoleSubmitter}, ""); err != nil {
		return err
	}
	return setup.CreateToken(d.getPath(gatewayDirectory))
}

func (d *directory) buildGenesis(getLinkHost func(from, to protocol.PartyID) string) (*protocol.Membership, error) {
	ports := portRange(d.state.BasePort)
	var descriptors []*setup.Descriptor
	for _, id := range protocol.AllParties.ListMembers() {
		descriptor, err := setup.BuildDescriptor(d.getPath(id.String()), setup.DescriptorOptions{
			Origin: d.state.Origin, ID: id,
			Address:   ports.getLinkAddress(getLinkHost(Clients, id), id, replicaOffset),
			PublicURL: "http://" + ports.getLinkAddress(getLinkHost(Readers, id), id, publicOffset),
		})
		if err != nil {
			return nil, err
		}
		descriptors = append(descriptors, descriptor)
	}
	genesis, err := setup.BuildGenesis(descriptors)
	if err != nil {
		return nil, err
	}
	// Start activates the rules instead, so that a test can choose them, and run the programs of a release.
	genesis.FirstRules = 0
	return genesis, nil
}

// replaceFiles writes data to the named file in each subdirectory, unless it
// already has that content.
func (d *directory) replaceFiles(name string, data []byte, subdirectories ...string) error {
	for _, subdirectory := range subdirectories {
		path := d.getPath(subdirectory, name)
		if existing, err := config.ReadFile(path); err == nil && slices.Equal(existing, data) {
			continue
		}
		if err := durable.ReplaceFile(path, data); err != nil {
			return err
		}
	}
	return nil
}
