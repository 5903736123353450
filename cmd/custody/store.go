package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

type storeCommand struct {
	Check       storeCheckCommand       `cmd:"" help:"Audit the store of a stopped replica and compare it with a published checkpoint."`
	Open        storeOpenCommand        `cmd:"" help:"Print the private message and salt of one request."`
	InitArchive storeInitArchiveCommand `cmd:"" help:"Mark the location in the [archive] table as this party's archive."`
	FreeSpace   storeFreeSpaceCommand   `cmd:"" help:"Move the expired blocks of a stopped replica to its archive, also from a full disk."`
}

type storeFlags struct {
	Config string `required:"" placeholder:"FILE" help:"The configuration file of the replica."`
}

// useStore calls use with the open store, and then closes it.
func (f *storeFlags) useStore(logger *slog.Logger, use func(*storage.Store) error) error {
	configuration, err := config.LoadReplica(f.Config)
	if err != nil {
		return err
	}
	store, err := datadir.OpenStore(configuration, logger)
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
	policy, err := loadLatestPolicy(ctx, c.Policy)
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
		return printAuditSummary(summary)
	})
}

type storeOpenCommand struct {
	storeFlags
	Index     *uint64 `required:"" xor:"entry" placeholder:"N" help:"The entry's index in the log."`
	RequestID string  `required:"" xor:"entry" placeholder:"ID" help:"The entry's request ID."`
}

func (c *storeOpenCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, err := config.LoadReplica(c.Config)
	if err != nil {
		return err
	}
	query := &wire.OpeningQuery{RequestId: c.RequestID}
	if c.Index != nil {
		query.Index = *c.Index
	}
	index, record, err := datadir.ReadOpening(ctx, configuration, logger, query)
	if err != nil {
		return err
	}
	opening, err := storecheck.OpenRecord(index, record)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(opening)
}

// loadArchiveOptions fails without an [archive] table.
func (f *storeFlags) loadArchiveOptions() (configuration *config.Replica, options storage.Options, err error) {
	if configuration, err = config.LoadReplica(f.Config); err != nil {
		return nil, options, err
	}
	if configuration.Archive == nil {
		return nil, options, fmt.Errorf("%s has no [archive] table", f.Config)
	}
	if err := errors.Join(datadir.CheckUser(configuration), configuration.Archive.CheckLinks(configuration.DataDirectory)); err != nil {
		return nil, options, err
	}
	options, err = storage.NewOptions(configuration)
	return configuration, options, err
}

type storeInitArchiveCommand struct{ storeFlags }

func (c *storeInitArchiveCommand) Run(ctx context.Context) error {
	configuration, options, err := c.loadArchiveOptions()
	if err != nil {
		return err
	}
	isCreated, err := storage.InitializeArchive(ctx, options.Archive.Bucket, options.Owner)
	if err != nil {
		return err
	}
	if isCreated {
		fmt.Printf("The archive now belongs to %s.\n", configuration.Party)
	} else {
		fmt.Printf("The archive already belongs to %s.\n", configuration.Party)
	}
	return nil
}

type storeFreeSpaceCommand struct{ storeFlags }

func (c *storeFreeSpaceCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, options, err := c.loadArchiveOptions()
	if err != nil {
		return err
	}
	if options.Archive.LocalRetention == 0 {
		return fmt.Errorf("%s has no archive.local_retention, so no block has expired", c.Config)
	}
	options.Logger = logger
	options.HasClusterMismatch = func(snapshot []byte) bool { return state.HasClusterMismatch(configuration.Membership, snapshot) }
	count, err := storage.FreeSpace(ctx, storage.GetDirectory(configuration.DataDirectory), options)
	if err != nil {
		return err
	}
	fmt.Printf("Segments moved to the archive: %d. The others are within archive.local_retention, or peers may still need them.\n", count)
	return nil
}
