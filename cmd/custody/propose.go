package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

// maxKeyFileSize fits the largest number of IDs with CRLF line ends.
const maxKeyFileSize = governance.MaxOperationKeys * (protocol.MaxNameSize + 2)

type proposeCommand struct {
	Genesis   string        `required:"" help:"The cluster's genesis file." placeholder:"FILE"`
	Out       string        `required:"" help:"Proposal file to create." placeholder:"FILE"`
	ExpiresIn time.Duration `help:"How long the proposal can be approved and submitted; at most 720h." default:"72h"`
	previewFlags

	CreateKeys        createKeysCommand        `cmd:"" help:"Generate payout keys under new IDs (5 approvals)."`
	CreateNamespace   createNamespaceCommand   `cmd:"" help:"Let a submitter create keys whose IDs have a prefix (5 approvals)."`
	AddSubmitter      addSubmitterCommand      `cmd:"" help:"Register a submitter (5 approvals)."`
	RotateSubmitter   rotateSubmitterCommand   `cmd:"" help:"Replace a submitter's public key (5 approvals)."`
	RevokeSubmitter   revokeSubmitterCommand   `cmd:"" help:"Revoke a submitter permanently (3 approvals)."`
	VoidPayouts       voidPayoutsCommand       `cmd:"" help:"Revoke a submitter, and tell the banks not to pay what it logged since a time (3 approvals)."`
	ReplaceSubmitter  replaceSubmitterCommand  `cmd:"" help:"Revoke a submitter, and add one with its grants, limits, approvers and prefix (5 approvals). Needs --policy."`
	GrantKeys         grantKeysCommand         `cmd:"" help:"Let a submitter sign with keys (5 approvals)."`
	FreezeKeys        freezeKeysCommand        `cmd:"" help:"Refuse new requests for keys (3 approvals)."`
	UnfreezeKeys      unfreezeKeysCommand      `cmd:"" help:"Accept new requests for frozen keys again (5 approvals)."`
	WithdrawKeys      withdrawKeysCommand      `cmd:"" help:"End a submitter's grant of keys (3 approvals)."`
	SetLimits         setLimitsCommand         `cmd:"" help:"Replace the spending limit of keys or of a submitter in one currency (3 approvals to narrow, 5 to widen)."`
	RemoveLimits      removeLimitsCommand      `cmd:"" help:"Remove all spending limits and approvers of keys or of a submitter (5 approvals)."`
	SetApprovers      setApproversCommand      `cmd:"" help:"Let approvers lift the spending limits of keys or of a submitter, up to a limit of their own (5 approvals)."`
	SetApproverLimits setApproverLimitsCommand `cmd:"" help:"Replace the limit of existing approvers in one currency (3 approvals to narrow, 5 to widen)."`
	RemoveApprover    removeApproverCommand    `cmd:"" help:"Remove an approver from all keys and submitters (3 approvals)."`
	SetPrefix         setPrefixCommand         `cmd:"" help:"Confine a submitter to request IDs with a prefix (3 approvals to narrow, 5 to widen)."`
	ChangeMembers     changeMembersCommand     `cmd:"" help:"Move parties, refresh all shares or replace a party (5 approvals)."`
	ActivateRules     activateRulesCommand     `cmd:"" help:"Start the newest rules that this program knows, once the parties are upgraded (5 approvals)."`
	CancelChange      cancelChangeCommand      `cmd:"" help:"Abandon a refresh that has not ended (3 approvals)."`
}

func (c *proposeCommand) writeProposal(ctx context.Context, operations ...governance.Operation) error {
	membership, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	return c.writeProposalFor(ctx, membership, operations...)
}

func (c *proposeCommand) writeProposalFor(ctx context.Context, membership *protocol.Membership, operations ...governance.Operation) error {
	if !slices.ContainsFunc(operations, func(o governance.Operation) bool { return o.Kind.CanLiftRestriction() }) {
		return c.writeFile(ctx, membership, operations)
	}
	state, err := c.fetchState(ctx, membership)
	if err == nil {
		return c.writeWithPrecondition(ctx, membership, state, operations)
	}
	if c.Policy != "" || ctx.Err() != nil || operations[0].Kind.AlwaysLiftsRestriction() {
		return fmt.Errorf("%s needs the current restrictions from the public log: %w", operations[0].Kind, err)
	}
	slog.Warn("the public log is unreadable, so the cluster rejects this proposal if it lifts a restriction", "error", err)
	return c.writeFile(ctx, membership, operations)
}

