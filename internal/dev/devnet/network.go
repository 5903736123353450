package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

// Network is a running cluster with its gateway. It never restarts a process by
// itself.
type Network struct {
	Genesis *protocol.Membership
	// Policy is the content of policy.txt.
	Policy  []byte
	Gateway *Process

	options    Options
	directory  *directory
	ports      portRange
	links      links
	interfaces networkInterfaces
	parties    []*Party
	stopOnce   sync.Once
}

// Start sets up or resumes the network in options.Directory, and returns once it
// can sign with every key and dev.json is written. ctx bounds only the start;
// the caller must call Stop.
func Start(ctx context.Context, options Options) (*Network, error) {
	if err := options.normalizeFields(); err != nil {
		return nil, err
	}
	directory, err := openDirectory(&options)
	if err != nil {
		return nil, err
	}
	network := &Network{options: options, directory: directory, ports: portRange(directory.state.BasePort)}
	if err := network.startCluster(ctx); err != nil {
		_ = network.Stop()
		return nil, err
	}
	return network, nil
}

// GetParty returns the party with the valid id.
func (n *Network) GetParty(id protocol.PartyID) *Party { return n.parties[id-1] }

// ListProcesses returns the processes of all parties, and then the gateway.
func (n *Network) ListProcesses() []*Process {
	var processes []*Process
	for _, party := range n.parties {
		processes = append(processes, party.ListProcesses()...)
	}
	if n.Gateway != nil {
		processes = append(processes, n.Gateway)
	}
	return processes
}

// Stop stops the processes and the proxies, and unlocks the directory. The error
// names each process that did not shut down cleanly. Later calls do nothing.
func (n *Network) Stop() (err error) {
	n.stopOnce.Do(func() {
		// The gateway goes first, so that it can finish its calls.
		if n.Gateway != nil {
			err = n.Gateway.Stop()
		}
		processes := n.ListProcesses()
		failures := make([]error, len(processes))
		var stopping sync.WaitGroup
		for i, process := range processes {
			stopping.Go(func() { failures[i] = process.Stop() })
		}
		stopping.Wait()
		n.links.closeProxies()
		err = errors.Join(err, errors.Join(failures...), n.directory.lock.Close())
	})
	return err
}

func (n *Network) isProxied() bool       { return n.options.RoundTrip > 0 || n.options.LinkProxies }
func (n *Network) getGatewayURL() string { return "http://" + n.ports.getAddress(gatewayOffset) }

func (n *Network) startCluster(ctx context.Context) (err error) {
	if err := n.ports.checkFree(n.options.SignerCount, n.isProxied()); err != nil {
		return err
	}
	if n.Genesis, err = n.directory.prepareGenesis(n.options.GetLinkHost); err != nil {
		return err
	}
	if err := n.startParties(); err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go n.watchProcesses(ctx, !n.directory.state.IsProposalApplied, cancel)

	if n.Policy, err = setup.WaitForPolicy(ctx, n.Genesis, n.options.Logger); err != nil {
		return err
	}
	if err := n.directory.replaceFiles(setup.PolicyFileName, n.Policy, ".", gatewayDirectory); err != nil {
		return err
	}
	if version := n.options.getRulesVersion(); governance.NeedsActivation(version) {
		if err := n.ActivateVersion(ctx, version, 0); err != nil {
			return fmt.Errorf("activate the rules of version %d: %w", version, errors.Join(err, context.Cause(ctx)))
		}
	}
	if err := n.createKeys(ctx); err != nil {
		return fmt.Errorf("create the keys and the submitter: %w", errors.Join(err, context.Cause(ctx)))
	}
	if err := n.Gateway.Start(); err != nil {
		return err
	}
	if err := n.waitUntilSigning(ctx); err != nil {
		return err
	}
	if count := n.options.DerivedKeyCount; count != nil {
		if err := n.CreateDerivedKeys(ctx, *count); err != nil {
			return fmt.Errorf("create the derived keys: %w", errors.Join(err, context.Cause(ctx)))
		}
	}
	return n.writeManifest()
}

