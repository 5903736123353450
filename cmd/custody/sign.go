package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/gateway/payout"
	"github.com/purlane/custody/receipt"
)

type signCommand struct {
	Gateway          string        `help:"Base URL of the gateway." placeholder:"URL"`
	TokenFile        string        `help:"File with the gateway's bearer token." placeholder:"FILE"`
	Out              string        `help:"File for the receipts, one a line. An existing file must hold only receipts of these payouts." placeholder:"RECEIPTS"`
	Policy           string        `help:"Trust policy to verify each receipt against, rather than trust the gateway." placeholder:"FILE"`
	CAFile           string        `name:"ca-file" help:"PEM certificates to trust for an https gateway, instead of the system's." placeholder:"FILE"`
	DecimalSeparator string        `help:"Read every amount with a decimal point or comma. Without it, an amount such as 1,234 is refused." enum:",point,comma" default:"" placeholder:"point|comma"`
	RetryTimeout     time.Duration `help:"How long to retry while the service is overloaded or unavailable." default:"30s"`
	DryRun           bool          `help:"Validate the file and print its messages, without signing. It needs no other flag."`
	File             string        `arg:"" help:"CSV or JSON Lines with the fields request_id, key_id, amount, currency, beneficiary and reference."`
}

func (c *signCommand) Run(ctx context.Context) error {
	separator := payout.DecimalSeparator(c.DecimalSeparator)
	if c.DryRun {
		summary, err := payout.PrintMessages(ctx, c.File, separator, os.Stdout)
		if err == nil {
			fmt.Fprint(os.Stderr, summary)
		}
		return err
	}
	if c.Gateway == "" || c.TokenFile == "" || c.Out == "" {
		return errors.New("--gateway, --token-file and --out are required, unless --dry-run is set")
	}
	gateway, err := c.createGatewayClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	options := payout.Options{InputPath: c.File, OutputPath: c.Out, Signer: gateway, Progress: os.Stderr, DecimalSeparator: separator, RetryTimeout: c.RetryTimeout}
	if c.Policy != "" {
		policy, err := receipt.LoadPolicy(c.Policy)
		if err != nil {
			return err
		}
		options.Verifier = receipt.NewVerifier(policy)
	}
	summary, err := payout.SignFile(ctx, options)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %d receipts to %s\n%s", summary.RowCount, c.Out, summary)
	return nil
}

func (c *signCommand) createGatewayClient() (*gatewayclient.Client, error) {
	token, err := config.LoadToken(c.TokenFile)
	if err != nil {
		return nil, err
	}
	if c.CAFile == "" {
		return gatewayclient.New(c.Gateway, token), nil
	}
	certificates, err := config.ReadFile(c.CAFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s has no PEM certificate", c.CAFile)
	}
	return gatewayclient.NewWithTLS(c.Gateway, token, &tls.Config{RootCAs: roots}), nil
}
