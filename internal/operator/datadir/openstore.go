package datadir

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
)

// OpenStore opens the store of a stopped replica for inspection. As a start of
// the replica would, it repairs a torn tail and derives the entries of all blocks.
func OpenStore(configuration *config.Replica, logger *slog.Logger) (*storage.Store, error) {
	directory := storage.GetDirectory(configuration.DataDirectory)
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	if err := CheckUser(configuration); err != nil {
		return nil, err
	}
	options, err := storage.NewOptions(configuration)
	if err != nil {
		return nil, err
	}
	options.Logger = logger
	store, err := storage.OpenOffline(directory, options)
	if err != nil {
		return nil, err
	}
	if _, _, err := chain.RestoreMachine(configuration.Membership, store, func(chain.AppliedBlock) {}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// ReadOpening returns the record that query names: from the store or, if the
// running replica has locked it, from that replica.
func ReadOpening(ctx context.Context, configuration *config.Replica, logger *slog.Logger, query *wire.OpeningQuery) (index uint64, record storage.Record, err error) {
	store, err := OpenStore(configuration, logger)
	if err == nil {
		index, record, err = transfer.ReadOpening(ctx, store, query)
		return index, record, errors.Join(err, store.Close())
	} else if !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, record, err
	}
	return transfer.FetchOpening(ctx, configuration, query)
}
