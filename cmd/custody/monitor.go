package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/receipt"
)

type monitorCommand struct {
	Policy         string          `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	State          string          `required:"" placeholder:"DIR" help:"Directory for the accepted checkpoint and for evidence files."`
	Once           bool            `help:"Make one pass and exit: 0 if all is consistent, 3 with signed proof of misbehaviour, 1 otherwise."`
	Keys           []string        `name:"key" placeholder:"KEY_ID" help:"Also list the new entries of these keys or namespaces, such as 'merchant-*', and the changes of their permissions. Repeat the flag, or separate IDs with commas."`
	Receipts       string          `placeholder:"FILE" help:"With --key: report payouts that have no receipt in FILE."`
	ExpectedIDs    string          `name:"expected-ids" placeholder:"FILE" help:"With --key: report payouts whose request ID is not a line of FILE."`
	Expected       []string        `sep:"none" placeholder:"FILE" help:"With --key and --receipts: report payouts that the payout file FILE lacks, or has with another message. Repeatable."`
	ReceiptsOnly   bool            `help:"With --receipts: accept every payout that has a receipt. A thief's payout then passes once you hold its receipt."`
	ExpectedFormat payoutFileFlags `embed:""`
	Grace          time.Duration   `default:"30s" help:"How long a logged payout may be missing from those files."`
	MaxLag         time.Duration   `default:"10s" help:"Raise key_lagging if the reading of a key is further behind the log."`
	Interval       time.Duration   `default:"1s" help:"Time between passes."`
	Timeout        time.Duration   `default:"5s" help:"Timeout of one request to one party."`
	MaxAge         time.Duration   `default:"2m" help:"Report the log as frozen if its newest checkpoint is older."`
	JSON           bool            `help:"Print one JSON object for each pass and each listed entry."`
	MetricsListen  string          `placeholder:"HOST:PORT" help:"Serve Prometheus metrics at /metrics on this address."`
}

func (c *monitorCommand) Validate() error {
	switch {
	case c.Interval <= 0 || c.Timeout <= 0 || c.MaxAge <= 0 || c.MaxLag <= 0:
		return errors.New("--interval, --timeout, --max-age and --max-lag must be positive")
	case c.Grace < 0:
		return errors.New("--grace must not be negative")
	case len(c.Keys) == 0 && (c.Receipts != "" || c.ExpectedIDs != ""):
		return errors.New("--receipts and --expected-ids require --key")
	case len(c.Expected) > 0 && c.Receipts == "":
		return errors.New("--expected requires --receipts, because only a receipt shows the logged message")
	case c.ReceiptsOnly && (c.Receipts == "" || len(c.Expected) > 0 || c.ExpectedIDs != ""):
		return errors.New("--receipts-only requires --receipts, and excludes --expected and --expected-ids")
	case c.Receipts != "" && len(c.Expected) == 0 && c.ExpectedIDs == "" && !c.ReceiptsOnly:
		return errors.New("--receipts requires --expected or --expected-ids from your own records, because a thief's payout has a receipt too; to accept every payout that has one, pass --receipts-only")
	case c.Once && c.MetricsListen != "":
		return errors.New("--metrics-listen cannot be used with --once")
	}
	return nil
}

func (c *monitorCommand) Run(ctx context.Context) error {
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	printer := &monitor.Printer{Output: os.Stdout, UseJSON: c.JSON}
	client, err := logclient.New(policy, logclient.Options{Timeout: c.Timeout})
	if err != nil {
		return err
	}
	defer client.Close()
	registry := admin.NewRegistry(curve.GetBackendName())
	configuration := monitor.Config{
		Client: client, StateDirectory: c.State, MaxAge: c.MaxAge, Metrics: registry,
		EmitMembership: printer.PrintMembershipChange, LateAnswerTimeout: c.Timeout,
	}
	readOptions, err := c.ExpectedFormat.buildOptions()
	if err != nil {
		return err
	}
	if len(c.Keys) > 0 {
		refusals := newRefusalChecker(policy)
		configuration.Keys = &monitor.KeyConfig{
			IDs: c.Keys, ReceiptsFile: c.Receipts, ExpectedIDsFile: c.ExpectedIDs, ExpectedFiles: c.Expected, ReadExpected: newExpectedReader(readOptions, refusals),
			IsRefusedByLog:   refusals.isRefused,
			NormalizeMessage: payoutfile.NormalizeMessage, GracePeriod: c.Grace, MaxLag: c.MaxLag, EmitEntries: printer.PrintEntries, EmitChanges: printer.PrintChanges,
		}
	}
	follower, err := monitor.New(configuration)
	if err != nil {
		return err
	}
	defer follower.Close()

	if c.Once {
		report, err := follower.RunPass(ctx)
		if report == nil {
			return err
		}
		err = errors.Join(err, printer.PrintReport(report))
		if len(report.Alerts) > 0 {
			return errors.Join(alertError{report}, err)
		}
		return err
	}
	var isConsistent atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return admin.ServeWithoutProfiles(ctx, c.MetricsListen, registry, isConsistent.Load) })
	group.Go(func() error {
		return follower.Run(ctx, c.Interval, func(report *monitor.Report) error {
			isConsistent.Store(len(report.Alerts) == 0)
			return printer.PrintReport(report)
		})
	})
	return group.Wait()
}

// alertError ends a single pass that raised an alert.
type alertError struct{ report *monitor.Report }

func (e alertError) Error() string {
	return fmt.Sprintf("the pass raised the alert %q", e.report.Alerts[0].Kind)
}

func (e alertError) ExitCode() int { return e.report.GetExitCode() }
