package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A gateway must still have the time to sign after it has waited for an approval service, which waits for its endpoint.
const (
	defaultEndpointTimeout = 2 * time.Second
	defaultServiceTimeout  = 3 * time.Second
	maxApprovalTimeout     = 6 * time.Second
)

// RemoteServer is an HTTPS server that takes a bearer token.
type RemoteServer struct {
	URL       string `toml:"url"`
	TokenFile string `toml:"token_file"`
	// CAFile replaces the system's root certificates.
	CAFile string `toml:"ca_file,omitempty"`
}

func (s RemoteServer) resolvePaths(base baseDirectory) (RemoteServer, error) {
	resolved := RemoteServer{s.URL, base.resolvePath(s.TokenFile), base.resolvePath(s.CAFile)}
	return resolved, errors.Join(requireField("url", s.URL), requireField("token_file", s.TokenFile))
}

func parseApprovalTimeout(text string, defaultTimeout time.Duration) (time.Duration, error) {
	timeout, err := time.ParseDuration(cmp.Or(text, defaultTimeout.String()))
	if err != nil || timeout <= 0 || timeout > maxApprovalTimeout {
		return 0, fmt.Errorf("timeout is %q, expected a duration of at most %s, such as 500ms", text, maxApprovalTimeout)
	}
	return timeout, nil
}

// ApproverRuleFile is one table approvers of a gateway's configuration.
type ApproverRuleFile struct {
	Keys []string `toml:"keys"`
	// AskAbove maps a currency to the largest amount that the gateway first sends without an approval.
	AskAbove map[string]string `toml:"ask_above"`
	// Quorum is the number of services whose approvals the gateway waits for. The default is all.
	Quorum   int            `toml:"quorum,omitempty"`
	Timeout  string         `toml:"timeout,omitempty"`
	Services []RemoteServer `toml:"services"`
}

// ApproverRule says which approval services a gateway asks about the payouts of some keys.
type ApproverRule struct {
	Keys     []string
	AskAbove map[string]string
	Quorum   int
	Timeout  time.Duration
	Services []RemoteServer
}

func (f *ApproverRuleFile) resolve(base baseDirectory) (rule ApproverRule, err error) {
	rule = ApproverRule{Keys: f.Keys, AskAbove: f.AskAbove, Quorum: cmp.Or(f.Quorum, len(f.Services))}
	switch {
	case len(f.Keys) == 0 || len(f.Services) == 0:
		return rule, errors.New("keys and services are required")
	case len(f.AskAbove) == 0:
		return rule, errors.New(`ask_above is required: give each currency's --max-amount, as in ask_above = { EUR = "1000.00" }`)
	case rule.Quorum < 1 || rule.Quorum > len(f.Services):
		return rule, fmt.Errorf("quorum is %d, expected 1 to the %d services", rule.Quorum, len(f.Services))
	}
	for _, service := range f.Services {
		if service, err = service.resolvePaths(base); err != nil {
			return rule, prefixError("services", err)
		}
		rule.Services = append(rule.Services, service)
	}
	rule.Timeout, err = parseApprovalTimeout(f.Timeout, defaultServiceTimeout)
	return rule, err
}

// ApproverFile is an approval service's configuration file.
type ApproverFile struct {
	Version            int    `toml:"version"`
	GenesisFile        string `toml:"genesis_file"`
	SecretFile         string `toml:"secret_file"`
	PassphraseFile     string `toml:"passphrase_file,omitempty"`
	TokenFile          string `toml:"token_file"`
	ListenAddress      string `toml:"listen_address"`
	AdminListenAddress string `toml:"admin_listen_address,omitempty"`
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`
	AllowlistFile      string `toml:"allowlist_file,omitempty"`
	Endpoint           *struct {
		RemoteServer
		Timeout string `toml:"timeout,omitempty"`
	} `toml:"endpoint,omitempty"`
}

// Approver is an approval service's validated configuration. Its paths are absolute or empty.
type Approver struct {
	ClusterID                         protocol.Digest
	Key                               ed25519.PrivateKey
	TokenFile, AllowlistFile          string
	ListenAddress, AdminListenAddress string
	TLSCertificateFile, TLSKeyFile    string
	// Endpoint is nil if only the allowlist decides.
	Endpoint        *RemoteServer
	EndpointTimeout time.Duration
}

// LoadApprover reads an approval service's configuration file, its genesis file and its key.
func LoadApprover(path string) (*Approver, error) { return loadTOML(path, (*ApproverFile).resolve) }

func (f *ApproverFile) resolve(base baseDirectory) (*Approver, error) {
	approver := &Approver{
		TokenFile: base.resolvePath(f.TokenFile), AllowlistFile: base.resolvePath(f.AllowlistFile), ListenAddress: f.ListenAddress, AdminListenAddress: f.AdminListenAddress,
		TLSCertificateFile: base.resolvePath(f.TLSCertificateFile), TLSKeyFile: base.resolvePath(f.TLSKeyFile),
	}
	var sourceErr error
	if f.Endpoint != nil {
		endpoint, err := f.Endpoint.resolvePaths(base)
		timeout, timeoutErr := parseApprovalTimeout(f.Endpoint.Timeout, defaultEndpointTimeout)
		approver.Endpoint, approver.EndpointTimeout, sourceErr = &endpoint, timeout, prefixError("endpoint", cmp.Or(err, timeoutErr))
	} else {
		sourceErr = requireField("allowlist_file or endpoint", f.AllowlistFile)
	}
	if err := errors.Join(
		checkVersion(f.Version), requireField("genesis_file", f.GenesisFile), requireField("secret_file", f.SecretFile), requireField("token_file", f.TokenFile),
		validateListenAddress("listen_address", f.ListenAddress), validateOptionalListenAddress("admin_listen_address", f.AdminListenAddress),
		checkTLSFiles(f.TLSCertificateFile, f.TLSKeyFile), sourceErr,
	); err != nil {
		return nil, err
	}
	genesis, err := LoadGenesis(base.resolvePath(f.GenesisFile))
	if err != nil {
		return nil, prefixError("genesis_file", err)
	}
	secrets, err := LoadSecrets(base.resolvePath(f.SecretFile), base.resolvePath(f.PassphraseFile), RoleApprover)
	if err != nil {
		return nil, prefixError("secret_file", err)
	}
	defer secrets.Clear()
	approver.ClusterID, approver.Key = genesis.ClusterID(), secrets.GetPrivateKey()
	return approver, nil
}
