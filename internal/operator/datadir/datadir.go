// Package datadir prepares and inspects a replica's data directory from outside the replica.
package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
)

// InitializeDataDirectory marks an empty directory as that of a party that has
// never voted. It must not be used to restore a party. It succeeds if the vote log has only that marker.
func InitializeDataDirectory(directory string, genesis *protocol.Membership, party protocol.PartyID) error {
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	log, records, err := durable.OpenRecordLog(ordering.GetVoteLogPath(directory))
	if err != nil {
		return err
	}
	marker := consensus.CreateFirstStartRecord(genesis, party)
	if len(records) == 1 && bytes.Equal(records[0], marker) {
		return errors.Join(log.Sync(), log.Close())
	}
	if len(records) > 0 {
		return errors.Join(fmt.Errorf("data directory %s is already initialized", directory), log.Close())
	}
	return appendAndClose(log, marker)
}

// ForceRecovery lets a stopped, stale replica vote at its next start although
// it has not rejoined. It counts among the faulty parties until it has.
func ForceRecovery(configuration *config.Replica) error {
	if err := CheckUser(configuration); err != nil {
		return err
	}
	// The store's lock excludes a running replica. The store itself may be in a snapshot sync, and then opens only with peers.
	directory := storage.GetDirectory(configuration.DataDirectory)
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return err
	}
	return errors.Join(addForceRecord(configuration), lock.Close())
}

func addForceRecord(configuration *config.Replica) error {
	log, records, err := ordering.OpenVoteLog(configuration.DataDirectory, slog.Default())
	if err != nil {
		return err
	}
	record := consensus.CreateForceRecord(configuration.Membership, configuration.Party)
	if log.GetInspection().IsUncertain {
		// A force record does not count in a copy, so it needs a new file.
		return errors.Join(log.Replace(append(records, record)), log.Close())
	}
	return appendAndClose(log, record)
}

func appendAndClose(log *durable.RecordLog, record []byte) error {
	return errors.Join(log.Append(record), log.Sync(), log.Close())
}
