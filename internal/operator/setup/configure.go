package setup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// GetConfigPath returns the path of the configuration file of the named server
// ("replica", "signer" or "gateway") in directory.
func GetConfigPath(directory, server string) string { return filepath.Join(directory, server+".toml") }

// PartyOptions select and adjust a party's configuration files. Empty addresses
// default to the party's addresses in the genesis; paths must be absolute.
type PartyOptions struct {
	// Roles holds config.RoleReplica, config.RoleSigner or both.
	Roles                                   []config.Role
	PassphraseFile, DataDirectory           string
	ListenAddress, PublicListenAddress      string
	ReplicaAddress                          string // as the signer dials it
	ReplicaAdminAddress, SignerAdminAddress string // or "none"

	hasDefaultAdminListeners bool
	// joined is a pending membership that lists the secrets, or nil.
	joined *protocol.Membership
}

// resolveAdminAddress returns "" for no listener.
func (o *PartyOptions) resolveAdminAddress(address, partyAddress string, portOffset int) string {
	if address == "none" {
		return ""
	}
	if address != "" || !o.hasDefaultAdminListeners {
		return address
	}
	_, portText, _ := net.SplitHostPort(partyAddress)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+portOffset))
}

// PartyFiles is the configuration of one party. The file of a role that was not
// selected is nil.
type PartyFiles struct {
	ID      protocol.PartyID
	Replica *config.ReplicaFile
	Signer  *config.SignerFile
}

// InitializeParty configures a party that has never run: it writes the configuration
// and the first-start marker. The marker lets the replica vote with an
// empty disk, which is safe only if it has never voted.
//
// The marker precedes the configuration files, so a party that has them has had a marker, and never gets a second
// one. After a failure, the same call can be repeated.
func InitializeParty(directory string, genesis *protocol.Membership, options PartyOptions) (*PartyFiles, error) {
	return writePartyFiles(directory, genesis, options, func(id protocol.PartyID) error {
		dataDirectory := cmp.Or(options.DataDirectory, filepath.Join(directory, DataDirectoryName))
		if err := datadir.InitializeDataDirectory(dataDirectory, genesis, id); err != nil {
			return fmt.Errorf("write the first-start marker in %s: %w", dataDirectory, err)
		}
		return nil
	})
}

// RestoreParty writes the genesis file and the configuration files for the
// secrets in directory. It does not touch the data directory, so a replica that
// finds it empty recovers from its peers before it votes.
//
// A backup of the secrets does not record the admin listeners, and a party without
// them raises no alerts. So they default to loopback, two and three ports above
// the party's genesis address.
func RestoreParty(directory string, genesis *protocol.Membership, options PartyOptions) (*PartyFiles, error) {
	options.hasDefaultAdminListeners = true
	return writePartyFiles(directory, genesis, options, nil)
}

// writePartyFiles calls prepareReplica, unless nil, before it writes the configuration of a replica. It writes all configuration files or none.
func writePartyFiles(directory string, genesis *protocol.Membership, options PartyOptions, prepareReplica func(protocol.PartyID) error) (*PartyFiles, error) {
	files, err := BuildPartyFiles(directory, genesis, options)
	if err != nil {
		return nil, err
	}
	contents := make(map[string][]byte)
	if files.Replica != nil {
		contents[GetConfigPath(directory, "replica")] = config.MarshalTOML(files.Replica)
	}
	if files.Signer != nil {
		contents[GetConfigPath(directory, "signer")] = config.MarshalTOML(files.Signer)
	}
	for path := range contents {
		if err := checkAbsent(path); err != nil {
			return nil, err
		}
	}
	if err := installGenesisFile(directory, genesis); err != nil {
		return nil, err
	}
	if files.Replica != nil && prepareReplica != nil {
		if err := prepareReplica(files.ID); err != nil {
			return nil, err
		}
	}
	var createdPaths []string
	for path, data := range contents {
		if err := config.CreateFile(path, data, config.PublicMode); err != nil {
			for _, created := range createdPaths {
				err = errors.Join(err, os.Remove(created))
			}
			return nil, err
		}
		createdPaths = append(createdPaths, path)
	}
	return files, nil
}

