package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

type setupCommand struct {
	Secrets        setupSecretsCommand       `cmd:"" help:"Step 1, each party: generate its secrets."`
	Descriptor     setupDescriptorCommand    `cmd:"" help:"Step 2, each party: sign its public keys and addresses."`
	Genesis        setupGenesisCommand       `cmd:"" help:"Step 3, anyone: combine seven descriptors into the genesis file."`
	Confirm        setupConfirmCommand       `cmd:"" help:"Step 4, each party: check the genesis file and print its fingerprint."`
	Init           setupInitCommand          `cmd:"" help:"Step 5, each party, once: write its configuration and the first-start marker."`
	Policy         setupPolicyCommand        `cmd:"" help:"Step 6, anyone: wait for the running cluster and write policy.txt."`
	Submitter      setupSubmitterCommand     `cmd:"" help:"Generate a submitter's key."`
	Approver       setupApproverCommand      `cmd:"" help:"Generate the key of a person or service that approves payouts."`
	Gateway        setupGatewayCommand       `cmd:"" help:"Write a gateway's configuration and token."`
	SwitchGateway  setupSwitchGatewayCommand `cmd:"" help:"After a theft: give a gateway a new submitter, and revoke all its tokens."`
	Token          setupTokenCommand         `cmd:"" help:"Create a named token of a gateway, limited to some routes, keys and request IDs."`
	BlindingSecret setupBlindingCommand      `cmd:"" help:"Create the platform's secret for private payouts, or add a new one."`
	Restore        setupRestoreCommand       `cmd:"" help:"Write the configuration of a party that has run before, from its secrets."`
	Join           setupJoinCommand          `cmd:"" help:"Write the configuration for new secrets, before a change of membership."`
	Update         setupUpdateCommand        `cmd:"" help:"Add the proven changes of membership to a genesis file or a trust policy."`
	Check          setupCheckCommand         `cmd:"" help:"Ask the cluster whether a secret is current, pending or retired."`
}

type encryptionFlags struct {
	Encrypt        bool   `help:"Encrypt the secrets with a passphrase from the terminal or $$CUSTODY_PASSPHRASE_FILE."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"Encrypt the secrets with the first line of this file."`
}

// createSecrets writes the secrets of roles and lists the files.
func (f *encryptionFlags) createSecrets(directory string, roles []config.Role) (err error) {
	var passphrase string
	if f.Encrypt || f.PassphraseFile != "" {
		if passphrase, err = config.ReadPassphrase(f.PassphraseFile, "New passphrase"); err != nil {
			return err
		}
		if repeated, err := config.ReadPassphrase(f.PassphraseFile, "Repeat the passphrase"); err != nil {
			return err
		} else if repeated != passphrase {
			return errors.New("the two passphrases differ")
		}
	}
	if err := setup.CreateSecrets(directory, roles, passphrase); err != nil {
		return err
	}
	for _, role := range roles {
		fmt.Printf("Wrote %s (secret: back it up) and %s (public).\n", setup.GetSecretPath(directory, role), setup.GetPublicKeyPath(directory, role))
	}
	return nil
}

type confirmedGenesisFlags struct {
	Genesis     string `required:"" type:"path" placeholder:"FILE" help:"The genesis file."`
	Fingerprint string `required:"" placeholder:"HEX" help:"The genesis fingerprint that all seven parties confirmed."`
}

func (f *confirmedGenesisFlags) loadGenesis() (*protocol.Membership, error) {
	return config.LoadConfirmedGenesis(f.Genesis, f.Fingerprint)
}

// loadLatest also follows the epochs, with epochs.FetchLatest or confirmLatest.
func (f *confirmedGenesisFlags) loadLatest(ctx context.Context, follow func(context.Context, *protocol.Membership) (*protocol.Membership, error)) (*protocol.Membership, error) {
	known, err := f.loadGenesis()
	if err != nil {
		return nil, err
	}
	return follow(ctx, known)
}

