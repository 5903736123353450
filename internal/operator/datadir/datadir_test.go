package datadir

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

func TestForceRecoveryNeedsOnlyTheLockOfTheStore(t *testing.T) {
	configuration := &config.Replica{Membership: protocoltest.NewCluster("example.test/datadir").Genesis, Party: 1, DataDirectory: t.TempDir()}
	directory := storage.GetDirectory(configuration.DataDirectory)
	store := assert.RequireValue(storage.Open(directory, slog.New(slog.DiscardHandler), nil))
	for range 40 {
		assert.RequireNoError(t, store.AppendEntries(0, 0, []storage.Entry{{Data: []byte{3}}}))
	}
	store.SaveSnapshot(0, nil)
	assert.CheckErrorText(t, ForceRecovery(configuration), "another process")
	assert.RequireNoError(t, store.Close())

	// As in a snapshot sync, the store lacks the entries of its snapshot.
	for _, name := range []string{"log", "ids"} {
		assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	assert.RequireNoError(t, ForceRecovery(configuration))
}

func TestCopyOfVoteLogKeepsNoEarlierForceRecord(t *testing.T) {
	configuration := &config.Replica{Membership: protocoltest.NewCluster("example.test/datadir").Genesis, Party: 1, DataDirectory: t.TempDir()}
	isForced := func() bool {
		log, records, err := ordering.OpenVoteLog(configuration.DataDirectory, slog.New(slog.DiscardHandler))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, log.Close())
		return bytes.Equal(records[len(records)-1], consensus.CreateForceRecord(configuration.Membership, 1))
	}
	assert.RequireNoError(t, InitializeDataDirectory(configuration.DataDirectory, configuration.Membership, 1))
	assert.RequireNoError(t, ForceRecovery(configuration))
	if !isForced() {
		t.Fatal("the original lacks the force record")
	}
	original := configuration.DataDirectory
	configuration.DataDirectory = t.TempDir()
	assert.RequireNoError(t, os.CopyFS(configuration.DataDirectory, os.DirFS(original)))
	if isForced() {
		t.Error("the copy has the force record of the original")
	}
	assert.RequireNoError(t, ForceRecovery(configuration))
	if !isForced() {
		t.Error("the copy lacks its own force record")
	}
}

func TestRootWritesNothingToAnotherUsersStore(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	configuration := &config.Replica{Membership: protocoltest.NewCluster("example.test/datadir").Genesis, Party: 1, DataDirectory: t.TempDir()}
	directory := storage.GetDirectory(configuration.DataDirectory)
	assert.RequireNoError(t, os.Chown(configuration.DataDirectory, 65533, -1))
	assert.CheckErrorText(t, ForceRecovery(configuration), "belongs to user 65533")
	absent := *configuration
	absent.DataDirectory = filepath.Join(configuration.DataDirectory, "absent")
	assert.CheckErrorText(t, ForceRecovery(&absent), "belongs to user 65533")
	assert.RequireNoError(t, os.Mkdir(directory, 0o700))
	assert.RequireNoError(t, os.Chown(directory, 65534, -1))
	_, err := OpenStore(configuration, slog.New(slog.DiscardHandler))
	assert.CheckErrorText(t, err, "belongs to user 65534")
	assert.CheckErrorText(t, ForceRecovery(configuration), "belongs to user 65534")
	if files := assert.RequireValue(os.ReadDir(directory)); len(files) > 0 {
		t.Errorf("the store has the files %v, expected none", files)
	}
}