// installGenesisFile writes the genesis file in directory, or updates one of the same cluster and history. Two files
// of one epoch can differ in their bytes, because each party has its own proof of an epoch.
func installGenesisFile(directory string, genesis *protocol.Membership) error {
	path := filepath.Join(directory, GenesisFileName)
	existing, err := config.LoadGenesis(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return config.CreateFile(path, config.MarshalGenesis(genesis), config.PublicMode)
	case err != nil:
		return fmt.Errorf("%w; move that file away, and repeat the command", err)
	case config.ComputeFingerprint(existing) != config.ComputeFingerprint(genesis):
		return fmt.Errorf("%s is of another cluster, with the fingerprint %s; check --dir and --genesis", path, config.ComputeFingerprint(existing))
	case existing.Epoch > genesis.Epoch:
		return fmt.Errorf("%s is at epoch %d, and --genesis only at epoch %d; pass the later file", path, existing.Epoch, genesis.Epoch)
	}
	for epoch := existing; epoch.Epoch > 0; epoch = epoch.Previous {
		if !bytes.Equal(epoch.Entry, genesis.GetEpoch(epoch.Epoch).Entry) {
			return fmt.Errorf("%s and --genesis prove different members for epoch %d; keep both files, and tell the other operators", path, epoch.Epoch)
		}
	}
	if existing.Epoch == genesis.Epoch {
		return nil
	}
	return config.ReplacePublicFile(path, config.MarshalGenesis(genesis))
}