type setupSecretsCommand struct {
	Directory string        `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for ROLE.key and ROLE.pub."`
	Roles     []config.Role `enum:"replica,signer,operator" default:"replica,signer,operator" placeholder:"ROLE" help:"Roles of this machine (default: replica,signer,operator)."`
	encryptionFlags
}

func (c *setupSecretsCommand) Run() error {
	return c.createSecrets(c.Directory, slices.Compact(slices.Sorted(slices.Values(c.Roles))))
}

type setupSubmitterCommand struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for submitter.key and submitter.pub."`
	encryptionFlags
}

func (c *setupSubmitterCommand) Run() error {
	return c.createSecrets(c.Directory, []config.Role{config.RoleSubmitter})
}

type setupApproverCommand struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for approver.key and approver.pub."`
	encryptionFlags
}

func (c *setupApproverCommand) Run() error {
	return c.createSecrets(c.Directory, []config.Role{config.RoleApprover})
}

type setupDescriptorCommand struct {
	Directory      string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory with replica.pub, signer.pub and operator.key, or with those that change. It receives descriptor.json."`
	Origin         string `placeholder:"NAME" help:"The log's name that the parties agreed on, such as payouts.example/custody."`
	Party          uint8  `placeholder:"N" help:"This party's number, 1 to 7."`
	Address        string `placeholder:"HOST:PORT" help:"Where other parties and gateways reach the replica."`
	PublicURL      string `placeholder:"URL" help:"Where monitors reach the public log API."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"Passphrase of an encrypted operator.key."`
	Genesis        string `type:"path" placeholder:"FILE" help:"For a change of membership: take the values and server keys that do not change from this updated genesis file."`
	KeepFrom       string `type:"path" placeholder:"DIR" help:"For a change of membership: take the files that --dir lacks, such as operator.key, from this directory."`
}

func (c *setupDescriptorCommand) Run() (err error) {
	options := setup.DescriptorOptions{
		Origin: c.Origin, ID: protocol.PartyID(c.Party), Address: c.Address, PublicURL: c.PublicURL, PassphraseFile: c.PassphraseFile, KeepFrom: c.KeepFrom,
	}
	if c.Genesis != "" {
		if options.Current, err = config.LoadGenesis(c.Genesis); err != nil {
			return err
		}
	} else if c.Origin == "" || c.Party == 0 || c.Address == "" || c.PublicURL == "" {
		return errors.New("expected --origin, --party, --address and --public-url, or --genesis")
	}
	descriptor, err := setup.BuildDescriptor(c.Directory, options)
	if err != nil {
		return err
	}
	if err := setup.CreateDirectory(c.Directory); err != nil {
		return err
	}
	path := filepath.Join(c.Directory, setup.DescriptorFileName)
	if err := setup.CreatePublicFile(path, config.MarshalJSON(descriptor)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Send it to the other parties. Its fingerprint is %s.\n", path, governance.ComputePartyFingerprint(&descriptor.Party))
	return nil
}

type setupGenesisCommand struct {
	Out         string   `default:"genesis.json" type:"path" placeholder:"FILE" help:"The file to create (default: genesis.json)."`
	Descriptors []string `arg:"" type:"path" help:"The seven descriptors, in any order."`
}

func (c *setupGenesisCommand) Run() error {
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
	}
	if err := setup.CheckPossession(new(protocol.Parties), descriptors); err != nil {
		return err
	}
	genesis, err := setup.BuildGenesis(descriptors)
	if err != nil {
		return err
	}
	if err := setup.CreatePublicFile(c.Out, config.MarshalGenesis(genesis)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Each party must now run `custody setup confirm` on it.\n", c.Out)
	return nil
}

type setupConfirmCommand struct {
	Genesis    string `required:"" type:"path" placeholder:"FILE" help:"The genesis file."`
	Descriptor string `required:"" type:"path" placeholder:"FILE" help:"This party's own copy of its descriptor."`
}

func (*setupConfirmCommand) Help() string {
	return "Prints the members to stderr and the fingerprint to stdout. Compare the fingerprint with each of the six other parties, " +
		"over a channel that authenticates them. If all seven agree, every key in the file belongs to the party that it names."
}

func (c *setupConfirmCommand) Run() error {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	descriptor, err := config.LoadFile(c.Descriptor, setup.ParseDescriptor)
	if err != nil {
		return err
	}
	if err := descriptor.CheckIncluded(genesis); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "origin   %s\nrules    version %d at the start\n", genesis.Origin, genesis.GetFirstRules())
	for _, id := range protocol.AllParties.ListMembers() {
		fmt.Fprintf(os.Stderr, "%s  %s  %s\n", id, genesis.GetParty(id).Address, genesis.GetParty(id).PublicURL)
	}
	fmt.Fprintf(os.Stderr, "The genesis file contains the descriptor of %s unchanged. Compare this fingerprint with all other parties:\n", descriptor.ID)
	fmt.Println(config.ComputeFingerprint(genesis))
	return nil
}

