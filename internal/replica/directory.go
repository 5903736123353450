package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
)

// GetStoreDirectory returns the directory of the blocks and their derived data.
func GetStoreDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "store") }

func getSpoolDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "spool") }

func getVoteLogPath(dataDirectory string) string { return filepath.Join(dataDirectory, "votes.log") }

// InitializeDataDirectory marks an empty directory as that of a party that has
// never voted. It must not be used to restore a party.
func InitializeDataDirectory(directory string, genesis *protocol.Genesis, party protocol.PartyID) error {
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	log, records, err := storage.OpenRecordLog(getVoteLogPath(directory))
	if err != nil {
		return err
	}
	if len(records) > 0 {
		return errors.Join(fmt.Errorf("data directory %s is already initialized", directory), log.Close())
	}
	return appendAndClose(log, consensus.CreateFirstStartRecord(genesis, party))
}

// ForceRecovery lets a stopped, stale replica vote at its next start although
// it has not rejoined. It counts among the faulty parties until it has.
func ForceRecovery(configuration *config.Replica) error {
	// The store's lock excludes a running replica.
	store, err := storage.Open(GetStoreDirectory(configuration.DataDirectory), slog.Default(), prometheus.NewRegistry())
	if err != nil {
		return err
	}
	log, _, _, err := openVoteLog(configuration.DataDirectory, slog.Default())
	if err == nil {
		err = appendAndClose(log, consensus.CreateForceRecord(configuration.Genesis, configuration.Party))
	}
	return errors.Join(err, store.Close())
}

func appendAndClose(log *storage.RecordLog, record []byte) error {
	return errors.Join(log.Append(record), log.Sync(), log.Close())
}

// openVoteLog replaces a corrupt vote log with an empty one, which recovery
// treats as a wiped disk. The damaged file stays beside it for inspection.
func openVoteLog(dataDirectory string, logger *slog.Logger) (log *storage.RecordLog, records [][]byte, isLost bool, err error) {
	path := getVoteLogPath(dataDirectory)
	log, records, err = storage.OpenRecordLog(path)
	if errors.Is(err, storage.ErrCorrupt) {
		logger.Error("the vote log is corrupt; recovering as from an empty disk", "error", err)
		if err = os.Rename(path, path+".corrupt"); err == nil {
			log, records, err = storage.OpenRecordLog(path)
		}
	}
	if err != nil {
		return nil, nil, false, fmt.Errorf("open the vote log: %w", err)
	}
	return log, records, len(records) == 0, nil
}
