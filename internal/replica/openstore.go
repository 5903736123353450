package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/storage"
)

// OpenStore opens the store of a stopped replica for inspection. As a start of
// the replica would, it repairs a torn tail and derives the entries of all blocks.
func OpenStore(configuration *config.Replica, logger *slog.Logger) (*storage.Store, error) {
	directory := GetStoreDirectory(configuration.DataDirectory)
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	store, err := storage.Open(directory, logger, nil)
	if err != nil {
		return nil, err
	}
	if _, _, err := chain.RestoreMachine(configuration.Genesis, store, func(chain.AppliedBlock) {}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}