type partyFlags struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory with the secrets. It receives ROLE.toml and genesis.json."`
	confirmedGenesisFlags
	Roles          []config.Role `enum:"replica,signer" default:"replica,signer" placeholder:"ROLE" help:"Servers of this machine (default: replica,signer)."`
	PassphraseFile string        `type:"path" placeholder:"FILE" help:"Passphrase of encrypted secrets. The servers read it at each start."`
	DataDirectory  string        `name:"data-dir" type:"path" placeholder:"DIR" help:"The replica's data directory (default: DIR/data)."`
	Listen         string        `placeholder:"HOST:PORT" help:"The replica's mutual TLS listener (default: the port of its genesis address)."`
	PublicListen   string        `placeholder:"HOST:PORT" help:"The replica's plain HTTP listener for the public log (default: the port of its public URL)."`
	ReplicaAddress string        `placeholder:"HOST:PORT" help:"Where the signer reaches the replica (default: its genesis address)."`
	ReplicaAdmin   string        `placeholder:"HOST:PORT" help:"The replica's listener for metrics and health checks, or none (default: none for init; otherwise loopback at its port + 2)."`
	SignerAdmin    string        `placeholder:"HOST:PORT" help:"The signer's listener for metrics and health checks, or none (default: none for init and for a second signer; otherwise loopback at the replica's port + 3)."`
}

func (f *partyFlags) getOptions() setup.PartyOptions {
	return setup.PartyOptions{
		Roles: f.Roles, PassphraseFile: f.PassphraseFile, DataDirectory: f.DataDirectory,
		ListenAddress: f.Listen, PublicListenAddress: f.PublicListen, ReplicaAddress: f.ReplicaAddress,
		ReplicaAdminAddress: f.ReplicaAdmin, SignerAdminAddress: f.SignerAdmin,
	}
}

func (f *partyFlags) printStartCommands(files *setup.PartyFiles) {
	if files.Replica != nil {
		fmt.Printf("The replica's admin listener is %s.\n", cmp.Or(files.Replica.AdminListenAddress, "off"))
	}
	if files.Signer != nil {
		fmt.Printf("The signer's admin listener is %s.\n", cmp.Or(files.Signer.AdminListenAddress, "off"))
	}
	fmt.Printf("Configured %s. Start it with:\n", files.ID)
	for _, role := range f.Roles {
		fmt.Printf("  custody %s --config %s\n", role, setup.GetConfigPath(f.Directory, string(role)))
	}
}

type setupInitCommand struct{ partyFlags }

func (*setupInitCommand) Help() string {
	return "The first-start marker lets the replica vote with an empty disk, which is safe only if it has never voted. " +
		"For a party that has ever run, use `custody setup restore`. This command asks the parties' public URLs, and refuses if the cluster has run."
}

