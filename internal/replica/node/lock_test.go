package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

func TestStartWaitsForLockedStore(t *testing.T) {
	configuration := newCluster(t).initializeParty(1)
	store := assert.RequireValue(storage.Open(storage.GetDirectory(configuration.DataDirectory), slog.New(slog.DiscardHandler), nil))
	defer store.Close()
	for _, releasesLock := range []bool{false, true} {
		logFile := assert.RequireValue(os.Create(filepath.Join(t.TempDir(), "log")))
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- Run(ctx, configuration, slog.New(slog.NewTextHandler(logFile, nil))) }()
		waitForLogLine := func(text string) {
			cluster.WaitUntil(t, text, func() error {
				if len(result) > 0 {
					t.Fatalf("Run returned %v, expected it to wait", <-result)
				}
				if !strings.Contains(string(assert.RequireValue(os.ReadFile(logFile.Name()))), text) {
					return errors.New("the log lacks the line")
				}
				return nil
			})
		}
		waitForLogLine("waiting for the lock of the store")
		if releasesLock {
			assert.RequireNoError(t, store.Close())
			waitForLogLine("restored the state")
		}
		cancel()
		assert.RequireNoError(t, errors.Join(<-result, logFile.Close()))
	}
}
