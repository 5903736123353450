package main

import (
	"fmt"
	"os"

	"github.com/purlane/custody/internal/payoutfile/signing"
)

type withholdCommand struct {
	Out       string `required:"" placeholder:"RECEIPTS" help:"The output of custody sign that has the receipt."`
	Release   bool   `help:"Return a withheld receipt to that file."`
	RequestID string `arg:"" help:"The request ID of the receipt."`
}

func (*withholdCommand) Help() string {
	return "Moves the receipt to the directory " + signing.WithheldDirectoryName + " beside the output. `custody sign` then omits that row from every output in the same directory. " +
		"It does not recall a receipt that a bank already has."
}

func (c *withholdCommand) Run() error {
	if c.Release {
		if err := signing.ReleaseReceipt(c.Out, c.RequestID, os.Stderr); err != nil {
			return err
		}
		fmt.Printf("The receipt of %q is in %s again.\n", c.RequestID, c.Out)
		return nil
	}
	path, err := signing.WithholdReceipt(c.Out, c.RequestID, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Printf("The receipt of %q is withheld from %s, and kept in %s.\n", c.RequestID, c.Out, path)
	return nil
}