// fetchState reads the log of --policy or, without that option, of membership.
func (c *proposeCommand) fetchState(ctx context.Context, membership *protocol.Membership) (*governance.State, error) {
	if c.Policy == "" {
		return submit.FetchGovernanceState(ctx, membership)
	}
	public, err := fetchPublicState(ctx, c.Policy)
	if err != nil {
		return nil, err
	}
	return public.State, nil
}

func (c *proposeCommand) writeWithPrecondition(ctx context.Context, membership *protocol.Membership, state *governance.State, operations []governance.Operation) error {
	operations, err := state.AddPrecondition(operations)
	if err != nil {
		return err
	}
	return c.writeFile(ctx, membership, operations)
}

func (c *proposeCommand) writeFile(ctx context.Context, membership *protocol.Membership, operations []governance.Operation) error {
	now := time.Now()
	proposal, err := governance.NewProposalAt(membership, now, now.Add(c.ExpiresIn), operations...)
	if err != nil {
		return err
	}
	if err := proposal.CheckNewKeys(); err != nil {
		return err
	}
	state, err := c.fetchPreviewState(ctx, proposal)
	if err != nil {
		return err
	}
	preview, err := previewProposal(ctx, state, proposal, nil)
	if err != nil {
		return err
	}
	if err := config.CreateFile(c.Out, proposal.MarshalPEM(), config.PublicMode); err != nil {
		return err
	}
	fmt.Printf("%s\n%s\nWrote the proposal to %s\n", proposal.Describe(membership), preview, c.Out)
	return nil
}

// keySelection names keys on the command line, in a file, or both.
type keySelection struct {
	Keys     []string `arg:"" optional:"" help:"Key IDs, ranges such as 'key-{0..1999}', or namespaces such as 'merchant-*'."`
	KeysFile string   `help:"File with one key ID, range or namespace a line." placeholder:"FILE"`
}

// proposeForKeys proposes one operation on the selected keys for each of builders.
func (s *keySelection) proposeForKeys(ctx context.Context, propose *proposeCommand, builders ...func(keyIDs []string) governance.Operation) error {
	keyIDs := s.Keys
	if s.KeysFile != "" {
		text, err := readLimitedFile(ctx, s.KeysFile, maxKeyFileSize)
		if err != nil {
			return err
		}
		keyIDs = append(keyIDs, strings.Fields(strings.TrimPrefix(string(text), "\ufeff"))...)
	}
	var operations []governance.Operation
	for _, build := range builders {
		operations = append(operations, build(keyIDs))
	}
	// Only a creation is checked, because key IDs are permanent, and listings name existing keys with such ranges.
	if operations[0].Kind == governance.KindCreateKeys {
		for _, pattern := range keyIDs {
			if err := governance.CheckRangePadding(pattern); err != nil {
				return err
			}
		}
	}
	return propose.writeProposal(ctx, operations...)
}

func bindGrant(submitterID string) func(keyIDs []string) governance.Operation {
	return func(keyIDs []string) governance.Operation { return governance.GrantKeys(submitterID, keyIDs) }
}

type createKeysCommand struct {
	keySelection
	limitFlags
	GrantTo string `help:"Also grant the keys to this existing submitter." placeholder:"SUBMITTER"`
}

func (c *createKeysCommand) Run(ctx context.Context, propose *proposeCommand) error {
	builders := []func(keyIDs []string) governance.Operation{governance.CreateKeys}
	if c.limitFlags != (limitFlags{}) {
		limit, err := c.parseLimit(propose.bindCurrencyCheck(ctx))
		if err != nil {
			return err
		}
		builders = append(builders, func(keyIDs []string) governance.Operation { return governance.SetLimits("", keyIDs, limit) })
	}
	if c.GrantTo != "" {
		builders = append(builders, bindGrant(c.GrantTo))
	}
	return c.proposeForKeys(ctx, propose, builders...)
}

