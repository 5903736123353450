package main

import (
	"context"
	"fmt"
	"os"

	"github.com/purlane/custody/internal/operator/keycheck"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
)

type setupCheckCommand struct {
	Policy         string `required:"" type:"path" placeholder:"FILE" help:"The cluster's trust policy, of any epoch."`
	Genesis        string `type:"path" placeholder:"FILE" help:"The cluster's genesis file. With it, the answer for a party's secret does not need the public log."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"Passphrase of an encrypted secret."`
	SecretFile     string `arg:"" type:"path" help:"A secret file of any role or, for one that is kept offline, its ROLE.pub."`
}

func (*setupCheckCommand) Help() string {
	return "Prints current, pending or retired to stdout, and the reason to stderr. Only a retired secret may be destroyed. " +
		"The exit code is 1 if the log proves none of the three. Nothing of the secret is sent."
}

func (c *setupCheckCommand) Run(ctx context.Context) error {
	publicKeys, err := setup.LoadPublicKeys(c.SecretFile, c.PassphraseFile)
	if err != nil {
		return err
	}
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	var latest *protocol.Membership
	if c.Genesis != "" {
		if latest, err = loadLatestMembership(ctx, c.Genesis); err != nil {
			return err
		}
		if err := epochs.CheckSameCluster(policy, latest); err != nil {
			return err
		}
	}
	state, explanation, err := keycheck.ClassifyKeys(ctx, policy, latest, publicKeys)
	if err != nil {
		return err
	}
	if state == "" {
		return fmt.Errorf("the log of %s does not mention the keys of %s; keep the file, since it may belong to another cluster or to a proposal that is not submitted yet",
			policy.Log.Name, c.SecretFile)
	}
	fmt.Println(state)
	fmt.Fprintf(os.Stderr, "%s: %s\n", c.SecretFile, explanation)
	return nil
}
