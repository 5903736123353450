package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// restartWithFullPipe restarts process with a full pipe as its standard error, and returns the pipe's only reader.
func restartWithFullPipe(t *testing.T, process *devnet.Process) *os.File {
	path := filepath.Join(t.TempDir(), "stderr")
	assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	descriptor := assert.RequireValue(syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
	for {
		if _, err := syscall.Write(descriptor, make([]byte, 4096)); errors.Is(err, syscall.EAGAIN) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	reader := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { reader.Close() })
	logFile := process.LogFile
	process.LogFile = path
	assert.RequireNoError(t, process.Restart())
	process.LogFile = logFile
	return reader
}

func TestServersSignAndStopWithBlockedOrClosedStandardError(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{})
	// Every quorum needs one of the three parties.
	servers := []*devnet.Process{running.Gateway}
	for _, id := range protocol.NewPartySet(1, 2, 3).ListMembers() {
		servers = append(servers, running.GetParty(id).Replica, running.GetParty(id).Signers[0])
	}
	token := assert.RequireValue(os.ReadFile(running.Manifest.Gateway.TokenFile))
	caller := gatewayclient.New(running.Manifest.Gateway.URL, strings.TrimSpace(string(token)))
	defer caller.Close()

	for index, isClosed := range []bool{false, true} {
		for _, server := range servers {
			if reader := restartWithFullPipe(t, server); isClosed {
				reader.Close()
			}
		}
		request := cluster.NewRequest(index)
		var signed *receipt.Receipt
		cluster.WaitUntil(t, "the gateway signs", func() (err error) {
			signed, err = caller.Sign(t.Context(), request)
			return err
		})
		running.CheckReceipt(t, request, signed)
		if isClosed {
			cluster.WaitUntil(t, "the gateway counts dropped lines", func() error { return checkDroppedLines(running.Manifest.Gateway.AdminURL) })
		}
		// The receipt needs only one of the parties, and a process that is still starting has no handler for SIGTERM.
		for _, server := range servers {
			cluster.WaitUntil(t, "the admin listener of "+server.Name, func() error {
				_, err := clusterstatus.FetchBody(t.Context(), server.AdminURL+"/metrics")
				return err
			})
		}
		for _, server := range servers {
			assert.RequireNoError(t, server.Stop())
		}
	}
}

func checkDroppedLines(adminURL string) error {
	response, err := http.Get(adminURL + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if line := regexp.MustCompile(`(?m)^custody_log_dropped_lines_total .*`).Find(metrics); err != nil || !regexp.MustCompile(` [1-9]`).Match(line) {
		return errors.Join(err, fmt.Errorf("metric is %q, expected a positive count", line))
	}
	return nil
}