type grantKeysCommand struct {
	Submitter string `arg:"" help:"Submitter ID."`
	keySelection
}

func (c *grantKeysCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForKeys(ctx, propose, bindGrant(c.Submitter))
}

type freezeKeysCommand struct{ keySelection }

func (c *freezeKeysCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForKeys(ctx, propose, governance.FreezeKeys)
}

type unfreezeKeysCommand struct{ keySelection }

func (c *unfreezeKeysCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForKeys(ctx, propose, governance.UnfreezeKeys)
}

// submitterKeyArguments name a submitter and a new public key for it.
type submitterKeyArguments struct {
	Submitter string `arg:"" help:"Submitter ID."`
	PublicKey string `arg:"" help:"The submitter's public key file."`
}

func (a *submitterKeyArguments) proposeForSubmitter(ctx context.Context, propose *proposeCommand, build func(string, ed25519.PublicKey) governance.Operation) error {
	publicKey, err := config.LoadPublicKey(a.PublicKey)
	if err != nil {
		return err
	}
	return propose.writeProposal(ctx, build(a.Submitter, publicKey))
}

type addSubmitterCommand struct{ submitterKeyArguments }

func (c *addSubmitterCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForSubmitter(ctx, propose, governance.AddSubmitter)
}

type rotateSubmitterCommand struct{ submitterKeyArguments }

func (c *rotateSubmitterCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForSubmitter(ctx, propose, governance.RotateSubmitter)
}

type revokeSubmitterCommand struct {
	Submitter string `arg:"" help:"Submitter ID."`
}

func (c *revokeSubmitterCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return propose.writeProposal(ctx, governance.RevokeSubmitter(c.Submitter))
}

type voidPayoutsCommand struct {
	Submitter string    `arg:"" help:"Submitter ID. It may be revoked already."`
	Since     time.Time `required:"" help:"The earliest time at which the theft can have happened, in RFC 3339, such as 2027-01-08T09:00:00Z." placeholder:"TIME"`
}

func (c *voidPayoutsCommand) Run(ctx context.Context, propose *proposeCommand) error {
	if c.Since.After(time.Now()) {
		return fmt.Errorf("--since is %s, expected a time in the past", c.Since.Format(time.RFC3339))
	}
	return propose.writeProposal(ctx, governance.VoidPayouts(c.Submitter, c.Since))
}

type replaceSubmitterCommand struct {
	Old string `arg:"" help:"The ID of the submitter to replace."`
	submitterKeyArguments
}

func (c *replaceSubmitterCommand) Run(ctx context.Context, propose *proposeCommand) error {
	if propose.Policy == "" {
		return errors.New("replace-submitter needs --policy, to read the grants, limits and prefix from the log")
	}
	publicKey, err := config.LoadPublicKey(c.PublicKey)
	if err != nil {
		return err
	}
	state, err := fetchPublicState(ctx, propose.Policy)
	if err != nil {
		return err
	}
	operations, err := state.BuildReplacement(c.Old, c.Submitter, publicKey)
	if err != nil {
		return err
	}
	membership, err := config.LoadGenesis(propose.Genesis)
	if err != nil {
		return err
	}
	return propose.writeWithPrecondition(ctx, membership, state.State, operations)
}

type withdrawKeysCommand grantKeysCommand

func (c *withdrawKeysCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return c.proposeForKeys(ctx, propose, func(keyIDs []string) governance.Operation { return governance.WithdrawKeys(c.Submitter, keyIDs) })
}

type setPrefixCommand struct {
	Submitter string `arg:"" help:"Submitter ID."`
	Prefix    string `arg:"" help:"The start of its new request IDs, or an empty argument for any."`
}

func (c *setPrefixCommand) Run(ctx context.Context, propose *proposeCommand) error {
	if prefixErr := governance.CheckPrefix(c.Prefix); prefixErr != nil {
		membership, err := config.LoadGenesis(propose.Genesis)
		if err != nil {
			return err
		}
		if state, err := propose.fetchState(ctx, membership); err != nil || state.GetRulesVersion() < protocol.BlockVersion6 {
			return errors.Join(prefixErr, err)
		}
	}
	return propose.writeProposal(ctx, governance.SetPrefix(c.Submitter, c.Prefix))
}
