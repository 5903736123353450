package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// maxProposalFileSize allows for base64 and line ends.
const maxProposalFileSize = 2 * governance.MaxProposalSize

type governanceCommand struct {
	Propose    proposeCommand        `cmd:"" help:"Write a proposal file."`
	Inspect    inspectCommand        `cmd:"" help:"Print a proposal in readable form, and check approvals of it."`
	Approve    approveCommand        `cmd:"" help:"Sign a proposal with an operator key. It needs no network."`
	Submit     submitCommand         `cmd:"" help:"Send a proposal and its approvals to the cluster."`
	List       listGovernanceCommand `cmd:"" help:"List submitters, grants, freezes, spending limits and voids, verified from the public log."`
	RevokeSelf revokeSelfCommand     `cmd:"" help:"Revoke a submitter at once and permanently, with its own key and no approvals."`
}

// proposalFlags are common to the commands that read a proposal.
type proposalFlags struct {
	Genesis  string `required:"" help:"The cluster's genesis file." placeholder:"FILE"`
	Proposal string `arg:"" help:"Proposal file."`
}

func (f *proposalFlags) loadProposal() (*protocol.Membership, *governance.Proposal, error) {
	membership, err := config.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, nil, err
	}
	text, err := readLimitedFile(context.Background(), f.Proposal, maxProposalFileSize)
	if err != nil {
		return nil, nil, err
	}
	proposal, err := governance.ParseProposalPEM(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", f.Proposal, err)
	}
	return membership, proposal, cmp.Or(proposal.CheckCluster(membership), proposal.CheckNewKeys())
}

// readLimitedFile is for files that can be larger than config.ReadFile allows.
func readLimitedFile(ctx context.Context, path string, maxSize int) ([]byte, error) {
	file, err := process.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if len(data) > maxSize {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxSize)
	}
	return data, err
}

// loadApprovals verifies the files, and keeps one current approval of each party of approvers.
// It also keeps those of retired operator keys, with which a submission gets an earlier decision.
func loadApprovals(membership *protocol.Membership, proposal *governance.Proposal, paths []string) (approvals []governance.Approval, approvers protocol.PartySet, err error) {
	for _, path := range paths {
		approval, err := config.LoadFile(path, governance.ParseApprovalPEM)
		if err != nil {
			return nil, 0, err
		}
		if approval.IsRetired(membership, proposal.Digest) {
			slog.Warn("the approval does not count, because its operator key has been replaced", "file", path, "party", approval.Party.String())
			approvals = append(approvals, approval)
			continue
		}
		if err := approval.Verify(membership, proposal.Digest); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", path, err)
		}
		if !approvers.Contains(approval.Party) {
			approvals, approvers = append(approvals, approval), approvers.With(approval.Party)
		}
	}
	return approvals, approvers, nil
}

type inspectCommand struct {
	proposalFlags
	previewFlags
	Approvals []string `arg:"" optional:"" help:"Approval files."`
}

func (c *inspectCommand) Run(ctx context.Context) error {
	membership, proposal, err := c.loadProposal()
	if err != nil {
		return err
	}
	fmt.Print(proposal.Describe(membership))
	// Either the public log or the replicas suffice to count the approvals.
	state, stateErr := c.fetchPreviewState(ctx, proposal)
	latest := membership
	if state != nil {
		if logged := state.GetMembership(); logged.ClusterID() == latest.ClusterID() && logged.Epoch > latest.Epoch {
			latest = logged
		}
	}
	if c.Policy != "" || proposal.ActivatedVersion != 0 {
		if latest, err = epochs.FetchLatest(ctx, latest); err != nil {
			return err
		}
	}
	_, approvers, err := loadApprovals(latest, proposal, c.Approvals)
	if err != nil {
		return err
	}
	if len(c.Approvals) > 0 {
		fmt.Printf("\nValid approvals: %d of the %d required (%s)\n", approvers.Count(), proposal.GetQuorum(), approvers)
	}
	printReadiness(ctx, latest, proposal)
	if stateErr != nil {
		return stateErr
	}
	preview, err := previewProposal(ctx, state, proposal, latest)
	if err == nil {
		fmt.Printf("\n%s\n", preview)
	}
	return err
}

