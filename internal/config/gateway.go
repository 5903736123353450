package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

const minTokenSize = 16

// GatewayFile is a gateway's configuration file.
type GatewayFile struct {
	Version            int                `toml:"version"`
	GenesisFile        string             `toml:"genesis_file"`
	PolicyFile         string             `toml:"policy_file"`
	SubmitterID        string             `toml:"submitter_id"`
	SecretFile         string             `toml:"secret_file"`
	PassphraseFile     string             `toml:"passphrase_file,omitempty"`
	TokenFile          string             `toml:"token_file,omitempty"`
	ScopedTokensFile   string             `toml:"scoped_tokens_file,omitempty"`
	BlindingSecretFile string             `toml:"blinding_secret_file,omitempty"`
	ListenAddress      string             `toml:"listen_address"`
	AdminListenAddress string             `toml:"admin_listen_address,omitempty"`
	TLSCertificateFile string             `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string             `toml:"tls_key_file,omitempty"`
	PartyAddresses     PartyAddresses     `toml:"party_addresses,omitempty"`
	Approvers          []ApproverRuleFile `toml:"approvers,omitempty"`
}

// Gateway is a gateway's validated configuration.
type Gateway struct {
	// Genesis and Policy are the contents of the two files.
	Genesis, Policy []byte
	SubmitterID     string
	SubmitterKey    ed25519.PrivateKey
	// Addresses replaces genesis addresses, by party number.
	Addresses                         map[int]string
	Token, TokenFile                  string
	ListenAddress, AdminListenAddress string
	// NeedsScopedTokens is false if ScopedTokensFile is the default, which need not exist. Token and TokenFile can be empty otherwise.
	ScopedTokensFile  string
	NeedsScopedTokens bool
	// BlindingSecrets is empty if BlindingSecretFile is the default, and does not exist.
	BlindingSecrets    []BlindingSecret
	BlindingSecretFile string
	// TLSCertificateFile and TLSKeyFile are both absolute or both empty.
	TLSCertificateFile, TLSKeyFile string
	// The first of Approvers that has a payout's key applies to it.
	Approvers []ApproverRule
}

// LoadGateway reads a gateway's configuration file and the files that it names.
func LoadGateway(path string) (*Gateway, error) { return loadTOML(path, (*GatewayFile).resolve) }

// Validate checks the fields without reading the files that they name.
func (f *GatewayFile) Validate() error {
	_, addressesErr := f.PartyAddresses.resolveAddresses()
	return errors.Join(
		checkVersion(f.Version),
		requireField("genesis_file", f.GenesisFile),
		requireField("policy_file", f.PolicyFile),
		protocol.ValidateName("submitter_id", f.SubmitterID),
		requireField("secret_file", f.SecretFile),
		requireField("token_file", cmp.Or(f.TokenFile, f.ScopedTokensFile)),
		validateListenAddress("listen_address", f.ListenAddress),
		validateOptionalListenAddress("admin_listen_address", f.AdminListenAddress),
		checkTLSFiles(f.TLSCertificateFile, f.TLSKeyFile), addressesErr,
	)
}

func checkTLSFiles(certificateFile, keyFile string) error {
	if (certificateFile == "") != (keyFile == "") {
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	}
	return nil
}

func (f *GatewayFile) resolve(base baseDirectory) (*Gateway, error) {
	err := f.Validate()
	if err != nil {
		return nil, err
	}
	gateway := &Gateway{
		SubmitterID: f.SubmitterID, ListenAddress: f.ListenAddress, AdminListenAddress: f.AdminListenAddress,
		TLSCertificateFile: base.resolvePath(f.TLSCertificateFile), TLSKeyFile: base.resolvePath(f.TLSKeyFile),
	}
	if gateway.Addresses, err = f.PartyAddresses.resolveAddresses(); err != nil {
		return nil, err
	}
	for index := range f.Approvers {
		rule, err := f.Approvers[index].resolve(base)
		if err != nil {
			return nil, fmt.Errorf("approvers[%d]: %w", index, err)
		}
		gateway.Approvers = append(gateway.Approvers, rule)
	}
	gateway.Genesis, err = LoadFile(base.resolvePath(f.GenesisFile), func(data []byte) ([]byte, error) {
		_, err := ParseGenesis(data)
		return data, err
	})
	if err != nil {
		return nil, prefixError("genesis_file", err)
	}
	if gateway.Policy, err = ReadFile(base.resolvePath(f.PolicyFile)); err != nil {
		return nil, prefixError("policy_file", err)
	}
	if gateway.TokenFile = base.resolvePath(f.TokenFile); gateway.TokenFile != "" {
		if gateway.Token, err = LoadPrivateToken(gateway.TokenFile); err != nil {
			return nil, prefixError("token_file", err)
		}
	}
	gateway.ScopedTokensFile, gateway.NeedsScopedTokens = f.LocateScopedTokens(string(base)), f.ScopedTokensFile != ""
	gateway.BlindingSecretFile = base.resolvePath(cmp.Or(f.BlindingSecretFile, BlindingFileName))
	gateway.BlindingSecrets, err = LoadBlindingSecrets(gateway.BlindingSecretFile)
	if err != nil && (f.BlindingSecretFile != "" || !errors.Is(err, fs.ErrNotExist)) {
		return nil, prefixError("blinding_secret_file", err)
	}
	secrets, err := LoadSecrets(base.resolvePath(f.SecretFile), base.resolvePath(f.PassphraseFile), RoleSubmitter)
	if err != nil {
		return nil, prefixError("secret_file", err)
	}
	defer secrets.Clear()
	gateway.SubmitterKey = secrets.GetPrivateKey()
	return gateway, nil
}

// LocateScopedTokens returns the path of scoped_tokens_file, for a configuration file in directory.
func (f *GatewayFile) LocateScopedTokens(directory string) string {
	return baseDirectory(directory).resolvePath(cmp.Or(f.ScopedTokensFile, ScopedTokensFileName))
}

// CredentialPaths locates the files that let a gateway and its callers sign. Token and Passphrase can be empty.
type CredentialPaths struct{ Secret, Passphrase, Token, ScopedTokens string }

// LocateCredentials is LocateScopedTokens for all of those files.
func (f *GatewayFile) LocateCredentials(directory string) CredentialPaths {
	base := baseDirectory(directory)
	return CredentialPaths{base.resolvePath(f.SecretFile), base.resolvePath(f.PassphraseFile), base.resolvePath(f.TokenFile), f.LocateScopedTokens(directory)}
}

// LoadPrivateToken is LoadToken for a file that other users must not be able to read.
func LoadPrivateToken(path string) (string, error) {
	token, err := LoadToken(path)
	if err != nil {
		return "", err
	}
	return token, checkSecretMode(path)
}

// LoadToken returns the trimmed content of a gateway's token file.
func LoadToken(path string) (string, error) {
	return LoadFile(path, func(data []byte) (string, error) {
		token := strings.TrimSpace(string(trimByteOrderMark(data)))
		if len(token) < minTokenSize || !protocol.IsPrintableToken(token) {
			return "", fmt.Errorf("token has %d bytes, expected at least %d printable ASCII characters without spaces", len(token), minTokenSize)
		}
		return token, nil
	})
}
