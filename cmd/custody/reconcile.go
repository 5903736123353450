package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/reconcile"
)

type reconcileCommand struct {
	Policy    string   `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	Day       string   `xor:"from,to" placeholder:"YYYY-MM-DD" help:"Compare the entries of this day."`
	TimeZone  string   `default:"UTC" help:"Time zone of --day, such as Europe/Berlin."`
	From      uint64   `xor:"from" placeholder:"INDEX" help:"First index to compare. Default: 0."`
	To        *uint64  `xor:"to" placeholder:"INDEX" help:"First index after the range. Default: the end of the log."`
	Key       []string `placeholder:"KEY_ID" help:"Compare only these keys."`
	Submitter string   `placeholder:"ID" help:"Compare only this submitter's requests."`
	Format    string   `enum:"table,csv,json" default:"table" help:"Output format: table, csv or json."`
	Receipts  []string `arg:"" help:"Files or pipes with one JSON receipt a line."`
}

func (*reconcileCommand) Help() string {
	return "Exit code 0: the receipts match the log. Exit code 2: they differ. Exit code 1: the comparison did not finish."
}

func (c *reconcileCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(allocateBallast())
	options := reconcile.Options{Selection: reconcile.Selection{From: c.From, To: c.To}, KeyIDs: c.Key, SubmitterID: c.Submitter, ReceiptPaths: c.Receipts}
	if c.Day != "" {
		location, err := time.LoadLocation(c.TimeZone)
		if err != nil {
			return fmt.Errorf("--time-zone: %w", err)
		}
		if options.Day, err = time.ParseInLocation(time.DateTime, c.Day+" 12:00:00", location); err != nil {
			return fmt.Errorf("--day is %q, expected a date as YYYY-MM-DD", c.Day)
		}
	}
	policy, err := loadLatestPolicy(ctx, c.Policy)
	if err != nil {
		return err
	}
	client, err := audit.NewClient(policy)
	if err != nil {
		return err
	}
	defer client.Close()
	summary, err := reconcile.Run(ctx, client, options, reconcile.NewReport(c.Format, os.Stdout))
	if err == nil && summary.CountDifferences() > 0 {
		return negativeResult(fmt.Sprintf("the receipts do not match the log; differences: %d", summary.CountDifferences()))
	}
	return err
}