// startParties writes all configuration files and starts everything except the
// gateway, which needs the policy.
func (n *Network) startParties() error {
	if n.isProxied() {
		n.SetBandwidth(n.options.Bandwidth)
		if err := n.links.startProxies(n.ports, &n.options, &n.interfaces); err != nil {
			return err
		}
	}
	for _, id := range protocol.AllParties.ListMembers() {
		plan, err := n.planParty(id)
		if err != nil {
			return err
		}
		party, err := n.configureParty(plan)
		if err != nil {
			return err
		}
		n.parties = append(n.parties, party)
	}
	gatewayFile := setup.BuildGatewayFile(setup.GatewayOptions{
		SubmitterID: SubmitterID, ListenAddress: n.ports.getAddress(gatewayOffset), AdminListenAddress: n.ports.getAddress(gatewayAdminOffset),
	})
	if err := keepGatewaySettings(&n.options, n.directory.getGatewayConfigPath(), gatewayFile); err != nil {
		return err
	}
	n.Gateway = n.newProcess("gateway", "gateway", n.buildCommand("gateway", n.directory.getGatewayConfigPath()), gatewayFile.AdminListenAddress)
	if err := n.directory.replaceFiles(setup.GetConfigPath("", "gateway"), config.MarshalTOML(gatewayFile), gatewayDirectory); err != nil {
		return err
	}
	if _, err := config.CreateBlindingSecret(n.directory.getPath(gatewayDirectory, config.BlindingFileName)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	n.options.Logger.Info("starting seven parties", "origin", n.Genesis.Origin, "logs", n.directory.getPath(logDirectory))
	for _, party := range n.parties {
		if err := party.Start(); err != nil {
			return err
		}
	}
	return nil
}

// ActivateRules is ActivateVersion for the newest rules.
func (n *Network) ActivateRules(ctx context.Context, excluded protocol.PartySet) error {
	return n.ActivateVersion(ctx, protocol.MaxBlockVersion, excluded)
}

// ActivateVersion starts the rules of blockVersion, unless they are active, and returns once a public
// log shows them. It leaves the readiness of the parties to the caller.
func (n *Network) ActivateVersion(ctx context.Context, blockVersion uint8, excluded protocol.PartySet) error {
	proposal, err := governance.NewProposal(n.Genesis, time.Now().Add(governance.MaxProposalLifetime-time.Hour),
		governance.ActivateRules(blockVersion, excluded))
	if err != nil {
		return err
	}
	approvals, err := n.ApproveProposal(proposal, protocol.AllParties)
	if err != nil {
		return err
	}
	index, err := submit.SubmitAndGetIndex(ctx, n.Genesis, proposal, approvals)
	if rejection, ok := errors.AsType[*submit.RejectedError](err); ok && rejection.Detail == governance.ErrRulesActive.Error() {
		return nil
	}
	if err != nil {
		return err
	}
	return submit.WaitForPublication(ctx, n.Genesis, index)
}

// createKeys submits the proposal that creates the keys and grants them to the
// gateway, unless an earlier start saw it applied.
func (n *Network) createKeys(ctx context.Context) error {
	state := n.directory.state
	if state.IsProposalApplied {
		return nil
	}
	n.options.Logger.Info("generating keys", "key_count", state.KeyCount)
	submitterKey, err := config.LoadPublicKey(setup.GetPublicKeyPath(n.directory.getPath(gatewayDirectory), config.RoleSubmitter))
	if err != nil {
		return err
	}
	keys := []string{fmt.Sprintf("key-{0..%d}", state.KeyCount-1)}
	return n.submitOnce(ctx, &state.Proposal, &state.IsProposalApplied,
		governance.CreateKeys(keys), governance.AddSubmitter(SubmitterID, submitterKey), governance.GrantKeys(SubmitterID, keys))
}

// submitOnce submits the proposal in saved, which it first builds of operations if that is nil.
// saved and isApplied are fields of the directory's state.
func (n *Network) submitOnce(ctx context.Context, saved *[]byte, isApplied *bool, operations ...governance.Operation) error {
	if *saved == nil {
		proposal, err := governance.NewProposal(n.Genesis, time.Now().Add(governance.MaxProposalLifetime-time.Hour), operations...)
		if err != nil {
			return err
		}
		*saved = proposal.Bytes
		if err := n.directory.saveState(); err != nil {
			return err
		}
	}
	proposal, err := governance.ParseProposal(*saved)
	if err != nil {
		return err
	}
	approvals, err := n.ApproveProposal(proposal, protocol.AllParties)
	if err != nil {
		return err
	}
	if err := submit.Submit(ctx, n.Genesis, proposal, approvals); err != nil {
		return err
	}
	*isApplied = true
	return n.directory.saveState()
}

// ApproveProposal returns the approvals of the given parties' operators.
func (n *Network) ApproveProposal(proposal *governance.Proposal, parties protocol.PartySet) ([]governance.Approval, error) {
	var approvals []governance.Approval
	for _, id := range parties.ListMembers() {
		operatorKey, err := config.LoadPrivateKey(n.directory.getOperatorKeyPath(id))
		if err != nil {
			return nil, err
		}
		approvals = append(approvals, proposal.Approve(id, operatorKey))
	}
	return approvals, nil
}
