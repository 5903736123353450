package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/replica"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

type storeCommand struct {
	Check storeCheckCommand `cmd:"" help:"Audit the store and compare it with a published checkpoint."`
	Open  storeOpenCommand  `cmd:"" help:"Print the private message and salt of one request."`
}

type storeFlags struct {
	Config string `required:"" placeholder:"FILE" help:"The configuration file of the stopped replica."`
}

// useStore calls use with the open store, and then closes it.
func (f *storeFlags) useStore(logger *slog.Logger, use func(*storage.Store) error) error {
	configuration, err := config.LoadReplica(f.Config)
	if err != nil {
		return err
	}
	store, err := replica.OpenStore(configuration, logger)
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

type storeCheckCommand struct {
	storeFlags
	Policy     string `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	Checkpoint string `placeholder:"FILE" help:"Compare with this saved checkpoint, offline, instead of the other parties' latest."`
}

func (c *storeCheckCommand) Run(ctx context.Context, logger *slog.Logger) error {
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	var client *logclient.Client
	var reference *receipt.SignedCheckpoint
	if c.Checkpoint != "" {
		if reference, err = config.LoadFile(c.Checkpoint, policy.VerifyCheckpoint); err != nil {
			return err
		}
	} else {
		if client, err = logclient.New(policy, logclient.Options{}); err != nil {
			return err
		}
		defer client.Close()
		target, err := audit.SelectTarget(ctx, client, nil)
		if err != nil {
			return fmt.Errorf("get a checkpoint, or pass one with --checkpoint: %w", err)
		}
		reference = target.Checkpoint
	}
	return c.useStore(logger, func(store *storage.Store) error {
		summary, err := storecheck.CheckStore(ctx, store, policy, reference.Checkpoint, client, getProgressTerminal())
		if err != nil {
			return fmt.Errorf("store check failed: %w", err)
		}
		printAuditSummary(summary)
		return nil
	})
}

type storeOpenCommand struct {
	storeFlags
	Index     *uint64 `required:"" xor:"entry" placeholder:"N" help:"The entry's index in the log."`
	RequestID string  `required:"" xor:"entry" placeholder:"ID" help:"The entry's request ID."`
}

func (c *storeOpenCommand) Run(logger *slog.Logger) error {
	return c.useStore(logger, func(store *storage.Store) (err error) {
		var opening *storecheck.Opening
		if c.Index != nil {
			opening, err = storecheck.OpenEntry(store, *c.Index)
		} else {
			opening, err = storecheck.OpenRequest(store, c.RequestID)
		}
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(opening)
	})
}