// BuildPartyFiles returns the configuration for the secrets in directory, after
// checking that genesis lists them. It writes nothing.
func BuildPartyFiles(directory string, genesis *protocol.Membership, options PartyOptions) (*PartyFiles, error) {
	listing := cmp.Or(options.joined, genesis)
	id, err := findParty(directory, listing, options)
	if err != nil {
		return nil, err
	}
	party, seat := listing.GetParty(id), uint8(0)
	if options.joined != nil {
		seat = uint8(id)
	}
	buildIdentity := func(role config.Role) config.IdentityFields {
		return config.IdentityFields{
			Version: config.FormatVersion, GenesisFile: GenesisFileName, GenesisFingerprint: config.ComputeFingerprint(genesis),
			SecretFile: GetSecretPath("", role), PassphraseFile: options.PassphraseFile, Party: seat,
		}
	}
	files := &PartyFiles{ID: id}
	if slices.Contains(options.Roles, config.RoleReplica) {
		publicListenAddress := cmp.Or(options.PublicListenAddress, derivePublicListenAddress(party.PublicURL))
		if publicListenAddress == "" {
			return nil, fmt.Errorf("public_listen_address is required: the replica serves plain HTTP at the root, so %s needs a reverse proxy", party.PublicURL)
		}
		files.Replica = &config.ReplicaFile{
			IdentityFields: buildIdentity(config.RoleReplica), DataDirectory: cmp.Or(options.DataDirectory, DataDirectoryName),
			ListenAddress:       cmp.Or(options.ListenAddress, deriveListenAddress(party.Address)),
			PublicListenAddress: publicListenAddress, AdminListenAddress: options.resolveAdminAddress(options.ReplicaAdminAddress, party.Address, 2),
		}
		if err := files.Replica.Validate(); err != nil {
			return nil, err
		}
	}
	if slices.Contains(options.Roles, config.RoleSigner) {
		files.Signer = &config.SignerFile{
			IdentityFields: buildIdentity(config.RoleSigner),
			ReplicaAddress: cmp.Or(options.ReplicaAddress, party.Address), AdminListenAddress: options.resolveAdminAddress(options.SignerAdminAddress, party.Address, 3),
		}
		if err := files.Signer.Validate(); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// findParty returns the one party that has the selected secrets in the last epoch of genesis.
func findParty(directory string, genesis *protocol.Membership, options PartyOptions) (protocol.PartyID, error) {
	var owners protocol.PartySet
	for _, role := range options.Roles {
		path := GetSecretPath(directory, role)
		secrets, err := config.LoadSecrets(path, options.PassphraseFile, role)
		if err != nil {
			return 0, err
		}
		id, err := secrets.FindCurrentParty(genesis)
		secrets.Clear()
		if err != nil {
			return 0, fmt.Errorf("%s: %w", path, err)
		}
		owners = owners.With(id)
	}
	if owners.Count() != 1 {
		return 0, fmt.Errorf("the secrets of roles %q in %s belong to %d parties (%s), expected 1", options.Roles, directory, owners.Count(), owners)
	}
	return owners.ListMembers()[0], nil
}

// deriveListenAddress listens on every interface, unless address is on loopback.
func deriveListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

// derivePublicListenAddress returns "" if the replica cannot serve publicURL itself.
func derivePublicListenAddress(publicURL string) string {
	parsed, err := url.Parse(publicURL)
	if err != nil || parsed.Scheme != "http" || parsed.Path != "" {
		return ""
	}
	return deriveListenAddress(net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80")))
}

// GatewayOptions are the fields of a gateway's configuration that have no
// default. Paths must be absolute.
type GatewayOptions struct {
	SubmitterID, PassphraseFile       string
	ListenAddress, AdminListenAddress string
	TLSCertificateFile, TLSKeyFile    string
}

// BuildGatewayFile returns the configuration that ConfigureGateway writes.
func BuildGatewayFile(options GatewayOptions) *config.GatewayFile {
	return &config.GatewayFile{
		Version: config.FormatVersion, GenesisFile: GenesisFileName, PolicyFile: PolicyFileName, TokenFile: TokenFileName,
		SubmitterID: options.SubmitterID, SecretFile: GetSecretPath("", config.RoleSubmitter), PassphraseFile: options.PassphraseFile,
		ListenAddress: options.ListenAddress, AdminListenAddress: options.AdminListenAddress,
		TLSCertificateFile: options.TLSCertificateFile, TLSKeyFile: options.TLSKeyFile,
	}
}

// ConfigureGateway writes the genesis file, the policy, a random token and the
// configuration file next to submitter.key in directory.
func ConfigureGateway(directory string, genesis *protocol.Membership, policy []byte, options GatewayOptions) error {
	file := BuildGatewayFile(options)
	if err := file.Validate(); err != nil {
		return err
	}
	if _, err := receipt.ParsePolicy(policy); err != nil {
		return fmt.Errorf("policy: %w", err)
	}
	secrets, err := config.LoadSecrets(GetSecretPath(directory, config.RoleSubmitter), options.PassphraseFile, config.RoleSubmitter)
	if err != nil {
		return err
	}
	secrets.Clear()
	configPath := GetConfigPath(directory, "gateway")
	if err := checkAbsent(configPath, filepath.Join(directory, TokenFileName)); err != nil {
		return err
	}
	if err := checkAbsent(file.LocateScopedTokens(directory)); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("the tokens in %s would sign for submitter %s; delete that file if they may be stolen, and otherwise copy it there after this command",
			file.LocateScopedTokens(directory), file.SubmitterID)
	} else if err != nil {
		return err
	}
	if err := installGenesisFile(directory, genesis); err != nil {
		return err
	}
	if err := CreatePublicFile(filepath.Join(directory, PolicyFileName), policy); err != nil {
		return err
	}
	if err := CreateToken(directory); err != nil {
		return err
	}
	return config.CreateFile(configPath, config.MarshalTOML(file), config.PublicMode)
}

// CreateToken writes a gateway's bearer token in directory.
func CreateToken(directory string) error {
	return config.CreateFile(filepath.Join(directory, TokenFileName), generateToken(), config.SecretMode)
}
