package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/keycreation"
	"github.com/purlane/custody/internal/platform/process"
)

// maxPrintedRefusals bounds the refusals on the standard error. A full namespace refuses every further key.
const maxPrintedRefusals = 20

type createDerivedKeysCommand struct {
	connectionFlags
	Keys         []string      `arg:"" optional:"" help:"Key IDs, or ranges such as 'merchant-{0..999999}'."`
	KeysFile     string        `help:"File or pipe with one key ID or range a line." placeholder:"FILE"`
	JSON         bool          `help:"Print each key as a JSON object, with its entry and proof."`
	RetryTimeout time.Duration `help:"How long to repeat a call that gets no answer." default:"5m"`
}

func (*createDerivedKeysCommand) Help() string {
	return "Prints the ID, the entry's index and the public key of each key, in input order. The exit code is 0 only if every key exists. " +
		"A key that exists keeps its entry, so the command is safe to repeat. No key can be deleted."
}

func (c *createDerivedKeysCommand) readList(ctx context.Context) (*keycreation.List, error) {
	list := new(keycreation.List)
	for _, pattern := range c.Keys {
		if err := list.AddPattern(pattern); err != nil {
			return nil, err
		}
	}
	if c.KeysFile != "" {
		file, err := process.OpenInput(ctx, c.KeysFile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := list.AddLines(file); err != nil {
			return nil, fmt.Errorf("%s: %w", c.KeysFile, err)
		}
	}
	if list.CountKeys() == 0 {
		return nil, errors.New("expected a key ID, as an argument or in --keys-file")
	}
	return list, nil
}

func (c *createDerivedKeysCommand) Run(ctx context.Context, parent *keysCommand) error {
	list, err := c.readList(ctx)
	if err != nil {
		return err
	}
	gateway, err := c.createClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	options := keycreation.Options{Creator: gateway, RetryTimeout: c.RetryTimeout}
	if options.Verifier, err = (&gatewayFlags{Policy: parent.Policy}).loadVerifier(ctx); err != nil {
		return err
	}
	output, refusedCount := bufio.NewWriter(os.Stdout), 0
	err = keycreation.Run(ctx, options, list, func(keyID string, result client.KeyResult) (err error) {
		switch {
		case result.Err != nil:
			if refusedCount++; refusedCount <= maxPrintedRefusals {
				fmt.Fprintf(os.Stderr, "%s: %q\n", keyID, result.Err)
			}
		case c.JSON:
			_, err = output.Write(append(result.Key.AppendJSON(output.AvailableBuffer()), '\n'))
		default:
			_, err = fmt.Fprintln(output, keyID, result.Key.Proof.Index, base64.StdEncoding.EncodeToString(result.Key.PublicKey))
		}
		return err
	})
	if err == nil && refusedCount > 0 {
		err = fmt.Errorf("%d of %d keys were refused", refusedCount, list.CountKeys())
	}
	return errors.Join(err, output.Flush())
}
