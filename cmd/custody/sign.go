package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/payoutfile/signing"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/receipt"
)

// payoutFileFlags are the options of the commands that compare the log with a payout file.
type payoutFileFlags struct {
	formatFlags
	ExpectedKey string `help:"The key of the payouts of an expected pain.001 file." placeholder:"KEY_ID"`
}

func (f *payoutFileFlags) buildOptions() (payoutfile.ReadOptions, error) {
	return f.buildOptionsForKey(f.ExpectedKey)
}

// formatFlags are the options of all commands that read a payout file.
type formatFlags struct {
	Profile          string   `help:"A TOML file that says which columns make up each field, for a payout file with its own column names." placeholder:"FILE"`
	DecimalSeparator string   `help:"Read every amount with a decimal point or comma. Without it, an amount such as 1,234 is refused." enum:",point,comma" default:"" placeholder:"point|comma"`
	IgnoreColumn     []string `help:"State that this column, or this element of a pain.001 file, has no bearing on the payment. Repeatable." sep:"none" placeholder:"NAME"`
	ExecutingBank    string   `help:"The bank of those payouts of a pain.001 file whose debtor's agent has neither a BIC nor a bank code." placeholder:"NAME"`
	AcceptValue      []string `help:"State that this value or title in the payout file is correct, although a check objects to it. Repeatable." sep:"none" placeholder:"VALUE"`
}

func (f *formatFlags) buildOptionsForKey(keyID string) (options payoutfile.ReadOptions, err error) {
	options = payoutfile.ReadOptions{DecimalSeparator: payoutfile.DecimalSeparator(f.DecimalSeparator), IgnoredColumns: f.IgnoreColumn, AcceptedValues: f.AcceptValue}
	options.KeyID, options.ExecutingBank = keyID, f.ExecutingBank
	if f.Profile == "" {
		return options, nil
	}
	file, err := os.Open(f.Profile)
	if err != nil {
		return options, err
	}
	defer file.Close()
	if options.Profile, err = payoutfile.ReadProfile(file); err != nil {
		return options, fmt.Errorf("profile %s is invalid: %w", f.Profile, err)
	}
	return options, nil
}

type signCommand struct {
	Connection      gatewayFlags  `embed:""`
	Out             string        `help:"File for the receipts, one a line. Rows whose receipt it already holds are not sent again." placeholder:"RECEIPTS"`
	ExpectCount     *int          `help:"Sign nothing unless the file has this many distinct payouts." placeholder:"N"`
	ExpectTotal     []string      `help:"Sign nothing unless the payouts add up to this. Repeat it for each currency." sep:"none" placeholder:"EUR=1250.00"`
	Key             string        `help:"The key that signs the payouts of a pain.001 file." placeholder:"KEY_ID"`
	Format          formatFlags   `embed:""`
	RetryTimeout    time.Duration `help:"How long to retry while the service is overloaded or unavailable." default:"30s"`
	SkipVoidCheck   bool          `help:"Do not ask the public log whether the rows are void. Exit code 0 then does not mean that a bank will pay them."`
	DryRun          bool          `help:"Validate the file and print its payouts, without signing. With --policy, also check its keys and limits against the public log."`
	RequestApproval string        `help:"Sign nothing, and write the payouts to this file for custody approve-payouts. With --policy, also check their keys and their approvers' limits." placeholder:"REQUEST"`
	Approval        []string      `help:"A file of custody approve-payouts. Repeatable." sep:"none" placeholder:"APPROVAL"`
	Submitter       string        `help:"With --policy, and --dry-run or --request-approval, also check this submitter's grants, prefix and limits." placeholder:"SUBMITTER"`
	File            string        `arg:"" help:"CSV or JSON Lines with the fields request_id, key_id, amount, currency, beneficiary and reference, and optionally account, executing_bank, pay_by and replaces. With the column scheme, and debtor_name and debtor_account, the parties see no payee. Other columns need --profile. An ISO 20022 pain.001 file needs --key."`
}

func (c *signCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(heap.AllocateBallast())
	readOptions, err := c.Format.buildOptionsForKey(c.Key)
	if err != nil {
		return err
	}
	readOptions.ExpectedCount, readOptions.ExpectedTotals = c.ExpectCount, c.ExpectTotal
	if err := c.addGovernanceChecks(ctx, &readOptions); err != nil {
		return err
	}
	if c.DryRun {
		summary, err := signing.PrintMessages(ctx, c.File, readOptions, os.Stdout)
		if err == nil {
			fmt.Fprint(os.Stderr, summary.DescribeDisclosure(), summary)
		}
		return err
	}
	if c.Out == "" && c.RequestApproval == "" {
		return errors.New("--gateway, --token-file and --out are required, unless --dry-run is set")
	}
	gateway, err := c.Connection.createClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	options := signing.Options{InputPath: c.File, OutputPath: c.Out, Signer: gateway, Progress: os.Stderr, ReadOptions: readOptions, RetryTimeout: c.RetryTimeout}
	if c.RequestApproval != "" {
		options.OutputPath = c.RequestApproval
		summary, err := signing.WriteApprovalRequest(ctx, options, gateway.FetchClusterID)
		if err == nil {
			fmt.Printf("Signed nothing. Give %s to the approvers, for `custody approve-payouts`.\n%s", c.RequestApproval, summary)
		}
		return err
	}
	if options.Approvals, err = loadPayoutApprovals(ctx, c.Approval); err != nil {
		return err
	}
	options.FetchGatewayPolicy = gateway.FetchPolicy
	if options.Verifier, err = c.Connection.loadVerifier(ctx); err != nil {
		return err
	}
	if !c.SkipVoidCheck {
		options.FetchVoids = func(ctx context.Context) (governance.Voids, error) {
			policy, err := c.loadPolicy(ctx, gateway)
			if err != nil {
				return nil, err
			}
			state, err := fetchCurrentState(ctx, policy)
			if err != nil {
				return nil, err
			}
			return state.Voids, nil
		}
	}
	result, err := signing.SignFile(ctx, options)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %d receipts to %s: %s\n%s", result.RowCount-result.Outcome.WithheldCount, c.Out, result.Outcome, result.Summary)
	return nil
}

// addGovernanceChecks makes a run that signs nothing check its payouts against the public log, if it has a policy.
func (c *signCommand) addGovernanceChecks(ctx context.Context, options *payoutfile.ReadOptions) error {
	isRequest := c.RequestApproval != ""
	switch {
	case c.DryRun && (isRequest || len(c.Approval) > 0):
		return errors.New("--dry-run takes no approvals; --request-approval with --policy checks a file as if it were approved, and signs nothing")
	case isRequest && len(c.Approval) > 0:
		return errors.New("--request-approval signs nothing, so it takes no --approval")
	case c.DryRun && c.Connection.Policy != "":
		return addPayoutChecks(ctx, options, c.Connection.Policy, c.Submitter, refuseUnapproved)
	case isRequest && c.Connection.Policy != "":
		return addPayoutChecks(ctx, options, c.Connection.Policy, c.Submitter, func(*receipt.Payout, error) error { return nil })
	case c.Submitter != "":
		return errors.New("--submitter needs --dry-run and --policy, or --request-approval and --policy")
	}
	return nil
}

// loadPolicy returns the policy of --policy or, without that option, the gateway's.
func (c *signCommand) loadPolicy(ctx context.Context, gateway *gatewayclient.Client) (*receipt.Policy, error) {
	if c.Connection.Policy != "" {
		return receipt.LoadPolicy(c.Connection.Policy)
	}
	return gateway.FetchPolicy(ctx)
}
