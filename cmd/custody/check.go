package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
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
	state, explanation, epochsErr := classifyByEpochs(ctx, policy, latest, publicKeys)
	if state == "" {
		secrets, err := fetchCurrentSecrets(ctx, policy)
		if err != nil {
			return errors.Join(err, epochsErr)
		}
		state, explanation = secrets.Classify(publicKeys)
	}
	if state == "" {
		return fmt.Errorf("the log of %s does not mention the keys of %s; keep the file, since it may belong to another cluster or to a proposal that is not submitted yet",
			policy.Log.Name, c.SecretFile)
	}
	fmt.Println(state)
	fmt.Fprintf(os.Stderr, "%s: %s\n", c.SecretFile, explanation)
	return nil
}

func fetchCurrentSecrets(ctx context.Context, policy *receipt.Policy) (governance.Secrets, error) {
	current, err := logclient.FetchCurrentState(ctx, policy, time.Now().Add(-logclient.ClockTolerance), logclient.Options{})
	if err != nil {
		return nil, err
	}
	log, err := logclient.New(current.Policy, logclient.Options{})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	state, err := log.FetchPublicState(ctx, current.Checkpoint.Checkpoint)
	if err != nil {
		return nil, err
	}
	return state.Secrets, nil
}

// classifyByEpochs returns the state of a party's secret if the epoch proofs decide it. That needs no
// quorum that signs, which a rotation with one more party down regains only after this answer.
// latest is the last proven membership, or nil to read it from the public log.
func classifyByEpochs(ctx context.Context, policy *receipt.Policy, latest *protocol.Membership, publicKeys [][]byte) (state governance.KeyState, explanation string, err error) {
	if latest == nil {
		if latest, err = logclient.FetchMembershipHistory(ctx, policy, logclient.Options{}); err != nil {
			return "", "", err
		}
	}
	if state, explanation = governance.NewLedger(latest).ClassifyKeys(publicKeys); state != governance.KeyCurrent {
		return state, explanation, nil // A retired key never returns.
	}
	if latest.Parties[0].Address != "" {
		latest, err = epochs.ConfirmLatest(ctx, latest, 0)
	} else {
		err = logclient.ConfirmEpoch(ctx, policy, logclient.Options{}) // The log lacks the addresses of epoch 0.
	}
	if err != nil {
		return "", "", err
	}
	state, explanation = governance.NewLedger(latest).ClassifyKeys(publicKeys)
	return state, explanation, nil
}
