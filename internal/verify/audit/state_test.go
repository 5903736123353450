package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestMissingStateFileHidesNoFork(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		view := cluster.NewLog().ExtendTo(100, "a").Publish()
		cluster.Serve(protocol.AllParties, view)
		checkSound(t, cluster, stateDirectory, view)
		assert.RequireNoError(t, os.Remove(filepath.Join(stateDirectory, stateFileName)))
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(100, "b").Publish())
		for range 2 {
			checkFailure(t, cluster, stateDirectory, stateFileName+" is missing")
		}
	})
}

func TestResumesAfterCrashBeforeTheFirstSave(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		scan := assert.RequireValue(openScanner(cluster.Policy, Options{StateDirectory: stateDirectory}))
		assert.RequireNoError(t, scan.controlEntries.appendData(make([]byte, spillBufferSize)))
		assert.RequireNoError(t, scan.closeDirectory())
		view := cluster.NewLog().ExtendTo(100, "a").Publish()
		cluster.Serve(protocol.AllParties, view)
		checkSound(t, cluster, stateDirectory, view)
	})
}