type approveCommand struct {
	proposalFlags
	OperatorKey string `required:"" help:"This party's operator key file." placeholder:"FILE"`
	Out         string `required:"" help:"Approval file to create." placeholder:"FILE"`
}

func (c *approveCommand) Run() error {
	membership, proposal, err := c.loadProposal()
	if err != nil {
		return err
	}
	fmt.Print(proposal.Describe(membership))
	if err := setup.CheckProposedMemberships(membership, proposal); err != nil {
		return err
	}
	operatorKey, err := config.LoadPrivateKey(c.OperatorKey)
	if err != nil {
		return err
	}
	approval, err := proposal.CheckAndApprove(membership, operatorKey, time.Now())
	if err != nil {
		return err
	}
	if err := config.CreateFile(c.Out, approval.MarshalPEM(), config.PublicMode); err != nil {
		return err
	}
	fmt.Printf("\nWrote the approval of %s to %s\n", approval.Party, c.Out)
	return nil
}

type submitCommand struct {
	proposalFlags
	Approvals []string      `arg:"" help:"Approval files."`
	Timeout   time.Duration `help:"How long to wait for the cluster's decision." default:"1m"`
}

func (c *submitCommand) Run(ctx context.Context) error {
	membership, proposal, err := c.loadProposal()
	if err != nil {
		return err
	}
	if membership, err = epochs.FetchLatest(ctx, membership); err != nil {
		return err
	}
	approvals, _, err := loadApprovals(membership, proposal, c.Approvals)
	if err != nil {
		return err
	}
	if err := checkNoPartyWentBack(ctx, membership, proposal); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, errors.New("timed out"))
	defer cancel()
	index, err := submitProposal(ctx, membership, proposal, approvals)
	if err != nil {
		return governance.AddRemedy(err)
	}
	fmt.Printf("Proposal %s took effect at log entry %d\n", proposal.Digest, index)
	if keyCount := len(proposal.ListCreatedKeys()); keyCount > 0 {
		fmt.Printf("Its %d keys appear in \"custody keys list\" once they are generated\n", keyCount)
	}
	for _, name := range proposal.ListCreatedNamespaces() {
		fmt.Printf("Keys of %s can be created once \"custody governance list\" shows its root key\n", name)
	}
	if submit.HasVoid(proposal) {
		if err := submit.WaitUntilBinding(ctx, membership, index); err != nil {
			return err
		}
		fmt.Println("Every \"custody bank accept\" that starts from now on rejects the void payouts")
	} else {
		waitForPublication(ctx, membership, index)
	}
	return submit.WaitForMove(ctx, membership, proposal)
}

// waitForPublication lets the operator's next command see the entry at index. It only
// warns, because a machine that submits need not reach the public logs.
func waitForPublication(ctx context.Context, membership *protocol.Membership, index uint64) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := submit.WaitForPublication(ctx, membership, index); err != nil {
		slog.Warn("the public log may not show the proposal yet", "error", err)
	}
}

type revokeSelfCommand struct {
	Genesis      string        `required:"" help:"The cluster's genesis file." placeholder:"FILE"`
	SubmitterKey string        `required:"" help:"The submitter's private key file." placeholder:"FILE"`
	Timeout      time.Duration `help:"How long to wait for the cluster's decision." default:"1m"`
	Submitter    string        `arg:"" help:"Submitter ID."`
}

func (c *revokeSelfCommand) Run(ctx context.Context) error {
	membership, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	key, err := config.LoadPrivateKey(c.SubmitterKey)
	if err != nil {
		return err
	}
	proposal, approvals, err := governance.NewSelfRevocation(membership, time.Now(), c.Submitter, key)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, errors.New("timed out"))
	defer cancel()
	index, err := submit.SubmitAndGetIndex(ctx, membership, proposal, approvals)
	if err == nil {
		fmt.Printf("Submitter %s is revoked from log entry %d\n", c.Submitter, index)
		waitForPublication(ctx, membership, index)
	}
	return err
}