func (c *setupInitCommand) Run(ctx context.Context) error {
	genesis, err := c.loadGenesis()
	if err != nil {
		return err
	}
	if slices.Contains(c.Roles, config.RoleReplica) {
		if err := setup.CheckClusterIsNew(ctx, genesis); err != nil {
			return err
		}
	}
	files, err := setup.InitializeParty(c.Directory, genesis, c.getOptions())
	if err != nil {
		return err
	}
	c.printStartCommands(files)
	return nil
}

type setupRestoreCommand struct {
	partyFlags
	AllowWithoutQuorum bool `help:"Continue although fewer than five parties confirm that the genesis file and the secrets are current."`
}

func (*setupRestoreCommand) Help() string {
	return "Writes no first-start marker. The replica fetches the log from its peers before it votes, and the signer rebuilds its shares from that log."
}

func (c *setupRestoreCommand) Run(ctx context.Context) error {
	genesis, err := c.loadLatest(ctx, confirmLatest)
	isUnconfirmed := errors.Is(err, epochs.ErrUnconfirmed)
	if isUnconfirmed && !c.AllowWithoutQuorum {
		return fmt.Errorf("%w; the secrets may be retired, so nothing was written. If the cluster needs this party for a quorum, pass --allow-without-quorum", err)
	} else if err != nil && !isUnconfirmed {
		return err
	}
	files, err := setup.RestoreParty(c.Directory, genesis, c.getOptions())
	if err != nil {
		return err
	}
	c.printStartCommands(files)
	return nil
}

type setupPolicyCommand struct {
	confirmedGenesisFlags
	Out     string        `default:"policy.txt" type:"path" placeholder:"FILE" help:"The file to create (default: policy.txt)."`
	Timeout time.Duration `default:"10m" placeholder:"DURATION" help:"How long to wait for the log key (default: 10m)."`
}

func (c *setupPolicyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	genesis, err := c.loadLatest(ctx, epochs.FetchLatest)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	policy, err := setup.WaitForLatestPolicy(ctx, genesis, logger)
	if err != nil {
		return err
	}
	if err := setup.CreatePublicFile(c.Out, policy); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. It is all that a verifier needs.\n", c.Out)
	return setup.WaitUntil(ctx, logger, "a signing quorum", func() error { return clusterstatus.FetchCluster(ctx, genesis).Diagnose().CheckQuorum() })
}

type setupGatewayCommand struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory with submitter.key. It receives gateway.toml, token, genesis.json and policy.txt."`
	confirmedGenesisFlags
	Policy         string `required:"" type:"path" placeholder:"FILE" help:"The trust policy, policy.txt."`
	SubmitterID    string `required:"" placeholder:"ID" help:"The ID under which the operators added submitter.pub."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"Passphrase of an encrypted submitter.key. The gateway reads it at each start."`
	Listen         string `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"The API's listener (default: 127.0.0.1:7400). Beyond loopback it needs TLS."`
	Admin          string `placeholder:"HOST:PORT" help:"The listener for metrics and health checks (default: none)."`
	TLSCertificate string `type:"path" placeholder:"FILE" help:"PEM certificate chain of the API."`
	TLSKey         string `type:"path" placeholder:"FILE" help:"PEM private key of the API."`
}

func (c *setupGatewayCommand) Run() error {
	genesis, err := c.loadGenesis()
	if err != nil {
		return err
	}
	policy, err := config.ReadFile(c.Policy)
	if err != nil {
		return err
	}
	if err := setup.ConfigureGateway(c.Directory, genesis, policy, setup.GatewayOptions{
		SubmitterID: c.SubmitterID, PassphraseFile: c.PassphraseFile, ListenAddress: c.Listen, AdminListenAddress: c.Admin,
		TLSCertificateFile: c.TLSCertificate, TLSKeyFile: c.TLSKey,
	}); err != nil {
		return err
	}
	fmt.Printf("Wrote the bearer token to %s. Start the gateway with:\n  custody gateway --config %s\n",
		filepath.Join(c.Directory, setup.TokenFileName), setup.GetConfigPath(c.Directory, "gateway"))
	return nil
}
