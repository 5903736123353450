package ordering

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/test/assert"
)

func TestVoteLogThatContradictsTheStoreIsAForgedHistory(t *testing.T) {
	t.Parallel()
	stored := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: consensus.MakeView(1, 1)}
	mismatched := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 2, View: consensus.MakeView(1, 2), Parent: protocol.Digest{1}}
	// A start does not verify the signatures in its vote log.
	nullification := &consensus.Certificate{Subject: consensus.Subject{Kind: consensus.Nullify, View: consensus.MakeView(2, 0)}, Signers: runningParties}
	for name, messages := range map[string][]consensus.Message{
		"AnotherParent": {signFinalization(mismatched), &consensus.BackfillBlock{Block: mismatched}},
		"NullifiedView": {nullification},
	} {
		t.Run(name, func(t *testing.T) {
			directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
			records := [][]byte{consensus.CreateFirstStartRecord(identities.Genesis, 1)}
			for _, message := range messages {
				const recordMessage = 3
				records = append(records, append([]byte{records[0][0], recordMessage}, message.Marshal()...))
			}
			log, _, err := OpenVoteLog(directory, logger)
			assert.RequireNoError(t, errors.Join(err, log.Replace(records), log.Close()))
			files := NewFiles(directory, logger)
			defer files.Close()
			replica := &config.Replica{Membership: identities.Genesis, Party: 1, ReplicaKey: identities.Secrets(1).ReplicaKey}
			_, err = New(Config{Replica: replica, Files: files, Logger: logger}, protocol.FinalizedBlock{Block: stored, Certificate: signFinalization(stored).Marshal()})
			if !errors.Is(err, protocol.ErrForgedHistory) {
				t.Errorf("New returned %v, expected %v", err, protocol.ErrForgedHistory)
			}
		})
	}
}
