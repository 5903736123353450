package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/test/assert"
)

// isRestartedBySystemd reports whether the shipped unit restarts a replica that ends with err.
func isRestartedBySystemd(err error) bool {
	unit := assert.RequireValue(os.ReadFile("../../../deploy/systemd/custody-replica.service"))
	return !strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", process.GetExitCode(err)))
}

func TestFailedFsyncPreventsAnAutomaticRestart(t *testing.T) {
	c, disk := newCluster(t), durabletest.NewDisk(t, 0)
	configuration := c.buildConfiguration(1)
	configuration.DataDirectory = disk.Directory
	assert.RequireNoError(t, datadir.InitializeDataDirectory(disk.Directory, c.Genesis, 1))
	disk.CutPower()
	if err := Run(t.Context(), configuration, slog.New(slog.DiscardHandler)); !errors.Is(err, durabletest.ErrPowerLost) || isRestartedBySystemd(err) {
		t.Errorf("got error %v, expected the failed fsync with an exit code that prevents a restart", err)
	}
}

func TestUnavailableAddressPermitsAnAutomaticRestart(t *testing.T) {
	c := newCluster(t)
	configuration := c.buildConfiguration(1)
	assert.RequireNoError(t, datadir.InitializeDataDirectory(configuration.DataDirectory, c.Genesis, 1))
	defer assert.RequireValue(net.Listen("tcp", configuration.AdminListenAddress)).Close()
	if err := Run(t.Context(), configuration, slog.New(slog.DiscardHandler)); err == nil || !isRestartedBySystemd(err) {
		t.Errorf("got error %v, expected one with an exit code that permits a restart", err)
	}
}
