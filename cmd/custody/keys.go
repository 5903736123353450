package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/keyexport"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

type keysCommand struct {
	Policy string `help:"The cluster's trust policy, policy.txt. Only create works without it, and then trusts the gateway." placeholder:"FILE"`

	Create createDerivedKeysCommand `cmd:"" help:"Create keys in a namespace, through a gateway."`
	List   listKeysCommand          `cmd:"" help:"List the independent keys, or those of a namespace."`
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
	Namespace string `arg:"" optional:"" help:"List the keys of this namespace, such as 'merchant-*', instead of the independent keys."`
	JSON      bool   `help:"Print one JSON object a line."`
}

func (c *listKeysCommand) Run(ctx context.Context, parent *keysCommand) error {
	prefix, isNamespace := protocol.CutNamespace(c.Namespace)
	if c.Namespace != "" && (!isNamespace || protocol.ValidateKeyName(c.Namespace) != nil) {
		return fmt.Errorf("%.80q is no namespace, expected a prefix and %s", c.Namespace, protocol.NamespaceSuffix)
	}
	log, err := createLogClient(ctx, parent.Policy)
	if err != nil {
		return err
	}
	defer log.Close()
	target, err := audit.SelectTarget(ctx, log, nil)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	printer := &keyPrinter{output: output, usesJSON: c.JSON}
	if isNamespace {
		err = listDerivedKeys(ctx, log, target.Checkpoint.Checkpoint, prefix, printer)
	} else {
		err = listIndependentKeys(ctx, log, target.Checkpoint.Checkpoint, printer)
	}
	return errors.Join(err, output.Flush(), target.CheckAge())
}

func listIndependentKeys(ctx context.Context, log *logclient.Client, checkpoint receipt.Checkpoint, printer *keyPrinter) error {
	keys, err := log.ListKeys(ctx, checkpoint)
	if err != nil {
		return err
	}
	// Parties of an earlier version sign no state, and have no namespace.
	if state, err := log.FetchSignedState(ctx, checkpoint.Size); err == nil {
		for _, namespace := range state.Listing.Namespaces {
			fmt.Fprintf(os.Stderr, "The list omits the keys of a namespace; add the argument '%s%s' for those.\n", namespace.Prefix, protocol.NamespaceSuffix)
		}
	}
	return printer.printKeys(keys)
}

func listDerivedKeys(ctx context.Context, log *logclient.Client, checkpoint receipt.Checkpoint, prefix string, printer *keyPrinter) error {
	namespace, err := log.FetchNamespace(ctx, prefix)
	if err != nil {
		return err
	}
	return log.VisitDerivedKeys(ctx, checkpoint, namespace, printer.printKeys)
}

// keyPrinter aligns each call's rows by themselves, so that it holds no earlier ones.
type keyPrinter struct {
	output              io.Writer
	usesJSON, hasHeader bool
}

func (p *keyPrinter) printKeys(keys []logclient.ListedKey) error {
	if p.usesJSON {
		encoder := json.NewEncoder(p.output)
		for _, key := range keys {
			if err := encoder.Encode(key); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	if !p.hasHeader {
		fmt.Fprintln(table, "KEY ID\tSTATE\tENTRY\tPUBLIC KEY")
		p.hasHeader = true
	}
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
	if _, isNamespace := protocol.CutNamespace(c.KeyID); isNamespace {
		return fmt.Errorf("%q is a namespace, whose root key signs nothing; export one of its keys, or print all with `custody keys list --json '%[1]s'`", c.KeyID)
	}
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
