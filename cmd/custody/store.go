package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

type storeCommand struct {
	Check   storeCheckCommand   `cmd:"" help:"Audit the store of a stopped replica and compare it with a published checkpoint."`
	Open    storeOpenCommand    `cmd:"" help:"Print the private message and salt of one request."`
	Archive storeArchiveCommand `cmd:"" help:"Move old messages to an archive directory."`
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

type storeArchiveCommand struct {
	storeFlags
	Before      time.Time `required:"" format:"2006-01-02" placeholder:"YYYY-MM-DD" help:"Archive only messages from before this day (UTC)."`
	To          string    `required:"" placeholder:"DIR" help:"The archive directory."`
	SkipDamaged bool      `help:"Pass over blocks that are damaged or not fetched yet. Use it only if no party can supply them."`
}

func (c *storeArchiveCommand) Run(ctx context.Context) error {
	configuration, err := config.LoadReplica(c.Config)
	if err != nil {
		return err
	}
	if err := datadir.CheckUser(configuration); err != nil {
		return err
	}
	options := storage.ArchiveOptions{Destination: c.To, Before: c.Before, SkipsDamaged: c.SkipDamaged}
	options.VerifyFinalization = func(block *protocol.Block, certificate []byte) error {
		return consensus.VerifyFinalization(configuration.Membership, block, certificate)
	}
	summary, err := storage.ArchiveBlocks(ctx, storage.GetDirectory(configuration.DataDirectory), options)
	if err == nil || summary.SegmentCount > 0 || summary.SkippedBlockCount > 0 {
		c.printSummary(summary)
	}
	if damaged, isDamaged := errors.AsType[*storage.DamagedBlockError](err); isDamaged {
		return fmt.Errorf("%w, or pass --skip-damaged", requestBlockRepair(ctx, configuration, damaged.Height, err))
	}
	if foreign, isForeign := errors.AsType[*storage.ForeignSegmentError](err); isForeign {
		return fmt.Errorf("%w, or move the file out of the store", requestBlockRepair(ctx, configuration, foreign.Height, err))
	}
	return err
}

// requestBlockRepair returns cause with the operator's next steps.
func requestBlockRepair(ctx context.Context, configuration *config.Replica, height uint64, cause error) error {
	if transfer.RequestRepair(ctx, configuration, height) != nil {
		cause = fmt.Errorf("%w; start the replica", cause)
	}
	return fmt.Errorf("%w; repeat this command. If no peer holds the block, first copy its segment from another party's archive", cause)
}

func (c *storeArchiveCommand) printSummary(summary storage.ArchiveSummary) {
	fmt.Printf("segments moved to %s: %d\nlast archived block: %d\n", c.To, summary.SegmentCount, summary.Height)
	if summary.SkippedBlockCount > 0 {
		fmt.Printf("blocks that this party did not hold, and that its archive lacks: %d\n", summary.SkippedBlockCount)
	}
	if summary.IncompleteSegmentCount > 0 {
		fmt.Printf("incomplete segments that the archive also holds unchanged, as *.incomplete-*: %d\n", summary.IncompleteSegmentCount)
	}
	if summary.StopReason != "" {
		fmt.Printf("nothing further was moved: %s\n", summary.StopReason)
	}
}
