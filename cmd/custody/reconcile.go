package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/receipt"
)

type reconcileCommand struct {
	Policy         string          `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	Day            string          `xor:"from,to" placeholder:"YYYY-MM-DD" help:"Compare the entries of this day."`
	TimeZone       string          `default:"UTC" help:"Time zone of --day, such as Europe/Berlin."`
	From           uint64          `xor:"from" placeholder:"INDEX" help:"First index to compare. Default: 0."`
	To             *uint64         `xor:"to" placeholder:"INDEX" help:"First index after the range. Default: the end of the log."`
	Key            []string        `placeholder:"KEY_ID" help:"Compare only these keys, or namespaces such as 'merchant-*'."`
	FollowChains   bool            `help:"With --key: read only the entries of those keys. Three parties then vouch that none is missing, and cancellations are not counted."`
	Submitter      string          `placeholder:"ID" help:"Compare only this submitter's requests."`
	Format         string          `enum:"table,csv,json" default:"table" help:"Output format: table, csv or json."`
	Expected       []string        `sep:"none" placeholder:"FILE" help:"A payout file of the intended payouts. A logged payout that no such file has is a difference. Repeatable."`
	ReceiptsOnly   bool            `help:"Compare the log only with the receipts, instead of --expected. A thief's payout then passes once you hold its receipt, unless it is void."`
	ExpectedFormat payoutFileFlags `embed:""`
	Receipts       []string        `arg:"" help:"Files or pipes with one JSON receipt a line."`
}

func (*reconcileCommand) Help() string {
	return "Exit code 0: the files match the log. Exit code 2: they differ. Exit code 1: the comparison did not finish."
}

func (c *reconcileCommand) Run(ctx context.Context) error {
	if hasExpected := len(c.Expected) > 0; hasExpected == c.ReceiptsOnly {
		return errors.New("pass either --expected with a payout file from your own records, or --receipts-only; the latter cannot recognize a thief's payout, which has a receipt too")
	}
	defer runtime.KeepAlive(heap.AllocateBallast())
	options := reconcile.Options{Selection: reconcile.Selection{From: c.From, To: c.To}, KeyIDs: c.Key, SubmitterID: c.Submitter, ReceiptPaths: c.Receipts}
	if options.FollowsChains = c.FollowChains; c.FollowChains && len(c.Key) == 0 {
		return errors.New("--follow-chains needs --key")
	}
	if c.Day != "" {
		location, err := time.LoadLocation(c.TimeZone)
		if err != nil {
			return fmt.Errorf("--time-zone: %w", err)
		}
		if options.Day, err = time.ParseInLocation(time.DateTime, c.Day+" 12:00:00", location); err != nil {
			return fmt.Errorf("--day is %q, expected a date as YYYY-MM-DD", c.Day)
		}
	}
	readOptions, err := c.ExpectedFormat.buildOptions()
	if err != nil {
		return err
	}
	policy, err := loadLatestPolicy(ctx, c.Policy)
	if err != nil {
		return err
	}
	refusals := newRefusalChecker(policy)
	defer refusals.closeLog()
	readOptions.IsRefusedByLog = refusals.bindContext(ctx)
	expected, err := openExpectedFiles(ctx, c.Expected, readOptions)
	if err != nil {
		return err
	}
	defer expected.closeFiles()
	if len(expected) > 0 {
		options.FindExpected, options.NormalizeMessage = expected.findMessage, payoutfile.NormalizeMessage
	}
	state, err := fetchCurrentState(ctx, policy)
	if err != nil {
		return err
	}
	options.Voids, options.MinSize = state.Voids, state.Checkpoint.Size
	client, err := audit.NewClient(state.Policy)
	if err != nil {
		return err
	}
	defer client.Close()
	summary, err := reconcile.Run(ctx, client, options, reconcile.NewReport(c.Format, os.Stdout))
	if err == nil && summary.CountDifferences() > 0 {
		return negativeResult(fmt.Sprintf("the files do not match the log; differences: %d", summary.CountDifferences()))
	}
	return err
}

func fetchCurrentState(ctx context.Context, policy *receipt.Policy) (*logclient.CurrentState, error) {
	state, err := logclient.FetchCurrentState(ctx, policy, time.Now().Add(-logclient.ClockTolerance), logclient.Options{})
	if err != nil {
		return nil, fmt.Errorf("fetch the voids: %w", err)
	}
	return state, nil
}
