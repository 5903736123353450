package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/keyexport"
	"github.com/purlane/custody/internal/verify/logclient"
)

type keysCommand struct {
	Policy string `help:"The cluster's trust policy, policy.txt. Only create works without it, and then trusts the gateway." placeholder:"FILE"`

	Create createDerivedKeysCommand `cmd:"" help:"Create keys in a namespace, through a gateway."`
	List   listKeysCommand          `cmd:"" help:"List the active payout keys."`
	Export exportKeyCommand         `cmd:"" help:"Print a public key with the proof that the log activated it."`
}

func createLogClient(ctx context.Context, policyPath string) (*logclient.Client, error) {
	if policyPath == "" {
		return nil, errors.New("--policy is required")
	}
	policy, err := loadLatestPolicy(ctx, policyPath)
	if err != nil {
		return nil, err
	}
	return logclient.New(policy, logclient.Options{})
}

type listKeysCommand struct {
	JSON bool `help:"Print one JSON object a line."`
}

func (c *listKeysCommand) Run(ctx context.Context, parent *keysCommand) error {
	log, err := createLogClient(ctx, parent.Policy)
	if err != nil {
		return err
	}
	defer log.Close()
	target, err := audit.SelectTarget(ctx, log, nil)
	if err != nil {
		return err
	}
	keys, err := log.ListKeys(ctx, target.Checkpoint.Checkpoint)
	if err != nil {
		return err
	}
	if !c.JSON {
		return errors.Join(printKeyTable(keys), target.CheckAge())
	}
	encoder := json.NewEncoder(os.Stdout)
	for _, key := range keys {
		if err := encoder.Encode(key); err != nil {
			return err
		}
	}
	return target.CheckAge()
}

func printKeyTable(keys []logclient.ListedKey) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KEY ID\tSTATE\tENTRY\tPUBLIC KEY")
	for _, key := range keys {
		state := "active"
		if key.Frozen {
			state = "frozen"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", key.KeyID, state, key.ActivationIndex, base64.StdEncoding.EncodeToString(key.PublicKey))
	}
	return table.Flush()
}

type exportKeyCommand struct {
	KeyID  string `arg:"" help:"Key ID."`
	Format string `help:"Output format: pem or jwk." enum:"pem,jwk" default:"pem"`
}

func (c *exportKeyCommand) Run(ctx context.Context, parent *keysCommand) error {
	if err := protocol.ValidateName("key_id", c.KeyID); err != nil {
		return err
	}
	log, err := createLogClient(ctx, parent.Policy)
	if err != nil {
		return err
	}
	defer log.Close()
	key, err := log.FetchKeyProof(ctx, c.KeyID)
	if err != nil {
		return fmt.Errorf("no party proved the activation of key %q: %w", c.KeyID, err)
	}
	marshal := keyexport.MarshalPEM
	if c.Format == "jwk" {
		marshal = keyexport.MarshalJWK
	}
	text, err := marshal(key)
	if err == nil {
		_, err = os.Stdout.Write(text)
	}
	return err
}
