package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

type verifyCommand struct {
	Policy   string  `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	Payouts  bool    `help:"Also fail on a line that is no payout or is a replacement, and print each distinct payout once, as a line of JSON. To pay, use custody bank accept."`
	Bank     *string `placeholder:"NAME" help:"Like --payouts, and also fail on a payout that does not name this executing_bank or is past its pay_by date."`
	Receipts string  `arg:"" help:"File with one JSON receipt or cancellation a line."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(heap.AllocateBallast())
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	options, report, payouts := receiptfile.Options{Failures: os.Stderr}, os.Stdout, bufio.NewWriter(os.Stdout)
	if c.Payouts || c.Bank != nil {
		options.Payouts, report = payouts, os.Stderr
	}
	if c.Bank != nil {
		options.CheckPayout = func(payout *receipt.Payout) error { return payout.CheckExecution(*c.Bank, time.Now()) }
	}
	counts, err := receiptfile.VerifyFile(ctx, policy, c.Receipts, options)
	if err := errors.Join(err, payouts.Flush()); err != nil {
		return err
	}
	_, err = fmt.Fprint(report, counts)
	return err
}
