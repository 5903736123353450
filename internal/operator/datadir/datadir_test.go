package datadir

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol/protocoltest"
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
