package main

import (
	"context"
	"fmt"
	"os"

	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

type verifyCommand struct {
	Policy   string `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	Receipts string `arg:"" help:"File with one JSON receipt a line."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	validCount, err := receiptfile.VerifyFile(ctx, policy, c.Receipts, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d receipts are valid\n", validCount, validCount)
	return nil
}
